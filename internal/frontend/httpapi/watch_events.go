package httpapi

import (
	"encoding/base64"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

const (
	// reconnectField makes an EventSource reconnect well within the default budgets.
	reconnectField = "retry: 250\n"
	// watermarkSpaceBytes holds a watermark, with the head of the reply and of its chunk.
	watermarkSpaceBytes = 768
)

// eventWriter writes the updates of a watch as server-sent events.
type eventWriter struct {
	*connection
	window    delivery.Window
	reserve   time.Duration
	arrivedAt clock.Time
	isChunked bool
	// firstID goes with the first event, so that an EventSource that reconnects before a watermark gets a reset.
	firstID  freshness.CommitIndex
	hasBegun bool
	// chunk is nil unless events are unwritten.
	chunk *[]byte
}

func (w *eventWriter) beginEvent(name string) []byte {
	if w.chunk == nil {
		w.chunk = outputPool.Get().(*[]byte)
		*w.chunk = (*w.chunk)[:0]
	}
	text := append(append(append(*w.chunk, "event: "...), name...), '\n')
	if !w.hasBegun {
		w.hasBegun, text = true, appendID(append(text, reconnectField...), w.firstID)
	}
	return text
}

func appendID(text []byte, asOf freshness.CommitIndex) []byte {
	return append(strconv.AppendUint(append(text, "id: "...), uint64(asOf), 10), '\n')
}

// endEvent follows the data of an event from beginEvent.
func (w *eventWriter) endEvent(text []byte) {
	if *w.chunk = append(text, "\n\n"...); len(*w.chunk) >= maxJoinedBytes {
		w.flushEvents()
	}
}

func (w *eventWriter) flushEvents() {
	if w.chunk == nil {
		return
	}
	if w.appendOutput(nil); w.isChunked {
		*w.output = append(strconv.AppendInt(*w.output, int64(len(*w.chunk)), 16), "\r\n"...)
		*w.chunk = append(*w.chunk, "\r\n"...)
	}
	w.appendOutput(*w.chunk)
	outputPool.Put(w.chunk)
	w.chunk = nil
	// Every watermark that can expire is in the first part.
	for rest := *w.output; len(rest) > 0 && w.writeErr == nil; w.expiresAt = delivery.NoExpiry {
		if w.writeErr = w.window.WaitForSpace(w.ctx, 1); w.writeErr == nil {
			count := min(len(rest), w.window.GetFreeBytes())
			w.writeSocket(rest[:count], w.expiresAt)
			rest = rest[count:]
		}
	}
	outputPool.Put(w.output)
	w.output = nil
}

// waitForWindow returns once the client can receive the events so far and a watermark. The changes of a slow client
// thus wait in its watch, where they are merged.
func (w *eventWriter) waitForWindow() {
	if w.chunk != nil && len(*w.chunk)+watermarkSpaceBytes > w.window.GetFreeBytes() {
		w.flushEvents()
	}
	if w.writeErr == nil {
		w.writeErr = w.window.WaitForSpace(w.ctx, watermarkSpaceBytes)
	}
}

// writeUpdate returns how long the next update may wait.
func (w *eventWriter) writeUpdate(update *rowwatch.Update) (interval time.Duration) {
	if update.IsReset {
		w.endEvent(append(w.beginEvent("reset"), "data: {}"...))
	}
	interval = rowwatch.MaxInterval
	for i := range update.Steps {
		step := &update.Steps[i]
		for j := range step.Rows {
			w.addRow(&step.Rows[j])
		}
		if step.Watermark.State != lookup.StatePending {
			interval = w.addWatermark(&step.Watermark, i == len(update.Steps)-1)
		}
	}
	w.flushEvents()
	return interval
}

func (w *eventWriter) addRow(row *rowwatch.Row) {
	text := append(w.beginEvent("row"), `data: {"key":`...)
	if utf8.Valid(row.Key) {
		text = gjson.AppendJSONString(text, string(row.Key))
	} else {
		text = append(base64.StdEncoding.AppendEncode(append(text, `null,"key_base64":"`...), row.Key), '"')
	}
	text = append(appendValue(text, &lookup.Answer{Found: row.Found, Value: row.Value}, encodingText), `,"version":`...)
	w.endEvent(append(strconv.AppendUint(text, uint64(row.Version), 10), '}'))
}

// addWatermark labels watermark now, because the rows before it can have waited for the socket. If it has aged
// meanwhile, it is omitted and the next one is due at once.
func (w *eventWriter) addWatermark(watermark *lookup.Answer, isLast bool) (interval time.Duration) {
	w.waitForWindow()
	now := w.server.env.Clock.Now()
	status, age := watermark.Classify(now, w.reserve)
	if status == freshness.StatusRefused && (!isLast || watermark.State == lookup.StateAnswered) {
		return 0
	}
	text, ttl := w.beginEvent("watermark"), watermark.Limits.ComputeTTL(status, age)
	if status == freshness.StatusRefused {
		text = append(append(text, `data: {"status":"refused","refusal_code":"`...), watermark.Code.String()...)
		text = gjson.AppendJSONString(append(text, `","reason":`...), watermark.Reason)
		text = append(text, `,"as_of":0,"age_ms":0,"ttl_ms":0`...)
	} else {
		text = append(append(appendID(text, watermark.AsOf), `data: {"status":"`...), status.String()...)
		text = strconv.AppendUint(append(text, `","as_of":`...), uint64(watermark.AsOf), 10)
		text = strconv.AppendInt(append(text, `,"age_ms":`...), freshness.RoundUpToMilliseconds(age), 10)
		text = strconv.AppendInt(append(text, `,"ttl_ms":`...), ttl.Milliseconds(), 10)
		if maxStale := watermark.Limits.MaxStale; maxStale > 0 {
			text = strconv.AppendInt(append(text, `,"max_stale_ms":`...), maxStale.Milliseconds(), 10)
		}
	}
	w.expiresAt = min(w.expiresAt, delivery.ComputeExpiry(now, status, age, watermark.Limits, w.reserve))
	text = strconv.AppendInt(append(text, `,"held_ms":`...), now.Sub(w.arrivedAt).Milliseconds(), 10)
	w.endEvent(append(text, '}'))
	return rowwatch.ComputeInterval(ttl, watermark.Limits.Budget)
}

// writeFailure ends the stream.
func (w *eventWriter) writeFailure(err error) {
	document := encodeFailure(service.ClassifyError(err), encodingText)
	w.endEvent(append(append(w.beginEvent("failure"), "data: "...), document[:len(document)-len("\n")]...))
	if w.flushEvents(); w.isChunked {
		w.appendOutput([]byte("0\r\n\r\n"))
	}
}
