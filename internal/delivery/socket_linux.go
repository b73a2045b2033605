package delivery

import (
	"errors"
	"io"
	"math"
	"net"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxUnsentBytes limits what waits in the kernel behind a slow reader, where it would age. The
	// rest of a pipeline is labeled only when the socket has room for it.
	maxUnsentBytes = 128 << 10
	// These bound the time until receive notices an end of stream that arrived with data. The delay
	// doubles while a connection lives, because with thousands of them the checks rival the requests.
	minEndCheckDelay = 250 * time.Millisecond
	maxEndCheckDelay = 8 * time.Second
)

// socket makes the system calls that package net does not offer. None blocks, so the frequent ones do
// not tell the scheduler, whose monitor would otherwise take the processor away now and then.
type socket struct {
	tcp *net.TCPConn
	raw syscall.RawConn
	// backlog and receiveBufferBytes belong to the goroutine of receive.
	backlog            backlog
	receiveBufferBytes int

	// These fields pass the argument and results of writeOnce without allocating a closure.
	writeOnce   func(fd uintptr) bool
	output      []byte
	outputCount int
	outputErrno syscall.Errno
}

func newSocket(conn net.Conn) *socket {
	tcp, ok := conn.(*net.TCPConn)
	if !ok {
		return nil
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return nil
	}
	s := &socket{tcp: tcp, raw: raw}
	s.writeOnce = func(fd uintptr) bool {
		s.outputCount, s.outputErrno = transferBytes(unix.SYS_SENDTO, fd, s.output, unix.MSG_NOSIGNAL)
		return true
	}
	s.setOption(unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
	return s
}

// transferBytes calls sendto or recvfrom.
func transferBytes(trap, fd uintptr, data []byte, flags uintptr) (int, syscall.Errno) {
	for {
		byteCount, _, errno := unix.RawSyscall6(trap, fd, uintptr(unsafe.Pointer(unsafe.SliceData(data))), uintptr(len(data)), flags, 0, 0)
		if errno == 0 {
			return int(byteCount), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

func (s *socket) tryWrite(data []byte) (int, error) {
	s.output = data
	err := s.raw.Write(s.writeOnce)
	s.output = nil
	if err != nil {
		return 0, err
	}
	if s.outputErrno != 0 && s.outputErrno != unix.EAGAIN {
		return 0, os.NewSyscallError("sendto", s.outputErrno)
	}
	return s.outputCount, nil
}

// receive stays inside one RawConn.Read. A short read has emptied the socket and new data raises a
// new edge in the poller, so the read that would only return EAGAIN is omitted. An end of stream that
// shared its edge with data raises none; a read deadline finds that one.
func (s *socket) receive(receiver Receiver) error {
	var result error
	hasDeadline, endCheckDelay := false, minEndCheckDelay
	readAvailable := func(fd uintptr) (isDone bool) {
		buffer := receiver.AcquireBuffer()
		byteCount, errno := transferBytes(unix.SYS_RECVFROM, fd, buffer, 0)
		if result = receiver.ConsumeInput(byteCount, s.backlog.shedCount > 0); byteCount < len(buffer) {
			s.backlog.recordEmptySocket()
		}
		switch {
		case result != nil || errno == unix.EAGAIN:
		case errno != 0:
			result = os.NewSyscallError("recvfrom", errno)
		case byteCount == 0:
			result = io.EOF
		case byteCount == len(buffer):
			s.finishFullRead(fd)
			return true // The next RawConn.Read reads at once.
		case !hasDeadline:
			hasDeadline = true
			_ = s.tcp.SetReadDeadline(time.Now().Add(endCheckDelay))
		}
		return result != nil
	}
	for result == nil {
		if err := s.raw.Read(readAvailable); errors.Is(err, os.ErrDeadlineExceeded) {
			hasDeadline, endCheckDelay = false, min(2*endCheckDelay, maxEndCheckDelay)
			_ = s.tcp.SetReadDeadline(time.Time{})
		} else if err != nil {
			return err
		}
	}
	return result
}

// finishFullRead lets other goroutines run, the change stream among them, before more input is answered.
func (s *socket) finishFullRead(fd uintptr) {
	var unreadBytes int32
	_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&unreadBytes)))
	if now := time.Now(); s.backlog.recordFullRead(int(unreadBytes/ReadBufferBytes), now) {
		runtime.Gosched()
		s.backlog.recordWait(time.Since(now))
		s.growReceiveBuffer(fd, s.backlog.countVisibleBuffers()*ReadBufferBytes)
	}
}

// growReceiveBuffer relies on tcp_set_rcvlowat, which makes room for the low-water mark and keeps that
// room when the mark is lowered. SO_RCVBUF is usually limited to 208 KiB, and ends the kernel's own tuning.
func (s *socket) growReceiveBuffer(fd uintptr, byteCount int) {
	if byteCount > s.receiveBufferBytes+s.receiveBufferBytes/2 {
		s.receiveBufferBytes = byteCount
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	}
}

// readProgress returns how much of the stream was transmitted and acknowledged. writtenBytes is a
// lower bound of what the kernel has accepted.
func (s *socket) readProgress(writtenBytes uint64) (sentBytes, acknowledgedBytes uint64) {
	var info unix.TCPInfo
	var errno syscall.Errno
	err := s.raw.Control(func(fd uintptr) {
		infoBytes := uint32(unsafe.Sizeof(info))
		_, _, errno = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&infoBytes)), 0)
	})
	switch {
	case err != nil || errno != 0 || info.State == unix.BPF_TCP_CLOSE:
		return math.MaxUint64, math.MaxUint64 // Nothing more will be sent.
	case info.Unacked == 0 && info.Notsent_bytes == 0:
		return writtenBytes, writtenBytes
	default:
		return info.Bytes_sent - info.Bytes_retrans, info.Bytes_acked
	}
}

func (s *socket) setUserTimeout(timeout time.Duration) {
	s.setOption(unix.TCP_USER_TIMEOUT, int(min(timeout.Milliseconds(), math.MaxInt32)))
}

// setOption ignores errors: they mean that the socket is closed, which the next read reports.
func (s *socket) setOption(option, value int) {
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
}

func (s *socket) shutDown() {
	_ = s.tcp.CloseWrite()
	_ = s.tcp.CloseRead()
}
