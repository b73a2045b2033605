package stream

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// Sink receives a stream, on one goroutine. An error ends the Follower.
type Sink interface {
	// ApplySegment makes the changes readable. The segment starts at the Sink's position and advances
	// it, and the Sink may keep it.
	ApplySegment(segment change.Segment) error
	// BeginReset starts to replace the Sink's content by the state at index, above its position.
	BeginReset(index freshness.CommitIndex) (change.Restore, error)
}

// FollowerOptions configure a Follower.
type FollowerOptions struct {
	// Request is the subscription. The Follower sets its From, Budget, IsBypass and IsStale.
	Request Request
	// ListCandidates returns the current candidates, the most preferred first.
	ListCandidates func() []Candidate
	// GetBudget returns the tightest budget that depends on the stream.
	GetBudget func() time.Duration
	Sink      Sink
	// Tracker has the Sink's position and lineage when Run starts, and follows it.
	Tracker *freshness.Tracker
	// SharedBuffer is optional.
	SharedBuffer *SharedBuffer
}

// Follower keeps a Sink up to date from the best of several upstreams.
type Follower struct {
	FollowerOptions
	host     Host
	queue    *eventQueue
	upstream atomic.Pointer[topology.Node]
	// bufferUse is the part of SharedBuffer.
	bufferUse bufferUse
	// statusFailure is the error of the last status call, or nil.
	statusFailure atomic.Pointer[string]
	// receivedPosition is the position that the Sink will have once the queue is empty.
	receivedPosition atomic.Uint64
	hasConflict      atomic.Bool
	// advancedAt is the clock.Time of the last frame with a new position or watermark.
	advancedAt atomic.Int64
	// receivedMoment is the freshness.Moment of the newest watermark whose changes have arrived. upstreamAge is the
	// time.Duration that the upstream gave its newest one.
	receivedMoment atomic.Uint64
	upstreamAge    atomic.Int64
	// These belong to the current subscription. hasAge says that the Tracker has a watermark, or will once the
	// queue is empty. discardedAt is the latest cutoff of the Validity for which the watermarks were discarded.
	hasAge          bool
	discardedAt     freshness.Moment
	newestWatermark freshness.Watermark
	upstreamClocks  map[string]*upstreamClock
}

// NewFollower returns a Follower that is idle until Run.
func NewFollower(host Host, options FollowerOptions) *Follower {
	if host.applyDefaults(); host.GetTightestBudget == nil {
		host.GetTightestBudget = options.GetBudget
	}
	return &Follower{FollowerOptions: options, host: host, queue: newEventQueue(host.InjectedLag, host.RecordWait)}
}

func (f *Follower) getReceivedPosition() freshness.CommitIndex {
	return freshness.CommitIndex(f.receivedPosition.Load())
}

func usesBypass(role topology.Role) bool {
	return role == topology.RoleCache || role == topology.RoleView
}

func (f *Follower) buildRequest() Request {
	request := f.Request
	request.From, request.Budget, request.IsBypass = f.getReceivedPosition(), f.GetBudget(),
		usesBypass(f.host.Self.Role)
	request.IsStale = request.IsBypass && f.Tracker.Load().ComputeAge(f.host.Clock.Now()) > request.Budget
	return request
}

// MeasureStall returns the time since a new position or watermark has arrived. It is zero before the first, and
// if f is nil.
func (f *Follower) MeasureStall(now clock.Time) time.Duration {
	if f == nil || f.advancedAt.Load() == 0 {
		return 0
	}
	return now.Sub(clock.Time(f.advancedAt.Load()))
}

// GetUpstream returns the node of the current subscription, or nil.
func (f *Follower) GetUpstream() *topology.Node { return f.upstream.Load() }

// DescribeFailure returns what the last candidate refused with while there is no subscription, or "". f may be nil.
func (f *Follower) DescribeFailure() string {
	if f == nil || f.GetUpstream() != nil {
		return ""
	}
	return *cmp.Or(f.statusFailure.Load(), new(string))
}

// Run follows until ctx ends, when it returns nil, or the Sink fails. With ResetNever it returns
// change.ErrTruncated when no reachable candidate can continue from the position. It may be called once.
func (f *Follower) Run(ctx context.Context) error {
	f.receivedPosition.Store(uint64(f.Tracker.Load().Position))
	f.hasAge, f.upstreamClocks = f.Tracker.Load().Newest.Moment != freshness.UnknownMoment, map[string]*upstreamClock{}
	defer f.host.ApplyQueues.addQueue(f.queue)()
	defer f.host.DecodeFailures.clearFailure(f)
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.applyEvents(groupCtx) })
	s := supervisor{Follower: f, selector: selector{self: f.host.Self, resetMode: f.Request.Reset},
		replies: make(chan func())}
	group.Go(func() error { return s.run(groupCtx) })
	err := group.Wait()
	f.SharedBuffer.addSegmentBytes(&f.bufferUse, -f.bufferUse.segmentBytes)
	return err
}

// applyEvents publishes each position and watermark only after the Sink has applied its changes.
func (f *Follower) applyEvents(ctx context.Context) error {
	var restore change.Restore
	defer func() {
		if restore != nil {
			restore.Abort()
		}
	}()
	for {
		next, ok := f.queue.pop(ctx)
		if !ok {
			return nil
		}
		if next.voidsWatermarks {
			f.Tracker.DiscardWatermarks()
			f.host.SavedWatermarks.Store(f.Request.Dataset, freshness.Watermark{})
		}
		var err error
		switch next.kind {
		case kindUpdate:
			if next.segment.Through > next.segment.From {
				err = f.Sink.ApplySegment(next.segment)
			}
		case kindResetBegin:
			restore, err = f.Sink.BeginReset(next.resetIndex)
		case kindResetRows:
			err = restore.AddRows(next.segment.Changes)
		case kindResetEnd:
			err, restore = restore.Commit(), nil
		case kindFailure:
			restore.Abort()
			restore = nil
		}
		if err != nil {
			return err
		}
		f.SharedBuffer.addSegmentBytes(&f.bufferUse, -len(next.segment.Changes))
		f.publishProgress(next.segment.Through, next.watermark)
	}
}
