package write

import (
	"context"
	"maps"
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Relay is a gateway's part of the commit path. It merges the attempts of its caches into one connection to the
// leader. It keeps no attempt that it has sent: when its route changes, a new epoch makes the caches send theirs again.
type Relay struct {
	*uplink
	epoch *watch.Value[uint64]
	// origins holds the connection of each session's latest attempt.
	origins    map[uint64]*downlink
	queued     []attempt
	queuedCost int
	freezes    freezeLog
}

// NewRelay registers wire.ServiceCommit and returns a Relay that connects in Run.
func NewRelay(env *environment.Environment) *Relay {
	r := &Relay{epoch: watch.NewValue[uint64](0), origins: map[uint64]*downlink{}}
	r.uplink = newUplink(env, r.relayReply)
	r.onFreeze = r.correctForFreeze
	env.Server.Handle(wire.ServiceCommit, func(_ context.Context, conn *wire.Conn) {
		accepted := serveDownlink(env, conn, r)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		maps.DeleteFunc(r.origins, func(_ uint64, origin *downlink) bool { return origin == accepted })
	})
	return r
}

// Run works until ctx ends.
func (r *Relay) Run(ctx context.Context) error {
	r.run(ctx, r.runStep)
	return nil
}

func (r *Relay) runStep() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.env.Clock.Now()
	if r.beginStep(now, len(r.queued) > 0 || r.route.link != nil && r.route.unansweredCount > 0) {
		r.epoch.Store(r.epoch.Load() + 1)
	}
	r.sendQueued(now)
}

// correctForFreeze also corrects the attempts that are still to be read, and that count from an earlier probe.
func (r *Relay) correctForFreeze(duration time.Duration) {
	r.freezes.addFreeze(duration, r.env.Clock.Now())
	for i := range r.queued {
		r.queued[i].moveEarlier(duration)
	}
}

func (r *Relay) receiveFrame(_ string, _ attemptsHeader, attempts []attempt) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for i := range attempts {
		r.freezes.correctAttempt(&attempts[i])
		r.origins[attempts[i].Session] = attempts[i].origin
		r.queuedCost += attempts[i].cost
	}
	r.queued = append(r.queued, attempts...)
	r.sendQueued(r.env.Clock.Now())
}

// sendQueued sends one frame in each grouping delay, and more only when they are large.
func (r *Relay) sendQueued(now clock.Time) {
	switch {
	case len(r.queued) == 0:
	case r.route.link == nil:
		for _, rejected := range r.queued {
			rejected.sendReply(Reply{Verdict: VerdictRejected})
		}
	case now < r.nextSendAt && r.queuedCost < targetBatchCost:
		r.scheduleStep(r.nextSendAt, now)
		return
	default:
		r.route.sendAttempts(r.queued, now)
		r.nextSendAt = now.Add(r.route.status.groupingDelay)
		r.scheduleStep(now.Add(busyStepInterval), now)
	}
	clear(r.queued)
	r.queued, r.queuedCost = r.queued[:0], 0
}

func (r *Relay) relayReply(reply *attemptReply) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if origin := r.origins[reply.session]; origin != nil {
		origin.sendReply(reply)
	}
}

func (r *Relay) watchStatus() (current status, changed <-chan struct{}) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.route.link != nil {
		current = r.route.status
		current.term, current.roundTrip = r.route.term, r.route.computeLatency(r.env.Clock.Now())
	}
	current.epoch, changed = r.epoch.Watch()
	return current, changed
}
