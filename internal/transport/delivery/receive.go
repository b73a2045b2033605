package delivery

// ReadBufferBytes is the usual size of a Receiver's buffer, and so the input of one turn.
const ReadBufferBytes = 32 << 10

// Receiver consumes the input of a Conn. Its methods are called one at a time, but not on one goroutine.
// Only WaitForSpace may block. An error from any of them ends Receive.
type Receiver interface {
	// AcquireBuffer returns non-empty memory for the next read.
	AcquireBuffer() []byte
	// ConsumeInput takes the first byteCount bytes, possibly none, of that memory. It may postpone work.
	// isShedding says that the node is overloaded and the input has waited too long, so it should be
	// refused as cheaply as possible.
	ConsumeInput(byteCount int, isShedding bool) error
	// FinishInput follows the calls of ConsumeInput for one socket read, and does what they postponed.
	FinishInput() (isFull bool, err error)
	// WaitForSpace follows isFull, and returns once the Receiver can take more input.
	WaitForSpace() error
}

// turn is the outcome of one socket read.
type turn struct {
	byteCount                    int
	isBufferFull, isReceiverFull bool
	err                          error
}

func (t *turn) readInput(receiver Receiver, read func([]byte) (int, error), isShedding bool) {
	buffer := receiver.AcquireBuffer()
	t.byteCount, t.err = read(buffer)
	t.isBufferFull = t.byteCount == len(buffer)
	if err := receiver.ConsumeInput(t.byteCount, isShedding); err != nil {
		t.err = err
	}
}

func (t *turn) finishInput(receiver Receiver) {
	var err error
	if t.isReceiverFull, err = receiver.FinishInput(); err != nil {
		t.err = err
	}
}

// isIdle reports whether nothing is left to do until more input arrives.
func (t *turn) isIdle() bool { return t.err == nil && !t.isBufferFull && !t.isReceiverFull }

// waitForSpace returns the error that ends Receive. A full receiver still holds input from before that error.
func (t *turn) waitForSpace(receiver Receiver) error {
	if t.isReceiverFull {
		if err := receiver.WaitForSpace(); err != nil {
			return err
		}
	}
	return t.err
}

// Receive passes the input to receiver until either fails, and returns that error, or io.EOF. In an
// event loop it holds no buffer while it waits.
func (c *Conn) Receive(receiver Receiver) error {
	var last turn
	if c.encryption != nil {
		decrypting := &decryptingReceiver{session: c.encryption.session, Receiver: receiver}
		// Earlier reads of the session can have left records in it.
		last.err, receiver = decrypting.consumeRecords(false), decrypting
	}
	for {
		last.finishInput(receiver)
		if err := last.waitForSpace(receiver); err != nil {
			return err
		}
		if polled, isPolled := c.Conn.(interface{ receiveInput(Receiver) error }); isPolled {
			return polled.receiveInput(receiver)
		}
		last.readInput(receiver, c.Read, false)
	}
}

// EndTurn is for a caller of Read, after each ReadBufferBytes of input that it has handled without
// waiting for more. It lets other goroutines run, or reports that the next such input should be shed.
func (c *Conn) EndTurn() (isShedding bool) {
	if c.socket == nil {
		return false
	}
	c.socket.finishFullRead()
	return c.socket.backlog.shedCount > 0
}
