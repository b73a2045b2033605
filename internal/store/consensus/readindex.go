package consensus

import (
	"context"
	"encoding/binary"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

const (
	maxPendingReads  = 4096
	readTimeoutTicks = 120
	readContextBytes = 16
)

type readState struct {
	lastSequence uint64
	pending      map[uint64]pendingRead
}

type pendingRead struct {
	deadlineTick int
	result       chan<- readResult
}

type readResult struct {
	index uint64
	err   error
}

// ConfirmReadIndex returns an index that is at least that of every entry committed before the call,
// after a quorum has confirmed the leader. It does not wait until that index is applied. Any member
// may call it, and concurrent calls overlap.
func (n *Node) ConfirmReadIndex(ctx context.Context) (uint64, error) {
	results := make(chan readResult, 1)
	n.postEvent(func() { n.startRead(results) })
	select {
	case result := <-results:
		return result.index, result.err
	case <-ctx.Done():
		return 0, ctx.Err()
	case <-n.lifetime.Done():
		return 0, ErrStopped
	}
}

func (n *Node) startRead(results chan<- readResult) {
	if len(n.reads.pending) >= maxPendingReads {
		results <- readResult{err: ErrOverloaded}
		return
	}
	if err := n.admitRead(); err != nil {
		results <- readResult{err: err}
		return
	}
	n.shareHistoryQuery()
	n.reads.lastSequence++
	n.reads.pending[n.reads.lastSequence] = pendingRead{deadlineTick: n.tickCount + readTimeoutTicks, result: results}
	// The incarnation keeps a late answer to an earlier process from confirming this read.
	n.raft.ReadIndex(binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, n.incarnation), n.reads.lastSequence))
}

// admitRead decides whether raft may receive a read request, local or forwarded.
func (n *Node) admitRead() error {
	state := n.raft.BasicStatus()
	if state.Lead == raft.None || !n.recovery.GetPhase().HasEvidence() || n.pendingRestart != nil {
		return ErrNoQuorum
	}
	if state.RaftState != raft.StateLeader {
		return nil
	}
	// A sole voter answers with its commit index even before it has committed an entry of its term,
	// when that index can still be below acknowledged entries.
	if n.membership.countVoters() == 1 && n.applied.Term != state.GetTerm() {
		return ErrNoQuorum
	}
	leadership := n.getLeadership()
	if leadership.unconfirmedReadCount >= maxPendingReads { // Raft keeps them without a bound.
		return ErrOverloaded
	}
	leadership.unconfirmedReadCount++
	return nil
}

// attachReadTerm tells the leader this member's term after the start of its read, in a field that raft leaves empty.
// That confirms the leader as a response to a heartbeat does.
func (n *Node) attachReadTerm(request *raftpb.Message) {
	if request.GetFrom() == n.id && n.recovery.GetPhase() == recovery.PhaseTrusted {
		request.LogTerm = new(n.raft.BasicStatus().GetTerm())
	}
}

// answerConfirmedRead answers the request of the member id at once if the two are a quorum. Both were in this term
// after the read had started, so no later leader had committed anything by then. It reports whether it has answered.
func (n *Node) answerConfirmedRead(id uint64, request *raftpb.Message) bool {
	const maxVoterCount = 3
	state := n.raft.BasicStatus()
	if state.RaftState != raft.StateLeader || request.GetFrom() != id || request.GetLogTerm() != state.GetTerm() ||
		n.applied.Term != state.GetTerm() || n.membership.countVoters() > maxVoterCount ||
		!n.membership.hasVoter(n.env.Self.Name) || !n.membership.hasVoter(n.findMemberName(id)) {
		return false
	}
	n.transport.sendRaftMessage(&raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), From: new(n.id), To: new(id), Term: new(state.GetTerm()),
		Index: new(state.GetCommit()), Entries: request.GetEntries(),
	})
	return true
}

func (n *Node) completeRead(state raft.ReadState) {
	n.leadership.unconfirmedReadCount = 0
	if len(state.RequestCtx) != readContextBytes || binary.LittleEndian.Uint64(state.RequestCtx) != n.incarnation {
		return
	}
	n.finishRead(binary.LittleEndian.Uint64(state.RequestCtx[8:]), readResult{index: state.Index})
}

func (n *Node) finishRead(sequence uint64, result readResult) {
	if read, isPending := n.reads.pending[sequence]; isPending {
		delete(n.reads.pending, sequence)
		read.result <- result
	}
}

func (n *Node) expireReads() {
	for sequence, read := range n.reads.pending {
		if n.tickCount >= read.deadlineTick {
			n.finishRead(sequence, readResult{err: ErrNoQuorum})
		}
	}
}

func (n *Node) failReads() {
	for sequence := range n.reads.pending {
		n.finishRead(sequence, readResult{err: ErrNoQuorum})
	}
}
