package stream

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// minDemandInterval separates two demands on one subscription.
const minDemandInterval = time.Millisecond

const (
	probeInterval  = 200 * time.Millisecond
	connectTimeout = 2 * time.Second
)

// subscription is one connection, seen from downstream. Its receiver owns Follower.receivedPosition.
type subscription struct {
	*Follower
	candidate      Candidate
	conn           *wire.Conn
	link           freshness.Link
	intervalFactor IntervalFactor
	// resetIndex is the index of the reset in progress, or zero.
	resetIndex freshness.CommitIndex

	// These belong to waitForBetterCandidate. peakAge is zero while the upstream is healthy.
	peakAge       time.Duration
	catchUpEndsAt time.Time
	pollCount     int

	isResetting atomic.Bool
	// upstreamMoment is upstream's newest watermark, whether or not it is applied here yet.
	upstreamMoment atomic.Uint64
	// lastFrameAt is a clock.Time. It also advances while the receiver waits for the applier.
	lastFrameAt atomic.Int64
	// busyAt is the clock.Time at which a reset or a full queue last kept watermarks from arriving.
	busyAt atomic.Int64
}

// followCandidate receives from candidate until it fails, or returns a better one to switch to.
func (f *Follower) followCandidate(ctx context.Context, candidate Candidate, ticket []byte) (*Candidate, error) {
	s := &subscription{Follower: f, candidate: candidate, intervalFactor: f.getIntervalFactor()}
	if err := s.connect(ctx, ticket); err != nil {
		return nil, err
	}
	f.upstream.Store(&candidate.Node)
	defer f.upstream.Store(nil)

	monitorCtx, stopMonitor := context.WithCancel(ctx)
	go s.sendProbes()
	received := make(chan error, 1)
	go func() {
		defer stopMonitor()
		received <- s.receiveFrames()
	}()
	better, err := s.waitForBetterCandidate(monitorCtx)
	s.conn.Close()
	receiveErr := <-received
	if s.resetIndex != 0 {
		f.queue.push(event{kind: eventResetAbort})
	}
	if better == nil && err == nil {
		err = receiveErr
	}
	return better, err
}

func (s *subscription) connect(ctx context.Context, ticket []byte) (err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	request := s.Request
	request.From, request.Budget, request.Ticket = s.receivedPosition, s.GetBudget(), ticket
	request.IdleInterval = s.getIntervals().Idle
	if !s.needsReset(s.candidate) {
		request.Reset = ResetNever
	}
	if s.conn, err = s.env.Endpoint.Dial(ctx, s.candidate.Node.NodeAddress, wire.ServiceStream); err != nil {
		return err
	}
	now := s.env.Clock.Now()
	s.lastFrameAt.Store(int64(now))
	s.busyAt.Store(int64(now))
	return s.conn.Write(kindRequest, func(buffer []byte) []byte { return request.appendTo(buffer, now) })
}

// sendProbes also sends the Tracker's demands. A probe that was delayed makes every age too high until the
// next one, so a stream that seems old is probed more often.
func (s *subscription) sendProbes() {
	timer := time.NewTimer(watch.ComputeTickDelay(s.env.Self.Name, probeInterval))
	defer timer.Stop()
	var sent freshness.Demand
	var skippedDuration time.Duration
	for {
		requested, demandChanged := s.Tracker.WatchDemand()
		if requested != sent && requested.IsOpenAt(freshness.CommitIndex(s.sharedPosition.Load())) && s.conn.Peer.Revision >= wire.RevisionStreamDemand {
			sent = requested
			s.sendProbe(kindDemand, codec.AppendUint(nil, requested.Index))
			select {
			case <-s.conn.Closed():
			case <-time.After(minDemandInterval):
			}
		}
		select {
		case <-s.conn.Closed():
			return
		case <-demandChanged:
		case <-timer.C:
			intervals, age := s.getIntervals(), s.computeUpstreamAge(s.env.Clock.Now())
			if skippedDuration += probeInterval; skippedDuration >= intervals.probe || age > intervals.WarningAge && skippedDuration >= intervals.ComputePollDelay(age)/2 {
				skippedDuration = 0
				s.sendProbe(kindProbe, nil)
			}
			timer.Reset(watch.ComputeTickDelay(s.env.Self.Name, probeInterval))
		}
	}
}

func (s *subscription) sendProbe(kind wire.Kind, suffix []byte) {
	canWait := s.canWait()
	if err := s.conn.Write(kind, func(buffer []byte) []byte {
		return append(codec.AppendBool(codec.AppendUint(buffer, s.env.Clock.Now()), canWait), suffix...)
	}); err != nil {
		s.conn.CloseWithCause(err)
	}
}

func (s *subscription) receiveFrames() error {
	for {
		kind, payload, err := s.conn.ReadFrame()
		if err != nil {
			return err
		}
		now := s.env.Clock.Now()
		s.lastFrameAt.Store(int64(now))
		if kind != kindUpdate {
			s.busyAt.Store(int64(now))
		}
		next, err := s.decodeEvent(kind, payload, now)
		if err != nil {
			return err
		}
		s.queue.push(next)
		s.isResetting.Store(s.resetIndex != 0)
		if next.segment.Through > s.receivedPosition {
			s.receivedPosition = next.segment.Through
			s.sharedPosition.Store(uint64(s.receivedPosition))
			s.advancedAt.Store(int64(now))
		}
		for s.queue.isFull() {
			select {
			case <-s.queue.popped:
			case <-time.After(pollInterval):
			case <-s.conn.Closed():
				return s.conn.GetCloseCause()
			}
			now := int64(s.env.Clock.Now())
			s.lastFrameAt.Store(now)
			s.busyAt.Store(now)
		}
	}
}

func (s *subscription) decodeEvent(kind wire.Kind, payload []byte, now clock.Time) (event, error) {
	isResetting := s.resetIndex != 0
	switch {
	case kind == kindUpdate && !isResetting:
		return s.decodeUpdateEvent(payload, now)
	case kind == kindResetBegin && !isResetting:
		decoder := codec.NewDecoder(payload)
		index := readIndex(&decoder)
		if decoder.Finish() != nil || index <= s.receivedPosition {
			return event{}, fmt.Errorf("%w: reset to index=%d at position=%d", codec.ErrMalformed, index, s.receivedPosition)
		}
		s.resetIndex = index
		return event{kind: eventResetBegin, resetIndex: index}, nil
	case kind == kindResetRows && isResetting:
		rows := change.Batch(slices.Clone(payload))
		return event{kind: eventResetRows, segment: change.Segment{Changes: rows}}, rows.Validate()
	case kind == kindResetEnd && isResetting:
		commit := event{kind: eventResetCommit, segment: change.Segment{Through: s.resetIndex}}
		s.resetIndex = 0
		return commit, nil
	case kind == kindTruncated:
		return event{}, fmt.Errorf("%w on upstream: position=%d", change.ErrTruncated, s.receivedPosition)
	case kind == kindFailure:
		return event{}, errors.New(string(payload))
	default:
		return event{}, fmt.Errorf("%w: unexpected frame kind=%d", codec.ErrMalformed, kind)
	}
}

func (s *subscription) decodeUpdateEvent(payload []byte, now clock.Time) (event, error) {
	frame, err := decodeUpdate(payload)
	if err != nil {
		return event{}, err
	}
	if frame.segment.From != s.receivedPosition || s.receivedPosition == 0 {
		return event{}, fmt.Errorf("gap in stream: segment from=%d, expected %d", frame.segment.From, s.receivedPosition)
	}
	frame.segment.Changes = slices.Clone(frame.segment.Changes)
	moment := s.convertEcho(frame.echo, now)
	s.upstreamMoment.Store(max(s.upstreamMoment.Load(), uint64(moment)))
	s.pacer.recordUpstreamIndex(frame.watermarkIndex)
	watermark := freshness.Watermark{Index: frame.watermarkIndex, Moment: moment, ID: frame.watermarkID}
	return event{kind: eventUpdate, segment: frame.segment, watermark: watermark}, nil
}

func (s *subscription) convertEcho(echo freshness.Echo, now clock.Time) freshness.Moment {
	switch {
	case negativecontrol.IsEnabled(negativecontrol.AgeFromReceiveTime):
		return freshness.ConvertAge(now, 0, echo.Age)
	case negativecontrol.IsEnabled(negativecontrol.AgeFromWallClock):
		transit := s.env.Clock.ReadWallTime().Sub(time.Unix(0, int64(echo.ProbeSentAt)))
		return freshness.ConvertAge(now.Add(-transit), 0, echo.Age)
	case echo.ProbeSentAt > now.Add(2*clock.MaxReadingError):
		// No probe of this connection was sent in the future.
		return freshness.UnknownMoment
	default:
		return s.link.ConvertEcho(echo, now)
	}
}
