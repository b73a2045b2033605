package recovery

import (
	"cmp"
	"slices"
)

// HistoryRank is what decides between two members with conflicting histories.
type HistoryRank struct {
	// Epoch is that of the member's committed entries, or of the term in which it leads.
	Epoch     uint64 `json:"epoch"`
	TermEpoch uint64 `json:"term_epoch"`
	// IsEpochUndeclared says that the member's term has UndeclaredEpochBit.
	IsEpochUndeclared bool `json:"is_epoch_undeclared,omitempty"`
	// IsQuorumEpochUndeclared says that the member's term has UndeclaredQuorumEpochBit.
	IsQuorumEpochUndeclared bool `json:"is_quorum_epoch_undeclared,omitempty"`
	// IsRecovering says that the member takes part in no quorum.
	IsRecovering bool `json:"is_recovering"`
	// IsRefuted says that the member has stopped on a branch, or has waited for a newer data directory.
	IsRefuted          bool                `json:"is_refuted"`
	IsSoleVoter        bool                `json:"is_sole_voter"`
	MembershipSequence uint64              `json:"membership_sequence"`
	Voters             []string            `json:"voters"`
	Committed          CommittedMembership `json:"committed,omitzero"`

	// IsOmitted is the result of the receiver's DeclarationRecord.OmitsMember.
	IsOmitted bool `json:"-"`
}

// CommittedMembership describes a membership that was committed no later than in HistoryRank.Epoch.
type CommittedMembership struct {
	Sequence uint64 `json:"sequence"`
	// Hashes are those of the membership and of its ancestors, the latest first.
	Hashes []uint32 `json:"hashes"`
	// It includes every change that its history has from before AppliedEpoch.
	AppliedEpoch uint64 `json:"applied_epoch"`
}

// lacksMembership reports whether other is known to be neither m nor one of its ancestors.
func (m CommittedMembership) lacksMembership(other CommittedMembership) bool {
	if len(m.Hashes) == 0 || len(other.Hashes) == 0 {
		return false
	}
	if m.Sequence < other.Sequence {
		return true
	}
	offset := m.Sequence - other.Sequence
	return offset < uint64(len(m.Hashes)) && m.Hashes[offset] != other.Hashes[0]
}

// predatesGrowth reports whether r is the sole voter of a source that has other voters in the history of other.
func (r HistoryRank) predatesGrowth(other HistoryRank) bool {
	return r.IsSoleVoter && r.MembershipSequence < other.MembershipSequence && !slices.Equal(r.Voters, other.Voters)
}

// lacksLaterVoter reports whether other has a later membership, with a voter that r does not have.
func (r HistoryRank) lacksLaterVoter(other HistoryRank) bool {
	return r.MembershipSequence < other.MembershipSequence && slices.ContainsFunc(other.Voters, func(name string) bool {
		return !slices.Contains(r.Voters, name)
	})
}

// omitsMember reports whether other has joined in a history that r lacks, and no declaration since has known of it.
func (r HistoryRank) omitsMember(other HistoryRank) bool {
	return other.IsOmitted && r.Committed.lacksMembership(other.Committed)
}

func (r HistoryRank) compareEpochs(other HistoryRank) int {
	return cmp.Or(cmp.Compare(r.Epoch, other.Epoch), cmp.Compare(r.TermEpoch, other.TermEpoch))
}

// HasEpochConflict reports whether the later epoch omits the other member, or is an undeclared one without which
// the other history has grown. No operator has accepted the loss of the grown history, which a lineage that
// starts at that epoch cannot contradict.
func HasEpochConflict(a, b HistoryRank) bool {
	if a.compareEpochs(b) < 0 {
		a, b = b, a
	}
	if a.Committed.AppliedEpoch > b.Epoch && a.omitsMember(b) {
		return true
	}
	// This tests a.Epoch, because a member that has only adopted the term can lag behind its history's membership.
	if a.IsQuorumEpochUndeclared && a.Epoch > b.TermEpoch && a.lacksLaterVoter(b) {
		return true
	}
	// Once both have grown, their membership sequences no longer show which growth came first.
	haveBothGrown := len(a.Voters) > 1 && len(b.Voters) > 1 && a.TermEpoch > b.TermEpoch
	return a.compareEpochs(b) > 0 && a.IsEpochUndeclared && (a.predatesGrowth(b) || haveBothGrown)
}

// ConflictAction is what a member does about another history.
type ConflictAction uint8

const (
	// ActionWait keeps the history. A recovery does not end while the conflict lasts.
	ActionWait ConflictAction = iota
	// ActionStop keeps the history, and restarts the member into a recovery.
	ActionStop
	// ActionStartEpoch is for a leader. The other member then quarantines its history, and its subscribers reset.
	ActionStartEpoch
	// ActionQuarantineHistory moves the history to another directory, for the operator.
	ActionQuarantineHistory
)

// DecideConflict is the only rule by which a member gives up committed entries. Both histories hold acknowledged
// writes, so neither their length, nor their terms, nor a leader shows which to keep. One is given up only:
//   - for a later epoch, unless HasEpochConflict or that epoch omits the member;
//   - if it predates a growth, and so is the history of one old disk;
//   - if it waits for a newer data directory, and isRestored: the other member has waited with the same
//     history, so the operator has since given it the directory that it has now.
//
// In any other conflict both members stop, and the operator chooses.
func DecideConflict(own, other HistoryRank, isRestored bool) ConflictAction {
	switch order := own.compareEpochs(other); {
	case HasEpochConflict(own, other), order < 0 && other.omitsMember(own), order > 0 && own.omitsMember(other):
		if !own.IsRecovering {
			return ActionStop
		}
	case order < 0:
		return ActionQuarantineHistory
	case order > 0:
		return ActionWait
	case other.predatesGrowth(own):
		return ActionStartEpoch
	case !own.IsRecovering:
		return ActionStop
	// A subscriber of either history can have refuted the other, so a refuted one replaces none.
	case other.IsRecovering && !other.IsRefuted && (own.predatesGrowth(other) || own.IsRefuted && isRestored):
		return ActionQuarantineHistory
	}
	return ActionWait
}
