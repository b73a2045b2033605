package write

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	// A window aims at a latency of latencyFactor times the base latency, plus its margin.
	latencyFactor = 1.4
	minWindow     = 2 * targetBatchCost

	// The grouping delay is two thirds of the base latency above localLatency.
	localLatency = 8 * time.Millisecond
	// The runtime's timers cannot keep a pause below minGroupingDelay short.
	minGroupingDelay = time.Millisecond
	maxGroupingDelay = 16 * time.Millisecond
)

// ComputeGroupingDelay returns how long to pause after sending transactions whose commit takes at least
// baseLatency. Those that arrive meanwhile share one message, one fsync and one segment
// (journal/write-cost.md). On a local network it is zero.
func ComputeGroupingDelay(baseLatency time.Duration) time.Duration {
	if delay := (baseLatency - localLatency) * 2 / 3; delay >= minGroupingDelay {
		return min(delay, maxGroupingDelay)
	}
	return 0
}

// window limits the cost of a lane's batches inside the Database, which is first in, first out, to what it commits
// within the target latency. The limit is the delivery rate, measured once per round trip, times that target:
// below capacity the limit grows by latencyFactor, and at capacity it stands still. It is a pure state machine.
// journal/bulk-feeds.md has the alternatives.
type window struct {
	minLimit int
	margin   time.Duration

	limit, startedCost int
	roundStartedAt     clock.Time
	roundCost          int
	// rate is the recent maximum of the delivered cost per nanosecond.
	rate float64
}

func (w *window) recordReply(cost int, startedAt, now clock.Time, baseLatency time.Duration) {
	w.startedCost -= cost
	latency, target := float64(now.Sub(startedAt)), latencyFactor*float64(baseLatency)+float64(w.margin)
	w.roundCost += cost
	if cost > 0 && startedAt >= w.roundStartedAt {
		// Late replies arrive in bursts, whose rate must not raise the limit.
		rate := float64(w.roundCost) / float64(max(time.Millisecond, now.Sub(w.roundStartedAt)))
		w.rate = max(w.rate*3/4, rate*target/max(target, latency))
		w.roundStartedAt, w.roundCost = now, 0
	}
	// From a fixed minimum, a distant quorum would let a burst expire before the limit has grown.
	minLimit := max(float64(w.minLimit), minRate*target/float64(time.Second))
	if latency > 2*target {
		// For a very slow Database, minLimit is seconds of work.
		minLimit = min(minLimit, max(minWindow, w.rate*(target+float64(stallTimeout))))
	}
	w.limit = int(max(minLimit, min(w.rate*target, laneBudget)))
}
