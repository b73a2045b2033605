package forwarding

import (
	"math"
	"time"
)

const (
	minBulkWindow = targetBatchCost
	maxBulkWindow = 16 << 20
	// Bulk aims at a latency of latencyFactor times the base latency, plus latencyMargin.
	latencyFactor = 1.4
	latencyMargin = 2 * time.Millisecond
	// The window shrinks while the cache's goroutines wait longer than maxSchedulingDelay for a processor,
	// on average over schedulingSampleCount wakeups. Its reads wait as long at every step.
	maxSchedulingDelay    = 2 * time.Millisecond
	schedulingSampleCount = 32
	// baseLatencyPeriod is how soon a slower route becomes the new base latency.
	baseLatencyPeriod = 5 * time.Second

	// At the lag threshold bulk may send laggingBulkRate cost units per second. The rate halves with
	// each further quarter of the threshold, down to minBulkRate.
	laggingBulkRate = 32 << 20
	minBulkRate     = 2 << 20
	// Past smallFleetNodeCount the floor shrinks, so that the sum over all caches stays the same.
	smallFleetNodeCount = 18
)

// bulkWindow limits the cost of unanswered bulk batches to what the source commits within the target
// latency, so that the excess waits on the cache. Once per round trip it sets the limit to the measured
// delivery rate times that target: below capacity the limit grows by latencyFactor, and at capacity it
// stands still. It is a pure state machine. journal/bulk-feeds.md has the alternatives.
type bulkWindow struct {
	limit          int
	roundStartedAt time.Time
	roundCost      int
	// baseLatencies are the lowest latencies, without the time queued at the source, of the current and
	// the previous period.
	baseLatencies   [2]time.Duration
	periodStartedAt time.Time
	schedulingDelay time.Duration
}

func newBulkWindow() bulkWindow { return bulkWindow{limit: minBulkWindow} }

func (w *bulkWindow) getBaseLatency() time.Duration {
	return min(w.baseLatencies[0], w.baseLatencies[1])
}

// computePacingDelay spreads one window over the base latency, so that it never arrives as a burst.
func (w *bulkWindow) computePacingDelay(cost int) time.Duration {
	return time.Duration(float64(w.getBaseLatency()) * min(1, float64(cost)/float64(w.limit)) / latencyFactor)
}

func (w *bulkWindow) recordSchedulingDelay(delay time.Duration) {
	w.schedulingDelay += (delay - w.schedulingDelay) / schedulingSampleCount
}

// recordReply takes the reply to a batch that was sent once. bulkCost is zero for an interactive one.
func (w *bulkWindow) recordReply(sentAt, now time.Time, queueing time.Duration, bulkCost int) {
	latency := max(0, now.Sub(sentAt)-queueing)
	if w.periodStartedAt.IsZero() {
		w.baseLatencies[0] = latency
	}
	if now.Sub(w.periodStartedAt) > baseLatencyPeriod {
		w.periodStartedAt, w.baseLatencies = now, [2]time.Duration{latency, w.baseLatencies[0]}
	}
	w.baseLatencies[0] = min(w.baseLatencies[0], latency)
	w.roundCost += bulkCost
	if bulkCost == 0 || sentAt.Before(w.roundStartedAt) {
		return
	}
	target := latencyFactor*float64(w.getBaseLatency()) + float64(latencyMargin)
	deliverable := float64(w.roundCost) * target / float64(max(1, now.Sub(w.roundStartedAt)))
	deliverable *= float64(maxSchedulingDelay) / float64(max(w.schedulingDelay, maxSchedulingDelay))
	w.limit = max(minBulkWindow, w.limit*3/4, int(min(deliverable, maxBulkWindow)))
	w.roundStartedAt, w.roundCost = now, 0
}

// computeLagDelay returns the pause after a bulk batch of cost while the streams are streamAge old.
func computeLagDelay(cost, nodeCount int, streamAge, lagThreshold time.Duration) time.Duration {
	if streamAge <= lagThreshold {
		return 0
	}
	halvingCount := 4 * float64(streamAge-lagThreshold) / float64(lagThreshold)
	rate := max(minBulkRate*smallFleetNodeCount/float64(max(nodeCount, smallFleetNodeCount)), laggingBulkRate*math.Exp2(-halvingCount))
	return time.Duration(float64(cost) / rate * float64(time.Second))
}
