package stream

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// minDemandInterval separates two demands on one subscription.
	minDemandInterval = time.Millisecond
	// The receiver answers a frame with a probe once probeInterval has passed, so probes need no timer.
	probeInterval  = 200 * time.Millisecond
	connectTimeout = 2 * time.Second
	// maxSegmentBytes is above the size of any transaction.
	maxSegmentBytes = 2 * wire.MaxPayloadBytes
	// busyGrace is how long after a connect or a full queue an upstream's age is not judged.
	busyGrace = 300 * time.Millisecond
)

// subscription is one connection, seen from downstream.
type subscription struct {
	*Follower
	cancel context.CancelFunc
	// ended is closed after err is set.
	ended         chan struct{}
	err           error
	probeRequests chan struct{}

	// These belong to the receiver.
	conn     *wire.Conn
	link     freshness.Link
	probedAt clock.Time
	// nextFrom is where the next segment must start.
	nextFrom freshness.CommitIndex
	// parts holds the bytes of the kindPart frames since the last kindUpdate, partBytes in all.
	parts     [][]byte
	partBytes int
	// resetIndex is the index of the reset in progress, or zero.
	resetIndex freshness.CommitIndex
	// spool exists from the start of a reset until the queue has taken the changes that followed it.
	spool *spool

	mutex     sync.Mutex
	reception reception
}

// reception is what the receiver tells the supervisor.
type reception struct {
	// watermark is upstream's newest, whether or not it is applied here yet.
	watermark freshness.Watermark
	// lastFrameAt also advances while the receiver waits for the applier.
	lastFrameAt, busyUntil clock.Time
	isThrottled            bool
}

func (s *subscription) getReception() reception {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.reception
}

func (s *subscription) markBusy(duration time.Duration) {
	now := s.env.Clock.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reception.lastFrameAt, s.reception.busyUntil = now, now.Add(duration)
}

func (s *subscription) recordFrame(watermark freshness.Watermark, now clock.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.reception.lastFrameAt, s.reception.isThrottled = now, false
	if watermark.Moment > s.reception.watermark.Moment {
		s.reception.watermark = watermark
	}
}

func (f *Follower) startSubscription(ctx context.Context, upstream topology.Node, request Request) *subscription {
	s := &subscription{Follower: f, ended: make(chan struct{}), probeRequests: make(chan struct{}, 1), nextFrom: request.From}
	ctx, s.cancel = context.WithCancel(ctx)
	s.markBusy(silenceTimeout)
	f.upstream.Store(&upstream)
	go func() {
		defer close(s.ended)
		defer f.upstream.Store(nil)
		s.err = s.run(ctx, upstream.NodeAddress, &request)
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
func (s *subscription) run(ctx context.Context, address string, request *Request) (err error) {
	dialCtx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	startedAt := time.Now()
	if s.conn, err = s.env.Endpoint.Dial(dialCtx, address, wire.ServiceStream); err != nil {
		return err
	}
	defer s.conn.Close()
	defer context.AfterFunc(ctx, s.conn.Close)()
	s.markBusy(busyGrace + time.Since(startedAt))
	s.probedAt = s.env.Clock.Now()
	err = s.conn.Write(kindRequest, func(buffer []byte) []byte { return request.appendTo(buffer, s.probedAt) })
	go s.sendDemands(ctx)
	for err == nil {
		err = s.receiveFrame()
	}
	return err
}

func (s *subscription) sendDemands(ctx context.Context) {
	for {
		requested, changed := s.Tracker.WatchDemand()
		if requested.IsOpenAt(s.getReceivedPosition()) && (s.sendProbe(requested.Index) != nil || !watch.Sleep(ctx, minDemandInterval)) {
			return
		}
		select {
		case <-s.conn.Closed():
			return
		case <-changed:
		case <-s.probeRequests:
			_ = s.sendProbe(0) // A failure closes the connection.
		}
	}
}

func (s *subscription) sendProbe(demandedIndex freshness.CommitIndex) error {
	return s.conn.Write(kindProbe, func(buffer []byte) []byte {
		return codec.AppendUint(codec.AppendUint(codec.AppendUint(buffer, s.env.Clock.Now()), s.env.WriteDelay.GetOwn()), demandedIndex)
	})
}

func (s *subscription) receiveFrame() error {
	kind, payload, err := s.conn.ReadFrame()
	if err != nil {
		return err
	}
	now := s.env.Clock.Now()
	if kind == kindThrottled {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.reception.isThrottled = s.spool == nil
		return nil
	}
	received, err := s.decodeEvent(kind, payload, now)
	if err != nil {
		return err
	}
	if received.kind == kindResetBegin {
		s.spool = &spool{fileSystem: s.env.FileSystem, directory: s.env.DataDirectory, newest: change.Segment{From: s.resetIndex, Through: s.resetIndex}}
	}
	if s.spool != nil {
		s.markBusy(silenceTimeout)
	}
	if received.kind == kindUpdate && s.spool != nil {
		err = s.spoolUpdate(received, now)
	} else {
		s.enqueueEvent(received, now)
		err = s.waitForApplier()
	}
	s.recordFrame(received.watermark, s.env.Clock.Now())
	if err == nil && now.Sub(s.probedAt) >= probeInterval {
		s.probedAt, err = now, s.sendProbe(0)
	}
	return err
}

func (s *subscription) enqueueEvent(received event, now clock.Time) {
	var wait time.Duration
	if received.sendTime > 0 {
		wait = s.conn.MeasureFrameWait(received.sendTime)
	}
	s.queue.push(received, wait)
	if received.segment.Through > s.getReceivedPosition() {
		s.setReceivedPosition(received.segment.Through, now)
	}
}

func (s *subscription) waitForApplier() error {
	for s.queue.isFull() {
		select {
		case <-s.queue.popped:
		case <-time.After(pollInterval):
		case <-s.conn.Closed():
			return s.conn.GetCloseCause()
		}
		if s.spool != nil {
			s.markBusy(silenceTimeout)
		} else {
			s.markBusy(busyGrace)
		}
	}
	return nil
}

// spoolUpdate never waits for the applier, so the subscription stays at the end of upstream's log.
func (s *subscription) spoolUpdate(received event, now clock.Time) error {
	if err := s.spool.push(received.segment); err != nil {
		return err
	}
	for s.resetIndex == 0 && s.spool != nil && !s.queue.isFull() {
		segment, isLast, err := s.spool.pop()
		if err != nil {
			return err
		}
		s.enqueueEvent(event{kind: kindUpdate, segment: segment, watermark: received.watermark}, now)
		if isLast {
			s.spool.close()
			s.spool = nil
			s.markBusy(busyGrace)
		}
	}
	return nil
}

func (s *subscription) decodeEvent(kind wire.Kind, payload []byte, now clock.Time) (event, error) {
	isResetting := s.resetIndex != 0
	switch {
	case kind == kindUpdate || kind == kindPart:
		return s.decodeUpdateEvent(kind, payload, now)
	case kind == kindResetBegin && !isResetting && s.spool == nil:
		decoder := codec.NewDecoder(payload)
		index := freshness.ReadIndex(&decoder)
		if decoder.Finish() != nil || index <= s.nextFrom {
			return event{}, fmt.Errorf("%w: reset to index=%d at position=%d", codec.ErrMalformed, index, s.nextFrom)
		}
		s.resetIndex, s.nextFrom = index, index
		return event{kind: kindResetBegin, resetIndex: index}, nil
	case kind == kindResetRows && isResetting:
		rows := change.Batch(slices.Clone(payload))
		return event{kind: kindResetRows, segment: change.Segment{Changes: rows}}, rows.Validate()
	case kind == kindResetEnd && isResetting:
		commit := event{kind: kindResetEnd, segment: change.Segment{Through: s.resetIndex}}
		s.resetIndex = 0
		return commit, nil
	case kind == kindTruncated:
		return event{}, fmt.Errorf("%w: index=%d", change.ErrTruncated, s.nextFrom)
	case kind == kindFailure:
		return event{}, errors.New(string(payload))
	default:
		return event{}, fmt.Errorf("%w: unexpected frame kind=%d", codec.ErrMalformed, kind)
	}
}

func (s *subscription) decodeUpdateEvent(kind wire.Kind, payload []byte, now clock.Time) (event, error) {
	frame, err := decodeUpdate(payload)
	if err != nil {
		return event{}, err
	}
	if frame.segment.From != s.nextFrom || s.nextFrom == 0 {
		return event{}, fmt.Errorf("gap in stream: segment from=%d, expected %d", frame.segment.From, s.nextFrom)
	}
	if kind == kindPart {
		s.parts, s.partBytes = append(s.parts, slices.Clone(frame.segment.Changes)), s.partBytes+len(payload)
		frame.segment = change.Segment{From: s.nextFrom, Through: s.nextFrom}
	} else {
		frame.segment.Changes = bytes.Join(append(s.parts, frame.segment.Changes), nil)
		s.nextFrom, s.parts, s.partBytes = frame.segment.Through, nil, 0
	}
	if s.partBytes > maxSegmentBytes {
		return event{}, fmt.Errorf("%w: a segment exceeds the limit of %d bytes", codec.ErrMalformed, maxSegmentBytes)
	}
	watermark := freshness.Watermark{Index: frame.watermarkIndex, Moment: s.convertEcho(frame.echo, now), ID: frame.watermarkID}
	return event{kind: kindUpdate, segment: frame.segment, watermark: watermark, sendTime: frame.echo.Elapsed}, frame.segment.Validate()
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
