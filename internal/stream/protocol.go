package stream

import (
	"cmp"
	"encoding/json"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// The frames of wire.ServiceStream. The subscriber sends a request and then probes; the publisher sends the others.
const (
	kindRequest wire.Kind = iota + 1
	// kindProbe carries a probe.
	kindProbe
	kindUpdate
	// A reset is an update over the gap, updates with an empty index range that carry rows, and an empty one.
	kindResetBegin
	kindResetRows
	kindResetEnd
	kindFailure
	// kindThrottled says that the next frame waits for bandwidth.
	kindThrottled
	// kindPart is an update with an empty index range. Its bytes precede the changes of the next kindUpdate.
	kindPart
	// kindTruncated replaces kindFailure if the log lacks the next segment.
	kindTruncated
	// kindLineage carries the freshness.Lineage of the frames that follow. It is nil until the first.
	kindLineage
	// kindRevocation voids the watermarks of the earlier frames (Revocations.RevokeWatermarks).
	kindRevocation
	// kindSnapshotIndex is an update that ends at the index of the snapshot of a Request with AwaitsIndex.
	kindSnapshotIndex
	lastKind = kindSnapshotIndex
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
	// StartsEarly makes the first ResetToPosition continue from the publisher's oldest recent watermark, for a
	// subscriber whose own subscribers may be behind.
	StartsEarly bool
	// NeedsEveryTick asks for changes without the wait for a watermark.
	NeedsEveryTick bool
	// Budget is the tightest budget that depends on the stream. It is the priority of a bypass stream.
	Budget time.Duration
	// IsBypass marks the request of a cache or a view builder, to which a source member applies max_bypass_bandwidth.
	IsBypass bool
	// IsStale says that the subscriber is already past Budget, so that an earlier shortage of bandwidth must not exclude it.
	IsStale bool `json:",omitempty"`
	// AcceptsMerge lets a replica that lacks some of the slots serve them from other replicas.
	AcceptsMerge bool `json:",omitempty"`
	// AwaitsIndex asks only for the rows of a snapshot, at the index of the demand that answers kindSnapshotIndex.
	AwaitsIndex bool `json:",omitempty"`
	// MaxLogBytes, unless it is zero, makes Status.HasLog false if the changes of all slots after From exceed it.
	MaxLogBytes int `json:",omitempty"`
}

func (r *Request) appendTo(buffer []byte, sentAt clock.Time) []byte {
	encoded, _ := json.Marshal(r) // Strings and numbers cannot fail.
	return append(codec.EndFields(codec.AppendUint(buffer, sentAt)), encoded...)
}

func decodeRequest(payload []byte) (request Request, sentAt clock.Time, err error) {
	decoder := codec.NewDecoder(payload)
	sentAt = clock.Time(decoder.ReadUint())
	decoder.SkipFields()
	err = json.Unmarshal(decoder.ReadRemaining(), &request)
	if filter := &request.Filter; filter.IncludesPrivate || max(filter.Slots.Start, filter.Slots.End) > keyspace.SlotCount || request.From > freshness.MaxCommitIndex {
		return Request{}, 0, codec.ErrMalformed
	}
	return request, sentAt, err
}

// probe is a reading of the subscriber's clock, which the following updates echo.
type probe struct {
	sentAt clock.Time
	// writeDelay and bulkPause are the results of Host.GetWriteDelay and Host.GetBulkPause.
	writeDelay, bulkPause time.Duration
	// demandedIndex is that of a freshness.Demand, or zero.
	demandedIndex freshness.CommitIndex
	pace          freshness.Pace
}

// The tags of a probe.
const (
	// tagPaceReduction carries the index of probe.pace in reducedPaces. A subscriber without it expects the first.
	tagPaceReduction codec.Tag = iota + 1
	tagBulkPause
	// tagWatched raises freshness.PaceRead to freshness.PaceWatch.
	tagWatched
)

var reducedPaces = []freshness.Pace{freshness.PaceTight, freshness.PaceRead, freshness.PaceIdle}

func (p *probe) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, p.sentAt), p.writeDelay)
	buffer = codec.AppendUintField(codec.AppendUint(buffer, p.demandedIndex), tagBulkPause, p.bulkPause)
	reduction := slices.IndexFunc(reducedPaces, func(pace freshness.Pace) bool { return pace <= p.pace })
	buffer = codec.AppendUintField(buffer, tagPaceReduction, uint64(reduction))
	return codec.EndFields(codec.AppendBoolField(buffer, tagWatched, p.pace == freshness.PaceWatch))
}

func decodeProbe(payload []byte) (p probe, err error) {
	decoder := codec.NewDecoder(payload)
	p.sentAt, p.writeDelay = clock.Time(decoder.ReadUint()), decoder.ReadDuration()
	p.demandedIndex = freshness.ReadIndex(&decoder)
	fields := decoder.ReadFields()
	p.bulkPause = fields.GetDuration(tagBulkPause)
	p.pace = reducedPaces[min(fields.GetUint(tagPaceReduction), uint64(len(reducedPaces)-1))]
	if fields.GetBool(tagWatched) {
		p.pace = max(p.pace, freshness.PaceWatch)
	}
	return p, decoder.Finish()
}

func encodeLineageFrame(lineage freshness.Lineage) wire.Encoder {
	return func(buffer []byte) []byte { return lineage.AppendTo(codec.EndFields(buffer)) }
}

func decodeLineageFrame(payload []byte) (freshness.Lineage, error) {
	decoder := codec.NewDecoder(payload)
	decoder.SkipFields()
	lineage, err := freshness.DecodeLineage(decoder.ReadRemaining())
	return lineage, cmp.Or(decoder.Finish(), err)
}

// update is a segment with the publisher's newest watermark, whose age is in echo.
type update struct {
	segment        change.Segment
	watermarkIndex freshness.CommitIndex
	watermarkID    uint64
	wallTime       int64
	settings       freshness.SettingsVersion
	// isVerified is false if the publisher's own age may omit a freeze of a node above it.
	isVerified bool
	echo       freshness.Echo
	// isLimited says that the frame has waited for the BandwidthLimiter.
	isLimited bool
	// isDelayed says that the publisher's own input waits for longer than leadMargin.
	isDelayed bool
	// isPrompt is the result of ApplyQueues.isPrompt. It is sent only with an age above maxRelayDelay.
	isPrompt bool
}

// The tags of an update.
const (
	tagLimited codec.Tag = iota + 1
	tagDelayed
	tagPrompt
)

func (u *update) appendTo(buffer []byte) []byte {
	buffer = codec.AppendUint(codec.AppendUint(buffer, u.segment.From), u.segment.Through)
	buffer = codec.AppendUint(codec.AppendUint(buffer, u.watermarkIndex), u.watermarkID)
	buffer = codec.AppendBool(u.settings.AppendTo(codec.AppendUint(buffer, u.wallTime)), u.isVerified)
	buffer = codec.AppendUint(codec.AppendUint(buffer, u.echo.ProbeSentAt), u.echo.Held)
	buffer = codec.AppendUint(codec.AppendUint(buffer, u.echo.Age), u.echo.Elapsed)
	buffer = codec.AppendBoolField(codec.AppendBoolField(buffer, tagLimited, u.isLimited), tagDelayed, u.isDelayed)
	buffer = codec.AppendBoolField(buffer, tagPrompt, u.isPrompt)
	return append(codec.EndFields(buffer), u.segment.Changes...)
}

// decodeUpdate returns an update whose changes alias payload, and are not validated.
func decodeUpdate(payload []byte) (u update, err error) {
	decoder := codec.NewDecoder(payload)
	u.segment.From, u.segment.Through = freshness.ReadIndex(&decoder), freshness.ReadIndex(&decoder)
	u.watermarkIndex, u.watermarkID = freshness.ReadIndex(&decoder), decoder.ReadUint()
	u.wallTime = int64(decoder.ReadUint())
	u.settings, u.isVerified = freshness.ReadSettingsVersion(&decoder), decoder.ReadBool()
	u.echo.ProbeSentAt, u.echo.Held = clock.Time(decoder.ReadUint()), decoder.ReadDuration()
	u.echo.Age, u.echo.Elapsed = decoder.ReadDuration(), decoder.ReadDuration()
	fields := decoder.ReadFields()
	u.isLimited, u.isDelayed, u.isPrompt = fields.GetBool(tagLimited), fields.GetBool(tagDelayed), fields.GetBool(tagPrompt)
	u.segment.Changes = decoder.ReadRemaining()
	return u, decoder.Finish()
}
