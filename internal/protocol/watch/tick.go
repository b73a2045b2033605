package watch

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"
)

// ComputeTickDelay returns the time until the next multiple of interval, in (0, interval], on a grid
// whose phase depends on nodeName. The periodic work of one node then shares its wakeups, which are
// most of an idle node's CPU time, and different nodes stay out of step. A step of the wall clock
// only shortens one delay.
func ComputeTickDelay(nodeName string, interval time.Duration) time.Duration {
	phase := xxh3.HashString(nodeName) % uint64(time.Second)
	return interval - time.Duration((uint64(time.Now().UnixNano())+phase)%uint64(interval))
}

// WaitForTick is Sleep for ComputeTickDelay. Multiples of 100 ms share the most wakeups (journal/idle-cost.md).
func WaitForTick(ctx context.Context, nodeName string, interval time.Duration) bool {
	return Sleep(ctx, ComputeTickDelay(nodeName, interval))
}

// AlignDelay shortens delay, if it can, so that it ends with a tick of 100 ms.
func AlignDelay(nodeName string, delay time.Duration) time.Duration {
	const interval = 100 * time.Millisecond
	first := ComputeTickDelay(nodeName, interval)
	if delay < first {
		return delay
	}
	return first + (delay - first).Truncate(interval)
}
