package eventloop

import (
	"os"
	"runtime"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/prefetch"
)

const (
	// maxRoundEvents bounds the time for which a loop keeps its processor from other goroutines.
	maxRoundEvents = 32
	// A yield that returns within maxIdleYield has found no other goroutine.
	maxIdleYield = 10 * time.Microsecond

	endEvents    = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
	socketEvents = unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLRDHUP | unix.EPOLLET
	// resumeEvent stands in place of a socket's descriptor.
	resumeEvent = -1
)

// loop is an epoll instance that is itself in the runtime's poller. It ends when file is closed.
type loop struct {
	file       *os.File
	descriptor int
	// resumeDescriptor is an eventfd in the instance.
	resumeDescriptor int
	// busyTime is the duration of its rounds since the last balanceLoops.
	busyTime atomic.Int64
	events   [maxRoundEvents]unix.EpollEvent
	// All input from soleSince on was that of the socket soleID.
	soleID    uint32
	soleSince time.Duration
}

// recordInput returns for how long no other socket than s has had input.
func (l *loop) recordInput(s *Socket, now time.Duration) time.Duration {
	if l.soleID != s.id {
		l.soleID, l.soleSince = s.id, now
	}
	return now - l.soleSince
}

func newLoop() (_ *loop, err error) {
	l := new(loop)
	if l.descriptor, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC); err != nil {
		return nil, err
	}
	_ = unix.SetNonblock(l.descriptor, true) // NewFile polls only such a descriptor.
	l.file = os.NewFile(uintptr(l.descriptor), "epoll")
	// A deadline fails if the runtime could not add the file to its poller.
	if err = l.file.SetDeadline(time.Time{}); err == nil {
		l.resumeDescriptor, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	}
	if err == nil {
		event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: resumeEvent}
		if err = unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, l.resumeDescriptor, event); err == nil {
			return l, nil
		}
		_ = unix.Close(l.resumeDescriptor)
	}
	_ = l.file.Close()
	return nil, err
}

func (l *loop) addSocket(s *Socket) error {
	event := &unix.EpollEvent{Events: socketEvents, Fd: int32(s.descriptor)}
	return unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, s.descriptor, event)
}

func (l *loop) run(g *Group) {
	raw, _ := l.file.SyscallConn() // It fails only for a nil file.
	_ = raw.Read(func(uintptr) (isDone bool) {
		for l.runRound(g) {
			// The runtime polls the node's other sockets only while no goroutine is runnable. So a busy loop takes turns with
			// such goroutines, and without any it waits in that poller, for an event of its own.
			yieldedAt := time.Since(origin)
			if runtime.Gosched(); time.Since(origin)-yieldedAt < maxIdleYield {
				increment := uint64(1)
				_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(l.resumeDescriptor), uintptr(unsafe.Pointer(&increment)), 8)
				break
			}
		}
		return false
	})
	_ = unix.Close(l.resumeDescriptor)
}

// runRound reports whether more events can be waiting.
func (l *loop) runRound(g *Group) (isFull bool) {
	count, _, errno := unix.RawSyscall6(
		unix.SYS_EPOLL_PWAIT, uintptr(l.descriptor), uintptr(unsafe.Pointer(&l.events)), maxRoundEvents, 0, 0, 0)
	if errno != 0 {
		return errno == unix.EINTR
	}
	events, sockets := l.events[:count], *g.sockets.Load()
	for _, event := range events {
		if event.Fd != resumeEvent {
			prefetch.Load(sockets[event.Fd].Load())
		}
	}
	startedAt := time.Since(origin)
	now := startedAt
	for _, event := range events {
		if event.Fd == resumeEvent {
			continue
		}
		if s := sockets[event.Fd].Load(); s != nil {
			now = s.handleEvents(event.Events, l, now)
		}
	}
	l.busyTime.Add(int64(now - startedAt))
	g.balanceLoops(now)
	return count == maxRoundEvents
}
