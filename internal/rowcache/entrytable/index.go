package entrytable

import (
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/rowcache/offheap"
)

// A slot holds, from the top: a tag, a frequency, and a record's offset in units of recordAlignment.
// The slot's home position is proportional to its tag, so the index grows without reading a record.
// Zero is an empty slot; no tag is zero.
const (
	tagBitCount    = 28
	tagShift       = 64 - tagBitCount
	frequencyShift = tagShift - 2
	frequencyUnit  = 1 << frequencyShift
	frequencyMask  = 3 << frequencyShift
	offsetMask     = frequencyUnit - 1

	minSlotCount = 256
	maxSlotCount = 1 << tagBitCount
	// maxProbeCount bounds the work that keys with colliding hashes cause. Further keys are not stored.
	maxProbeCount = 1024
	slotBytes     = 8
	// indexBytesPerSlot counts a slot and its share of the ghost fingerprints.
	indexBytesPerSlot = slotBytes + 1
)

func getOffset(slot uint64) int { return int(slot&offsetMask) * recordAlignment }

func replaceOffset(slot uint64, offset int) uint64 {
	return slot&^offsetMask | uint64(offset/recordAlignment)
}

// index is a linear-probing hash table of slots. A reader that races with a removal can miss a key.
type index struct {
	memory *offheap.Mapping
	slots  []atomic.Uint64
	// ghosts are fingerprints of keys that recently left the small queue. A later one overwrites an
	// earlier one, which approximates S3-FIFO's ghost queue without any order.
	ghosts []uint16
}

func newIndex(slotCount int) (*index, error) {
	memory, err := offheap.NewMapping(slotCount*indexBytesPerSlot, 0)
	if err != nil {
		return nil, err
	}
	return &index{
		memory: memory,
		slots:  offheap.GetArray[atomic.Uint64](memory, 0, slotCount),
		ghosts: offheap.GetArray[uint16](memory, slotCount*slotBytes, slotCount/2),
	}, nil
}

func (x *index) getHome(tag uint64) int { return int(tag * uint64(len(x.slots)) >> tagBitCount) }

func (x *index) getNext(position int) int {
	if position+1 == len(x.slots) {
		return 0
	}
	return position + 1
}

// countProbes returns how many calls of getNext lead from start to end.
func (x *index) countProbes(start, end int) int {
	if end < start {
		end += len(x.slots)
	}
	return end - start
}

// findEmptySlot returns the position for a new slot with tag, or -1 after maxProbeCount probes.
func (x *index) findEmptySlot(tag uint64) int {
	position := x.getHome(tag)
	for range maxProbeCount {
		if x.slots[position].Load() == 0 {
			return position
		}
		position = x.getNext(position)
	}
	return -1
}

// findRecordSlot returns the position of the slot that refers to the live record at offset.
func (x *index) findRecordSlot(tag uint64, offset int) int {
	position := x.getHome(tag)
	for {
		switch slot := x.slots[position].Load(); {
		case slot == 0:
			panic("entrytable: a live record has no slot")
		case getOffset(slot) == offset:
			return position
		}
		position = x.getNext(position)
	}
}

// removeSlot closes the gap by moving later slots back, so the index needs no tombstones.
func (x *index) removeSlot(gap int) {
	for position := x.getNext(gap); ; position = x.getNext(position) {
		slot := x.slots[position].Load()
		if slot == 0 {
			x.slots[gap].Store(0)
			return
		}
		if x.countProbes(x.getHome(slot>>tagShift), position) >= x.countProbes(gap, position) {
			x.slots[gap].Store(slot)
			gap = position
		}
	}
}

// buildResizedIndex returns a copy with slotCount slots. Both are scanned almost sequentially.
func (x *index) buildResizedIndex(slotCount int) (*index, error) {
	resized, err := newIndex(slotCount)
	if err != nil {
		return nil, err
	}
	// No reader has the new index yet, so it takes plain stores.
	slots := offheap.GetArray[uint64](resized.memory, 0, len(resized.slots))
	for i := range x.slots {
		if slot := x.slots[i].Load(); slot != 0 {
			position := resized.getHome(slot >> tagShift)
			for slots[position] != 0 {
				position = resized.getNext(position)
			}
			slots[position] = slot
		}
	}
	return resized, nil
}

func (x *index) getGhost(hash uint64) (ghost *uint16, fingerprint uint16) {
	return &x.ghosts[uint64(uint32(hash))*uint64(len(x.ghosts))>>32], uint16(hash>>48) | 1
}
