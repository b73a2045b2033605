package eventloop

import (
	"cmp"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/prefetch"
)

// A callback is slow if it exceeds maxInlineDuration, or minBusyDuration and 1/busyDivisor of the time since the
// previous one. The next then runs on its own goroutine, which the runtime gives to any idle processor.
const (
	maxInlineDuration = 250 * time.Microsecond
	minBusyDuration   = 40 * time.Microsecond
	busyDivisor       = 8
)

// That costs the wakeup of a thread. So a socket stays on a loop that has had no other input for minSoleDuration, while
// its callbacks take at most maxSoleInlineDuration (journal/mix-goodput.md).
const (
	minSoleDuration       = 20 * time.Millisecond
	maxSoleInlineDuration = time.Millisecond
)

// Socket is a TCP connection of a Group. One goroutine at a time may read, and one may write.
type Socket struct {
	descriptor int
	id         uint32
	// referenceCount counts the calls that use descriptor, and one more until Close.
	referenceCount atomic.Int32
	group          *Group

	mutex sync.Mutex
	// pollDescriptor is the epoll instance of loop that has the socket.
	loop           *loop
	pollDescriptor int
	gaps           gapHistory
	// roundCoalescer is set during a callback that may call RunAfterRound.
	roundCoalescer *coalescer
	// endedAt is the end of the last callback, which duration and isSlow describe.
	endedAt, duration time.Duration
	isSlow, isClosed  bool
	input, output     direction
	workingSet        prefetch.Set

	localAddress, remoteAddress net.Addr
}

// direction is the state of the reader or the writer. Socket.mutex guards it.
type direction struct {
	// hasEvent says that an event has followed the start of the last attempt.
	hasEvent, isWaiting, hasExpired bool
	// attempt is the callback of the call that waits.
	attempt func(fd uintptr) (isDone bool)
	// wakeups ends each wait, and says whether the loop has completed the call.
	wakeups chan bool
	timer   *time.Timer
}

// wakeOwner makes the next attempt, which can be one for an error.
func (d *direction) wakeOwner() {
	if d.hasEvent = true; d.isWaiting {
		d.isWaiting = false
		d.wakeups <- false
	}
}

// handleEvents runs on l, and returns the time after it.
func (s *Socket) handleEvents(events uint32, l *loop, now time.Duration, acceptsTasks bool) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.workingSet.Load()
	if s.gaps.recordEvent(now, l.coalescer.minDelay); !s.gaps.isRapid {
		l.coalescer.eventCount++
	}
	if l == s.loop && !s.isClosed {
		s.group.rebalanceSocket(s, now)
	}
	if events&(unix.EPOLLOUT|endEvents) != 0 {
		s.output.wakeOwner()
	}
	input := &s.input
	if events&(unix.EPOLLIN|endEvents) == 0 {
		return now
	}
	isSole := l.recordInput(s, now) >= minSoleDuration
	if !input.isWaiting || s.isSlow && (!isSole || s.duration > maxSoleInlineDuration) {
		input.wakeOwner()
		return now
	}
	if acceptsTasks {
		s.roundCoalescer = &l.coalescer
	}
	// A callback can stop at a short read, so it is repeated for an end that has arrived with input.
	input.isWaiting, input.hasEvent = false, events&endEvents != 0
	s.mutex.Unlock()
	isDone, endedAt := input.attempt(uintptr(s.descriptor)), time.Since(origin)
	s.mutex.Lock()
	s.roundCoalescer = nil
	s.recordCallback(now, endedAt)
	if input.isWaiting = !isDone && !input.hasEvent; !input.isWaiting {
		input.wakeups <- isDone
	}
	return endedAt
}

// repeatAttempts calls attempt now and after each event of d, until it is done.
func (s *Socket) repeatAttempts(d *direction, attempt func(fd uintptr) (isDone bool)) error {
	s.mutex.Lock()
	if s.isClosed {
		s.mutex.Unlock()
		return net.ErrClosed
	}
	s.referenceCount.Add(1)
	defer s.release()
	defer s.mutex.Unlock()
	for isDone := false; !isDone; {
		if s.isClosed {
			return net.ErrClosed
		} else if d.hasExpired {
			return os.ErrDeadlineExceeded
		}
		d.hasEvent = false
		if isDone = s.runAttempt(d, attempt); !isDone && !d.hasEvent {
			d.isWaiting, d.attempt = true, attempt
			s.mutex.Unlock()
			isDone = <-d.wakeups
			s.mutex.Lock()
			d.attempt = nil
		}
	}
	return nil
}

// runAttempt releases the mutex meanwhile.
func (s *Socket) runAttempt(d *direction, attempt func(fd uintptr) (isDone bool)) (isDone bool) {
	s.mutex.Unlock()
	if d == &s.output {
		defer s.mutex.Lock()
		return attempt(uintptr(s.descriptor))
	}
	startedAt := time.Since(origin)
	isDone = attempt(uintptr(s.descriptor))
	s.mutex.Lock()
	s.recordCallback(startedAt, time.Since(origin))
	return isDone
}

func (s *Socket) recordCallback(startedAt, endedAt time.Duration) {
	duration := endedAt - startedAt
	s.isSlow = duration > maxInlineDuration || duration > minBusyDuration && busyDivisor*duration > endedAt-s.endedAt
	s.endedAt, s.duration = endedAt, duration
}

func (s *Socket) release() {
	if s.referenceCount.Add(-1) == 0 {
		s.group.removeSocket(s)
		_ = unix.Close(s.descriptor)
	}
}

// Close does not wait for the calls in progress. The last of them closes the descriptor.
func (s *Socket) Close() error {
	s.mutex.Lock()
	wasClosed := s.isClosed
	s.isClosed, s.workingSet = true, prefetch.Set{}
	s.input.setDeadline(s, time.Time{})
	s.output.setDeadline(s, time.Time{})
	s.input.wakeOwner()
	s.output.wakeOwner()
	if s.mutex.Unlock(); wasClosed {
		return net.ErrClosed
	}
	s.release()
	return nil
}

func (d *direction) setDeadline(s *Socket, deadline time.Time) {
	if d.timer != nil {
		d.timer.Stop()
	}
	remaining := time.Until(deadline)
	if d.timer, d.hasExpired = nil, !deadline.IsZero() && remaining <= 0; d.hasExpired {
		d.wakeOwner()
	} else if !deadline.IsZero() {
		var timer *time.Timer
		timer = time.AfterFunc(remaining, func() {
			s.mutex.Lock()
			defer s.mutex.Unlock()
			if d.timer == timer {
				d.hasExpired = true
				d.wakeOwner()
			}
		})
		d.timer = timer
	}
}

func (s *Socket) setDeadlines(deadline time.Time, directions ...*direction) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.isClosed {
		return net.ErrClosed
	}
	for _, d := range directions {
		d.setDeadline(s, deadline)
	}
	return nil
}

// SetDeadline implements net.Conn.
func (s *Socket) SetDeadline(deadline time.Time) error {
	return s.setDeadlines(deadline, &s.input, &s.output)
}

// SetReadDeadline implements net.Conn.
func (s *Socket) SetReadDeadline(deadline time.Time) error { return s.setDeadlines(deadline, &s.input) }

// SetWriteDeadline implements net.Conn.
func (s *Socket) SetWriteDeadline(deadline time.Time) error {
	return s.setDeadlines(deadline, &s.output)
}

// SetWorkingSet names the objects of the callbacks of Read, which the loop then loads together.
func (s *Socket) SetWorkingSet(set *prefetch.Set) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.workingSet = *set
}

// LocalAddr implements net.Conn.
func (s *Socket) LocalAddr() net.Addr { return s.localAddress }

// RemoteAddr implements net.Conn.
func (s *Socket) RemoteAddr() net.Addr { return s.remoteAddress }

func (s *Socket) Read(data []byte) (byteCount int, err error) {
	var readErr error
	err = s.repeatAttempts(&s.input, func(fd uintptr) bool {
		byteCount, readErr = unix.Read(int(fd), data)
		return readErr != unix.EAGAIN
	})
	if err = cmp.Or(err, os.NewSyscallError("read", readErr)); err == nil && byteCount == 0 && len(data) > 0 {
		err = io.EOF
	}
	return max(0, byteCount), err
}

func (s *Socket) Write(data []byte) (totalCount int, err error) {
	var writeErr error
	err = s.repeatAttempts(&s.output, func(fd uintptr) bool {
		for writeErr = nil; totalCount < len(data) && writeErr == nil; {
			var byteCount int
			byteCount, writeErr = unix.Write(int(fd), data[totalCount:])
			totalCount += max(0, byteCount)
		}
		return writeErr != unix.EAGAIN
	})
	return totalCount, cmp.Or(err, os.NewSyscallError("write", writeErr))
}

func (s *Socket) callSystem(call func(descriptor int) error) (err error) {
	controlErr := (*rawConn)(s).Control(func(fd uintptr) { err = call(int(fd)) })
	return cmp.Or(controlErr, err)
}

// CloseWrite is that of net.TCPConn.
func (s *Socket) CloseWrite() error {
	return s.callSystem(func(fd int) error { return unix.Shutdown(fd, unix.SHUT_WR) })
}

// SetLinger is that of net.TCPConn, for a number of seconds that is not negative.
func (s *Socket) SetLinger(seconds int) error {
	return s.callSystem(func(fd int) error {
		return unix.SetsockoptLinger(fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1, Linger: int32(seconds)})
	})
}

// SetReadBuffer is that of net.TCPConn.
func (s *Socket) SetReadBuffer(byteCount int) error {
	return s.callSystem(func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, byteCount) })
}

// SyscallConn implements syscall.Conn.
func (s *Socket) SyscallConn() (syscall.RawConn, error) { return (*rawConn)(s), nil }

type rawConn Socket

func (r *rawConn) Read(attempt func(uintptr) bool) error {
	return (*Socket)(r).repeatAttempts(&r.input, attempt)
}

func (r *rawConn) Write(attempt func(uintptr) bool) error {
	return (*Socket)(r).repeatAttempts(&r.output, attempt)
}

func (r *rawConn) Control(call func(uintptr)) error {
	r.mutex.Lock()
	isClosed := r.isClosed
	if !isClosed {
		r.referenceCount.Add(1)
	}
	if r.mutex.Unlock(); isClosed {
		return net.ErrClosed
	}
	defer (*Socket)(r).release()
	call(uintptr(r.descriptor))
	return nil
}
