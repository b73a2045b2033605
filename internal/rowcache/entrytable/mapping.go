package entrytable

import (
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const hugePageBytes = 2 << 20

// mapping is zeroed anonymous memory that becomes resident when it is first written. It is unmapped
// when it becomes unreachable, so a reader keeps it alive and never faults.
type mapping struct{ bytes []byte }

// newMapping backs the bytes from hugeOffset on with huge pages, where the kernel offers them.
func newMapping(byteCount, hugeOffset int) (*mapping, error) {
	region, err := unix.Mmap(-1, 0, byteCount+hugePageBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE|unix.MAP_NORESERVE)
	if err != nil {
		return nil, fmt.Errorf("map %d bytes of cache memory: %w", byteCount, err)
	}
	padding := int(-uintptr(unsafe.Pointer(&region[0])) % hugePageBytes)
	m := &mapping{bytes: region[padding : padding+byteCount]}
	adviseHugePages(region, false)
	if hugeOffset+hugePageBytes <= byteCount {
		adviseHugePages(m.bytes[hugeOffset:], true)
	}
	runtime.AddCleanup(m, func(region []byte) { _ = unix.Munmap(region) }, region)
	return m, nil
}

// releaseRange returns the system pages inside a range to the kernel. They stay readable.
func (m *mapping) releaseRange(start, end int) {
	mask := unix.Getpagesize() - 1
	if start, end = (start+mask)&^mask, end&^mask; start < end {
		// A failure only leaves the memory resident.
		_ = unix.Madvise(m.bytes[start:end], unix.MADV_DONTNEED)
	}
	runtime.KeepAlive(m)
}

// getArray returns length values of a pointer-free type T that start at an aligned offset.
func getArray[T any](m *mapping, offset, length int) []T {
	return unsafe.Slice((*T)(unsafe.Pointer(&m.bytes[offset])), length)
}
