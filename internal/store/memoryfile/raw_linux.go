//go:build amd64 || arm64

package memoryfile

import (
	"syscall"
	"unsafe"
)

// tryWriteAt reports whether it has written all of data.
func tryWriteAt(descriptor uintptr, data []byte, offset int64) bool {
	byteCount, _, errno := syscall.RawSyscall6(syscall.SYS_PWRITE64, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), uintptr(offset), 0, 0)
	return errno == 0 && int(byteCount) == len(data)
}

// tryReadStart returns the number of bytes that it has read from offset zero, and false after an error.
func tryReadStart(descriptor uintptr, data []byte) (int, bool) {
	byteCount, _, errno := syscall.RawSyscall6(syscall.SYS_PREAD64, descriptor,
		uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), 0, 0, 0)
	return int(byteCount), errno == 0
}
