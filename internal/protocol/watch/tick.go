package watch

import (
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
