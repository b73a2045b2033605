package storage

import (
	"fmt"
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/store/scratch"
)

// snapshotSet holds the open snapshots of a generation, oldest first.
type snapshotSet struct {
	mutex     sync.Mutex
	snapshots []*snapshot
}

func (s *snapshotSet) addSnapshot(added *snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots = append(s.snapshots, added)
}

func (s *snapshotSet) removeSnapshot(removed *snapshot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.snapshots = slices.DeleteFunc(s.snapshots, func(open *snapshot) bool { return open == removed })
}

func (s *snapshotSet) listSnapshots() []*snapshot {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Clone(s.snapshots)
}

// enforceSnapshotQuota ends snapshots while the tables that compactions have replaced, and that snapshots
// still read, exceed their quota. It ends the newest first, so that the oldest can finish.
func (g *generation) enforceSnapshotQuota() {
	snapshots := g.snapshots.listSnapshots()
	if len(snapshots) == 0 {
		return
	}
	quota := scratch.ComputeQuota(g.options.FileSystem, g.directory, g.db.Metrics().Table.ZombieSize)
	for _, open := range slices.Backward(snapshots) {
		if g.db.Metrics().Table.ZombieSize <= quota {
			return
		}
		_ = open.closeCursor(fmt.Errorf("%w: obsolete tables in directory=%s have reached their quota of %d bytes", scratch.ErrQuotaExceeded, g.directory, quota))
	}
}
