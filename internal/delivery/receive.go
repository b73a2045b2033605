package delivery

// ReadBufferBytes is the usual size of a Receiver's buffer, and so the input of one turn.
const ReadBufferBytes = 32 << 10

// Receiver consumes the input of a Conn.
type Receiver interface {
	// AcquireBuffer returns non-empty memory for the next read.
	AcquireBuffer() []byte
	// ConsumeInput takes the first byteCount bytes, possibly none, of that memory. An error ends Receive.
	// isShedding says that the node is overloaded and the input has waited too long, so it should be
	// refused as cheaply as possible.
	ConsumeInput(byteCount int, isShedding bool) error
}

// Receive passes the input to receiver until either fails, and returns that error, or io.EOF. On a
// Linux TCP socket it holds no buffer while it waits. It sets the read deadline as it needs.
func (c *Conn) Receive(receiver Receiver) error {
	if c.encryption != nil {
		decrypting := &decryptingReceiver{session: c.encryption.session, next: receiver}
		// Earlier reads of the session can have left records in it.
		if err := decrypting.consumeRecords(false); err != nil {
			return err
		}
		receiver = decrypting
	}
	if c.socket != nil {
		return c.socket.receive(receiver)
	}
	for {
		byteCount, readErr := c.Read(receiver.AcquireBuffer())
		if err := receiver.ConsumeInput(byteCount, false); err != nil {
			return err
		}
		if readErr != nil {
			return readErr
		}
	}
}
