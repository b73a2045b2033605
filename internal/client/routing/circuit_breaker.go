package routing

import (
	"sync"
	"time"
)

const (
	// A circuitBreaker is open while failures lead successes by openingFailureCount. A few successes among
	// many failures, as on another path, do not close it.
	openingFailureCount = 16
	maxFailureCount     = openingFailureCount + 2
	// An open one admits a retry in each probeInterval, and closes after resetDelay without a failure.
	probeInterval = 100 * time.Millisecond
	resetDelay    = time.Second
)

// circuitBreaker admits the retries of refused reads while they tend to succeed. In an outage
// that every peer shares, the RetryBudget alone would delay a tenth of the refusals by another region's round trip.
type circuitBreaker struct {
	mutex              sync.Mutex
	failureCount       int
	failedAt, probedAt time.Time
}

func (b *circuitBreaker) admitRetry() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.failureCount < openingFailureCount {
		return true
	}
	switch now := time.Now(); {
	case now.Sub(b.failedAt) >= resetDelay:
		b.failureCount = 0
	case now.Sub(b.probedAt) >= probeInterval:
		b.probedAt = now
	default:
		return false
	}
	return true
}

// recordOutcome takes that of a whole read, whose first retry often fails in a stale region before another succeeds.
func (b *circuitBreaker) recordOutcome(isSuccess bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if isSuccess {
		b.failureCount = max(0, b.failureCount-1)
	} else {
		b.failureCount, b.failedAt = min(maxFailureCount, b.failureCount+1), time.Now()
	}
}
