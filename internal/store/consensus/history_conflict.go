package consensus

import (
	"fmt"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

func (n *Node) buildCommittedMembership() recovery.CommittedMembership {
	members := n.applied.membership
	if n.learner.membership.Sequence > members.Sequence {
		members = n.learner.membership
	}
	return recovery.CommittedMembership{Sequence: members.Sequence, Hashes: members.listHashes(),
		AppliedEpoch: recovery.ComputeEpoch(n.applied.Term)}
}

func (n *Node) buildHistoryRank(leaderTerm uint64) recovery.HistoryRank {
	rank := recovery.HistoryRank{
		Epoch:        max(n.getCommittedEpoch(), recovery.ComputeEpoch(leaderTerm)),
		TermEpoch:    recovery.ComputeEpoch(n.writes.hardState.Term),
		IsRecovering: n.recovery.GetPhase() == recovery.PhaseUntrusted, IsRefuted: n.recovery.IsRefuted(),
		IsEpochUndeclared: n.writes.hardState.Term&recovery.UndeclaredEpochBit != 0,
		IsSoleVoter:       n.isSoleVoter(), MembershipSequence: n.membership.Sequence, Voters: n.membership.listNames(false),
		IsQuorumEpochUndeclared: n.writes.hardState.Term&recovery.UndeclaredQuorumEpochBit != 0,
		Committed:               n.buildCommittedMembership(),
	}
	// Only the ancestors of the later epoch's membership are compared.
	if rank.Epoch == 0 && rank.TermEpoch == 0 {
		rank.Committed.Hashes = rank.Committed.Hashes[:1]
	}
	return rank
}

func (n *Node) handleConflict(name string, own, other historyTip) {
	cause := fmt.Sprintf("member=%s has another history, with commit_index=%d and voters=%v", name, other.Point.Index, other.Rank.Voters)
	switch recovery.DecideConflict(own.Rank, other.Rank, n.getComparison(computeMemberID(name)).wasRecovering) {
	case recovery.ActionWait:
	case recovery.ActionStop:
		// A recovery waits for every voter, so the absence of one cannot end the stop. That of any other member could.
		markerName := lossMarkerName
		if n.membership.hasVoter(name) {
			markerName = ""
		}
		n.restartOnBranch(markerName, cause)
	case recovery.ActionStartEpoch:
		if own.LeaderTerm != 0 {
			n.startEpochAfterBranch(own.LeaderTerm)
		}
	case recovery.ActionQuarantineHistory:
		n.scheduleRestart(conflictMarkerName, cause)
	}
}

// describeHistoryConflict returns "" unless a running member has another history.
func (n *Node) describeHistoryConflict() string {
	var names []string
	for _, result := range n.comparisons {
		if result.hasConflict && n.tickCount < result.endTick {
			names = append(names, result.name)
		}
	}
	if slices.Sort(names); names == nil {
		return ""
	}
	return fmt.Sprintf("member=%s conflicts with members=%s", n.env.Self.Name, strings.Join(names, ","))
}

// mergeDeclarations makes the later epochs of other durable before the next record of the log.
func (n *Node) mergeDeclarations(other recovery.DeclarationRecord) {
	if merged, isChanged := n.declarations.Merge(other); isChanged {
		n.declarations, n.writes.pending.declarations, n.writes.pending.needsSync = merged, &merged, true
	}
}
