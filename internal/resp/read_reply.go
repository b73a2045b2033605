package resp

import (
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/clock"
	"github.com/betterfield/freshpath/internal/delivery"
	"github.com/betterfield/freshpath/internal/freshness"
	"github.com/betterfield/freshpath/internal/lookup"
)

// label is the classification of the previous answer. Most answers of a batch share their watermark
// and their limits, so it and its encoding are computed once for all of them.
type label struct {
	moment freshness.Moment
	limits freshness.Limits
	status freshness.Status
	age    time.Duration
	// stamp holds the last three integers of a result whose as-of is asOf. It is empty until needed.
	stamp []byte
	asOf  freshness.CommitIndex
}

// classifyAnswer returns the status of answer at now, and leaves its age in o.label.
func (o *outputBuffer) classifyAnswer(answer *lookup.Answer, now clock.Time, reserve time.Duration) freshness.Status {
	if answer.State != lookup.StateAnswered {
		return freshness.StatusRefused
	}
	if answer.Moment != o.label.moment || answer.Limits != o.label.limits {
		o.updateLabel(answer, now, reserve)
	}
	return o.label.status
}

func (o *outputBuffer) updateLabel(answer *lookup.Answer, now clock.Time, reserve time.Duration) {
	l := &o.label
	l.moment, l.limits, l.stamp = answer.Moment, answer.Limits, l.stamp[:0]
	l.status, l.age = answer.Classify(now, reserve)
	o.expiresAt = min(o.expiresAt, delivery.ComputeExpiry(now, l.status, l.age, l.limits, reserve))
}

// encodeRead makes the reply of c, or leaves the output unchanged if keys must be read again.
func (w *replyWriter) encodeRead(j *job, c *command, now clock.Time) encodeState {
	output := w.output
	start := len(output.data)
	if c.kind == kindMGet || c.kind == kindFMGet {
		output.data = appendNumber(output.data, '*', uint64(c.end-c.start))
	}
	var isPlain bool
	if c.kind.isSessionRead() {
		isPlain = w.appendValues(j, c, now)
	} else {
		isPlain = w.appendResults(j, c, now)
	}
	if !isPlain {
		return w.finishIrregularRead(j, c, now, start)
	}
	for i := int(c.start); i < int(c.end); i++ {
		path := j.getTable(i).path
		output.keyCounts[path][freshness.StatusFresh]++
		if shownIndex := getShownIndex(&j.batch.Items[i].Answer); c.kind.isSessionRead() && shownIndex > w.floors.getFloor(path) {
			w.floors.raiseFloor(path, shownIndex)
		}
	}
	return stateEncoded
}

// appendValues appends the reply of a session read. It stops and reports false at a key that is not
// fresh or is below the floor.
func (w *replyWriter) appendValues(j *job, c *command, now clock.Time) bool {
	output, foundCount := w.output, 0
	data := output.data
	for i := int(c.start); i < int(c.end); i++ {
		answer := &j.batch.Items[i].Answer
		switch {
		case output.classifyAnswer(answer, now, j.batch.Reserve) != freshness.StatusFresh,
			isBelowFloor(answer, w.floors.getFloor(j.getTable(i).path)):
			return false
		case c.kind > kindMGet:
			if answer.Found {
				foundCount++
			}
		case answer.Found:
			data = appendBulk(data, answer.Value)
		default:
			data = appendNull(data, c.isRESP3)
		}
	}
	switch {
	case c.kind <= kindMGet:
	case c.kind == kindExists:
		data = appendNumber(data, ':', uint64(foundCount))
	case c.kind == kindTrackedTTL:
		data = append(data, ":0\r\n"...)
	case foundCount > 0:
		data = append(data, ":-1\r\n"...)
	default:
		data = append(data, ":-2\r\n"...)
	}
	output.data = data
	return true
}

// appendResults appends the results of FGET or FMGET, and reports whether all are fresh. It stops
// at a pending key.
func (w *replyWriter) appendResults(j *job, c *command, now clock.Time) (areAllFresh bool) {
	output, items := w.output, j.getItems(c)
	data := output.data
	areAllFresh = true
	for i := range items {
		answer := &items[i].Answer
		switch output.classifyAnswer(answer, now, j.batch.Reserve) {
		case freshness.StatusFresh:
			data = append(data, "*6\r\n$5\r\nfresh\r\n"...)
		case freshness.StatusDegraded:
			data, areAllFresh = append(data, "*6\r\n$8\r\ndegraded\r\n"...), false
		default:
			if answer.State == lookup.StatePending {
				return false
			}
			data = appendBulk(append(data, "*6\r\n$7\r\nrefused\r\n"...), answer.DescribeRefusal(output.label.age))
			data, areAllFresh = append(data, ":0\r\n:0\r\n:0\r\n:0\r\n"...), false
			continue
		}
		if answer.Found {
			data = appendBulk(data, answer.Value)
		} else {
			data = appendNull(data, c.isRESP3)
		}
		if len(output.label.stamp) == 0 || output.label.asOf != answer.AsOf {
			output.label.encodeStamp(answer.AsOf)
		}
		data = append(appendNumber(data, ':', uint64(answer.Version)), output.label.stamp...)
	}
	output.data = data
	return areAllFresh
}

func (l *label) encodeStamp(asOf freshness.CommitIndex) {
	l.asOf = asOf
	l.stamp = appendNumber(l.stamp[:0], ':', uint64(asOf))
	l.stamp = appendNumber(l.stamp, ':', uint64(freshness.RoundUpToMilliseconds(l.age)))
	l.stamp = appendNumber(l.stamp, ':', uint64(l.limits.ComputeTTL(l.age).Milliseconds()))
}

// finishIrregularRead handles a read with a key that is not fresh or is below the floor. The reply
// began at start; it is withdrawn, replaced by an error, or for FGET and FMGET kept.
func (w *replyWriter) finishIrregularRead(j *job, c *command, now clock.Time, start int) encodeState {
	output := w.output
	var failure []byte
	for i := int(c.start); i < int(c.end); i++ {
		item := &j.batch.Items[i]
		var floor freshness.CommitIndex
		if c.kind.isSessionRead() {
			floor = w.floors.getFloor(j.getTable(i).path)
		}
		if j.needsRepeat(c, item, floor, now) {
			output.data = output.data[:start]
			return stateRepeat
		}
		switch status, age := item.Classify(now, j.batch.Reserve); {
		case failure != nil:
		case item.State == lookup.StateInvalid:
			failure = appendError(nil, "ERR", item.Reason)
		case status != freshness.StatusFresh && c.kind.isSessionRead():
			pathName := j.catalog.pathNames[j.getTable(i).path]
			failure = appendError(nil, "STALE", fmt.Sprintf("%s key=%.80q path=%s", item.DescribeRefusal(age), item.Key, pathName))
		}
	}
	if failure != nil {
		output.data = append(output.data[:start], failure...)
	}
	for i := int(c.start); i < int(c.end); i++ {
		status := freshness.StatusRefused
		if failure == nil {
			status, _ = j.batch.Items[i].Classify(now, j.batch.Reserve)
		}
		output.keyCounts[j.getTable(i).path][status]++
	}
	return stateEncoded
}
