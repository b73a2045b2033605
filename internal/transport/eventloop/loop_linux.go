package eventloop

import (
	"cmp"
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
	// These stand in place of a socket's descriptor. sparseEvent is that of both descriptors of the coalescer.
	resumeEvent, sparseEvent = -1, -2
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
	coalescer coalescer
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
	c := &l.coalescer
	var errs [3]error
	l.resumeDescriptor, errs[0] = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	c.descriptor, errs[1] = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	c.timerDescriptor, errs[2] = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	// A deadline fails if the runtime could not add the file to its poller.
	err = cmp.Or(cmp.Or(errs[:]...), l.file.SetDeadline(time.Time{}), l.watchDescriptor(l.resumeDescriptor, resumeEvent),
		l.watchDescriptor(c.descriptor, sparseEvent), l.watchDescriptor(c.timerDescriptor, sparseEvent))
	if err != nil {
		l.closeDescriptors()
		_ = l.file.Close()
		return nil, err
	}
	return l, nil
}

func (l *loop) watchDescriptor(descriptor int, name int32) error {
	event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: name}
	return unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_ADD, descriptor, event)
}

// closeDescriptors leaves file open. A descriptor that could not be created is -1.
func (l *loop) closeDescriptors() {
	_, _, _ = unix.Close(l.resumeDescriptor), unix.Close(l.coalescer.descriptor), unix.Close(l.coalescer.timerDescriptor)
}

// moveSocket makes the epoll instance with descriptor, which is one of l, the only one of s. The addition raises an
// event for whatever is ready.
func (l *loop) moveSocket(s *Socket, descriptor int) error {
	event := &unix.EpollEvent{Events: socketEvents, Fd: int32(s.descriptor)}
	if err := unix.EpollCtl(descriptor, unix.EPOLL_CTL_ADD, s.descriptor, event); err != nil {
		return err
	}
	if s.loop != nil {
		_ = unix.EpollCtl(s.pollDescriptor, unix.EPOLL_CTL_DEL, s.descriptor, nil)
	}
	s.loop, s.pollDescriptor = l, descriptor
	return nil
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
	l.closeDescriptors()
}

// runRound reports whether more events can be waiting.
func (l *loop) runRound(g *Group) (mayHaveMore bool) {
	events, mayHaveMore := l.pollEvents(l.descriptor)
	startedAt := time.Since(origin)
	now, hasSparseEvent := l.handleEvents(g, events, startedAt, false)
	if hasSparseEvent {
		now = l.runSparseRounds(g, now)
	}
	l.busyTime.Add(int64(now - startedAt))
	l.updateInterval(g, now)
	g.balanceLoops(now)
	return mayHaveMore
}

// pollEvents does not wait. Its result is valid until the next call.
func (l *loop) pollEvents(descriptor int) (events []unix.EpollEvent, mayHaveMore bool) {
	count, _, errno := unix.RawSyscall6(
		unix.SYS_EPOLL_PWAIT, uintptr(descriptor), uintptr(unsafe.Pointer(&l.events)), maxRoundEvents, 0, 0, 0)
	if errno != 0 {
		return nil, errno == unix.EINTR
	}
	return l.events[:count], count == maxRoundEvents
}

// handleEvents returns the time after the events. acceptsTasks enables Socket.RunAfterRound.
func (l *loop) handleEvents(
	g *Group, events []unix.EpollEvent, now time.Duration, acceptsTasks bool,
) (_ time.Duration, hasSparseEvent bool) {
	sockets := *g.sockets.Load()
	for _, event := range events {
		if event.Fd >= 0 {
			prefetch.Load(sockets[event.Fd].Load())
		}
	}
	for _, event := range events {
		if event.Fd < 0 {
			hasSparseEvent = hasSparseEvent || event.Fd == sparseEvent
		} else if s := sockets[event.Fd].Load(); s != nil {
			now = s.handleEvents(event.Events, l, now, acceptsTasks)
		}
	}
	return now, hasSparseEvent
}
