package stream

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// A frame ends at the first segment boundary after targetFrameBytes of output or maxScanBytes of input.
	targetFrameBytes = 256 << 10
	maxScanBytes     = 4 << 20
	// bulkBytesPerSecond bounds the snapshots and the catch-up that one node serves, all together.
	bulkBytesPerSecond = 256 << 20
	// subscriberTimeout ends a subscription whose probes have stopped.
	subscriberTimeout = 30 * time.Second
)

// Feed is a dataset that can be subscribed to.
type Feed interface {
	GetTracker() *freshness.Tracker
	// ReadChanges is as change.Tail.ReadChanges. The log reaches at least the Tracker's position.
	ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error
	// OpenSnapshot returns the rows at an index no lower than the Tracker's position.
	OpenSnapshot(filter change.Filter) (change.Snapshot, error)
}

// Throttle blocks until byteCount more bytes may be sent.
type Throttle func(ctx context.Context, byteCount int) error

// Publisher serves subscriptions to the feeds of one node.
type Publisher struct {
	// FindFeed returns the feed of request. It must fail unless the feed holds every change that
	// request.Filter selects, because a subscriber takes the absence of a change as proof.
	FindFeed func(request *Request) (Feed, error)
	// Admit, if set, can reject a subscription or limit its bandwidth. ctx ends with the subscription.
	Admit func(ctx context.Context, peer wire.Hello, request *Request) (Throttle, error)

	clock         clock.Clock
	nodeName      string
	bulkLimiter   *rate.Limiter
	sentBytes     prometheus.Counter
	snapshotCount prometheus.Counter
	// waitingCount is how many subscribers reported FollowerOptions.CanWait in their last probe.
	subscriberCount, waitingCount atomic.Int64
}

// NewPublisher returns a Publisher and registers it for wire.ServiceStream.
func NewPublisher(env *environment.Environment, findFeed func(*Request) (Feed, error)) *Publisher {
	metrics := promauto.With(env.Metrics)
	p := &Publisher{
		FindFeed:      findFeed,
		clock:         env.Clock,
		nodeName:      env.Self.Name,
		bulkLimiter:   rate.NewLimiter(bulkBytesPerSecond, maxScanBytes),
		sentBytes:     metrics.NewCounter(prometheus.CounterOpts{Name: "freshpath_stream_sent_bytes_total", Help: "Bytes of changes, watermarks and snapshots sent to subscribers."}),
		snapshotCount: metrics.NewCounter(prometheus.CounterOpts{Name: "freshpath_stream_snapshots_sent_total", Help: "Snapshots that subscribers started to fetch."}),
	}
	metrics.NewGaugeFunc(prometheus.GaugeOpts{Name: "freshpath_stream_subscribers", Help: "Open subscriptions to this node."}, func() float64 {
		return float64(p.subscriberCount.Load())
	})
	env.Server.Handle(wire.ServiceStream, p.serveConnection)
	return p
}

func (p *Publisher) findReadyFeed(request *Request) (Feed, error) {
	feed, err := p.FindFeed(request)
	if err == nil && feed.GetTracker().Load().Position == 0 {
		return nil, fmt.Errorf("dataset=%q has no data yet", request.Dataset)
	}
	return feed, err
}

func (p *Publisher) serveConnection(ctx context.Context, conn *wire.Conn) {
	p.subscriberCount.Add(1)
	defer p.subscriberCount.Add(-1)
	s := publication{Publisher: p, conn: conn, acceptedAt: p.clock.Now(), demand: watch.NewValue(freshness.Demand{})}
	err := s.run(ctx)
	kind := kindFailure
	if errors.Is(err, change.ErrTruncated) {
		kind = kindTruncated
	}
	// Closing with probes unread would reset the connection and discard the frame, so the subscriber closes.
	if conn.Write(kind, wire.EncodeBytes([]byte(err.Error()))) == nil {
		watch.Sleep(ctx, time.Second)
	}
}

// publication is one subscription, seen from upstream.
type publication struct {
	*Publisher
	conn       *wire.Conn
	acceptedAt clock.Time
	request    Request
	feed       Feed
	throttle   Throttle
	probe      atomic.Pointer[receivedProbe]
	demand     *watch.Value[freshness.Demand]
	buffer     []byte
}

type receivedProbe struct{ sentAt, receivedAt clock.Time }

// run returns why the subscription ended, which is never nil.
func (s *publication) run(ctx context.Context) error {
	watchdog := time.AfterFunc(subscriberTimeout, s.conn.Close)
	_, payload, err := s.conn.ReadFrame()
	if err != nil {
		watchdog.Stop()
		return err
	}
	var sentAt clock.Time
	s.request, sentAt, err = decodeRequest(payload)
	s.probe.Store(&receivedProbe{sentAt: sentAt, receivedAt: s.clock.Now()})
	go s.receiveProbes(watchdog)
	if err != nil {
		return err
	}
	if s.Admit != nil {
		if s.throttle, err = s.Admit(ctx, s.conn.Peer, &s.request); err != nil {
			return err
		}
	}
	if s.feed, err = s.findReadyFeed(&s.request); err != nil {
		return err
	}
	position := s.request.From
	if position == 0 || errors.Is(s.feed.ReadChanges(position, func(change.Segment) bool { return false }), change.ErrTruncated) {
		if position, err = s.sendReset(ctx); err != nil {
			return err
		}
	}
	return s.sendUpdates(ctx, position)
}

func (s *publication) receiveProbes(watchdog *time.Timer) {
	defer watchdog.Stop()
	// waitingCount is this subscription's part of the Publisher's.
	var waitingCount int64
	defer func() { s.waitingCount.Add(-waitingCount) }()
	for {
		kind, payload, err := s.conn.ReadFrame()
		if err != nil {
			return
		}
		decoder := codec.NewDecoder(payload)
		probe := &receivedProbe{sentAt: clock.Time(decoder.ReadUint()), receivedAt: s.clock.Now()}
		previousCount := waitingCount
		if waitingCount = 0; decoder.ReadBool() {
			waitingCount = 1
		}
		s.waitingCount.Add(waitingCount - previousCount)
		if kind == kindDemand {
			s.demand.Store(freshness.NewDemand(readIndex(&decoder)))
		}
		if err := decoder.Finish(); err != nil {
			s.conn.CloseWithCause(err)
			return
		}
		s.probe.Store(probe)
		watchdog.Reset(subscriberTimeout)
	}
}

func (s *publication) sendReset(ctx context.Context) (freshness.CommitIndex, error) {
	position := s.feed.GetTracker().Load().Position
	readRows := func(int) (change.Batch, error) { return nil, io.EOF }
	switch s.request.Reset {
	case ResetNever:
		return 0, fmt.Errorf("%w: index=%d", change.ErrTruncated, s.request.From)
	case ResetToSnapshot:
		snapshot, err := s.feed.OpenSnapshot(s.request.Filter)
		if err != nil {
			return 0, err
		}
		defer func() { _ = snapshot.Close() }()
		s.snapshotCount.Inc()
		position, readRows = snapshot.GetIndex(), snapshot.ReadRows
	case ResetToPosition:
	}
	err := s.sendFrame(ctx, kindResetBegin, codec.AppendUint(nil, position), false)
	for err == nil {
		var rows change.Batch
		if rows, err = readRows(targetFrameBytes); err == nil {
			err = s.sendFrame(ctx, kindResetRows, rows, true)
		} else if errors.Is(err, io.EOF) {
			return position, s.sendFrame(ctx, kindResetEnd, nil, false)
		}
	}
	return 0, err
}

func (s *publication) sendFrame(ctx context.Context, kind wire.Kind, payload []byte, isBulk bool) error {
	if isBulk {
		if err := s.bulkLimiter.WaitN(ctx, min(len(payload), s.bulkLimiter.Burst())); err != nil {
			return err
		}
	}
	if s.throttle != nil {
		if err := s.throttle(ctx, len(payload)); err != nil {
			return err
		}
	}
	s.sentBytes.Add(float64(len(payload)))
	return s.conn.Write(kind, wire.EncodeBytes(payload))
}
