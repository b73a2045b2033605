package entrytable

import (
	"bytes"
	"math/bits"
)

// computePageBytes returns the page size of a Table with the capacity of maxBytes.
func computePageBytes(maxBytes int) int {
	return min(max(1<<bits.Len(uint(maxBytes/minPageCount))/2, minPageBytes), maxPageBytes)
}

// GetMaxCapacity returns the highest argument of SetCapacity.
func (t *Table) GetMaxCapacity() int { return len(t.records) - headerBytes - maxReadBytes }

// SetCapacity makes t a table of New(capacityBytes) with SetLimit(maxBytes), and keeps the entries that fit. If that
// changes the size of a page, it copies them all. One of the two capacities is then below 256 MiB.
func (t *Table) SetCapacity(capacityBytes, maxBytes int) {
	if t.isClosed {
		return
	}
	t.capacityBytes = min(max(capacityBytes, MinBytes), t.GetMaxCapacity())
	t.SetLimit(maxBytes)
	pageBytes := computePageBytes(t.capacityBytes)
	if pageBytes == t.pageBytes {
		if !t.hasShrunk {
			t.memory.EnableHugePages(smallPageBytes, t.capacityBytes)
		}
		return
	}
	records := t.removeAllRecords()
	t.memory.ReleaseRange(0, t.unusedOffset)
	t.memory.DisableHugePages()
	t.memory.EnableHugePages(smallPageBytes, t.capacityBytes)
	t.pageBytes, t.hasShrunk = pageBytes, false
	t.pageAllocator = pageAllocator{main: pageQueue{flags: flagMainQueue}, hasEvicted: t.hasEvicted}
	t.maxBytes = min(max(maxBytes, t.GetMinLimit()), t.capacityBytes)
	// The index keeps its size for the entries that return, unless it would take most of the memory.
	if len(t.index.Load().memory.Bytes) > t.maxBytes/2 {
		t.resizeIndex(minSlotCount)
	}
	for i := range records {
		record := &records[i]
		hash := ComputeHash(record.key)
		if record.isInMainQueue {
			t.ExpectKey(hash)
		}
		if t.Put(hash, record.key, &record.entry) {
			current := t.index.Load()
			position, slot := t.findEntry(current, t.computeTag(hash), record.key, new(Entry))
			current.slots[position].Store(slot | record.frequency)
		}
	}
	t.updateResidentBytes()
}

// removedRecord is an entry in memory of the Go heap.
type removedRecord struct {
	key           []byte
	entry         Entry
	frequency     uint64
	isInMainQueue bool
}

// removeAllRecords returns the records of each queue, the oldest first. Afterwards no page is in use or pinned.
func (t *Table) removeAllRecords() []removedRecord {
	records := make([]removedRecord, 0, t.entryCount.Load())
	for _, queue := range []*pageQueue{&t.transient, &t.small, &t.main} {
		for _, next := range queue.pages {
			// The copy serves the keys and values of all records of the page.
			copied := bytes.Clone(t.records[next.start:next.end])
			for offset := next.start; offset < next.end; offset += t.getHeader(offset).layout.getRecordBytes() {
				if t.getHeader(offset).layout&flagRemoved != 0 {
					continue
				}
				record, body := removedRecord{isInMainQueue: queue == &t.main}, copied[offset-next.start+headerBytes:]
				record.key = body[:len(t.getKey(offset))]
				tag := t.computeTag(ComputeHash(record.key))
				position, slot := t.findEntry(t.index.Load(), tag, record.key, &record.entry)
				record.entry.Value = body[len(record.key):][:len(record.entry.Value)]
				record.frequency = slot & frequencyMask
				t.removeEntry(position, slot)
				records = append(records, record)
			}
			t.waitUntilUnpinned(next.start, next.end)
			t.memory.ReleaseRange(next.start, next.end)
		}
	}
	return records
}
