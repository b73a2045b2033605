package clock

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// NewSystem returns a clock that counts suspend and ignores a time daemon's slewing and steps.
func NewSystem() Clock { return newInterpolatedClock(linuxSources{origin: time.Now()}) }

type linuxSources struct{ origin time.Time }

func (s linuxSources) readFast() (monotonic, wall time.Duration) {
	now := time.Now()
	return now.Sub(s.origin), time.Duration(now.UnixNano())
}

func (linuxSources) readRaw() time.Duration { return readKernelClock(unix.CLOCK_MONOTONIC_RAW) }

// readSuspendedDuration reads BOOTTIME first, so preemption between the two calls can only make
// the result smaller than the true value.
func (linuxSources) readSuspendedDuration() time.Duration {
	bootTime := readKernelClock(unix.CLOCK_BOOTTIME)
	return bootTime - readKernelClock(unix.CLOCK_MONOTONIC)
}

// readKernelClock does not tell the scheduler of its system call. The scheduler's monitor would now and
// then take the processor away, and each time return to polling every 20 µs (journal/hit-path.md).
func readKernelClock(clockID uintptr) time.Duration {
	var reading unix.Timespec
	if _, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, clockID, uintptr(unsafe.Pointer(&reading)), 0); errno != 0 {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, errno))
	}
	return time.Duration(reading.Nano())
}
