package routing

import (
	"sync"
	"time"
)

const (
	// A gate closes when failures lead successes by closingDebt. A few successes among many failures, as
	// on another path, then do not reopen it.
	closingDebt  = 16
	maxRetryDebt = closingDebt + 2
	// A closed gate admits one retry in each probeInterval, and opens after reopenDelay without a failure.
	probeInterval = 100 * time.Millisecond
	reopenDelay   = time.Second
)

// retryGate admits the retries of refused keys on one peer while they tend to succeed. In an outage
// that every peer shares, they would only multiply the load and delay the refusals.
type retryGate struct {
	mutex              sync.Mutex
	debt               int
	failedAt, probedAt time.Time
}

func (g *retryGate) admitRetry() bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.debt < closingDebt {
		return true
	}
	switch now := time.Now(); {
	case now.Sub(g.failedAt) >= reopenDelay:
		g.debt = 0
	case now.Sub(g.probedAt) >= probeInterval:
		g.probedAt = now
	default:
		return false
	}
	return true
}

func (g *retryGate) recordOutcome(isSuccess bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isSuccess {
		g.debt = max(0, g.debt-1)
	} else {
		g.debt, g.failedAt = min(maxRetryDebt, g.debt+1), time.Now()
	}
}
