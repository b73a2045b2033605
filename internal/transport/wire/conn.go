// Package wire is the binary protocol between nodes, and between the Go client and a cache: framed
// connections, a handshake that negotiates versions, and multiplexed calls.
//
// A frame is a little-endian uint32 payload length, one Kind byte and the payload. No lock is held
// while a socket blocks.
package wire

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

const (
	// MaxPayloadBytes bounds one frame.
	MaxPayloadBytes = 256 << 20
	// maxBacklogBytes bounds the unsent output of a connection; Send fails beyond it.
	maxBacklogBytes  = 64 << 20
	headerBytes      = 5
	readBufferBytes  = 32 << 10
	maxRetainedBytes = 1 << 20
)

// ErrBacklogged reports that the peer does not read fast enough. The frame was not queued.
var ErrBacklogged = errors.New("connection output is backlogged")

// Kind is the type of a frame. Each service defines its own.
type Kind uint8

// Encoder appends a payload to buffer. It runs under the connection's lock and must not block.
type Encoder func(buffer []byte) []byte

// EncodeBytes returns an Encoder of a finished payload.
func EncodeBytes(payload []byte) Encoder {
	return func(buffer []byte) []byte { return append(buffer, payload...) }
}

// Conn is a framed connection. One goroutine reads; any number may write.
type Conn struct {
	// Peer is the other side's handshake.
	Peer Hello
	// Version is the highest version of the service that both ends support.
	Version ServiceVersion

	// nodeEndpoint is this end's Endpoint if the peer is an authenticated node, on any service but ServiceClient.
	nodeEndpoint    *Endpoint
	hasSkippedFrame bool

	socket       net.Conn
	reader       *bufio.Reader
	payloadLimit int
	largePayload []byte
	// inputMemory covers the current frame. inputRefusal, unless it is nil, is why that was discarded.
	inputMemory      memory.InputReservation
	checkInputAccess func() error
	inputRefusal     error
	// sendTimeOrigin is when a frame with the sendTime zero would have arrived; see MeasureFrameWait.
	sendTimeOrigin time.Time
	// arrivals is set on an accepted connection, and pacer on one that a client has dialed.
	arrivals *arrivalEstimator
	pacer    *pacer
	// transport is the socket below any encryption, or nil if that is no TryWriter.
	transport TryWriter
	encrypted *tlsconn.Conn
	// ciphertext belongs to the goroutine that has set isFlushing.
	ciphertext []byte

	mutex         sync.Mutex
	output, spare []byte
	// outputMemory covers output and the writingBytes of the current write call.
	outputMemory memory.Reservation
	writingBytes int
	// These belong to checkStall.
	detectsStalls, isStallCheckDue bool
	writtenPartCount               atomic.Uint64
	// isFlushRequested says that the flusher has been woken and has yet to start.
	isFlushing, isFlushRequested bool
	closeCause                   error
	corkCount                    int

	// hasLargeOutput says, without the mutex, that output exceeds maxRetainedBytes.
	hasLargeOutput atomic.Bool

	flushRequests chan struct{}
	closed        chan struct{}
}

func newConn(socket net.Conn) *Conn {
	var input io.Reader = socket
	transport, _ := socket.(TryWriter)
	encrypted, isEncrypted := socket.(*tlsconn.Conn)
	if isEncrypted {
		input = recordReader{encrypted}
		transport, _ = encrypted.Conn.(TryWriter)
	}
	c := &Conn{
		transport:     transport,
		encrypted:     encrypted,
		socket:        socket,
		reader:        bufio.NewReaderSize(input, readBufferBytes),
		payloadLimit:  maxHelloBytes,
		flushRequests: make(chan struct{}, 1),
		closed:        make(chan struct{}),
	}
	go c.runFlusher()
	return c
}

// recordReader returns all TLS records that have been received, and not only the first, so that their calls form one group.
type recordReader struct{ *tlsconn.Conn }

func (r recordReader) Read(plaintext []byte) (int, error) {
	firstCount, err := r.Conn.Read(plaintext)
	if err != nil {
		return firstCount, err
	}
	restCount, err := r.ReadFed(plaintext[firstCount:])
	return firstCount + restCount, err
}

// ReadFrame returns the next frame. The payload is valid until the next call.
func (c *Conn) ReadFrame() (Kind, []byte, error) {
	kind, payload, err := c.readFrame()
	for kind == kindControl && err == nil {
		if err = c.receiveControl(payload); err == nil {
			kind, payload, err = c.readFrame()
		}
	}
	if err != nil {
		c.CloseWithCause(err)
		return 0, nil, c.GetCloseCause()
	}
	return kind, payload, nil
}

func (c *Conn) readFrame() (Kind, []byte, error) {
	c.inputRefusal = nil
	c.inputMemory.Resize(0)
	header, err := c.reader.Peek(headerBytes)
	if err != nil {
		return 0, nil, err
	}
	length, kind := int(binary.LittleEndian.Uint32(header)), Kind(header[4])
	if length > c.payloadLimit {
		return 0, nil, fmt.Errorf("frame length=%d exceeds the limit of %d bytes", length, c.payloadLimit)
	}
	if headerBytes+length <= readBufferBytes {
		frame, err := c.reader.Peek(headerBytes + length)
		if err != nil {
			return 0, nil, err
		}
		_, err = c.reader.Discard(len(frame))
		return kind, slices.Clip(frame[headerBytes:]), err
	}
	if _, err := c.reader.Discard(headerBytes); err != nil {
		return 0, nil, err
	}
	payload, err := c.readLargePayload(length)
	return kind, payload, err
}

// hasBufferedFrame reports whether ReadFrame can return without reading the socket.
func (c *Conn) hasBufferedFrame() bool {
	if c.reader.Buffered() < headerBytes {
		return false
	}
	header, err := c.reader.Peek(headerBytes)
	return err == nil && Kind(header[4]) != kindControl &&
		c.reader.Buffered() >= headerBytes+int(binary.LittleEndian.Uint32(header))
}

// Send queues a frame and returns at once. Concurrent frames share one write call.
func (c *Conn) Send(kind Kind, encode Encoder) error {
	c.mutex.Lock()
	err := c.appendFrameLocked(kind, noCallID, encode)
	c.unlockAndRequestFlush()
	return err
}

// unlockAndRequestFlush wakes the flusher, unless the queued frames are already certain to be written.
func (c *Conn) unlockAndRequestFlush() {
	needsWakeup := len(c.output) > 0 && !c.isFlushRequested && !c.isFlushing
	c.isFlushRequested = c.isFlushRequested || needsWakeup
	c.mutex.Unlock()
	if needsWakeup {
		select {
		case c.flushRequests <- struct{}{}:
		default:
		}
	}
}

// Write sends a frame on the calling goroutine. It gives a connection's only writer back-pressure.
func (c *Conn) Write(kind Kind, encode Encoder) error {
	c.mutex.Lock()
	err := c.appendFrameLocked(kind, noCallID, encode)
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	return c.Flush()
}

// GetBacklogBytes returns the size of the frames that wait behind the current write call.
func (c *Conn) GetBacklogBytes() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return len(c.output)
}

// appendFrameLocked queues a frame whose payload starts with id, unless that is noCallID.
func (c *Conn) appendFrameLocked(kind Kind, id CallID, encode Encoder) error {
	start := len(c.output)
	switch {
	case c.closeCause != nil:
		return c.closeCause
	case start > maxBacklogBytes:
		return ErrBacklogged
	}
	c.output = append(c.output, 0, 0, 0, 0, byte(kind))
	if id != noCallID {
		c.output = binary.AppendUvarint(c.output, uint64(id))
	}
	if encode != nil {
		c.output = encode(c.output)
	}
	length := len(c.output) - start - headerBytes
	if length > MaxPayloadBytes {
		c.output = c.output[:start]
		return fmt.Errorf("frame length=%d exceeds the limit of %d bytes", length, MaxPayloadBytes)
	}
	binary.LittleEndian.PutUint32(c.output[start:], uint32(length))
	c.chargeOutputLocked()
	if len(c.output) > maxRetainedBytes {
		c.hasLargeOutput.Store(true)
	}
	return nil
}

// Flush writes all queued frames on the calling goroutine, unless another goroutine is already doing so.
func (c *Conn) Flush() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isFlushRequested = false
	if c.isFlushing {
		return c.closeCause
	}
	c.isFlushing = true
	for len(c.output) > 0 && c.closeCause == nil {
		frames := c.takeOutputAndUnlock()
		c.writeBytes(c.writeSocket, frames)
		c.lockAndEndWrite(frames)
	}
	c.isFlushing = false
	return c.closeCause
}

// takeOutputAndUnlock starts a write. The caller has set isFlushing.
func (c *Conn) takeOutputAndUnlock() (frames []byte) {
	frames = c.output
	c.output, c.spare, c.writingBytes = c.spare[:0], nil, len(frames)
	c.hasLargeOutput.Store(false)
	c.mutex.Unlock()
	return frames
}

func (c *Conn) lockAndEndWrite(frames []byte) {
	c.mutex.Lock()
	c.writingBytes = 0
	if c.closeCause == nil {
		c.chargeOutputLocked()
	}
	// A cache has too many clients to keep a large buffer for each.
	if cap(frames) <= 2*memory.UnchargedBytes || cap(frames) <= 2*maxRetainedBytes && (c.outputMemory.Budget == nil || c.detectsStalls) {
		c.spare = frames
	}
}

// writeBytes returns what write has left of data. A failure closes the connection and leaves nothing.
func (c *Conn) writeBytes(write func([]byte) (int, error), data []byte) (remaining []byte) {
	if c.pacer != nil {
		defer c.pacer.recordWrite(time.Now())
	}
	byteCount, err := write(data)
	if err != nil {
		c.CloseWithCause(err)
		return nil
	}
	return data[byteCount:]
}

func (c *Conn) runFlusher() {
	for {
		select {
		case <-c.flushRequests:
			// The goroutines that are ready to run usually add frames, which then share the write call.
			runtime.Gosched()
			if c.Flush() != nil {
				return
			}
		case <-c.closed:
			return
		}
	}
}

// Close closes the connection and discards queued frames.
func (c *Conn) Close() { c.CloseWithCause(net.ErrClosed) }

// CloseWithCause is Close, after which every operation returns the first cause.
func (c *Conn) CloseWithCause(cause error) {
	c.mutex.Lock()
	isFirst := c.closeCause == nil
	if isFirst {
		c.closeCause = cause
		c.outputMemory.Resize(0)
	}
	c.mutex.Unlock()
	if isFirst {
		close(c.closed)
		_ = c.socket.Close()
	}
}

// Closed returns a channel that is closed with the connection.
func (c *Conn) Closed() <-chan struct{} { return c.closed }

// GetCloseCause returns why the connection closed, or nil while it is open.
func (c *Conn) GetCloseCause() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closeCause
}
