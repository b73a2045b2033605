// Package admission decides which reads a process refuses in an overload, from their queueing delay.
//
// It is CoDel as Facebook applies it to servers: a queue that drains by itself only delays reads, and one
// that does not gets a short timeout. Only reads are refused, so streams, watermarks and commits keep
// their share of the processors. journal/admission.md has the measurements.
package admission

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// TargetDelay is the queueing delay from which a read is late.
	TargetDelay = 5 * time.Millisecond
	// MaxOverloadDelay is the queueing delay above which an overloaded process refuses a read.
	MaxOverloadDelay = 2 * TargetDelay
	// RefusalReason is the text of a refusal with lookup.CodeOverloaded.
	RefusalReason = "reads arrive faster than this node can answer them"

	// A queue is standing during an interval in which late reads outnumber the others by lateRatio. CoDel's
	// minimum would not do: connections take turns, so a quiet one is on time in any overload.
	interval  = 30 * time.Millisecond
	lateRatio = 4
	// A queue may stand for gracePeriod, which covers a slow period of a virtual machine. It is then an overload
	// if its delay grows by half of its peak so far, or reaches maxStandingDelay. The backlog of a pause does
	// neither, nor does a fixed set of callers. Up to minQueueLength reads are always better served by waiting.
	gracePeriod      = 500 * time.Millisecond
	maxStandingDelay = time.Second
	minQueueLength   = 256
	backlogInterval  = 100 * time.Millisecond
	// It ends after an overloadInterval with fewer than one refusal in minRefusalDivisor reads, or in which
	// most reads were on time.
	overloadInterval  = time.Second
	minRefusalDivisor = 16
)

// Controller is shared by every connection and protocol of a process. Its zero value is ready for use,
// and it has no goroutine or timer.
type Controller struct {
	// isMeasuring is false until a read is late, and after an interval without a late read.
	isMeasuring  atomic.Bool
	refusedCount atomic.Uint64

	mutex   sync.Mutex
	current measurement
	// peakDelay is the highest mean delay in the gracePeriod of the standingTime of the queue.
	standingTime, peakDelay time.Duration
	isOverloaded            bool
}

// measurement sums the reads of one interval.
type measurement struct {
	startedAt                                        time.Time
	readCount, lateCount, backlogCount, refusedCount int
	totalDelay                                       time.Duration
}

func (m *measurement) isStanding() bool { return m.lateCount > lateRatio*(m.readCount-m.lateCount) }

// GetRefusedCount returns the number of refused reads.
func (c *Controller) GetRefusedCount() uint64 { return c.refusedCount.Load() }

// AdmitReads reports whether to serve readCount reads that have waited for delay in socket buffers and
// for a processor. While no read is late it costs one atomic load.
func (c *Controller) AdmitReads(delay time.Duration, readCount int) bool {
	return c.decideAdmission(delay, readCount, false)
}

// AdmitBacklog is AdmitReads for input behind which the socket stays full. The growth of that queue is hidden
// in the sender, so it is an overload once it has been standing for backlogInterval.
func (c *Controller) AdmitBacklog(delay time.Duration, readCount int) bool {
	return c.decideAdmission(delay, readCount, true)
}

func (c *Controller) decideAdmission(delay time.Duration, readCount int, isBacklog bool) (isAdmitted bool) {
	if delay < TargetDelay && !c.isMeasuring.Load() {
		return true
	}
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	m := &c.current
	if elapsed := now.Sub(m.startedAt); elapsed >= overloadInterval || elapsed >= interval && !c.isOverloaded {
		c.isOverloaded = c.detectOverload(elapsed)
		c.isMeasuring.Store(m.lateCount > 0)
		*m = measurement{startedAt: now}
	}
	m.readCount += readCount
	m.totalDelay += time.Duration(readCount) * delay
	if delay >= TargetDelay {
		m.lateCount += readCount
		if isBacklog {
			m.backlogCount += readCount
		}
		c.isMeasuring.Store(true)
	}
	if c.isOverloaded && delay > MaxOverloadDelay {
		m.refusedCount += readCount
		c.refusedCount.Add(uint64(readCount))
		return false
	}
	return true
}

// detectOverload judges the current interval, which has lasted for elapsed.
func (c *Controller) detectOverload(elapsed time.Duration) bool {
	m := &c.current
	if c.isOverloaded || !m.isStanding() {
		c.standingTime, c.peakDelay = 0, 0
		return elapsed < 2*overloadInterval && m.refusedCount*minRefusalDivisor > m.readCount && 2*m.lateCount > m.readCount
	}
	// A pause of the process counts as little standing time.
	if c.standingTime += min(elapsed, 2*interval); c.standingTime >= backlogInterval && 2*m.backlogCount > m.readCount {
		return true
	}
	delay := m.totalDelay / time.Duration(m.readCount)
	if c.standingTime < gracePeriod {
		c.peakDelay = max(c.peakDelay, delay)
		return false
	}
	// Little's law gives the length of the queue.
	return delay >= min(c.peakDelay+c.peakDelay/2, maxStandingDelay) && m.totalDelay/elapsed > minQueueLength
}
