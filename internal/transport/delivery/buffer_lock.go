package delivery

import "sync/atomic"

// bufferLock tracks whether the size of the receive buffer is fixed after LimitUnreadInput. The kernel drops input
// that overflows a locked buffer, but grows an unlocked one. Its drop count also includes duplicates, such as a tail
// loss probe, so that count suggests a pending retransmission only for a locked buffer. The fields change under the
// mutex of arrivals.
type bufferLock struct {
	// isInPipeline is true from LimitUnreadInput to EndPipeline.
	isInPipeline atomic.Bool
	// isBufferUnlocked is true from EndPipeline to LimitUnreadInput, except during a read.
	isBufferUnlocked bool
	// lockedDropCount is countLockedDrops at the last unlockBuffer. unlockedDropCount is the rest of the kernel's
	// count at the last lockBuffer.
	lockedDropCount, unlockedDropCount uint32
}

// EndPipeline unlocks the receive buffer of LimitUnreadInput, unless it holds a backlog or its window is unknown.
// Any goroutine may call it when all requests that were read have their results.
func (c *Conn) EndPipeline() {
	if c.socket == nil || !c.isInPipeline.Load() || c.HasBacklog() {
		return
	}
	c.arrivals.mutex.Lock()
	defer c.arrivals.mutex.Unlock()
	c.isInPipeline.Store(false)
	windowBytes := c.socket.readReceiveWindow()
	if windowBytes == 0 {
		return
	}
	// A window from before LimitUnreadInput stays valid, so it gets its space before drops stop counting.
	if windowBytes > 2*limitedInputBytes && c.socket.setReceiveBufferLock(false) {
		c.socket.reserveReceiveSpace(windowBytes)
	}
	c.unlockBuffer()
}

func (c *Conn) lockBuffer() {
	c.unlockedDropCount, c.isBufferUnlocked = c.socket.readDropCount()-c.lockedDropCount, false
	c.socket.setReceiveBufferLock(true)
}

func (c *Conn) unlockBuffer() {
	if c.socket.setReceiveBufferLock(false) {
		c.lockedDropCount = c.countLockedDrops()
		c.isBufferUnlocked = true
	}
}

// countLockedDrops returns the socket's count of dropped segments, without those while isBufferUnlocked was true.
func (c *Conn) countLockedDrops() uint32 {
	if c.isBufferUnlocked {
		return c.lockedDropCount
	}
	return c.socket.readDropCount() - c.unlockedDropCount
}
