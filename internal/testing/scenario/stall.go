package scenario

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	heartbeatPeriod = 2 * time.Millisecond
	// minPrintedStall is the stall from which a second of the timeline names it.
	minPrintedStall = 20 * time.Millisecond
)

// stallDetector measures how late this process runs a goroutine. Such a delay counts as latency, and
// it is the generator's, the clients' or the machine's, not the nodes'.
type stallDetector struct{ longest atomic.Int64 }

func (d *stallDetector) run(ctx context.Context) {
	for ctx.Err() == nil {
		start := time.Now()
		time.Sleep(heartbeatPeriod)
		if stall := int64(time.Since(start) - heartbeatPeriod); stall > d.longest.Load() {
			d.longest.Store(stall)
		}
	}
}

// takeLongest returns the longest stall since the last call.
func (d *stallDetector) takeLongest() time.Duration { return time.Duration(d.longest.Swap(0)) }
