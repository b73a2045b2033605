package stream

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// minDemandInterval separates two demands on one subscription.
	minDemandInterval = time.Millisecond
	// maxSegmentBytes is above the size of any transaction.
	maxSegmentBytes = 2 * wire.MaxPayloadBytes
	// lagCheckDelay is how long after a connect or a full queue an upstream's age is not judged.
	lagCheckDelay = 300 * time.Millisecond
)

// subscription is one connection, seen from downstream.
type subscription struct {
	*Follower
	ctx    context.Context
	cancel context.CancelFunc
	// budget is that of the request.
	budget time.Duration
	// isRelay is the result of isRegionalRelay.
	isRelay bool
	// displacedUntil is the result of selector.getDisplacementEnd.
	displacedUntil time.Time
	// ended is closed after err is set.
	ended         chan struct{}
	err           error
	probeRequests chan struct{}

	// These belong to the receiver.
	conn  *wire.Conn
	clock *upstreamClock
	// arrivalAge is that of the watermark lastWatermarkID, and probedAge was the arrivalAge at the receiver's last probe.
	lastWatermarkID       uint64
	arrivalAge, probedAge time.Duration
	// delayedSince is the first of the reports of a queueing delay that have ended at delayedAt.
	delayedSince, delayedAt clock.Time
	// newestIndex is the highest of a watermark.
	newestIndex freshness.CommitIndex
	// nextFrom is where the next segment must start.
	nextFrom        freshness.CommitIndex
	upstreamLineage freshness.Lineage
	// parts holds the bytes of the kindPart frames since the last kindUpdate.
	parts [][]byte
	// resetIndex is the index of the reset in progress, or zero.
	resetIndex freshness.CommitIndex
	// spool exists from the start of a reset until the queue has taken the changes that followed it.
	spool *spool

	lastProbe      atomic.Pointer[probe]
	receiverStatus atomic.Pointer[receiverStatus]
	isThrottled    atomic.Bool
	isConnected    atomic.Bool
	isPrompt       atomic.Bool
	// oldestDemand is the first that was sent since the previous one closed, or nil.
	oldestDemand atomic.Pointer[freshness.Demand]
	awaited      atomic.Pointer[awaitedPosition]
	// These are the fields of streamState. The receiver signals wakeups when it sets one.
	lateness  atomic.Int64
	isLimited atomic.Bool
	wakeups   chan struct{}
}

// receiverStatus is what the receiver tells the supervisor.
type receiverStatus struct {
	// watermark is upstream's newest, with its nominal Moment, whether or not it is applied here yet.
	watermark freshness.Watermark
	// lastFrameAt also advances while the receiver waits for the applier.
	lastFrameAt, busyUntil clock.Time
	// hasSpool says that a reset is in progress, which another upstream would start again.
	hasSpool bool
}

func (s *subscription) markBusy(duration time.Duration) {
	if s.spool != nil {
		duration = idleTimeout
	}
	now := s.host.Clock.Now()
	s.receiverStatus.Store(&receiverStatus{watermark: s.receiverStatus.Load().watermark, lastFrameAt: now,
		busyUntil: now.Add(duration), hasSpool: s.spool != nil})
}

func (f *Follower) startSubscription(
	ctx context.Context, upstream topology.Node, request Request, displacedUntil time.Time,
) *subscription {
	s := &subscription{Follower: f, budget: request.Budget, ended: make(chan struct{}), probeRequests: make(chan struct{}, 1), nextFrom: request.From}
	s.clock, s.isRelay, s.displacedUntil = f.findUpstreamClock(upstream.Name), f.isRegionalRelay(), displacedUntil
	s.receiverStatus.Store(&receiverStatus{})
	s.ctx, s.cancel = context.WithCancel(ctx)
	s.wakeups = make(chan struct{}, 1)
	s.markBusy(idleTimeout)
	f.upstream.Store(&upstream)
	go func() {
		defer close(s.ended)
		defer f.upstream.Store(nil)
		s.err = s.run(s.ctx, upstream, &request)
		s.parts = nil
		f.SharedBuffer.setPartBytes(&f.bufferUse, 0)
		if s.resetIndex != 0 {
			f.queue.push(event{kind: kindFailure}, 0)
		}
		if s.spool != nil {
			s.spool.close()
		}
	}()
	return s
}

// run returns why the subscription ended, which is never nil.
func (s *subscription) run(ctx context.Context, upstream topology.Node, request *Request) (err error) {
	dialCtx, cancel := context.WithTimeout(ctx, wire.DialTimeout)
	defer cancel()
	startedAt := time.Now()
	if s.conn, err = s.host.Dialer.DialStream(dialCtx, upstream); err != nil {
		return err
	}
	defer s.conn.Close()
	defer context.AfterFunc(ctx, s.conn.Close)()
	s.isConnected.Store(true)
	if s.markBusy(lagCheckDelay + time.Since(startedAt)); request.Reset == ResetToSnapshot && request.AcceptsMerge {
		// A merged snapshot takes several round trips to open.
		s.markBusy(idleTimeout)
	}
	if s.host.OnConnected != nil {
		s.host.OnConnected(upstream, s.displacedUntil)
	}
	sentAt := s.host.Clock.Now()
	s.lastProbe.Store(&probe{sentAt: sentAt, pace: freshness.PaceTight})
	err = s.conn.Write(kindRequest, func(buffer []byte) []byte { return request.appendTo(buffer, sentAt) })
	go s.sendDemands(ctx)
	for err == nil {
		err = s.receiveFrame()
	}
	return err
}

func (s *subscription) sendDemands(ctx context.Context) {
	for {
		requested, changed := s.Tracker.WatchDemand()
		if position := s.getReceivedPosition(); requested.IsOpenAt(position) {
			if oldest := s.oldestDemand.Load(); oldest == nil || !oldest.IsOpenAt(position) {
				s.oldestDemand.Store(new(requested))
			}
			if s.sendProbe(requested.Index) != nil || !watch.Sleep(ctx, minDemandInterval) {
				return
			}
		}
		_, paceRaised := s.Tracker.WatchPaceRaise()
		if s.selectPace(s.host.Clock.Now()) > s.lastProbe.Load().pace && s.sendProbe(0) != nil {
			return
		}
		select {
		case <-s.conn.Closed():
			return
		case <-changed:
		case <-paceRaised:
		case <-s.probeRequests:
			_ = s.sendProbe(0) // A failure closes the connection.
		}
	}
}

func (s *subscription) receiveFrame() error {
	kind, payload, err := s.conn.ReadKnownFrame(lastKind)
	if s.isThrottled.Store(kind == kindThrottled && s.spool == nil); err != nil || kind == kindThrottled {
		return err
	}
	if kind == kindLineage {
		s.upstreamLineage, err = decodeLineageFrame(payload)
		return err
	}
	now := s.host.Clock.Now()
	if kind == kindRevocation {
		s.receiveRevocation(now)
		return nil
	}
	received, err := s.decodeEvent(kind, payload, now)
	if err != nil {
		return err
	}
	reported := received.watermark
	if reported.Moment = reported.Moment.GetNominal(); reported.Moment != freshness.UnknownMoment {
		s.host.DecodeFailures.clearFailure(s.Follower)
	}
	s.recordAdvance(received.segment.Through, reported, now)
	if received.kind == kindResetBegin {
		s.spool = &spool{createFile: s.host.CreateSpoolFile,
			newest: change.Segment{From: s.resetIndex, Through: s.resetIndex}}
	}
	if s.spool != nil {
		s.markBusy(idleTimeout)
	}
	isSpooled := received.kind == kindUpdate && s.spool != nil
	if isSpooled {
		err = s.spoolUpdate(received)
	} else {
		s.enqueueEvent(received, s.conn.MeasureFrameWait(received.sendTime))
	}
	s.SharedBuffer.setPartBytes(&s.bufferUse, len(s.parts)*targetFrameBytes)
	if err == nil && (!isSpooled || len(s.parts) > 0) {
		err = s.waitForApplier(isSpooled)
	}
	latest := *s.receiverStatus.Load()
	if latest.lastFrameAt = s.host.Clock.Now(); reported.Moment > latest.watermark.Moment {
		latest.watermark = reported
	}
	s.receiverStatus.Store(&latest)
	if err == nil {
		err = s.probeIfDue(reported, now)
	}
	return err
}

// measureFrameStall is wire.Conn.MeasureFrameStall for any goroutine.
func (s *subscription) measureFrameStall() time.Duration {
	if !s.isConnected.Load() {
		return math.MaxInt64
	}
	return s.conn.MeasureFrameStall()
}

// recordAdvance precedes enqueueEvent.
func (s *subscription) recordAdvance(position freshness.CommitIndex, watermark freshness.Watermark, now clock.Time) {
	if position > s.getReceivedPosition() {
		s.advancedAt.Store(int64(now))
	}
	if newest := s.newestWatermark; watermark.Moment > newest.Moment && watermark.ID != newest.ID {
		// The last watermark before a stall can wait upstream for a keep-alive frame, so it counts only with its gain.
		gain := min(time.Duration(watermark.Moment-newest.Moment), time.Hour)
		advancedAt := max(clock.Time(s.advancedAt.Load()).Add(gain), now.Add(-keepAliveInterval))
		s.newestWatermark = watermark
		s.advancedAt.Store(int64(min(advancedAt, now)))
	}
}

func (s *subscription) enqueueEvent(received event, wait time.Duration) {
	s.SharedBuffer.addSegmentBytes(&s.bufferUse, len(received.segment.Changes))
	s.queue.push(received, wait)
	position := max(received.segment.Through, s.getReceivedPosition())
	s.receivedPosition.Store(uint64(position))
	if awaited := s.awaited.Load(); awaited != nil && position >= awaited.index && s.awaited.CompareAndSwap(awaited, nil) {
		awaited.arrivals <- time.Now().Add(-wait)
	}
	if oldest := s.oldestDemand.Load(); oldest != nil && position >= oldest.Index {
		if s.oldestDemand.CompareAndSwap(oldest, nil); oldest.ComputeAge()-wait > leadMargin {
			s.recordLateness(oldest.ComputeAge() - wait)
		}
	}
}

// recordDelayReport ignores the delay of one burst, such as a catch-up.
func (s *subscription) recordDelayReport(now clock.Time) {
	if s.delayedAt == 0 || now.Sub(s.delayedAt) > idleTimeout {
		s.delayedSince = now
	}
	if s.delayedAt = now; now.Sub(s.delayedSince) >= minDelayDuration {
		s.recordLateness(leadMargin)
	}
}

func (s *subscription) recordLateness(lateness time.Duration) {
	if s.lateness.Swap(max(s.lateness.Load(), int64(lateness))) == 0 {
		watch.SendSignal(s.wakeups)
	}
}

// waitForApplier returns once the SharedBuffer and, unless ignoresQueue, the queue have room for another frame.
func (s *subscription) waitForApplier(ignoresQueue bool) error {
	for {
		released := s.SharedBuffer.checkAdmission(&s.bufferUse)
		if released == nil && (ignoresQueue || !s.queue.isFull()) {
			return nil
		}
		select {
		case <-released:
		case <-s.queue.popped:
		case <-time.After(pollInterval):
		case <-s.conn.Closed():
			return s.conn.GetCloseCause()
		}
		s.markBusy(lagCheckDelay)
	}
}

// spoolUpdate never waits for the applier, so the subscription stays at the end of upstream's log.
func (s *subscription) spoolUpdate(received event) error {
	if err := s.spool.push(received.segment); err != nil {
		return err
	}
	for s.resetIndex == 0 && s.spool != nil && !s.queue.isFull() {
		segment, isLast, err := s.spool.pop()
		if err != nil {
			return err
		}
		s.enqueueEvent(event{kind: kindUpdate, segment: segment, watermark: received.watermark}, 0)
		if isLast {
			s.spool.close()
			s.spool = nil
			s.markBusy(lagCheckDelay)
		}
	}
	return nil
}

func (s *subscription) decodeEvent(kind wire.Kind, payload []byte, now clock.Time) (event, error) {
	frame, err := decodeUpdate(payload)
	switch {
	case kind == kindTruncated:
		return event{}, fmt.Errorf("%w: index=%d", change.ErrTruncated, s.nextFrom)
	case kind == kindFailure:
		return event{}, errors.New(string(payload))
	case err != nil || frame.segment.From != s.nextFrom || s.nextFrom == 0 && kind != kindResetBegin:
		return event{}, cmp.Or(err, fmt.Errorf("gap in stream: segment from=%d, expected %d", frame.segment.From, s.nextFrom))
	}
	if err := s.followLineage(&frame); err != nil {
		return event{}, err
	}
	if frame.isLimited && !s.isLimited.Swap(true) {
		watch.SendSignal(s.wakeups)
	} else if frame.isDelayed {
		s.recordDelayReport(now)
	}
	decoded, isResetting := event{kind: kind, sendTime: frame.echo.Elapsed}, s.resetIndex != 0
	switch {
	case kind == kindUpdate:
		decoded.segment = frame.segment
		decoded.segment.Changes, s.nextFrom, s.parts = bytes.Join(append(s.parts, frame.segment.Changes), nil), frame.segment.Through, nil
	case kind == kindPart && len(frame.segment.Changes) <= targetFrameBytes && len(s.parts) < maxSegmentBytes/targetFrameBytes:
		decoded.kind, decoded.segment = kindUpdate, change.Segment{From: s.nextFrom, Through: s.nextFrom}
		s.parts = append(s.parts, slices.Clone(frame.segment.Changes))
	case kind == kindResetBegin && !isResetting && s.spool == nil && frame.segment.Through > s.nextFrom:
		decoded.resetIndex, s.resetIndex, s.nextFrom = frame.segment.Through, frame.segment.Through, frame.segment.Through
		return decoded, nil
	case kind == kindResetRows && isResetting:
		decoded.segment.Changes = slices.Clone(frame.segment.Changes)
		return decoded, decoded.segment.Changes.Validate()
	case kind == kindResetEnd && isResetting:
		decoded.segment.Through, s.resetIndex = s.resetIndex, 0
		return decoded, nil
	default:
		return event{}, fmt.Errorf("%w: unexpected frame kind=%d at position=%d", codec.ErrMalformed, kind, s.nextFrom)
	}
	decoded.watermark = freshness.Watermark{
		Index: frame.watermarkIndex, Moment: s.convertEcho(frame.echo, now), ID: frame.watermarkID,
		ProbedAt: freshness.NewMoment(frame.echo.ProbeSentAt), Settings: frame.settings, WallTime: frame.wallTime,
	}
	// The upstream may have been frozen before its clock was first read, and then understates every age from before.
	if moment := &decoded.watermark.Moment; !frame.isVerified || !moment.IsAfter(s.clock.observedSince) {
		*moment = moment.MarkUnverified()
	}
	s.recordAges(&frame, decoded.watermark.Moment.GetNominal(), now)
	s.hasAge = s.hasAge || decoded.watermark.Moment != freshness.UnknownMoment
	return decoded, decoded.segment.Validate()
}

// recordAges separates the upstream's own age from what the path adds. moment is that of the watermark of frame.
func (s *subscription) recordAges(frame *update, moment freshness.Moment, now clock.Time) {
	if moment == freshness.UnknownMoment {
		return
	}
	if frame.watermarkIndex <= frame.segment.Through && moment > freshness.Moment(s.receivedMoment.Load()) {
		s.receivedMoment.Store(uint64(moment))
	}
	// During a catch-up, an earlier watermark follows each frame.
	if frame.watermarkIndex >= s.newestIndex {
		s.newestIndex = frame.watermarkIndex
		s.upstreamAge.Store(int64(frame.echo.Age))
		s.isPrompt.Store((frame.isPrompt || frame.echo.Age <= maxRelayDelay) && moment.ComputeAge(now)-frame.echo.Age <= maxRelayDelay)
	}
}
