package rowwatch

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// Poll is a call of the Go client for the next Update of a watch. It is also the probe that dates its watermarks.
type Poll struct {
	// ID is unique on the connection.
	ID uint64
	// Interval is the argument of Watch.ReadUpdate.
	Interval time.Duration
	// Request has targets in the first Poll only.
	Request Request
	// IsClose ends the watch. The reply is empty.
	IsClose bool
}

// AppendTo appends the encoding of p.
func (p *Poll) AppendTo(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendUint(codec.AppendUint(buffer, p.ID), p.Interval), p.IsClose)
	r := &p.Request
	if buffer = codec.AppendUint(codec.EndFields(buffer), len(r.Targets)); len(r.Targets) == 0 {
		return buffer
	}
	for _, target := range r.Targets {
		buffer = codec.AppendBool(codec.AppendBytes(buffer, target.Key), target.IsPrefix)
		buffer = codec.AppendUint(buffer, target.DefinitionID)
	}
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, r.Floor), r.Budget), r.Reserve)
	return codec.AppendBool(codec.AppendBool(codec.AppendBool(buffer, r.IsResumed), r.RequiresFreshStart), r.IsMerged)
}

// DecodePoll returns a Poll whose keys alias payload.
func DecodePoll(payload []byte) (p Poll, err error) {
	decoder, r := codec.NewDecoder(payload), &p.Request
	p.ID, p.Interval, p.IsClose = decoder.ReadUint(), min(decoder.ReadDuration(), MaxInterval), decoder.ReadBool()
	decoder.SkipFields()
	for count := decoder.ReadBoundedUint(MaxTargetCount); count > 0 && !decoder.IsMalformed(); count-- {
		r.Targets = append(r.Targets, Target{
			Key:          decoder.ReadBytes(),
			IsPrefix:     decoder.ReadBool(),
			DefinitionID: lookup.DefinitionID(decoder.ReadUint()),
		})
	}
	if len(r.Targets) > 0 {
		r.Floor, r.Budget, r.Reserve = freshness.ReadIndex(&decoder), decoder.ReadDuration(), decoder.ReadDuration()
		r.IsResumed, r.RequiresFreshStart, r.IsMerged = decoder.ReadBool(), decoder.ReadBool(), decoder.ReadBool()
	}
	return p, decoder.Finish()
}

// tagClockReading is the optional field of an Update.
const tagClockReading codec.Tag = 1

// AppendTo appends the reply to a Poll that arrived at receivedAt, with the ages at reading.
func (u *Update) AppendTo(buffer []byte, receivedAt clock.Time, reading freshness.ClockReading) []byte {
	now := reading.Time
	buffer = codec.AppendBool(codec.AppendUint(buffer, max(0, now.Sub(receivedAt))), u.IsReset)
	buffer = codec.AppendUint(codec.EndFields(reading.AppendField(buffer, tagClockReading)), len(u.Steps))
	for i := range u.Steps {
		step := &u.Steps[i]
		buffer = codec.AppendUint(buffer, len(step.Rows))
		for _, row := range step.Rows {
			buffer = codec.AppendBytes(codec.AppendBytes(buffer, row.Key), row.Value)
			buffer = codec.AppendUint(
				codec.AppendBool(codec.AppendUint(buffer, row.Version), row.Found),
				row.TargetIndex,
			)
		}
		buffer = appendWatermark(buffer, &step.Watermark, now)
	}
	return buffer
}

func appendWatermark(buffer []byte, w *lookup.Answer, now clock.Time) []byte {
	if buffer = codec.AppendUint(buffer, w.State); w.State != lookup.StateAnswered {
		return codec.AppendBytes(codec.AppendUint(buffer, w.Code), w.Reason)
	}
	buffer = codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, w.AsOf), w.ValidFrom), w.ValidThrough)
	buffer = codec.AppendBool(codec.AppendUint(buffer, w.Moment.ComputeAge(now)), w.Moment.IsVerified())
	return codec.AppendUint(codec.AppendUint(buffer, w.Limits.Budget), w.Limits.MaxStale)
}

// DecodeUpdate returns the reply to a Poll that was sent at sentAt. now follows its arrival. The rows alias payload.
// The ages include the freezes that monitor has detected.
func DecodeUpdate(payload []byte, sentAt, now clock.Time, monitor *freshness.ClockMonitor) (u Update, err error) {
	decoder := codec.NewDecoder(payload)
	// The cache can have held the Poll for longer than it has been open only if the local clock has stood still.
	held := min(decoder.ReadDuration(), now.Sub(sentAt))
	u.IsReset = decoder.ReadBool()
	correction := monitor.ObserveReading(freshness.GetClockReading(decoder.ReadFields(), tagClockReading), sentAt, held)
	for stepCount := decoder.ReadCount(); stepCount > 0 && !decoder.IsMalformed(); stepCount-- {
		rowCount := decoder.ReadCount()
		step := Step{Rows: make([]Row, 0, min(rowCount, keyspace.MaxBatchKeys))}
		for ; rowCount > 0 && !decoder.IsMalformed(); rowCount-- {
			step.Rows = append(step.Rows, Row{
				Key: decoder.ReadBytes(), Value: decoder.ReadBytes(), Version: freshness.ReadIndex(&decoder),
				Found: decoder.ReadBool(), TargetIndex: int(decoder.ReadBoundedUint(MaxTargetCount)),
			})
		}
		step.Watermark = readWatermark(&decoder, sentAt, held, correction)
		u.Steps = append(u.Steps, step)
	}
	if len(u.Steps) == 0 {
		decoder.MarkMalformed()
	}
	return u, decoder.Finish()
}

func readWatermark(decoder *codec.Decoder, sentAt clock.Time, held time.Duration, correction freshness.AgeCorrection) (w lookup.Answer) {
	if w.State = lookup.State(decoder.ReadBoundedUint(uint64(lookup.StateInvalid))); w.State != lookup.StateAnswered {
		if code := decoder.ReadUint(); code < uint64(lookup.CodeCount) {
			w.Code = lookup.Code(code)
		}
		w.Reason = decoder.ReadString()
		return w
	}
	w.AsOf, w.ValidFrom = freshness.ReadIndex(decoder), freshness.ReadIndex(decoder)
	w.ValidThrough = freshness.ReadIndex(decoder)
	if w.Moment = freshness.ConvertAge(sentAt, held, correction.CorrectAge(decoder.ReadDuration())); !decoder.ReadBool() {
		w.Moment = w.Moment.MarkUnverified()
	}
	w.Limits = freshness.Limits{Budget: decoder.ReadDuration(), MaxStale: decoder.ReadDuration()}
	return w
}
