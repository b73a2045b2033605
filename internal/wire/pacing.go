package wire

import "time"

// A Caller with many calls in flight holds new requests back, so that they share one write call here,
// one read call and one lookup at the peer, and one write call for their replies. It sends them once
// they are a third of the open calls, so a fixed number of callers never leaves the connection idle.
// journal/whole-mix-speed.md has the measurements.
const (
	minPacedCalls = 8
	maxHoldTime   = 500 * time.Microsecond
	maxHeldBytes  = 16 << 10
)

// unlockAndPace requests a flush of the queued requests, now or within maxHoldTime.
func (c *Caller) unlockAndPace() {
	sentCount := c.calls.countOpen() - c.queuedFrameCount
	switch {
	case c.queuedFrameCount == 0 || c.isFlushRequested:
		c.mutex.Unlock()
	case !c.isPaced || sentCount < minPacedCalls || 2*c.queuedFrameCount >= sentCount || len(c.output) >= maxHeldBytes:
		c.unlockAndRequestFlush()
	case c.isHoldTimerSet:
		c.mutex.Unlock()
	default:
		if c.isHoldTimerSet = true; c.holdTimer == nil {
			c.holdTimer = time.AfterFunc(maxHoldTime, c.endHold)
		} else {
			c.holdTimer.Reset(maxHoldTime)
		}
		c.mutex.Unlock()
	}
}

func (c *Caller) endHold() {
	c.mutex.Lock()
	c.isHoldTimerSet = false
	c.unlockAndRequestFlush()
}
