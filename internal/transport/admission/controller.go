// Package admission decides which reads a process refuses in an overload, from their queueing delay.
//
// It is CoDel as Facebook applies it to servers: a queue that drains by itself only delays reads, and a
// standing queue gets a short timeout. Only reads are refused, so streams, watermarks and commits keep
// their share of the processors. journal/overload-shedding.md has the measurements.
package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// TargetDelay is the queueing delay from which a read is late.
	TargetDelay = 10 * time.Millisecond
	// MaxOverloadDelay is the queueing delay above which an overloaded process refuses a read.
	MaxOverloadDelay = 2 * TargetDelay
	// RefusalReason is the text of a refusal with lookup.CodeOverloaded.
	RefusalReason = "overloaded: reads arrive faster than this node can answer them"

	// A process is overloaded after an interval in which late reads outnumbered the others by lateRatio.
	// CoDel's minimum would not do: connections take turns, so a quiet one is punctual in any overload.
	interval  = 100 * time.Millisecond
	lateRatio = 9
)

// Controller is shared by every connection and protocol of a process. Its zero value is ready for use,
// and it has no goroutine or timer.
type Controller struct {
	// isMeasuring is false until a read is late, and after an interval without a late read.
	isMeasuring  atomic.Bool
	refusedCount atomic.Uint64

	mutex                    sync.Mutex
	intervalEnd              time.Time
	lateCount, punctualCount int
	isOverloaded             bool
}

// GetRefusedCount returns the number of reads that AdmitReads has refused.
func (c *Controller) GetRefusedCount() uint64 { return c.refusedCount.Load() }

// AdmitReads reports whether to serve readCount reads that have waited for delay in socket buffers and
// for a processor. While no read is late it costs one atomic load.
func (c *Controller) AdmitReads(delay time.Duration, readCount int) bool {
	if delay < TargetDelay && !c.isMeasuring.Load() {
		return true
	}
	if c.recordReads(delay >= TargetDelay, readCount) && delay > MaxOverloadDelay {
		c.refusedCount.Add(uint64(readCount))
		return false
	}
	return true
}

func (c *Controller) recordReads(isLate bool, readCount int) (isOverloaded bool) {
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if overrun := now.Sub(c.intervalEnd); overrun >= 0 {
		// Counts from before an idle period or a pause of the process say nothing about the present queue.
		c.isOverloaded = overrun < interval && c.lateCount > lateRatio*c.punctualCount
		c.isMeasuring.Store(c.lateCount > 0)
		c.intervalEnd, c.lateCount, c.punctualCount = now.Add(interval), 0, 0
	}
	switch {
	case isLate:
		c.lateCount += readCount
		c.isMeasuring.Store(true)
	case c.isMeasuring.Load():
		c.punctualCount += readCount
	default:
		c.intervalEnd = time.Time{}
	}
	return c.isOverloaded
}
