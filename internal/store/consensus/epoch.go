package consensus

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
)

// A recovery that accepts a loss starts an epoch, by raising the term to the time in seconds since 1970,
// shifted by epochShift. So the epoch reaches every later leader and survives crashes, and no term of the
// new history is one of the lost history. Terms below firstEpochTerm are epoch zero.
const (
	epochShift     = 20
	firstEpochTerm = 1 << 40
	// undeclaredEpochBit is set in the terms of an epoch that a sole voter has started only because of a branch, with no
	// other loss declared. Its directory can be from before a growth. Elections change only the lower bits.
	undeclaredEpochBit = 1 << (epochShift - 1)
	// undeclaredQuorumEpochBit is undeclaredEpochBit for an epoch that several voters have started.
	undeclaredQuorumEpochBit = 1 << (epochShift - 2)
)

func computeEpoch(term uint64) uint64 {
	if term < firstEpochTerm {
		return 0
	}
	return term >> epochShift
}

// computeNextEpochTerm returns the first term of an epoch that follows that of term. It also starts at least a
// million indexes above every observed one, which an epoch under a faster clock can have reached.
func (n *Node) computeNextEpochTerm(term uint64, reportedPosition freshness.CommitIndex) uint64 {
	seconds := uint64(max(0, n.env.Clock.ReadWallTime().Unix()+1))
	observedSeconds := uint64(max(reportedPosition, n.getObservations().position)) / uint64(time.Second/time.Microsecond)
	return max(firstEpochTerm, max(seconds, observedSeconds+2, computeEpoch(term)+1)<<epochShift)
}

// epochIndex orders the committed entries of a cluster. An index alone does so only within one epoch.
type epochIndex struct {
	Epoch uint64 `json:"epoch"`
	Index uint64 `json:"index"`
}

func newEpochIndex(position raftlog.Position) epochIndex {
	return epochIndex{Epoch: computeEpoch(position.Term), Index: position.Index}
}

func (e epochIndex) isAfter(other epochIndex) bool {
	return e.Epoch > other.Epoch || e.Epoch == other.Epoch && e.Index > other.Index
}

func findLaterIndex(a, b epochIndex) epochIndex {
	if b.isAfter(a) {
		return b
	}
	return a
}
