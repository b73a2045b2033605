package stream

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/routing"
)

// Sink receives a stream, on one goroutine. An error ends the Follower.
type Sink interface {
	// ApplySegment makes the changes readable. The segment starts at the Sink's position and advances
	// it, and the Sink may keep it.
	ApplySegment(segment change.Segment) error
	// BeginReset starts to replace the Sink's content by the state at index, above its position.
	BeginReset(index freshness.CommitIndex) (change.Restore, error)
}

// Candidate is a node that a Follower may subscribe to.
type Candidate struct {
	Node topology.Node
	// IsLastResort excludes the node while any other candidate is reachable, however far that one lags.
	IsLastResort bool
	// AcquireTicket, if set, returns the Request.Ticket of a bypass stream.
	AcquireTicket func(ctx context.Context) ([]byte, error)
}

// FollowerOptions configure a Follower.
type FollowerOptions struct {
	// Request is the subscription. The Follower sets its From, Budget and Ticket.
	Request Request
	// ListCandidates returns the current candidates, the most preferred first.
	ListCandidates func() []Candidate
	// GetBudget returns the tightest budget that depends on the stream.
	GetBudget func() time.Duration
	// CanWait, if set, reports whether bypass streams serve every read that the stream's lag would fail. A
	// catch-up is then paced, here and upstream.
	CanWait func() bool
	// Pool, for wire.ServiceRead, measures the candidates.
	Pool *routing.Pool
	Sink Sink
	// Tracker starts at the Sink's position, and follows it.
	Tracker *freshness.Tracker
}

// Follower keeps a Sink up to date from the best of several upstreams.
type Follower struct {
	FollowerOptions
	env      *environment.Environment
	queue    *eventQueue
	upstream atomic.Pointer[topology.Node]
	// receivedPosition is the position that the Sink will have once the queue is empty.
	receivedPosition freshness.CommitIndex
	// sharedPosition is receivedPosition for other goroutines, and advancedAt the clock.Time of its last rise.
	sharedPosition atomic.Uint64
	advancedAt     atomic.Int64
	pacer          pacer
	failures       map[string]failure
	// lastReturnAt is when the Follower last left a healthy upstream for a preferred one, after lastReturnDelay.
	lastReturnAt    time.Time
	lastReturnDelay time.Duration
}

// failure is why the last subscription to a candidate ended.
type failure struct {
	at time.Time
	// backoff is how long the candidate is excluded.
	backoff time.Duration
	// truncatedAt is the position that the candidate's log did not reach, or zero.
	truncatedAt freshness.CommitIndex
}

// NewFollower returns a Follower that is idle until Run.
func NewFollower(env *environment.Environment, options FollowerOptions) *Follower {
	f := &Follower{
		FollowerOptions: options, env: env, queue: newEventQueue(env.InjectedLag),
		receivedPosition: options.Tracker.Load().Position, failures: map[string]failure{},
	}
	f.sharedPosition.Store(uint64(f.receivedPosition))
	f.advancedAt.Store(int64(env.Clock.Now()))
	return f
}

// GetUpstream returns the node of the current subscription, or nil.
func (f *Follower) GetUpstream() *topology.Node { return f.upstream.Load() }

// Run follows until ctx ends, when it returns nil, or the Sink fails. With ResetNever it returns
// change.ErrTruncated when no reachable candidate can continue from the position. It may be called once.
func (f *Follower) Run(ctx context.Context) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.Go(func() error { return f.applyEvents(groupCtx) })
	group.Go(func() error { return f.receiveEvents(groupCtx) })
	return group.Wait()
}

func (f *Follower) receiveEvents(ctx context.Context) error {
	var next *Candidate
	for ctx.Err() == nil {
		if next == nil {
			next = f.selectCandidate(ctx)
		}
		if next == nil {
			watch.Sleep(ctx, min(f.GetIntervals().minPoll, failureBackoff))
			continue
		}
		if f.Request.Reset == ResetNever && f.needsReset(*next) {
			return change.ErrTruncated
		}
		admitted := f.waitForAdmission(ctx, *next)
		current, err := admitted.candidate, admitted.err
		if next = nil; err == nil {
			next, err = f.followCandidate(ctx, current, admitted.ticket)
		}
		if err == nil || ctx.Err() != nil {
			continue
		}
		outcome := failure{at: time.Now(), backoff: failureBackoff}
		if errors.Is(err, change.ErrTruncated) {
			outcome.truncatedAt = f.receivedPosition
		}
		if previous := f.failures[current.Node.Name]; time.Since(previous.at) > repeatedFailureInterval {
			f.env.Logger.Info("subscription ended", "dataset", f.Request.Dataset, "upstream", current.Node.Name, "error", err)
		} else {
			factor := f.getIntervalFactor()
			outcome.backoff = min(2*previous.backoff, (factor * factor).Multiply(failureBackoff))
		}
		f.failures[current.Node.Name] = outcome
	}
	return nil
}

// needsReset reports whether candidate is known not to continue from the position. A reset costs a
// snapshot or a cache's content, so it is requested only then, after every other candidate has had a turn.
func (f *Follower) needsReset(candidate Candidate) bool {
	return f.receivedPosition == 0 || f.failures[candidate.Node.Name].truncatedAt == f.receivedPosition
}

// applyEvents publishes each position and watermark only after the Sink has applied its changes.
func (f *Follower) applyEvents(ctx context.Context) error {
	var restore change.Restore
	defer func() {
		if restore != nil {
			restore.Abort()
		}
	}()
	var events []event
	for {
		if events = f.queue.pop(ctx, events); len(events) == 0 {
			return nil
		}
		var err error
		var appliedCount freshness.CommitIndex
		startedAt := time.Now()
		switch next := &events[0]; next.kind {
		case eventUpdate:
			if segment := mergeSegments(events); segment.Through > segment.From {
				appliedCount, err = segment.Through-segment.From, f.Sink.ApplySegment(segment)
			}
		case eventResetBegin:
			restore, err = f.Sink.BeginReset(next.resetIndex)
		case eventResetRows:
			err = restore.AddRows(next.segment.Changes)
		case eventResetCommit:
			err, restore = restore.Commit(), nil
		case eventResetAbort:
			restore.Abort()
			restore = nil
		}
		if err != nil {
			return err
		}
		for i := range events {
			f.Tracker.Advance(events[len(events)-1].segment.Through, events[i].watermark)
		}
		clear(events)
		if appliedCount > 0 && f.canWait() {
			watch.Sleep(ctx, f.pacer.computePause(appliedCount, time.Since(startedAt)))
		}
	}
}
