package escalation

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// readingInterval separates the readings of a callerClock, which cover more than maxSettingsAge.
	readingInterval = 250 * time.Millisecond
	maxReadingCount = 16
)

// clockReading has the caller's clock when it sent a frame, and this node's when that arrived.
type clockReading struct{ sentAt, receivedAt clock.Time }

// callerClock holds readings of one connection, oldest first. With them a member finds a freeze of its own clock even
// if it hears from no node but the caller. It is immutable.
type callerClock []clockReading

// addReading returns the readings for the request that has added, and those to keep for the next frame.
func (c callerClock) addReading(added clockReading) (current, kept callerClock) {
	current = append(slices.Clip(c[max(0, len(c)-maxReadingCount):]), added)
	if len(c) > 0 && added.receivedAt.Sub(c[len(c)-1].receivedAt) < readingInterval {
		return current, c
	}
	return current, current
}

// correctMoment makes moment older by the time that the caller's clock has gained since then, through the last reading.
// A moment from before the first reading is unverified.
func (c callerClock) correctMoment(moment freshness.Moment) freshness.Moment {
	last := c[len(c)-1]
	for _, earlier := range slices.Backward(c) {
		if freshness.NewMoment(earlier.receivedAt) <= moment {
			lostDuration := last.sentAt.Sub(earlier.sentAt) - last.receivedAt.Sub(earlier.receivedAt)
			return moment - freshness.Moment(max(0, lostDuration))
		}
	}
	return moment.MarkUnverified()
}
