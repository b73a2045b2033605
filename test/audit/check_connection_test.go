package audit

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// command is a write, or the fresh answers of a GET or MGET, on one Redis connection.
type command struct {
	sequence    int
	transaction *transaction
	answers     []*read
}

func (c *checker) checkConnections() {
	connections := map[int]map[int]*command{}
	getCommand := func(connection, sequence int) *command {
		if connections[connection] == nil {
			connections[connection] = map[int]*command{}
		}
		if connections[connection][sequence] == nil {
			connections[connection][sequence] = &command{sequence: sequence}
		}
		return connections[connection][sequence]
	}
	for i := range c.reads {
		if answer := &c.reads[i]; answer.interfaceName == interfacePlain && answer.status == statusFresh {
			next := getCommand(answer.connection, answer.sequence)
			next.answers = append(next.answers, answer)
		}
	}
	for _, t := range c.transactions {
		// A retry on another connection may be the attempt that committed.
		if t.connection != 0 && t.index != 0 && (len(t.attempts) == 1 || t.attempts[0].outcome == outcomeCommitted) {
			getCommand(t.connection, t.sequence).transaction = t
		}
	}
	for _, commands := range connections {
		c.checkConnection(slices.SortedFunc(maps.Values(commands), func(a, b *command) int { return cmp.Compare(a.sequence, b.sequence) }))
	}
}

// checkConnection gives each answer the lowest as-of that explains it, which leaves the later ones the most room.
func (c *checker) checkConnection(commands []*command) {
	floors, lastIndex := map[string]uint64{}, uint64(0)
	for position, current := range commands {
		if t := current.transaction; t != nil {
			c.applyRule(ruleCommitOrder, t.index > lastIndex, t, lastIndex)
			if lastIndex = t.index; t.attempts[0].outcome == outcomeCommitted {
				for _, name := range listAffectedPaths(t.writes) {
					floors[name] = max(floors[name], t.index)
				}
			}
			continue
		}
		nextFloors := maps.Clone(floors)
		for _, answer := range current.answers {
			name := findPath(answer.key).name
			nextFloors[name] = max(nextFloors[name], c.checkPlainAnswer(answer, floors[name], findLaterWrite(commands[position:], answer)))
		}
		floors = nextFloors
	}
}

// findLaterWrite returns the index of the next write of answer's key that was in flight with it.
func findLaterWrite(commands []*command, answer *read) uint64 {
	for _, later := range commands[:min(len(commands), maxPipelineDepth)] {
		if t := later.transaction; t != nil && slices.ContainsFunc(t.writes, func(w write) bool { return w.key == answer.key }) {
			return t.index
		}
	}
	return math.MaxUint64
}

// checkPlainAnswer returns the lowest index, from floor on, at which answer was the key's state.
func (c *checker) checkPlainAnswer(answer *read, floor, laterWriteIndex uint64) uint64 {
	futureIndex, budget := c.findFutureIndex(answer.end), c.findBudget(answer)
	states := c.getTimeline(answer.key)
	findIndex := func(lowestIndex uint64) (uint64, bool) {
		return states.findIndex(answer.digest, lowestIndex, futureIndex)
	}
	freshIndex := c.findAcknowledgedIndex(answer.start - budget)
	_, isFresh := findIndex(freshIndex)
	if c.applyRule(ruleStale, isFresh, answer, budget); !isFresh {
		return 0
	}
	_, isFreshOnDelivery := findIndex(c.findAcknowledgedIndex(answer.deliveredAfter - budget))
	c.applyTimingRule(ruleLastHop, isFreshOnDelivery, answer.node, answer.interval, answer)
	index, isInOrder := findIndex(floor)
	c.applyRule(ruleConnection, isInOrder && states[states.findPosition(index)].index < laterWriteIndex, answer, floor, index, laterWriteIndex)
	return index
}
