package delivery

import (
	"math"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// endEvents are the poll events of a stream's end.
	endEvents          = unix.POLLRDHUP | unix.POLLHUP | unix.POLLERR
	unreadBytesRequest = unix.SIOCINQ
)

// socket makes the system calls that package net does not offer. None blocks, so the frequent ones do
// not tell the scheduler, whose monitor would otherwise take the processor away now and then.
type socket struct {
	raw syscall.RawConn
	// receiveBufferBytes belongs to the reader, and the other fields to the writer.
	receiveBufferBytes int
	unsent             unsentLimit

	// These fields pass the argument, which is output or message, and the results of sendOnce without
	// allocating a closure.
	sendOnce    func(fd uintptr)
	output      []byte
	message     *unix.Msghdr
	outputCount int
	outputErr   error
}

func newSocket(c *Conn) *socket {
	s := &socket{raw: c.raw, unsent: unsentLimit{byteCount: minUnsentBytes, updatedAt: time.Now()}}
	s.sendOnce = func(fd uintptr) {
		var errno syscall.Errno
		switch {
		case c.hasExpired():
			s.outputErr = ErrExpired
		case s.message != nil:
			s.outputCount, errno = transferBytes(unix.SYS_SENDMSG, fd, unsafe.Pointer(s.message), unix.MSG_NOSIGNAL, 0)
		default:
			s.outputCount, errno = transferBytes(unix.SYS_SENDTO, fd, unsafe.Pointer(unsafe.SliceData(s.output)), len(s.output), unix.MSG_NOSIGNAL)
		}
		if errno != 0 && errno != unix.EAGAIN {
			s.outputErr = os.NewSyscallError("send", errno)
		}
	}
	s.setOption(unix.TCP_NOTSENT_LOWAT, s.unsent.byteCount)
	return s
}

// enableTimestamps takes a listening socket, whose connections inherit the option.
func enableTimestamps(fd uintptr) {
	_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_TIMESTAMPNS, 1)
}

// receiveBytes also returns when the last segment that it read arrived, or zero if the kernel has not said.
func receiveBytes(fd uintptr, buffer []byte) (byteCount int, arrivedAt time.Time, errno syscall.Errno) {
	var control struct {
		header    unix.Cmsghdr
		arrivedAt unix.Timespec
	}
	vector := unix.Iovec{Base: unsafe.SliceData(buffer)}
	vector.SetLen(len(buffer))
	message := unix.Msghdr{Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	if byteCount, errno = transferBytes(unix.SYS_RECVMSG, fd, unsafe.Pointer(&message), 0, 0); control.header.Type == unix.SCM_TIMESTAMPNS {
		arrivedAt = time.Unix(control.arrivedAt.Unix())
	}
	return byteCount, arrivedAt, errno
}

// transferBytes calls sendto, sendmsg or recvmsg.
func transferBytes(trap, fd uintptr, data unsafe.Pointer, thirdArgument, fourthArgument int) (int, syscall.Errno) {
	byteCount, _, errno := syscall.RawSyscall6(trap, fd, uintptr(data), uintptr(thirdArgument), uintptr(fourthArgument), 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), 0
}

func (s *socket) tryWrite(data []byte) (int, error) {
	s.output, s.outputCount, s.outputErr = data, 0, nil
	err := s.raw.Control(s.sendOnce)
	s.output, s.message = nil, nil
	if err != nil {
		return 0, err
	}
	return s.outputCount, s.outputErr
}

func (s *socket) tryWriteParts(parts [][]byte) (int, error) {
	vectors := make([]unix.Iovec, len(parts))
	for i, part := range parts {
		vectors[i].Base = unsafe.SliceData(part)
		vectors[i].SetLen(len(part))
	}
	s.message = &unix.Msghdr{Iov: unsafe.SliceData(vectors)}
	s.message.SetIovlen(len(vectors))
	return s.tryWrite(nil)
}

func (s *socket) recordWrite(byteCount int, isPartial bool) {
	s.unsent.writtenBytes += byteCount
	if isPartial && s.unsent.updateLimit(time.Now()) {
		s.setOption(unix.TCP_NOTSENT_LOWAT, s.unsent.byteCount)
	}
}

// setResetOnClose also applies to the close by which the kernel follows the end of the process.
func (s *socket) setResetOnClose(resets bool) {
	var linger unix.Linger
	if resets {
		linger.Onoff = 1
	}
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptLinger(int(fd), unix.SOL_SOCKET, unix.SO_LINGER, &linger) })
}

// wakeReader raises an event on a socket whose input has ended. Its unread input stays.
func (s *socket) wakeReader() {
	_ = s.raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RD) })
}

// growReceiveBuffer relies on tcp_set_rcvlowat, which makes space for the low-water mark and keeps that
// space when the mark is lowered. SO_RCVBUF is usually limited to 208 KiB, and ends the kernel's own tuning.
func (s *socket) growReceiveBuffer(byteCount int) {
	if byteCount > s.receiveBufferBytes+s.receiveBufferBytes/2 {
		s.receiveBufferBytes = byteCount
		s.reserveReceiveSpace(byteCount)
	}
}

func (s *socket) reserveReceiveSpace(byteCount int) {
	_ = s.raw.Control(func(fd uintptr) {
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, byteCount)
		_ = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1)
	})
}

// setReceiveBufferLock reports false if the kernel lacks SO_BUF_LOCK, which Linux 5.15 added.
func (s *socket) setReceiveBufferLock(isLocked bool) (isSet bool) {
	lockFlags := 0
	if isLocked {
		lockFlags = unix.SOCK_RCVBUF_LOCK
	}
	_ = s.raw.Control(func(fd uintptr) {
		isSet = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BUF_LOCK, lockFlags) == nil
	})
	return isSet
}

// readReceiveWindow returns the last advertised window, or zero before Linux 6.2.
func (s *socket) readReceiveWindow() int {
	info, _ := s.readInfo()
	return int(info.Rcv_wnd)
}

func (s *socket) readInfo() (info unix.TCPInfo, isValid bool) {
	var errno syscall.Errno
	err := s.raw.Control(func(fd uintptr) {
		infoBytes := uint32(unsafe.Sizeof(info))
		_, _, errno = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&infoBytes)), 0)
	})
	return info, err == nil && errno == 0
}

// readDropCount returns the number of segments that the kernel has dropped for this socket.
func (s *socket) readDropCount() uint32 {
	var info [unix.SK_MEMINFO_VARS]uint32
	_ = s.raw.Control(func(fd uintptr) {
		infoBytes := uint32(unsafe.Sizeof(info))
		_, _, _ = unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.SOL_SOCKET, unix.SO_MEMINFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&infoBytes)), 0)
	})
	return info[unix.SK_MEMINFO_DROPS]
}

// measureInputSilence returns the least time since the last segment with data arrived.
func (s *socket) measureInputSilence() time.Duration {
	// The kernel counts in ticks, of which it has at least 100 a second.
	const maxTickDuration = 10 * time.Millisecond
	info, _ := s.readInfo()
	return max(0, time.Duration(info.Last_data_recv)*time.Millisecond-maxTickDuration)
}

// readRoundTrip returns the recent minimum, which no delayed acknowledgement raises.
func (s *socket) readRoundTrip() time.Duration {
	info, _ := s.readInfo()
	return time.Duration(min(info.Min_rtt, info.Rtt)) * time.Microsecond
}

func (s *socket) hasUnsentOutput() bool {
	info, _ := s.readInfo()
	return info.Notsent_bytes > 0
}

func (s *socket) isPeerWindowFull() bool {
	info, _ := s.readInfo()
	return info.Notsent_bytes > 0 && info.Unacked == 0
}

// readAcknowledgement returns the output that the peer has acknowledged, also after a reset, and isPeerWindowFull.
func (s *socket) readAcknowledgement() (acknowledgedBytes uint64, isWindowFull bool) {
	info, _ := s.readInfo()
	return info.Bytes_acked, info.Notsent_bytes > 0 && info.Unacked == 0 && info.State != unix.BPF_TCP_CLOSE
}

// readProgress returns how much of the stream was transmitted and acknowledged. writtenBytes is a
// lower bound of what the kernel has accepted.
func (s *socket) readProgress(writtenBytes uint64) (sentBytes, acknowledgedBytes uint64) {
	switch info, isValid := s.readInfo(); {
	case !isValid || info.State == unix.BPF_TCP_CLOSE:
		return math.MaxUint64, math.MaxUint64 // Nothing more will be sent.
	case info.Unacked == 0 && info.Notsent_bytes == 0:
		return writtenBytes, writtenBytes
	default:
		return info.Bytes_sent - info.Bytes_retrans, info.Bytes_acked
	}
}

func (s *socket) readPeerWindow() (acknowledgedBytes, windowBytes uint64, isOpen bool) {
	info, isValid := s.readInfo()
	return info.Bytes_acked, uint64(info.Snd_wnd), isValid && info.State != unix.BPF_TCP_CLOSE
}

func (s *socket) setUserTimeout(timeout time.Duration) {
	s.setOption(unix.TCP_USER_TIMEOUT, int(min(timeout.Milliseconds(), math.MaxInt32)))
}

// shortenKeepAlive makes the peer state its window after each second of silence, for up to stallTimeout.
func (s *socket) shortenKeepAlive() {
	s.setOption(unix.TCP_KEEPCNT, int(stallTimeout/time.Second))
	s.setOption(unix.TCP_KEEPINTVL, 1)
	s.setOption(unix.TCP_KEEPIDLE, 1)
}

func (s *socket) setKeepAliveIdle(idle time.Duration) {
	s.setOption(unix.TCP_KEEPIDLE, int(idle/time.Second))
}

// setOption ignores errors: they mean that the socket is closed, which the next read reports.
func (s *socket) setOption(option, value int) {
	_ = s.raw.Control(func(fd uintptr) { _ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, option, value) })
}

func (s *socket) shutDown() {
	_ = s.raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_RDWR) })
}
