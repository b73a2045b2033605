package recovery

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// The members that a starting member knows come from its own disk and its own topology, which can both be from before
// the cluster grew. It therefore waits for the nodes that dial it before it relies on reports or on the operator.
const (
	// minDialWait exceeds the longest delay between two dials of a member.
	minDialWait = 300 * time.Millisecond
	// One or two voters also wait for the other roles, and for a dial that began while the host was down.
	loopbackDialWait = time.Second
	remoteDialWait   = DialTimeout + loopbackDialWait
	// DialTimeout bounds a member's dial to another.
	DialTimeout = 3 * time.Second
)

func (m *Machine) computeDialWait(voterCount int) time.Duration {
	switch {
	case voterCount > MaxMinorityVoterCount:
		return minDialWait
	case m.config.IsOnLoopback:
		return loopbackDialWait
	}
	return remoteDialWait
}

// evaluateReports ends an event.
func (m *Machine) evaluateReports(view *View) Effects {
	switch m.phase {
	case PhaseTrusted:
	case PhaseCheckingEvidence:
		m.checkEvidence(view)
	case PhaseUntrusted, PhaseBelowFloor:
		m.evaluateRound(m.collectRound(view))
	}
	return m.takeEffects()
}

func (m *Machine) checkEvidence(view *View) {
	ownName, ownNumber := m.config.Name, m.getOwnGeneration().Number
	for name, answer := range m.reports {
		if latest := answer.Generations[ownName].Number; latest > ownNumber {
			m.effects.RestartCause = fmt.Sprintf(
				"its data directory is of generation=%d, but member=%s has seen it recover in generation=%d", ownNumber, name,
				latest)
			return
		}
	}
	reports := maps.Clone(m.reports)
	reports[ownName] = Report{LogStatus: LogStatus{Last: view.Last, Members: view.StoredMembers}}
	otherNames := m.listOthers(summarizeReports(reports).members.Voters)
	isSoleVoter, requiredCount := len(otherNames) == 0, (len(otherNames)+1)/2
	knowingNames := slices.DeleteFunc(otherNames, func(name string) bool { return !reports[name].KnowsGenerations })
	// No other member stores a sole voter's generation. A recovery on another host takes at least the dial wait.
	mayHaveMoved := isSoleVoter && (m.downtime < 0 || m.downtime >= m.computeDialWait(1))
	switch {
	case mayHaveMoved && view.Uptime < loopbackDialWait:
		m.wait = dialerWait
	case isSoleVoter && view.ObservedPosition > view.MaxPosition:
		m.effects.RestartCause = fmt.Sprintf("node=%s has commit_index=%d, which is beyond its log",
			view.ObserverName, view.ObservedPosition)
	case mayHaveMoved && !view.StoredMembers.IsStandalone && !m.isConfirmed:
		m.wait = resumeWait
	case len(knowingNames) < requiredCount:
		m.wait = evidenceWait
	default:
		m.phase, m.wait, m.attempt = PhaseTrusted, Wait{}, attempt{}
	}
}

func (m *Machine) listOthers(names []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == m.config.Name })
}

func (m *Machine) collectRound(view *View) *round {
	reports := map[string]Report{m.config.Name: m.BuildReport(Poll{}, view.LogStatus)}
	for name, answer := range m.reports {
		// The report of a member that has stopped could promise a leader, or a log, that never comes.
		if answer.Poll.Sequence >= m.firstValidSequence && m.confirmsGeneration(answer) && view.Links[name] != LinkClosed {
			answer.IsReplaying = answer.IsReplaying || view.Links[name] != LinkCompared
			reports[name] = answer
		}
	}
	return newRound(m.config.Name, reports, view)
}

func (m *Machine) evaluateRound(r *round) {
	m.wait = r.decide(m.lostNames, m.disk.IsSecondCluster)
	state := m.wait.State
	m.disk.IsRefuted = m.disk.IsRefuted || state.AwaitsAcceptance() && !r.isReplaying
	m.updateRevokedPosition(r)
	switch loss, _ := r.findLoss(); {
	case m.phase == PhaseBelowFloor:
		// The floor follows a member that has lost its uncommitted entries since its last report.
		if state == AwaitsFloor && r.floor.IsBefore(m.floor) {
			m.adoptFloor(r, loss)
		}
	case state != AwaitsFloor && state != AwaitsInit:
	case r.hasWorkingQuorum():
		m.wait = nonceWait
	case r.isReplaying:
		m.wait = Wait{AwaitsReplay, "the members to apply their logs"}
	case r.view.Uptime < m.computeDialWait(r.countVoters()):
		m.wait = dialerWait
	case state == AwaitsInit:
	case loss == lossNone && r.mayPredateGrowth() && !m.isConfirmed:
		m.wait = resumeWait
	case loss == lossNone && r.mayPredateReplicas() && !m.isConfirmed:
		m.wait = newWait(AwaitsReplicas, "half of the replicas, which can reveal an old data directory: start replicas=%s, "+
			"or run `%s` if the members' data directories are their latest",
			strings.Join(r.view.SilentReplicaNames, ","), AwaitsResume.GetCommand())
	default:
		m.adoptFloor(r, loss)
	}
	if m.phase == PhaseBelowFloor && (state == AwaitsFloor || r.hasWorkingQuorum()) {
		m.wait = newWait(AwaitsFloor, "a leader to send the log through term=%d index=%d", m.floor.Term, m.floor.Index)
	}
}

// updateRevokedPosition keeps a revocation in every state until the source can issue watermarks again. An absent report
// does not refute what the member has learned.
func (m *Machine) updateRevokedPosition(r *round) {
	switch state := m.wait.State; {
	case m.phase != PhaseUntrusted || m.disk.IsSecondCluster || r.hasWorkingQuorum():
		m.revokedPosition = 0
	case m.hasStoppedOnBranch || r.hasBranched || state == AwaitsOneHistory:
		m.revokedPosition = freshness.MaxCommitIndex
	case state == AwaitsNewerDirectory && !r.isReplaying:
		m.revokedPosition = max(m.revokedPosition, r.computeRevokedPosition())
	}
}

// adoptFloor enters PhaseBelowFloor, or lowers the floor.
func (m *Machine) adoptFloor(r *round, loss lossKind) {
	if loss != lossNone {
		term := ComputeNextEpochTerm(r.term, r.observedPosition, time.Unix(max(r.wallSeconds, r.view.WallTime.Unix()), 0))
		if loss == lossOfBranch && r.countVoters() == 1 {
			term |= UndeclaredEpochBit
		} else if loss == lossOfBranch {
			term |= UndeclaredQuorumEpochBit
		}
		m.effects.AbstentionTerm = term
		m.effects.Declaration = new(newDeclarationRecord(ComputeEpoch(term), r.listExcludedNames()))
	} else if m.phase == PhaseUntrusted {
		m.effects.AbstentionTerm = r.term
	}
	m.phase, m.floor, m.effects.ClusterID = PhaseBelowFloor, r.floor, r.clusterID
	if r.floor.Index == BootstrapIndex {
		m.disk.HasLostData, m.effects.NeedsSync = false, true
	}
}

// finishRecoveryAtNonce waits until every quorum with this member has another that has stored its generation.
func (m *Machine) finishRecoveryAtNonce(voters []string) {
	otherNames := m.listOthers(voters)
	otherCount := len(otherNames)
	unconfirmedNames := slices.DeleteFunc(otherNames, func(name string) bool {
		return m.confirmsGeneration(m.reports[name])
	})
	if otherCount-len(unconfirmedNames) >= min(len(voters)/2+1, otherCount) {
		m.finishRecovery()
	} else if !m.wait.State.AwaitsAcceptance() {
		m.wait = newWait(AwaitsConnection, "a connection to members=%s", strings.Join(unconfirmedNames, ","))
	}
}

func (m *Machine) finishRecovery() {
	m.phase, m.wait, m.attempt = PhaseTrusted, Wait{AwaitsSync, "its disk to record the recovery"}, attempt{}
	m.effects.NeedsSync = true
}
