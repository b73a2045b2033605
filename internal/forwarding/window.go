package forwarding

import (
	"math"
	"time"
)

const (
	minBulkWindow = 2 * targetBatchCost
	maxBulkWindow = 16 << 20
	// queueingMargin, plus a quarter of the base latency, is the queueing delay that bulk may cause.
	queueingMargin = 3 * time.Millisecond
	// baseLatencyPeriod is how soon a slower route or disk becomes the new base latency.
	baseLatencyPeriod = 5 * time.Second
	noLatency         = time.Duration(math.MaxInt64 / 2)

	// At the lag threshold bulk may send laggingBulkRate cost units per second. The rate halves with
	// each further quarter of the threshold, down to minBulkRate.
	laggingBulkRate = 32 << 20
	minBulkRate     = 2 << 20
)

// bulkWindow limits the cost of unanswered bulk batches to what the route to the source carries
// without queueing. It is delay-based congestion control: once per round trip it compares the lowest
// latency of that round with the lowest of the last seconds. It is a pure state machine.
type bulkWindow struct {
	limit int
	// isLimiting says that the limit held a batch back during this round.
	isLimiting     bool
	roundStartedAt time.Time
	roundLatency   time.Duration
	// baseLatencies are the lowest latencies of the current and the previous period.
	baseLatencies   [2]time.Duration
	periodStartedAt time.Time
}

func newBulkWindow() bulkWindow {
	return bulkWindow{limit: minBulkWindow, roundLatency: noLatency, baseLatencies: [2]time.Duration{noLatency, noLatency}}
}

// admitBatch reports whether a batch of cost may join inFlightCost. One batch is always admitted.
func (w *bulkWindow) admitBatch(inFlightCost, cost int) bool {
	if inFlightCost > 0 && inFlightCost+cost > w.limit {
		w.isLimiting = true
		return false
	}
	return true
}

// recordLatency takes the reply to a batch of either lane that was sent once.
func (w *bulkWindow) recordLatency(sentAt, now time.Time, isBulk bool) {
	latency := now.Sub(sentAt)
	if now.Sub(w.periodStartedAt) > baseLatencyPeriod {
		w.periodStartedAt, w.baseLatencies = now, [2]time.Duration{noLatency, w.baseLatencies[0]}
	}
	w.baseLatencies[0] = min(w.baseLatencies[0], latency)
	if !isBulk {
		return
	}
	w.roundLatency = min(w.roundLatency, latency)
	if sentAt.Before(w.roundStartedAt) {
		return
	}
	baseLatency := min(w.baseLatencies[0], w.baseLatencies[1])
	switch queueing, tolerance := w.roundLatency-baseLatency, baseLatency/4+queueingMargin; {
	case queueing > tolerance:
		w.limit = max(minBulkWindow, w.limit*2/3)
	case w.isLimiting && queueing < tolerance/2:
		w.limit = min(maxBulkWindow, w.limit*3/2)
	case w.isLimiting:
		w.limit = min(maxBulkWindow, w.limit+targetBatchCost)
	}
	w.roundStartedAt, w.roundLatency, w.isLimiting = now, noLatency, false
}

// computeLagDelay returns the pause after a bulk batch of cost while the streams are streamAge old.
func computeLagDelay(cost int, streamAge, lagThreshold time.Duration) time.Duration {
	if streamAge <= lagThreshold {
		return 0
	}
	halvingCount := 4 * float64(streamAge-lagThreshold) / float64(lagThreshold)
	rate := max(minBulkRate, laggingBulkRate*math.Exp2(-halvingCount))
	return time.Duration(float64(cost) / rate * float64(time.Second))
}
