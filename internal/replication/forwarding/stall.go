package forwarding

import (
	"math"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	// stallMargin is the silence, beyond a round trip, that makes a stall. A busy link is pinged well within it.
	stallMargin = 250 * time.Millisecond
	// roundTripPeriod exceeds every stall that a write survives, so that no stall raises the usual round trip.
	roundTripPeriod = 3 * time.Second
	noRoundTrip     = time.Duration(math.MaxInt64)
)

// stallDetector finds the periods in which a cache, the source or the route between them stood still. A wait for
// credit or in the leader's queue is no stall, because frames still arrive.
type stallDetector struct {
	// These are the shortest round trips to the leader since rotatedAt, and in the period before.
	roundTrip, previousRoundTrip time.Duration
	rotatedAt                    clock.Time
	// progressAt is the source's last progress that this cache has heard of. The last stall before it lasted from startedAt to endedAt.
	progressAt, startedAt, endedAt clock.Time
}

func newStallDetector(now clock.Time) stallDetector {
	return stallDetector{roundTrip: noRoundTrip, previousRoundTrip: noRoundTrip, rotatedAt: now, progressAt: now, startedAt: now, endedAt: now}
}

func (d *stallDetector) recordRoute(current route, now clock.Time) {
	if now.Sub(d.rotatedAt) >= roundTripPeriod {
		d.roundTrip, d.previousRoundTrip, d.rotatedAt = noRoundTrip, d.roundTrip, now
	}
	d.roundTrip = min(d.roundTrip, current.status.roundTrip+current.roundTrip)
	progressAt := current.receivedAt.Add(-current.status.silence)
	if progressAt.Sub(d.progressAt) > d.computeThreshold() {
		d.startedAt, d.endedAt = d.progressAt, progressAt
	}
	d.progressAt = max(d.progressAt, progressAt)
}

// computeThreshold returns the longest silence that is no stall.
func (d *stallDetector) computeThreshold() time.Duration {
	if roundTrip := min(d.roundTrip, d.previousRoundTrip); roundTrip != noRoundTrip {
		return roundTrip + stallMargin
	}
	return stallMargin
}

// findTimeout returns when a client that has waited since sentAfter can have timed out in the last stall.
func (d *stallDetector) findTimeout(sentAfter, now clock.Time) (timedOutAt clock.Time, hasStalled bool) {
	if timedOutAt = max(sentAfter, d.progressAt).Add(d.computeThreshold()); timedOutAt < now {
		return timedOutAt, true
	}
	timedOutAt = max(sentAfter, d.startedAt).Add(d.computeThreshold())
	return timedOutAt, timedOutAt < d.endedAt
}
