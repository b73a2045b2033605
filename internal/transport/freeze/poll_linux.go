package freeze

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// isReadable does not tell the scheduler of its system call, which never blocks (journal/hit-path.md).
func isReadable(descriptor int32) bool {
	request, timeout := unix.PollFd{Fd: descriptor, Events: unix.POLLIN}, unix.Timespec{}
	for {
		_, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&request)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if errno != unix.EINTR {
			return request.Revents != 0
		}
	}
}
