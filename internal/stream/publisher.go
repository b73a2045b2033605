package stream

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// A frame ends at the first segment boundary after targetFrameBytes of output or maxScanBytes of input.
	targetFrameBytes = 256 << 10
	maxScanBytes     = 4 << 20
	frameHeaderBytes = 48
	// A segment above largeSegmentBytes is sent in parts, and its memory is not reused.
	largeSegmentBytes = 4 * targetFrameBytes
	// bulkBytesPerSecond bounds the snapshots and the catch-up that one node serves, all together.
	bulkBytesPerSecond = 256 << 20
	// throttleNoticeDelay is how long a frame waits for bandwidth before its subscriber is told.
	throttleNoticeDelay = 50 * time.Millisecond
	// subscriberTimeout ends a subscription whose probes have stopped, as they do when it no longer reads.
	subscriberTimeout = 30 * time.Second
	// paceDuration is how long the pace of a probe is passed on. Half of it covers the next probe.
	paceDuration = 3 * idleProbeInterval
)

// Feed is a dataset that can be subscribed to.
type Feed interface {
	GetTracker() *freshness.Tracker
	// ReadChanges is as change.Tail.ReadChanges. The log reaches at least the Tracker's position.
	ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error
	// OpenSnapshot returns the rows at an index no lower than the Tracker's position.
	OpenSnapshot(filter change.Filter) (change.Snapshot, error)
}

// Throttle blocks until byteCount more bytes may be sent, and reports whether it had to.
type Throttle func(ctx context.Context, byteCount int) (hasWaited bool, err error)

// BandwidthLimiter restricts the subscriptions that have Request.IsBypass.
type BandwidthLimiter interface {
	// CheckCapacity fails unless there is bandwidth for another subscription with this Request.Budget and Request.IsStale.
	CheckCapacity(budget time.Duration, isStale bool) error
	// OpenThrottle registers a subscription until release.
	OpenThrottle(budget time.Duration) (_ Throttle, release func())
}

// PublisherOptions configure a Publisher.
type PublisherOptions struct {
	// Name spreads the ticks of different processes over their interval.
	Name     string
	Clock    clock.Clock
	Validity *Validity
	// ApplyQueues is nil, or that of the Host of the Followers that supply the feeds.
	ApplyQueues *ApplyQueues
	// FindFeed returns the feed of request. It must fail unless the feed holds every change that
	// request.Filter selects, because a subscriber takes the absence of a change as proof.
	FindFeed func(request *Request) (Feed, error)
	// HasLongLogs says that each feed keeps any burst of changes for longer than freshness.WatermarkInterval.
	HasLongLogs bool
	// BypassLimiter is nil except on a source member.
	BypassLimiter BandwidthLimiter
	// GetQueueingDelay, unless it is nil, returns how long the node's own changes wait before it applies them.
	GetQueueingDelay func() time.Duration
	// SetSubscriberDelay takes the Host.GetWriteDelay and the Host.GetBulkPause that are typical of the subscribers.
	SetSubscriberDelay func(delay, bulkPause time.Duration)
}

// Publisher serves subscriptions to the feeds of one node.
type Publisher struct {
	PublisherOptions
	startedAt                clock.Time
	bulkLimiter              *rate.Limiter
	sentBytes, snapshotCount atomic.Uint64
	delayUpdates             rate.Sometimes

	mutex       sync.Mutex
	subscribers []*publication
}

// NewPublisher returns a Publisher, which works in the calls of ServeConnection and ServeStatus.
func NewPublisher(options PublisherOptions) *Publisher {
	return &Publisher{
		PublisherOptions: options,
		startedAt:        options.Clock.Now(),
		delayUpdates:     rate.Sometimes{Interval: probeInterval / 2},
		bulkLimiter:      rate.NewLimiter(bulkBytesPerSecond, maxScanBytes),
	}
}

// GetSentBytes returns the size of all changes, watermarks and snapshots that p has sent.
func (p *Publisher) GetSentBytes() uint64 { return p.sentBytes.Load() }

// GetSnapshotCount returns how many snapshots subscribers have started to fetch.
func (p *Publisher) GetSnapshotCount() uint64 { return p.snapshotCount.Load() }

func (p *Publisher) findReadyFeed(request *Request) (Feed, error) {
	feed, err := p.FindFeed(request)
	if err == nil && feed.GetTracker().Load().Position == 0 {
		return nil, fmt.Errorf("dataset=%q has no data yet", request.Dataset)
	}
	if err == nil && p.isLimited(request) {
		err = p.BypassLimiter.CheckCapacity(request.Budget, request.IsStale)
	}
	return feed, err
}

func (p *Publisher) isLimited(request *Request) bool {
	return request.IsBypass && p.BypassLimiter != nil
}

func hasLogAfter(feed Feed, position freshness.CommitIndex) bool {
	return position > 0 && position >= feed.GetTracker().GetLineage().GetStart() &&
		!errors.Is(feed.ReadChanges(position, func(change.Segment) bool { return false }), change.ErrTruncated)
}

// ServeConnection is the handler of wire.ServiceStream.
func (p *Publisher) ServeConnection(ctx context.Context, conn *wire.Conn) {
	s := publication{Publisher: p, conn: conn, demand: watch.NewValue(freshness.Demand{})}
	err := s.run(ctx)
	kind := kindFailure
	if errors.Is(err, change.ErrTruncated) {
		kind = kindTruncated
	}
	// A probe that arrives after a close would reset the connection and discard every frame that the subscriber has not
	// read yet, such as the last rows of a snapshot. So the subscriber closes, or else the watchdog of its probes.
	if conn.Write(kind, wire.EncodeBytes([]byte(err.Error()))) == nil {
		select {
		case <-conn.Closed():
		case <-ctx.Done():
		}
	}
}

// publication is one subscription, seen from upstream.
type publication struct {
	*Publisher
	conn      *wire.Conn
	request   Request
	tracker   *freshness.Tracker
	partition *partition
	// merged is nil unless the feed is a PartialFeed.
	merged   *mergedFeed
	throttle Throttle
	probe    atomic.Pointer[receivedProbe]
	demand   *watch.Value[freshness.Demand]
	// pending holds what has been selected and not sent.
	pending change.Segment
	// watermark is that of the latest frame, and zero until the end of a reset.
	watermark freshness.Watermark
	// sentLineage is the last point of the latest kindLineage frame.
	sentLineage freshness.LineagePoint
	// hasCaughtUp exempts the frames from the bulk limiter, so they never wait behind a snapshot.
	hasCaughtUp bool
	// isSparse says that the latest update was below sparseFrameBytes.
	isSparse bool
	// hasWaited is the last result of throttle.
	hasWaited bool
}

type receivedProbe struct {
	probe
	receivedAt clock.Time
	// isInitial marks the probe that the request implies. No reader has asked for its pace, so that is not passed upstream.
	isInitial bool
}

// run returns why the subscription ended, which is never nil.
func (s *publication) run(ctx context.Context) error {
	watchdog := time.AfterFunc(subscriberTimeout, s.conn.Close)
	_, payload, err := s.conn.ReadKnownFrame(lastKind)
	request, sentAt, decodeErr := decodeRequest(payload)
	s.request, err = request, cmp.Or(err, decodeErr)
	// A new subscriber can need a watermark from after its dial.
	s.probe.Store(&receivedProbe{probe: probe{sentAt: sentAt, pace: freshness.PaceTight}, receivedAt: s.Clock.Now(), isInitial: true})
	go s.receiveProbes(watchdog)
	if err != nil {
		return err
	}
	// A new subscriber has no earlier reading of this node's clock, from which it could detect a freeze.
	s.Validity.Freezes.WaitForHeartbeats()
	go s.sendRevocations(s.Validity.Revocations.watchRevocation())
	feed, err := s.findReadyFeed(&s.request)
	if err != nil {
		return err
	}
	if s.isLimited(&s.request) {
		var release func()
		s.throttle, release = s.BypassLimiter.OpenThrottle(s.request.Budget)
		defer release()
	}
	if partial, isPartial := feed.(PartialFeed); isPartial {
		partsCtx, closeParts := context.WithCancel(ctx)
		defer closeParts()
		if s.merged, err = partial.openFeed(partsCtx, s.request); err != nil {
			return err
		}
		feed = s.merged
	}
	s.tracker, s.pending = feed.GetTracker(), change.Segment{From: s.request.From, Through: s.request.From}
	s.addSubscriber(s, feed)
	defer s.removeSubscriber(s)
	if s.request.AwaitsIndex {
		return s.sendPartSnapshot(ctx, feed)
	} else if !hasLogAfter(feed, s.request.From) {
		if err := s.sendReset(ctx, feed); err != nil {
			return err
		}
	}
	return s.sendUpdates(ctx)
}

func (s *publication) receiveProbes(watchdog *time.Timer) {
	defer watchdog.Stop()
	for {
		_, payload, err := s.conn.ReadKnownFrame(lastKind)
		if err != nil {
			return
		}
		received, err := decodeProbe(payload)
		if err != nil {
			s.conn.CloseWithCause(err)
			return
		}
		previous := s.probe.Swap(&receivedProbe{probe: received, receivedAt: s.Clock.Now()})
		if received.demandedIndex > 0 {
			s.demand.Store(freshness.NewDemand(received.demandedIndex))
		} else if received.pace > previous.pace {
			// This only wakes sendUpdates.
			s.demand.Store(s.demand.Load())
		}
		s.delayUpdates.Do(s.updateSubscriberDelay)
		watchdog.Reset(subscriberTimeout)
	}
}

func (s *publication) sendReset(ctx context.Context, feed Feed) error {
	position := feed.GetTracker().Load().Position
	readRows := func(int) (change.Batch, error) { return nil, io.EOF }
	switch s.request.Reset {
	case ResetNever:
		return fmt.Errorf("%w: index=%d", change.ErrTruncated, s.request.From)
	case ResetToSnapshot:
		snapshot, err := feed.OpenSnapshot(s.request.Filter)
		if err != nil {
			return err
		}
		defer func() { _ = snapshot.Close() }()
		s.snapshotCount.Add(1)
		position, readRows = snapshot.GetIndex(), snapshot.ReadRows
	case ResetToPosition:
		if earlier := feed.GetTracker().GetOldestIndex(); s.request.StartsEarly && s.request.From == 0 && hasLogAfter(feed, earlier) {
			position = earlier
		}
	}
	s.pending = change.Segment{From: position, Through: position}
	if err := s.waitForBandwidth(ctx, frameHeaderBytes); err != nil {
		return err
	}
	err := s.sendFrame(kindResetBegin, change.Segment{From: s.request.From, Through: position})
	for err == nil {
		rows := s.pending
		if rows.Changes, err = readRows(targetFrameBytes); errors.Is(err, io.EOF) {
			return s.sendFrame(kindResetEnd, s.pending)
		}
		if err = cmp.Or(err, s.waitForBandwidth(ctx, len(rows.Changes))); err == nil {
			err = s.sendFrame(kindResetRows, rows)
		}
		if err == nil {
			err = s.sendLaterChanges(ctx)
		}
	}
	return err
}

// sendLaterChanges puts the changes that follow a snapshot between its rows, so the log need not be kept for it.
func (s *publication) sendLaterChanges(ctx context.Context) error {
	progress, _, err := s.limitProgress(s.pending.Through)
	for err == nil && s.pending.Through < progress.Position {
		if err = s.partition.extendSegment(&s.pending, progress.Position); err == nil {
			err = s.sendPending(ctx, true)
		}
	}
	return err
}

func (s *publication) waitForBandwidth(ctx context.Context, byteCount int) (err error) {
	byteCount += (1 + byteCount/targetFrameBytes) * frameHeaderBytes
	if !s.hasCaughtUp {
		err = s.bulkLimiter.WaitN(ctx, min(byteCount, s.bulkLimiter.Burst()))
	}
	if err == nil && s.throttle != nil {
		notice := time.AfterFunc(throttleNoticeDelay, func() { _ = s.conn.Send(kindThrottled, nil) })
		s.hasWaited, err = s.throttle(ctx, byteCount)
		notice.Stop()
	}
	if err == nil {
		s.sentBytes.Add(uint64(byteCount))
	}
	return err
}
