// Package clock provides the elapsed-time clock from which every age is computed.
//
// A Time is meaningful only inside the process that read it. Timeouts and tickers use the standard
// time package, because no promise depends on their accuracy.
package clock

import "time"

// MaxReadingError bounds the difference between a reading and the oscillator that it follows.
const MaxReadingError = 250 * time.Microsecond

// Time is a reading of one node's elapsed-time clock, in nanoseconds from an arbitrary origin.
type Time int64

// Add returns the reading that is duration after t.
func (t Time) Add(duration time.Duration) Time { return t + Time(duration) }

// Sub returns the duration from earlier to t.
func (t Time) Sub(earlier Time) time.Duration { return time.Duration(t - earlier) }

// Clock is a node's source of time.
type Clock interface {
	// Now reads the elapsed-time clock. Readings can regress by up to twice MaxReadingError.
	Now() Time
	// ReadWallTime reads the calendar clock. It can raise an age, but never lowers one.
	ReadWallTime() time.Time
}

// Runtime follows the Go runtime's monotonic clock, which is virtual inside a testing/synctest
// bubble. It omits suspend and follows slewing, so nodes on Linux use NewSystem instead.
type Runtime struct{ origin time.Time }

// NewRuntime returns a Runtime whose origin is the current time.
func NewRuntime() *Runtime { return &Runtime{origin: time.Now()} }

// Now implements Clock.
func (c *Runtime) Now() Time { return Time(time.Since(c.origin)) }

// ReadWallTime implements Clock.
func (c *Runtime) ReadWallTime() time.Time { return time.Now() }
