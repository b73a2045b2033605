package rowcache

import (
	"hash/maphash"
	"iter"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

const minDirectoryLength = 64

// trackedPartition is a partition whose reads are measured. It is complete while it has rows.
type trackedPartition struct {
	next     atomic.Pointer[trackedPartition]
	prefix   string
	rows     atomic.Pointer[partition.Rows]
	readKeys keySketch
	// usage is guarded by the Store's lock.
	usage partitionUsage
}

func (p *trackedPartition) hasKey(key []byte) bool {
	return len(key) >= len(p.prefix) && string(key[:len(p.prefix)]) == p.prefix
}

// partitionDirectory is a chained hash table of partitions. Only findPartition and isEmpty are safe without the Store's
// lock. They can then miss a partition, whose keys are looked up again under the lock.
type partitionDirectory struct {
	seed maphash.Seed
	// buckets is nil while count is zero.
	buckets atomic.Pointer[[]atomic.Pointer[trackedPartition]]
	count   int
}

func (x *partitionDirectory) isEmpty() bool { return x.buckets.Load() == nil }

func (x *partitionDirectory) findPartition(prefix []byte) *trackedPartition {
	buckets := x.buckets.Load()
	if buckets == nil || prefix == nil {
		return nil
	}
	found := (*buckets)[maphash.Bytes(x.seed, prefix)&uint64(len(*buckets)-1)].Load()
	for found != nil && found.prefix != string(prefix) {
		found = found.next.Load()
	}
	return found
}

func (x *partitionDirectory) addPartition(prefix string) *trackedPartition {
	if buckets := x.buckets.Load(); buckets == nil || 2*x.count >= len(*buckets) {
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
	added := &trackedPartition{prefix: prefix}
	x.linkPartition(*x.buckets.Load(), added)
	x.count++
	return added
}

func (x *partitionDirectory) getBucket(
	buckets []atomic.Pointer[trackedPartition], prefix string,
) *atomic.Pointer[trackedPartition] {
	return &buckets[maphash.String(x.seed, prefix)&uint64(len(buckets)-1)]
}

func (x *partitionDirectory) linkPartition(buckets []atomic.Pointer[trackedPartition], linked *trackedPartition) {
	bucket := x.getBucket(buckets, linked.prefix)
	linked.next.Store(bucket.Load())
	bucket.Store(linked)
}

func (x *partitionDirectory) removePartition(removed *trackedPartition) {
	link := x.getBucket(*x.buckets.Load(), removed.prefix)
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
