package resp

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/commit"
)

const keyCost = 128

// writeReply selects the reply of a committed write.
type writeReply uint8

const (
	writeReplyOK writeReply = iota
	writeReplyIndex
	// writeReplyTextIndex is writeReplyIndex under the option TEXTINDEXES.
	writeReplyTextIndex
	writeReplyDeletedCount
	// writeReplyOKOrNull and writeReplyOneOrZero report a conflict as their second value.
	writeReplyOKOrNull
	writeReplyOneOrZero
	// writeReplyArray has one reply for each command of a MULTI.
	writeReplyArray
)

// write is one transaction of a connection.
type write struct {
	// request aliases the input buffer until its job is queued, and is cleared once it is submitted.
	request        commit.Request
	reply          writeReply
	elementReplies []writeReply
	// writtenPaths and guardedPaths are the affected paths of the writes and of the conditions.
	writtenPaths, guardedPaths []pathID
	// barrierSequence is the command before which all replies must be made before the submission.
	barrierSequence uint64
	result          atomic.Pointer[commit.Result]
}

// addWrite adds a transaction. commit.Sequence reports an invalid one.
func (c *connection) addWrite(w *write) error {
	j := c.openJob()
	if err := c.principal.AuthorizeCommit(j.catalog.config, &w.request); err != nil {
		return err
	}
	w.request.Deadline, c.closesWhenIdle = c.socket.GetOrderingDeadline(), c.socket.HasOverdueBacklog()
	w.request.Connection, w.request.SentAfter, w.request.PrecedesBacklog = c.socket, c.socket.EstimateSendTime(), c.socket.IsReadingBurst()
	for i := range w.request.Writes {
		w.writtenPaths = j.catalog.addAffectedPaths(w.writtenPaths, w.request.Writes[i].Key)
	}
	for _, condition := range w.request.Conditions {
		w.guardedPaths = j.catalog.addAffectedPaths(w.guardedPaths, condition.Key)
	}
	index := int32(len(j.writes))
	j.writes = append(j.writes, w)
	j.commands = append(j.commands, command{kind: kindWrite, isRESP3: c.isRESP3, start: index, end: index + 1})
	return nil
}

// addAffectedPaths returns the union of paths and those that a write of key affects.
func (c *catalog) addAffectedPaths(paths []pathID, key []byte) []pathID {
	table, err := c.findTable(key)
	if err != nil {
		return paths
	}
	affectedPaths := table.affectedPaths
	if paths == nil {
		return slices.Clip(affectedPaths)
	}
	for _, path := range affectedPaths {
		if !slices.Contains(paths, path) {
			paths = append(paths, path)
		}
	}
	return paths
}

// raiseFloors adds the result of w to floors, or reports false if there is none yet. A conflict
// counts too: the GET after a failed SET NX must find the key.
func (w *write) raiseFloors(floors *pathFloors) (hasResult bool) {
	result := w.result.Load()
	if result == nil {
		return false
	}
	var paths []pathID
	switch result.Outcome {
	case commit.OutcomeCommitted:
		paths = w.writtenPaths
	case commit.OutcomeConflict:
		paths = w.guardedPaths
	}
	for _, path := range paths {
		floors.raiseFloor(path, result.Index)
	}
	return true
}

func (w *write) appendReply(buffer []byte, isRESP3 bool) []byte {
	switch result := w.result.Load(); {
	case result.Outcome == commit.OutcomeCommitted:
		return w.appendSuccess(buffer, w.reply, result)
	case result.Outcome == commit.OutcomeConflict && w.reply == writeReplyOKOrNull:
		return appendNull(buffer, isRESP3)
	case result.Outcome == commit.OutcomeConflict && w.reply == writeReplyOneOrZero:
		return appendNumber(buffer, ':', 0)
	case result.Outcome == commit.OutcomeConflict:
		return appendError(buffer, "CONFLICT", describeConflicts(result.Conflicts))
	case result.Outcome == commit.OutcomeUnavailable:
		return appendError(buffer, "UNAVAILABLE", result.Reason)
	case result.Outcome == commit.OutcomeInvalid:
		return appendError(buffer, "ERR", result.Reason)
	default:
		return appendError(buffer, "UNKNOWN", result.Reason)
	}
}

func (w *write) appendSuccess(buffer []byte, reply writeReply, result *commit.Result) []byte {
	switch reply {
	case writeReplyIndex, writeReplyTextIndex:
		return appendNumber(buffer, selectIndexMarker(uint64(result.Index), reply == writeReplyTextIndex), uint64(result.Index))
	case writeReplyDeletedCount:
		return appendNumber(buffer, ':', uint64(result.DeletedCount))
	case writeReplyOneOrZero:
		return appendNumber(buffer, ':', 1)
	case writeReplyArray:
		buffer = appendNumber(buffer, '*', uint64(len(w.elementReplies)))
		for _, element := range w.elementReplies {
			buffer = w.appendSuccess(buffer, element, result)
		}
		return buffer
	default:
		return append(buffer, replyOK...)
	}
}

// describeConflicts lists alternating keys and versions. A key that is not one plain word is quoted.
func describeConflicts(conflicts []commit.Condition) string {
	var text []byte
	for i, conflict := range conflicts {
		if i > 0 {
			text = append(text, ' ')
		}
		if bytes.ContainsFunc(conflict.Key, func(r rune) bool { return r <= ' ' || r > '~' || r == '"' }) {
			text = strconv.AppendQuote(text, string(conflict.Key))
		} else {
			text = append(text, conflict.Key...)
		}
		text = fmt.Appendf(text, " %d", conflict.Version)
	}
	return string(text)
}

// computeRequestCost returns the bytes of request, plus keyCost for it and for each of its keys.
func computeRequestCost(request *commit.Request) int {
	byteCount := len(request.ID) + (1+len(request.Conditions)+len(request.Writes))*keyCost
	for _, condition := range request.Conditions {
		byteCount += len(condition.Key)
	}
	for i := range request.Writes {
		byteCount += len(request.Writes[i].Key) + len(request.Writes[i].Value)
	}
	return byteCount
}

// retainRequest replaces the bytes of request by copies.
func retainRequest(request *commit.Request) {
	request.ID = slices.Clone(request.ID)
	for i := range request.Conditions {
		request.Conditions[i].Key = slices.Clone(request.Conditions[i].Key)
	}
	for i := range request.Writes {
		w := &request.Writes[i]
		w.Key, w.Value = slices.Clone(w.Key), slices.Clone(w.Value)
	}
}
