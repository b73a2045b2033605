package delivery

import (
	"math"
	"net"
	"os"
	"runtime"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// socket makes the system calls that package net does not offer. None blocks, so the frequent ones do
// not tell the scheduler, whose monitor would otherwise take the processor away now and then.
type socket struct {
	raw interface{ Control(func(fd uintptr)) error }
	// backlog and receiveBufferBytes belong to whoever reads the input.
	backlog            backlog
	receiveBufferBytes int
	// unsent belongs to whoever writes.
	unsent unsentLimit

	// These fields pass the argument and results of writeOnce without allocating a closure.
	writeOnce   func(fd uintptr)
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
	s := &socket{raw: raw, unsent: unsentLimit{byteCount: minUnsentBytes, updatedAt: time.Now()}}
	s.writeOnce = func(fd uintptr) {
		s.outputCount, s.outputErrno = transferBytes(unix.SYS_SENDTO, fd, s.output, unix.MSG_NOSIGNAL)
	}
	s.setOption(unix.TCP_NOTSENT_LOWAT, s.unsent.byteCount)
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
	err := s.raw.Control(s.writeOnce)
	s.output = nil
	if err != nil {
		return 0, err
	}
	if s.outputErrno != 0 && s.outputErrno != unix.EAGAIN {
		return 0, os.NewSyscallError("sendto", s.outputErrno)
	}
	return s.outputCount, nil
}

func (s *socket) tryWriteParts(parts [][]byte) (int, error) {
	vectors := make([]unix.Iovec, len(parts))
	for i, part := range parts {
		vectors[i].Base = unsafe.SliceData(part)
		vectors[i].SetLen(len(part))
	}
	message := &unix.Msghdr{Iov: unsafe.SliceData(vectors)}
	message.SetIovlen(len(vectors))
	var byteCount uintptr
	var errno syscall.Errno
	err := s.raw.Control(func(fd uintptr) {
		byteCount, _, errno = unix.RawSyscall(unix.SYS_SENDMSG, fd, uintptr(unsafe.Pointer(message)), unix.MSG_NOSIGNAL)
	})
	switch errno {
	case 0:
		return int(byteCount), err
	case unix.EAGAIN, unix.EINTR:
		return 0, nil
	default:
		return 0, os.NewSyscallError("sendmsg", errno)
	}
}

func (s *socket) recordWrite(byteCount int, isPartial bool) {
	if s.unsent.writtenBytes += byteCount; isPartial && s.unsent.updateLimit(time.Now()) {
		s.setOption(unix.TCP_NOTSENT_LOWAT, s.unsent.byteCount)
	}
}

// finishFullRead lets other goroutines run, the change stream among them, before more input is answered.
func (s *socket) finishFullRead() {
	var unreadBytes int32
	_ = s.raw.Control(func(fd uintptr) {
		_, _, _ = unix.RawSyscall(unix.SYS_IOCTL, fd, unix.SIOCINQ, uintptr(unsafe.Pointer(&unreadBytes)))
	})
	if now := time.Now(); s.backlog.recordFullRead(int(unreadBytes/ReadBufferBytes), now) {
		runtime.Gosched()
		s.backlog.recordWait(time.Since(now))
		s.growReceiveBuffer(s.backlog.countVisibleBuffers() * ReadBufferBytes)
	}
}

// growReceiveBuffer relies on tcp_set_rcvlowat, which makes room for the low-water mark and keeps that
// room when the mark is lowered. SO_RCVBUF is usually limited to 208 KiB, and ends the kernel's own tuning.
func (s *socket) growReceiveBuffer(byteCount int) {
	if byteCount > s.receiveBufferBytes+s.receiveBufferBytes/2 {
		s.receiveBufferBytes = byteCount
		_ = s.raw.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
			_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
		})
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
	_ = s.raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) })
}
