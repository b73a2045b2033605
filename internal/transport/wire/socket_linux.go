//go:build !race && (amd64 || arm64)

package wire

import (
	"io"
	"net"
	"os"
	"syscall"
	"unsafe"

	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

// rawSocket reads and writes a non-blocking socket without telling the Go scheduler of the system call.
// A write that wakes its receiver takes over 20 µs on a virtual machine. The scheduler would then hand
// the processor to another thread, and its monitor would poll every 20 µs instead of backing off.
// journal/whole-mix-speed.md has the measurements. One reader and one writer may use it at a time.
//
// The race detector learns of ordering through sockets from the syscall package, so its builds omit this.
type rawSocket struct {
	*net.TCPConn
	raw           syscall.RawConn
	input, output transfer
}

// transfer is the state of one direction. attempt is bound once, so that a call allocates nothing.
type transfer struct {
	data    []byte
	count   int
	errno   syscall.Errno
	attempt func(descriptor uintptr) (isDone bool)
}

// maxRawWriteBytes keeps each system call short, because the garbage collector cannot preempt it.
const maxRawWriteBytes = 256 << 10

// AccelerateSocket returns socket, or a faster equivalent of it.
func AccelerateSocket(socket net.Conn) net.Conn {
	if encrypted, isEncrypted := socket.(*tlsconn.Conn); isEncrypted {
		encrypted.Conn = AccelerateSocket(encrypted.Conn)
	}
	tcp, isTCP := socket.(*net.TCPConn)
	if !isTCP {
		return socket
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return socket
	}
	s := &rawSocket{TCPConn: tcp, raw: raw}
	s.input.attempt, s.output.attempt = s.input.attemptRead, s.output.attemptWrite
	return s
}

func (s *rawSocket) Read(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	count, err := s.input.run(s.raw.Read, data, "read")
	if count == 0 && err == nil {
		err = io.EOF
	}
	return count, err
}

func (s *rawSocket) Write(data []byte) (int, error) { return s.output.run(s.raw.Write, data, "write") }

func (t *transfer) run(poll func(func(uintptr) bool) error, data []byte, name string) (int, error) {
	t.data, t.count, t.errno = data, 0, 0
	err := poll(t.attempt)
	if t.data = nil; err == nil && t.errno != 0 {
		err = os.NewSyscallError(name, t.errno)
	}
	return t.count, err
}

func (t *transfer) attemptRead(descriptor uintptr) (isDone bool) {
	for {
		// recvfrom skips the file layer that read passes through.
		count, _, errno := syscall.RawSyscall6(syscall.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&t.data[0])), uintptr(len(t.data)), 0, 0, 0)
		switch errno {
		case syscall.EINTR:
		case syscall.EAGAIN:
			return false
		case 0:
			t.count = int(count)
			return true
		default:
			t.errno = errno
			return true
		}
	}
}

func (t *transfer) attemptWrite(descriptor uintptr) (isDone bool) {
	for t.count < len(t.data) && t.errno == 0 {
		length := min(len(t.data)-t.count, maxRawWriteBytes)
		count, _, errno := syscall.RawSyscall6(syscall.SYS_SENDTO, descriptor, uintptr(unsafe.Pointer(&t.data[t.count])), uintptr(length), syscall.MSG_NOSIGNAL, 0, 0)
		switch errno {
		case syscall.EINTR:
		case syscall.EAGAIN:
			return false
		case 0:
			t.count += int(count)
		default:
			t.errno = errno
		}
	}
	return true
}
