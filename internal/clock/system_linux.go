package clock

import (
	"fmt"
	"time"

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

func readKernelClock(clockID int32) time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(clockID, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", clockID, err))
	}
	return time.Duration(reading.Nano())
}
