package forwarding

import "time"

const (
	groupingDivisor = 8
	// The runtime's timers cannot keep a pause below minGroupingDelay short.
	minGroupingDelay = time.Millisecond
	maxGroupingDelay = 4 * time.Millisecond
	// batchIntervalPerNode keeps a whole fleet below 30,000 batches a second.
	batchIntervalPerNode = time.Second / 30_000
	// maxFleetPause leaves the sender time to report a timeout within 2.5 s.
	maxFleetPause = 70 * time.Millisecond
)

// ComputeGroupingDelay returns how long to pause after sending transactions whose commit takes at least
// baseLatency. Those that arrive meanwhile share one message, one fsync and one segment
// (journal/write-cost.md). On a local network it is zero.
func ComputeGroupingDelay(baseLatency time.Duration) time.Duration {
	if baseLatency < groupingDivisor*minGroupingDelay {
		return 0
	}
	return min(baseLatency/groupingDivisor, maxGroupingDelay)
}

// computeSendPause returns the sender's pause after a batch. In a large fleet it is longer, because the
// leader pays for each message. It stays below the base latency, so a caller that waits for each result
// is not delayed, and it is short during a feed, which needs fine pacing.
func (f *Forwarder) computeSendPause() time.Duration {
	baseLatency := f.window.getBaseLatency()
	fleetPause := min(maxFleetPause, time.Duration(len(f.env.Topology.Load().Nodes))*batchIntervalPerNode)
	// A new leader's latency is unknown, and it gets the backlog of every cache.
	if baseLatency == 0 && fleetPause > maxGroupingDelay {
		return fleetPause
	}
	// A batch costs the source less than an entry, so the sender pauses half as long as the leader.
	pause := ComputeGroupingDelay(baseLatency) / 2
	if pause == 0 || f.bulk.cost+f.inFlightBulkCost > 0 {
		return pause
	}
	return max(pause, min(baseLatency/2, fleetPause))
}
