// Package tlsconn runs TLS over a socket that stays accessible. A caller can write many records in one system call,
// or move the ciphertext itself, as package delivery must to expire it.
//
// crypto/tls performs every handshake. The records of TLS 1.3 with AES-GCM are then sealed and opened here, in buffers
// that all connections share. Those of other versions and ciphers stay with crypto/tls (journal/short-read-path.md).
package tlsconn

import (
	"crypto/tls"
	"net"
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
)

const (
	// FirstByte starts every TLS connection: the content type of a handshake record.
	FirstByte = 0x16
	// maxWriteBytes is the plaintext of one write call.
	maxWriteBytes = 256 << 10
	// maxReadBytes is the ciphertext of one read call.
	maxReadBytes = 32 << 10
)

// inputPool has space for one read after an incomplete record.
var inputPool = memory.NewBufferPool(maxReadBytes + recordHeaderBytes + maxCiphertextBytes)

// Conn is an established TLS connection, for one reader and one writer at a time. Close never blocks,
// because it sends no close_notify: the protocols on top delimit their own messages.
type Conn struct {
	// Conn is the socket. It may be replaced by an equivalent one while Conn is not in use.
	net.Conn
	// input is the ciphertext that has yet to be decrypted.
	input memory.InputBuffer
	// session is nil if reader and writer protect the records.
	session *session
	reader  recordReader
	writer  recordWriter
	state   *tls.ConnectionState
	// onInput is the argument of ObserveInput, or nil.
	onInput func(byteCount int) bool
}

// GetState returns the result of the handshake.
func (c *Conn) GetState() tls.ConnectionState { return *c.state }

// AddWorkingSet adds the objects that a read and a write use to set.
func (c *Conn) AddWorkingSet(set *prefetch.Set) { set.Add(c, c.reader.aead, c.writer.aead) }

// Read reads from the socket and decrypts.
func (c *Conn) Read(plaintext []byte) (int, error) {
	for {
		if byteCount, err := c.ReadFed(plaintext); byteCount > 0 || err != nil || len(plaintext) == 0 {
			return byteCount, err
		}
		if err := c.readSocket(plaintext); err != nil {
			return 0, err
		}
	}
}

// readSocket waits with scratch in place of a buffer, unless c holds an incomplete record.
func (c *Conn) readSocket(scratch []byte) error {
	var byteCount int
	var err error
	if len(c.input.Data) > 0 {
		byteCount, err = c.Conn.Read(c.AcquireSpace())
	} else if byteCount, err = c.Conn.Read(scratch[:min(len(scratch), maxReadBytes)]); byteCount > 0 {
		copy(c.AcquireSpace(), scratch[:byteCount])
	}
	if c.Feed(byteCount); byteCount > 0 {
		return nil
	}
	return err
}

// AcquireSpace returns memory for ciphertext that the caller reads from the socket. The last ReadFed must have
// returned less than its buffer, and Feed and ReadFed must follow.
func (c *Conn) AcquireSpace() []byte { return c.input.AcquireSpace(inputPool)[:maxReadBytes] }

// Feed takes the first byteCount bytes, possibly none, of the result of AcquireSpace.
func (c *Conn) Feed(byteCount int) {
	if c.input.Extend(byteCount); c.onInput != nil && byteCount > 0 && !c.onInput(byteCount) {
		c.onInput = nil
	}
}

// ObserveInput makes the reader call onInput with the size of each part of ciphertext, until it returns false.
// The first part is what has arrived with the handshake.
func (c *Conn) ObserveInput(onInput func(byteCount int) bool) {
	if len(c.input.Data) == 0 || onInput(len(c.input.Data)) {
		c.onInput = onInput
	}
}

// HasInput reports whether c holds input that ReadFed has not returned, which can be an incomplete record.
func (c *Conn) HasInput() bool {
	return len(c.input.Data) > 0 || c.session != nil && c.session.hasInput()
}

// GetBufferBytes returns the size of the input buffer that c holds, or zero.
func (c *Conn) GetBufferBytes() int { return c.input.GetBufferBytes() }

// ReadFed decrypts without reading the socket. It leaves a part of plaintext unfilled once it needs more ciphertext.
func (c *Conn) ReadFed(plaintext []byte) (byteCount int, err error) {
	if c.session != nil {
		byteCount, err = c.session.readPlaintext(plaintext)
	} else {
		byteCount, err = c.readRecords(plaintext)
	}
	c.input.Release()
	return byteCount, err
}

var outputPool = sync.Pool{New: func() any { return new([]byte) }}

// Write encrypts and writes to the socket.
func (c *Conn) Write(plaintext []byte) (totalCount int, err error) {
	buffer := outputPool.Get().(*[]byte)
	defer outputPool.Put(buffer)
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
	if c.session == nil {
		return c.writer.appendData(ciphertext, plaintext)
	}
	c.session.beginRecords(ciphertext)
	_, err := c.session.tls.Write(plaintext)
	return c.session.endRecords(), err
}

// AppendCloseNotify appends the record that ends the output.
func (c *Conn) AppendCloseNotify(ciphertext []byte) ([]byte, error) {
	if c.session == nil {
		return c.writer.appendRecord(ciphertext, contentAlert, []byte{alertLevelWarning, alertCloseNotify}), nil
	}
	c.session.beginRecords(ciphertext)
	err := c.session.tls.CloseWrite()
	return c.session.endRecords(), err
}
