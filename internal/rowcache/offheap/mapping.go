// Package offheap provides memory that the garbage collector neither scans nor counts.
package offheap

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

// HugePageBytes is the size of a transparent huge page.
const HugePageBytes = 2 << 20

// Mapping is zeroed anonymous memory that becomes resident when it is first written. It is unmapped
// when it becomes unreachable, so a reader keeps it alive and never faults.
type Mapping struct{ Bytes []byte }

// NewMapping backs the bytes from hugeOffset on with huge pages, where the kernel offers them.
func NewMapping(byteCount, hugeOffset int) (*Mapping, error) {
	region, err := unix.Mmap(-1, 0, byteCount+HugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of cache memory: %w", byteCount, err)
	}
	padding := int(-uintptr(unsafe.Pointer(&region[0])) % HugePageBytes)
	m := &Mapping{Bytes: region[padding : padding+byteCount]}
	adviseHugePages(region, false)
	m.EnableHugePages(hugeOffset, byteCount)
	runtime.AddCleanup(m, func(region []byte) { _ = unix.Munmap(region) }, region)
	return m, nil
}

// ReleaseRange returns the system pages inside a range to the kernel. They stay readable.
func (m *Mapping) ReleaseRange(start, end int) {
	mask := unix.Getpagesize() - 1
	if start, end = (start+mask)&^mask, end&^mask; start < end {
		// A failure only leaves the memory resident.
		_ = unix.Madvise(m.Bytes[start:end], unix.MADV_DONTNEED)
	}
	runtime.KeepAlive(m)
}

// EnableHugePages backs a range with huge pages, where the kernel offers them.
func (m *Mapping) EnableHugePages(start, end int) {
	if start+HugePageBytes <= end {
		adviseHugePages(m.Bytes[start:end], true)
	}
	runtime.KeepAlive(m)
}

// DisableHugePages keeps the kernel from making released ranges resident again as parts of a huge page.
func (m *Mapping) DisableHugePages() {
	adviseHugePages(m.Bytes, false)
	runtime.KeepAlive(m)
}

// GetArray returns length values of a pointer-free type T that start at an aligned offset.
func GetArray[T any](m *Mapping, offset, length int) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(&m.Bytes[offset])), length)
}
