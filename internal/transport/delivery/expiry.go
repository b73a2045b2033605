package delivery

import (
	"math"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// NoExpiry is the expiry of output that holds no answer.
const NoExpiry = clock.Time(math.MaxInt64)

// ComputeExpiry returns the time after which an answer, labeled at now, must not be sent.
func ComputeExpiry(now clock.Time, status freshness.Status, age time.Duration, limits freshness.Limits, reserve time.Duration) clock.Time {
	switch status {
	case freshness.StatusFresh:
		ttl := limits.ComputeTTL(status, age)
		return now.Add(ttl - time.Duration(float64(ttl)*freshness.MaxDrift))
	case freshness.StatusDegraded:
		// The label keeps no reserve below MaxStale, so the last answers before it get one here.
		return now.Add(max(limits.MaxStale-age, reserve, minAcknowledgementDelay))
	default:
		return NoExpiry
	}
}
