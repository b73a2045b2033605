package delivery

import (
	"cmp"
	"errors"
	"io"
	"math"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// stallTimeout is how long a write may make no progress, whatever its expiry.
	stallTimeout = 30 * time.Second
	// pressureStallTimeout replaces it while the memory of replies is under pressure.
	pressureStallTimeout = time.Second
	lingerTimeout        = time.Second
)

// ErrExpired reports that the connection was reset because a reply was not delivered in time.
var ErrExpired = errors.New("the reply expired before the client received it")

var errBlockedWriteMemory = errors.New("the socket is full, and so is the memory of replies")

// Conn is a net.Conn whose output expires. One goroutine at a time may read, and one may write.
type Conn struct {
	net.Conn
	clock    clock.Clock
	listener *Listener
	// raw is nil unless the connection is a TCP socket, and socket unless that is Linux's.
	raw        syscall.RawConn
	socket     *socket
	descriptor int32
	// isUnobserved removes the connection from the sweeps of listener, and wasEmptied from the next one.
	isUnobserved, wasEmptied atomic.Bool
	arrivals                 arrivalLog
	inputState
	bufferLock
	probeState

	guard guard
	// encryption is nil without TLS. With it, the embedded Conn carries ciphertext.
	encryption   *encryption
	expiresAt    clock.Time
	writtenBytes atomic.Uint64
	// offeredBytes is an upper bound of the output that the kernel has accepted. It exceeds writtenBytes during a write.
	offeredBytes atomic.Uint64
	isAborted    atomic.Bool
	// hasInputEnded says that a read has reached the end of the stream.
	hasInputEnded atomic.Bool
}

func newConn(accepted net.Conn, listener *Listener) *Conn {
	c := &Conn{Conn: wire.AccelerateSocket(accepted), clock: listener.clock, listener: listener, expiresAt: NoExpiry}
	c.readAt = c.clock.Now()
	for _, unset := range []*atomic.Int64{&c.burstReadAt, &c.fullBufferReadAt, &c.partialReadAt, &c.outputStartedAt, &c.probeStartedAt, &c.oldestProbeStartedAt, &c.outputDeclinedAt} {
		unset.Store(math.MinInt64)
	}
	if tcp, isTCP := accepted.(wire.TCPSocket); isTCP {
		c.raw, _ = tcp.SyscallConn() // It fails only for the zero TCPConn.
		_ = c.raw.Control(func(fd uintptr) { c.descriptor = int32(fd) })
		c.socket, c.arrivals.marks = newSocket(c), append(c.arrivals.firstMark[:0], arrivalMark{notBefore: listener.queueEmptyAt})
		c.attemptRead = func(fd uintptr) bool {
			c.readCount, c.readErr = c.readSocket(fd, c.buffer)
			return c.readCount > 0 || c.readErr != nil
		}
	}
	return c
}

// EnableEncryption makes the writes and Receive use session, whose handshake has run over c.
func (c *Conn) EnableEncryption(session *tlsconn.Conn) {
	c.encryption = &encryption{session: session}
	// The last message of the handshake gets no reply, and is no part of a request.
	c.inputMarks, c.hasPartialRequest = c.inputMarks[:0], false
}

// GetRawConn implements descriptors.RawSocket.
func (c *Conn) GetRawConn() syscall.RawConn { return c.raw }

// SetExpiry sets the expiry of the following writes.
func (c *Conn) SetExpiry(expiresAt clock.Time) { c.expiresAt = expiresAt }

// TryWrite writes the part of data that fits the socket buffer. Without a Linux TCP socket it is Write.
// The next write must start with the rest.
func (c *Conn) TryWrite(data []byte) (int, error) {
	if c.encryption != nil {
		return c.encryption.writeEncrypted(data, c.tryWriteSocket)
	}
	return c.tryWriteSocket(data)
}

func (c *Conn) tryWriteSocket(data []byte) (int, error) {
	if c.socket == nil {
		return c.writeSocket(data)
	}
	if _, err := c.beginWrite(len(data)); err != nil {
		return 0, err
	}
	startedAt := c.clock.Now()
	byteCount, err := c.socket.tryWrite(data)
	c.endWrite(startedAt, byteCount, len(data), err)
	return byteCount, err
}

// CanWriteParts reports whether TryWriteParts may be called.
func (c *Conn) CanWriteParts() bool { return c.socket != nil && c.encryption == nil }

// TryWriteParts is TryWrite of the concatenation of up to 1,024 parts.
func (c *Conn) TryWriteParts(parts [][]byte) (int, error) {
	totalCount := 0
	for _, part := range parts {
		totalCount += len(part)
	}
	if _, err := c.beginWrite(totalCount); err != nil {
		return 0, err
	}
	startedAt := c.clock.Now()
	byteCount, err := c.socket.tryWriteParts(parts)
	c.endWrite(startedAt, byteCount, totalCount, err)
	return byteCount, err
}

// endWrite records that the socket took byteCount of the offeredCount bytes of beginWrite.
func (c *Conn) endWrite(startedAt clock.Time, byteCount, offeredCount int, err error) {
	writtenBytes := c.writtenBytes.Add(uint64(byteCount))
	c.offeredBytes.Store(writtenBytes)
	if byteCount > 0 {
		c.outputStartedAt.Store(int64(startedAt))
	}
	if byteCount < offeredCount {
		c.guard.truncateMarks(writtenBytes)
	}
	c.socket.recordWrite(byteCount, byteCount < offeredCount)
	if errors.Is(err, ErrExpired) {
		c.dropConnection(DropExpiredReply)
	}
}

// hasExpired is the last step before a system call that sends.
func (c *Conn) hasExpired() bool { return c.expiresAt != NoExpiry && c.clock.Now() >= c.expiresAt }

// Write writes all of data, or resets the connection at the expiry or after stallTimeout.
func (c *Conn) Write(data []byte) (int, error) {
	if c.encryption != nil {
		return c.encryption.writeEncrypted(data, c.writeSocket)
	}
	return c.writeSocket(data)
}

func (c *Conn) writeSocket(data []byte) (totalCount int, err error) {
	// Most writes fit at once, and need no deadline.
	if c.socket != nil {
		if totalCount, err = c.tryWriteSocket(data); err != nil || totalCount == len(data) {
			return totalCount, err
		}
	}
	release, isCharged := c.listener.replyMemory.TryChargeBlockedWrite(len(data))
	if !isCharged {
		c.dropConnection(DropUnreadReply)
		return totalCount, errBlockedWriteMemory
	}
	defer release()
	for progressedAt := time.Now(); ; {
		lifetime, err := c.beginWrite(0)
		if err != nil {
			return totalCount, err
		}
		_ = c.SetWriteDeadline(time.Now().Add(min(lifetime, pressureStallTimeout)))
		byteCount, err := c.writeUntilDeadline(data[totalCount:])
		_ = c.SetWriteDeadline(time.Time{})
		totalCount += byteCount
		switch {
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return totalCount, err
		case byteCount > 0 || lifetime < pressureStallTimeout:
			progressedAt = time.Now()
		case time.Since(progressedAt) >= stallTimeout || c.listener.replyMemory.IsUnderPressure():
			c.dropConnection(DropUnreadReply)
			return totalCount, err
		}
	}
}

// WaitUntilWritable returns once the socket has space for more output, or resets the connection after stallTimeout.
func (c *Conn) WaitUntilWritable() error {
	if c.socket == nil {
		return nil
	}
	_ = c.SetWriteDeadline(time.Now().Add(stallTimeout))
	err := c.raw.Write(func(fd uintptr) (isDone bool) { return descriptors.HasEvents(int32(fd), unix.POLLOUT) })
	if _ = c.SetWriteDeadline(time.Time{}); errors.Is(err, os.ErrDeadlineExceeded) {
		c.dropConnection(DropUnreadReply)
	}
	return err
}

func (c *Conn) writeUntilDeadline(data []byte) (int, error) {
	if c.socket == nil {
		return c.Conn.Write(data)
	}
	var totalCount int
	var writeErr error
	err := c.raw.Write(func(uintptr) (isDone bool) {
		for byteCount := 1; byteCount > 0 && totalCount < len(data); totalCount += byteCount {
			byteCount, writeErr = c.tryWriteSocket(data[totalCount:])
		}
		return writeErr != nil || totalCount == len(data)
	})
	return totalCount, cmp.Or(writeErr, err)
}

// beginWrite returns the time left until the expiry. It reads the clock itself, because the process
// may have been stopped since the reply was labeled.
func (c *Conn) beginWrite(byteCount int) (time.Duration, error) {
	c.offeredBytes.Store(c.writtenBytes.Load() + uint64(byteCount))
	if c.expiresAt == NoExpiry {
		return stallTimeout, nil
	}
	now := c.clock.Now()
	if now >= c.expiresAt {
		c.dropConnection(DropExpiredReply)
		return 0, ErrExpired
	}
	if c.socket != nil {
		c.trackOutput(c.writtenBytes.Load()+uint64(byteCount), now)
	}
	return c.expiresAt.Sub(now), nil
}

func (c *Conn) dropConnection(reason string) {
	if c.discardOutput() {
		c.listener.onDropped(reason)
	}
}

// Abort resets the connection and discards its unacknowledged output.
func (c *Conn) Abort() { c.discardOutput() }

// discardOutput reports whether this call was the one that aborted c.
func (c *Conn) discardOutput() bool {
	if c.isAborted.Swap(true) {
		return false
	}
	if tcp, ok := c.Conn.(interface{ SetLinger(int) error }); ok {
		_ = tcp.SetLinger(0)
	}
	c.guard.stop()
	c.StopObservingInput()
	// Close waits for the callbacks of raw, and the caller can be inside one.
	go func() { _ = c.Conn.Close() }()
	return true
}

// Linger sends the end of the stream, and then discards input for up to lingerTimeout. Closing a socket
// that has unread input resets it, and the client would lose its last reply.
func (c *Conn) Linger() {
	if c.encryption != nil && c.encryption.unwritten == nil {
		if record, err := c.encryption.session.AppendCloseNotify(nil); err == nil {
			c.SetExpiry(NoExpiry)
			_, _ = c.tryWriteSocket(record)
		}
	}
	if closer, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		_ = closer.CloseWrite()
	}
	_ = c.SetReadDeadline(time.Now().Add(lingerTimeout))
	_, _ = io.Copy(io.Discard, c)
}

// Close ends the connection. It keeps the socket until output that can expire is acknowledged,
// because the kernel would go on sending that of a closed one.
func (c *Conn) Close() error {
	c.StopObservingInput()
	if c.socket != nil && c.deferClose() {
		c.socket.shutDown()
		return nil
	}
	return c.closeWithoutReset()
}

// closeWithoutReset requires that no output can expire any more, or that c is aborted.
func (c *Conn) closeWithoutReset() error {
	if c.socket != nil && !c.isAborted.Load() {
		c.socket.setResetOnClose(false)
	}
	return c.Conn.Close()
}
