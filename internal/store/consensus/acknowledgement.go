package consensus

import "go.etcd.io/raft/v3/raftpb"

// repeatTicks is how long a follower withholds the repetition of an acknowledgement, which can have been lost.
const repeatTicks = 4

// acknowledgement is a response that accepts an append.
type acknowledgement struct {
	to, term, index uint64
	isTrusted       bool
}

// isRepeatedAcknowledgement reports whether response would tell the leader nothing new. Raft answers each append that
// only carries the commit index, which is every second one under load.
func (n *Node) isRepeatedAcknowledgement(response *raftpb.Message) bool {
	if response.GetReject() {
		n.lastAcknowledgement = acknowledgement{}
		return false
	}
	next := acknowledgement{response.GetTo(), response.GetTerm(), response.GetIndex(), n.recovery.GetPhase().HasEvidence()}
	if next == n.lastAcknowledgement && n.tickCount < n.acknowledgementTick+repeatTicks {
		return true
	}
	n.lastAcknowledgement, n.acknowledgementTick = next, n.tickCount
	return false
}
