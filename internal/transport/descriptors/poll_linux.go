package descriptors

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollOnce does not tell the scheduler of its system call, which never blocks (journal/idle-cost.md).
func pollOnce(requests []unix.PollFd) error {
	var timeout unix.Timespec
	_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(unsafe.SliceData(requests))),
		uintptr(len(requests)), uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
	if errno != 0 {
		return errno
	}
	return nil
}
