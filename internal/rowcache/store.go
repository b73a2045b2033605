package rowcache

import (
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

// cacheLineBytes separates the fields that hits read from those that writers change.
const cacheLineBytes = 64

// Store is an entry table and the complete partitions that share its memory, with the lock of their writers.
type Store struct {
	// Table may be read without the lock. Entries are written through their Dataset.
	Table *entrytable.Table

	_ [cacheLineBytes]byte
	// Mutex also guards the windows of the Store's datasets.
	sync.Mutex
	lastGeneration uint32
	// maxBytes bounds the sum of Table and partitionBytes.
	maxBytes  int
	missCount uint64
	// storedCount counts the calls of Dataset.StoreEntry.
	storedCount uint64
	allocator   partition.Allocator
	// These change under the lock.
	partitionBytes, partitionCount, droppedPartitionCount atomic.Int64
}

// Statistics describe a Store. ResidentBytes includes PartitionBytes.
type Statistics struct {
	entrytable.Statistics
	PartitionCount, PartitionBytes, DroppedPartitionCount int64
}

// GetStatistics takes no lock.
func (s *Store) GetStatistics() Statistics {
	statistics := Statistics{
		Statistics: s.Table.GetStatistics(), PartitionCount: s.partitionCount.Load(),
		PartitionBytes: s.partitionBytes.Load(), DroppedPartitionCount: s.droppedPartitionCount.Load(),
	}
	statistics.ResidentBytes += statistics.PartitionBytes
	return statistics
}

func (s *Store) getTableLimit() int { return max(1, s.maxBytes-int(s.partitionBytes.Load())) }

// computePartitionRoom returns by how much the partitions may grow.
func (s *Store) computePartitionRoom() int { return s.getTableLimit() - s.Table.GetMinLimit() }

// getMaxPartitionBytes also bounds the memory that a compaction takes for a moment beyond maxBytes.
func (s *Store) getMaxPartitionBytes() int { return min(partition.MaxBytes, s.maxBytes/4) }

// addPartitionBytes takes the memory from the table, or returns it.
func (s *Store) addPartitionBytes(delta int) {
	if delta != 0 {
		s.partitionBytes.Add(int64(delta))
		s.Table.SetLimit(s.getTableLimit())
	}
}

// NewStore returns a Store whose entries and partitions take at most maxBytes. It reserves the address space to grow by
// growthFactor, or to minGrowthBytes, if the system allows that.
func NewStore(maxBytes int64) (*Store, error) {
	table, err := entrytable.NewResizable(maxBytes, max(growthFactor*min(maxBytes, entrytable.MaxBytes), minGrowthBytes))
	if err != nil {
		table, err = entrytable.New(maxBytes)
	}
	if err != nil {
		return nil, err
	}
	return &Store{Table: table, maxBytes: int(min(max(maxBytes, entrytable.MinBytes), entrytable.MaxBytes))}, nil
}

// Close frees the entries.
func (s *Store) Close() {
	s.Lock()
	defer s.Unlock()
	s.Table.Close()
}
