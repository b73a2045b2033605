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

// A leader also hands over for a handicap: a much higher lag than another member's, or far fewer clients
// (journal/caught-up-members.md).
const (
	// A lag is high above slowDelayFactor times another plus highLagMarginTicks.
	highLagMarginTicks = 20
	// A membership check with a handicap adds 1 to a leader's score, and any other subtracts 1.
	handicapHandOverScore = 12
	// Above maxLeaderLagTicks every write times out, so the leader waits for no score and no backoff.
	maxLeaderLagTicks = 80
	// Any smaller lack of clients must last for missingClientHandOverCount membership checks, which outlasts a reconnection.
	missingClientHandOverCount = 60
)

func isHigherLag(ticks, otherTicks int) bool {
	return ticks > slowDelayFactor*otherTicks+highLagMarginTicks
}

// hasFewerClients reports whether count is at least a quarter below otherCount.
func hasFewerClients(count, otherCount int) bool {
	return count < otherCount && 4*count <= 3*otherCount
}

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

// attachLoad uses fields that raft leaves empty in a heartbeat response, and that earlier releases ignore.
func (n *Node) attachLoad(response *raftpb.Message) {
	response.RejectHint = new(uint64(n.delayMeter.computeReport()))
	response.LogTerm = new(uint64(n.env.WriteDelay.GetOwnBulkPause()))
	// As with the delay, a member that was slow because it led must not take over again at once.
	peakLagTicks := n.lag.getPeakTicks()
	if n.tickCount < n.lag.backoffEndTick {
		peakLagTicks = max(peakLagTicks, n.lag.handOverLagTicks)
	}
	response.Index, response.Commit, response.Reject = new(uint64(peakLagTicks)), new(uint64(n.clientCount)), new(n.IsBehind())
}

func (f *followerState) recordLoad(response *raftpb.Message) {
	f.schedulingDelay, f.hasSchedulingDelay = time.Duration(response.GetRejectHint()), response.RejectHint != nil
	f.bulkPause = time.Duration(response.GetLogTerm())
	f.peakLagTicks, f.isBehind = int(response.GetIndex()), response.GetReject()
	f.clientCount, f.hasClientCount = int(response.GetCommit()), response.Commit != nil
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

// listSuccessors returns the listed members that have caught up and satisfy isBetter. It returns none during a transfer.
func (n *Node) listSuccessors(isBetter func(*followerState) bool) []string {
	if n.raft.BasicStatus().LeadTransferee != raft.None {
		return nil
	}
	return slices.DeleteFunc(listSourceNames(n.env.Topology.Load()), func(name string) bool {
		id := computeMemberID(name)
		return id == n.id || !n.isCaughtUp(id) || !isBetter(n.getFollower(id))
	})
}

// isSuitable reports whether follower has no backoff, and no handicap for which it would hand back.
func (n *Node) isSuitable(follower *followerState) bool {
	return n.tickCount >= follower.transferRetryTick && !isHigherLag(follower.peakLagTicks, n.lag.getPeakTicks()) &&
		(!follower.hasClientCount || !hasFewerClients(follower.clientCount, n.clientCount))
}

// checkHandicap ignores the duration of the leader's own sync. If that delays the commit index, the quorum
// needs its disk under any leader.
func (n *Node) checkHandicap() {
	leadership, lagTicks := n.getLeadership(), n.lag.meter.lagTicks
	isStalled := lagTicks > maxLeaderLagTicks
	names := n.listSuccessors(func(follower *followerState) bool {
		hasLowerLag := isHigherLag(lagTicks, follower.peakLagTicks)
		return hasLowerLag && isStalled || (hasLowerLag || hasFewerClients(n.clientCount, follower.clientCount)) && n.isSuitable(follower)
	})
	if len(names) == 0 {
		leadership.handicapScore = max(0, leadership.handicapScore-1)
	} else if leadership.handicapScore++; isStalled || leadership.handicapScore >= handicapHandOverScore {
		if leadership.handicapScore = 0; n.transferLeadership(names) {
			n.env.Logger.Warn("the leader has a higher lag or fewer clients than another member, and hands over",
				"lag", time.Duration(lagTicks)*tickInterval, "client_count", n.clientCount)
			n.lag.handOverLagTicks = min(lagTicks, maxLeaderLagTicks)
			n.lag.backoffEndTick = n.tickCount + int(minLeadBackoff/tickInterval)
		}
	}
}

// handOverBackoff delays a member's next hand-over by a duration that doubles from minLeadBackoff to maxLeadBackoff.
type handOverBackoff struct{ durationTicks, endTick int }

func (b *handOverBackoff) recordHandOver(tick int) {
	const minTicks, maxTicks = int(minLeadBackoff / tickInterval), int(maxLeadBackoff / tickInterval)
	if tick-b.endTick > maxTicks {
		b.durationTicks = 0
	}
	b.durationTicks = min(max(2*b.durationTicks, minTicks), maxTicks)
	b.endTick = tick + b.durationTicks
}

// checkMissingClients has the lowest priority, so the successor must not be slower. The backoff covers a client that
// each leader loses.
func (n *Node) checkMissingClients() {
	leadership := n.getLeadership()
	names := n.listSuccessors(func(follower *followerState) bool {
		return follower.clientCount > n.clientCount && n.isSuitable(follower) && !isSlower(follower.schedulingDelay, n.delayMeter.computeReport())
	})
	if len(names) == 0 || n.tickCount < n.clientBackoff.endTick {
		leadership.missingClientCheckCount = 0
	} else if leadership.missingClientCheckCount++; leadership.missingClientCheckCount >= missingClientHandOverCount {
		if leadership.missingClientCheckCount = 0; n.transferLeadership(names) {
			n.env.Logger.Warn("the leader has fewer clients than another member, and hands over", "client_count", n.clientCount)
			n.clientBackoff.recordHandOver(n.tickCount)
		}
	}
}

// checkSlowness follows each window of the delayMeter.
func (n *Node) checkSlowness() {
	if n.raft.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	leadership, delay := n.getLeadership(), n.delayMeter.delays[0]
	fasterNames := n.listSuccessors(func(follower *followerState) bool {
		return follower.hasSchedulingDelay && isSlower(delay, follower.schedulingDelay) && n.isSuitable(follower)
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
