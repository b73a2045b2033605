package entrytable

import "github.com/betterfield/freshpath/internal/rowcache/offheap"

// minLimitPageCount pages hold one for each queue, the spare one and the index.
const minLimitPageCount = 8

// GetMinLimit returns the lowest argument of SetLimit that takes effect.
func (t *Table) GetMinLimit() int { return minLimitPageCount * t.pageBytes }

// SetLimit changes the byte limit, at most to the capacity, and evicts what exceeds it.
func (t *Table) SetLimit(maxBytes int) {
	if t.isClosed {
		return
	}
	maxBytes = max(min(maxBytes, t.capacityBytes), t.GetMinLimit())
	if maxBytes < t.maxBytes && !t.hasShrunk && t.pageBytes < offheap.HugePageBytes {
		t.hasShrunk = true
		t.memory.DisableHugePages()
	}
	t.maxBytes = maxBytes
	for t.shrinkSparseIndex(); t.countUsedPages() > 0 && t.countUsedPages()+sparePageCount > t.countAllowedPages(); {
		t.evictPage()
		t.shrinkSparseIndex()
	}
	t.releaseExcessPages()
}

// shrinkSparseIndex gives the memory of an index that is under a quarter full to the pages.
func (t *Table) shrinkSparseIndex() {
	entryCount := int(t.entryCount.Load())
	if slotCount := len(t.index.Load().slots); slotCount > max(minSlotCount, 4*entryCount) {
		t.resizeIndex(max(minSlotCount, 2*entryCount))
	}
}

// resizeIndex reports false if the system has no memory for the new index.
func (t *Table) resizeIndex(slotCount int) bool {
	previous := t.index.Load()
	resized, err := previous.buildResizedIndex(slotCount)
	if err != nil {
		return false
	}
	t.index.Store(resized)
	previous.memory.ReleaseRange(0, len(previous.memory.Bytes))
	t.releaseExcessPages()
	return true
}
