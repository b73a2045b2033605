package config

import (
	"cmp"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// RestoringReason is the reason of every refusal while Restore.IsRunning.
const RestoringReason = "a restore from a backup has not finished; if `freshpath restore` was interrupted, run it again"

// Restore hides the states in which a cluster has only a part of a backup. It is stored with the
// configuration, but no file sets it.
type Restore struct {
	// IsRunning makes caches refuse every read, and every commit but the restore's.
	IsRunning bool `json:"is_running,omitempty"`
	// Floor is an index that includes every row of a finished restore. It is the lowest floor of all reads.
	Floor freshness.CommitIndex `json:"floor,omitempty"`
	// Gaps has the indexes of the commits that the backup lacks, and those that earlier restores of its cluster have
	// lost. A restore by an earlier release has left none.
	Gaps IndexGaps `json:"gaps,omitempty"`
	// EpochGaps has the indexes that each epoch of the embedded source has skipped or lost. It needs version.Bindings,
	// and changes without a new version of the configuration.
	EpochGaps IndexGaps `json:"epoch_gaps,omitempty"`
}

// Equal reports whether every field is equal.
func (r Restore) Equal(other Restore) bool {
	return r.IsRunning == other.IsRunning && r.Floor == other.Floor && slices.Equal(r.Gaps, other.Gaps) &&
		slices.Equal(r.EpochGaps, other.EpochGaps)
}

// ListGaps returns Gaps and EpochGaps as one list.
func (r Restore) ListGaps() IndexGaps {
	return slices.SortedFunc(slices.Values(slices.Concat(r.Gaps, r.EpochGaps)), func(a, b IndexGap) int { return cmp.Compare(a.Before, b.Before) })
}

// ComputeLostFloorLimit returns an index above all Gaps and EpochGaps, also above those of a restore that still runs.
func (r Restore) ComputeLostFloorLimit() freshness.CommitIndex {
	if r.IsRunning {
		return freshness.MaxCommitIndex
	}
	return max(r.Gaps.GetLimit(), r.EpochGaps.GetLimit())
}

// IndexGap is the commit indexes above After and below Before.
type IndexGap struct {
	After  freshness.CommitIndex `json:"after"`
	Before freshness.CommitIndex `json:"before"`
}

// IndexGaps is immutable, and in ascending order of Before.
type IndexGaps []IndexGap

// GetLimit returns the first index above all gaps, or zero if there is none.
func (g IndexGaps) GetLimit() freshness.CommitIndex {
	if len(g) == 0 {
		return 0
	}
	return g[len(g)-1].Before
}

// Contains starts with the last gap, because most floors are above it.
func (g IndexGaps) Contains(index freshness.CommitIndex) bool {
	for i := len(g) - 1; i >= 0 && index != 0 && index < g[i].Before; i-- {
		if g[i].After < index {
			return true
		}
	}
	return false
}
