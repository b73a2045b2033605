package storage

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

const (
	// indexBytesPerChange is the memory of one memtableEntry and its share of the slots.
	indexBytesPerChange = 36
	minSlotCount        = 64
	// insertGroupLength is the number of insertions whose cache misses overlap.
	insertGroupLength = 32
	tagShift          = 32
	slotChainCount    = 4096
)

// memtable is a hash index over the segments that are in no table yet. It shares their memory, and
// keeps every version, so it can be read at any index. One writer runs beside any number of readers.
// journal/storage-engine.md compares it with Pebble's own memtable.
type memtable struct {
	seed uint64
	// position is the end of the last segment that was added.
	position atomic.Uint64
	// byteCount belongs to the writer.
	byteCount int64

	mutex sync.RWMutex
	changeList
	// slots use linear probing. Each is zero, or a tag above the number of the newest entry with that tag.
	// Keys that share a tag share a slot, so an insertion compares no key.
	slots         []uint64
	usedSlotCount int
	// slotChains holds, for each result of computeChainIndex, the number of its newest entry.
	slotChains [slotChainCount]uint32
	// chainOrders maps an index of slotChains to its *chainOrder, once a range of it has been read.
	chainOrders sync.Map
}

// changeList holds changes in commit order. It only grows, so a copy stays valid without a lock.
type changeList struct {
	batches []change.Batch
	// entries are numbered from one.
	entries []memtableEntry
}

type memtableEntry struct {
	batchIndex, offset uint32
	// previousNumber is that of the previous entry with the same tag, or zero.
	previousNumber uint32
	// previousInChain is that of the previous entry of the same element of memtable.slotChains, or zero.
	previousInChain uint32
}

func (l *changeList) getChange(number uint32) change.Change {
	entry := l.entries[number-1]
	first, _ := l.batches[entry.batchIndex][entry.offset:].CutFirst()
	return first
}

func newMemtable(position freshness.CommitIndex) *memtable {
	m := &memtable{seed: rand.Uint64(), slots: make([]uint64, minSlotCount)}
	m.position.Store(uint64(position))
	return m
}

// newSuccessor returns an empty memtable that continues m, and need not grow under the same load.
func (m *memtable) newSuccessor() *memtable {
	next := newMemtable(m.getPosition())
	next.slots, next.entries = make([]uint64, max(minSlotCount, len(m.slots)/2)), make([]memtableEntry, 0, len(m.entries)+len(m.entries)/8)
	return next
}

func (m *memtable) getPosition() freshness.CommitIndex {
	return freshness.CommitIndex(m.position.Load())
}

// computeChainIndex is equal for the keys of a partition. The first byte separates most tables that share a hash tag.
func computeChainIndex(slot keyspace.Slot, key []byte) int {
	const tableStride = 157
	return (int(slot) + tableStride*int(key[0])) % slotChainCount
}

func (m *memtable) computeTag(key []byte) uint64 { return xxh3.HashSeed(key, m.seed) >> tagShift }

// findSlot returns the slot that holds tag, or else the empty one where it belongs.
func findSlot(slots []uint64, tag uint64) *uint64 {
	for position := tag; ; position++ {
		if slot := &slots[position&uint64(len(slots)-1)]; *slot == 0 || *slot>>tagShift == tag {
			return slot
		}
	}
}

// addSegment retains segment, which must be valid and continue m.
func (m *memtable) addSegment(segment change.Segment) {
	m.byteCount += int64(cap(segment.Changes))
	if len(segment.Changes) > largeSegmentBytes {
		m.reserveCapacity(segment.Changes)
	}
	for remaining := segment.Changes; len(remaining) > 0; {
		remaining = m.insertGroup(segment.Changes, remaining)
	}
	m.position.Store(uint64(segment.Through))
}

// reserveCapacity grows the index once for all of changes.
func (m *memtable) reserveCapacity(changes change.Batch) {
	changeCount := 0
	for range changes.All() {
		changeCount++
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.entries = slices.Grow(m.entries, changeCount)
	m.growSlots(changeCount)
}

// insertGroup indexes the first changes of remaining, a suffix of batch, and returns the others.
func (m *memtable) insertGroup(batch, remaining change.Batch) change.Batch {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if len(remaining) == len(batch) {
		m.batches = append(m.batches, batch)
	}
	m.growSlots(insertGroupLength)
	tags, firstIndex := make([]uint64, 0, insertGroupLength), len(m.entries)
	for len(remaining) > 0 && len(tags) < insertGroupLength {
		entry := memtableEntry{batchIndex: uint32(len(m.batches) - 1), offset: uint32(len(batch) - len(remaining))}
		var next change.Change
		next, remaining = remaining.CutFirst()
		chain := &m.slotChains[computeChainIndex(next.Slot, next.Key)]
		entry.previousInChain, *chain = *chain, uint32(len(m.entries)+1)
		m.entries = append(m.entries, entry)
		tags = append(tags, m.computeTag(next.Key))
	}
	// No branch depends on these loads, so their cache misses overlap.
	var checksum uint64
	for _, tag := range tags {
		checksum += m.slots[tag&uint64(len(m.slots)-1)]
	}
	runtime.KeepAlive(checksum)
	for i, tag := range tags {
		slot := findSlot(m.slots, tag)
		if *slot == 0 {
			m.usedSlotCount++
		}
		m.entries[firstIndex+i].previousNumber, *slot = uint32(*slot), tag<<tagShift|uint64(firstIndex+i+1)
	}
	m.byteCount += int64(len(tags)) * indexBytesPerChange
	return remaining
}

// growSlots makes room for addedCount more tags.
func (m *memtable) growSlots(addedCount int) {
	slotCount := len(m.slots)
	for 4*(m.usedSlotCount+addedCount) > 3*slotCount {
		slotCount *= 2
	}
	if slotCount == len(m.slots) {
		return
	}
	slots := make([]uint64, slotCount)
	for _, slot := range m.slots {
		if slot != 0 {
			*findSlot(slots, slot>>tagShift) = slot
		}
	}
	m.slots = slots
}

// findChange returns the last change of key at or below index.
func (m *memtable) findChange(key []byte, index freshness.CommitIndex) (_ change.Change, isFound bool) {
	tag := m.computeTag(key)
	m.mutex.RLock()
	number, list := uint32(*findSlot(m.slots, tag)), m.changeList
	m.mutex.RUnlock()
	for ; number != 0; number = list.entries[number-1].previousNumber {
		if candidate := list.getChange(number); candidate.Index <= index && bytes.Equal(candidate.Key, key) {
			return candidate, true
		}
	}
	return change.Change{}, false
}

// listChanges returns at least the changes through the position that m had before the call.
func (m *memtable) listChanges() changeList {
	m.mutex.RLock()
	defer m.mutex.RUnlock()
	return m.changeList
}
