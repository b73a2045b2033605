package wire

import (
	"errors"
	"io"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/memory"
)

const (
	// replyStallTimeout exceeds the timeout of every read, so nobody still waits for the replies that it discards.
	replyStallTimeout = 3 * time.Second
	// progressBytes is how much a peer must accept within replyStallTimeout.
	progressBytes = 256 << 10
)

var errUnreadReplies = errors.New("the peer does not read its replies, and the memory of replies is short")

// GetReplyMemory returns the Budget that is charged for the unsent output, or nil.
func (c *Conn) GetReplyMemory() *memory.Budget { return c.outputMemory.Budget }

// SetReplyMemory charges budget for the unsent output of a node's connection. While budget is under pressure, a
// peer that stops reading is closed. The connection's Handler calls it first.
func (c *Conn) SetReplyMemory(budget *memory.Budget) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outputMemory.Budget, c.detectsStalls = budget, true
}

// WaitForWrite returns once the socket has taken the frames that the call's connection has queued, or that is closed.
func (c Call) WaitForWrite() {
	conn := c.conn
	conn.mutex.Lock()
	pending := &conn.outputWritten
	if len(conn.output) == 0 {
		pending = &conn.writeEnded
	}
	if *pending == nil && len(conn.output)+conn.writingBytes > 0 {
		*pending = make(chan struct{})
	}
	written := *pending
	conn.mutex.Unlock()
	if written != nil {
		select {
		case <-written:
		case <-conn.closed:
		}
	}
}

func (c *Conn) writeSocket(data []byte) (int, error) { return c.writeParts(c.socket, data) }

// writeParts writes all of data, in parts that checkStall can count.
func (c *Conn) writeParts(socket io.Writer, data []byte) (totalCount int, err error) {
	for part := range slices.Chunk(data, progressBytes) {
		byteCount, err := socket.Write(part)
		if totalCount += byteCount; err != nil {
			return totalCount, err
		}
		c.writtenPartCount.Add(1)
	}
	return totalCount, nil
}

// chargeOutputLocked follows each change in the size of the output.
func (c *Conn) chargeOutputLocked() {
	byteCount := len(c.output) + c.writingBytes
	c.outputMemory.Resize(byteCount)
	if byteCount > memory.UnchargedBytes && c.detectsStalls && !c.isStallCheckDue {
		c.isStallCheckDue = true
		partCount := c.writtenPartCount.Load()
		time.AfterFunc(replyStallTimeout, func() { c.checkStall(partCount) })
	}
}

func (c *Conn) checkStall(previousPartCount uint64) {
	c.mutex.Lock()
	isStalled := c.writingBytes > 0 && c.writtenPartCount.Load() == previousPartCount && c.outputMemory.Budget.IsUnderPressure()
	if c.isStallCheckDue = false; c.closeCause == nil && !isStalled {
		c.chargeOutputLocked()
	}
	c.mutex.Unlock()
	if isStalled {
		c.CloseWithCause(errUnreadReplies)
	}
}
