package rowcache

import (
	"iter"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

const (
	minDirectoryLength = 64
	// bucketsPerPartition makes nearly every search end at its first partition, as the processor predicts.
	bucketsPerPartition = 8
	maxPrefixBytes      = 256
)

// trackedPartition is a partition whose reads are measured. It is complete while it has rows.
type trackedPartition struct {
	id       prefixID
	next     atomic.Pointer[trackedPartition]
	prefix   string
	rows     atomic.Pointer[partition.Rows]
	readKeys keySketch
	// pageBytes is the cost of the pages that were read in the time of readKeys.
	pageBytes atomic.Int64
	// usage is guarded by the Store's lock.
	usage partitionUsage
}

func (p *trackedPartition) hasKey(key []byte) bool {
	return len(key) >= len(p.prefix) && string(key[:len(p.prefix)]) == p.prefix
}

// partitionDirectory is a chained hash table of partitions. A search without the Store's lock can
// miss a partition, whose keys are looked up again under the lock.
type partitionDirectory struct {
	// seed is random, so that a client cannot choose prefixes of one bucket.
	seed uint64
	// buckets is nil while count is zero.
	buckets atomic.Pointer[[]atomic.Pointer[trackedPartition]]
	count   int
}

func (x *partitionDirectory) isEmpty() bool { return x.buckets.Load() == nil }

// findPartition returns that of key, or nil.
func (x *partitionDirectory) findPartition(key []byte) *trackedPartition {
	buckets := x.buckets.Load()
	if buckets == nil {
		return nil
	}
	id := identifyPrefix(key)
	return x.getBucket(*buckets, id).Load().searchChain(id, key)
}

// searchChain returns the partition of key from the chain that starts with p, which may be nil.
func (p *trackedPartition) searchChain(id prefixID, key []byte) *trackedPartition {
	for p != nil && (p.id != id || id.length > maxShortPrefixBytes && !p.hasKey(key)) {
		p = p.next.Load()
	}
	return p
}

// isTrackable excludes the prefixes that a prefixID cannot stand for.
func isTrackable(prefix []byte) bool {
	return len(prefix) <= maxPrefixBytes && keyspace.IsPartitionPrefix(prefix) &&
		identifyPrefix(prefix).length == len(prefix)
}

// addPartition requires a prefix that isTrackable.
func (x *partitionDirectory) addPartition(prefix string) *trackedPartition {
	if buckets := x.buckets.Load(); buckets == nil || bucketsPerPartition*x.count >= len(*buckets) {
		length := minDirectoryLength
		if buckets != nil {
			length = 2 * len(*buckets)
		}
		resized := make([]atomic.Pointer[trackedPartition], length)
		for tracked := range x.iteratePartitions() {
			x.linkPartition(resized, tracked)
		}
		x.buckets.Store(&resized)
	}
	added := &trackedPartition{id: identifyPrefix([]byte(prefix)), prefix: prefix}
	x.linkPartition(*x.buckets.Load(), added)
	x.count++
	return added
}

func (x *partitionDirectory) getBucket(
	buckets []atomic.Pointer[trackedPartition], id prefixID,
) *atomic.Pointer[trackedPartition] {
	return &buckets[id.computeHash(x.seed)&uint64(len(buckets)-1)]
}

func (x *partitionDirectory) linkPartition(buckets []atomic.Pointer[trackedPartition], linked *trackedPartition) {
	bucket := x.getBucket(buckets, linked.id)
	linked.next.Store(bucket.Load())
	bucket.Store(linked)
}

func (x *partitionDirectory) removePartition(removed *trackedPartition) {
	link := x.getBucket(*x.buckets.Load(), removed.id)
	for link.Load() != removed {
		link = &link.Load().next
	}
	link.Store(removed.next.Load())
	if x.count--; x.count == 0 {
		x.buckets.Store(nil)
	}
}

// iteratePartitions allows the removal of the partition that it yields.
func (x *partitionDirectory) iteratePartitions() iter.Seq[*trackedPartition] {
	return func(yield func(*trackedPartition) bool) {
		buckets := x.buckets.Load()
		for i := 0; buckets != nil && i < len(*buckets); i++ {
			for tracked := (*buckets)[i].Load(); tracked != nil; {
				next := tracked.next.Load()
				if !yield(tracked) {
					return
				}
				tracked = next
			}
		}
	}
}
