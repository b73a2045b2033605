package resp

import (
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/admission"
)

// pathOutput is the state of one path while the replies of a job are made.
type pathOutput struct {
	// Label is that of the path's previous answer.
	service.Label
	// stamp holds a result with Label from its as-of on, for the next three fields. It is empty until needed.
	stamp                            []byte
	asOf                             freshness.CommitIndex
	hasTextIndexes, includesMaxStale bool
	keyCounts                        service.KeyCounts
}

// encodeGets makes the replies of the next GET commands, as far as they are fresh and at their floor.
// It returns their number.
func (w *replyWriter) encodeGets(j *job, now clock.Time) int {
	commands := j.commands[j.encodedCount:]
	run := commands[0]
	for _, c := range commands[1:] {
		if c.kind != kindGet || c.isRESP3 != run.isRESP3 {
			break
		}
		run.end = c.end
	}
	return w.appendValues(j, &run, w.floors, now)
}

// checkSnapshot reports whether the keys of a transaction must be read again.
func (w *replyWriter) checkSnapshot(j *job, c *command, now clock.Time) encodeState {
	j.joinFloors(c, &w.floors)
	for i := range j.Batch.Items {
		if j.needsRepeat(c, &j.Batch.Items[i], w.floors.GetFloor(j.Routes[i].Path), now) {
			return stateRepeat
		}
	}
	j.shareShownIndexes(c, &w.floors)
	return stateEncoded
}

// encodeRead makes the reply of c, or leaves the output unchanged if keys must be read again.
func (w *replyWriter) encodeRead(j *job, c *command, now clock.Time) encodeState {
	output := w.output
	start, keyCount := len(output.data), int(c.end-c.start)
	if c.isPacked {
		output.data = appendNumber(output.data, '*', uint64(keyCount+1))
	} else if c.kind == kindMGet || c.kind == kindFMGet {
		output.data = appendNumber(output.data, '*', uint64(keyCount))
	}
	var freshCount int
	if c.kind.isSessionRead() {
		j.joinFloors(c, &w.floors)
		// The keys of one command are concurrent, so each is checked against the floors from before it.
		output.floors = append(output.floors[:0], w.floors...)
		checkedFloors := output.floors
		if j.isTransaction {
			checkedFloors = make(service.PathFloors, len(w.floors))
		}
		if freshCount = w.appendValues(j, c, checkedFloors, now); freshCount < keyCount {
			copy(w.floors, output.floors)
		} else {
			j.shareShownIndexes(c, &w.floors)
			if c.kind > kindMGet {
				output.data = appendSummary(output.data, c.kind, j.getItems(c))
			}
		}
	} else {
		if c.kind == kindFRange {
			freshCount = w.appendPage(j, c, now)
		} else {
			freshCount = w.appendResults(j, c, now)
		}
		output.labelEndOffset = len(output.data)
	}
	if freshCount == keyCount {
		return stateEncoded
	}
	for _, route := range j.Routes[c.start:][:freshCount] {
		output.paths[route.Path].keyCounts[freshness.StatusFresh]--
	}
	return w.finishIrregularRead(j, c, now, start)
}

// appendValues adds the keys of a session read to the floors and the counts, and appends the values
// of GET and MGET. It returns the number of keys before the first that is not fresh or is below
// checkedFloors. A run of GET commands also ends when the output is full.
func (w *replyWriter) appendValues(
	j *job, c *command, checkedFloors service.PathFloors, now clock.Time,
) (keyCount int) {
	output, items := w.output, j.getItems(c)
	data, routes := output.data, j.Routes[c.start:c.end]
	for ; keyCount < len(items); keyCount++ {
		answer, id := &items[keyCount].Answer, routes[keyCount].Path
		if answer.State != lookup.StateAnswered || service.IsBelowFloor(answer, checkedFloors[id]) ||
			len(data)+output.referencedBytes >= flushBytes && keyCount > 0 && c.kind == kindGet {
			break
		}
		path := &output.paths[id]
		if !path.ImpliesFresh(answer) {
			output.UpdateLabel(&path.Label, &j.Read, answer, now)
			path.stamp = path.stamp[:0]
			if path.Status != freshness.StatusFresh {
				break
			}
		}
		path.keyCounts[freshness.StatusFresh]++
		w.floors[id] = max(w.floors[id], getShownIndex(&items[keyCount]))
		switch {
		case c.kind > kindMGet:
		case !answer.Found:
			data = appendNull(data, c.isRESP3)
		case len(answer.Value) < minReferencedBytes:
			data = appendBulk(data, answer.Value)
		default:
			data = w.appendLargeBulk(data, answer.Value)
		}
	}
	output.data = data
	return keyCount
}

// appendSummary appends the reply of EXISTS or TTL.
func appendSummary(data []byte, kind commandKind, items []lookup.Item) []byte {
	foundCount := 0
	for i := range items {
		if items[i].Found {
			foundCount++
		}
	}
	switch {
	case kind == kindExists:
		return appendNumber(data, ':', uint64(foundCount))
	case kind == kindTrackedTTL && foundCount > 0:
		return append(data, ":0\r\n"...)
	case foundCount > 0:
		return append(data, ":-1\r\n"...)
	default:
		return append(data, ":-2\r\n"...)
	}
}

// appendResults appends the results of FGET or FMGET, up to a pending key. It counts and returns the
// keys before the first that is not fresh.
func (w *replyWriter) appendResults(j *job, c *command, now clock.Time) (freshCount int) {
	output, items := w.output, j.getItems(c)
	data, routes := output.data, j.Routes[c.start:c.end]
	labels := output.packedLabels[:0]
	for i := range items {
		answer, path := &items[i].Answer, &output.paths[routes[i].Path]
		if answer.State == lookup.StateAnswered && !path.MatchesAnswer(answer) {
			output.UpdateLabel(&path.Label, &j.Read, answer, now)
			path.stamp = path.stamp[:0]
		}
		switch isRefused := answer.State != lookup.StateAnswered || path.Status == freshness.StatusRefused; {
		case answer.State == lookup.StatePending:
			return freshCount
		case isRefused && c.isPacked:
			data, labels = appendBulk(data, []byte(describeRefusal(answer, path.Age))), appendRefusedLabel(labels)
			continue
		case c.isPacked:
			labels = appendPackedLabel(labels, answer, path)
		case isRefused:
			data = appendBulk(append(data, "*6\r\n$7\r\nrefused\r\n"...), []byte(describeRefusal(answer, path.Age)))
			data = append(data, ":0\r\n:0\r\n:0\r\n:0\r\n"...)
			continue
		default:
			data = appendResultStart(data, c, path.Status)
		}
		if freshCount == i && path.Status == freshness.StatusFresh {
			path.keyCounts[freshness.StatusFresh]++
			freshCount++
		}
		switch {
		case !answer.Found:
			data = appendNull(data, c.isRESP3)
		case len(answer.Value) < minReferencedBytes:
			data = appendBulk(data, answer.Value)
		default:
			data = w.appendLargeBulk(data, answer.Value)
		}
		if c.isPacked {
			continue
		}
		data = appendNumber(data, selectIndexMarker(uint64(answer.Version), c.hasTextIndexes), uint64(answer.Version))
		if !path.hasStamp(c, answer.AsOf) {
			path.encodeStamp(c, answer.AsOf)
		}
		data = append(data, path.stamp...)
	}
	if c.isPacked {
		labels = w.appendClockReading(labels, c)
		data = appendBulk(data, labels)
	}
	if output.data = data; cap(labels) <= maxBatchedKeys*packedLabelBytes+clockReadingBytes {
		output.packedLabels = labels
	}
	return freshCount
}

// appendResultStart appends the header and the status of a result that is not refused.
func appendResultStart(data []byte, c *command, status freshness.Status) []byte {
	elementCount := byte('6')
	if c.includesMaxStale {
		elementCount++
	}
	if status == freshness.StatusDegraded {
		return append(append(data, '*', elementCount), "\r\n$8\r\ndegraded\r\n"...)
	}
	return append(append(data, '*', elementCount), "\r\n$5\r\nfresh\r\n"...)
}

// describeRefusal returns the reason of a refusal, whose first word is its lookup.Code.
func describeRefusal(answer *lookup.Answer, age time.Duration) string {
	return answer.GetRefusalCode().String() + " " + answer.DescribeRefusal(age)
}

const (
	shedError = "-STALE overloaded " + admission.RefusalReason + "\r\n"
	// shedResult has only the code, because it is sent for each key.
	shedResult = "*6\r\n$7\r\nrefused\r\n$10\r\noverloaded\r\n:0\r\n:0\r\n:0\r\n:0\r\n"
)

var shedResults = strings.Repeat(shedResult, 64)

func appendShedResults(data []byte, resultCount int) []byte {
	for byteCount := resultCount * len(shedResult); byteCount > 0; byteCount -= len(shedResults) {
		data = append(data, shedResults[:min(byteCount, len(shedResults))]...)
	}
	return data
}

// hasStamp reports whether stamp ends a result of c whose as-of is asOf.
func (p *pathOutput) hasStamp(c *command, asOf freshness.CommitIndex) bool {
	return len(p.stamp) > 0 && p.asOf == asOf &&
		p.hasTextIndexes == c.hasTextIndexes && p.includesMaxStale == c.includesMaxStale
}

func (p *pathOutput) encodeStamp(c *command, asOf freshness.CommitIndex) {
	p.asOf, p.hasTextIndexes, p.includesMaxStale = asOf, c.hasTextIndexes, c.includesMaxStale
	p.stamp = appendNumber(p.stamp[:0], selectIndexMarker(uint64(asOf), c.hasTextIndexes), uint64(asOf))
	p.stamp = appendNumber(p.stamp, ':', uint64(p.GetAgeMilliseconds()))
	p.stamp = appendNumber(p.stamp, ':', uint64(p.GetTTLMilliseconds()))
	if c.includesMaxStale {
		p.stamp = appendNumber(p.stamp, ':', uint64(p.Limits.MaxStale.Milliseconds()))
	}
}

// finishIrregularRead handles a read with a key that is not fresh or is below the floor. The reply
// began at start; it is withdrawn, replaced by an error, or for FGET and FMGET kept.
func (w *replyWriter) finishIrregularRead(j *job, c *command, now clock.Time, start int) encodeState {
	output := w.output
	var failure *service.Failure
	for i := int(c.start); i < int(c.end); i++ {
		item := &j.Batch.Items[i]
		var floor freshness.CommitIndex
		if c.kind.isSessionRead() {
			floor = w.floors.GetFloor(j.Routes[i].Path)
		}
		if j.needsRepeat(c, item, floor, now) {
			output.truncateData(start)
			return stateRepeat
		}
		status, age := item.Classify(now, j.Batch.Reserve)
		failsCommand := item.State == lookup.StateInvalid || c.kind.isSessionRead() && status != freshness.StatusFresh
		if failsCommand && failure == nil {
			failure = j.DescribeFailure(i, age)
		}
		if item.Code == lookup.CodeInvalidFloor && c.kind.isSessionRead() {
			w.hasInvalidFloor.Store(true)
		}
	}
	if failure != nil {
		output.truncateData(start)
		output.data = appendFailure(output.data, failure)
	}
	for i := int(c.start); i < int(c.end); i++ {
		item := &j.Batch.Items[i]
		status, _ := item.Classify(now, j.Batch.Reserve)
		if !service.CanSend(status, c.kind.isSessionRead()) {
			w.server.service.CountRefusal(&j.Read, i, lookup.CodeBudgetExceeded)
		}
		if failure != nil {
			status = freshness.StatusRefused
		}
		output.paths[j.Routes[i].Path].keyCounts[status]++
	}
	return stateEncoded
}
