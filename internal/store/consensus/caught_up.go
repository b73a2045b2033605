package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A member's lag is the time for which a committed entry waits until the member has synced and applied it
// (journal/caught-up-members.md). It is counted in ticks, so a pause of the process adds none.
const (
	// maxCatchUpTicks is the lag up to which a member has caught up. It exceeds the longest round trip.
	maxCatchUpTicks = 60
	// A member reports its highest lag of the last one to two peakWindowTicks.
	peakWindowTicks = 120
)

// lagMeter measures in rounds, each of which ends at the index that was committed at its start. It is a pure state machine.
type lagMeter struct {
	targetIndex uint64
	startTick   int
	// lagTicks is the longer of this round and the previous one, or zero if no committed entry is outstanding.
	lagTicks, previousRoundTicks int
}

func (m *lagMeter) recordIndexes(reachedIndex, commitIndex uint64, tick int) {
	switch {
	case reachedIndex >= commitIndex:
		*m = lagMeter{targetIndex: commitIndex, startTick: tick}
	case reachedIndex >= m.targetIndex:
		*m = lagMeter{targetIndex: commitIndex, startTick: tick, previousRoundTicks: tick - m.startTick}
	default:
		m.targetIndex = min(m.targetIndex, commitIndex) // A new epoch can lower the commit index.
	}
	m.lagTicks = max(m.previousRoundTicks, tick-m.startTick)
}

// lagState is what a member knows of its own lag.
type lagState struct {
	meter lagMeter
	// leaderCommitIndex is that of the last heartbeat.
	leaderCommitIndex uint64
	// peakTicks are those of the current window and the previous one.
	peakTicks [2]int
	// handOverLagTicks is the lag at the last hand-over, which the member reports until backoffEndTick.
	handOverLagTicks, backoffEndTick int
}

func (s *lagState) getPeakTicks() int { return max(s.peakTicks[0], s.peakTicks[1]) }

// attachCommitIndex uses a field that raft leaves empty in a heartbeat, whose Commit does not exceed the member's log.
func (n *Node) attachCommitIndex(heartbeat *raftpb.Message) {
	heartbeat.Index = new(n.raft.BasicStatus().GetCommit())
}

func (n *Node) tickLag() {
	lag, state := &n.lag, n.raft.BasicStatus()
	if state.RaftState == raft.StateLeader {
		lag.leaderCommitIndex = 0
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			n.getFollower(id).recordMatchIndex(progress.Match, state.GetCommit(), n.tickCount)
		})
	}
	reachedIndex := min(n.applied.Index, n.log.GetLastPosition().Index)
	lag.meter.recordIndexes(reachedIndex, max(state.GetCommit(), lag.leaderCommitIndex), n.tickCount)
	// A slow disk that the quorum needs delays the commit index itself.
	lagTicks := lag.meter.lagTicks
	if n.writes.isBusy {
		lagTicks = max(lagTicks, n.tickCount-n.writes.startTick)
	}
	if n.tickCount%peakWindowTicks == 0 {
		lag.peakTicks = [2]int{0, lag.peakTicks[0]}
	}
	lag.peakTicks[0] = max(lag.peakTicks[0], lagTicks)
	n.isBehind.Store(lagTicks > maxCatchUpTicks)
}

// recordMatchIndex counts a member as behind until it has completed a round in time.
func (f *followerState) recordMatchIndex(matchIndex, commitIndex uint64, tick int) {
	if f.matchMeter.targetIndex == 0 {
		f.matchMeter = lagMeter{targetIndex: commitIndex, startTick: tick - maxCatchUpTicks - 1}
	}
	f.matchMeter.recordIndexes(matchIndex, commitIndex, tick)
}

// IsBehind reports whether this member syncs or applies the committed entries too late to replace another member.
func (n *Node) IsBehind() bool { return n.isBehind.Load() }

// isCaughtUp reports whether the leader can rely on a member. It also times the acknowledgements, because an earlier
// release reports no lag. The leader itself counts: it hands over if it falls behind.
func (n *Node) isCaughtUp(id uint64) bool {
	follower := n.getFollower(id)
	return id == n.id || n.isHealthy(id) && !follower.isBehind && follower.matchMeter.targetIndex > 0 &&
		follower.matchMeter.lagTicks <= maxCatchUpTicks
}
