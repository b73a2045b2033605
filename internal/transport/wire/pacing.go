package wire

import "time"

// A Caller with many calls in flight holds new requests back, so that they share one write call here,
// one read call and one lookup at the peer, and one write call for their replies. It sends them once they
// are a third of the recent peak of open calls, so a fixed number of callers never leaves the connection idle.
// journal/whole-mix-speed.md has the measurements.
const (
	minPacedCalls = 8
	maxHoldTime   = 500 * time.Microsecond
	maxHeldCalls  = 128
	maxHeldBytes  = 16 << 10
)

// pacer is guarded by Conn.mutex.
type pacer struct {
	isPaced bool
	// batchDelay is Endpoint.BatchDelay, and flushedAt is kept only if that is set.
	batchDelay time.Duration
	flushedAt  time.Time
	// peakCallCount is the largest number of open calls. It halves whenever a hold times out.
	peakCallCount int
	// holdCount is the number of requests that ends the current hold, or zero without one.
	holdCount int
	holdTimer *time.Timer
}

// unlockAndPace requests a flush of the queued requests, now or when the hold timer fires.
func (c *Caller) unlockAndPace() {
	queue := &c.queuedReads
	queue.flushCount.Store(int32(c.holdCount))
	if c.queuedFrameCount == 0 && queue.newest.Load() == nil {
		c.mutex.Unlock()
		return
	}
	heldCount := int(queue.count.Load())
	c.peakCallCount = max(c.peakCallCount, c.calls.countOpen()+heldCount)
	if !c.isFlushRequested && !c.isFlushing {
		if heldCount += c.queuedFrameCount; len(c.output) >= maxHeldBytes {
			heldCount = maxHeldCalls
		}
	} else if queue.newest.Load() == nil {
		c.mutex.Unlock()
		return
	}
	flushCount, holdTime := c.holdCount, time.Duration(0)
	if flushCount == 0 {
		flushCount, holdTime = c.planHold()
	}
	if max(1, heldCount) >= flushCount {
		c.unlockAndEndHold()
		return
	}
	if holdTime > 0 {
		c.holdCount = flushCount
		if queue.flushCount.Store(int32(flushCount)); c.holdTimer == nil {
			c.holdTimer = time.AfterFunc(holdTime, c.handleHoldTimeout)
		} else {
			c.holdTimer.Reset(holdTime)
		}
	}
	c.mutex.Unlock()
}

// planHold returns the number of requests, and the time, at which a hold that starts now ends.
func (p *pacer) planHold() (flushCount int, holdTime time.Duration) {
	if p.batchDelay > 0 {
		if remaining := p.batchDelay - time.Since(p.flushedAt); remaining > 0 {
			return maxHeldCalls, remaining
		}
	}
	if !p.isPaced || p.peakCallCount <= minPacedCalls {
		return 0, 0
	}
	return min(p.peakCallCount/3, maxHeldCalls), maxHoldTime
}

func (c *Caller) handleHoldTimeout() {
	c.mutex.Lock()
	c.peakCallCount /= 2
	c.unlockAndEndHold()
}

func (c *Caller) unlockAndEndHold() {
	// flushCount is cleared first, so a read that is queued after the others were taken starts its own hold.
	if c.queuedReads.flushCount.Store(0); c.holdCount > 0 {
		c.holdCount = 0
		c.holdTimer.Stop()
	}
	if c.batchDelay > 0 {
		c.flushedAt = time.Now()
	}
	c.startQueuedReadsLocked()
	c.unlockAndRequestFlush()
}
