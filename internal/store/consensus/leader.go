package consensus

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

const (
	// responsiveTicks is how long a member counts as responsive after its last message.
	responsiveTicks         = 40
	nonceRetryTicks         = 40
	membershipIntervalTicks = 10
	// A member that has failed to take over is not tried again for transferRetryTicks, which double with each failure.
	transferRetryTicks  = 200
	maxTransferDoubling = 6
	// maxHandOverDuration is the time after which raft gives up a transfer of the leadership.
	maxHandOverDuration = checkQuorumTicks * tickInterval
)

var trustedMark uint64 = 1

// leadershipState is what a leader tracks during one term.
type leadershipState struct {
	term                 uint64
	startTick            int
	unconfirmedReadCount int
	followers            map[uint64]*followerState
	// topologyIndex is the commit index at the first membership check with topologyVersion, or zero before any.
	topologyVersion, topologyIndex uint64
	// membershipIndex is that of the last membership entry that this leader proposed.
	membershipIndex uint64
	// slowScore rises with the scheduling delay, and handicapScore with the lag or a lack of clients.
	slowScore, handicapScore int
	// missingClientCheckCount is the number of consecutive membership checks at which a successor had more clients.
	missingClientCheckCount int
	// expectsProposal is the result of OnCommit, until the messages of that commit are handled.
	expectsProposal bool
}

type followerState struct {
	// The member is responsive before responsiveEndTick.
	responsiveEndTick int
	// isTrusted says that its last message came from a process that has recovered and is still connected.
	isTrusted bool
	// matchMeter times its acknowledgements.
	matchMeter lagMeter
	// transferCount transfers to it have started in this term. The last one has a backoff until transferRetryTick.
	transferCount, transferRetryTick int
	// nonce was last proposed at nonceIndex and nonceTick.
	nonce, nonceIndex uint64
	nonceTick         int
	// appendTick is when the last append was sent.
	appendTick int
	sentCommit uint64
	// readContext is that of the last heartbeat for a new read index, which replaces the others before heartbeatTick.
	readContext   []byte
	heartbeatTick int
	// The last entries were sent after entriesIndex, and are not repeated before repeatTick, or while awaitsResponse.
	entriesIndex   uint64
	repeatTick     int
	awaitsResponse bool
	// These are from its last heartbeat response.
	schedulingDelay, bulkPause                   time.Duration
	peakLagTicks, clientCount                    int
	hasSchedulingDelay, hasClientCount, isBehind bool
}

func (n *Node) getLeadership() *leadershipState {
	if term := n.raft.BasicStatus().GetTerm(); n.leadership.term != term || n.leadership.followers == nil {
		n.leadership = leadershipState{term: term, startTick: n.tickCount, followers: map[uint64]*followerState{}}
	}
	return &n.leadership
}

func (n *Node) getFollower(id uint64) *followerState {
	followers := n.getLeadership().followers
	if followers[id] == nil {
		followers[id] = &followerState{}
	}
	return followers[id]
}

// attachTrust tells the leader that this member has recovered, in a field that raft leaves empty in a follower's response.
func (n *Node) attachTrust(response *raftpb.Message) {
	if n.recovery.GetPhase().HasEvidence() {
		response.Vote = &trustedMark
	}
}

func (n *Node) observeFollowerMessage(message *raftpb.Message) {
	follower := n.getFollower(message.GetFrom())
	if message.GetType() == raftpb.MsgAppResp && follower.isResponseToLastEntries(message) {
		follower.awaitsResponse = false
	}
	follower.responsiveEndTick, follower.isTrusted = n.tickCount+responsiveTicks, message.GetVote() == trustedMark
	if message.GetType() == raftpb.MsgHeartbeatResp {
		follower.recordLoad(message)
	}
}

// isResponseToLastEntries excludes the responses to earlier appends. After a gap in its log, a member rejects each
// append that precedes the probe on the connection, which takes many seconds on a slow link.
func (f *followerState) isResponseToLastEntries(response *raftpb.Message) bool {
	return response.GetIndex() == f.entriesIndex || !response.GetReject() && response.GetIndex() > f.entriesIndex
}

// admitAppend withholds an append without entries if a proposal follows at once, or if it has no new commit index and
// the member has had an append in this tick or the last. Reads after their own writes wait for that index
// (journal/write-flow-control.md).
func (n *Node) admitAppend(message *raftpb.Message) bool {
	follower := n.getFollower(message.GetTo())
	isRepeated := message.GetIndex() > message.GetCommit() && message.GetCommit() == follower.sentCommit &&
		n.tickCount <= follower.appendTick+1
	if len(message.GetEntries()) == 0 && (isRepeated || n.leadership.expectsProposal) {
		return n.getProgress(message.GetTo()).State != tracker.StateReplicate
	}
	follower.appendTick, follower.sentCommit = n.tickCount, message.GetCommit()
	n.stripRepeatedProbe(message, follower)
	return true
}

// admitHeartbeat withholds a periodic heartbeat while read indexes cause one in each period.
func (n *Node) admitHeartbeat(message *raftpb.Message) bool {
	follower := n.getFollower(message.GetTo())
	if len(message.GetContext()) == 0 || bytes.Equal(message.GetContext(), follower.readContext) {
		return n.tickCount >= follower.heartbeatTick
	}
	follower.readContext, follower.heartbeatTick = message.GetContext(), n.tickCount+heartbeatTicks+1
	return true
}

// stripRepeatedProbe removes the entries that raft repeats for each heartbeat response until a probe is
// answered. On a slow link the copies would delay that answer, and an empty probe gets the same one.
func (n *Node) stripRepeatedProbe(message *raftpb.Message, follower *followerState) {
	switch {
	case len(message.GetEntries()) == 0:
	case message.GetIndex() == follower.entriesIndex && (n.tickCount < follower.repeatTick || follower.awaitsResponse) &&
		n.getProgress(message.GetTo()).State == tracker.StateProbe:
		message.Entries = nil
	default:
		follower.entriesIndex, follower.repeatTick, follower.awaitsResponse = message.GetIndex(), n.tickCount+responsiveTicks, true
	}
}

func (n *Node) isResponsive(id uint64) bool {
	return id == n.id || n.tickCount < n.getFollower(id).responsiveEndTick
}

// isHealthy reports whether a member is responsive and has said that it has recovered.
func (n *Node) isHealthy(id uint64) bool {
	return id == n.id || n.isResponsive(id) && n.getFollower(id).isTrusted
}

// ListUnhealthyVoters returns the voters that do not answer, or have not recovered or caught up. It returns ErrNotLeader
// unless this member has led for long enough to know.
func (n *Node) ListUnhealthyVoters() (names []string, err error) {
	err = n.callLoop(func() error {
		names = slices.DeleteFunc(n.membership.listNames(false), func(name string) bool { return n.isCaughtUp(computeMemberID(name)) })
		if n.raft.BasicStatus().RaftState != raft.StateLeader || len(names) > 0 && n.tickCount < n.getLeadership().startTick+maxCatchUpTicks {
			return ErrNotLeader
		}
		return nil
	})
	return names, err
}

// checkPromotion reports whether a learner has caught up. It also needs a response since the previous membership
// check, because a voter that has stopped can cost the majority.
func (n *Node) checkPromotion(id uint64) bool {
	responseTick := n.getFollower(id).responsiveEndTick - responsiveTicks
	return n.isCaughtUp(id) && n.tickCount-responseTick < membershipIntervalTicks
}

func (n *Node) getProgress(id uint64) (found tracker.Progress) {
	n.raft.WithProgress(func(other uint64, _ raft.ProgressType, progress tracker.Progress) {
		if other == id {
			found = progress
		}
	})
	return found
}

func (n *Node) tickLeader() {
	n.extendLease(n.id)
	n.hasVerifiedTail = true
	n.publishBulkPause()
	n.raft.Tick()
	if n.tickCount%membershipIntervalTicks != 0 || n.raft.BasicStatus().RaftState != raft.StateLeader {
		return
	}
	n.checkHandicap()
	if n.checkMissingClients(); n.raft.BasicStatus().LeadTransferee == raft.None {
		n.reconcileMembership()
	}
}

// transferLeadership reports whether a transfer is under way. Among the voters of names that have caught up, it picks
// the one with the fewest failed transfers, and then the longest log.
func (n *Node) transferLeadership(names []string) bool {
	if n.raft.BasicStatus().LeadTransferee != raft.None {
		return true
	}
	var candidateIDs []uint64
	for _, name := range names {
		if id := computeMemberID(name); id != n.id && n.membership.hasVoter(name) && n.isCaughtUp(id) {
			candidateIDs = append(candidateIDs, id)
		}
	}
	if len(candidateIDs) == 0 {
		return false
	}
	id := slices.MinFunc(candidateIDs, func(a, b uint64) int {
		return cmp.Or(n.getFollower(a).transferCount-n.getFollower(b).transferCount,
			cmp.Compare(n.getProgress(b).Match, n.getProgress(a).Match))
	})
	successor := n.getFollower(id)
	successor.transferRetryTick = n.tickCount + transferRetryTicks<<min(successor.transferCount, maxTransferDoubling)
	successor.transferCount++
	n.raft.TransferLeader(id)
	return true
}

// HandOver transfers the leadership, if this member has it, before a planned stop. It returns once
// another member leads, no voter that has caught up can take over, ctx ends, or maxHandOverDuration has passed.
func (n *Node) HandOver(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, maxHandOverDuration)
	defer cancel()
	var hasSuccessor bool
	_ = n.callLoop(func() error {
		hasSuccessor = n.raft.BasicStatus().RaftState == raft.StateLeader &&
			n.transferLeadership(listSourceNames(n.env.Topology.Load()))
		return nil
	})
	// The successor may need this member's vote.
	for hasSuccessor && ctx.Err() == nil {
		status, changed := n.status.Watch()
		if status.Leader != "" && status.Leader != n.env.Self.Name {
			return
		}
		select {
		case <-changed:
		case <-n.loopEnded:
			return
		case <-ctx.Done():
		}
	}
}

// proposeRestartNonce answers a recovering member's poll. It repeats a committed nonce, because a
// snapshot can carry the member past that entry.
func (n *Node) proposeRestartNonce(id, nonce uint64) {
	state, follower := n.raft.BasicStatus(), n.getFollower(id)
	follower.isTrusted = false
	if follower.nonce == nonce && (follower.nonceIndex > state.GetCommit() || n.tickCount < follower.nonceTick+nonceRetryTicks) {
		return
	}
	if index, err := n.appendProposal(state.GetTerm(), encodeRestartNonce(nonce)); err == nil {
		follower.nonce, follower.nonceIndex, follower.nonceTick = nonce, index, n.tickCount
	}
}

// detectForgottenEntries resets the progress of a member that rejects an index that it has acknowledged.
func (n *Node) detectForgottenEntries(response *raftpb.Message) {
	if !response.GetReject() {
		return
	}
	state := n.raft.BasicStatus()
	if state.RaftState != raft.StateLeader || response.GetTerm() != state.GetTerm() || response.GetIndex() > n.getProgress(response.GetFrom()).Match {
		return
	}
	// A member that trusts its disk learns of the loss from the next heartbeat (detectRollback).
	if response.GetVote() == trustedMark && response.GetRejectHint() < min(state.GetCommit(), n.getProgress(response.GetFrom()).Match) {
		return
	}
	n.env.Logger.Warn("a member has lost acknowledged entries", "member", n.findMemberName(response.GetFrom()), "index", response.GetIndex())
	n.resetProgress(response.GetFrom())
}

// resetProgress makes raft forget what a member has acknowledged, which it otherwise does only in a new
// term. It removes the member and adds it again, in memory only. Meanwhile a voter that acknowledges nothing
// keeps the quorum at its size.
func (n *Node) resetProgress(id uint64) {
	if current, isMember := n.membership.findMember(n.findMemberName(id)); isMember {
		n.applyConfChange(raftpb.ConfChangeAddNode, abstentionID)
		n.applyConfChange(raftpb.ConfChangeRemoveNode, id)
		n.applyConfChange(current.getChangeType(), id)
		n.applyConfChange(raftpb.ConfChangeRemoveNode, abstentionID)
	}
}
