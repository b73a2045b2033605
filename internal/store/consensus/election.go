package consensus

import (
	"math/rand/v2"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// Raft's own election timer is random over a whole timeout, so only a leader ticks raft, and the
// other members follow these timers (journal/leader-election.md). One tick is 25 ms.
const (
	// leaseTicks without a message from the leader let a member vote for another.
	leaseTicks = 14
	// The first member in name order campaigns after electionTicks of silence, or disconnectTicks after
	// the leader's connection closed. Each further member waits staggerTicks longer.
	electionTicks   = 17
	disconnectTicks = 2
	staggerTicks    = 5
	// retryTicks, and up to as many again, separate pre-votes.
	retryTicks = 10
	// voteTicks is the time that an election gets. It doubles with each one that finds no leader.
	voteTicks       = 16
	maxVoteDoubling = 3
	// After maxYieldingCampaigns without a leader, a pre-candidate no longer yields to a later name. Pre-votes that
	// are slower than the next campaign of another member would make every one yield.
	maxYieldingCampaigns = 2
)

type electionState struct {
	// formerLeader does not count in the order of candidates.
	formerLeader uint64
	// leaseEndTick is when the member forgets its leader, and campaignTick when it starts a pre-vote.
	leaseEndTick, campaignTick int
	// lastCampaignTick is when its last pre-vote started; hasYielded says that it has given that up.
	lastCampaignTick int
	hasYielded       bool
	// campaignCount is the number of its pre-votes since it last heard a leader.
	campaignCount int
	// votedTerm is the last term in which the member voted, and failedCount the number of such terms
	// since it last heard a leader.
	votedTerm   uint64
	failedCount int
	// commitHint is the last entry that a pre-vote response has reported as committed.
	commitHint raftlog.Position
}

// computeStaggerTicks returns the delay of this member after the first candidate. One that is behind follows all others.
func (n *Node) computeStaggerTicks() int {
	ticks := 0
	if n.IsBehind() {
		ticks = staggerTicks * n.membership.countVoters()
	}
	for _, other := range n.membership.Members {
		if !other.IsLearner && other.Name < n.env.Self.Name && other.id != n.election.formerLeader {
			ticks += staggerTicks
		}
	}
	return ticks
}

func (n *Node) scheduleFirstCampaign() {
	n.election.campaignTick = n.tickCount
	if n.membership.countVoters() > 1 {
		n.election.campaignTick += staggerTicks + n.computeStaggerTicks()
	}
}

// extendLease restarts the timers after a sign of life from leader, which can be this member.
func (n *Node) extendLease(leader uint64) {
	n.election.formerLeader, n.election.failedCount, n.election.campaignCount = leader, 0, 0
	n.election.leaseEndTick = n.tickCount + leaseTicks
	n.election.campaignTick = n.tickCount + electionTicks + n.computeStaggerTicks()
}

func (n *Node) observeLeaderMessage(message *raftpb.Message) {
	if state := n.raft.BasicStatus(); state.Lead == message.GetFrom() && state.GetTerm() == message.GetTerm() {
		n.extendLease(state.Lead)
		if message.GetType() == raftpb.MsgHeartbeat {
			n.lag.leaderCommitIndex = message.GetIndex()
		}
	}
}

// handleDisconnect takes a closed connection as a hint that the leader's process has ended. If the
// hint is wrong, the other members still hold their lease and ignore the pre-vote.
func (n *Node) handleDisconnect(peer uint64) {
	n.getFollower(peer).isTrusted = false
	if n.raft.BasicStatus().Lead == peer {
		_ = n.raft.ForgetLeader()
		n.election.campaignTick = n.tickCount + disconnectTicks + n.computeStaggerTicks()
	}
}

func (n *Node) tickElection() {
	state := n.raft.BasicStatus()
	if state.RaftState == raft.StateCandidate {
		n.waitForElection(state.GetTerm())
	}
	if state.Lead != raft.None && n.tickCount >= n.election.leaseEndTick {
		_ = n.raft.ForgetLeader()
	}
	if n.tickCount >= n.election.campaignTick {
		n.startCampaign()
	}
}

func (n *Node) startCampaign() {
	if n.recovery.GetPhase() != recovery.PhaseTrusted || !n.membership.hasVoter(n.env.Self.Name) {
		return
	}
	n.applyCommitHint()
	n.election.lastCampaignTick, n.election.hasYielded = n.tickCount, false
	n.election.campaignCount++
	n.election.campaignTick = n.tickCount + retryTicks + rand.IntN(retryTicks)
	_ = n.raft.Campaign()
}

// attachCommitHint uses two fields that raft leaves empty in a pre-vote response.
func (n *Node) attachCommitHint(response *raftpb.Message) {
	if term, err := n.log.Term(n.learner.commitIndex); err == nil {
		response.Index, response.LogTerm = new(n.learner.commitIndex), &term
	}
}

// applyCommitHint advances the commit index if the log holds that entry. A candidate that does not know that
// a removal is committed could otherwise wait forever for the vote of a leaving member with a longer log.
func (n *Node) applyCommitHint() {
	if state, hint := n.raft.BasicStatus(), n.election.commitHint; hint.Index > state.GetCommit() {
		n.stepRaft(&raftpb.Message{
			Type: raftpb.MsgApp.Enum(), From: new(uint64(abstentionID)), Term: new(state.GetTerm()),
			LogTerm: &hint.Term, Index: &hint.Index, Commit: &hint.Index,
		})
		_ = n.raft.ForgetLeader()
	}
}

// waitForElection postpones the next campaign while the election of term is under way.
func (n *Node) waitForElection(term uint64) {
	if term > n.election.votedTerm {
		ticks := voteTicks << min(n.election.failedCount, maxVoteDoubling)
		n.election.campaignTick = n.tickCount + ticks + rand.IntN(ticks/2)
		n.election.votedTerm = term
		n.election.failedCount++
	}
}

func (n *Node) observeOwnVote(response *raftpb.Message) {
	if response.GetType() == raftpb.MsgVoteResp && !response.GetReject() && response.GetTo() != abstentionID {
		n.waitForElection(response.GetTerm())
	}
}

// admitPreVoteMessage breaks ties between pre-candidates, so that only one starts a real election:
// the one with the more recent log, and then the first in name order.
func (n *Node) admitPreVoteMessage(message *raftpb.Message) bool {
	if message.GetType() == raftpb.MsgPreVoteResp {
		if message.GetIndex() > n.election.commitHint.Index {
			n.election.commitHint = raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
		}
		return message.GetReject() || !n.election.hasYielded
	}
	state := n.raft.BasicStatus()
	if state.Lead != raft.None || message.GetTerm() <= state.GetTerm() {
		return true
	}
	candidateLast := raftlog.Position{Term: message.GetLogTerm(), Index: message.GetIndex()}
	hasPriority := state.RaftState == raft.StatePreCandidate && !n.election.hasYielded && candidateLast == n.writes.last && n.env.Self.Name < n.findMemberName(message.GetFrom())
	switch {
	case candidateLast.IsBefore(n.writes.last):
		if state.RaftState == raft.StateFollower && n.election.failedCount == 0 {
			n.startCampaign()
		}
	case hasPriority && n.tickCount-n.election.lastCampaignTick < staggerTicks:
		return false
	case hasPriority && n.election.campaignCount > maxYieldingCampaigns:
	default:
		n.election.hasYielded = true
		n.election.campaignTick = max(n.election.campaignTick, n.tickCount+retryTicks-2)
	}
	return true
}
