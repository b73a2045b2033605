package write

import (
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// Steps are at most busyStepInterval apart while transactions wait, and otherwise idleStepInterval.
	busyStepInterval = 25 * time.Millisecond
	idleStepInterval = time.Second
	// A working route is left when it is latencyMargin slower than another, and minRouteDuration old.
	latencyMargin    = 100 * time.Millisecond
	minRouteDuration = 500 * time.Millisecond
	// answersPerResend answers pay for each attempt that a change of route sends again, beyond the first freeResendCount.
	answersPerResend = 10
	freeResendCount  = 16
	// A route that answers is kept while the unanswered attempts cost over maxResendCost, which may explain its latency.
	maxResendCost = maxFrameCost
	// minFreezeDuration is well above the errors of the clocks' readings.
	minFreezeDuration = 10 * time.Millisecond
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
	// onReply runs without the mutex, and must not retain reply.
	onReply func(reply *attemptReply)
	// onFreeze runs under the mutex when this node's clock has stood still for at least duration.
	onFreeze func(duration time.Duration)
	timer    *watch.Timer
	// clockID is attemptsHeader.clockID.
	clockID uint64

	// mutex also guards the Forwarder or Relay.
	mutex sync.Mutex
	// links are in the order of preference.
	links []*link
	// probedLinks has each node's last link that has had a frame, even if it is closed.
	probedLinks                    map[string]*link
	route                          route
	selectedAt, stepAt, nextSendAt clock.Time
	pauses                         watch.PauseDetector
	// resendCredit is the number of answers since a working route was last left, less the cost of that change.
	resendCredit int
	// unansweredCost is that of a Forwarder's attempts. A Relay has one link to the leader of a term.
	unansweredCost int
}

func newUplink(env *environment.Environment, onReply func(*attemptReply)) *uplink {
	return &uplink{
		env: env, onReply: onReply, timer: watch.NewTimer(0), probedLinks: map[string]*link{}, nextSendAt: env.Clock.Now(),
		clockID: rand.Uint64() | 1,
	}
}

// run calls step, which must call beginStep, whenever one is scheduled, until ctx ends.
func (u *uplink) run(ctx context.Context, step func()) {
	var dialers sync.WaitGroup
	defer dialers.Wait()
	dialers.Go(func() { members.ConnectUpstreams(ctx, u.env, wire.ServiceCommit, u.runLink) })
	for {
		select {
		case <-u.timer.C:
		case <-ctx.Done():
			return
		}
		step()
	}
}

// scheduleStep makes sure that a step follows by dueAt. The caller holds the mutex.
func (u *uplink) scheduleStep(dueAt, now clock.Time) {
	if dueAt <= now || dueAt < u.stepAt {
		u.stepAt = dueAt
		u.timer.Reset(dueAt.Sub(now))
	}
}

func (u *uplink) runLink(node topology.Node, conn *wire.Conn) {
	now := u.env.Clock.Now()
	l := &link{conn: conn, node: node, clockID: u.clockID, sentAt: now, receivedAt: now}
	u.mutex.Lock()
	u.links = append(u.links, l)
	slices.SortFunc(u.links, func(a, b *link) int {
		return streaming.RankUpstream(u.env, a.node) - streaming.RankUpstream(u.env, b.node)
	})
	l.sendPing(now)
	u.mutex.Unlock()
	for {
		kind, payload, readErr := conn.ReadKnownFrame(lastKind)
		header, replies, err := decodeReplies(payload)
		if readErr != nil || err != nil || kind != kindReplies {
			break
		}
		u.mutex.Lock()
		if now = u.env.Clock.Now(); header.term != l.status.term || header.epoch != l.status.epoch {
			u.scheduleStep(now, now)
		}
		u.detectFreeze(l, &header, now)
		answerCount := countAnswers(replies)
		if l.recordFrame(&header, answerCount, now); l.needsLaterProbe {
			l.sendPing(now)
		}
		u.resendCredit += answerCount
		u.mutex.Unlock()
		for i := range replies {
			u.onReply(&replies[i])
		}
	}
	u.mutex.Lock()
	defer u.mutex.Unlock()
	u.links = slices.DeleteFunc(u.links, func(other *link) bool { return other == l })
	u.scheduleStep(now, now)
}

// detectFreeze precedes l.recordFrame, so that no deadline is converted with a probe from after an uncorrected freeze.
func (u *uplink) detectFreeze(l *link, header *replyHeader, now clock.Time) {
	duration := l.measureFreeze(header, now)
	if l.probe == 0 {
		if previous := u.probedLinks[l.node.Name]; previous != nil {
			duration = previous.measureFreezeSinceClose(header, now)
		}
		u.probedLinks[l.node.Name] = l
	}
	if duration >= minFreezeDuration {
		u.onFreeze(duration)
		// The other links would report the same freeze.
		for _, other := range u.probedLinks {
			other.maxProbeDelay += duration
		}
	}
}

// countAnswers returns the number of attempts that replies end.
func countAnswers(replies []attemptReply) (count int) {
	for i := range replies {
		if replies[i].Verdict != verdictChallenged {
			count++
		}
	}
	return count
}

// beginStep checks the links and reports whether the route has changed. The caller holds the mutex.
func (u *uplink) beginStep(now clock.Time, isBusy bool) bool {
	delay := busyStepInterval
	if !isBusy {
		delay = watch.ComputeTickDelay(u.env.Self.Name, idleStepInterval)
	}
	u.stepAt = math.MaxInt64
	u.scheduleStep(now.Add(u.pauses.ExpectWakeup(delay)), now)
	var term uint64
	for _, l := range u.links {
		l.checkLiveness(now, &u.pauses)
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
	case current == nil || candidate == current || current.unansweredCount == 0:
	case now.Sub(u.selectedAt) < minRouteDuration || !u.admitsResend(current, candidate, now):
		return current
	case now.Sub(candidate.receivedAt) > busyPingDelay:
		// If the leader is what is slow, the candidate's next status shows it.
		candidate.sendPing(now)
		return current
	default:
		u.resendCredit = -current.computeResendCost()
	}
	return candidate
}

// admitsResend reports whether the unanswered attempts of current may be sent again. They can still be on their way:
// an idle link through the same bottleneck seems faster only because the backlog is not in its socket.
func (u *uplink) admitsResend(current, candidate *link, now clock.Time) bool {
	silence := now.Sub(max(current.busySince, current.answeredAt))
	// A route that answers can take that long to retransmit a packet.
	if silence < 2*max(current.answerLatency, candidate.computeLatency(now))+latencyMargin {
		return u.resendCredit >= current.computeResendCost() && u.unansweredCost <= maxResendCost
	}
	return u.resendCredit >= 0 || silence >= commit.MaxOrderingDelay
}
