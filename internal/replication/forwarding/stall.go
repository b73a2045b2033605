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

// progressLog has the last progress of something, and the last stall before that.
type progressLog struct{ progressAt, stallStartedAt, stallEndedAt clock.Time }

func (p *progressLog) recordProgress(progressAt clock.Time, threshold time.Duration) {
	if progressAt.Sub(p.progressAt) > threshold {
		p.stallStartedAt, p.stallEndedAt = p.progressAt, progressAt
	}
	p.progressAt = max(p.progressAt, progressAt)
}

// findTimeout returns when a client that has waited since sentAfter can have timed out in the last stall.
func (p *progressLog) findTimeout(sentAfter, now clock.Time, threshold time.Duration) (timedOutAt clock.Time, hasStalled bool) {
	if timedOutAt = max(sentAfter, p.progressAt).Add(threshold); timedOutAt < now {
		return timedOutAt, true
	}
	timedOutAt = max(sentAfter, p.stallStartedAt).Add(threshold)
	return timedOutAt, timedOutAt < p.stallEndedAt
}

// stallDetector finds the periods in which a cache, the source or the route between them stood still. A wait for
// credit or in the leader's queue is no stall, because frames still arrive.
type stallDetector struct {
	// These are the shortest round trips to the leader since rotatedAt, and in the period before.
	roundTrip, previousRoundTrip time.Duration
	rotatedAt                    clock.Time
	// source is the source's progress as this cache has heard of it, and steps the cache's own.
	source, steps progressLog
}

func newStallDetector(now clock.Time) stallDetector {
	started := progressLog{now, now, now}
	return stallDetector{roundTrip: noRoundTrip, previousRoundTrip: noRoundTrip, rotatedAt: now, source: started, steps: started}
}

func (d *stallDetector) recordStep(current route, now clock.Time) {
	d.steps.recordProgress(now, stallMargin)
	if current.link == nil {
		return
	}
	if now.Sub(d.rotatedAt) >= roundTripPeriod {
		d.roundTrip, d.previousRoundTrip, d.rotatedAt = noRoundTrip, d.roundTrip, now
	}
	d.roundTrip = min(d.roundTrip, current.status.roundTrip+current.roundTrip)
	d.source.recordProgress(current.receivedAt.Add(-current.status.silence), d.computeThreshold())
}

// computeThreshold returns the longest silence that is no stall.
func (d *stallDetector) computeThreshold() time.Duration {
	if roundTrip := min(d.roundTrip, d.previousRoundTrip); roundTrip != noRoundTrip {
		return roundTrip + stallMargin
	}
	return stallMargin
}
