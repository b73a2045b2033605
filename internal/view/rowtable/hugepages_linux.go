package rowtable

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	hugePageBytes = 2 << 20
	// minAdvisedBytes is the arena of a table of about 8 MiB, which small pages no longer cover in the TLB.
	minAdvisedBytes = 32 << 10
)

// adviseHugePages asks for huge pages in the part of the Go heap that holds arena. The runtime maps
// its heap in aligned multiples of hugePageBytes, and the advice changes no content. A failure means
// that the kernel has no transparent huge pages.
func adviseHugePages(arena []byte) {
	if cap(arena) < minAdvisedBytes {
		return
	}
	address := uintptr(unsafe.Pointer(unsafe.SliceData(arena)))
	start, end := address&^(hugePageBytes-1), (address+uintptr(cap(arena))+hugePageBytes-1)&^(hugePageBytes-1)
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, end-start, unix.MADV_HUGEPAGE)
}
