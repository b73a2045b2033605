package consensus

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// A member's scheduling delay is the mean lateness of a timer: how long an event waits for its processor. A leader
// hands over to a member with a much lower one (journal/slow-leader.md).
const (
	delayWindow = time.Second
	// The timer runs at random phases, because a CPU quota can have the period of the ticks. It stops
	// samplingTicks after the last append, so an idle member has no further wakeups.
	meanSampleInterval = 40 * time.Millisecond
	samplingTicks      = 200
	// A delay is slow above slowDelayFactor times another plus slowDelayMargin.
	slowDelayFactor = 3
	slowDelayMargin = 2 * time.Millisecond
	// A slow window adds 2 to a leader's score, and any other subtracts 1. One pause touches two windows at most.
	handOverScore = 5
	// A member that is fast again once it has handed over was slow because it led, as its successor will be. It
	// reports its delay as a leader for a duration that doubles from minLeadBackoff to maxLeadBackoff.
	minLeadBackoff = time.Minute
	maxLeadBackoff = 30 * time.Minute
)

func isSlower(delay, other time.Duration) bool { return delay > slowDelayFactor*other+slowDelayMargin }

// delayMeter measures the scheduling delay. It is a pure state machine.
type delayMeter struct {
	windowStartedAt time.Time
	latenessSum     time.Duration
	// delays are those of the last windows, newest first.
	delays [3]time.Duration
	// leaderDelay is that at the last hand-over, and windowCount the number of windows since then.
	leaderDelay   time.Duration
	windowCount   int
	backoff       time.Duration
	backoffEndsAt time.Time
}

// recordSample reports whether it has completed a window. The samples that a late one has replaced were late too.
func (m *delayMeter) recordSample(dueAt, now time.Time) bool {
	if m.windowStartedAt.IsZero() {
		m.windowStartedAt = dueAt
	}
	for lateness := min(now.Sub(dueAt), delayWindow); lateness > 0; lateness -= meanSampleInterval {
		m.latenessSum += lateness
	}
	elapsed := now.Sub(m.windowStartedAt)
	if elapsed < delayWindow {
		return false
	}
	copy(m.delays[1:], m.delays[:])
	m.delays[0], m.latenessSum, m.windowStartedAt = m.latenessSum/(elapsed/meanSampleInterval), 0, now
	if m.windowCount++; m.windowCount == 2 && isSlower(m.leaderDelay, m.delays[0]) {
		if now.Sub(m.backoffEndsAt) > maxLeadBackoff {
			m.backoff = 0
		}
		m.backoff = min(max(2*m.backoff, minLeadBackoff), maxLeadBackoff)
		m.backoffEndsAt = now.Add(m.backoff)
	}
	return true
}

func (m *delayMeter) recordHandOver() { m.leaderDelay, m.windowCount = m.delays[0], 0 }

// computeReport returns the delay that the member expects to have as a leader.
func (m *delayMeter) computeReport() time.Duration {
	// One disturbed window must not keep a member from taking over for three.
	delay := max(m.delays[0], min(m.delays[1], m.delays[2]))
	if m.windowStartedAt.Before(m.backoffEndsAt) {
		return max(delay, m.leaderDelay)
	}
	return delay
}

// delaySampler is the timer of a delayMeter.
type delaySampler struct {
	// timer is nil while it is stopped.
	timer     *watch.Timer
	dueAt     time.Time
	lastIndex uint64
	endTick   int
}

func (s *delaySampler) scheduleSample() {
	delay := rand.N(2 * meanSampleInterval)
	s.dueAt, s.timer = time.Now().Add(delay), watch.NewTimer(delay)
}

func (s *delaySampler) getExpiries() <-chan time.Time {
	if s.timer == nil {
		return nil
	}
	return s.timer.C
}

func (n *Node) tickDelaySampler() {
	if s := &n.delaySampler; s.lastIndex != n.writes.last.Index && n.membership.countVoters() > 1 {
		if s.lastIndex, s.endTick = n.writes.last.Index, n.tickCount+samplingTicks; s.timer == nil {
			n.delayMeter.windowStartedAt, n.delayMeter.latenessSum = time.Time{}, 0
			s.scheduleSample()
		}
	}
}

func (n *Node) takeDelaySample() {
	if n.delayMeter.recordSample(n.delaySampler.dueAt, time.Now()) {
		n.checkSlowness()
	}
	if n.delaySampler.timer = nil; n.tickCount < n.delaySampler.endTick {
		n.delaySampler.scheduleSample()
	}
}

// attachLoad uses two fields that raft leaves empty in a heartbeat response, and that earlier releases ignore.
func (n *Node) attachLoad(response *raftpb.Message) {
	response.RejectHint = new(uint64(n.delayMeter.computeReport()))
	response.LogTerm = new(uint64(n.env.WriteDelay.GetOwnBulkPause()))
}

func (f *followerState) recordLoad(response *raftpb.Message) {
	f.schedulingDelay, f.hasSchedulingDelay = time.Duration(response.GetRejectHint()), response.RejectHint != nil
	f.bulkPause = time.Duration(response.GetLogTerm())
}

// publishBulkPause makes bulk transactions yield to the compactions of every healthy member.
func (n *Node) publishBulkPause() {
	var longest time.Duration
	for id, follower := range n.getLeadership().followers {
		if n.isHealthy(id) {
			longest = max(longest, follower.bulkPause)
		}
	}
	n.env.WriteDelay.SetMembersBulkPause(longest)
}

// checkSlowness follows each window of the delayMeter.
func (n *Node) checkSlowness() {
	if n.raft.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	leadership, delay := n.getLeadership(), n.delayMeter.delays[0]
	fasterNames := slices.DeleteFunc(listSourceNames(n.env.Topology.Load()), func(name string) bool {
		follower := leadership.followers[computeMemberID(name)]
		return follower == nil || !follower.hasSchedulingDelay || !isSlower(delay, follower.schedulingDelay)
	})
	if len(fasterNames) == 0 {
		leadership.slowScore = max(0, leadership.slowScore-1)
	} else if leadership.slowScore += 2; leadership.slowScore >= handOverScore {
		if leadership.slowScore = 0; n.transferLeadership(fasterNames) {
			n.env.Logger.Warn("the leader is slower than another member, and hands over", "scheduling_delay", delay)
			n.delayMeter.recordHandOver()
		}
	}
}
