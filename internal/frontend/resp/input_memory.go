package resp

import (
	"cmp"
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
)

// reserveInput charges the input buffers, of which that of commands has bufferBytes, and the open transaction beyond
// inputBufferBytes.
func (c *connection) reserveInput(bufferBytes int) error {
	byteCount, tryResize := bufferBytes+c.socket.GetBufferBytes(), c.inputMemory.TryHoldBuffers
	transactionBytes := 0
	if c.transaction != nil {
		transactionBytes = max(0, c.transaction.memoryBytes-inputBufferBytes)
	}
	if bufferBytes > inputBufferBytes || transactionBytes > 0 {
		if err := c.principal.CheckAnyPath(); err != nil {
			return err
		}
		tryResize = c.inputMemory.TryResize
	}
	if !tryResize(byteCount + transactionBytes) {
		return memory.ErrInputMemory
	}
	return nil
}

// accountInput follows the parsing of input. A transaction that has failed, or that does not fit, is emptied.
func (c *connection) accountInput() {
	err := c.reserveInput(c.input.GetBufferBytes())
	if t := c.transaction; t != nil && t.memoryBytes > 0 && cmp.Or(t.failure, err) != nil {
		*t = transaction{failure: cmp.Or(t.failure, err)}
		err = c.reserveInput(c.input.GetBufferBytes())
	}
	if err != nil && c.inputErr == nil {
		c.refuseInput(err)
	}
}

// addEcho adds a reply that repeats byteCount bytes of its command.
func (c *connection) addEcho(byteCount int, buildValue func() any) error {
	if byteCount > keyspace.MaxValueBytes {
		return fmt.Errorf("the reply would repeat byte_count=%d, above the limit of %d bytes", byteCount, keyspace.MaxValueBytes)
	}
	// The reply is charged once it is queued.
	reply := memory.Reservation{Budget: &c.server.env.ReplyMemory}
	defer reply.Resize(0)
	if !reply.TryResize(byteCount) {
		return fmt.Errorf("overloaded: %s", reply.Budget.GetRefusalReason())
	}
	c.addValue(buildValue())
	return nil
}
