package clock

import (
	"sync/atomic"
	"time"
)

// The three limits keep a reading within MaxReadingError: a 10% slew over sampleLifetime is 100 µs,
// an undetected suspend is at most maxWallDivergence, and a sample is off by at most maxSampleWidth.
const (
	sampleLifetime    = time.Millisecond
	maxWallDivergence = 50 * time.Microsecond
	maxSampleWidth    = 50 * time.Microsecond
)

// timeSources are the kernel clocks that an interpolatedClock combines.
type timeSources interface {
	// readFast returns the slewed monotonic clock, which omits suspend, and the wall clock.
	readFast() (monotonic, wall time.Duration)
	// readRaw returns the unslewed monotonic clock, which omits suspend.
	readRaw() time.Duration
	// readSuspendedDuration returns a lower bound of the total time spent in suspend.
	readSuspendedDuration() time.Duration
}

// interpolatedClock is the unslewed clock plus the time spent in suspend. Reading those takes three
// system calls, so it samples them and interpolates with the clocks that the vDSO serves. A suspend
// moves the wall clock against the monotonic clock, which discards the sample.
type interpolatedClock struct {
	sources timeSources
	sample  atomic.Pointer[clockSample]
}

type clockSample struct {
	monotonic, wall, suspended time.Duration
	reading                    Time
}

func newInterpolatedClock(sources timeSources) *interpolatedClock {
	c := &interpolatedClock{sources: sources}
	c.sample.Store(&clockSample{})
	return c
}

func (c *interpolatedClock) Now() Time {
	sample := c.sample.Load()
	monotonic, wall := c.sources.readFast()
	elapsed := monotonic - sample.monotonic
	if elapsed < sampleLifetime && (wall-sample.wall-elapsed).Abs() < maxWallDivergence {
		return sample.reading.Add(elapsed)
	}
	for {
		suspended := max(sample.suspended, c.sources.readSuspendedDuration())
		reading := Time(c.sources.readRaw() + suspended)
		monotonicAfter, wallAfter := c.sources.readFast()
		if monotonicAfter-monotonic < maxSampleWidth {
			c.sample.Store(&clockSample{monotonic: monotonic, wall: wall, suspended: suspended, reading: reading})
			return reading
		}
		// The thread was preempted. The reading is still exact unless a suspend went unmeasured.
		if (wall - monotonic - (sample.wall - sample.monotonic)).Abs() < maxWallDivergence {
			return reading
		}
		sample = &clockSample{monotonic: monotonic, wall: wall, suspended: suspended}
		monotonic, wall = monotonicAfter, wallAfter
	}
}

func (c *interpolatedClock) ReadWallTime() time.Time { return time.Now() }
