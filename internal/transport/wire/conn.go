// Package wire is the binary protocol between nodes, and between the Go client and a cache: framed
// connections, a handshake that negotiates versions, and multiplexed calls.
//
// A frame is a little-endian uint32 payload length, one Kind byte and the payload. No lock is held
// while a socket blocks.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

const (
	// MaxPayloadBytes bounds one frame.
	MaxPayloadBytes = 256 << 20
	// maxBacklogBytes bounds the unsent output of a connection; Send fails beyond it.
	maxBacklogBytes  = 64 << 20
	headerBytes      = 5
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
	// The fields up to Peer are those that a read call and its reply use.
	inputState
	// transport is the socket below any encryption, and tryWriter the same unless that is no TryWriter.
	transport net.Conn
	tryWriter TryWriter
	encrypted *tlsconn.Conn
	// arrivals is used on an accepted connection, and pacer is set on one that a client has dialed.
	arrivals arrivalEstimator
	pacer    *pacer
	// blockedWrite is the write that FlushInline has left to the reader.
	blockedWrite directWrite
	// rounds is nil unless an event loop polls the socket. It belongs to the reader.
	rounds roundScheduler

	mutex sync.Mutex
	// output is held only while it has frames. outputBuffer takes it back to its pool.
	output       []byte
	outputBuffer *[]byte
	// sendTimeIndex is that of the payload of the last kindSendTime frame in output, or zero.
	sendTimeIndex int
	// outputMemory covers output and the writingBytes of the current write call.
	outputMemory memory.Reservation
	writingBytes int
	// outputWritten and writeEnded, unless nil, are closed once output and the current write have left this process.
	outputWritten, writeEnded chan struct{}
	// These belong to checkStall.
	detectsStalls, isStallCheckDue bool
	writtenPartCount               atomic.Uint64
	// isFlushRequested says that the flusher has been woken and has yet to start.
	isFlushing, isFlushRequested bool
	closeCause                   error
	corkCount                    int
	// hasLargeOutput says, without the mutex, that output exceeds maxRetainedBytes.
	hasLargeOutput atomic.Bool

	// Peer is the other side's handshake.
	Peer Hello
	// Version is the highest version of the service that both ends support.
	Version ServiceVersion

	// nodeEndpoint is this end's Endpoint if the peer is an authenticated node, on any service but ServiceClient.
	nodeEndpoint    *Endpoint
	hasSkippedFrame bool

	socket net.Conn
	// closeSocket closes it once, and returns when it is closed.
	closeSocket      func()
	largePayload     []byte
	checkInputAccess func() error
	// sendTimeOrigin is when a frame with the sendTime zero would have arrived; see MeasureFrameWait.
	sendTimeOrigin time.Time
	// flushRequests is nil until the flusher is first needed. The mutex guards it.
	flushRequests chan struct{}
	onClosed      func()
	closed        chan struct{}
}

func newConn(socket net.Conn) *Conn {
	c := &Conn{socket: socket, transport: socket, closed: make(chan struct{})}
	c.payloadLimit, c.closeSocket = maxHelloBytes, sync.OnceFunc(func() { _ = socket.Close() })
	c.workingSet.Add((*[unsafe.Offsetof(c.Peer)]byte)(unsafe.Pointer(c)))
	if encrypted, isEncrypted := socket.(*tlsconn.Conn); isEncrypted {
		c.encrypted, c.transport = encrypted, encrypted.Conn
		encrypted.AddWorkingSet(&c.workingSet)
	}
	c.tryWriter, _ = c.transport.(TryWriter)
	c.workingSet.Add(c.transport)
	return c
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
	if needsWakeup && c.flushRequests == nil {
		c.flushRequests = make(chan struct{}, 1)
		go c.runFlusher()
	}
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
	if c.output == nil {
		c.outputBuffer = outputPool.Get().(*[]byte)
		c.output = (*c.outputBuffer)[:0]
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
		c.writeBytes(c.writeSocket, *frames)
		c.lockAndEndWrite(frames)
	}
	c.isFlushing = false
	return c.closeCause
}

// outputPool holds the buffers of frames and of their ciphertext.
var outputPool = sync.Pool{New: func() any { return new([]byte) }}

func returnOutputBuffer(buffer *[]byte) {
	if cap(*buffer) <= 2*maxRetainedBytes {
		outputPool.Put(buffer)
	}
}

// takeOutputAndUnlock starts a write. The caller has set isFlushing.
func (c *Conn) takeOutputAndUnlock() (frames *[]byte) {
	if frames = c.outputBuffer; frames == nil {
		frames = new([]byte)
	}
	*frames, c.writingBytes = c.output, len(c.output)
	c.output, c.outputBuffer, c.sendTimeIndex = nil, nil, 0
	c.writeEnded, c.outputWritten = c.outputWritten, nil
	if c.hasLargeOutput.Load() {
		c.hasLargeOutput.Store(false)
	}
	c.mutex.Unlock()
	return frames
}

func (c *Conn) lockAndEndWrite(frames *[]byte) {
	returnOutputBuffer(frames)
	c.mutex.Lock()
	if c.writingBytes = 0; c.writeEnded != nil {
		close(c.writeEnded)
		c.writeEnded = nil
	}
	if c.closeCause == nil {
		c.chargeOutputLocked()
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
	if !isFirst {
		return
	}
	if close(c.closed); c.onClosed != nil {
		c.onClosed()
	}
	if c.hasHandlers.Load() {
		// The socket waits for the reader's handler, which can be the caller or need one of its locks.
		go c.closeSocket()
	} else {
		c.closeSocket()
	}
}

// Closed returns a channel that is closed with the connection.
func (c *Conn) Closed() <-chan struct{} { return c.closed }

// GetRemoteAddress returns the peer's host and port.
func (c *Conn) GetRemoteAddress() string { return c.transport.RemoteAddr().String() }

// GetCloseCause returns why the connection closed, or nil while it is open.
func (c *Conn) GetCloseCause() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.closeCause
}
