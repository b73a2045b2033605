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

// Resize changes the limit of the Store, in which only d has partitions, and keeps the entries and partitions that
// fit. It reports false, and changes nothing, if the Store has reserved too little address space.
func (d *Dataset) Resize(maxBytes int64) bool {
	s, targetBytes := d.store, int(min(max(maxBytes, entrytable.MinBytes), entrytable.MaxBytes))
	if targetBytes > s.Table.GetMaxCapacity() {
		return false
	}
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
	return true
}
