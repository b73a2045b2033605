package entrytable

import (
	"runtime"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/rowcache/offheap"
)

// PrefetchCount is the number of lookups whose cache misses Locate overlaps.
const PrefetchCount = 64

// maxReadAttempts bounds the retries of a reader whose stripe is being written.
const maxReadAttempts = 64

// Get sets entry, with a Value that copyValue returned, and counts a read. It can miss a resident key
// that races with the writer. copyValue can run more than once, and must not retain its argument.
func (t *Table) Get(hash uint64, key []byte, entry *Entry, copyValue func([]byte) []byte) bool {
	tag := t.computeTag(hash)
	return t.GetAt(tag<<tagShift|uint64(t.index.Load().getHome(tag)), key, entry, copyValue)
}

// GetAt is Get with a cursor from Locate: a tag, and a guess of the slot's position.
func (t *Table) GetAt(cursor uint64, key []byte, entry *Entry, copyValue func([]byte) []byte) bool {
	tag := cursor >> tagShift
	sequence := &t.sequences[tag%stripeCount]
	for range maxReadAttempts {
		before := sequence.Load()
		if before%2 != 0 {
			continue
		}
		// An index that is replaced after this load is still right for every stripe that has not changed.
		current := t.index.Load()
		position := min(int(uint32(cursor)), len(current.slots)-1)
		slot := current.slots[position].Load()
		if slot>>tagShift != tag || !t.decodeRecord(getOffset(slot), key, entry) {
			if position, slot = t.findEntry(current, tag, key, entry); slot == 0 {
				return false
			}
		}
		entry.Value = copyValue(entry.Value)
		offheap.OrderEarlierLoads()
		if sequence.Load() != before {
			continue
		}
		if slot&frequencyMask != frequencyMask && t.sampleAccess(t.getHeader(getOffset(slot)).layout.getWeightedBytes()) {
			current.slots[position].CompareAndSwap(slot, slot+frequencyUnit)
		}
		runtime.KeepAlive(current)
		runtime.KeepAlive(t)
		return true
	}
	return false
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

// Locate replaces each of up to PrefetchCount hashes by its cursor for GetAt. Meanwhile it starts to
// load their slots, and then their records, into the processor's cache, so that the misses overlap.
func (t *Table) Locate(hashes []uint64) {
	current := t.index.Load()
	slots := current.slots
	var offsetArray [PrefetchCount]int
	offsets := offsetArray[:len(hashes)]
	for i, hash := range hashes {
		tag := t.computeTag(hash)
		hashes[i], offsets[i] = tag, current.getHome(tag)*slotBytes
	}
	prefetch.LoadLines(unsafe.Pointer(&slots[0]), offsets, 2*slotBytes)
	for i, tag := range hashes {
		position := offsets[i] / slotBytes
		slot := slots[position].Load()
		for slot>>tagShift != tag && slot != 0 {
			position = current.getNext(position)
			slot = slots[position].Load()
		}
		hashes[i], offsets[i] = tag<<tagShift|uint64(position), getOffset(slot)
	}
	// The lines span a record of the mean size. The processor's own prefetcher continues a longer one.
	prefetch.LoadLines(unsafe.Pointer(&t.records[0]), offsets, min(cacheLineBytes, int(t.meanRecordBytes.Load()-1)/3))
	runtime.KeepAlive(current)
}

// Prefetch is Locate for a caller that goes on to use the hashes.
func (t *Table) Prefetch(hashes []uint64) {
	var cursors [PrefetchCount]uint64
	t.Locate(cursors[:copy(cursors[:], hashes)])
}
