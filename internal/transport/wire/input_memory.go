package wire

import (
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/memory"
)

// unchargedPayloadBytes of a frame count as an input buffer, and are allocated before they arrive.
const unchargedPayloadBytes = 2 * readBufferBytes

var errInputTimeout = errors.New("a frame was incomplete for too long while the memory of requests was short")

// LimitInput charges budget for the large frames of a client's connection, whose Handler calls it first.
// checkAccess precedes each. ServeCallGroups fails the call of a refused frame, and the connection stays usable.
func (c *Conn) LimitInput(budget *memory.InputBudget, checkAccess func() error) {
	c.inputMemory.Budget, c.inputMemory.OnTimeout, c.checkInputAccess = budget, func() { c.CloseWithCause(errInputTimeout) }, checkAccess
}

// GetInputMemory returns the argument of LimitInput, or nil.
func (c *Conn) GetInputMemory() *memory.InputBudget { return c.inputMemory.Budget }

func (c *Conn) reserveInput(byteCount int) error {
	if c.inputMemory.Budget == nil || byteCount <= unchargedPayloadBytes {
		return nil
	}
	if err := c.checkInputAccess(); err != nil {
		return err
	}
	if !c.inputMemory.TryResize(byteCount) {
		return memory.ErrInputMemory
	}
	return nil
}

// readLargePayload grows its buffer with the bytes that arrive, so a false length allocates little. Of a refused
// frame it returns only enough for a call's ID, and sets inputRefusal.
func (c *Conn) readLargePayload(length int) ([]byte, error) {
	input, minGrowth := io.Reader(inputReader{c}), maxRetainedBytes
	if c.inputMemory.Budget != nil {
		input, minGrowth = &YieldingReader{Reader: input}, unchargedPayloadBytes
	}
	if wrap := c.wrapLargeFrame.Load(); wrap != nil {
		input = (*wrap)(input)
	}
	if !c.inputMemory.TryHoldBuffers(unchargedPayloadBytes) {
		return nil, memory.ErrInputMemory
	}
	payload := c.largePayload[:0]
	for len(payload) < length {
		start, count := len(payload), min(length-len(payload), max(len(payload), minGrowth))
		if c.inputRefusal = c.reserveInput(start + count); c.inputRefusal != nil {
			payload = slices.Clone(payload[:binary.MaxVarintLen64])
			c.inputMemory.Resize(0)
			_, err := io.CopyN(io.Discard, input, int64(length-start))
			return payload, err
		}
		payload = slices.Grow(payload, count)[:start+count]
		if _, err := io.ReadFull(input, payload[start:]); err != nil {
			return nil, err
		}
	}
	if c.inputMemory.Budget == nil && cap(payload) <= 2*minGrowth {
		c.largePayload = payload
	}
	return slices.Clip(payload), nil
}
