package wire

import (
	"time"

	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

// MeasureFrameWait returns how long the latest frame has been on this host. sendTime is when the peer sent
// it, on any clock of the peer. Only the reader may call it.
func (c *Conn) MeasureFrameWait(sendTime time.Duration) time.Duration {
	socket := c.socket
	if encrypted, isEncrypted := socket.(*tlsconn.Conn); isEncrypted {
		socket = encrypted.Conn
	}
	if c.arrivals != nil {
		socket = c.arrivals.Conn
	}
	var wait time.Duration
	if timer, hasTimestamps := socket.(ArrivalTimer); hasTimestamps {
		if arrivedAt := timer.GetArrivalTime(); !arrivedAt.IsZero() {
			wait = max(0, time.Since(arrivedAt))
		}
	}
	// The kernel dates only the last frame of a read. The others are dated from an earlier such frame.
	if c.reader.Buffered() == 0 || c.sendTimeOrigin.IsZero() {
		c.sendTimeOrigin = time.Now().Add(-wait - sendTime)
	}
	return max(wait, time.Since(c.sendTimeOrigin)-sendTime)
}
