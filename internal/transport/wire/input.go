package wire

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
)

// readBufferBytes is the size of an input buffer. A larger frame gets memory of its own.
const readBufferBytes = 32 << 10

var inputPool = memory.NewBufferPool(readBufferBytes)

// inputState belongs to the reader of a Conn.
type inputState struct {
	// workingSet is loaded during each read's system call, because an idle connection leaves the processor's cache.
	workingSet prefetch.Set
	input      memory.InputBuffer
	// offeredBytes is the size of the last socket read's buffer.
	offeredBytes int
	// handleInput is the argument of receive.
	handleInput func() ReceiveStep
	// hasHandlers says that the reader runs the handlers of calls or replies inside a read of the socket.
	hasHandlers atomic.Bool
	// inputErr follows the buffered input.
	inputErr     error
	payloadLimit int
	// inputMemory covers the current frame, or the buffers that the connection keeps between turns.
	inputMemory memory.InputReservation
	// inputRefusal, unless it is nil, is why the current frame was discarded.
	inputRefusal error
	// partReceivedAt is when inputReader has last read from the socket, or nil. Any goroutine may load it.
	partReceivedAt atomic.Pointer[time.Time]
	wrapLargeFrame atomic.Pointer[func(io.Reader) io.Reader]
}

// AddWorkingSet makes each read of the socket prefetch the targets of objects. Only the reader may call it.
func (c *Conn) AddWorkingSet(objects ...any) { c.workingSet.Add(objects...) }

// connReceiver keeps the methods of Receiver out of the API of Conn.
type connReceiver Conn

func (r *connReceiver) AcquireBuffer() (space []byte) {
	if r.rounds == nil {
		// An event loop loads it earlier.
		r.workingSet.Load()
	}
	if r.encrypted != nil {
		space = r.encrypted.AcquireSpace()
	} else {
		space = r.input.AcquireSpace(inputPool)
	}
	r.offeredBytes = len(space)
	return space
}

func (r *connReceiver) ConsumeInput(byteCount int) ReceiveStep {
	if byteCount > 0 {
		r.arrivals.recordRead(byteCount == r.offeredBytes)
	}
	if r.encrypted != nil {
		r.encrypted.Feed(byteCount)
	} else {
		r.input.Extend(byteCount)
	}
	return (*Conn)(r).handlePlaintext()
}

// receive calls handleInput for the input that has arrived, and again after each read, until it returns StepStop or
// inputErr is set. Unless it stops, handleInput must leave space in the buffer.
func (c *Conn) receive(handleInput func() ReceiveStep) {
	if c.handleInput = handleInput; c.handlePlaintext() != StepStop {
		c.receiveFromSocket()
	}
}

func (c *Conn) receiveFromSocket() {
	var turns *memory.Turns
	if budget := c.inputMemory.Budget; budget != nil {
		turns = &budget.Turns
	}
	err := ReceiveInput(c.transport, (*connReceiver)(c), turns)
	c.inputErr = cmp.Or(c.inputErr, err)
}

func (c *Conn) handlePlaintext() ReceiveStep {
	for {
		hasMore := c.decryptInput()
		step := c.handleInput()
		if step == StepStop || c.inputErr != nil {
			return StepStop
		}
		if hasMore {
			continue
		}
		if c.inputErr = c.releaseInput(); c.inputErr != nil {
			return StepStop
		}
		if c.hasBufferedInput() {
			return StepRead
		}
		return step
	}
}

// decryptInput reports whether the buffer had too little space for all plaintext.
func (c *Conn) decryptInput() (hasMore bool) {
	if c.encrypted == nil || c.inputErr != nil {
		return false
	}
	space := c.input.AcquireSpace(inputPool)
	byteCount, err := c.encrypted.ReadFed(space)
	c.input.Extend(byteCount)
	c.inputErr = err
	return byteCount == len(space)
}

// releaseInput precedes each wait. It invalidates the payloads, and charges the buffers that remain.
func (c *Conn) releaseInput() error {
	c.input.Release()
	bufferBytes := c.input.GetBufferBytes()
	if c.encrypted != nil {
		bufferBytes += c.encrypted.GetBufferBytes()
	}
	if !c.inputMemory.TryHoldBuffers(bufferBytes) {
		return memory.ErrInputMemory
	}
	return nil
}

func (c *Conn) hasBufferedInput() bool {
	return len(c.input.Data) > 0 || c.encrypted != nil && c.encrypted.HasInput()
}

// peekInput waits until byteCount bytes, at most readBufferBytes, are buffered.
func (c *Conn) peekInput(byteCount int) ([]byte, error) {
	if len(c.input.Data) < byteCount {
		c.receive(func() ReceiveStep {
			if len(c.input.Data) < byteCount {
				return StepRead
			}
			return StepStop
		})
	}
	if len(c.input.Data) < byteCount {
		return nil, c.inputErr
	}
	return c.input.Data[:byteCount], nil
}

// takeInput is peekInput, and consumes the bytes.
func (c *Conn) takeInput(byteCount int) ([]byte, error) {
	data, err := c.peekInput(byteCount)
	c.input.Data = c.input.Data[len(data):]
	return slices.Clip(data), err
}

// inputReader reads the plaintext of a Conn past its buffer.
type inputReader struct{ *Conn }

func (r inputReader) Read(data []byte) (byteCount int, err error) {
	switch {
	case len(r.input.Data) > 0:
		byteCount = copy(data, r.input.Data)
		r.input.Data = r.input.Data[byteCount:]
		return byteCount, nil
	case r.inputErr != nil:
		return 0, r.inputErr
	}
	if r.input.Release(); r.encrypted == nil {
		return r.readSocket(data)
	}
	for {
		if byteCount, err = r.encrypted.ReadFed(data); byteCount > 0 || err != nil {
			return byteCount, err
		}
		byteCount, err = r.readSocket(r.encrypted.AcquireSpace())
		if r.encrypted.Feed(byteCount); byteCount == 0 {
			return 0, err
		}
	}
}

func (c *Conn) readSocket(data []byte) (int, error) {
	byteCount, err := c.transport.Read(data)
	c.arrivals.recordRead(byteCount == len(data))
	c.partReceivedAt.Store(new(time.Now()))
	return byteCount, err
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
	header, err := c.takeInput(headerBytes)
	if err != nil {
		return 0, nil, err
	}
	var payload []byte
	length, kind := int(binary.LittleEndian.Uint32(header)), Kind(header[4])
	switch {
	case length > c.payloadLimit:
		err = fmt.Errorf("frame length=%d exceeds the limit of %d bytes", length, c.payloadLimit)
	case headerBytes+length <= readBufferBytes:
		payload, err = c.takeInput(length)
	default:
		payload, err = c.readLargePayload(length)
	}
	return kind, payload, err
}

// bufferedFrame describes the next frame.
type bufferedFrame uint8

const (
	// frameIncomplete lacks input that the buffer has space for.
	frameIncomplete bufferedFrame = iota
	// frameComplete is returned by ReadFrame without a read of the socket, and leaves earlier payloads valid.
	frameComplete
	// frameBlocking is a control frame, or exceeds the buffer. ReadFrame can wait for the socket.
	frameBlocking
)

func (c *Conn) inspectFrame() bufferedFrame {
	data := c.input.Data
	if len(data) < headerBytes {
		return frameIncomplete
	}
	switch frameBytes := headerBytes + int(binary.LittleEndian.Uint32(data)); {
	case frameBytes > readBufferBytes || Kind(data[4]) == kindControl:
		return frameBlocking
	case frameBytes > len(data):
		return frameIncomplete
	}
	return frameComplete
}

// receiveGroups calls handleGroup whenever a frame or an error is next, until resume fails. handleGroup takes that with
// ReadFrame, and may take the complete frames that follow. It must not otherwise wait for the peer, but return
// StepStop, which resume then follows outside any turn.
func (c *Conn) receiveGroups(handleGroup func() ReceiveStep, resume func() error) error {
	handleInput := func() (step ReceiveStep) {
		for step != StepStop && c.inspectFrame() == frameComplete {
			step = handleGroup()
		}
		if c.inspectFrame() == frameBlocking {
			return StepStop
		}
		return step
	}
	c.workingSet.Add(handleInput, handleGroup)
	// In this order, CloseWithCause either finds hasHandlers, or no handler runs after it.
	c.hasHandlers.Store(true)
	err := c.GetCloseCause()
	for ; err == nil; err = resume() {
		if next := c.inspectFrame(); next == frameBlocking || next == frameIncomplete && c.inputErr != nil {
			handleGroup()
		} else {
			c.receive(handleInput)
		}
		c.inputErr = cmp.Or(c.inputErr, c.releaseInput())
	}
	return err
}
