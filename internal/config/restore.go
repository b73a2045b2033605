package config

import "github.com/betterfield/freshpath/internal/protocol/freshness"

// RestoringReason is the reason of every refusal while Restore.IsRunning.
const RestoringReason = "a restore from a backup has not finished; if `freshpath restore` was interrupted, run it again"

// Restore hides the states in which a cluster has only a part of a backup. It is stored with the
// configuration, but no file sets it.
type Restore struct {
	// IsRunning makes caches refuse every read, and every commit but the restore's.
	IsRunning bool `json:"is_running,omitempty"`
	// Floor is an index that includes every row of a finished restore. It is the lowest floor of all reads.
	Floor freshness.CommitIndex `json:"floor,omitempty"`
	// Gap has the indexes of the commits that the backup lacks. It is zero if an earlier release has restored the cluster.
	Gap IndexGap `json:"gap,omitzero"`
}

// IndexGap is the commit indexes above After and below Before.
type IndexGap struct {
	After  freshness.CommitIndex `json:"after"`
	Before freshness.CommitIndex `json:"before"`
}

// Contains is false for the zero IndexGap.
func (g IndexGap) Contains(index freshness.CommitIndex) bool {
	return g.After < index && index < g.Before
}
