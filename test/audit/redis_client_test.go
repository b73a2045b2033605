package audit

import (
	"context"
	"fmt"
	"strings"
	"time"
)

const maxPipelineDepth = 12

// redisCommand is a read or a write in a pipeline.
type redisCommand struct {
	// preamble holds MULTI and the commands that it queues, if arguments is EXEC.
	preamble    [][]string
	arguments   []string
	reads       []read
	transaction *transaction
	// isInvalid marks an attempt that has expired or reuses a request ID. It must get an error and write nothing.
	isInvalid bool
}

// runPipelines sends pipelines until ctx ends. The session of FGET and FMGET outlives its connections.
func (s *shopper) runPipelines(ctx context.Context, writeShare float64, isSlow bool) {
	var retries []*transaction
	for ctx.Err() == nil {
		connection, err := dialRedis(pick(s.random, s.caches...))
		if err != nil {
			time.Sleep(50 * time.Millisecond)
			continue
		}
		if s.isDrawn(0.5) {
			s.resetFloors()
		}
		for count := pick(s.random, 3, 30, 200); count > 0 && err == nil && ctx.Err() == nil; count-- {
			var commands []redisCommand
			for _, t := range retries {
				if s.needsRetry(t) {
					commands = append(commands, makeCommitCommand(t))
				}
			}
			for range pick(s.random, 1, 1, 4, maxPipelineDepth) {
				commands = append(commands, s.makeCommand(connection.cache.Name, writeShare, isSlow))
			}
			retries, err = s.exchangeCommands(connection, commands, isSlow)
			time.Sleep(pickDuration(s.random, 0, 4**pauseFlag))
		}
		_ = connection.socket.Close()
	}
}

func (s *shopper) makeCommand(nodeName string, writeShare float64, isSlow bool) redisCommand {
	keyCount := pick(s.random, 1, 1, 4, 12)
	switch {
	case isSlow:
		return s.makeReadCommand(s.makeReads(interfaceSlow, nodeName, 200))
	case s.isDrawn(writeShare / 20):
		command := makeCommitCommand(s.makeTransaction(1, false))
		command.arguments, command.isInvalid = append(command.arguments, "EXPIRES", "0:0"), true
		return command
	case s.lastCommit != nil && s.lastCommit.hasRecentID() && s.isDrawn(writeShare/20):
		command := makeCommitCommand(s.makeTransaction(1, false))
		command.arguments[2], command.isInvalid = s.lastCommit.marker, true
		return command
	case s.isDrawn(writeShare / 2):
		return makeCommitCommand(s.makeTransaction(min(keyCount, 4), false))
	case s.isDrawn(writeShare / 2):
		command := redisCommand{arguments: []string{"MSET"}, transaction: s.makeTransaction(min(keyCount, 4), true)}
		for _, w := range command.transaction.writes {
			command.arguments = append(command.arguments, w.key, w.value)
		}
		return command
	default:
		return s.makeReadCommand(s.makeReads(pick(s.random, interfaceFGet, interfacePlain), nodeName, keyCount))
	}
}

func (s *shopper) makeReadCommand(reads []read) redisCommand {
	var keys, floors []string
	for _, r := range reads {
		keys = append(keys, r.key)
	}
	for name, index := range s.selectReadFloors(reads) {
		floors = append(floors, "FLOOR", name, fmt.Sprint(index))
	}
	for table, index := range s.writeFloors {
		floors = append(floors, "WROTE", table, fmt.Sprint(index))
	}
	var arguments []string
	switch isPlain := reads[0].interfaceName == interfacePlain; {
	case isPlain && len(keys) == 1:
		arguments = []string{"GET", keys[0]}
	case isPlain && s.isDrawn(0.2):
		command := redisCommand{preamble: [][]string{{"MULTI"}}, arguments: []string{"EXEC"}, reads: reads}
		for _, key := range keys {
			command.preamble = append(command.preamble, []string{"GET", key})
		}
		return command
	case isPlain:
		arguments = append([]string{"MGET"}, keys...)
	case len(keys) == 1:
		arguments = []string{"FGET", keys[0], "AFTER", fmt.Sprint(reads[0].floor)}
	default:
		arguments = append(append([]string{"FMGET", fmt.Sprint(len(keys))}, keys...), floors...)
		if reads[0].isSnapshot {
			arguments = append(arguments, "SNAPSHOT")
		}
	}
	if reads[0].budget > 0 {
		arguments = append(arguments, "BUDGET", fmt.Sprint(reads[0].budget.Milliseconds()))
	}
	return redisCommand{arguments: arguments, reads: reads}
}

func makeCommitCommand(t *transaction) redisCommand {
	arguments := []string{"FCOMMIT", "ID", t.marker}
	for _, guard := range t.conditions {
		arguments = append(arguments, "IFVERSION", guard.key, fmt.Sprint(guard.version))
	}
	for _, w := range t.writes {
		if w.value == "" {
			arguments = append(arguments, "DEL", w.key)
		} else {
			arguments = append(arguments, "SET", w.key, w.value)
		}
	}
	return redisCommand{arguments: arguments, transaction: t}
}

// exchangeCommands records a pipeline and returns its transactions. A slow reader leaves its replies
// in the server's socket for up to several budgets.
func (s *shopper) exchangeCommands(connection *redisConnection, commands []redisCommand, isSlow bool) (transactions []*transaction, err error) {
	var arguments [][]string
	for _, command := range commands {
		arguments = append(append(arguments, command.preamble...), command.arguments)
	}
	if isSlow {
		_ = connection.socket.SetReadBuffer(64 << 10)
	}
	start := readClock()
	var sentAt instant
	if err = connection.sendCommands(arguments...); err == nil {
		sentAt = readClock()
	}
	if isSlow {
		time.Sleep(pickDuration(s.random, 0, 2500*time.Millisecond))
	}
	for _, command := range commands {
		var reply any
		for i := 0; i < len(command.preamble) && err == nil; i++ {
			_, err = connection.readReply()
		}
		if connection.sequence++; err == nil {
			if reply, err = connection.readReply(); !isSlow {
				appendLocked(s.record, &s.exchanges, exchange{interval{start, readClock()}, connection.cache.Name})
			}
		}
		if err != nil {
			reply = errorReply("UNKNOWN " + err.Error())
		}
		if command.isInvalid {
			if _, isError := reply.(errorReply); !isError {
				s.reportMalformed("reply=%v to an invalid write", reply)
			}
			reply = errorReply("UNAVAILABLE")
		}
		if t := command.transaction; t != nil {
			if transactions = append(transactions, t); len(t.attempts) == 0 {
				t.connection, t.sequence = connection.id, connection.sequence
			}
			s.recordCommitReply(t, start, sentAt, reply)
		} else if err == nil {
			s.decodeAnswers(connection, command, reply)
			s.recordReads(command.reads, start)
		}
	}
	return transactions, err
}

func (s *shopper) recordCommitReply(t *transaction, start, sentAt instant, reply any) {
	index, _ := reply.(uint64)
	message, _ := reply.(errorReply)
	result := outcomeUnknown
	switch code, _, _ := strings.Cut(string(message), " "); {
	case index != 0 || reply == "OK":
		result = outcomeCommitted
	case code == "CONFLICT":
		result = outcomeConflict
	case code == "UNAVAILABLE":
		result = outcomeUnavailable
	case code != "UNKNOWN":
		s.reportMalformed("reply=%v to a write", reply)
	}
	s.recordAttempt(t, start, sentAt, result, index)
}

func (s *shopper) decodeAnswers(connection *redisConnection, command redisCommand, reply any) {
	isPlain := command.reads[0].interfaceName == interfacePlain
	message, isError := reply.(errorReply)
	if reason, isRefusal := strings.CutPrefix(string(message), "STALE "); isPlain && isRefusal {
		command.reads[0].setRefusal(reason)
		return
	}
	elements, _ := reply.([]any)
	if len(command.reads) == 1 {
		elements = []any{reply}
	}
	if isError || len(elements) != len(command.reads) {
		s.reportMalformed("reply=%.200v to %s", reply, command.arguments[0])
		return
	}
	for i, element := range elements {
		answer := &command.reads[i]
		answer.connection, answer.sequence, answer.deliveredAfter = connection.id, connection.sequence, connection.arrivedAfter
		if message, isError := element.(errorReply); isError && command.preamble != nil {
			answer.setRefusal(strings.TrimPrefix(string(message), "STALE "))
		} else if isPlain {
			answer.status = statusFresh
			if value, isFound := element.(string); isFound {
				answer.digest = computeDigest(answer.key, value)
			}
		} else if !decodeResult(element, answer) {
			s.reportMalformed("result=%.200v of %s", element, command.arguments[0])
		}
	}
}

// decodeResult reports whether element is a valid array of six.
func decodeResult(element any, answer *read) bool {
	fields, _ := element.([]any)
	if len(fields) != 6 {
		return false
	}
	var numbers [4]uint64
	for i := range numbers {
		var isNumber bool
		if numbers[i], isNumber = fields[2+i].(uint64); !isNumber {
			return false
		}
	}
	value, isFound := fields[1].(string)
	if fields[0] != statusFresh && fields[0] != statusDegraded {
		answer.setRefusal(value)
		return fields[0] == statusRefused && value != "" && numbers == [4]uint64{}
	}
	answer.status, answer.version, answer.asOf = fields[0].(string), numbers[0], numbers[1]
	if answer.age, answer.ttl = time.Duration(numbers[2])*time.Millisecond, time.Duration(numbers[3])*time.Millisecond; isFound {
		answer.digest = computeDigest(answer.key, value)
	}
	return true
}
