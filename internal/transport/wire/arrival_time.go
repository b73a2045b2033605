package wire

import "time"

// MeasureInputWait returns how long the end of the latest read has been on this host, or zero if the socket does
// not say. Only the reader may call it.
func (c *Conn) MeasureInputWait() time.Duration {
	if timer, hasTimestamps := c.transport.(ArrivalTimer); hasTimestamps {
		if arrivedAt := timer.GetArrivalTime(); !arrivedAt.IsZero() {
			return max(0, time.Since(arrivedAt))
		}
	}
	return 0
}

// GetInputTimestamp returns the lookup.Batch.ArrivedAt of the calls so far. Only the handler of ServeCalls may call it.
func (c *Conn) GetInputTimestamp() int64 { return c.arrivals.timestamp }

// MeasureFrameWait is MeasureInputWait for the latest frame, which the peer sent at sendTime on any of its clocks.
// It is too long for frames that the network has delayed and then delivered together.
func (c *Conn) MeasureFrameWait(sendTime time.Duration) time.Duration {
	wait := c.MeasureInputWait()
	// The kernel dates only the last frame of a read. The others are dated from an earlier such frame.
	if !c.hasBufferedInput() || c.sendTimeOrigin.IsZero() {
		c.sendTimeOrigin = time.Now().Add(-wait - sendTime)
	}
	return max(wait, time.Since(c.sendTimeOrigin)-sendTime)
}

// MeasureWait returns the longest time that a part of the call has waited on this host for the reader. The time of its
// transfer does not count. Only the handler of ServeCalls may call it.
func (c Call) MeasureWait() time.Duration {
	e := &c.conn.arrivals
	return max(e.frameWait, time.Since(e.origin)-e.notAfter)
}

// HasPeerClosed reports whether the end of the caller's stream has arrived, even behind unread input.
// It is false if the socket does not say.
func (c Call) HasPeerClosed() bool {
	socket, reportsClose := c.conn.transport.(interface{ HasPeerClosed() bool })
	return reportsClose && socket.HasPeerClosed()
}

// endFrame starts the frameWait of the next frame, which began in the last Read if hasBufferedInput.
func (e *arrivalEstimator) endFrame(hasBufferedInput bool) {
	e.frameWait = 0
	if hasBufferedInput {
		e.frameWait = e.readWait
	}
}
