package consensus

import (
	"cmp"
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
)

const historyTipTicks = 8

// historyTip shows a member's history to another. Raft takes entries with one term and index as equal, but a start on
// old disks repeats terms, and the operator can then give a member a directory of the other history. A tip
// precedes each poll and report on their lane, so a conflict ends one of the two members before either uses a report.
type historyTip struct {
	Point freshness.LineagePoint `json:"point"`
	// HasConflict answers a tip that the sender's state contradicts.
	HasConflict bool        `json:"has_conflict"`
	Rank        historyRank `json:"rank"`
}

// historyRank decides which of two conflicting members keeps its history. Its fields are in the order of their priority.
type historyRank struct {
	AppliedEpoch uint64 `json:"applied_epoch"`
	TermEpoch    uint64 `json:"term_epoch"`
	// IsUnrefuted says that the member has not stopped on a branch.
	IsUnrefuted        bool             `json:"is_unrefuted"`
	MembershipSequence uint64           `json:"membership_sequence"`
	IsLeader           bool             `json:"is_leader"`
	IsTrusted          bool             `json:"is_trusted"`
	Last               raftlog.Position `json:"last"`
}

func (r historyRank) listValues() []uint64 {
	toNumber := map[bool]uint64{true: 1}
	return []uint64{r.AppliedEpoch, r.TermEpoch, toNumber[r.IsUnrefuted], r.MembershipSequence, toNumber[r.IsLeader], toNumber[r.IsTrusted], r.Last.Term, r.Last.Index}
}

func (n *Node) buildHistoryTip() historyTip {
	lineage, position := n.applier.machine.GetLineage()
	return historyTip{
		Point: freshness.LineagePoint{Index: max(position, lineage.GetLast().Index), ID: lineage.GetLast().ID},
		Rank: historyRank{
			AppliedEpoch: computeEpoch(n.applier.getPosition().Term), TermEpoch: computeEpoch(n.writes.hardState.Term), IsUnrefuted: !n.recovery.isOnBranch,
			MembershipSequence: n.learner.membership.Sequence, IsLeader: n.raft.BasicStatus().RaftState == raft.StateLeader,
			IsTrusted: n.recovery.phase == phaseTrusted, Last: n.writes.last,
		},
	}
}

func (n *Node) broadcastHistoryTip() {
	tip := n.buildHistoryTip()
	for id := range n.transport.peers {
		n.transport.sendJSON(id, kindHistoryTip, tip)
	}
}

func (n *Node) receiveHistoryTip(name string, tip historyTip) {
	if lineage, position := n.applier.machine.GetLineage(); !tip.HasConflict && !lineage.Contradicts(position, tip.Point) {
		return
	}
	own := n.buildHistoryTip()
	switch order := cmp.Or(slices.Compare(own.Rank.listValues(), tip.Rank.listValues()), cmp.Compare(name, n.env.Self.Name)); {
	// The leader of the others starts an epoch for its subscribers (historyQuery.LeadsAlone).
	case order < 0 && own.Rank.IsLeader && n.isSoleMember():
	case order < 0:
		n.requireRestart(conflictMarkerName, "member=%s has another history at commit_index=%d", name, tip.Point.Index)
	case !tip.HasConflict:
		n.transport.sendJSON(computeMemberID(name), kindHistoryTip, historyTip{Point: tip.Point, HasConflict: true, Rank: own.Rank})
	}
}
