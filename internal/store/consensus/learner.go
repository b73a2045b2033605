package consensus

import "math"

// learnerState follows the durable log. A learner cannot campaign, so a recovery must be able to ignore its
// log: every committed entry has to be on a majority of the other members (journal/restart-rule.md).
type learnerState struct {
	// membership is the one as of commitIndex. isLearner says that it has voters, and this member is none.
	commitIndex uint64
	membership  *membership
	isLearner   bool
	// maxCountedIndex is the last index that the member acknowledges before it is committed.
	maxCountedIndex uint64
}

// updateLearnerState follows each change of the durable log, before that change is acknowledged.
func (n *Node) updateLearnerState() error {
	learner, commitIndex, lastIndex := &n.learner, n.log.GetHardState().Commit, n.log.GetLastPosition().Index
	if learner.membership == nil || n.log.MayChangeMembership(learner.commitIndex, commitIndex) {
		state, err := n.readAppliedState(commitIndex)
		if err != nil {
			return err
		}
		learner.membership = state.membership
	}
	learner.commitIndex, learner.maxCountedIndex = commitIndex, math.MaxUint64
	if learner.isLearner = len(learner.membership.Members) > 0 && !learner.membership.hasVoter(n.env.Self.Name); learner.isLearner {
		if !learner.membership.isCounted(n.env.Self.Name) {
			learner.maxCountedIndex = 0
		}
		return nil
	}
	if !n.log.MayChangeMembership(commitIndex, lastIndex) {
		return nil
	}
	entry, err := n.log.FindLastConfChange(lastIndex)
	if err != nil {
		return err
	}
	pending, err := decodeMembershipEntry(entry)
	if err == nil && !pending.isCounted(n.env.Self.Name) {
		learner.maxCountedIndex = entry.GetIndex() - 1
	}
	return err
}

// isCounted reports whether a leader that has not applied m may count the member toward a commit. A leaving
// member counts if an odd number of voters remains: each former majority then holds a majority of those.
func (m *membership) isCounted(name string) bool {
	self, _ := m.findMember(name)
	return m.hasVoter(name) || self.IsLeaving && m.countVoters()%2 == 1
}
