package forwarding

import (
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	dialTimeout = 3 * time.Second
	redialDelay = 100 * time.Millisecond
	// Steps are at most busyStepInterval apart while transactions wait, and otherwise idleStepInterval.
	busyStepInterval = 25 * time.Millisecond
	idleStepInterval = time.Second
	// A working route is left when it is latencyMargin slower than another, and minRouteDuration old.
	latencyMargin    = 100 * time.Millisecond
	minRouteDuration = 500 * time.Millisecond
)

// route is a path to the leader that has lost no attempt. It is comparable, and zero while there is none.
type route struct {
	*link
	term, epoch uint64
}

// uplink keeps a link to each node that may lead or reach the leader, and selects the route. Each node reports
// a change of its status at once, so a new leader is known within one network delay, however silent the previous one is.
type uplink struct {
	env *environment.Environment
	// onReplies runs without the mutex, and must not retain replies.
	onReplies func(replies []attemptReply)
	wakeups   chan struct{}
	timer     *time.Timer

	// mutex also guards the Forwarder or Relay.
	mutex sync.Mutex
	// links are in the order of preference.
	links                          []*link
	route                          route
	selectedAt, stepAt, nextSendAt clock.Time
}

func newUplink(env *environment.Environment, onReplies func([]attemptReply)) *uplink {
	return &uplink{env: env, onReplies: onReplies, wakeups: make(chan struct{}, 1), timer: time.NewTimer(0), nextSendAt: env.Clock.Now()}
}

func (u *uplink) listNodes(placement *topology.Map) []topology.Node {
	return members.ListUpstreams(placement, u.env.Self.Role)
}

// run calls step, which must call beginStep, whenever one is scheduled, until ctx ends.
func (u *uplink) run(ctx context.Context, step func()) {
	var dialers sync.WaitGroup
	defer dialers.Wait()
	dialers.Go(func() { members.RunForEach(ctx, u.env.Topology, u.listNodes, u.maintainLink) })
	for {
		select {
		case <-u.wakeups:
		case <-u.timer.C:
		case <-ctx.Done():
			return
		}
		step()
	}
}

// scheduleStep makes sure that a step follows by dueAt. The caller holds the mutex.
func (u *uplink) scheduleStep(dueAt, now clock.Time) {
	if dueAt <= now {
		watch.SendSignal(u.wakeups)
	} else if dueAt < u.stepAt {
		u.stepAt = dueAt
		u.timer.Reset(dueAt.Sub(now))
	}
}

func (u *uplink) maintainLink(ctx context.Context, node topology.Node) {
	for isRunning := true; isRunning; isRunning = watch.Sleep(ctx, watch.ComputeTickDelay(u.env.Self.Name, redialDelay)) {
		dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
		conn, err := u.env.Endpoint.Dial(dialCtx, node.NodeAddress, wire.ServiceCommit)
		cancel()
		if err == nil {
			u.receiveFrames(ctx, &link{name: node.Name, conn: conn})
		}
	}
}

func (u *uplink) receiveFrames(ctx context.Context, l *link) {
	defer context.AfterFunc(ctx, l.conn.Close)()
	u.addLink(l)
	defer u.removeLink(l)
	var header replyHeader
	var replies []attemptReply
	for {
		kind, payload, err := l.conn.ReadFrame()
		if err == nil {
			header, replies, err = decodeReplies(payload, replies[:0])
		}
		if err != nil || kind != kindReplies {
			return
		}
		u.mutex.Lock()
		if header.term != l.status.term || header.epoch != l.status.epoch {
			watch.SendSignal(u.wakeups)
		}
		l.recordFrame(&header, len(replies), u.env.Clock.Now())
		u.mutex.Unlock()
		u.onReplies(replies)
	}
}

func (u *uplink) addLink(added *link) {
	placement := u.env.Topology.Load()
	ranks := map[string]int{}
	for rank, node := range stream.OrderByPreference(placement, u.env.Self, u.listNodes(placement)) {
		ranks[node.Name] = rank
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.links = append(u.links, added)
	slices.SortFunc(u.links, func(a, b *link) int { return ranks[a.name] - ranks[b.name] })
	now := u.env.Clock.Now()
	added.sentAt, added.receivedAt = now, now
	added.sendPing(now)
}

func (u *uplink) removeLink(removed *link) {
	removed.conn.Close()
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.links = slices.DeleteFunc(u.links, func(l *link) bool { return l == removed })
	watch.SendSignal(u.wakeups)
}

// beginStep checks the links and reports whether the route has changed. The caller holds the mutex.
func (u *uplink) beginStep(now clock.Time, isBusy bool) bool {
	delay := busyStepInterval
	if !isBusy {
		delay = watch.ComputeTickDelay(u.env.Self.Name, idleStepInterval)
	}
	u.stepAt = math.MaxInt64
	u.scheduleStep(now.Add(delay), now)
	var term uint64
	for _, l := range u.links {
		l.checkLiveness(now)
		term = max(term, l.status.term)
	}
	var selected route
	if term != 0 {
		l := u.selectLink(term, now)
		selected = route{link: l, term: term, epoch: l.status.epoch}
	}
	if selected == u.route {
		return false
	}
	u.route, u.selectedAt = selected, now
	return true
}

// selectLink returns the first link to the leader of term that is about as fast as any.
func (u *uplink) selectLink(term uint64, now clock.Time) *link {
	bestLatency := time.Duration(math.MaxInt64)
	var current *link
	for _, l := range u.links {
		if l.status.term == term {
			bestLatency = min(bestLatency, l.computeLatency(now))
			if l == u.route.link {
				current = l
			}
		}
	}
	candidate := u.links[slices.IndexFunc(u.links, func(l *link) bool {
		excess := l.computeLatency(now) - bestLatency
		return l.status.term == term && (excess <= latencyMargin/2 || l == current && excess <= latencyMargin)
	})]
	switch {
	case current == nil || candidate == current:
	case now.Sub(u.selectedAt) < minRouteDuration && current.unansweredCount > 0:
		return current
	case now.Sub(candidate.receivedAt) > busyPingDelay && current.unansweredCount > 0:
		// If the leader is what is slow, the candidate's next status shows it.
		candidate.sendPing(now)
		return current
	}
	return candidate
}
