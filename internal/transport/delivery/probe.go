package delivery

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// ProbePeer implements commit.Connection.
func (c *Conn) ProbePeer(sentAfter clock.Time, timeout time.Duration, isForOldest bool) (isOpen bool) {
	startedAt := c.clock.Now()
	// A client that has timed out in a pause can have half-closed, and its socket then accepts output like an open one.
	if c.listener.hadLongPauseSince(sentAfter, startedAt) {
		return c.WaitForDrain(timeout)
	}
	for ; c.MayHideClose(); time.Sleep(probePollInterval) {
		observed := c.observeProbe(startedAt, isForOldest)
		switch selectProbeAction(observed, timeout) {
		case probeAwaitAcknowledgement:
			return c.waitForAcknowledgement(max(timeout-observed.elapsed, observed.responseTime+acknowledgementMargin))
		case probeFail:
			return false
		case probeCheckClose:
			return !c.HasPeerClosed()
		case probeRequestOutput:
			c.requestOutput(startedAt, isForOldest)
		}
	}
	return !c.HasPeerClosed()
}

// observeProbe makes the system calls for selectProbeAction.
func (c *Conn) observeProbe(startedAt clock.Time, isForOldest bool) probeObservation {
	return probeObservation{
		elapsed:                c.clock.Now().Sub(startedAt),
		responseTime:           c.measureResponseTime(),
		hasOutput:              clock.Time(c.outputStartedAt.Load()) >= startedAt || c.socket.hasUnsentOutput(),
		hasPeerClosed:          c.HasPeerClosed(),
		isOutputDeclined:       isForOldest && clock.Time(c.outputDeclinedAt.Load()) >= startedAt,
		isReceiverFull:         c.isReceiverFull.Load(),
		hasBacklog:             c.HasBacklog(),
		expectsInput:           c.expectsInput(),
		mayAwaitRetransmission: c.mayAwaitRetransmission(),
	}
}

// WaitForDrain implements commit.Connection.
func (c *Conn) WaitForDrain(timeout time.Duration) (isOpen bool) {
	for startedAt := c.clock.Now(); c.MayHideClose(); time.Sleep(probePollInterval) {
		if c.clock.Now().Sub(startedAt) >= min(timeout, drainTimeout+c.measureResponseTime()) || c.HasPeerClosed() {
			return false
		}
	}
	return !c.HasPeerClosed()
}

// waitForAcknowledgement reports whether an open peer acknowledges the output so far. The absence of a reset shows
// nothing, because the kernel discards one whose sequence number is not the next that it expects. Output that the
// peer has no space for needs no acknowledgement: a client that closes with unread input sends a reset at once.
func (c *Conn) waitForAcknowledgement(timeout time.Duration) (isOpen bool) {
	writtenBytes := c.writtenBytes.Load()
	for deadline := c.clock.Now().Add(timeout); ; time.Sleep(probePollInterval) {
		isOverdue := c.clock.Now() >= deadline
		switch _, acknowledgedBytes := c.socket.readProgress(writtenBytes); {
		case acknowledgedBytes >= writtenBytes || c.HasPeerClosed():
			return !c.HasPeerClosed()
		case c.socket.isPeerWindowFull():
			time.Sleep(c.measureResponseTime())
			return !c.HasPeerClosed()
		case isOverdue:
			return false
		}
	}
}
