package entrytable

import (
	"math"
	"math/rand/v2"
	"sync/atomic"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/rowcache/offheap"
)

const (
	// MinBytes is the smallest byte limit of a Table.
	MinBytes = 64 << 10
	// MaxBytes is the largest byte limit of a Table.
	MaxBytes = (offsetMask + 1) * recordAlignment

	// A page is at most 1/minPageCount of the limit. A record that exceeds a page is not stored.
	minPageCount = 128
	minPageBytes = 4 << 10
	maxPageBytes = offheap.HugePageBytes
	// smallPageBytes of records do not use huge pages, so that a nearly empty table stays small.
	smallPageBytes = 4 << 20

	stripeCount    = 256
	cacheLineBytes = 64
)

// ComputeHash returns the hash that the methods of Table take beside a key.
func ComputeHash(key []byte) uint64 { return change.ComputeKeyHash(key) }

// Table maps keys to entries. Get, GetAt, Locate, Prefetch, PinValue, UnpinValue and GetStatistics are safe at any time. The caller
// serializes all other methods.
type Table struct {
	// IsObsolete, unless it is nil, selects the keys that eviction removes however often they have been read.
	IsObsolete func(key []byte) bool

	memory    *offheap.Mapping
	records   []byte
	pageBytes int
	// multiplier is random, so that a client cannot choose keys with adjacent home positions.
	multiplier uint64
	index      atomic.Pointer[index]
	sequences  *[stripeCount]atomic.Uint32
	// pinCounts has an element for each MinPinnedBytes of records, and counts the values that start there.
	pinCounts []atomic.Int32
	// meanRecordBytes is positive, and changes only when a page is allocated.
	meanRecordBytes atomic.Int64

	// The fields below change with every write, so they do not share a cache line with those above.
	_ [2 * cacheLineBytes]byte
	// capacityBytes sets pageBytes, and bounds maxBytes.
	capacityBytes, maxBytes int
	// hasShrunk says that SetLimit has lowered maxBytes.
	hasShrunk bool
	// costlyBytes is the size of the records with flagCostly.
	costlyBytes int
	pageAllocator
	entryCount, residentBytes, evictionCount atomic.Int64
}

// Statistics describe a Table.
type Statistics struct {
	EntryCount, ResidentBytes, EvictionCount int64
}

// New returns an empty Table that only reserves address space. maxBytes is clamped to MinBytes and MaxBytes.
func New(maxBytes int64) (*Table, error) { return NewResizable(maxBytes, maxBytes) }

// NewResizable is New with the address space for a SetCapacity of up to maxCapacityBytes.
func NewResizable(maxBytes, maxCapacityBytes int64) (*Table, error) {
	t := &Table{multiplier: rand.Uint64() | 1, sequences: new([stripeCount]atomic.Uint32)}
	t.capacityBytes = int(min(max(maxBytes, MinBytes), MaxBytes))
	t.maxBytes, t.pageBytes = t.capacityBytes, computePageBytes(t.capacityBytes)
	firstIndex, err := newIndex(minSlotCount)
	if err != nil {
		return nil, err
	}
	t.index.Store(firstIndex)
	recordBytes := max(t.capacityBytes, int(min(maxCapacityBytes, MaxBytes))) + headerBytes + maxReadBytes
	pinOffset, pinCount := (recordBytes+cacheLineBytes)&^(cacheLineBytes-1), recordBytes/MinPinnedBytes+1
	mappedBytes := pinOffset + pinCount*int(unsafe.Sizeof(atomic.Int32{}))
	if t.memory, err = offheap.NewMapping(mappedBytes, mappedBytes); err != nil {
		return nil, err
	}
	t.memory.EnableHugePages(smallPageBytes, t.capacityBytes)
	t.records, t.pinCounts = t.memory.Bytes[:recordBytes], offheap.GetArray[atomic.Int32](t.memory, pinOffset, pinCount)
	t.main.flags = flagMainQueue
	t.meanRecordBytes.Store(int64(t.pageBytes))
	return t, nil
}

// Close returns the memory to the kernel. Afterwards every lookup misses and Put stores nothing.
func (t *Table) Close() {
	for i := range t.sequences {
		t.beginWrite(uint64(i))
	}
	t.waitUntilUnpinned(0, t.unusedOffset)
	t.isClosed = true
	current := t.index.Load()
	current.memory.ReleaseRange(0, len(current.memory.Bytes))
	t.memory.ReleaseRange(0, len(t.records))
}

// GetStatistics returns the current Statistics.
func (t *Table) GetStatistics() Statistics {
	return Statistics{EntryCount: t.entryCount.Load(), ResidentBytes: t.residentBytes.Load(), EvictionCount: t.evictionCount.Load()}
}

func (t *Table) computeTag(hash uint64) uint64 { return max(1, hash*t.multiplier>>tagShift) }

// beginWrite makes the sequence number of tag odd. The load keeps later plain stores from becoming
// visible first on processors with weak ordering.
func (t *Table) beginWrite(tag uint64) {
	t.sequences[tag%stripeCount].Add(1)
	t.sequences[tag%stripeCount].Load()
}

func (t *Table) endWrite(tag uint64) { t.sequences[tag%stripeCount].Add(1) }

// Peek sets entry without counting a read. Its Value aliases the table until the next write.
func (t *Table) Peek(hash uint64, key []byte, entry *Entry) bool {
	if t.isClosed {
		return false
	}
	_, slot := t.findEntry(t.index.Load(), t.computeTag(hash), key, entry)
	return slot != 0
}

// Put stores entry, whose Value must not alias the table, and reports whether it fitted. In either
// case the key's previous entry is gone.
func (t *Table) Put(hash uint64, key []byte, entry *Entry) bool {
	if t.isClosed {
		return false
	}
	tag, recordBytes := t.computeTag(hash), computeRecordBytes(key, entry)
	isInMainQueue, isCostly := false, entry.IsCostly
	var frequency uint64
	var previous Entry
	if position, slot := t.findEntry(t.index.Load(), tag, key, &previous); slot != 0 {
		h := t.getHeader(getOffset(slot))
		if capacity := h.layout.getRecordBytes(); recordBytes <= capacity && recordBytes >= capacity/2 && t.rewriteRecord(slot, key, entry) {
			return true
		}
		frequency, isInMainQueue = slot&frequencyMask, h.layout&flagMainQueue != 0
		isCostly = isCostly || h.layout&flagCostly != 0
		t.removeEntry(position, slot)
	}
	queue, added := &t.main, layout(recordBytes)<<recordBytesShift
	if isCostly && t.costlyBytes+recordBytes <= t.maxBytes/costlyDivisor {
		added |= flagCostly
	}
	if !isInMainQueue {
		queue = t.selectQueue(hash, added.getWeightedBytes())
	}
	if recordBytes > t.pageBytes || len(key) > math.MaxUint16 || !t.reserveSlot() || !t.reserveBytes(queue, recordBytes) {
		return false
	}
	current := t.index.Load()
	position := current.findEmptySlot(tag)
	if position < 0 {
		return false
	}
	offset := t.appendRecord(queue, recordBytes)
	if t.getHeader(offset).layout |= added; added&flagCostly != 0 {
		t.costlyBytes += recordBytes
	}
	t.encodeRecord(offset, key, entry)
	current.slots[position].Store(replaceOffset(tag<<tagShift|frequency, offset))
	t.entryCount.Add(1)
	return true
}

// rewriteRecord replaces a record that has space for entry, unless it is pinned.
func (t *Table) rewriteRecord(slot uint64, key []byte, entry *Entry) (isRewritten bool) {
	t.beginWrite(slot >> tagShift)
	if isRewritten = !t.isPinned(getOffset(slot)); isRewritten {
		t.encodeRecord(getOffset(slot), key, entry)
	}
	t.endWrite(slot >> tagShift)
	return isRewritten
}

func (t *Table) removeEntry(position int, slot uint64) {
	t.beginWrite(slot >> tagShift)
	t.index.Load().removeSlot(position)
	h := t.getHeader(getOffset(slot))
	h.layout |= flagRemoved
	if t.endWrite(slot >> tagShift); h.layout&flagCostly != 0 {
		t.costlyBytes -= h.layout.getRecordBytes()
	}
	t.entryCount.Add(-1)
}

// reserveSlot keeps the index at most three quarters full, by growing it by half or else by evicting.
func (t *Table) reserveSlot() bool {
	current := t.index.Load()
	maxEntryCount := int64(len(current.slots) / 4 * 3)
	if t.entryCount.Load() < maxEntryCount {
		return true
	}
	// A larger index pays only if the remaining memory holds more records than there are now.
	slotCount := min(len(current.slots)*3/2, maxSlotCount)
	requiredBytes := (t.countUsedPages()+sparePageCount+1)*t.pageBytes + slotCount*indexBytesPerSlot
	if slotCount > len(current.slots) && requiredBytes <= t.maxBytes && t.resizeIndex(slotCount) {
		return true
	}
	t.evictPage()
	return t.entryCount.Load() < maxEntryCount
}
