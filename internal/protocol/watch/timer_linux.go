package watch

import (
	"errors"
	"fmt"
	"os"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// openKernelTimer returns the function that sets a timerfd, which stays open until the process exits. onExpiry can
// also run without an expiry.
func openKernelTimer(onExpiry func()) (setTimer func(time.Duration), _ error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "timerfd")
	// A deadline fails if the runtime could not add the file to its poller.
	if err := file.SetDeadline(time.Time{}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	raw, _ := file.SyscallConn() // It fails only for a nil file.
	go func() {
		// The poller is edge-triggered, and timerfd_settime clears the count of expiries, so nothing is read.
		_ = raw.Read(func(uintptr) (isDone bool) {
			onExpiry()
			return false
		})
	}()
	return func(delay time.Duration) {
		expiry := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(delay))}
		// An ordinary system call would wake the monitor thread.
		_, _, errno := unix.RawSyscall6(
			unix.SYS_TIMERFD_SETTIME, uintptr(descriptor), 0, uintptr(unsafe.Pointer(&expiry)), 0, 0, 0)
		if errno != 0 {
			panic(fmt.Sprintf("timerfd_settime(delay=%v): %v", delay, errno))
		}
	}, nil
}
