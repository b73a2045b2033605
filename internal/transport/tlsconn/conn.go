// Package tlsconn runs crypto/tls over a socket that stays accessible. A caller can write many records
// in one system call, or move the ciphertext itself, as package delivery must to expire it.
package tlsconn

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"sync"
	"time"
)

const (
	// FirstByte starts every TLS connection: the content type of a handshake record.
	FirstByte = 0x16
	// HandshakeTimeout bounds a handshake.
	HandshakeTimeout = 10 * time.Second
	// maxWriteBytes is the plaintext of one write call.
	maxWriteBytes = 256 << 10
	// maxControlBytes bounds the answers to key updates that wait for the next write.
	maxControlBytes = 4 << 10
)

// Conn is an established TLS connection, for one reader and one writer at a time. Close never blocks,
// because it sends no close_notify: the protocols on top delimit their own messages.
type Conn struct {
	// Conn is the socket. It may be replaced by an equivalent one while Conn is not in use.
	net.Conn
	session       *tls.Conn
	isEstablished bool

	// input is ciphertext that session has yet to read. While isFed, the socket is not read after it.
	input []byte
	isFed bool

	// mutex guards the fields below, because a read can produce a record too.
	mutex        sync.Mutex
	output       []byte
	isEncrypting bool
}

// Accept performs the server's handshake. prefix holds bytes that were already read from socket.
func Accept(ctx context.Context, socket net.Conn, prefix []byte, config *tls.Config) (*Conn, error) {
	c := &Conn{Conn: socket, input: slices.Clone(prefix)}
	c.session = tls.Server(transport{c}, config)
	return c.establish(ctx)
}

// Connect performs the client's handshake. The host of address stands in for an empty config.ServerName.
func Connect(ctx context.Context, socket net.Conn, address string, config *tls.Config) (*Conn, error) {
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address)
	}
	c := &Conn{Conn: socket}
	c.session = tls.Client(transport{c}, config)
	return c.establish(ctx)
}

// establish closes the socket if the handshake fails.
func (c *Conn) establish(ctx context.Context) (*Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, HandshakeTimeout)
	defer cancel()
	if err := c.session.HandshakeContext(ctx); err != nil {
		_ = c.Close()
		if _, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext {
			err = fmt.Errorf("the peer does not use TLS, or is at its connection limit: %w", err)
		}
		return nil, fmt.Errorf("TLS handshake: %w", err)
	}
	c.isEstablished = true
	return c, nil
}

// GetState returns the result of the handshake.
func (c *Conn) GetState() tls.ConnectionState { return c.session.ConnectionState() }

// Read reads from the socket and decrypts.
func (c *Conn) Read(plaintext []byte) (int, error) {
	c.isFed = false
	return c.session.Read(plaintext)
}

// Feed supplies ciphertext that the caller has read from the socket. It is retained until ReadFed returns zero.
func (c *Conn) Feed(ciphertext []byte) { c.input = ciphertext }

// ReadFed decrypts without reading the socket. It returns zero and nil once it needs more ciphertext.
func (c *Conn) ReadFed(plaintext []byte) (totalCount int, err error) {
	c.isFed = true
	for totalCount < len(plaintext) && err == nil {
		var byteCount int
		byteCount, err = c.session.Read(plaintext[totalCount:])
		totalCount += byteCount
	}
	if err == os.ErrDeadlineExceeded { //nolint:errorlint // transport.Read returns exactly this value.
		return totalCount, nil
	}
	return totalCount, err
}

var bufferPool = sync.Pool{New: func() any { return new([]byte) }}

// Write encrypts and writes to the socket.
func (c *Conn) Write(plaintext []byte) (totalCount int, err error) {
	buffer := bufferPool.Get().(*[]byte)
	defer bufferPool.Put(buffer)
	for part := range slices.Chunk(plaintext, maxWriteBytes) {
		if *buffer, err = c.AppendEncrypted((*buffer)[:0], part); err == nil {
			_, err = c.Conn.Write(*buffer)
		}
		if err != nil {
			return totalCount, err
		}
		totalCount += len(part)
	}
	return totalCount, nil
}

// AppendEncrypted appends the records of plaintext. The caller must write them to the socket in order.
func (c *Conn) AppendEncrypted(ciphertext, plaintext []byte) ([]byte, error) {
	c.beginRecords(ciphertext)
	_, err := c.session.Write(plaintext)
	return c.endRecords(), err
}

// AppendCloseNotify appends the record that ends the output.
func (c *Conn) AppendCloseNotify(ciphertext []byte) ([]byte, error) {
	c.beginRecords(ciphertext)
	err := c.session.CloseWrite()
	return c.endRecords(), err
}

func (c *Conn) beginRecords(ciphertext []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.output, c.isEncrypting = append(ciphertext, c.output...), true
}

func (c *Conn) endRecords() (ciphertext []byte) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	ciphertext, c.output, c.isEncrypting = c.output, nil, false
	return ciphertext
}

// transport is the connection that crypto/tls sees.
type transport struct{ *Conn }

func (t transport) Read(ciphertext []byte) (int, error) {
	switch {
	case len(t.input) > 0:
		byteCount := copy(ciphertext, t.input)
		if t.input = t.input[byteCount:]; len(t.input) == 0 {
			t.input = nil
		}
		return byteCount, nil
	case t.isFed:
		// A timeout is the one error after which crypto/tls keeps a partial record and can continue.
		return 0, os.ErrDeadlineExceeded
	}
	return t.Conn.Conn.Read(ciphertext)
}

func (t transport) Write(ciphertext []byte) (int, error) {
	if !t.isEstablished {
		return t.Conn.Conn.Write(ciphertext)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isEncrypting && len(t.output) > maxControlBytes {
		return 0, fmt.Errorf("unsent TLS control records exceed the limit of %d bytes", maxControlBytes)
	}
	t.output = append(t.output, ciphertext...)
	return len(ciphertext), nil
}

// SetWriteDeadline ignores the deadlines that crypto/tls sets around close_notify.
func (transport) SetWriteDeadline(time.Time) error { return nil }
