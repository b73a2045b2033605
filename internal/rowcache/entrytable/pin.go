package entrytable

import (
	"runtime"
	"unsafe"
)

// MinPinnedBytes is the size of the smallest value that PinValue protects. At 16 KiB, omitting the copy gains nothing.
const MinPinnedBytes = 64 << 10

// PinValue keeps the bytes of value unchanged until UnpinValue. It may be called only by the copyValue of
// Get or GetAt, with its argument. The writer waits for a pinned page when it evicts that page, so
// the caller must not block, or take the writer's lock, meanwhile.
func (t *Table) PinValue(value []byte) { t.pinCounts[t.findPinIndex(value)].Add(1) }

// UnpinValue undoes one PinValue.
func (t *Table) UnpinValue(value []byte) { t.pinCounts[t.findPinIndex(value)].Add(-1) }

func (t *Table) findPinIndex(value []byte) int {
	return int(uintptr(unsafe.Pointer(&value[0]))-uintptr(unsafe.Pointer(&t.records[0]))) / MinPinnedBytes
}

// isPinned must follow beginWrite, after which a reader that pins the record discards what it has read.
func (t *Table) isPinned(offset int) bool {
	flags := t.getHeader(offset).layout
	valueOffset := offset + headerBytes + flags.getKeyLength()
	return flags.getValueLength() >= MinPinnedBytes && t.pinCounts[valueOffset/MinPinnedBytes].Load() > 0
}

// waitUntilUnpinned waits for the values that start in a range of offsets.
func (t *Table) waitUntilUnpinned(start, end int) {
	for i := start / MinPinnedBytes; i*MinPinnedBytes < end; i++ {
		for t.pinCounts[i].Load() > 0 {
			runtime.Gosched()
		}
	}
}
