//go:build !race && (amd64 || arm64)

package wire

import (
	"io"
	"net"
	"os"
	"syscall"
	"time"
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
	// message receives input with its timestamp. It is nil until GetArrivalTime is called.
	message *timestampedMessage
}

// timestampedMessage is the argument of recvmsg(2) on a socket with SO_TIMESTAMPNS.
type timestampedMessage struct {
	header  syscall.Msghdr
	vector  syscall.Iovec
	control struct {
		header    syscall.Cmsghdr
		arrivedAt syscall.Timespec
	}
}

// transfer is the state of one direction. attempt is bound once, so that a call allocates nothing.
type transfer struct {
	data    []byte
	count   int
	errno   syscall.Errno
	mayWait bool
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
	s.input.attempt, s.output.attempt = s.attemptRead, s.output.attemptWrite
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

func (s *rawSocket) Write(data []byte) (int, error) {
	s.output.mayWait = true
	return s.output.run(s.raw.Write, data, "write")
}

// TryWrite implements TryWriter.
func (s *rawSocket) TryWrite(data []byte) (int, error) {
	s.output.mayWait = false
	return s.output.run(s.raw.Write, data, "write")
}

func (t *transfer) run(poll func(func(uintptr) bool) error, data []byte, name string) (int, error) {
	t.data, t.count, t.errno = data, 0, 0
	err := poll(t.attempt)
	t.data = nil
	if err == nil && t.errno != 0 {
		err = os.NewSyscallError(name, t.errno)
	}
	return t.count, err
}

// GetArrivalTime returns when the kernel received the last segment that Read returned, or zero if it has not said.
func (s *rawSocket) GetArrivalTime() time.Time {
	if s.message == nil {
		s.message = new(timestampedMessage)
		// Without the option no message has a timestamp, which callers accept.
		_ = s.raw.Control(func(descriptor uintptr) {
			_ = syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_TIMESTAMPNS, 1)
		})
	}
	if control := &s.message.control; s.message.header.Controllen != 0 && control.header.Type == syscall.SCM_TIMESTAMPNS {
		return time.Unix(control.arrivedAt.Unix())
	}
	return time.Time{}
}

// receive skips the file layer that read(2) passes through.
func (s *rawSocket) receive(descriptor uintptr, data []byte) (count uintptr, errno syscall.Errno) {
	m := s.message
	if m == nil {
		count, _, errno = syscall.RawSyscall6(syscall.SYS_RECVFROM, descriptor, uintptr(unsafe.Pointer(&data[0])), uintptr(len(data)), 0, 0, 0)
		return count, errno
	}
	m.vector = syscall.Iovec{Base: &data[0], Len: uint64(len(data))}
	m.header = syscall.Msghdr{Iov: &m.vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&m.control)), Controllen: uint64(unsafe.Sizeof(m.control))}
	count, _, errno = syscall.RawSyscall(syscall.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&m.header)), 0)
	return count, errno
}

func (s *rawSocket) attemptRead(descriptor uintptr) (isDone bool) {
	for t := &s.input; ; {
		count, errno := s.receive(descriptor, t.data)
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
			return !t.mayWait
		case 0:
			t.count += int(count)
		default:
			t.errno = errno
		}
	}
	return true
}
