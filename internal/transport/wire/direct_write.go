package wire

import "io"

// maxDirectWriteBytes bounds the work of a goroutine that writes in place of the flusher.
const maxDirectWriteBytes = 128 << 10

// TryWriter is a socket that can write without blocking. That spares the wakeup of the flusher, which costs as
// much as the write itself (journal/run-to-completion.md).
type TryWriter interface {
	io.Writer
	// TryWrite writes the part of data, possibly none, that needs no waiting.
	TryWrite(data []byte) (int, error)
}

// TryWrite implements TryWriter for a wrapper of socket.
func TryWrite(socket io.Writer, data []byte) (int, error) {
	if writer, canTry := socket.(TryWriter); canTry {
		return writer.TryWrite(data)
	}
	return 0, nil
}

// SendInline is Send for a caller that groups its frames itself. It wakes no goroutine if the socket takes the frame.
func (c *Conn) SendInline(kind Kind, encode Encoder) error {
	c.mutex.Lock()
	err := c.appendFrameLocked(kind, noCallID, encode)
	if c.corkCount > 0 {
		c.mutex.Unlock()
	} else {
		c.unlockAndTryFlush()
	}
	return err
}

// Cork makes the replies and SendInline frames until Uncork share one write call. The caller must not block meanwhile.
func (c *Conn) Cork() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.corkCount++
}

// Uncork sends the queued frames. It does not block.
func (c *Conn) Uncork() {
	c.mutex.Lock()
	c.corkCount--
	c.unlockAndTryFlush()
}

// FlushInline writes the queued frames as far as the socket takes them at once. Only a handler of ServeCalls may call
// it. The rest is written after the group, and holds back the peer's further calls.
func (c *Conn) FlushInline() (isComplete bool) {
	if c.tryWriter == nil {
		// Such a socket is no EventSocket either, so its reader has no turn and may block.
		return c.Flush() == nil
	}
	c.mutex.Lock()
	if !c.canWriteDirectlyLocked(maxRetainedBytes) {
		defer c.mutex.Unlock()
		return c.closeCause == nil && c.blockedWrite.frames == nil && (len(c.output) == 0 || c.isFlushing)
	}
	write := c.unlockAndStartWrite()
	if len(write.remaining) > 0 {
		c.blockedWrite = write
		return false
	}
	c.finishDirectWrite(write)
	return true
}

// finishInlineWrites follows FlushInline, and can block.
func (c *Conn) finishInlineWrites() error {
	if write := c.blockedWrite; write.frames != nil {
		c.blockedWrite = directWrite{}
		c.lockAndFinishWrite(write)
		c.mutex.Unlock()
	}
	return c.Flush()
}

// directWrite is a write that has started with a TryWrite.
type directWrite struct {
	// ciphertext is nil without encryption.
	frames, ciphertext *[]byte
	remaining          []byte
}

func (c *Conn) canWriteDirectlyLocked(maxBytes int) bool {
	return c.tryWriter != nil && !c.isFlushing && c.closeCause == nil && len(c.output) > 0 && len(c.output) <= maxBytes
}

// unlockAndTryFlush writes on the calling goroutine what the socket takes at once, and leaves the rest to another.
func (c *Conn) unlockAndTryFlush() {
	if !c.canWriteDirectlyLocked(maxDirectWriteBytes) {
		c.unlockAndRequestFlush()
	} else if write := c.unlockAndStartWrite(); len(write.remaining) > 0 {
		go c.finishDirectWrite(write)
	} else {
		c.finishDirectWrite(write)
	}
}

func (c *Conn) unlockAndStartWrite() (write directWrite) {
	c.isFlushing = true
	write.frames = c.takeOutputAndUnlock()
	data := *write.frames
	if c.encrypted != nil {
		var err error
		write.ciphertext = outputPool.Get().(*[]byte)
		if data, err = c.encrypted.AppendEncrypted((*write.ciphertext)[:0], data); err != nil {
			c.CloseWithCause(err)
		}
		*write.ciphertext = data
	}
	write.remaining = c.writeBytes(c.tryWriter.TryWrite, data)
	return write
}

func (c *Conn) finishDirectWrite(write directWrite) {
	c.lockAndFinishWrite(write)
	c.unlockAndRequestFlush()
}

func (c *Conn) lockAndFinishWrite(write directWrite) {
	if len(write.remaining) > 0 {
		c.writeBytes(func(data []byte) (int, error) { return c.writeParts(c.transport, data) }, write.remaining)
	}
	if write.ciphertext != nil {
		returnOutputBuffer(write.ciphertext)
	}
	c.writtenPartCount.Add(1)
	c.lockAndEndWrite(write.frames)
	c.isFlushing = false
}
