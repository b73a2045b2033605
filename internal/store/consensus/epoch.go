package consensus

import (
	"errors"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
)

// A recovery that accepts a loss starts an epoch, by raising the term to the time in seconds since 1970,
// shifted by epochShift. So the epoch reaches every later leader and survives crashes, and no term of the
// new history is one of the lost history. Terms below firstEpochTerm are epoch zero.
const (
	epochShift     = 20
	firstEpochTerm = 1 << 40
)

func computeEpoch(term uint64) uint64 {
	if term < firstEpochTerm {
		return 0
	}
	return term >> epochShift
}

// computeNextEpochTerm returns the first term of an epoch that follows that of term. It also starts at least a
// million indexes above every observed one, which an epoch under a faster clock can have reached.
func (n *Node) computeNextEpochTerm(term uint64, reportedPosition freshness.CommitIndex) uint64 {
	seconds := uint64(max(0, n.env.Clock.ReadWallTime().Unix()+1))
	observedSeconds := uint64(max(reportedPosition, n.getObservations().position)) / uint64(time.Second/time.Microsecond)
	return max(firstEpochTerm, max(seconds, observedSeconds+2, computeEpoch(term)+1)<<epochShift)
}

// epochIndex orders the committed entries of a cluster. An index alone does so only within one epoch.
type epochIndex struct {
	Epoch uint64 `json:"epoch"`
	Index uint64 `json:"index"`
}

func newEpochIndex(position raftlog.Position) epochIndex {
	return epochIndex{Epoch: computeEpoch(position.Term), Index: position.Index}
}

func (e epochIndex) isAfter(other epochIndex) bool {
	return e.Epoch > other.Epoch || e.Epoch == other.Epoch && e.Index > other.Index
}

func findLaterIndex(a, b epochIndex) epochIndex {
	if b.isAfter(a) {
		return b
	}
	return a
}

type leaderTerm struct{ id, term uint64 }

// historyQuery asks a leader whether its log holds the last entry that a member knows as committed.
type historyQuery struct {
	Term      uint64           `json:"term"`
	Committed raftlog.Position `json:"committed"`
	// MembershipSequence, unless it is zero, limits a conflict to a leader with a later membership. Any
	// other leader of the same epoch may just have been deposed.
	MembershipSequence uint64 `json:"membership_sequence"`
	// LeadsAlone says that no other member can have changed the membership in this member's history.
	LeadsAlone bool `json:"leads_alone"`
}

type historyAnswer struct {
	Query       historyQuery `json:"query"`
	HasConflict bool         `json:"has_conflict"`
}

func isLeaderMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgReadIndexResp, raftpb.MsgTimeoutNow:
		return true
	}
	return false
}

// admitLeaderMessage keeps raft from following a leader that may lack an entry that this member has
// committed: one of a later epoch, one that is not in its membership, or any while it leads as the sole voter, as after
// a start on a disk from before the cluster grew. Raft would acknowledge its own committed entries as the leader's.
func (n *Node) admitLeaderMessage(message *raftpb.Message) bool {
	leader := leaderTerm{id: message.GetFrom(), term: message.GetTerm()}
	if leader == n.verifiedLeader {
		return true
	}
	term, err := n.log.Term(n.learner.commitIndex)
	if err != nil {
		panic(storageFailure{err})
	}
	query, applied := historyQuery{Term: leader.term, Committed: raftlog.Position{Term: term, Index: n.learner.commitIndex}}, n.applier.getPosition()
	leadsAlone := n.isSoleVoter() && n.raft.BasicStatus().RaftState == raft.StateLeader
	switch epoch := computeEpoch(max(term, applied.Term)); {
	case computeEpoch(leader.term) < epoch:
		return false
	case computeEpoch(leader.term) > epoch:
		if applied.Index > query.Committed.Index {
			query.Committed = applied
		}
		if n.raft.BasicStatus().GetCommit() > query.Committed.Index {
			return false // The query waits until that entry is applied.
		}
	case n.membership.hasMemberID(leader.id) && !leadsAlone:
		n.verifiedLeader = leader
		return true
	default:
		query.MembershipSequence = n.learner.membership.Sequence
		if n.applied.Index > query.Committed.Index {
			query.Committed, query.MembershipSequence = n.applied.Position, n.applied.membership.Sequence
		}
		query.LeadsAlone = leadsAlone
	}
	if query.Committed.Index == 0 {
		n.verifiedLeader = leader
		return true
	}
	n.transport.sendJSON(leader.id, kindHistoryQuery, query)
	return false
}

func (n *Node) answerHistoryQuery(peer uint64, query historyQuery) {
	if state := n.raft.BasicStatus(); state.RaftState != raft.StateLeader || state.GetTerm() != query.Term {
		return
	}
	n.processReady()
	answer := historyAnswer{Query: query}
	switch term, err := n.log.Term(query.Committed.Index); {
	case query.MembershipSequence >= n.learner.membership.Sequence && query.MembershipSequence > 0:
	case query.LeadsAlone:
		answer.HasConflict = true
	case errors.Is(err, raft.ErrCompacted): // The member gets a snapshot, which replaces its state.
	case err != nil: // The entries that the leader has not synced are of its own term.
		answer.HasConflict = query.Committed.Index > n.writes.last.Index || query.Committed.Term != query.Term
	default:
		answer.HasConflict = term != query.Committed.Term
	}
	n.transport.sendJSON(peer, kindHistoryAnswer, answer)
	if answer.HasConflict && query.LeadsAlone {
		n.startEpochAfterBranch(query.Term)
	}
}

func (n *Node) receiveHistoryAnswer(name string, answer historyAnswer) {
	committed := answer.Query.Committed
	if answer.HasConflict {
		n.requireRestart(conflictMarkerName, "leader=%s lacks the entry at term=%d index=%d, which this member has committed", name, committed.Term, committed.Index)
	} else if answer.Query.MembershipSequence > 0 || committed.Index >= n.raft.BasicStatus().GetCommit() {
		n.verifiedLeader = leaderTerm{id: computeMemberID(name), term: answer.Query.Term}
	}
}
