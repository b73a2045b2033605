package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const historyTipTicks = 8

// historyTip shows a member's history to another. Raft takes entries with one term and index as equal, but a start on
// old disks repeats terms, and the operator can then give a member a directory of the other history. A tip
// precedes each poll and report on their lane, so both members know of a conflict before either uses a report.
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
	// IsUnrefuted says that the member has neither stopped on a branch nor waited for a newer data directory.
	IsUnrefuted        bool   `json:"is_unrefuted"`
	MembershipSequence uint64 `json:"membership_sequence"`
	IsLeader           bool   `json:"is_leader"`
	// IsSoleVoter has no priority; only predatesGrowth uses it.
	IsSoleVoter bool `json:"is_sole_voter"`
}

// predatesGrowth reports whether r is the sole voter of a cluster that has since grown in the history of other.
// A node that has followed r can have refuted other, so that refutation is no evidence for r.
func (r historyRank) predatesGrowth(other historyRank) bool {
	return r.AppliedEpoch == other.AppliedEpoch && r.TermEpoch == other.TermEpoch &&
		r.IsSoleVoter && !other.IsSoleVoter && r.MembershipSequence < other.MembershipSequence
}

// listValues omits the last fields unless hasLeader. Only the operator knows which of two stopped histories to keep.
func (r historyRank) listValues(hasLeader bool) []uint64 {
	toNumber := map[bool]uint64{true: 1}
	values := []uint64{r.AppliedEpoch, r.TermEpoch, toNumber[r.IsUnrefuted]}
	if hasLeader {
		values = append(values, r.MembershipSequence, toNumber[r.IsLeader])
	}
	return values
}

func (n *Node) buildHistoryTip() historyTip {
	lineage, position := n.applier.machine.GetLineage()
	return historyTip{
		Point: freshness.LineagePoint{Index: max(position, lineage.GetLast().Index), ID: lineage.GetLast().ID},
		Rank: historyRank{
			AppliedEpoch: computeEpoch(n.applier.getPosition().Term), TermEpoch: computeEpoch(n.writes.hardState.Term), IsUnrefuted: !n.recovery.isOnBranch,
			MembershipSequence: n.learner.membership.Sequence, IsLeader: n.raft.BasicStatus().RaftState == raft.StateLeader, IsSoleVoter: n.isSoleVoter(),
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
	hasLeader := own.Rank.IsLeader || tip.Rank.IsLeader
	n.conflictName, n.conflictEndTick = name, n.tickCount+responsiveTicks
	switch order := slices.Compare(own.Rank.listValues(hasLeader), tip.Rank.listValues(hasLeader)); {
	case own.Rank.IsLeader && own.Rank.predatesGrowth(tip.Rank) && !tip.Rank.IsUnrefuted:
		cause := "member=" + name + " has another history with a later membership"
		n.stopOnBranch(branchNotice{Epoch: own.Rank.TermEpoch, MembershipSequence: n.membership.Sequence, Cause: cause})
	// The leader of the others starts an epoch for its subscribers (historyQuery.LeadsAlone).
	case order < 0 && own.Rank.IsLeader && own.Rank.IsSoleVoter:
	case order < 0 && !tip.Rank.predatesGrowth(own.Rank):
		n.requireRestart(conflictMarkerName, "member=%s has another history at commit_index=%d", name, tip.Point.Index)
	case !tip.HasConflict:
		n.transport.sendJSON(computeMemberID(name), kindHistoryTip, historyTip{Point: tip.Point, HasConflict: true, Rank: own.Rank})
	}
}

// describeHistoryConflict returns "" unless a running member has another history.
func (n *Node) describeHistoryConflict() string {
	if n.tickCount >= n.conflictEndTick {
		return ""
	}
	return "members=" + n.env.Self.Name + "," + n.conflictName + " hold different ones"
}
