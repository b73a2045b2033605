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
	// After debtProbeInterval without an attempt, one may exceed the limit of the debt. Without replies nothing else
	// would find a peer that has recovered.
	debtProbeInterval = 4 * time.Second
	// The debt ends after that interval with minTimelyReplyCount replies and no overdue request. An infrequent caller
	// would otherwise need minutes to pay for a pause, and could not leave a region that fails meanwhile.
	minTimelyReplyCount = 4
)

// attemptLimit allows minCount attempts, plus one for every requestsPerAttempt requests, up to a RetryBudget.debt of
// maxDebt. A requestsPerAttempt of zero exempts the attempt from that count.
type attemptLimit struct {
	minCount, requestsPerAttempt int64
	maxDebt                      float64
}

// All limits apply to the same counts, so the attempts with a lower limit leave a reserve for the others.
var (
	hedgeLimit     = attemptLimit{minHedgeCount, requestsPerRetry, 0.5}
	retryLimit     = attemptLimit{minRetryCount, requestsPerRetry, 1}
	lateHedgeLimit = attemptLimit{2 * minRetryCount, requestsPerRetry / 3, 1}
	failoverLimit  = attemptLimit{maxDebt: 1}
)

// RetryBudget bounds the hedges, retries and failovers of reads and commits together. Besides their rate it bounds
// their debt, which time alone never reduces, because no node reports a queue in the network. So however few requests a
// caller sends, its further attempts that are late or lost stay within a tenth of the requests that get a reply.
type RetryBudget struct {
	requestCount, admittedCount atomic.Int64
	// Each request ends in one of these.
	repliedCount, unrepliedCount atomic.Int64

	mutex       sync.Mutex
	windowStart time.Time
	// expiredCount is the part of requestCount from before windowStart.
	expiredCount, retryCount int64
	// debt is the used share of an allowance: maxLocalAttempts for each open request and for minHedgeCount others, so
	// that all can leave a region that stops. It includes the payments of creditedCount replies.
	debt                   float64
	creditedCount          int64
	admittedAt, creditedAt time.Time
}

// RecordRequest counts a first attempt. RecordEnd must follow.
func (b *RetryBudget) RecordRequest() { b.requestCount.Add(1) }

// RecordEnd follows the last attempt of a request.
func (b *RetryBudget) RecordEnd(hasReply bool) {
	if hasReply {
		b.repliedCount.Add(1)
	} else {
		b.unrepliedCount.Add(1)
	}
}

// GetRequestCount returns the number of calls of RecordRequest.
func (b *RetryBudget) GetRequestCount() int64 { return b.requestCount.Load() }

// GetRetryCount returns the number of hedges and retries that have been admitted.
func (b *RetryBudget) GetRetryCount() int64 { return b.admittedCount.Load() }

// AdmitRetry reports whether a further attempt may start, and counts it if so.
func (b *RetryBudget) AdmitRetry() bool { return b.admitAttempt(retryLimit) }

// AdmitFailover is AdmitRetry for an attempt whose predecessors are on their way to silent nodes.
func (b *RetryBudget) AdmitFailover() bool { return b.admitAttempt(failoverLimit) }

// RefundAttempt cancels the debt of an attempt whose prompt reply shows that it has joined no queue.
func (b *RetryBudget) RefundAttempt() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	attemptCost := b.creditReplies()
	b.debt = max(0, b.debt-attemptCost)
}

// hasLostLateAttempts reports whether the debt is beyond what early hedges and a few others reach.
func (b *RetryBudget) hasLostLateAttempts() bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.creditReplies()
	return b.debt > (1+hedgeLimit.maxDebt)/2
}

func (b *RetryBudget) admitAttempt(limit attemptLimit) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	attemptCost := b.creditReplies()
	if b.debt+attemptCost > limit.maxDebt && (limit == hedgeLimit || time.Since(b.admittedAt) < debtProbeInterval) {
		return false
	}
	if limit.requestsPerAttempt > 0 {
		if recentCount := b.countRecentRequests(); b.retryCount >= limit.minCount+recentCount/limit.requestsPerAttempt {
			return false
		}
		b.retryCount++
		b.admittedCount.Add(1)
	}
	b.debt, b.admittedAt = min(1, b.debt+attemptCost), time.Now()
	return true
}

func (b *RetryBudget) countOpenRequests() int64 {
	endedCount := b.repliedCount.Load() + b.unrepliedCount.Load()
	return b.requestCount.Load() - endedCount
}

// creditReplies brings debt up to date, and returns what an attempt adds to it. The caller holds the mutex.
func (b *RetryBudget) creditReplies() (attemptCost float64) {
	repliedCount, now := b.repliedCount.Load(), time.Now()
	if repliedCount-b.creditedCount >= minTimelyReplyCount && now.Sub(b.creditedAt) >= debtProbeInterval {
		b.debt = 0
	}
	b.creditedAt = now
	attemptCost = 1 / float64(maxLocalAttempts*(minHedgeCount+b.countOpenRequests()))
	b.debt, b.creditedCount = max(0, b.debt-float64(repliedCount-b.creditedCount)*attemptCost/requestsPerRetry), repliedCount
	return attemptCost
}

// countRecentRequests moves the window. The caller holds the mutex.
func (b *RetryBudget) countRecentRequests() int64 {
	now, totalCount := time.Now(), b.requestCount.Load()
	if elapsed := now.Sub(b.windowStart); elapsed >= 2*budgetWindow {
		retainedShare := float64(budgetWindow) / float64(elapsed)
		b.expiredCount = totalCount - int64(float64(totalCount-b.expiredCount)*retainedShare)
		b.retryCount, b.windowStart = int64(float64(b.retryCount)*retainedShare), now.Add(-budgetWindow)
	}
	return totalCount - b.expiredCount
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
