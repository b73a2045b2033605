//go:build !race && (amd64 || arm64)

package wire

import (
	"cmp"
	"io"
	"net"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/transport/eventloop"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

// rawSocket reads and writes a non-blocking socket without telling the Go scheduler of the system call.
// A write that wakes its receiver takes over 20 µs on a virtual machine. The scheduler would then hand
// the processor to another thread, and its monitor would poll every 20 µs instead of backing off.
// journal/whole-mix-speed.md has the measurements. One reader and one writer may use it at a time.
//
// The race detector learns of ordering through sockets from the syscall package, so its builds omit this.
type rawSocket struct {
	TCPSocket
	raw           syscall.RawConn
	input, output transfer
	// receiver and turns are the arguments of ReceiveInput, and serveEvents is handleEvent, bound once.
	receiver    Receiver
	turns       *memory.Turns
	receiveErr  error
	serveEvents func(descriptor uintptr) (isDone bool)
	// isInterrupted says that handleEvent has ended only for maxEventReads.
	isInterrupted bool
	// isDrained says that the last read has left neither input nor the end of the stream in the socket.
	isDrained, hasTimestamps bool
	// arrivedAt is the timestamp of the last read, in Unix nanoseconds, or zero.
	arrivedAt int64
}

// controlMessage is ancillary data of recvmsg(2), with space for a timestamp.
type controlMessage struct {
	header syscall.Cmsghdr
	data   syscall.Timespec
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

// maxEventReads bounds one callback, for which the other sockets of an event loop wait.
const maxEventReads = 4

// AccelerateSocket returns socket, or a faster equivalent of it.
func AccelerateSocket(socket net.Conn) net.Conn {
	if encrypted, isEncrypted := socket.(*tlsconn.Conn); isEncrypted {
		encrypted.Conn = AccelerateSocket(encrypted.Conn)
	}
	tcp, isTCP := socket.(TCPSocket)
	if _, isAccelerated := socket.(EventSocket); !isTCP || isAccelerated {
		return socket
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return socket
	}
	s := &rawSocket{TCPSocket: tcp, raw: raw}
	s.input.attempt, s.output.attempt, s.serveEvents = s.attemptRead, s.output.attemptWrite, s.handleEvent
	s.enableOption(unix.IPPROTO_TCP, unix.TCP_INQ)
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

// enableOption ignores a failure, because reads work without the ancillary data of the option.
func (s *rawSocket) enableOption(level, option int) {
	_ = s.raw.Control(func(descriptor uintptr) { _ = syscall.SetsockoptInt(int(descriptor), level, option, 1) })
}

// GetArrivalTime returns when the kernel received the last segment that Read returned, or zero if it has not said.
func (s *rawSocket) GetArrivalTime() time.Time {
	if !s.hasTimestamps {
		s.hasTimestamps = true
		s.enableOption(syscall.SOL_SOCKET, syscall.SO_TIMESTAMPNS)
	}
	if s.arrivedAt == 0 {
		return time.Time{}
	}
	return time.Unix(0, s.arrivedAt)
}

// receive makes one system call that is not interrupted.
func (s *rawSocket) receive(descriptor uintptr, data []byte) (int, syscall.Errno) {
	var controls [2]controlMessage
	vector := syscall.Iovec{Base: &data[0], Len: uint64(len(data))}
	header := syscall.Msghdr{
		Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&controls)), Controllen: uint64(unsafe.Sizeof(controls)),
	}
	count, errno := uintptr(0), syscall.EINTR
	for errno == syscall.EINTR {
		count, _, errno = syscall.RawSyscall(syscall.SYS_RECVMSG, descriptor, uintptr(unsafe.Pointer(&header)), 0)
	}
	if errno != 0 {
		return 0, errno
	}
	// The timestamp, if any, precedes the number of unread bytes, which is 1 for the end of the stream.
	unread := &controls[0]
	if s.arrivedAt = 0; unread.header.Level == syscall.SOL_SOCKET && unread.header.Type == syscall.SCM_TIMESTAMPNS {
		s.arrivedAt, unread = unread.data.Nano(), &controls[1]
	}
	s.isDrained = unread.header.Level == unix.IPPROTO_TCP && unread.header.Type == unix.TCP_CM_INQ &&
		int32(unread.data.Sec) == 0
	return int(count), 0
}

func (s *rawSocket) attemptRead(descriptor uintptr) (isDone bool) {
	s.input.count, s.input.errno = s.receive(descriptor, s.input.data)
	if s.input.errno == syscall.EAGAIN {
		s.input.errno = 0
		return false
	}
	return true
}

// ReceiveInput implements EventSocket. New input wakes one call of RawConn.Read again, which a second call would miss.
func (s *rawSocket) ReceiveInput(receiver Receiver, turns *memory.Turns) error {
	s.receiver, s.turns, s.receiveErr = receiver, turns, nil
	polled, isPolled := s.TCPSocket.(*eventloop.Socket)
	if conn, isConn := receiver.(*connReceiver); isConn && isPolled {
		set := conn.workingSet
		set.Add(s, s.serveEvents, s.output.attempt)
		polled.SetWorkingSet(&set)
		conn.rounds = polled
	}
	for {
		s.isInterrupted = false
		if err := s.raw.Read(s.serveEvents); !s.isInterrupted {
			return cmp.Or(err, s.receiveErr)
		}
	}
}

func (s *rawSocket) handleEvent(descriptor uintptr) (isDone bool) {
	for range maxEventReads {
		s.turns.BeginTurn()
		byteCount, errno := s.receive(descriptor, s.receiver.AcquireBuffer())
		step := s.receiver.ConsumeInput(byteCount)
		s.turns.EndTurn()
		switch {
		case errno == syscall.EAGAIN:
			return step == StepStop
		case errno != 0:
			s.receiveErr = os.NewSyscallError("read", errno)
			return true
		case byteCount == 0:
			s.receiveErr = io.EOF
			return true
		case step == StepStop || step == StepWait && s.isDrained:
			return step == StepStop
		}
	}
	s.isInterrupted = true
	return true
}

// DelayAcknowledgements implements acknowledgementDelayer. Linux acknowledges the input of a connection at once, unless
// that has just answered input within its delay of 40 ms. So each write after a longer gap must renew the option.
func (s *rawSocket) DelayAcknowledgements() {
	const minRenewalGap = 20 * time.Millisecond
	origin, writtenAt := time.Now(), -minRenewalGap
	s.output.attempt = func(descriptor uintptr) (isDone bool) {
		now := time.Since(origin)
		if now-writtenAt >= minRenewalGap {
			var isQuick int32
			// A failure costs only an acknowledgement.
			_, _, _ = syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, descriptor, unix.IPPROTO_TCP, unix.TCP_QUICKACK,
				uintptr(unsafe.Pointer(&isQuick)), unsafe.Sizeof(isQuick), 0)
		}
		writtenAt = now
		return s.output.attemptWrite(descriptor)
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
