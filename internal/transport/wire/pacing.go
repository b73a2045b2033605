package wire

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// journal/adaptive-batching.md has the measurements behind these values.
const (
	// A hold lasts holdFactor times as long as the write calls after it, and at most maxHoldTime.
	holdFactor  = 20
	maxHoldTime = 8 * time.Millisecond
	// A write call that takes longer than maxWriteCost was blocked or preempted for the rest.
	maxWriteCost = 200 * time.Microsecond
	// A hold also ends at 1/heldShareDivisor of the recent peak of open calls, so a fixed number of callers
	// never leaves the connections idle. Nothing is held up to a peak of minPacedCalls.
	heldShareDivisor = 3
	minPacedCalls    = 8
	// maxHeldBytes ends the hold of one connection.
	maxHeldBytes = 16 << 10
)

// pacer holds back the requests of a busy client, so that they share one write call here, one wakeup and
// one lookup at the cache, and one write call for their replies. It serves all connections of an Endpoint
// with one timer. The costlier a packet and the more connections, the longer it holds.
type pacer struct {
	startedCount, finishedCount atomic.Int64
	// releaseCount is the startedCount that ends the current hold.
	releaseCount atomic.Int64
	// writeTime is the duration of the write calls since the last release.
	writeTime atomic.Int64

	mutex         sync.Mutex
	heldCallers   []*Caller
	peakOpenCount int64
	holdTime      time.Duration
	// releasedCount is the startedCount at releasedAt.
	releasedCount int64
	releasedAt    time.Time
	timer         *time.Timer
	isHolding     bool
}

// paceRequest follows each request that caller has queued. isFirst says that it had none held.
func (p *pacer) paceRequest(caller *Caller, isFirst bool) {
	if p.startedCount.Add(1) != p.releaseCount.Load() && !isFirst {
		return
	}
	p.mutex.Lock()
	if isFirst {
		p.heldCallers = append(p.heldCallers, caller)
	}
	p.peakOpenCount = max(p.peakOpenCount, p.startedCount.Load()-p.finishedCount.Load())
	if !p.isHolding && p.peakOpenCount > minPacedCalls {
		p.startHoldLocked()
	}
	if p.isHolding && p.startedCount.Load() < p.releaseCount.Load() {
		p.mutex.Unlock()
		return
	}
	p.unlockAndRelease()
}

// startHoldLocked holds nothing if the previous release is holdTime ago.
func (p *pacer) startHoldLocked() {
	remaining := p.holdTime - time.Since(p.releasedAt)
	if remaining <= 0 {
		p.decayPeakLocked()
		return
	}
	p.releaseCount.Store(p.releasedCount + p.peakOpenCount/heldShareDivisor)
	p.isHolding = true
	if p.timer == nil {
		p.timer = time.AfterFunc(remaining, p.handleTimeout)
	} else {
		p.timer.Reset(remaining)
	}
}

func (p *pacer) decayPeakLocked() { p.peakOpenCount -= p.peakOpenCount / minPacedCalls }

func (p *pacer) recordWrite(startedAt time.Time) {
	p.writeTime.Add(int64(min(time.Since(startedAt), maxWriteCost)))
}

func (p *pacer) handleTimeout() {
	p.mutex.Lock()
	p.decayPeakLocked()
	p.unlockAndRelease()
}

func (p *pacer) unlockAndRelease() {
	if p.isHolding {
		p.isHolding = false
		p.releaseCount.Store(math.MaxInt64)
		p.timer.Stop()
	}
	p.holdTime += (min(holdFactor*time.Duration(p.writeTime.Swap(0)), maxHoldTime) - p.holdTime) / 8
	p.releasedCount, p.releasedAt = p.startedCount.Load(), time.Now()
	callers := append(make([]*Caller, 0, 32), p.heldCallers...)
	clear(p.heldCallers)
	p.heldCallers = p.heldCallers[:0]
	p.mutex.Unlock()
	for _, caller := range callers {
		caller.sendHeldRequests()
	}
}

// scheduleRequest sends a request of byteCount bytes that has just been queued, now or after a hold.
func (c *Caller) scheduleRequest(byteCount int) {
	size := int64(headerBytes + byteCount)
	total := c.queue.heldBytes.Add(size)
	if c.pacer != nil {
		c.pacer.paceRequest(c, total == size)
	}
	if c.pacer == nil && total == size || total >= maxHeldBytes && total-size < maxHeldBytes {
		c.sendHeldRequests()
	}
}

func (c *Caller) sendHeldRequests() {
	c.mutex.Lock()
	// heldBytes is cleared first, so a request that is queued after the others were taken is scheduled anew.
	c.queue.heldBytes.Store(0)
	hasOnlyReads := len(c.output) == 0
	c.startQueuedReadsLocked()
	// A read that has the connection to itself has no other with which to share a write call.
	// Nor has a client's first ping, whose flusher would last as long as the connection.
	if c.unansweredCount == 1 && (hasOnlyReads || c.pacer != nil) {
		c.unlockAndTryFlush()
	} else {
		c.unlockAndRequestFlush()
	}
}
