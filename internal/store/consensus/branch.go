package consensus

import (
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// noticeTicks lets a branchNotice, and the revocation of the watermarks, leave before the member stops. It takes
// four ticks after those that share the wakeup in which the branch is found.
const noticeTicks = steadyTicks - 1 + 4

// pendingRestart is the state of a member that has found that it is on a branch. It takes no proposal, read or raft message.
type pendingRestart struct {
	markerName, cause string
	tick              int
}

// branchCheck compares the state with a commit that a node has shown after the recovery. A read index that is
// confirmed later covers every commit that the node can have seen. If the state still lacks it once that is applied,
// the members have recovered from old disks, and have committed on a branch of the history since.
type branchCheck struct {
	// observed is nil while no check runs, and readIndex is zero until it is confirmed.
	observed  *peerObservations
	readIndex uint64
	// notice is set once a branch is found.
	notice *branchNotice
}

// branchNotice stops the other members too, which would otherwise commit the restart nonce and go on.
type branchNotice struct {
	Epoch uint64 `json:"epoch"`
	// MembershipSequence keeps a member that has led alone from stopping those that have joined since.
	MembershipSequence uint64 `json:"membership_sequence"`
	Cause              string `json:"cause"`
	// IsSecondCluster marks a notice of detectSecondCluster.
	IsSecondCluster bool `json:"is_second_cluster,omitempty"`
}

func (n *Node) tickBranchCheck() {
	check := &n.branchCheck
	switch applied := n.applier.getPosition(); {
	case check.notice != nil:
		for id := range n.transport.peers {
			n.transport.sendJSON(id, kindBranchNotice, check.notice)
		}
	case check.observed == nil:
		if n.recovery.GetPhase().HasEvidence() && n.publishedState.leader != raft.None && n.isBehindObservation() {
			check.observed = new(n.getObservations())
			n.goroutines.Go(n.confirmBranchCheck)
		}
	case check.readIndex == 0 || applied.Index < check.readIndex:
	default:
		if cause := n.describeLostCommit(*check.observed); cause != "" {
			check.notice = &branchNotice{Epoch: recovery.ComputeEpoch(applied.Term), MembershipSequence: n.membership.Sequence,
				Cause: cause}
			n.stopOnBranch(*check.notice)
		} else {
			*check = branchCheck{}
		}
	}
}

func (n *Node) isBehindObservation() bool {
	return n.describeLostCommit(n.getObservations()) != ""
}

func (n *Node) confirmBranchCheck() {
	index, err := n.ConfirmReadIndex(n.lifetime)
	n.postEvent(func() {
		if n.branchCheck.readIndex = index; err != nil {
			n.branchCheck = branchCheck{}
		}
	})
}

func (n *Node) stopOnBranch(notice branchNotice) {
	if notice.IsSecondCluster {
		if n.mayBeSecondCluster() {
			n.scheduleRestart(secondClusterMarkerName, notice.Cause)
		}
		return
	}
	if !n.recovery.GetPhase().HasEvidence() || notice.Epoch != recovery.ComputeEpoch(n.writes.hardState.Term) ||
		notice.MembershipSequence < n.membership.Sequence {
		n.branchCheck.notice = nil
		return
	}
	n.restartOnBranch(branchMarkerName, notice.Cause)
}

// restartOnBranch also makes the next recovery wait for DeclareLost and start an epoch if the operator restores a newer data directory,
// because some subscribers hold the branch.
func (n *Node) restartOnBranch(markerName, cause string) {
	if err := n.evidence.SaveBranch(); err != nil {
		n.stop(fmt.Errorf("record a branch of the history: %w", err))
	}
	n.scheduleRestart(markerName, cause)
}

// scheduleRestart keeps the subscribers from answering from the branch for the rest of their budgets.
func (n *Node) scheduleRestart(markerName, cause string) {
	if n.pendingRestart == nil {
		n.pendingRestart = &pendingRestart{markerName: markerName, cause: cause, tick: n.tickCount + noticeTicks}
		n.env.Revocations.RevokeWatermarks(n.env.Clock.Now())
	}
}

func (n *Node) tickPendingRestart() {
	if restart := n.pendingRestart; restart != nil && n.tickCount >= restart.tick {
		n.requireRestart(restart.markerName, "%s", restart.cause)
	}
}

// startEpochAfterBranch makes this leader step down into a new epoch, which resets the subscribers of a member that has led alone.
func (n *Node) startEpochAfterBranch(term uint64) {
	n.env.Logger.Warn("a member has led alone on an old disk; starting an epoch")
	term = recovery.ComputeNextEpochTerm(term, n.getObservations().position, n.env.Clock.ReadWallTime())
	n.stepRaft(&raftpb.Message{Type: raftpb.MsgHeartbeat.Enum(), From: new(uint64(abstentionID)), Term: &term})
	_ = n.raft.ForgetLeader()
}
