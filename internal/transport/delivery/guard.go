package delivery

import (
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	// minAcknowledgementDelay is Linux's minimum retransmission timeout. A peer may delay its
	// acknowledgement almost this long, so younger output is not suspected of being lost.
	minAcknowledgementDelay = 200 * time.Millisecond
	// maxCheckLead is how long before an expiry its check is scheduled, for timer latency.
	maxCheckLead = 20 * time.Millisecond
	// closeCheckInterval is the period of checks after Close.
	closeCheckInterval = 50 * time.Millisecond
	// mergeDivisor bounds the number of marks: output gives up at most this part of its lifetime by
	// joining the previous mark.
	mergeDivisor = 16
)

// mark requires that the stream is delivered up to endOffset at checkAt.
type mark struct {
	endOffset          uint64
	checkAt, writtenAt clock.Time
}

// guard holds the marks of one connection. A write costs it no system call and no timer operation
// unless the write expires earlier than all outstanding ones.
type guard struct {
	mutex sync.Mutex
	// marks ascend in endOffset and in checkAt.
	marks       []mark
	timer       *time.Timer
	isArmed     bool
	armedFor    clock.Time
	userTimeout time.Duration
	// resetsAtExit says that the kernel discards the output if the process ends without Close.
	resetsAtExit bool
	isClosing    bool
	closeBy      clock.Time
	isStopped    bool
	// onClosed is the argument of AfterClose, until it is called.
	onClosed func()
}

func (g *guard) stop() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.stopLocked()
}

func (g *guard) stopLocked() {
	g.isStopped = true
	if g.timer != nil {
		g.timer.Stop()
	}
	if g.onClosed != nil {
		g.onClosed()
		g.onClosed = nil
	}
}

// AfterClose implements descriptors.DeferredCloser.
func (c *Conn) AfterClose(onClosed func()) {
	g := &c.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.isClosing && !g.isStopped {
		g.onClosed = onClosed
	} else {
		onClosed()
	}
}

func (g *guard) addMark(added mark) {
	for len(g.marks) > 0 && g.marks[len(g.marks)-1].checkAt >= added.checkAt {
		g.marks = g.marks[:len(g.marks)-1]
	}
	if len(g.marks) > 0 {
		if last := &g.marks[len(g.marks)-1]; added.checkAt-last.checkAt < (added.checkAt-added.writtenAt)/mergeDivisor {
			last.endOffset, last.writtenAt = added.endOffset, added.writtenAt
			return
		}
	}
	g.marks = append(g.marks, added)
}

// truncateMarks forgets the output past endOffset, which the kernel did not accept.
func (g *guard) truncateMarks(endOffset uint64) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for i := range g.marks {
		g.marks[i].endOffset = min(g.marks[i].endOffset, endOffset)
	}
}

// trackOutput records that the stream up to endOffset expires at c.expiresAt.
func (c *Conn) trackOutput(endOffset uint64, now clock.Time) {
	g := &c.guard
	lifetime := c.expiresAt.Sub(now)
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.addMark(mark{endOffset: endOffset, checkAt: c.expiresAt.Add(-min(lifetime/8, maxCheckLead)), writtenAt: now})
	if !g.isArmed || g.marks[0].checkAt < g.armedFor {
		c.scheduleCheck(g.marks[0].checkAt, now)
	}
	if !g.resetsAtExit {
		g.resetsAtExit = true
		c.socket.setResetOnClose(true)
	}
	if g.userTimeout == 0 || g.userTimeout > max(lifetime, minAcknowledgementDelay) {
		c.setUserTimeout(lifetime)
	}
}

// setUserTimeout leaves some slack below lifetime, so that similar replies need no system call.
func (c *Conn) setUserTimeout(lifetime time.Duration) {
	c.guard.userTimeout = max(lifetime-lifetime/8, minAcknowledgementDelay)
	c.socket.setUserTimeout(c.guard.userTimeout)
}

func (c *Conn) scheduleCheck(checkAt, now clock.Time) {
	g := &c.guard
	if g.isStopped {
		return
	}
	if g.isClosing {
		checkAt = min(checkAt, now.Add(closeCheckInterval))
	}
	g.isArmed, g.armedFor = true, checkAt
	if g.timer == nil {
		g.timer = time.AfterFunc(checkAt.Sub(now), c.checkDelivery)
	} else {
		g.timer.Reset(checkAt.Sub(now))
	}
}

func (c *Conn) checkDelivery() {
	switch isExpired, isFinished := c.updateMarks(); {
	case isExpired:
		c.dropConnection(DropExpiredReply)
	case isFinished:
		_ = c.closeWithoutReset()
		c.guard.stop()
	}
}

// updateMarks removes the acknowledged marks and schedules the check of the next one.
func (c *Conn) updateMarks() (isExpired, isFinished bool) {
	g := &c.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.isArmed = false
	now := c.clock.Now()
	sentBytes := c.removeDeliveredMarks()
	if len(g.marks) == 0 {
		// An idle connection must not be dropped for one lost keepalive probe.
		g.userTimeout = 0
		c.socket.setUserTimeout(0)
		return false, g.isClosing
	}
	nextCheckAt := NoExpiry
	for _, pending := range g.marks {
		checkAt := pending.checkAt
		if now >= checkAt && sentBytes >= pending.endOffset {
			checkAt = pending.writtenAt.Add(minAcknowledgementDelay)
		}
		nextCheckAt = min(nextCheckAt, checkAt)
	}
	if now >= nextCheckAt || g.isClosing && now >= g.closeBy {
		return true, false
	}
	if lifetime := g.marks[0].checkAt.Sub(g.marks[0].writtenAt); lifetime > 2*g.userTimeout {
		c.setUserTimeout(lifetime)
	}
	c.scheduleCheck(nextCheckAt, now)
	return false, false
}

// removeDeliveredMarks returns the number of bytes that were transmitted at least once.
func (c *Conn) removeDeliveredMarks() uint64 {
	sentBytes, acknowledgedBytes := c.socket.readProgress(c.writtenBytes.Load())
	c.guard.marks = slices.DeleteFunc(c.guard.marks, func(m mark) bool { return m.endOffset <= acknowledgedBytes })
	return sentBytes
}

// deferClose reports whether marks are outstanding, in which case checkDelivery closes the socket.
func (c *Conn) deferClose() bool {
	g := &c.guard
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if len(g.marks) > 0 {
		c.removeDeliveredMarks()
	}
	if len(g.marks) == 0 || g.isStopped {
		g.stopLocked()
		return false
	}
	now := c.clock.Now()
	if !g.isClosing {
		g.isClosing, g.closeBy = true, now.Add(stallTimeout)
		c.scheduleCheck(g.marks[0].checkAt, now)
	}
	return true
}
