package delivery

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// stallTimeout is how long a write may make no progress, whatever its expiry.
const stallTimeout = 30 * time.Second

// ErrExpired reports that the connection was reset because a reply was not delivered in time.
var ErrExpired = errors.New("the reply expired before the client received it")

// Conn is a net.Conn whose output expires. One goroutine at a time may write.
type Conn struct {
	net.Conn
	clock     clock.Clock
	onExpired func()
	// socket is nil unless the connection is a Linux TCP socket.
	socket *socket
	guard  guard
	// encryption is nil without TLS. With it, the embedded Conn carries ciphertext.
	encryption *encryption

	expiresAt    clock.Time
	writtenBytes atomic.Uint64
	isAborted    atomic.Bool
}

// NewConn takes over conn, to which at most a TLS handshake has been written. onExpired is called
// at most once, on any goroutine, when an expired reply resets the connection.
func NewConn(conn net.Conn, nodeClock clock.Clock, onExpired func()) *Conn {
	c := &Conn{Conn: conn, clock: nodeClock, onExpired: onExpired, expiresAt: NoExpiry}
	if session, isEncrypted := conn.(*tlsconn.Conn); isEncrypted {
		c.Conn, c.encryption = session.Conn, &encryption{session: session}
		c.writtenBytes.Store(uint64(session.CountHandshakeBytes()))
	}
	c.Conn, c.socket = wire.AccelerateSocket(c.Conn), newSocket(c.Conn)
	return c
}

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
	byteCount, err := c.socket.tryWrite(data)
	c.endWrite(byteCount, len(data))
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
	byteCount, err := c.socket.tryWriteParts(parts)
	c.endWrite(byteCount, totalCount)
	return byteCount, err
}

// endWrite records that the socket took byteCount of the offeredCount bytes of beginWrite.
func (c *Conn) endWrite(byteCount, offeredCount int) {
	if writtenBytes := c.writtenBytes.Add(uint64(byteCount)); byteCount < offeredCount {
		c.guard.truncateMarks(writtenBytes)
	}
	c.socket.recordWrite(byteCount, byteCount < offeredCount)
}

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
	for {
		lifetime, err := c.beginWrite(len(data) - totalCount)
		if err != nil {
			return totalCount, err
		}
		_ = c.SetWriteDeadline(time.Now().Add(min(lifetime, stallTimeout)))
		byteCount, err := c.Conn.Write(data[totalCount:])
		_ = c.SetWriteDeadline(time.Time{})
		totalCount += byteCount
		if c.writtenBytes.Add(uint64(byteCount)); c.socket != nil {
			c.socket.recordWrite(byteCount, true)
		}
		switch {
		case !errors.Is(err, os.ErrDeadlineExceeded):
			return totalCount, err
		case lifetime <= stallTimeout:
			c.abortExpired()
			return totalCount, ErrExpired
		case byteCount == 0:
			c.Abort()
			return totalCount, err
		}
	}
}

// beginWrite returns the time left until the expiry. It reads the clock itself, because the process
// may have been stopped since the reply was labeled.
func (c *Conn) beginWrite(byteCount int) (time.Duration, error) {
	if c.expiresAt == NoExpiry {
		return 2 * stallTimeout, nil
	}
	now := c.clock.Now()
	if now >= c.expiresAt {
		c.abortExpired()
		return 0, ErrExpired
	}
	if c.socket != nil {
		c.trackOutput(c.writtenBytes.Load()+uint64(byteCount), now)
	}
	return c.expiresAt.Sub(now), nil
}

func (c *Conn) abortExpired() {
	if !c.isAborted.Load() && c.discardOutput() {
		c.onExpired()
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
	_ = c.Conn.Close()
	return true
}

// CloseWrite sends the end of the stream, if the connection supports that.
func (c *Conn) CloseWrite() error {
	if c.encryption != nil && c.encryption.unwritten == nil {
		if record, err := c.encryption.session.AppendCloseNotify(nil); err == nil {
			c.SetExpiry(NoExpiry)
			_, _ = c.tryWriteSocket(record)
		}
	}
	if closer, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return closer.CloseWrite()
	}
	return errors.ErrUnsupported
}

// Close ends the connection. It keeps the socket until output that can expire is acknowledged,
// because the kernel would go on sending that of a closed one.
func (c *Conn) Close() error {
	if c.socket != nil && c.deferClose() {
		c.socket.shutDown()
		return nil
	}
	return c.Conn.Close()
}
