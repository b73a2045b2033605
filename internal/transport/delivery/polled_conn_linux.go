package delivery

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"
)

// polledConn is a TCP socket whose events come from an eventLoop instead of the runtime's poller.
type polledConn struct {
	// fdMutex is shared during each system call, none of which blocks. fd is negative after Close.
	fdMutex sync.RWMutex
	fd      int
	// isWriting says that Write needs the events of output.
	isWriting atomic.Bool
	inputState

	input, output         direction
	closed                chan struct{}
	loop                  *eventLoop
	index                 int32
	localAddr, remoteAddr net.Addr
}

// direction is what a blocked Read or Write waits for.
type direction struct {
	// ready holds one signal.
	ready    chan struct{}
	deadline atomic.Pointer[time.Time]
}

func (d *direction) signalReady() {
	select {
	case d.ready <- struct{}{}:
	default:
	}
}

func newPolledConn(fd int, original net.Conn) *polledConn {
	c := &polledConn{fd: fd, closed: make(chan struct{}), localAddr: original.LocalAddr(), remoteAddr: original.RemoteAddr()}
	c.input.ready, c.output.ready = make(chan struct{}, 1), make(chan struct{}, 1)
	return c
}

// Control is that of syscall.RawConn.
func (c *polledConn) Control(use func(fd uintptr)) error {
	c.fdMutex.RLock()
	defer c.fdMutex.RUnlock()
	if c.fd < 0 {
		return net.ErrClosed
	}
	use(uintptr(c.fd))
	return nil
}

func (c *polledConn) runSystemCall(name string, call func(fd int) error) (callErr error) {
	err := c.Control(func(fd uintptr) { callErr = os.NewSyscallError(name, call(int(fd))) })
	return cmp.Or(err, callErr)
}

// tryRead returns zero and nil if the socket is empty.
func (c *polledConn) tryRead(buffer []byte) (byteCount int, readErr error) {
	err := c.Control(func(fd uintptr) {
		var errno unix.Errno
		switch byteCount, errno = transferBytes(unix.SYS_RECVFROM, fd, buffer, 0); {
		case errno == 0 && byteCount == 0:
			readErr = io.EOF
		case errno != 0 && errno != unix.EAGAIN:
			readErr = os.NewSyscallError("recvfrom", errno)
		}
	})
	if err != nil {
		return 0, err
	}
	return byteCount, readErr
}

func (c *polledConn) Read(buffer []byte) (byteCount int, err error) {
	for len(buffer) > 0 && byteCount == 0 && err == nil {
		if byteCount, err = c.tryRead(buffer); byteCount == 0 && err == nil {
			err = c.waitUntilReady(&c.input)
		}
	}
	return byteCount, err
}

func (c *polledConn) Write(data []byte) (totalCount int, err error) {
	c.isWriting.Store(true)
	defer c.isWriting.Store(false)
	for totalCount < len(data) && err == nil {
		var errno unix.Errno
		err = c.Control(func(fd uintptr) {
			var byteCount int
			byteCount, errno = transferBytes(unix.SYS_SENDTO, fd, data[totalCount:], unix.MSG_NOSIGNAL)
			totalCount += byteCount
		})
		if errno == unix.EAGAIN {
			err = c.waitUntilReady(&c.output)
		} else if errno != 0 {
			err = os.NewSyscallError("sendto", errno)
		}
	}
	return totalCount, err
}

func (c *polledConn) waitUntilReady(d *direction) error {
	var timeout <-chan time.Time
	if deadline := d.deadline.Load(); deadline != nil && !deadline.IsZero() {
		timer := time.NewTimer(time.Until(*deadline))
		defer timer.Stop()
		timeout = timer.C
	}
	select {
	case <-d.ready:
	case <-c.closed:
	case <-timeout:
	}
	// After a pause of the process, the deadline takes precedence over an event.
	if deadline := d.deadline.Load(); timeout != nil && time.Until(*deadline) <= 0 {
		return os.ErrDeadlineExceeded
	}
	return nil
}

func (c *polledConn) Close() error {
	c.fdMutex.Lock()
	fd := c.fd
	c.fd = -1
	c.fdMutex.Unlock()
	if fd < 0 {
		return net.ErrClosed
	}
	err := unix.Close(fd)
	close(c.closed)
	c.loop.poller.removeConn(c)
	return os.NewSyscallError("close", err)
}

// CloseWrite is that of net.TCPConn.
func (c *polledConn) CloseWrite() error {
	return c.runSystemCall("shutdown", func(fd int) error { return unix.Shutdown(fd, unix.SHUT_WR) })
}

// SetLinger is that of net.TCPConn, for seconds >= 0.
func (c *polledConn) SetLinger(seconds int) error {
	return c.runSystemCall("setsockopt", func(fd int) error {
		return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: int32(seconds)})
	})
}

func (c *polledConn) SetDeadline(deadline time.Time) error {
	return cmp.Or(c.SetReadDeadline(deadline), c.SetWriteDeadline(deadline))
}

func (c *polledConn) SetReadDeadline(deadline time.Time) error {
	return c.Control(func(uintptr) { c.input.deadline.Store(&deadline) })
}

func (c *polledConn) SetWriteDeadline(deadline time.Time) error {
	return c.Control(func(uintptr) { c.output.deadline.Store(&deadline) })
}

func (c *polledConn) LocalAddr() net.Addr  { return c.localAddr }
func (c *polledConn) RemoteAddr() net.Addr { return c.remoteAddr }
