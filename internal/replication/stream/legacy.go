package stream

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	// The interval factor grows by one for each nodesPerFactor nodes, up to maxIntervalFactor.
	nodesPerFactor    = 64
	maxIntervalFactor = 4
)

// IntervalFactor says how many times further apart the periodic messages of a cluster are than those of a
// small one. The fan-out of heads, builders and source members grows with its size (journal/stream-pacing.md).
type IntervalFactor int

// ComputeIntervalFactor returns a value from 1 to maxIntervalFactor.
func ComputeIntervalFactor(placement *topology.Map) IntervalFactor {
	return IntervalFactor(min(1+len(placement.Nodes)/nodesPerFactor, maxIntervalFactor))
}

// Multiply returns f times interval.
func (f IntervalFactor) Multiply(interval time.Duration) time.Duration {
	return time.Duration(f) * interval
}
