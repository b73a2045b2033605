package entrytable

import (
	"runtime"
	"sync/atomic"
)

// PrefetchCount is the number of lookups whose cache misses Prefetch overlaps.
const PrefetchCount = 32

// maxReadAttempts bounds the retries of a reader whose stripe is being written.
const maxReadAttempts = 64

// Get sets entry, with a Value that copyValue returned, and counts a read. It can miss a resident key
// that races with the writer. copyValue can run more than once, and must not retain its argument.
func (t *Table) Get(hash uint64, key []byte, entry *Entry, copyValue func([]byte) []byte) bool {
	tag := t.computeTag(hash)
	sequence := &t.sequences[tag%stripeCount]
	for range maxReadAttempts {
		before := sequence.Load()
		if before%2 != 0 {
			continue
		}
		// An index that is replaced after this load is still right for every stripe that has not changed.
		current := t.index.Load()
		position, slot := t.findEntry(current, tag, key, entry)
		if slot == 0 {
			return false
		}
		entry.Value = copyValue(entry.Value)
		orderEarlierLoads()
		if sequence.Load() != before {
			continue
		}
		if slot&frequencyMask != frequencyMask {
			current.slots[position].CompareAndSwap(slot, slot+frequencyUnit)
		}
		runtime.KeepAlive(current)
		runtime.KeepAlive(t)
		return true
	}
	return false
}

// orderEarlierLoads keeps earlier plain loads before the next atomic load. amd64 never reorders
// loads. Elsewhere an atomic store releases the earlier accesses, and atomics keep their order.
func orderEarlierLoads() {
	if runtime.GOARCH != "amd64" {
		var fence atomic.Uint32
		fence.Store(1)
	}
}

// findEntry returns the position and content of key's slot, and sets entry. slot is zero on a miss.
func (t *Table) findEntry(current *index, tag uint64, key []byte, entry *Entry) (position int, slot uint64) {
	for position = current.getHome(tag); ; position = current.getNext(position) {
		slot = current.slots[position].Load()
		if slot == 0 || slot>>tagShift == tag && t.decodeRecord(getOffset(slot), key, entry) {
			runtime.KeepAlive(current)
			return position, slot
		}
	}
}

// Prefetch loads the slots, and then the records, of up to PrefetchCount hashes into the processor's
// cache. The loads of each stage are independent, so their misses overlap.
func (t *Table) Prefetch(hashes []uint64) {
	current := t.index.Load()
	var offsets [PrefetchCount]int
	for _, hash := range hashes {
		current.slots[current.getHome(t.computeTag(hash))].Load()
	}
	for i, hash := range hashes {
		tag := t.computeTag(hash)
		position := current.getHome(tag)
		slot := current.slots[position].Load()
		for slot != 0 && slot>>tagShift != tag {
			position = current.getNext(position)
			slot = current.slots[position].Load()
		}
		offsets[i] = getOffset(slot)
	}
	var sum byte
	for _, offset := range offsets[:len(hashes)] {
		record := t.records[offset : offset+2*cacheLineBytes+1]
		sum += record[0] + record[cacheLineBytes] + record[2*cacheLineBytes]
	}
	runtime.KeepAlive(sum)
	runtime.KeepAlive(current)
	runtime.KeepAlive(t)
}
