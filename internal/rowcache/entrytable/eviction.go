package entrytable

import (
	"cmp"
	"math/rand/v2"

	"github.com/betterfield/freshpath/internal/protocol/prefetch"
)

const (
	// smallQueueDivisor gives the small queue a tenth of the pages once memory is full.
	smallQueueDivisor = 10
	// transientQueueDivisor does the same for the transient queue.
	transientQueueDivisor = 64
	// maxRelativeSize bounds the weighting by size, because the cost of a larger miss grows with its bytes.
	maxRelativeSize = 64
	// Records with flagCostly count as 1/costlyWeight of their size, and take at most 1/costlyDivisor of the limit.
	costlyWeight, costlyDivisor = 16, 4
	// sparePageCount pages stay free for the records that survive the eviction of a page.
	sparePageCount = 1
	// maxEvictedPages bounds the work of one Put. If that frees nothing, the entry is not stored.
	maxEvictedPages = 2
	// appendPrefetchBytes after a new record are loaded for the next ones.
	appendPrefetchBytes = 4 * cacheLineBytes
)

// page is a run of records.
type page struct{ start, end int }

// pageQueue lists pages from the oldest to the one that takes new records.
type pageQueue struct {
	pages []page
	// flags are set on each of the queue's records.
	flags layout
}

// pageAllocator holds the queues of S3-FIFO. A new key enters the small queue, and moves to the main
// queue if it is read again before it reaches the end, or if it returns while its ghost remains.
// Only the accesses that sampleAccess selects count. After any other miss, the key enters the transient
// queue, which is shorter and leaves no ghost.
type pageAllocator struct {
	transient, small, main pageQueue
	// freePages are resident and releasedPages are not. Both hold start offsets.
	freePages, releasedPages []int
	// unusedOffset starts the pages that were never used.
	unusedOffset         int
	hasEvicted, isClosed bool
}

// sampleAccess selects one in n accesses to a record of n times the mean size, so that the table retains
// the records with the most hits per byte (journal/size-aware-eviction.md).
func (t *Table) sampleAccess(recordBytes int) bool {
	meanBytes := int(t.meanRecordBytes.Load())
	return recordBytes <= meanBytes || rand.IntN(min(recordBytes, maxRelativeSize*meanBytes)) < meanBytes
}

// sampleSurvival is the counterpart of sampleAccess for a record of 1/n of half the mean size. It selects all but one
// in n of the evictions that find the record unread.
func (t *Table) sampleSurvival(weightedBytes int) bool {
	halfMeanBytes := int(t.meanRecordBytes.Load()) / 2
	return weightedBytes < halfMeanBytes && rand.IntN(min(halfMeanBytes, maxRelativeSize*weightedBytes)) >= weightedBytes
}

// selectQueue returns the queue of a key that is not in the main queue.
func (t *Table) selectQueue(hash uint64, weightedBytes int) *pageQueue {
	if !t.sampleAccess(weightedBytes) {
		return &t.transient
	}
	if ghost, fingerprint := t.index.Load().getGhost(hash); t.hasEvicted && *ghost == fingerprint {
		*ghost = 0
		return &t.main
	}
	return &t.small
}

// selectVictimQueue returns a queue that is not empty.
func (t *Table) selectVictimQueue() *pageQueue {
	switch usedCount := t.countUsedPages(); {
	case len(t.transient.pages) > max(1, usedCount/transientQueueDivisor) || len(t.transient.pages) == usedCount:
		return &t.transient
	case len(t.small.pages) > max(1, usedCount/smallQueueDivisor) || len(t.main.pages) == 0:
		return &t.small
	default:
		return &t.main
	}
}

func (t *Table) countUsedPages() int {
	return len(t.transient.pages) + len(t.small.pages) + len(t.main.pages)
}

func (t *Table) countAllowedPages() int {
	return (t.maxBytes - len(t.index.Load().memory.Bytes)) / t.pageBytes
}

func (t *Table) hasSpace(queue *pageQueue, recordBytes int) bool {
	if len(queue.pages) == 0 {
		return false
	}
	last := queue.pages[len(queue.pages)-1]
	return last.end+recordBytes <= last.start+t.pageBytes
}

// reserveBytes evicts until appendRecord may be called, and reports whether it succeeded.
func (t *Table) reserveBytes(queue *pageQueue, recordBytes int) bool {
	for evictedCount := 0; !t.hasSpace(queue, recordBytes) && t.countUsedPages()+sparePageCount >= t.countAllowedPages(); evictedCount++ {
		if evictedCount == maxEvictedPages {
			return false
		}
		t.evictPage()
		t.shrinkSparseIndex()
	}
	return true
}

// appendRecord returns the offset of a new record in queue.
func (t *Table) appendRecord(queue *pageQueue, recordBytes int) int {
	if !t.hasSpace(queue, recordBytes) {
		start := t.allocatePage()
		queue.pages = append(queue.pages, page{start: start, end: start})
	}
	last := &queue.pages[len(queue.pages)-1]
	offset := last.end
	last.end += recordBytes
	prefetch.LoadSlice(t.records[last.end:][:appendPrefetchBytes])
	t.getHeader(offset).layout = layout(recordBytes)<<recordBytesShift | queue.flags
	return offset
}

func (t *Table) allocatePage() (start int) {
	switch {
	case len(t.freePages) > 0:
		start, t.freePages = t.freePages[len(t.freePages)-1], t.freePages[:len(t.freePages)-1]
	case len(t.releasedPages) > 0:
		start, t.releasedPages = t.releasedPages[len(t.releasedPages)-1], t.releasedPages[:len(t.releasedPages)-1]
	default:
		start = t.unusedOffset
		t.unusedOffset += t.pageBytes
	}
	t.updateResidentBytes()
	meanBytes := t.countUsedPages() * t.pageBytes / max(1, int(t.entryCount.Load()))
	t.meanRecordBytes.Store(int64(cmp.Or(meanBytes, t.pageBytes)))
	return start
}

// releaseExcessPages returns the free pages that a larger index or a lower limit has displaced.
func (t *Table) releaseExcessPages() {
	for len(t.freePages) > 0 && t.countUsedPages()+len(t.freePages) > t.countAllowedPages() {
		start := t.freePages[len(t.freePages)-1]
		t.freePages, t.releasedPages = t.freePages[:len(t.freePages)-1], append(t.releasedPages, start)
		t.memory.ReleaseRange(start, start+t.pageBytes)
	}
	t.updateResidentBytes()
}

func (t *Table) updateResidentBytes() {
	t.residentBytes.Store(int64(t.unusedOffset - len(t.releasedPages)*t.pageBytes + len(t.index.Load().memory.Bytes)))
}

// evictPage frees the oldest page of one queue. Its records that were read move to the main queue,
// which takes at most one new page.
func (t *Table) evictPage() {
	queue := t.selectVictimQueue()
	victim := queue.pages[0]
	queue.pages, t.hasEvicted = queue.pages[1:], true
	var hashes [PrefetchCount]uint64
	var offsets [PrefetchCount]int
	for offset := victim.start; offset < victim.end; {
		prefetch.LoadSlice(t.records[offset:victim.end])
		count := 0
		for ; count < PrefetchCount && offset < victim.end; offset += t.getHeader(offset).layout.getRecordBytes() {
			if t.getHeader(offset).layout&flagRemoved == 0 {
				hashes[count], offsets[count] = ComputeHash(t.getKey(offset)), offset
				count++
			}
		}
		t.Prefetch(hashes[:count])
		for i := range count {
			t.evictRecord(hashes[i], offsets[i], queue == &t.small)
		}
	}
	t.waitUntilUnpinned(victim.start, victim.end)
	t.freePages = append(t.freePages, victim.start)
}

func (t *Table) evictRecord(hash uint64, offset int, isInSmallQueue bool) {
	current, tag := t.index.Load(), t.computeTag(hash)
	position := current.findRecordSlot(tag, offset)
	slot := current.slots[position].Load()
	isKept := slot&frequencyMask != 0
	if isKept {
		slot -= frequencyUnit
	} else {
		isKept = t.sampleSurvival(t.getHeader(offset).layout.getWeightedBytes())
	}
	if !isKept || t.IsObsolete != nil && t.IsObsolete(t.getKey(offset)) {
		if isInSmallQueue {
			ghost, fingerprint := current.getGhost(hash)
			*ghost = fingerprint
		}
		t.removeEntry(position, slot)
		t.evictionCount.Add(1)
		return
	}
	recordBytes := t.getHeader(offset).layout.getRecordBytes()
	newOffset := t.appendRecord(&t.main, recordBytes)
	copy(t.records[newOffset:], t.records[offset:offset+recordBytes])
	t.getHeader(newOffset).layout |= flagMainQueue
	t.beginWrite(tag)
	current.slots[position].Store(replaceOffset(slot, newOffset))
	t.endWrite(tag)
}

// PrefetchInsertions is Prefetch for a writer that is about to add the keys.
func (t *Table) PrefetchInsertions(hashes []uint64) {
	for _, hash := range hashes[:min(len(hashes), PrefetchCount)] {
		ghost, _ := t.index.Load().getGhost(hash)
		prefetch.Load(ghost)
	}
	t.Prefetch(hashes)
}
