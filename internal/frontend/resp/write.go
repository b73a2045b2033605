package resp

import (
	"slices"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/frontend/service"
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
	// hasJSONErrors makes the text of a failure JSON.
	hasJSONErrors bool
	paths         service.AffectedPaths
	// barrier precedes the submission.
	barrier barrier
	// readHashes are the entries of hazards.keyReads that have a labeled read of its keys.
	readHashes []uint64
	// isSubmitted is guarded by queue.mutex.
	isSubmitted bool
	result      atomic.Pointer[commit.Result]
}

// addWrite adds a transaction. commit.Sequence reports an invalid one.
func (c *connection) addWrite(w *write) error {
	j := c.openJob()
	if err := j.Catalog.AuthorizeCommit(c.principal, &w.request); err != nil {
		return err
	}
	c.closesWhenIdle, w.paths = service.AttachSocket(&w.request, c.socket), j.Catalog.FindAffectedPaths(&w.request)
	index := int32(len(j.writes))
	j.writes = append(j.writes, w)
	j.commands = append(j.commands, command{kind: kindWrite, isRESP3: c.isRESP3, start: index, end: index + 1})
	return nil
}

// raiseFloors adds the result of w to floors, or reports false if there is none yet.
func (w *write) raiseFloors(floors *service.PathFloors) (hasResult bool) {
	result := w.result.Load()
	if result != nil {
		w.paths.RaiseFloors(floors, result)
	}
	return result != nil
}

func (w *write) appendReply(buffer []byte, isRESP3 bool) []byte {
	switch result := w.result.Load(); {
	case result.Outcome == commit.OutcomeCommitted:
		return w.appendSuccess(buffer, w.reply, result)
	case result.Outcome == commit.OutcomeConflict && w.reply == writeReplyOKOrNull:
		return appendNull(buffer, isRESP3)
	case result.Outcome == commit.OutcomeConflict && w.reply == writeReplyOneOrZero:
		return appendNumber(buffer, ':', 0)
	case w.hasJSONErrors:
		return appendOutcome(buffer, service.ClassifyResult(result))
	default:
		return appendFailure(buffer, service.ClassifyResult(result))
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
