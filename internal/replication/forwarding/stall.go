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
	// maxStallCount covers every stall that a write survives.
	maxStallCount = int(roundTripPeriod / stallMargin)
)

// stallDetector finds the periods in which a cache, the source or the route between them stood still. A wait for
// credit or in the leader's queue is no stall, because frames still arrive.
type stallDetector struct {
	// These are the shortest round trips to the leader since rotatedAt, and in the period before.
	roundTrip, previousRoundTrip time.Duration
	rotatedAt                    clock.Time
	// progressAt is the source's last progress that this cache has heard of.
	progressAt clock.Time
	// endedStalls are the last maxStallCount stalls before progressAt, oldest first.
	endedStalls []stall
}

type stall struct{ startedAt, endedAt clock.Time }

func newStallDetector(now clock.Time) stallDetector {
	return stallDetector{roundTrip: noRoundTrip, previousRoundTrip: noRoundTrip, rotatedAt: now, progressAt: now}
}

func (d *stallDetector) recordRoute(current route, now clock.Time) {
	if now.Sub(d.rotatedAt) >= roundTripPeriod {
		d.roundTrip, d.previousRoundTrip, d.rotatedAt = noRoundTrip, d.roundTrip, now
	}
	d.roundTrip = min(d.roundTrip, current.status.roundTrip+current.roundTrip)
	progressAt := current.receivedAt.Add(-current.status.silence)
	if progressAt.Sub(d.progressAt) > d.computeThreshold() {
		d.endedStalls = append(d.endedStalls, stall{startedAt: d.progressAt, endedAt: progressAt})
		d.endedStalls = d.endedStalls[max(0, len(d.endedStalls)-maxStallCount):]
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

// computeTimeout returns the earliest timeout of a client that has waited since waitingSince, in a stall from startedAt.
func (d *stallDetector) computeTimeout(waitingSince, startedAt clock.Time) clock.Time {
	return max(waitingSince, startedAt).Add(d.computeThreshold())
}

// findLastTimeout returns when a client that has waited since waitingSince can have timed out in the last stall.
func (d *stallDetector) findLastTimeout(waitingSince, now clock.Time) (timedOutAt clock.Time, hasStalled bool) {
	if timedOutAt = d.computeTimeout(waitingSince, d.progressAt); timedOutAt < now || len(d.endedStalls) == 0 {
		return timedOutAt, timedOutAt < now
	}
	last := d.endedStalls[len(d.endedStalls)-1]
	timedOutAt = d.computeTimeout(waitingSince, last.startedAt)
	return timedOutAt, timedOutAt < last.endedAt
}

// findFirstTimeout returns the timeout in the first stall since waitingSince. findLastTimeout must have found one.
func (d *stallDetector) findFirstTimeout(waitingSince clock.Time) clock.Time {
	for _, ended := range d.endedStalls {
		if timedOutAt := d.computeTimeout(waitingSince, ended.startedAt); timedOutAt < ended.endedAt {
			return timedOutAt
		}
	}
	return d.computeTimeout(waitingSince, d.progressAt)
}
