//go:build !linux

package clock

import "time"

// NewAdjustedSystem returns NewSystem. A time daemon can be injected only on Linux.
func NewAdjustedSystem(func(monotonic time.Duration) (slew, step time.Duration)) Clock {
	return NewSystem()
}
