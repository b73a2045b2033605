package recovery

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/consensus/raftlog"
)

// A recovery that accepts a loss starts an epoch, by raising the term to the time in seconds since 1970,
// shifted by EpochShift. So the epoch reaches every later leader and survives crashes, and no term of the
// new history is one of the lost history. Terms below firstEpochTerm are epoch zero.
const (
	EpochShift     = 20
	firstEpochTerm = 1 << 40
	// UndeclaredEpochBit is set in the terms of an epoch that a sole voter has started only because of a branch, with no
	// other loss declared. Its directory can be from before a growth. Elections change only the lower bits.
	UndeclaredEpochBit = 1 << (EpochShift - 1)
	// UndeclaredQuorumEpochBit is UndeclaredEpochBit for an epoch that several voters have started.
	UndeclaredQuorumEpochBit = 1 << (EpochShift - 2)
)

// ComputeEpoch returns the epoch of a raft term.
func ComputeEpoch(term uint64) uint64 {
	if term < firstEpochTerm {
		return 0
	}
	return term >> EpochShift
}

// ComputeNextEpochTerm returns the first term of an epoch that follows that of term. It also starts at least a
// million indexes above observedPosition, which an epoch under a faster clock can have reached.
func ComputeNextEpochTerm(term uint64, observedPosition freshness.CommitIndex, wallTime time.Time) uint64 {
	seconds := uint64(max(0, wallTime.Unix()+1))
	observedSeconds := uint64(observedPosition) / uint64(time.Second/time.Microsecond)
	return max(firstEpochTerm, max(seconds, observedSeconds+2, ComputeEpoch(term)+1)<<EpochShift)
}

// epochIndex orders the committed entries of a cluster. An index alone does so only within one epoch.
type epochIndex struct {
	Epoch uint64 `json:"epoch"`
	Index uint64 `json:"index"`
}

func newEpochIndex(position raftlog.Position) epochIndex {
	return epochIndex{Epoch: ComputeEpoch(position.Term), Index: position.Index}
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
