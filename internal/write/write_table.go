package write

import (
	"math/bits"

	"github.com/betterfield/freshpath/internal/protocol/prefetch"
)

const minWriteSlotCount = 16

// writeTable maps the hashes of keys, which are never zero, to their writes. Unlike a Go map, it lets its caller
// overlap the cache misses of several keys (journal/mix-goodput.md). Its zero value is empty.
type writeTable struct {
	// slots use linear probing.
	slots    []writeSlot
	keyCount int
}

type writeSlot struct {
	keyHash uint64
	keyWrites
}

// newWriteTable has space for keyCount keys and a sixth more.
func newWriteTable(keyCount int) writeTable {
	return writeTable{slots: make([]writeSlot, max(minWriteSlotCount, keyCount*14/9))}
}

func (t *writeTable) computePosition(keyHash uint64) int {
	position, _ := bits.Mul64(keyHash, uint64(len(t.slots)))
	return int(position)
}

func (t *writeTable) prefetchKey(keyHash uint64) {
	position := t.computePosition(keyHash)
	prefetch.LoadSlice(t.slots[position:min(position+2, len(t.slots))])
}

// findSlot returns the slot of keyHash, or else the empty one where it belongs. It requires slots.
func (t *writeTable) findSlot(keyHash uint64) *writeSlot {
	for position := t.computePosition(keyHash); ; position++ {
		if position == len(t.slots) {
			position = 0
		}
		if slot := &t.slots[position]; slot.keyHash == keyHash || slot.keyHash == 0 {
			return slot
		}
	}
}

// findWrites returns nil for an unknown key.
func (t *writeTable) findWrites(keyHash uint64) *keyWrites {
	if t.keyCount > 0 {
		if slot := t.findSlot(keyHash); slot.keyHash != 0 {
			return &slot.keyWrites
		}
	}
	return nil
}

// addKey requires an unknown key. Its result is valid until the next call.
func (t *writeTable) addKey(keyHash uint64, writes keyWrites) *keyWrites {
	if t.keyCount++; 4*t.keyCount > 3*len(t.slots) {
		previous := t.slots
		t.slots = make([]writeSlot, max(minWriteSlotCount, 2*len(previous)))
		for i := range previous {
			if previous[i].keyHash != 0 {
				*t.findSlot(previous[i].keyHash) = previous[i]
			}
		}
	}
	slot := t.findSlot(keyHash)
	*slot = writeSlot{keyHash, writes}
	return &slot.keyWrites
}
