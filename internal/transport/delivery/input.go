package delivery

import (
	"errors"
	"io"
	"net"
	"os"
	"runtime"
	"time"

	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// ReadBufferBytes is the usual size of a Receiver's buffer, and so the input of one turn.
	ReadBufferBytes = 32 << 10
	// limitedInputBytes is the receive buffer after LimitUnreadInput. Linux doubles it.
	limitedInputBytes = 128 << 10
	// minContendedWait is the wait between turns from which the node counts as busy.
	minContendedWait = time.Millisecond / 2
	// minBusyDuration is half of the least time after which a sender probes a closed window with one more segment.
	minBusyDuration = minAcknowledgementDelay / 2
)

// inputTimer is a connection without a socket that knows how long the input of its last Read had waited.
type inputTimer interface{ GetInputWait() time.Duration }

// inputState belongs to the reader of a Conn.
type inputState struct {
	requestArrival
	unansweredInput
	// timestamp is the result of GetInputTimestamp.
	timestamp int64
	// turnWaits are the last two waits of EndTurn.
	turnWaits      [2]time.Duration
	isInputLimited bool
	// wasReaderBusy says that the next attempt to read follows minBusyDuration in which the reader did not wait for input.
	wasReaderBusy bool

	// These fields pass the argument and results of attemptRead without allocating a closure.
	attemptRead func(fd uintptr) (isDone bool)
	buffer      []byte
	readCount   int
	readErr     error
}

// Read reads the socket. With TLS, the session reads its ciphertext through it.
func (c *Conn) Read(buffer []byte) (int, error) {
	switch {
	case c.isUnobserved.Load() || len(buffer) == 0:
		return c.Conn.Read(buffer)
	case c.raw == nil:
		byteCount, err := c.Conn.Read(buffer)
		var wait time.Duration
		if timer, isTimed := c.Conn.(inputTimer); isTimed {
			wait = timer.GetInputWait()
		}
		c.recordWait(c.clock.Now(), wait, wait, byteCount)
		c.hasInputEnded.Store(err != nil && !errors.Is(err, os.ErrDeadlineExceeded))
		return byteCount, err
	}
	c.buffer = buffer
	c.resumeReading()
	err := c.raw.Read(c.attemptRead)
	c.buffer = nil
	if err != nil {
		return 0, err
	}
	return c.readCount, c.readErr
}

// GetInputTimestamp returns the lookup.Batch.ArrivedAt of the input so far. Only the reader may call it.
func (c *Conn) GetInputTimestamp() int64 { return c.timestamp }

// resumeReading precedes each wait for input.
func (c *Conn) resumeReading() { c.wasReaderBusy = c.clock.Now().Sub(c.readAt) >= minBusyDuration }

// readSocket returns zero and nil if the socket is empty.
func (c *Conn) readSocket(fd uintptr, buffer []byte) (int, error) {
	c.arrivals.mutex.Lock()
	defer c.arrivals.mutex.Unlock()
	var dropCount uint32
	if c.isInputLimited && c.socket != nil {
		dropCount = c.countLockedDrops()
	}
	if c.isBufferUnlocked {
		// A read would tune an unlocked buffer, and the next LimitUnreadInput would shrink it below the advertised window.
		c.lockBuffer()
		defer c.unlockBuffer()
	}
	now, startedAt := c.clock.Now(), time.Now()
	byteCount, arrivedAt, errno := receiveBytes(fd, buffer)
	switch {
	case errno == unix.EAGAIN:
	case errno != 0:
		return 0, os.NewSyscallError("recvmsg", errno)
	case byteCount == 0:
		c.hasInputEnded.Store(true)
		return 0, io.EOF
	default:
		if c.timestamp = 0; !arrivedAt.IsZero() {
			c.timestamp = arrivedAt.UnixNano()
		}
		notBefore, segmentWait := c.arrivals.recordRead(byteCount), startedAt.Sub(arrivedAt)
		// While nothing reads, the kernel merges segments of any age, and keeps the latest timestamp.
		if c.listener.wasPausedSince(notBefore, now) || c.wasReaderBusy && byteCount >= minBacklogBytes {
			segmentWait = now.Sub(notBefore)
		}
		mayBeRetransmission := c.isDrained && c.hasRecentFullBuffer(now) && c.observeRecentDrop(now)
		previousReadAt := c.readAt
		if c.endAcknowledgedBacklog(now.Add(-min(segmentWait, now.Sub(notBefore))), mayBeRetransmission); mayBeRetransmission {
			c.recordRetransmission(now)
		}
		c.recordWait(now, max(0, now.Sub(notBefore)), segmentWait, byteCount)
		c.recordUnansweredInput(previousReadAt)
	}
	if c.isDrained = byteCount < len(buffer); c.isDrained {
		c.arrivals.addMark(0, now)
		c.wasEmptied.Store(true)
	}
	c.recordBurst(byteCount)
	c.wasReaderBusy, c.lastReadDropCount = false, dropCount
	return byteCount, nil
}

// observeUnreadBytes adds an arrivalMark at the end of the socket's unread input, and returns its size.
func (c *Conn) observeUnreadBytes() (unreadBytes int) {
	_ = c.raw.Control(func(fd uintptr) {
		c.arrivals.mutex.Lock()
		defer c.arrivals.mutex.Unlock()
		now := c.clock.Now()
		if byteCount, err := unix.IoctlGetInt(int(fd), unreadBytesRequest); err == nil {
			unreadBytes = byteCount
			c.arrivals.addMark(unreadBytes, now)
		}
	})
	return unreadBytes
}

// HasPeerClosed implements commit.Connection. It also sees an end of the stream that the reader has not reached.
func (c *Conn) HasPeerClosed() bool {
	if c.raw == nil || c.hasInputEnded.Load() {
		return c.hasInputEnded.Load() || c.isAborted.Load()
	}
	var hasEnded bool
	err := c.raw.Control(func(fd uintptr) { hasEnded = descriptors.HasEvents(int32(fd), endEvents) })
	return err != nil || hasEnded || c.isAborted.Load()
}

// StopObservingInput is for a protocol that never calls GetArrivalTime or Receive.
func (c *Conn) StopObservingInput() { c.isUnobserved.Store(true) }

// detachedKeepAliveIdle precedes the first keepalive probe to a Go client. Most of those connections are standby ones,
// and the probes only release the descriptors of clients whose host has failed.
const detachedKeepAliveIdle = 2 * time.Minute

// DetachInput returns c for package wire, which dates its input itself. Large and blocking writes still pass through c.
func (c *Conn) DetachInput() net.Conn {
	if c.StopObservingInput(); c.socket != nil {
		c.socket.setKeepAliveIdle(detachedKeepAliveIdle)
	}
	direct, _ := c.Conn.(wire.TryWriter)
	timer, _ := c.Conn.(wire.ArrivalTimer)
	return &detachedConn{Conn: c, input: c.Conn, direct: direct, timer: timer}
}

// maxDirectWriteBytes is the largest write that bypasses Conn. Such writes hardly affect unsentLimit.
const maxDirectWriteBytes = 16 << 10

// detachedConn copies what a short call needs, so that Conn can stay out of the processor's cache.
type detachedConn struct {
	*Conn
	input  net.Conn
	direct wire.TryWriter
	timer  wire.ArrivalTimer
}

func (c *detachedConn) Read(buffer []byte) (int, error) { return c.input.Read(buffer) }

// ReceiveInput implements wire.EventSocket.
func (c *detachedConn) ReceiveInput(receiver wire.Receiver, turns *memory.Turns) error {
	return wire.ReceiveInput(c.input, receiver, turns)
}

// TryWrite implements wire.TryWriter.
func (c *detachedConn) TryWrite(data []byte) (int, error) {
	switch {
	case c.direct != nil && len(data) <= maxDirectWriteBytes:
		return c.direct.TryWrite(data)
	case c.socket == nil:
		return 0, nil
	}
	return c.Conn.TryWrite(data)
}

// GetArrivalTime implements wire.ArrivalTimer.
func (c *detachedConn) GetArrivalTime() time.Time {
	if c.timer == nil {
		return time.Time{}
	}
	return c.timer.GetArrivalTime()
}

// LimitUnreadInput makes a long pipeline of writes wait in its client, where their deadlines do not run.
func (c *Conn) LimitUnreadInput() {
	if tcp, isTCP := c.Conn.(interface{ SetReadBuffer(int) error }); isTCP && !c.isInPipeline.Load() {
		c.arrivals.mutex.Lock()
		defer c.arrivals.mutex.Unlock()
		if c.isBufferUnlocked {
			c.lockBuffer()
		}
		c.isInputLimited = true
		c.isInPipeline.Store(true)
		_ = tcp.SetReadBuffer(limitedInputBytes)
	}
}

// EndTurn follows each ReadBufferBytes of input that were handled without waiting for more. It lets other
// goroutines run, and returns how long the last unread input will wait for them. The connection's own work
// does not count, and a client that waits for its replies has no turns, so neither a bulk reader on an
// idle node nor any number of unpipelined clients is refused.
func (c *Conn) EndTurn() (queueingDelay time.Duration) {
	if c.raw == nil {
		return 0
	}
	yieldedAt := time.Now()
	runtime.Gosched()
	c.turnWaits = [2]time.Duration{c.turnWaits[1], time.Since(yieldedAt)}
	wait := min(c.turnWaits[0], c.turnWaits[1])
	if wait >= minContendedWait && c.socket != nil && !c.isInputLimited {
		// A backlog that does not fit the socket waits unseen in the client.
		c.socket.growReceiveBuffer((int(3*admission.MaxOverloadDelay/wait) + 4) * ReadBufferBytes)
	}
	return time.Duration(c.observeUnreadBytes()/ReadBufferBytes) * wait
}
