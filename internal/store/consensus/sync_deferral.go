package consensus

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// A commit waits for the syncs of the nearest followers alone. The leader and the other followers need an entry on
// their disks only when it commits, so they let two consecutive entries share one sync (journal/member-cost.md).
// That only delays the start of a sync: no acknowledgement precedes it.
const (
	// The commit of the previous entry ends a deferral, and precedes the entry's own by the interval between the two.
	// That interval must exceed minDeferralInterval and syncsPerInterval recent syncs.
	minDeferralInterval = time.Millisecond
	syncsPerInterval    = 2
	// syncDecayDivisor is the number of syncs over which a slow one is forgotten.
	syncDecayDivisor = 4
	maxDeferralTicks = 3
)

var deferralMark uint64 = 1

type syncDeferral struct {
	// index is that of the entry whose sync waits, before endTick, or zero.
	index   uint64
	endTick int
	// awaitsProposal says that the previous entry has committed, and that the next one follows at once.
	awaitsProposal bool
	// isAllowedByLeader says that the last append had deferralMark.
	isAllowedByLeader bool
	appendedAt        time.Time
	peakSyncDuration  time.Duration
}

func (d *syncDeferral) recordSync(duration time.Duration) {
	d.peakSyncDuration = max(duration, d.peakSyncDuration-d.peakSyncDuration/syncDecayDivisor)
}

// attachDeferralMark tells a follower that the last commit has not needed it. It uses a field that raft leaves empty in
// an append, and that earlier releases ignore.
func (n *Node) attachDeferralMark(message *raftpb.Message) {
	if len(message.GetEntries()) == 1 && n.getProgress(message.GetTo()).Match < message.GetCommit() {
		message.RejectHint = &deferralMark
	}
}

// updateDeferral precedes queueAppend for entries.
func (n *Node) updateDeferral(entries []*raftpb.Entry) {
	deferral, entry, state, now := &n.writes.deferral, entries[0], n.raft.BasicStatus(), time.Now()
	interval := now.Sub(deferral.appendedAt)
	deferral.index, deferral.awaitsProposal, deferral.appendedAt = 0, false, now
	isAllowed := deferral.isAllowedByLeader
	if state.RaftState == raft.StateLeader {
		isAllowed = n.membership.countVoters() > 1
	}
	if isAllowed && len(entries) == 1 && !n.writes.pending.needsSync && len(entry.GetData()) <= maxMessageBytes/2 &&
		interval > minDeferralInterval+syncsPerInterval*deferral.peakSyncDuration {
		deferral.index, deferral.endTick = entry.GetIndex(), n.tickCount+maxDeferralTicks
	}
}

// observeDeferralMessage precedes the step of a message from another member.
func (n *Node) observeDeferralMessage(message *raftpb.Message) {
	switch deferral := &n.writes.deferral; message.GetType() {
	case raftpb.MsgApp:
		deferral.isAllowedByLeader = message.GetRejectHint() == deferralMark
	case raftpb.MsgAppResp:
		if message.GetIndex() >= deferral.index {
			deferral.index = 0
		}
	}
}

// isSyncDeferred reports whether the pending batch waits for the next entry.
func (n *Node) isSyncDeferred() bool {
	queue := &n.writes
	return queue.deferral.index != 0 && n.tickCount < queue.deferral.endTick &&
		(queue.hardState.Commit+1 < queue.deferral.index || queue.deferral.awaitsProposal) &&
		queue.hardState.Term == n.log.GetHardState().Term && len(queue.pending.callbacks) == 0 && !queue.pending.record.IsReset &&
		!slices.ContainsFunc(queue.pending.messages, func(message *raftpb.Message) bool {
			return message.GetType() != raftpb.MsgAppResp && message.GetType() != raftpb.MsgStorageAppendResp || message.GetReject()
		})
}
