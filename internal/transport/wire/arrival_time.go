package wire

import (
	"time"

	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

// MeasureInputWait returns how long the end of the latest read has been on this host, or zero if the socket does
// not say. Only the reader may call it.
func (c *Conn) MeasureInputWait() time.Duration {
	socket := c.socket
	if encrypted, isEncrypted := socket.(*tlsconn.Conn); isEncrypted {
		socket = encrypted.Conn
	}
	if c.arrivals != nil {
		socket = c.arrivals.Conn
	}
	if timer, hasTimestamps := socket.(ArrivalTimer); hasTimestamps {
		if arrivedAt := timer.GetArrivalTime(); !arrivedAt.IsZero() {
			return max(0, time.Since(arrivedAt))
		}
	}
	return 0
}

// MeasureFrameWait is MeasureInputWait for the latest frame, which the peer sent at sendTime on any of its clocks.
// It is too long for frames that the network has delayed and then delivered together.
func (c *Conn) MeasureFrameWait(sendTime time.Duration) time.Duration {
	wait := c.MeasureInputWait()
	// The kernel dates only the last frame of a read. The others are dated from an earlier such frame.
	if c.reader.Buffered() == 0 || c.sendTimeOrigin.IsZero() {
		c.sendTimeOrigin = time.Now().Add(-wait - sendTime)
	}
	return max(wait, time.Since(c.sendTimeOrigin)-sendTime)
}
