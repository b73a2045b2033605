package simnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// pipeCapacityBytes stands for the socket buffers of one direction.
const pipeCapacityBytes = 256 << 10

// pipe is one direction of a connection.
type pipe struct {
	mutex                          sync.Mutex
	changed                        *sync.Cond
	buffer                         bytes.Buffer
	isReaderClosed, isWriterClosed bool
	readDeadline, writeDeadline    time.Time
}

func newPipe() *pipe {
	p := &pipe{}
	p.changed = sync.NewCond(&p.mutex)
	return p
}

// update runs modify under the lock and wakes every waiter.
func (p *pipe) update(modify func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	modify()
	p.changed.Broadcast()
}

// waitForChange returns after an update or at deadline. The lock is held.
func (p *pipe) waitForChange(deadline time.Time) {
	if !deadline.IsZero() {
		defer time.AfterFunc(time.Until(deadline), func() { p.update(func() {}) }).Stop()
	}
	p.changed.Wait()
}

func hasExpired(deadline time.Time) bool { return !deadline.IsZero() && !time.Now().Before(deadline) }

type conn struct {
	input, output *pipe
	local, remote address
}

func (c *conn) Read(data []byte) (int, error) {
	p := c.input
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		switch {
		case p.isReaderClosed:
			return 0, net.ErrClosed
		case hasExpired(p.readDeadline):
			return 0, os.ErrDeadlineExceeded
		case p.buffer.Len() > 0:
			p.changed.Broadcast()
			return p.buffer.Read(data)
		case p.isWriterClosed:
			return 0, io.EOF
		}
		p.waitForChange(p.readDeadline)
	}
}

func (c *conn) Write(data []byte) (writtenBytes int, err error) {
	p := c.output
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for {
		switch {
		case p.isWriterClosed:
			return writtenBytes, net.ErrClosed
		case p.isReaderClosed:
			return writtenBytes, syscall.EPIPE
		case hasExpired(p.writeDeadline):
			return writtenBytes, os.ErrDeadlineExceeded
		}
		if count := min(len(data)-writtenBytes, pipeCapacityBytes-p.buffer.Len()); count > 0 {
			p.buffer.Write(data[writtenBytes : writtenBytes+count])
			writtenBytes += count
			p.changed.Broadcast()
		}
		if writtenBytes == len(data) {
			return writtenBytes, nil
		}
		p.waitForChange(p.writeDeadline)
	}
}

func (c *conn) Close() error {
	c.input.update(func() { c.input.isReaderClosed = true })
	c.output.update(func() { c.output.isWriterClosed = true })
	return nil
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) SetDeadline(deadline time.Time) error {
	_ = c.SetReadDeadline(deadline)
	return c.SetWriteDeadline(deadline)
}

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.input.update(func() { c.input.readDeadline = deadline })
	return nil
}

func (c *conn) SetWriteDeadline(deadline time.Time) error {
	c.output.update(func() { c.output.writeDeadline = deadline })
	return nil
}
