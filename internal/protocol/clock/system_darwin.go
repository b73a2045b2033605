package clock

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

// NewSystem returns a clock that counts sleep and ignores a time daemon's slewing and steps.
func NewSystem() Clock { return continuousClock{} }

// continuousClock reads mach_continuous_time, which macOS offers as CLOCK_MONOTONIC_RAW.
type continuousClock struct{}

func (continuousClock) Now() Time {
	var reading unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &reading); err != nil {
		panic(fmt.Sprintf("clock_gettime(%d): %v", unix.CLOCK_MONOTONIC_RAW, err))
	}
	return Time(reading.Nano())
}

func (continuousClock) ReadWallTime() time.Time { return time.Now() }
