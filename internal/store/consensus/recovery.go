package consensus

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

const pollIntervalTicks = 4

// recoveryPhase is how far a member may rely on its disk. model_test.go checks the transitions.
type recoveryPhase uint8

const (
	// phaseTrusted is plain Raft.
	phaseTrusted recoveryPhase = iota
	// phaseUntrusted follows a start without evidence. The member copies the log but takes no part in
	// any quorum. It ends when the member applies its restart nonce, or has every member's report.
	phaseUntrusted
	// phaseBelowFloor follows the reports. The member acknowledges entries, and votes in higher terms
	// for logs that reach the floor. It ends when the member's own log does.
	phaseBelowFloor
)

type recoveryState struct {
	phase       recoveryPhase
	state       recovery.State
	isConfirmed bool
	waitingFor  string
	// floor is the most recent log that any member reported.
	floor raftlog.Position
	// reports holds each other member's last answer to a poll of this process.
	reports map[string]report
	// Only answers to polls from firstValidSequence on count. Those polls were sent after every
	// reporter's current process had been heard, so all reporters were running at one instant before
	// their reports. Otherwise a leader could commit with a forgotten acknowledgement between two
	// reports, and then lose its own copy, or become a learner and no longer report it.
	pollSequence, firstValidSequence uint64
	lostNames                        []string
	evidence                         raftlog.Evidence
	hasQuarantine                    bool
	hasAppliedNonce                  bool
	// hasLostData says that the log is known to lack what this member may have acknowledged (lossMarkerName).
	hasLostData      bool
	isSecondCluster  bool
	isOnBranch       bool
	awaitsAcceptance bool
}

func (n *Node) startRecovery(evidence raftlog.Evidence, hasQuarantine, hasLostData bool) {
	n.recovery = recoveryState{
		phase: phaseUntrusted, waitingFor: "reports from the other members", reports: map[string]report{},
		evidence: evidence, hasQuarantine: hasQuarantine, hasLostData: hasLostData,
	}
	n.startGenerationAfter(n.getOwnGeneration())
	if n.writes.last.Index > 0 || evidence.LogChecksum != 0 {
		n.env.Logger.Warn("no evidence that the raft log is current; recovering from the other members",
			"last_index", n.writes.last.Index, "is_rolled_back", evidence.LogChecksum != 0)
	}
}

func (n *Node) finishRecovery() {
	n.recovery = recoveryState{waitingFor: "its disk to record the recovery"}
	n.env.Revocations.RevokedPosition.Store(0)
	n.writes.pending.needsSync = true // The next record writes the evidence.
	n.env.Logger.Info("raft member has recovered", "last_index", n.writes.last.Index)
}

func (n *Node) finishRecoveryAtNonce() {
	if n.recovery.phase != phaseUntrusted || !n.recovery.hasAppliedNonce || n.describeHistoryConflict() != "" {
		return
	}
	if names := n.listUnconfirmedVoters(); names != nil {
		n.recovery.waitingFor = "a connection to members=" + strings.Join(names, ",")
	} else {
		n.finishRecovery()
	}
}

// finishRecoveryAtFloor runs after processReady, so that the record that first gets evidence also
// holds the abstention.
func (n *Node) finishRecoveryAtFloor() {
	if n.recovery.phase == phaseBelowFloor && !n.log.GetLastPosition().IsBefore(n.recovery.floor) {
		n.finishRecovery()
		if n.raft.BasicStatus().Lead == raft.None {
			n.scheduleFirstCampaign()
		}
	}
}

// restrictIncoming reports whether raft may receive message, which it can modify.
func (n *Node) restrictIncoming(message *raftpb.Message) bool {
	if n.recovery.phase == phaseTrusted {
		return !n.detectRollback(message)
	}
	switch message.GetType() {
	case raftpb.MsgHeartbeat:
		// The commit index relies on acknowledgements that this member may have forgotten. Limiting it to
		// the last index is not enough: an old log can hold other entries there. Without the context, the
		// answer confirms no read.
		message.Commit, message.Context = nil, nil
	case raftpb.MsgPreVote, raftpb.MsgVote:
		candidateLast := raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		return n.recovery.phase == phaseBelowFloor && !candidateLast.IsBefore(n.recovery.floor)
	case raftpb.MsgTimeoutNow:
		return false
	}
	return true
}

// attachCommitTerm uses a field that raft leaves empty in a heartbeat.
func (n *Node) attachCommitTerm(heartbeat *raftpb.Message) {
	if term, err := n.log.Term(heartbeat.GetCommit()); err == nil {
		heartbeat.LogTerm = &term
	}
}

// detectRollback finds evidence that was out of date, as when the member has run on another host meanwhile.
// A heartbeat commits only what the member has acknowledged.
func (n *Node) detectRollback(message *raftpb.Message) bool {
	if message.GetType() != raftpb.MsgHeartbeat || message.GetTerm() < n.raft.BasicStatus().GetTerm() {
		return false
	}
	term, err := n.log.Term(message.GetCommit())
	if message.GetCommit() <= n.writes.last.Index && (err != nil || message.GetLogTerm() == 0 || term == message.GetLogTerm()) {
		return false
	}
	n.requireRestart(lossMarkerName, "its log lacks the entry at index=%d, which it has acknowledged", message.GetCommit())
	return true
}

// restrictOutgoing keeps an untrusted member, and one that is or becomes a learner, out of commit quorums.
func (n *Node) restrictOutgoing(message *raftpb.Message) {
	maxIndex := n.writes.hardState.Commit
	if n.recovery.phase != phaseUntrusted {
		maxIndex = max(maxIndex, n.learner.maxCountedIndex)
	}
	if message.GetType() == raftpb.MsgAppResp && !message.GetReject() && message.GetIndex() > maxIndex {
		message.Index = new(maxIndex)
	}
}

// answerVoteRequest copies the candidate's incarnation from the request to the response, in the Vote
// field, which raft does not use between members. A candidate that was rolled back can campaign in
// the same term again, and must not count the votes for its earlier process.
func (n *Node) answerVoteRequest(request *raftpb.Message) {
	n.stepRaft(request)
	n.processReady()
	for _, response := range n.writes.pending.messages {
		if response.GetType() == raftpb.MsgVoteResp && response.GetTo() == request.GetFrom() && response.Vote == nil {
			response.Vote = new(request.GetVote())
			if !response.GetReject() {
				n.trustCandidate(request)
			}
		}
	}
}

func (n *Node) tickRecovery() {
	if n.recovery.phase == phaseTrusted || n.tickCount%pollIntervalTicks != 0 {
		return
	}
	n.recovery.pollSequence++
	n.transport.broadcastPoll(poll{
		Incarnation: n.incarnation, Sequence: n.recovery.pollSequence, Generation: n.getOwnGeneration().Number, ObservedPosition: n.getObservations().position,
	})
	n.evaluateReports()
}

// answerPoll reports this member's state once that is durable. It includes the entries that a leader
// has sent but not yet synced, because the recovering member may have acknowledged them.
func (n *Node) answerPoll(name string, request poll) {
	peer := computeMemberID(name)
	if !request.HasEvidence {
		n.recordGeneration(name, generation{Number: request.Generation, Incarnation: request.Incarnation})
		n.proposeRestartNonce(peer, request.Incarnation)
	}
	if n.writes.isBusy && len(n.writes.pending.callbacks) >= eventQueueLength {
		return
	}
	n.processReady()
	answer := n.buildReport(request.ObservedPosition)
	answer.Poll, answer.Incarnation = request, n.incarnation
	n.writes.pending.callbacks = append(n.writes.pending.callbacks, func() { n.transport.sendJSON(peer, kindReport, answer) })
}

func (n *Node) buildReport(observedPosition freshness.CommitIndex) report {
	maxPosition := freshness.MaxCommitIndex
	if observedPosition > n.applier.machine.BoundCommitIndex(nil) {
		maxPosition = n.boundCommitIndex()
	}
	// A leader steps down only when it applies its demotion, and can commit its log until then.
	isLeader := n.raft.BasicStatus().RaftState == raft.StateLeader
	return report{
		ClusterID: n.env.Endpoint.GetClusterID(), Term: n.writes.hardState.Term, Last: n.writes.last,
		Generations: n.generations, KnowsGenerations: n.recovery.phase != phaseUntrusted, IsReplaying: n.isReplaying(),
		HistoryConflict: n.describeHistoryConflict(),
		Applied:         newEpochIndex(n.applier.getPosition()), HasQuarantine: n.recovery.hasQuarantine, HasLostData: n.recovery.hasLostData, MaxPosition: maxPosition,
		ObservedPosition: n.getObservations().position, EvidenceHasBranched: n.recovery.evidence.HasBranched,
		EvidenceClusterHash: n.recovery.evidence.ClusterHash, EvidenceCommit: epochIndex{Epoch: n.recovery.evidence.Epoch, Index: n.recovery.evidence.CommitIndex},
		IsCounted:          n.recovery.phase == phaseTrusted && n.evidenceCheck == nil && n.learner.maxCountedIndex == math.MaxUint64,
		IsLeader:           isLeader,
		MembershipSequence: n.membership.Sequence, Voters: n.membership.listNames(false), Learners: n.membership.listNames(true),
		SourceNames: listSourceNames(n.env.Topology.Load()), IsLearner: n.learner.isLearner && !isLeader,
		ClusterDialerNames: n.listClusterDialerNames(), IsStandalone: n.membership.IsStandalone, IsConfirmed: n.recovery.isConfirmed,
	}
}

func (n *Node) isReplaying() bool { return n.applier.getPosition().Index < n.startCommitIndex }

func (n *Node) receiveReport(name string, answer report) {
	if n.evidenceCheck != nil && answer.Poll.Incarnation == n.incarnation {
		n.checkEvidence(name, answer)
	}
	if n.recovery.phase != phaseTrusted && answer.Poll.Incarnation == n.incarnation {
		if previous, isKnown := n.recovery.reports[name]; !isKnown || previous.Incarnation != answer.Incarnation || previous.IsLearner != answer.IsLearner {
			n.recovery.firstValidSequence = n.recovery.pollSequence + 1
		}
		n.recovery.reports[name] = answer
		n.mergeGenerations(answer.Generations)
		n.evaluateReports()
	}
}

func (n *Node) evaluateReports() recoveryDecision {
	n.processReady()
	validReports := map[string]report{n.env.Self.Name: n.buildReport(n.getObservations().position)}
	for name, answer := range n.recovery.reports {
		// The report of a member that has stopped could promise a leader, or a log, that never comes.
		if answer.Poll.Sequence >= n.recovery.firstValidSequence && n.confirmsGeneration(answer) && n.transport.isCurrent(answer.lane) {
			answer.IsReplaying = answer.IsReplaying || !n.sharesHistory(computeMemberID(name), answer.Incarnation)
			validReports[name] = answer
		}
	}
	decision := decideRecovery(recoveryInput{
		ownName: n.env.Self.Name, reports: validReports, lostNames: n.recovery.lostNames, observedNames: n.listObservedNames(), observations: n.getObservations(),
		conflict: n.describeConflict(n.getObservations()), isSecondCluster: n.recovery.isSecondCluster,
	})
	n.recovery.waitingFor, n.recovery.awaitsAcceptance = decision.waitingFor, decision.awaitsAcceptance
	n.recovery.isOnBranch = n.recovery.isOnBranch || decision.awaitsAcceptance && !decision.isReplaying
	n.env.Revocations.RevokedPosition.Store(uint64(n.computeRevokedPosition(&decision, validReports)))
	n.recovery.state = ""
	switch {
	case n.recovery.phase == phaseBelowFloor:
		// The floor follows a member that has lost its uncommitted entries since its last report.
		if decision.hasFloor && decision.floor.IsBefore(n.recovery.floor) {
			n.adoptFloor(decision)
		}
	case !decision.shouldBootstrap && (!decision.hasFloor || decision.hasWorkingQuorum):
	case decision.isReplaying:
		n.recovery.waitingFor = "the members to apply their logs"
	case n.isWaitingForDialers(decision.voterCount):
		n.recovery.waitingFor = "any other members to connect"
	case decision.shouldBootstrap:
		n.recovery.state, n.recovery.waitingFor = recovery.AwaitsInit, waitingForInit
	case decision.needsConfirmation && !n.recovery.isConfirmed:
		n.recovery.state, n.recovery.waitingFor = recovery.AwaitsResume, waitingForResume
	default:
		n.adoptFloor(decision)
	}
	if n.recovery.phase == phaseBelowFloor && (decision.hasFloor || decision.hasWorkingQuorum) {
		n.recovery.waitingFor = fmt.Sprintf("a leader to send the log through term=%d index=%d", n.recovery.floor.Term, n.recovery.floor.Index)
	}
	return decision
}

// adoptFloor enters phaseBelowFloor, or lowers the floor.
func (n *Node) adoptFloor(decision recoveryDecision) {
	// The evidence belongs to a member of one cluster before that member acknowledges anything.
	if err := n.adoptClusterID(&membership{ClusterID: decision.clusterID}); err != nil {
		n.stop(err)
		return
	}
	if decision.acceptsLoss {
		term := n.computeNextEpochTerm(decision.term, decision.observedPosition)
		if !decision.isDeclared && decision.voterCount == 1 {
			term |= undeclaredEpochBit
		} else if !decision.isDeclared {
			term |= undeclaredQuorumEpochBit
		}
		n.env.Logger.Warn("accepting a possible loss; commit indexes will jump, and the other roles will reset", "epoch", computeEpoch(term))
		n.mergeDeclarations(newDeclarationRecord(computeEpoch(term), decision.excludedNames))
		n.broadcastHistoryQuery()
		n.abstainThrough(term)
	} else if n.recovery.phase == phaseUntrusted {
		n.abstainThrough(decision.term)
	}
	n.recovery.phase, n.recovery.floor = phaseBelowFloor, decision.floor
	if decision.floor.Index == bootstrapIndex {
		n.recovery.hasLostData, n.writes.pending.needsSync = false, true
	}
}

// abstainThrough moves raft to term and spends the vote of that term, by a vote request from no
// member that raft cannot refuse.
func (n *Node) abstainThrough(term uint64) {
	_ = n.raft.ForgetLeader()
	n.stepRaft(&raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: new(uint64(abstentionID)), Term: &term,
		LogTerm: new(uint64(math.MaxUint64)), Index: new(uint64(math.MaxUint64)),
	})
}

// DeclareLost is the operator's statement that the named member's data is gone for good, so that this
// member stops waiting for its report. With this member's own name, it accepts a loss that the reports
// show (Status.AwaitsAcceptance). Either can lose acknowledged writes, so a recovery that depends on it starts
// an epoch. It has no effect on a member that is not recovering, and it lasts until the recovery ends.
func (n *Node) DeclareLost(name string) error {
	return n.callLoop(func() error {
		knownNames := slices.Concat(n.membership.listAllNames(), listSourceNames(n.env.Topology.Load()), n.listObservedNames())
		for _, answer := range n.recovery.reports {
			knownNames = slices.Concat(knownNames, answer.Voters, answer.Learners)
		}
		if !slices.Contains(knownNames, name) {
			slices.Sort(knownNames)
			return fmt.Errorf("member=%q is unknown, expected one of %v", name, slices.Compact(knownNames))
		}
		if n.recovery.phase != phaseTrusted && !slices.Contains(n.recovery.lostNames, name) {
			n.env.Logger.Warn("the operator declared a member's data lost", "member", name)
			n.recovery.lostNames = append(n.recovery.lostNames, name)
			n.evaluateReports()
		}
		return nil
	})
}

const (
	waitingForInit   = "`freshpath source init`: every member is empty; run it only to start a new cluster"
	waitingForResume = "`freshpath source resume`: run it if this data directory is the member's latest, and no older copy"
)

// Initialize starts a new cluster, if the member is in recovery.AwaitsInit. data is that of its first Entry.
func (n *Node) Initialize(isStandalone bool, data []byte) error {
	return n.callLoop(func() error {
		var decision recoveryDecision
		if n.recovery.phase == phaseUntrusted {
			decision = n.evaluateReports()
		}
		if n.recovery.state != recovery.AwaitsInit {
			return ErrNotAwaited
		}
		if isStandalone && decision.voterCount > maxMinorityVoterCount {
			return fmt.Errorf("a standalone source has 1 or 2 members, but the topology has member_count=%d", decision.voterCount)
		}
		n.recovery.isConfirmed = true
		n.bootstrapCluster(decision.clusterID, isStandalone, data)
		n.evaluateReports()
		return nil
	})
}

// Resume is the operator's statement that the data directory is current, if the member is in recovery.AwaitsResume.
func (n *Node) Resume() error {
	return n.callLoop(func() error {
		if n.recovery.state != recovery.AwaitsResume {
			return ErrNotAwaited
		}
		if n.recovery.isConfirmed = true; n.evidenceCheck == nil {
			n.evaluateReports()
		}
		return nil
	})
}
