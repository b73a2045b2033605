package consensus

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// runLoop owns raft. It never waits for the network, an fsync or the state machine.
func (n *Node) runLoop() {
	defer close(n.loopEnded)
	defer n.transport.flushFrames()
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case storageFailure:
			n.stop(cause.err)
		default:
			panic(cause)
		}
	}()
	ticks := newTickTimer(n.env.Self.Name)
	defer ticks.timer.Stop()
	n.handleTick()
	for n.lifetime.Err() == nil {
		n.processPendingWork()
		ticks.scheduleWakeup(n.isSteady())
		select {
		case event := <-n.events:
			ticks.runDueTicks(n.handleTick)
			event()
			for count := len(n.events); count > 0 && n.lifetime.Err() == nil; count-- {
				(<-n.events)()
			}
		case <-ticks.timer.C:
			ticks.runDueTicks(n.handleTick)
		case <-n.delaySampler.getExpiries():
			n.takeDelaySample()
		case <-n.lifetime.Done():
		}
	}
}

// processPendingWork does all the work that the last events have made possible.
func (n *Node) processPendingWork() {
	for hasStepped := true; hasStepped; {
		n.processReady()
		n.recordRecoveryProgress()
		hasStepped = n.submitWrite()
	}
	n.updateJoining()
	n.publishStatus()
	n.submitApply()
	n.transport.flushFrames()
}

func (n *Node) handleTick() {
	n.transport.updatePeers(n.env.Topology.Load(), n.membership)
	n.tickRecovery()
	n.tickLag()
	if n.CountClients != nil && n.tickCount%membershipIntervalTicks == 0 {
		n.clientCount = n.CountClients()
	}
	if n.raft.BasicStatus().RaftState == raft.StateLeader {
		n.tickLeader()
	} else {
		n.tickElection()
	}
	n.tickDelaySampler()
	n.tickBranchCheck()
	n.tickPendingRestart()
	if n.tickCount >= n.historyQueryTick {
		n.historyQueryTick = n.tickCount + historyTipTicks
		n.broadcastHistoryQuery()
	}
	n.expireReads()
	n.snapshots.cancelObsolete()
	n.tickShortage()
	n.tickTruncation()
	n.tickCommitRecord()
	n.tickCount++
}

func (n *Node) processReady() {
	for n.raft.HasReady() {
		ready := n.raft.Ready()
		if ready.SoftState != nil && ready.RaftState == raft.StateLeader {
			n.attachKeptIndex(ready.Entries)
		}
		if ready.Snapshot != nil {
			n.appendTimes.recordAppend(nil, n.env.Clock.Now())
			n.adoptSnapshot(ready.Snapshot)
		}
		for _, message := range ready.Messages {
			switch message.GetType() {
			case raftpb.MsgStorageAppend:
				if len(message.Entries) > 0 {
					n.appendTimes.recordAppend(message.Entries, n.env.Clock.Now())
					n.updateDeferral(message.Entries)
				}
				n.queueAppend(message)
			case raftpb.MsgStorageApply:
				n.queueApply(message)
			case raftpb.MsgVote:
				// The restart rule needs a candidate to remember every term in which it has collected a vote.
				message.Vote = &n.incarnation
				n.writes.pending.messages = append(n.writes.pending.messages, message)
			case raftpb.MsgSnap:
				n.snapshots.startSending(message)
			default:
				n.sendMessage(message)
			}
		}
		for _, state := range ready.ReadStates {
			n.completeRead(state)
		}
	}
	n.leadership.expectsProposal = false
}

// stepRaft ignores the error, which only says that raft has dropped the message.
func (n *Node) stepRaft(message *raftpb.Message) { _ = n.raft.Step(message) }

func (n *Node) sendMessage(message *raftpb.Message) {
	if message.GetType() == raftpb.MsgApp && !n.admitAppend(message) ||
		message.GetType() == raftpb.MsgHeartbeat && !n.admitHeartbeat(message) {
		return
	}
	if n.restrictOutgoing(message); message.GetType() == raftpb.MsgAppResp && n.isRepeatedAcknowledgement(message) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgApp:
		n.attachDeferralMark(message)
	case raftpb.MsgPreVoteResp:
		n.attachCommitHint(message)
	case raftpb.MsgVoteResp:
		n.observeOwnVote(message)
	case raftpb.MsgHeartbeat:
		n.attachCommitTerm(message)
		n.attachCommitIndex(message)
	case raftpb.MsgAppResp:
		n.attachTrust(message)
	case raftpb.MsgHeartbeatResp:
		n.attachTrust(message)
		n.attachLoad(message)
	case raftpb.MsgReadIndex:
		n.attachReadTerm(message)
	case raftpb.MsgReadIndexResp:
		n.leadership.unconfirmedReadCount = 0
	}
	if !n.transport.sendRaftMessage(message) && message.GetType() == raftpb.MsgApp {
		n.raft.ReportUnreachable(message.GetTo())
	}
}

func (n *Node) receiveMessage(id, incarnation uint64, message *raftpb.Message) {
	if n.recovery.GetPhase() == recovery.PhaseCheckingEvidence || n.pendingRestart != nil ||
		!n.admitMessage(id, incarnation, message) || !n.restrictIncoming(message) {
		return
	}
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgPreVoteResp:
		if !n.admitPreVoteMessage(message) {
			return
		}
	case raftpb.MsgVote:
		n.answerVoteRequest(message)
		return
	case raftpb.MsgVoteResp:
		if message.GetVote() != n.incarnation {
			return
		}
	case raftpb.MsgReadIndex:
		if n.admitRead() != nil {
			return
		}
		if n.answerConfirmedRead(id, message) {
			n.leadership.unconfirmedReadCount--
			return
		}
	case raftpb.MsgAppResp:
		n.detectForgottenEntries(message)
	}
	n.observeDeferralMessage(message)
	commitIndex := n.raft.BasicStatus().GetCommit()
	n.stepRaft(message)
	if message.GetType() == raftpb.MsgAppResp && n.OnCommit != nil && n.raft.BasicStatus().GetCommit() > commitIndex {
		n.leadership.expectsProposal = n.OnCommit()
		n.writes.deferral.awaitsProposal = n.leadership.expectsProposal
	}
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		n.observeLeaderMessage(message)
	case raftpb.MsgAppResp, raftpb.MsgHeartbeatResp:
		n.observeFollowerMessage(message)
	}
}

// publishedState is what the published Status was built from.
type publishedState struct {
	term, leader uint64
	isLeader     bool
	wait         recovery.Wait
	membership   *membership
}

func (n *Node) publishStatus() {
	raftState := n.raft.BasicStatus()
	previous := n.publishedState
	state := publishedState{
		term: raftState.GetTerm(), leader: raftState.Lead, wait: n.recovery.GetWait(), membership: n.membership,
		isLeader: raftState.RaftState == raft.StateLeader && raftState.LeadTransferee == raft.None,
	}
	if state == previous {
		return
	}
	n.publishedState = state
	status := Status{
		Term: state.term, Leader: n.findMemberName(state.leader), IsLeader: state.isLeader,
		RecoveryState: state.wait.State, WaitingFor: state.wait.Description, IsStandalone: n.membership.IsStandalone,
		Voters: n.membership.listNames(false), Learners: n.membership.listNames(true),
	}
	if state.term != previous.term || state.leader != previous.leader {
		n.failReads()
		if state.leader != raft.None {
			n.env.Logger.Info("raft leader is known", "leader", status.Leader, "term", status.Term)
		}
	}
	n.metrics.recordStatus(status)
	n.status.Store(status)
}

// findMemberName returns "" for an unknown id.
func (n *Node) findMemberName(id uint64) string {
	names := slices.Concat(n.membership.listAllNames(), listSourceNames(n.env.Topology.Load()))
	if i := slices.IndexFunc(names, func(name string) bool { return computeMemberID(name) == id }); i >= 0 {
		return names[i]
	}
	return ""
}
