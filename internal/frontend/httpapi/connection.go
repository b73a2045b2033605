package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/admission"
	"github.com/betterfield/freshpath/internal/transport/delivery"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

const (
	// initialBufferBytes grows to maxHeaderBytes for a long header or a pipeline.
	initialBufferBytes = 4 << 10
	// deadlineSlack is how much of a timeout a connection may lose, so that few requests move its timer.
	deadlineSlack = time.Second
)

// exchange is the memory of one request and its reply. Connections share it, so that it stays in the processor's cache.
type exchange struct {
	request fasthttp.Request
	// smallBody is the memory of the bodies up to maxSmallBodyBytes.
	smallBody []byte
	// headerLines belong to the next reply.
	headerLines []byte
	dateLine    []byte
	dateSecond  int64
}

var exchangePool = sync.Pool{New: func() any { return new(exchange) }}

// connection serves the requests of one client, one after another.
type connection struct {
	server *Server
	ctx    context.Context
	socket *delivery.Conn
	slot   *descriptors.Slot
	// tlsState is nil without TLS.
	tlsState   *tls.ConnectionState
	revocation *security.RevocationWatcher

	// reader buffers plaintext, which it reads through Read.
	plaintext io.Reader
	reader    *bufio.Reader
	readErr   error
	// nextTimeout, unless it is zero, starts at the next Read. currentTimeout started at deadlineSetAt.
	nextTimeout, currentTimeout time.Duration
	deadlineSetAt               time.Time
	// turnBytes and turnRequestCount measure the pipelined input of the current turn.
	turnBytes, turnRequestCount int
	turn                        admission.Turn

	// exchange is nil while the connection is idle.
	*exchange
	principal   *security.Principal
	inputMemory memory.InputReservation
	// acceptedHost is the last Host header that has passed the browser check.
	acceptedHost                     string
	hasAuthenticated                 bool
	isHead, hasUnreadBody, isClosing bool
	replyBuffer
}

func (c *connection) serve() {
	stopAborting := context.AfterFunc(c.ctx, c.socket.Abort)
	c.revocation, c.ctx = security.NewRevocationWatcher(c.ctx, c.socket.Abort)
	defer c.revocation.Close()
	c.plaintext, c.reader, c.expiresAt = c.socket, bufio.NewReaderSize(c, initialBufferBytes), delivery.NoExpiry
	c.inputMemory.Budget = &c.server.env.InputMemory
	c.acquireExchange()
	if c.server.env.Guard == nil || c.negotiateTLS() {
		for c.nextTimeout = headerTimeout; !c.isClosing && c.writeErr == nil && c.readHeader(); c.nextTimeout = idleTimeout {
			if err := c.serveRequest(); err != nil {
				c.writeError(err)
			}
			c.endRequest()
		}
	}
	c.flushOutput()
	if c.isClosing && c.readErr == nil && c.writeErr == nil {
		c.socket.Linger()
	}
	if stopAborting() {
		_ = c.socket.Close()
	}
}

func (c *connection) negotiateTLS() (isEstablished bool) {
	c.server.env.Guard.ChargeSocket(c.ctx)
	_ = c.socket.SetReadDeadline(time.Now().Add(tlsconn.HandshakeTimeout))
	prefix := make([]byte, 1)
	if _, err := io.ReadFull(c.socket, prefix); err != nil {
		return false
	}
	if prefix[0] != tlsconn.FirstByte {
		c.isClosing = true
		c.writeError(errors.New("the client sent an HTTP request to an HTTPS server"))
		return false
	}
	_, session, err := c.server.env.Guard.AcceptTLS(c.ctx, c.socket, prefix)
	if err != nil {
		c.server.env.Logger.Warn("HTTPS handshake failed", "client", c.socket.RemoteAddr(), "error", err)
		return false
	}
	c.socket.EnableEncryption(session)
	c.plaintext, c.tlsState = session, new(session.GetState())
	return true
}

// Read sends the replies so far before it waits for input.
func (c *connection) Read(buffer []byte) (byteCount int, _ error) {
	c.flushOutput()
	if c.nextTimeout != 0 && (c.nextTimeout != c.currentTimeout || time.Since(c.deadlineSetAt) > deadlineSlack) {
		c.currentTimeout, c.deadlineSetAt = c.nextTimeout, time.Now()
		_ = c.socket.SetReadDeadline(c.deadlineSetAt.Add(c.currentTimeout))
	}
	byteCount, c.readErr = c.plaintext.Read(buffer)
	c.nextTimeout, c.turnBytes = 0, c.turnBytes+byteCount
	return byteCount, c.readErr
}

// readHeader reports whether a request follows. It replies to a malformed one.
func (c *connection) readHeader() bool {
	exchangePool.Put(c.exchange)
	c.exchange = nil
	if _, err := c.reader.Peek(1); err != nil {
		return false
	}
	c.acquireExchange()
	header := &c.request.Header
	c.nextTimeout = headerTimeout
	err := header.Read(c.reader)
	if err != nil && c.reader.Buffered() == initialBufferBytes {
		c.growReader()
		err = header.Read(c.reader)
	}
	c.isHead, c.isClosing = header.IsHead(), err != nil || header.ConnectionClose()
	c.hasUnreadBody = header.ContentLength() > 0 || header.ContentLength() == chunkedLength
	switch {
	case err == nil || c.readErr != nil:
	case c.reader.Buffered() == maxHeaderBytes:
		c.writeError(newInvalidError(http.StatusRequestHeaderFieldsTooLarge,
			"the headers exceed the limit of %d bytes", maxHeaderBytes))
	default:
		c.writeError(fmt.Errorf("malformed request: %w", err))
	}
	return err == nil
}

func (c *connection) acquireExchange() {
	c.exchange = exchangePool.Get().(*exchange)
	c.headerLines = c.headerLines[:0]
}

func (c *connection) growReader() {
	if c.reader.Size() < maxHeaderBytes {
		buffered, _ := c.reader.Peek(c.reader.Buffered())
		c.reader = bufio.NewReaderSize(io.MultiReader(bytes.NewReader(buffered), c), maxHeaderBytes)
		_, _ = c.reader.Peek(len(buffered))
	}
}

// endRequest gives other goroutines a turn after each buffer of pipelined input.
func (c *connection) endRequest() {
	c.inputMemory.Resize(0)
	isPipelined := c.reader.Buffered() > 0
	c.socket.EndRequest(isPipelined)
	c.turnRequestCount++
	switch {
	case !isPipelined:
		c.server.env.Admission.EndTurn(&c.turn)
		c.turnBytes, c.turnRequestCount = 0, 0
	case c.turnBytes-c.reader.Buffered() >= delivery.ReadBufferBytes:
		c.flushOutput()
		c.growReader()
		c.server.env.Admission.StartTurn(&c.turn, c.socket.EndTurn(), c.turnRequestCount)
		c.turnBytes, c.turnRequestCount = c.reader.Buffered(), 0
	}
}
