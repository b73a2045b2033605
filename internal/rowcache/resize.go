package rowcache

import (
	"runtime"
	"slices"

	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

const (
	growthFactor   = 16
	minGrowthBytes = 4 << 30
	// resizeStepBytes bounds the evictions for which a resize holds the lock.
	resizeStepBytes = 1 << 20
)

// CanResize reports whether the Store has reserved the address space for maxBytes.
func (s *Store) CanResize(maxBytes int64) bool {
	return min(maxBytes, entrytable.MaxBytes) <= int64(s.Table.GetMaxCapacity())
}

// Resize changes the limit of the Store, in which only d has partitions, and keeps the entries and partitions that
// fit. It requires CanResize, and calls must not overlap.
func (d *Dataset) Resize(maxBytes int64) {
	s, targetBytes := d.store, int(min(max(maxBytes, entrytable.MinBytes), entrytable.MaxBytes))
	// The partitions that stay have the highest scores, and at most half of the memory or their present share.
	partitions, statistics := d.ListPartitions(), s.GetStatistics()
	partitionShare := max(0.5, float64(statistics.PartitionBytes)/float64(max(1, statistics.ResidentBytes)))
	s.Lock()
	defer s.Unlock()
	for _, info := range slices.Backward(partitions) {
		isExcess := float64(s.partitionBytes.Load()) > partitionShare*float64(targetBytes)
		if tracked := d.partitions.findPartition([]byte(info.Prefix)); isExcess && tracked != nil {
			d.dropPartition(tracked)
		}
	}
	for s.maxBytes > targetBytes {
		s.maxBytes = max(targetBytes, min(s.maxBytes, int(s.GetStatistics().ResidentBytes))-resizeStepBytes)
		s.Table.SetLimit(s.getTableLimit())
		s.Unlock()
		runtime.Gosched()
		s.Lock()
	}
	s.maxBytes = targetBytes
	s.Table.SetCapacity(targetBytes, s.getTableLimit())
}
