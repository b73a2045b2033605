package routing

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A RetryBudget allows minRetryCount retries, plus one for every requestsPerRetry requests, in the last
	// one to two budgetWindow. So a busy client can hedge all that it had in flight on a node that stalls,
	// and an idle one saves nothing up.
	requestsPerRetry = 10
	minRetryCount    = 10
	budgetWindow     = time.Second
	// minHedgeCount replaces minRetryCount for a hedge, or each of many small clients would hedge all of its reads.
	minHedgeCount = 3
)

// attemptLimit allows minCount attempts, plus one for every requestsPerAttempt requests.
type attemptLimit struct{ minCount, requestsPerAttempt int64 }

// All limits apply to one count, so the attempts with a lower limit leave a reserve for the others.
var (
	hedgeLimit     = attemptLimit{minHedgeCount, requestsPerRetry}
	retryLimit     = attemptLimit{minRetryCount, requestsPerRetry}
	lateHedgeLimit = attemptLimit{2 * minRetryCount, requestsPerRetry / 3}
)

// RetryBudget bounds the hedges and retries of reads and commits together.
type RetryBudget struct {
	requestCount, admittedCount atomic.Int64

	mutex       sync.Mutex
	windowStart time.Time
	// expiredCount is the part of requestCount from before windowStart.
	expiredCount, retryCount int64
}

// RecordRequest counts a first attempt.
func (b *RetryBudget) RecordRequest() { b.requestCount.Add(1) }

// GetRequestCount returns the number of calls of RecordRequest.
func (b *RetryBudget) GetRequestCount() int64 { return b.requestCount.Load() }

// GetRetryCount returns how often AdmitRetry has reported true.
func (b *RetryBudget) GetRetryCount() int64 { return b.admittedCount.Load() }

// AdmitRetry reports whether a further attempt may start, and counts it if so.
func (b *RetryBudget) AdmitRetry() bool { return b.admitAttempt(retryLimit) }

func (b *RetryBudget) admitAttempt(limit attemptLimit) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	now, totalCount := time.Now(), b.requestCount.Load()
	if elapsed := now.Sub(b.windowStart); elapsed >= 2*budgetWindow {
		retainedShare := float64(budgetWindow) / float64(elapsed)
		b.expiredCount = totalCount - int64(float64(totalCount-b.expiredCount)*retainedShare)
		b.retryCount, b.windowStart = int64(float64(b.retryCount)*retainedShare), now.Add(-budgetWindow)
	}
	if b.retryCount >= limit.minCount+(totalCount-b.expiredCount)/limit.requestsPerAttempt {
		return false
	}
	b.retryCount++
	b.admittedCount.Add(1)
	return true
}

// settleRetries takes back count calls of AdmitRetry if they led to an answer, and otherwise counts them again.
func (b *RetryBudget) settleRetries(count int, isAnswered bool) {
	if isAnswered {
		count = -count
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.retryCount = max(0, b.retryCount+int64(count))
}
