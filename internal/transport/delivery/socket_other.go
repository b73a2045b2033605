//go:build !linux

package delivery

import (
	"errors"
	"syscall"
	"time"
)

const (
	// endEvents is zero where poll does not report the end of a stream, so Receive reads until EAGAIN.
	endEvents = 0
	// unreadBytesRequest is FIONREAD of macOS and the BSDs.
	unreadBytesRequest = 0x4004667f
)

func enableTimestamps(uintptr) {}

func receiveBytes(fd uintptr, buffer []byte) (int, time.Time, syscall.Errno) {
	for {
		byteCount, err := syscall.Read(int(fd), buffer)
		if errno, _ := errors.AsType[syscall.Errno](err); errno != syscall.EINTR {
			return max(byteCount, 0), time.Time{}, errno
		}
	}
}

// socket has no instances outside Linux, so none of its methods is called.
type socket struct{}

func newSocket(*Conn) *socket { return nil }

func (*socket) tryWrite([]byte) (int, error)         { return 0, errors.ErrUnsupported }
func (*socket) tryWriteParts([][]byte) (int, error)  { return 0, errors.ErrUnsupported }
func (*socket) readProgress(uint64) (uint64, uint64) { return 0, 0 }
func (*socket) readAcknowledgement() (uint64, bool)  { return 0, false }
func (*socket) setUserTimeout(time.Duration)         {}
func (*socket) growReceiveBuffer(int)                {}
func (*socket) reserveReceiveSpace(int)              {}
func (*socket) setReceiveBufferLock(bool) bool       { return false }
func (*socket) readReceiveWindow() int               { return 0 }
func (*socket) recordWrite(int, bool)                {}
func (*socket) setResetOnClose(bool)                 {}
func (*socket) wakeReader()                          {}
func (*socket) measureInputSilence() time.Duration   { return 0 }
func (*socket) readRoundTrip() time.Duration         { return 0 }
func (*socket) readDropCount() uint32                { return 0 }
func (*socket) hasUnsentOutput() bool                { return false }
func (*socket) isPeerWindowFull() bool               { return false }
func (*socket) shutDown()                            {}
func (*socket) shortenKeepAlive()                    {}
func (*socket) setKeepAliveIdle(time.Duration)       {}

func (*socket) readPeerWindow() (_, _ uint64, isOpen bool) { return 0, 0, false }
