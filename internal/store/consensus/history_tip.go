package consensus

import (
	"errors"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// Raft assumes that entries with one term and index are equal, and that a leader holds every committed entry. A start
// on old disks breaks both. So raft receives nothing from a process until the two have compared their histories, and
// nothing from a leader that is not known to hold this member's committed entries (admitMessage).
const (
	historyTipTicks = 8
	// comparisonTicks is the lifetime of a comparison. The next tip renews it.
	comparisonTicks = int(keepaliveTimeout / tickInterval)
)

// historyTip shows a member's history to another. Only the one that is ahead can compare them, so each answers with a verdict.
type historyTip struct {
	// ClusterID is empty before the member has one.
	ClusterID   string                 `json:"cluster_id,omitempty"`
	Incarnation uint64                 `json:"incarnation"`
	Point       freshness.LineagePoint `json:"point"`
	// Committed is the last entry that the member knows as committed. Applied is applier.getPosition.
	Committed raftlog.Position `json:"committed"`
	Applied   raftlog.Position `json:"applied"`
	// Tail is set in a query that asks whether the member may follow the receiver.
	Tail *logTail `json:"tail"`
	// Term is the member's current one. No leader of a later term has told it of a commit.
	Term uint64 `json:"term,omitempty"`
	// LeaderTerm is zero unless the member leads.
	LeaderTerm   uint64                     `json:"leader_term"`
	Rank         recovery.HistoryRank       `json:"rank"`
	Declarations recovery.DeclarationRecord `json:"declarations,omitzero"`
	// IsQuery asks for an answer with a Verdict.
	IsQuery bool            `json:"is_query"`
	Verdict *historyVerdict `json:"verdict"`
}

// historyVerdict is about the tip of the process Incarnation, which covered its log through Index.
type historyVerdict struct {
	Incarnation uint64 `json:"incarnation"`
	Index       uint64 `json:"index"`
	HasConflict bool   `json:"has_conflict"`
	CoversTail  bool   `json:"covers_tail"`
}

// comparison is the result for one process of another member. It holds before endTick.
type comparison struct {
	name        string
	incarnation uint64
	endTick     int
	hasConflict bool
	// leaderTerm is the last term in which the process has led with this member's committed entries.
	leaderTerm uint64
	// wasRecovering says that the member was recovering when it last shared this member's history.
	wasRecovering bool
	// nextQueryTick limits the queries that dropped messages cause.
	nextQueryTick int
}

func (n *Node) getComparison(id uint64) *comparison {
	if n.comparisons[id] == nil {
		n.comparisons[id] = &comparison{}
	}
	return n.comparisons[id]
}

// sharesHistory reports whether the history of this member or of the given process continues that of the other.
func (n *Node) sharesHistory(id, incarnation uint64) bool {
	result := n.getComparison(id)
	return result.incarnation == incarnation && n.tickCount < result.endTick && !result.hasConflict
}

// admitMessage decides whether a raft message or a snapshot from the given process may have any effect. It can modify message.
func (n *Node) admitMessage(id, incarnation uint64, message *raftpb.Message) bool {
	isShared := n.sharesHistory(id, incarnation)
	if isShared && (!isLeaderMessage(message) || n.admitLeader(id, message.GetTerm())) {
		return true
	}
	if result := n.getComparison(id); n.tickCount >= result.nextQueryTick {
		result.nextQueryTick = n.tickCount + 1
		n.sendHistoryQuery(id, isLeaderMessage(message))
	}
	// A new leader's append precedes its heartbeats. Only the first gets a response, because each response causes another append.
	state := n.raft.BasicStatus()
	isFirstAppend := message.GetType() == raftpb.MsgApp && (message.GetTerm() > state.GetTerm() || message.GetTerm() == state.GetTerm() && state.Lead == raft.None)
	if !isShared || message.GetType() != raftpb.MsgHeartbeat && !isFirstAppend ||
		recovery.ComputeEpoch(message.GetTerm()) < n.getCommittedEpoch() {
		return false
	}
	// This commits nothing and confirms no read. It keeps a distant leader in office for the round trip of the query.
	message.Type = raftpb.MsgHeartbeat.Enum()
	message.Commit, message.Context, message.LogTerm, message.Index, message.Entries = nil, nil, nil, nil, nil
	return true
}

func isLeaderMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow:
		return true
	}
	return false
}

// admitLeader also admits a deposed leader, which raft only tells of the later term. One of a lost history must not learn that term.
func (n *Node) admitLeader(id, term uint64) bool {
	return term == n.getComparison(id).leaderTerm ||
		term < n.raft.BasicStatus().GetTerm() && recovery.ComputeEpoch(term) >= n.getCommittedEpoch()
}

// trustCandidate follows a granted vote. A log that ends in the same term as this member's, and is no shorter,
// holds all its entries. So a failover needs no further round trip.
func (n *Node) trustCandidate(request *raftpb.Message) {
	if n.hasVerifiedTail && request.GetLogTerm() == n.writes.last.Term &&
		recovery.ComputeEpoch(request.GetTerm()) == n.getCommittedEpoch() {
		n.getComparison(request.GetFrom()).leaderTerm = request.GetTerm()
	}
}

func (n *Node) getCommittedPosition() raftlog.Position {
	if term, err := n.log.Term(n.learner.commitIndex); err == nil && n.learner.commitIndex > n.applied.Index {
		return raftlog.Position{Term: term, Index: n.learner.commitIndex}
	}
	return n.applied.Position
}

func (n *Node) getCommittedEpoch() uint64 {
	return recovery.ComputeEpoch(max(n.getCommittedPosition().Term, n.applier.getPosition().Term))
}

func (n *Node) buildHistoryTip() historyTip {
	lineage, position := n.applier.machine.GetLineage()
	tip := historyTip{
		Incarnation: n.incarnation, Point: freshness.LineagePoint{Index: max(position, lineage.GetLast().Index), ID: lineage.GetLast().ID},
		Committed: n.getCommittedPosition(), Applied: n.applier.getPosition(), Declarations: n.declarations, ClusterID: n.env.Endpoint.GetClusterID(),
	}
	state := n.raft.BasicStatus()
	if tip.Term = state.GetTerm(); state.RaftState == raft.StateLeader {
		tip.LeaderTerm = tip.Term
	}
	tip.Rank = n.buildHistoryRank(tip.LeaderTerm)
	return tip
}

// sendHistoryQuery waits until the lineage covers the committed entries of the log.
func (n *Node) sendHistoryQuery(id uint64, includesTail bool) {
	if !n.isReplaying() {
		tip := n.buildHistoryTip()
		if tip.IsQuery = true; includesTail {
			tip.Tail = n.readLogTail(tip.Committed.Index + 1)
		}
		n.transport.sendJSON(id, kindHistoryTip, tip)
	}
}

func (n *Node) broadcastHistoryQuery() {
	for id := range n.transport.peers {
		n.sendHistoryQuery(id, false)
	}
}

// shareHistoryQuery precedes the messages of a read index, whose packets then carry the periodic queries and their answers.
func (n *Node) shareHistoryQuery() {
	const earlyTicks, lateTicks = 1, 2
	if n.tickCount+earlyTicks+lateTicks >= n.historyQueryTick {
		n.historyQueryTick = n.tickCount + historyTipTicks + lateTicks
		n.broadcastHistoryQuery()
	}
}

// getLastEntry returns the last committed entry that a leader of term must hold. The term of Applied can be too
// low, which is harmless only where the member would follow that leader.
func (t *historyTip) getLastEntry(term uint64) raftlog.Position {
	if t.Applied.Index > t.Committed.Index && t.Rank.Epoch < recovery.ComputeEpoch(term) {
		return t.Applied
	}
	return t.Committed
}

// lacksEntry reports whether this member, which leads in term, lacks a committed entry without having been deposed.
// The member that shows the entry is in memberTerm.
func (n *Node) lacksEntry(term uint64, committed raftlog.Position, memberTerm uint64) bool {
	if committed.Term > term {
		return n.isSoleVoter() // No other member can have been elected.
	}
	if memberTerm > term && recovery.ComputeEpoch(memberTerm) == recovery.ComputeEpoch(term) && !n.isSoleVoter() {
		return false // A later leader can have committed an entry of an earlier term. The member does not follow this one.
	}
	switch ownTerm, err := n.log.Term(committed.Index); {
	case errors.Is(err, raft.ErrCompacted): // The member gets a snapshot, which replaces its state.
		return false
	case err != nil: // The entries that the leader has not synced are of its own term.
		return committed.Index > n.writes.last.Index || committed.Term != term
	default:
		return ownTerm != committed.Term
	}
}

func (n *Node) receiveHistoryTip(name string, tip historyTip) {
	if n.isReplaying() {
		return
	}
	n.processReady()
	n.mergeDeclarations(tip.Declarations)
	id, own := computeMemberID(name), n.buildHistoryTip()
	own.Rank.IsOmitted = n.declarations.OmitsMember(n.env.Self.Name, own.Rank.Epoch)
	tip.Rank.IsOmitted = n.declarations.OmitsMember(name, tip.Rank.Epoch)
	lineage, position := n.applier.machine.GetLineage()
	entry, isAnswer := tip.getLastEntry(own.LeaderTerm), tip.Verdict != nil && tip.Verdict.Incarnation == n.incarnation
	hasConflict := lineage.Contradicts(position, tip.Point) || isAnswer && tip.Verdict.HasConflict ||
		recovery.HasEpochConflict(own.Rank, tip.Rank) ||
		own.LeaderTerm != 0 && (n.lacksEntry(own.LeaderTerm, entry, tip.Term) || tip.Tail != nil && n.contradictsTail(tip.Tail))

	result := n.getComparison(id)
	if hasConflict || isAnswer {
		if hasConflict || result.incarnation != tip.Incarnation {
			result.leaderTerm = 0
		}
		result.name, result.incarnation, result.hasConflict, result.endTick = name, tip.Incarnation, hasConflict, n.tickCount+comparisonTicks
	}
	if isAnswer && !hasConflict {
		result.wasRecovering = tip.Rank.IsRecovering
		// A later epoch can lack any entry that the query has not covered.
		epoch, coversCommits := recovery.ComputeEpoch(tip.LeaderTerm), tip.Verdict.Index >= n.raft.BasicStatus().GetCommit()
		if tip.LeaderTerm != 0 && tip.LeaderTerm >= own.Term && tip.Verdict.CoversTail && (epoch == own.Rank.Epoch || epoch > own.Rank.Epoch && coversCommits) {
			result.leaderTerm, n.hasVerifiedTail = max(result.leaderTerm, tip.LeaderTerm), true
		}
	}
	if tip.IsQuery {
		own.Verdict = &historyVerdict{Incarnation: tip.Incarnation, Index: entry.Index, HasConflict: hasConflict, CoversTail: tip.Tail != nil}
		own.IsQuery = tip.Verdict == nil && !n.sharesHistory(id, tip.Incarnation)
		n.transport.sendJSON(id, kindHistoryTip, own)
	}
	if hasConflict {
		n.handleConflict(name, own, tip)
	}
}
