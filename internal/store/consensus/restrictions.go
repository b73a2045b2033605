package consensus

import (
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"

	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// restrictIncoming reports whether raft may receive message, which it can modify.
func (n *Node) restrictIncoming(message *raftpb.Message) bool {
	if message.GetType() == raftpb.MsgApp && n.checkBacklog() {
		return false
	}
	if n.recovery.GetPhase().HasEvidence() {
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
		return n.recovery.MayVoteFor(candidateLast)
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
	if message.GetCommit() <= n.writes.last.Index &&
		(err != nil || message.GetLogTerm() == 0 || term == message.GetLogTerm()) {
		return false
	}
	n.requireRestart(lossMarkerName, "its log lacks the entry at index=%d, which it has acknowledged", message.GetCommit())
	return true
}

// restrictOutgoing keeps an untrusted member, and one that is or becomes a learner, out of commit quorums.
func (n *Node) restrictOutgoing(message *raftpb.Message) {
	maxIndex := n.writes.hardState.Commit
	if n.recovery.GetPhase() != recovery.PhaseUntrusted {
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

// abstainThrough moves raft to term and spends the vote of that term, by a vote request from no
// member that raft cannot refuse.
func (n *Node) abstainThrough(term uint64) {
	_ = n.raft.ForgetLeader()
	n.stepRaft(&raftpb.Message{
		Type: raftpb.MsgVote.Enum(), From: new(uint64(abstentionID)), Term: &term,
		LogTerm: new(uint64(math.MaxUint64)), Index: new(uint64(math.MaxUint64)),
	})
}
