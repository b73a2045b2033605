package wire

import (
	"encoding/binary"
	"net"
	"time"
)

// maxRateErrorDivisor bounds the difference between two clocks' rates, each of which a time daemon can slew by 10%.
const maxRateErrorDivisor = 4

// ArrivalTimer is a socket that knows when the last byte that Read returned reached this host. Zero is unknown.
type ArrivalTimer interface{ GetArrivalTime() time.Time }

// arrivalEstimator estimates when each read of an accepted socket reached this host. The kernel dates
// only the newest of the segments that it has merged, so a Caller sends its own time before its reads, and
// the estimator maintains the offset from that to their arrival. Admission depends on that offset, but no promise.
type arrivalEstimator struct {
	timer ArrivalTimer
	// origin is zero on a dialed connection.
	origin time.Time

	// The input of the last Read arrived between notBefore and notAfter. emptyAt is when Read last emptied the socket.
	notBefore, notAfter, emptyAt time.Duration
	// readWait is how long the input of the last Read waited in the socket, and frameWait the maximum for the current frame.
	readWait, frameWait time.Duration
	// timestamp is the kernel's for the last Read, in Unix nanoseconds, or zero.
	timestamp int64
	// hasBacklog says that the last Read filled its buffer.
	hasBacklog bool
	// hasEmptied says that notBefore has advanced since sendTime was received.
	hasEmptied bool
	// isAnchored says that offset already agrees with the last send time in the input of the last Read.
	isAnchored       bool
	sendTime, offset time.Duration
}

func newArrivalEstimator(socket net.Conn) arrivalEstimator {
	timer, _ := socket.(ArrivalTimer)
	return arrivalEstimator{timer: timer, origin: time.Now()}
}

// recordRead follows each Read. isFull says that it has filled its buffer.
func (e *arrivalEstimator) recordRead(isFull bool) {
	if e.origin.IsZero() {
		return
	}
	now := time.Now()
	readAt := now.Sub(e.origin)
	e.hasEmptied = e.hasEmptied || e.emptyAt != e.notBefore
	e.notBefore, e.notAfter, e.timestamp, e.isAnchored = e.emptyAt, readAt, 0, false
	if e.timer != nil {
		if arrivedAt := e.timer.GetArrivalTime(); !arrivedAt.IsZero() {
			e.notAfter = max(readAt-max(0, now.Sub(arrivedAt)), e.notBefore)
			e.timestamp = arrivedAt.UnixNano()
		}
	}
	e.readWait = readAt - e.notAfter
	e.frameWait = max(e.frameWait, e.readWait)
	if e.hasBacklog = isFull; !e.hasBacklog {
		e.emptyAt = readAt
	}
}

// estimateArrival returns when the reads that were sent at sendTime arrived. laterFrames follow that in the input.
func (e *arrivalEstimator) estimateArrival(sendTime time.Duration, laterFrames []byte) time.Time {
	arrivedAt := sendTime + e.offset
	switch {
	case e.sendTime == 0:
		arrivedAt = e.notAfter
	case e.hasEmptied:
		arrivedAt += (sendTime - e.sendTime) / maxRateErrorDivisor
	}
	if arrivedAt < e.notAfter && e.timestamp != 0 && !e.hasBacklog && !e.isAnchored {
		// The kernel has dated the last send. What that has lost in its sender or in the network is no queue of this host.
		arrivedAt, e.isAnchored = max(arrivedAt, e.notAfter-(findLastSendTime(laterFrames, sendTime)-sendTime)), true
	}
	arrivedAt = min(max(arrivedAt, e.notBefore), e.notAfter)
	e.sendTime, e.offset, e.hasEmptied = sendTime, arrivedAt-sendTime, false
	return e.origin.Add(arrivedAt)
}

// findLastSendTime returns the highest of sendTime and the send times in frames.
func findLastSendTime(frames []byte, sendTime time.Duration) time.Duration {
	for len(frames) > headerBytes {
		if Kind(frames[4]) == kindSendTime {
			value, _ := binary.Uvarint(frames[headerBytes:]) // It is zero for an incomplete frame.
			sendTime = max(sendTime, time.Duration(value))
		}
		frames = frames[min(uint64(len(frames)), headerBytes+uint64(binary.LittleEndian.Uint32(frames))):]
	}
	return sendTime
}

// appendSendTimeLocked dates the reads that follow, and those in the output that have yet to be written, which cannot
// arrive earlier. Their own frames report a failure of the connection.
func (c *Caller) appendSendTimeLocked() (now time.Duration) {
	now = max(1, time.Since(c.origin))
	encoded := binary.AppendUvarint(make([]byte, 0, binary.MaxVarintLen64), uint64(now))
	if start := c.sendTimeIndex; start > 0 && int(c.output[start-headerBytes]) == len(encoded) {
		copy(c.output[start:], encoded)
	} else if c.appendFrameLocked(kindSendTime, CallID(now), nil) == nil {
		c.sendTimeIndex = len(c.output) - len(encoded)
	}
	return now
}
