package consensus

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// historyRank is what decides between two members with conflicting histories.
type historyRank struct {
	// Epoch is that of the member's committed entries, or of the term in which it leads.
	Epoch     uint64 `json:"epoch"`
	TermEpoch uint64 `json:"term_epoch"`
	// IsEpochUndeclared says that the member's term has undeclaredEpochBit.
	IsEpochUndeclared bool `json:"is_epoch_undeclared,omitempty"`
	// IsQuorumEpochUndeclared says that the member's term has undeclaredQuorumEpochBit.
	IsQuorumEpochUndeclared bool `json:"is_quorum_epoch_undeclared,omitempty"`
	// IsRecovering says that the member takes part in no quorum.
	IsRecovering bool `json:"is_recovering"`
	// IsRefuted says that the member has stopped on a branch, or has waited for a newer data directory.
	IsRefuted          bool     `json:"is_refuted"`
	IsSoleVoter        bool     `json:"is_sole_voter"`
	MembershipSequence uint64   `json:"membership_sequence"`
	Voters             []string `json:"voters"`
	// Committed is zero for a member of an earlier release.
	Committed committedMembership `json:"committed,omitzero"`

	// The receiver of a historyTip sets these. isOmitted is the result of declarationRecord.omitsMember.
	name      string
	isOmitted bool
}

// committedMembership describes a membership that was committed no later than in historyRank.Epoch.
type committedMembership struct {
	Sequence uint64 `json:"sequence"`
	// Hashes is the result of membership.listHashes.
	Hashes []uint32 `json:"hashes"`
	// It includes every change that its history has from before AppliedEpoch.
	AppliedEpoch uint64 `json:"applied_epoch"`
}

// lacksMembership reports whether other is known to be neither m nor one of its ancestors.
func (m committedMembership) lacksMembership(other committedMembership) bool {
	if len(m.Hashes) == 0 || len(other.Hashes) == 0 {
		return false
	}
	if m.Sequence < other.Sequence {
		return true
	}
	offset := m.Sequence - other.Sequence
	return offset < uint64(len(m.Hashes)) && m.Hashes[offset] != other.Hashes[0]
}

func (n *Node) buildCommittedMembership() committedMembership {
	members := n.applied.membership
	if n.learner.membership.Sequence > members.Sequence {
		members = n.learner.membership
	}
	return committedMembership{Sequence: members.Sequence, Hashes: members.listHashes(), AppliedEpoch: computeEpoch(n.applied.Term)}
}

func (n *Node) buildHistoryRank(leaderTerm uint64) historyRank {
	rank := historyRank{
		Epoch: max(n.getCommittedEpoch(), computeEpoch(leaderTerm)), TermEpoch: computeEpoch(n.writes.hardState.Term),
		IsRecovering: n.recovery.phase == phaseUntrusted, IsRefuted: n.recovery.isOnBranch, IsEpochUndeclared: n.writes.hardState.Term&undeclaredEpochBit != 0,
		IsSoleVoter: n.isSoleVoter(), MembershipSequence: n.membership.Sequence, Voters: n.membership.listNames(false),
		IsQuorumEpochUndeclared: n.writes.hardState.Term&undeclaredQuorumEpochBit != 0, Committed: n.buildCommittedMembership(),
	}
	// Only the ancestors of the later epoch's membership are compared.
	if rank.Epoch == 0 && rank.TermEpoch == 0 {
		rank.Committed.Hashes = rank.Committed.Hashes[:1]
	}
	return rank
}

// predatesGrowth reports whether r is the sole voter of a source that has since got other voters in the history of other.
func (r historyRank) predatesGrowth(other historyRank) bool {
	return r.IsSoleVoter && r.MembershipSequence < other.MembershipSequence && !slices.Equal(r.Voters, other.Voters)
}

// lacksLaterVoter reports whether other has a later membership, with a voter that r does not have.
func (r historyRank) lacksLaterVoter(other historyRank) bool {
	return r.MembershipSequence < other.MembershipSequence && slices.ContainsFunc(other.Voters, func(name string) bool { return !slices.Contains(r.Voters, name) })
}

// omitsMember reports whether other has joined in a history that r lacks, and no declaration since has known of it.
func (r historyRank) omitsMember(other historyRank) bool {
	return other.isOmitted && r.Committed.lacksMembership(other.Committed)
}

func (r historyRank) compareEpochs(other historyRank) int {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.TermEpoch, other.TermEpoch))
}

// hasEpochConflict reports whether the later epoch omits the other member, or is an undeclared one without which the other history has grown.
// No operator has accepted the loss of the grown history, which a lineage that starts at that epoch cannot contradict.
func hasEpochConflict(a, b historyRank) bool {
	if a.compareEpochs(b) < 0 {
		a, b = b, a
	}
	if a.Committed.AppliedEpoch > b.Epoch && a.omitsMember(b) {
		return true
	}
	// This tests a.Epoch, because a member that has only adopted the term can lag behind the membership of its own history.
	if a.IsQuorumEpochUndeclared && a.Epoch > b.TermEpoch && a.lacksLaterVoter(b) {
		return true
	}
	// Once both have grown, their membership sequences no longer show which growth came first.
	haveBothGrown := len(a.Voters) > 1 && len(b.Voters) > 1 && a.TermEpoch > b.TermEpoch
	return a.compareEpochs(b) > 0 && a.IsEpochUndeclared && (a.predatesGrowth(b) || haveBothGrown)
}

type conflictAction uint8

const (
	// actionWait keeps the history. A recovery does not end while the conflict lasts.
	actionWait conflictAction = iota
	// actionStop keeps the history, and restarts the member into a recovery.
	actionStop
	// actionStartEpoch is for a leader. The other member then gives way, and its subscribers reset.
	actionStartEpoch
	// actionSetAside moves the history to lostHistoryDirectoryName.
	actionSetAside
)

// decideConflict is the only rule by which a member gives up committed entries. Both histories hold acknowledged
// writes, so neither their length, nor their terms, nor a leader shows which to keep. One gives way only:
//   - to a later epoch, unless hasEpochConflict or that epoch omits the member;
//   - if it predates a growth, and so is the history of one old disk;
//   - if it waits for a newer data directory, and isRestored: the other member has waited with the same
//     history, so the operator has since given it the directory that it has now.
//
// In any other conflict both members stop, and the operator chooses.
func decideConflict(own, other historyRank, isRestored bool) conflictAction {
	switch order := own.compareEpochs(other); {
	case hasEpochConflict(own, other), order < 0 && other.omitsMember(own), order > 0 && own.omitsMember(other):
		if !own.IsRecovering {
			return actionStop
		}
	case order < 0:
		return actionSetAside
	case order > 0:
		return actionWait
	case other.predatesGrowth(own):
		return actionStartEpoch
	case !own.IsRecovering:
		return actionStop
	// A subscriber of either history can have refuted the other, so a refuted one replaces none.
	case other.IsRecovering && !other.IsRefuted && (own.predatesGrowth(other) || own.IsRefuted && isRestored):
		return actionSetAside
	}
	return actionWait
}

func (n *Node) handleConflict(name string, own, other historyTip) {
	cause := fmt.Sprintf("member=%s has another history, with commit_index=%d and voters=%v", name, other.Point.Index, other.Rank.Voters)
	switch decideConflict(own.Rank, other.Rank, n.getComparison(computeMemberID(name)).wasRecovering) {
	case actionWait:
	case actionStop:
		// A recovery waits for every voter, so the absence of one cannot end the stop. That of any other member could.
		markerName := lossMarkerName
		if n.membership.hasVoter(name) {
			markerName = ""
		}
		n.restartOnBranch(markerName, cause)
	case actionStartEpoch:
		if own.LeaderTerm != 0 {
			n.startEpochAfterBranch(own.LeaderTerm)
		}
	case actionSetAside:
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
