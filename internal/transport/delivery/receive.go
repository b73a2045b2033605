package delivery

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/memory"
)

// Receiver consumes the input of a Conn. Only WaitForSpace may block. An error from any method ends Receive.
type Receiver interface {
	// AcquireBuffer returns non-empty memory for the next read.
	AcquireBuffer() []byte
	// ConsumeInput takes the first byteCount bytes, possibly none, of that memory. queueingDelay is the
	// result of Conn.EndTurn, or zero after a read that emptied the socket.
	ConsumeInput(byteCount int, queueingDelay time.Duration) (isFull bool, err error)
	// WaitForSpace follows isFull, and returns once the Receiver can take more input.
	WaitForSpace() error
}

// turn is the outcome of one socket read.
type turn struct {
	queueingDelay                time.Duration
	isBufferFull, isReceiverFull bool
	err                          error
}

// readInput reports whether nothing is left to do until more input arrives.
func (t *turn) readInput(receiver Receiver, read func([]byte) (int, error)) (isIdle bool) {
	buffer := receiver.AcquireBuffer()
	byteCount, readErr := read(buffer)
	if t.isReceiverFull, t.err = receiver.ConsumeInput(byteCount, t.queueingDelay); t.err == nil {
		t.err = readErr
	}
	t.queueingDelay, t.isBufferFull = 0, byteCount == len(buffer)
	return t.err == nil && !t.isBufferFull && !t.isReceiverFull && (byteCount == 0 || endEvents != 0)
}

// Receive passes the plaintext input to receiver until either fails, and returns that error, or io.EOF.
// On a TCP socket it holds no buffer while it waits, and each read takes one of turns, which may be nil.
func (c *Conn) Receive(receiver Receiver, turns *memory.Turns) error {
	if c.socket == nil {
		// TryWrite can block.
		turns = nil
	}
	var last turn
	if c.encryption != nil {
		decrypting := &decryptingReceiver{session: c.encryption.session, Receiver: receiver}
		// Earlier reads of the session can have left records in it.
		last.isReceiverFull, last.err = decrypting.consumeRecords(0)
		receiver = decrypting
	}
	// A short read has emptied the socket, and new input wakes one call of RawConn.Read again, so the read
	// that would only return EAGAIN is omitted. Listener.sweepSockets reports an end that came with the input.
	serveEvent := func(fd uintptr) (isDone bool) {
		turns.BeginTurn()
		defer turns.EndTurn()
		return !last.readInput(receiver, func(buffer []byte) (int, error) { return c.readSocket(fd, buffer) })
	}
	for {
		// A full receiver still holds input from before an error.
		if last.isReceiverFull {
			c.isReceiverFull.Store(true)
			err := receiver.WaitForSpace()
			if c.isReceiverFull.Store(false); err != nil {
				return err
			}
		}
		if last.err != nil {
			return last.err
		}
		if last.isBufferFull {
			last.queueingDelay = c.EndTurn()
		}
		if c.resumeReading(); c.raw == nil {
			last.readInput(receiver, c.Read)
		} else if err := c.raw.Read(serveEvent); err != nil {
			return err
		}
	}
}
