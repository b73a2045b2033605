package delivery

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

const (
	// minBurstBytes is the least input that counts as a full receive window once it is read: a quarter of the initial one.
	minBurstBytes = 16 << 10
	// minFullBufferBytes is the least input that counts as a full buffer after LimitUnreadInput.
	minFullBufferBytes = limitedInputBytes / 2
	// responseMargin is the time that a peer's kernel gets for a response, beyond the network's round trip.
	responseMargin = 5 * time.Millisecond
	// probeDelay lets a backlog drain, or a reply leave, before ProbePeer requests output.
	probeDelay        = 5 * time.Millisecond
	probePollInterval = time.Millisecond
	// drainTimeout limits WaitForDrain. Other writes wait behind it.
	drainTimeout = 100 * time.Millisecond
	// acknowledgementMargin is the least time that a probe's output gets for a delayed acknowledgement. Linux takes 40 ms.
	acknowledgementMargin = 100 * time.Millisecond
)

// probeState reveals a close behind a backlog. A FIN waits in the client behind the input that does not fit the
// socket, but a closed socket answers output with a reset (journal/bugs/long-tail-hides-closed-connection.md).
type probeState struct {
	// burstBytes counts the input since the socket was last empty. It belongs to the reader.
	burstBytes int
	// burstReadAt and outputStartedAt are the clock.Time after the last read of a burst, and before the last write.
	burstReadAt, outputStartedAt atomic.Int64
	// fullBufferReadAt is burstReadAt for a burst of minFullBufferBytes after LimitUnreadInput.
	fullBufferReadAt atomic.Int64
	// partialReadAt is the clock.Time of the last read if RecordPartialInput was true for it.
	partialReadAt atomic.Int64
	// dropCount is the socket's last count of dropped segments, and dropObservedAt the clock.Time at which it had risen.
	// The mutex of arrivals guards both.
	dropCount      uint32
	dropObservedAt clock.Time
	// lastReadDropCount is that count before the last read, and recoveredDropCount the part of it for which the client
	// no longer waits to retransmit. That mutex guards them too.
	lastReadDropCount, recoveredDropCount uint32
	// These are the starts of the last ProbePeer that has requested output, and of the last one with isForOldest.
	probeStartedAt, oldestProbeStartedAt atomic.Int64
	// outputDeclinedAt is the clock.Time of the last DeclineOutput.
	outputDeclinedAt atomic.Int64
	// isReceiverFull says that Receive waits for replies before it reads more.
	isReceiverFull atomic.Bool
	// OnOutputRequest, if set before the first ProbePeer, tells the writer to check NeedsOutput. It must not block.
	OnOutputRequest func()
}

// recordBurst follows each read of the socket, under the mutex of arrivals.
func (c *Conn) recordBurst(byteCount int) {
	if c.burstBytes += byteCount; c.burstBytes >= minBurstBytes {
		c.burstReadAt.Store(int64(c.clock.Now()))
	}
	if c.isInputLimited && c.burstBytes >= minFullBufferBytes {
		c.fullBufferReadAt.Store(c.burstReadAt.Load())
	}
	if c.isDrained {
		c.burstBytes = 0
	}
}

// NeedsOutput reports whether a ProbePeer waits for a byte of output, and whether one with isForOldest does.
func (p *probeState) NeedsOutput() (isNeeded, isForOldest bool) {
	outputStartedAt := p.outputStartedAt.Load()
	return outputStartedAt < p.probeStartedAt.Load(), outputStartedAt < p.oldestProbeStartedAt.Load()
}

// DeclineOutput tells a ProbePeer with isForOldest that the writer has no byte for it.
func (c *Conn) DeclineOutput() { c.outputDeclinedAt.Store(int64(c.clock.Now())) }

// IsReadingBurst reports, without a system call, whether a backlog can follow the request that was read last.
func (c *Conn) IsReadingBurst() bool { return c.burstBytes >= minBacklogBytes }

// RecordPartialInput follows the handling of a read. isPartial says that it ended within a request, so that the
// client's kernel can hold the rest, and a close behind it.
func (c *Conn) RecordPartialInput(isPartial bool) {
	if isPartial {
		c.partialReadAt.Store(int64(c.readAt))
	} else if c.partialReadAt.Load() != math.MinInt64 {
		c.partialReadAt.Store(math.MinInt64)
	}
}

// HasBacklog reports whether the socket holds enough unread input to have closed the receive window.
func (c *Conn) HasBacklog() bool { return c.socket != nil && c.observeUnreadBytes() >= minBacklogBytes }

// MayHideClose implements commit.Connection.
func (c *Conn) MayHideClose() bool {
	return c.socket != nil && (c.expectsInput() || c.mayAwaitRetransmission() || c.expectsRestOfRequest())
}

// expectsRestOfRequest reports whether a recent read ended within a request. The rest can wait in the client's kernel
// for a slow link, or for a delayed acknowledgement that opens the congestion window.
func (c *Conn) expectsRestOfRequest() bool {
	now, partialReadAt := c.clock.Now(), clock.Time(c.partialReadAt.Load())
	return partialReadAt > now.Add(-backlogLifetime) && partialReadAt > now.Add(-c.measureResponseTime()-acknowledgementMargin)
}

// mayAwaitRetransmission reports whether the kernel has recently dropped input for lack of space, which it does if
// LimitUnreadInput has shrunk the buffer below the advertised window. The socket is then empty until the client's
// retransmission timeout. The kernel also counts keepalive probes as dropped, so a full buffer is required too.
func (c *Conn) mayAwaitRetransmission() bool {
	now := c.clock.Now()
	if !c.hasRecentFullBuffer(now) {
		return false
	}
	c.arrivals.mutex.Lock()
	defer c.arrivals.mutex.Unlock()
	return c.observeRecentDrop(now)
}

func (p *probeState) hasRecentFullBuffer(now clock.Time) bool {
	return clock.Time(p.fullBufferReadAt.Load()) > now.Add(-commit.MaxOrderingDelay)
}

// observeRecentDrop reports whether dropCount exceeds recoveredDropCount, and has risen within
// commit.MaxOrderingDelay. The caller holds the mutex of arrivals.
func (c *Conn) observeRecentDrop(now clock.Time) bool {
	if dropCount := c.countLockedDrops(); dropCount > c.dropCount {
		c.dropCount, c.dropObservedAt = dropCount, now
	}
	return c.dropCount > c.recoveredDropCount && c.dropObservedAt > now.Add(-commit.MaxOrderingDelay)
}

// expectsInput reports whether there is a backlog, or the input behind one is due. That arrives a round trip after it was read.
func (c *Conn) expectsInput() bool {
	now := c.clock.Now()
	if c.HasBacklog() {
		return true
	}
	burstReadAt := clock.Time(c.burstReadAt.Load())
	return burstReadAt > now.Add(-backlogLifetime) && burstReadAt > now.Add(-c.measureResponseTime())
}

// measureResponseTime returns the time in which the peer's kernel answers a segment, unless the network delays either.
func (c *Conn) measureResponseTime() time.Duration {
	return c.socket.readRoundTrip()*3/2 + responseMargin
}

// requestOutput can lower probeStartedAt, which the other ProbePeer raises again in its next iteration.
func (p *probeState) requestOutput(probeStartedAt clock.Time, isForOldest bool) {
	if isForOldest {
		p.oldestProbeStartedAt.Store(int64(probeStartedAt))
	}
	if p.probeStartedAt.Store(int64(probeStartedAt)); p.OnOutputRequest != nil {
		p.OnOutputRequest()
	}
}
