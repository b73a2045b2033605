package clock

import "time"

// NewAdjustedSystem returns NewSystem as it would be on a host with a time daemon, for fault injection.
// adjust returns the slew that has accumulated at a monotonic reading, and the step of the wall clock.
func NewAdjustedSystem(adjust func(monotonic time.Duration) (slew, step time.Duration)) Clock {
	return newInterpolatedClock(adjustedSources{linuxSources{origin: time.Now()}, adjust})
}

// adjustedSources changes the clocks that adjtimex(2) changes, and leaves the raw one.
type adjustedSources struct {
	linuxSources
	adjust func(monotonic time.Duration) (slew, step time.Duration)
}

func (s adjustedSources) readFast() (monotonic, wall time.Duration) {
	monotonic, wall = s.linuxSources.readFast()
	slew, step := s.adjust(monotonic)
	return monotonic + slew, wall + slew + step
}
