package simnet

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// pipeCapacityBytes stands for the socket buffers of one direction.
const pipeCapacityBytes = 256 << 10

// segment is the next byteCount bytes of a pipe's buffer. An empty one ends the stream.
type segment struct {
	byteCount int
	// sentAt is when it leaves the hosts' queues, and zero while it waits for a retransmission.
	sentAt         time.Time
	jitterFraction float64
	// arrivedAt is set if the segment arrived before the latest change of its link.
	arrivedAt time.Time
}

// computeArrivalTime ignores a cut.
func (s *segment) computeArrivalTime(link *Link) time.Time {
	due := s.sentAt.Add(link.Delay + time.Duration(s.jitterFraction*float64(link.Jitter)))
	if due.Before(link.changedAt) {
		return link.changedAt
	}
	return due
}

// pipe is one direction of a connection.
type pipe struct {
	sender, receiver *Host
	link             *atomic.Pointer[Link]
	queues           [2]*packetQueue

	mutex   sync.Mutex
	changed *sync.Cond
	// inputWait is the result of GetInputWait.
	inputWait time.Duration
	// arrivalTimer wakes the reader when the first segment is due.
	arrivalTimer                            *time.Timer
	buffer                                  bytes.Buffer
	segments                                []segment
	isReaderClosed, isWriterClosed, isReset bool
	readerClosedAt, lastArrivedAt           time.Time
	readDeadline, writeDeadline             time.Time
	// unsentCount is the number of the last segments that wait for a retransmission, after retransmissionDelay.
	unsentCount         int
	retransmissionDelay time.Duration
}

func newPipe(sender, receiver *Host) *pipe {
	p := &pipe{sender: sender, receiver: receiver, link: sender.network.getLink(sender.name, receiver.name)}
	p.queues = sender.network.getQueues(sender, receiver)
	p.changed = sync.NewCond(&p.mutex)
	return p
}

// update runs modify under the lock and wakes every waiter.
func (p *pipe) update(modify func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	modify()
	p.changed.Broadcast()
}

func (p *pipe) wakeWaiters() { p.update(func() {}) }

// waitForChange returns after an update or at deadline. The lock is held.
func (p *pipe) waitForChange(deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), p.wakeWaiters).Stop()
	}
	p.changed.Wait()
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

// addSegment wakes the reader when the segment is due.
func (p *pipe) addSegment(byteCount int) {
	p.segments = append(p.segments, segment{byteCount: byteCount, jitterFraction: rand.Float64()})
	if p.unsentCount++; p.unsentCount == 1 {
		p.transmitSegments()
	}
	if len(p.segments) == 1 && p.checkArrival() {
		p.changed.Broadcast()
	}
}

// transmitSegments sends the unsent segments, until a queue drops one. The lock is held.
func (p *pipe) transmitSegments() {
	for ; p.unsentCount > 0; p.unsentCount-- {
		next := &p.segments[len(p.segments)-p.unsentCount]
		delay, isDropped := enqueuePackets(p.queues, packetsPerSegment*float64(1+next.byteCount/maxPacketBytes))
		if isDropped {
			p.retransmissionDelay = max(2*p.retransmissionDelay, minRetransmissionDelay)
			if !p.isReaderClosed {
				time.AfterFunc(p.retransmissionDelay, func() { p.update(p.transmitSegments) })
			}
			return
		}
		next.sentAt, p.retransmissionDelay = time.Now().Add(delay), 0
	}
}

// checkArrival reports whether the first segment has arrived. If only its delay is left, it sets the timer.
func (p *pipe) checkArrival() bool {
	link := p.link.Load()
	if len(p.segments) == p.unsentCount || link.IsCut || p.sender.isPoweredOff.Load() || p.segments[0].byteCount == 0 && p.sender.isPaused.Load() {
		return false
	}
	remaining := time.Until(p.segments[0].computeArrivalTime(link))
	switch {
	case remaining <= 0:
		return true
	case p.arrivalTimer == nil:
		p.arrivalTimer = time.AfterFunc(remaining, p.wakeWaiters)
	default:
		p.arrivalTimer.Reset(remaining)
	}
	return false
}

// recordArrivals precedes a change of the link.
func (p *pipe) recordArrivals() {
	link := p.link.Load()
	for i := range len(p.segments) - p.unsentCount {
		if s := &p.segments[i]; s.arrivedAt.IsZero() && !link.IsCut && hasExpired(s.computeArrivalTime(link)) {
			s.arrivedAt = s.computeArrivalTime(link)
		}
	}
}

// readArrived moves the segments that have arrived to data. The first one has.
func (p *pipe) readArrived(data []byte) (readBytes int, err error) {
	if p.segments[0].byteCount == 0 {
		return 0, io.EOF
	}
	p.inputWait = time.Since(cmp.Or(p.segments[0].arrivedAt, p.segments[0].computeArrivalTime(p.link.Load())))
	for hasMore := true; hasMore; hasMore = readBytes < len(data) && p.checkArrival() && p.segments[0].byteCount > 0 {
		first := &p.segments[0]
		count := copy(data[readBytes:], p.buffer.Next(min(first.byteCount, len(data)-readBytes)))
		readBytes, p.lastArrivedAt = readBytes+count, cmp.Or(first.arrivedAt, first.computeArrivalTime(p.link.Load()))
		if first.byteCount -= count; first.byteCount == 0 {
			p.segments = p.segments[1:]
		}
	}
	p.changed.Broadcast()
	return readBytes, nil
}

// isBroken reports whether the writer has learned that the reader is closed.
func (p *pipe) isBroken() bool {
	if !p.isReaderClosed {
		return false
	}
	link := p.link.Load()
	return !link.IsCut && !p.receiver.isPaused.Load() && !p.receiver.isPoweredOff.Load() && time.Since(p.readerClosedAt) >= link.Delay
}

type conn struct {
	input, output *pipe
	local, remote address
	isClosed      atomic.Bool
}

func (c *conn) Read(data []byte) (int, error) {
	p := c.input
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		switch {
		case p.isReaderClosed:
			return 0, net.ErrClosed
		case hasExpired(p.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case p.receiver.isPaused.Load():
		case p.isReset:
			return 0, syscall.ECONNRESET
		case p.checkArrival():
			return p.readArrived(data)
		}
		p.waitForChange(p.readDeadline)
	}
}

// GetArrivalTime returns when the last byte that Read returned reached the host, as SO_TIMESTAMPNS does.
func (c *conn) GetArrivalTime() time.Time {
	c.input.mutex.Lock()
	defer c.input.mutex.Unlock()
	return c.input.lastArrivedAt
}

// GetInputWait returns how long the first byte that Read returned had waited on the host.
func (c *conn) GetInputWait() time.Duration {
	c.input.mutex.Lock()
	defer c.input.mutex.Unlock()
	return c.input.inputWait
}

func (c *conn) Write(data []byte) (writtenBytes int, err error) {
	p := c.output
	defer func() {
		if errors.Is(err, syscall.ECONNRESET) {
			c.reset()
		}
	}()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		switch {
		case p.isWriterClosed:
			return writtenBytes, net.ErrClosed
		case hasExpired(p.writeDeadline):
			return writtenBytes, os.ErrDeadlineExceeded
		case p.sender.isPaused.Load():
		case p.receiver.hasRebooted.Load() && !p.link.Load().IsCut:
			return writtenBytes, syscall.ECONNRESET
		case p.isReset || p.isBroken():
			return writtenBytes, syscall.EPIPE
		default:
			if count := min(len(data)-writtenBytes, pipeCapacityBytes-p.buffer.Len()); count > 0 {
				p.buffer.Write(data[writtenBytes : writtenBytes+count])
				writtenBytes += count
				p.addSegment(count)
			}
			if writtenBytes == len(data) {
				return writtenBytes, nil
			}
		}
		p.waitForChange(p.writeDeadline)
	}
}

func (c *conn) Close() error {
	if c.isClosed.Swap(true) {
		return nil
	}
	c.input.update(func() { c.input.isReaderClosed, c.input.readerClosedAt = true, time.Now() })
	if delay := c.input.link.Load().Delay; delay > 0 {
		time.AfterFunc(delay, c.input.wakeWaiters)
	}
	c.output.update(func() {
		c.output.isWriterClosed = true
		c.output.addSegment(0)
	})
	return nil
}

func (c *conn) reset() {
	c.input.update(func() { c.input.isReset = true })
	c.output.update(func() { c.output.isReset = true })
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.input.update(func() { c.input.readDeadline = deadline })
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.output.update(func() { c.output.writeDeadline = deadline })
	return nil
}
