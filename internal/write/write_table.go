package write

import (
	"math/bits"

	"github.com/betterfield/freshpath/internal/protocol/prefetch"
)

const minWriteSlotCount = 16

// writeTable maps the hashes of keys, which are never zero, to their writes. Unlike a Go map, it lets its caller
// overlap the cache misses of several keys (journal/mix-goodput.md). Its zero value is empty.
type writeTable[V any] struct {
	// slots use linear probing.
	slots    []writeSlot[V]
	keyCount int
}

type writeSlot[V any] struct {
	keyHash uint64
	writes  V
}

// newWriteTable has space for keyCount keys and a sixth more.
func newWriteTable[V any](keyCount int) writeTable[V] {
	return writeTable[V]{slots: make([]writeSlot[V], max(minWriteSlotCount, keyCount*14/9))}
}

func (t *writeTable[V]) computePosition(keyHash uint64) int {
	position, _ := bits.Mul64(keyHash, uint64(len(t.slots)))
	return int(position)
}

func (t *writeTable[V]) prefetchKey(keyHash uint64) {
	position := t.computePosition(keyHash)
	prefetch.LoadSlice(t.slots[position:min(position+2, len(t.slots))])
}

// findSlot returns the slot of keyHash, or else the empty one where it belongs. It requires slots.
func (t *writeTable[V]) findSlot(keyHash uint64) *writeSlot[V] {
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
func (t *writeTable[V]) findWrites(keyHash uint64) *V {
	if t.keyCount > 0 {
		if slot := t.findSlot(keyHash); slot.keyHash != 0 {
			return &slot.writes
		}
	}
	return nil
}

// addKey requires an unknown key. Its result is valid until the next call.
func (t *writeTable[V]) addKey(keyHash uint64, writes V) *V {
	if t.keyCount++; 4*t.keyCount > 3*len(t.slots) {
		previous := t.slots
		t.slots = make([]writeSlot[V], max(minWriteSlotCount, 2*len(previous)))
		for i := range previous {
			if previous[i].keyHash != 0 {
				*t.findSlot(previous[i].keyHash) = previous[i]
			}
		}
	}
	slot := t.findSlot(keyHash)
	*slot = writeSlot[V]{keyHash, writes}
	return &slot.writes
}
