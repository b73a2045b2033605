package stream

import (
	"time"

	"github.com/betterfield/freshpath/internal/change"
	"github.com/betterfield/freshpath/internal/clock"
	"github.com/betterfield/freshpath/internal/codec"
	"github.com/betterfield/freshpath/internal/freshness"
	"github.com/betterfield/freshpath/internal/keyspace"
	"github.com/betterfield/freshpath/internal/wire"
)

// The frames of wire.ServiceStream. The subscriber sends a request and then probes; the publisher
// sends the others.
const (
	kindRequest wire.Kind = iota + 1
	kindProbe
	kindUpdate
	kindResetBegin
	kindResetRows
	kindResetEnd
	kindTruncated
	kindFailure
)

// BaseDataset names the base tables. Each view is a dataset under its own name.
const BaseDataset = ""

// ResetMode says what a subscriber accepts when it has no position, or the log no longer reaches it.
type ResetMode uint8

// The reset modes.
const (
	// ResetNever fails with change.ErrTruncated.
	ResetNever ResetMode = iota
	// ResetToSnapshot sends every row at one index, and continues from there.
	ResetToSnapshot
	// ResetToPosition continues from the publisher's position without sending rows.
	ResetToPosition
)

// Request opens a subscription.
type Request struct {
	Dataset string
	// Definition identifies a view's definition, so that rows of two definitions never mix.
	Definition string
	Filter     change.Filter
	// From is the subscriber's position. Zero asks for a reset.
	From  freshness.CommitIndex
	Reset ResetMode
	// IdleInterval is the time between frames while the position stands still.
	IdleInterval time.Duration
	// Ticket authorizes a bypass stream from the source. It is empty otherwise.
	Ticket []byte
}

func (r *Request) appendTo(buffer []byte, sentAt clock.Time) []byte {
	buffer = codec.AppendBytes(codec.AppendBytes(codec.AppendUint(buffer, sentAt), r.Dataset), r.Definition)
	buffer = codec.AppendUint(codec.AppendUint(buffer, r.Filter.Slots.Start), r.Filter.Slots.End)
	buffer = codec.AppendUint(codec.AppendBool(buffer, r.Filter.HashesOnly), len(r.Filter.Tables))
	for _, table := range r.Filter.Tables {
		buffer = codec.AppendBytes(buffer, table)
	}
	buffer = codec.AppendUint(codec.AppendUint(buffer, r.From), r.Reset)
	return codec.AppendBytes(codec.AppendUint(buffer, r.IdleInterval), r.Ticket)
}

func decodeRequest(payload []byte) (request Request, sentAt clock.Time, err error) {
	decoder := codec.NewDecoder(payload)
	sentAt = clock.Time(decoder.ReadUint())
	request.Dataset, request.Definition = decoder.ReadString(), decoder.ReadString()
	request.Filter.Slots.Start = keyspace.Slot(decoder.ReadBoundedUint(keyspace.SlotCount))
	request.Filter.Slots.End = keyspace.Slot(decoder.ReadBoundedUint(keyspace.SlotCount))
	request.Filter.HashesOnly = decoder.ReadBool()
	for range decoder.ReadCount() {
		request.Filter.Tables = append(request.Filter.Tables, decoder.ReadString())
	}
	request.From = readIndex(&decoder)
	request.Reset = ResetMode(decoder.ReadBoundedUint(uint64(ResetToPosition)))
	request.IdleInterval = decoder.ReadDuration()
	request.Ticket = []byte(decoder.ReadString())
	return request, sentAt, decoder.Finish()
}

// update is a segment with the publisher's newest watermark, whose age is in echo.
type update struct {
	segment        change.Segment
	watermarkIndex freshness.CommitIndex
	watermarkID    uint64
	echo           freshness.Echo
}

func (u *update) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, u.segment.From), u.segment.Through)
	buffer = codec.AppendUint(codec.AppendUint(buffer, u.watermarkIndex), u.watermarkID)
	buffer = codec.AppendUint(codec.AppendUint(buffer, u.echo.ProbeSentAt), u.echo.Held)
	buffer = codec.AppendUint(codec.AppendUint(buffer, u.echo.Age), u.echo.Elapsed)
	return append(buffer, u.segment.Changes...)
}

// decodeUpdate returns an update whose changes alias payload.
func decodeUpdate(payload []byte) (u update, err error) {
	decoder := codec.NewDecoder(payload)
	u.segment.From, u.segment.Through = readIndex(&decoder), readIndex(&decoder)
	u.watermarkIndex, u.watermarkID = readIndex(&decoder), decoder.ReadUint()
	u.echo.ProbeSentAt, u.echo.Held = clock.Time(decoder.ReadUint()), decoder.ReadDuration()
	u.echo.Age, u.echo.Elapsed = decoder.ReadDuration(), decoder.ReadDuration()
	u.segment.Changes = decoder.ReadRemaining()
	if err := decoder.Finish(); err != nil {
		return u, err
	}
	return u, u.segment.Validate()
}

func readIndex(decoder *codec.Decoder) freshness.CommitIndex {
	return freshness.CommitIndex(decoder.ReadBoundedUint(uint64(freshness.MaxCommitIndex)))
}
