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
}
