package freshness

import (
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// Cutoff is the Moment of the latest event of one kind. The zero value has none, and is ready for concurrent use.
type Cutoff struct{ moment atomic.Uint64 }

// Load returns UnknownMoment before the first Raise.
func (c *Cutoff) Load() Moment { return Moment(c.moment.Load()) }

// Raise records an event at now, unless a later one is known.
func (c *Cutoff) Raise(now clock.Time) {
	for next := uint64(NewMoment(now)); ; {
		if previous := c.moment.Load(); previous >= next || c.moment.CompareAndSwap(previous, next) {
			return
		}
	}
}
