package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"

	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
)

const truncationIntervalTicks = 20

type truncationState struct {
	isBusy bool
	// firstSegment is the number below which no segment file exists.
	firstSegment uint64
	// isBacklogFull is the last result of checkBacklog.
	isBacklogFull bool
}

// checkBacklog reports whether the committed entries that wait for the state machine, which no truncation can remove,
// fill their quarter of the log. The member then drops appends, and the leader keeps the entries or sends a snapshot. It
// resumes only with room for all that the leader has in flight, because each resumption repeats that.
func (n *Node) checkBacklog() (isFull bool) {
	maxBytes := n.limits.maxRetainedBytes / 4
	if n.truncation.isBacklogFull {
		maxBytes -= min(maxBytes/2, maxInflightBytes)
	}
	n.truncation.isBacklogFull = n.log.CountBytes(n.applied.Index, n.writes.hardState.Commit) > maxBytes
	return n.truncation.isBacklogFull
}

// tickTruncation bounds the log in three steps: sync the state machine, record the new base, and
// remove the files before it. It waits for a surplus of a quarter, so that Sync stays rare.
func (n *Node) tickTruncation() {
	if n.tickCount%truncationIntervalTicks != 0 || n.truncation.isBusy {
		return
	}
	if firstSegment := n.log.GetFirstRequiredSegment(); firstSegment > n.truncation.firstSegment {
		n.runTruncationStep(func() error { return n.log.RemoveSegments(firstSegment) }, func() { n.truncation.firstSegment = firstSegment })
		return
	}
	baseIndex := n.log.GetBase().Index
	index := min(n.log.FindTruncationIndex(n.limits.retainedBytes), n.applied.Index, n.computeFollowerLimit())
	if index <= baseIndex || n.log.FindTruncationIndex(n.limits.retainedBytes*5/4) == baseIndex || n.applied.Index > n.log.GetLastPosition().Index {
		return
	}
	if term, err := n.log.Term(n.applied.Index); err != nil || term != n.applied.Term {
		return // A snapshot is about to replace the log.
	}
	state, err := n.readAppliedState(index)
	if err != nil {
		n.stop(err)
		return
	}
	n.runTruncationStep(n.applier.machine.Sync, func() {
		if batch := &n.writes.pending; index > batch.record.Base.Index {
			batch.record.Base, batch.needsSync = raftlog.Base{Position: state.Position, Membership: state.membership.encode()}, true
		}
	})
}

// runTruncationStep calls work on a new goroutine, and then finish on the loop goroutine.
func (n *Node) runTruncationStep(work func() error, finish func()) {
	n.truncation.isBusy = true
	n.goroutines.Go(func() {
		if err := work(); err != nil {
			n.stop(fmt.Errorf("truncate the raft log: %w", err))
			return
		}
		n.postEvent(func() {
			n.truncation.isBusy = false
			finish()
		})
	})
}

// computeFollowerLimit returns the highest index that this member can discard without sending another
// snapshot to a responsive member, as far as maxRetainedBytes allows.
func (n *Node) computeFollowerLimit() uint64 {
	limit := n.applied.Index
	for _, transfer := range n.snapshots.outgoing { // A transfer outlives its sender's leadership.
		limit = min(limit, transfer.sentIndex.Load())
	}
	if n.raft.BasicStatus().RaftState == raft.StateLeader {
		n.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
			if n.isResponsive(id) {
				limit = min(limit, max(progress.Match, progress.PendingSnapshot))
			}
		})
	}
	return max(limit, n.log.FindTruncationIndex(n.limits.maxRetainedBytes))
}
