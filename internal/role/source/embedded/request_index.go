package embedded

import (
	"iter"
	"math/bits"
)

const minShardSlotCount = 16

// requestIndex is a multimap from the hash of a request ID to page numbers, with linear probing. A lookup costs one
// cache miss, which prefetchSlots overlaps with others. A discarded page costs nothing: its slots are dropped when
// their shard fills. The shards keep that pause short. Two Go maps took a fifth of Apply (journal/write-cost.md).
type requestIndex struct {
	shards [256]indexShard
	// The live pages have the numbers from firstPage, which wraps around.
	firstPage uint32
	// prefetchSum keeps the compiler from removing the loads of prefetchSlots.
	prefetchSum uint32
}

type indexShard struct {
	// The length of slots is zero or a power of two. An empty slot has the hash zero.
	slots     []indexSlot
	usedCount int
}

type indexSlot struct{ hash, page uint32 }

func (x *requestIndex) getShard(hash uint32) *indexShard { return &x.shards[hash>>24] }

func (x *requestIndex) isLive(slot indexSlot) bool {
	return slot.hash != 0 && int32(slot.page-x.firstPage) >= 0
}

func (s *indexShard) getSlot(position uint32) *indexSlot {
	return &s.slots[position&uint32(len(s.slots)-1)]
}

func (x *requestIndex) prefetchSlots(hashes []uint32) {
	for _, hash := range hashes {
		if shard := x.getShard(hash); len(shard.slots) > 0 {
			x.prefetchSum += shard.getSlot(hash).hash
		}
	}
}

// findPages yields the live pages that have hash, as offsets from firstPage.
func (x *requestIndex) findPages(hash uint32) iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		shard := x.getShard(hash)
		for position := hash; len(shard.slots) > 0 && shard.getSlot(position).hash != 0; position++ {
			if slot := *shard.getSlot(position); slot.hash == hash && x.isLive(slot) && !yield(slot.page-x.firstPage) {
				return
			}
		}
	}
}

// addPage takes a hash that is not zero, and an offset from firstPage.
func (x *requestIndex) addPage(hash, pageOffset uint32) {
	shard := x.getShard(hash)
	if shard.usedCount >= len(shard.slots)*3/4 {
		x.rebuildShard(shard)
	}
	shard.insertSlot(indexSlot{hash: hash, page: x.firstPage + pageOffset})
}

// rebuildShard leaves shard at most two thirds full.
func (x *requestIndex) rebuildShard(shard *indexShard) {
	live := shard.slots[:0]
	for _, slot := range shard.slots {
		if x.isLive(slot) {
			live = append(live, slot)
		}
	}
	*shard = indexShard{slots: make([]indexSlot, max(minShardSlotCount, 1<<bits.Len(uint(len(live)*3/2))))}
	for _, slot := range live {
		shard.insertSlot(slot)
	}
}

func (s *indexShard) insertSlot(slot indexSlot) {
	position := slot.hash
	for s.getSlot(position).hash != 0 {
		position++
	}
	*s.getSlot(position) = slot
	s.usedCount++
}
