package delivery

import (
	"math"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// maxPollEvents bounds the work of a loop between two turns of other goroutines.
	maxPollEvents = 256
	// maxRoundEvents bounds the input buffers that a loop holds, and the reads that precede a reply.
	maxRoundEvents = 32
	// minBusyDuration is the work of one poll after which a loop expects further events. It then only yields,
	// because processors that park together put threads to sleep and exchange their loops.
	minBusyDuration = 200 * time.Microsecond
	// parkingInterval is how often one of the busy loops parks all the same. Only then does the runtime
	// poll its other sockets, such as the change stream's, sooner than every 10 ms.
	parkingInterval = time.Millisecond

	endEvents = unix.EPOLLRDHUP | unix.EPOLLHUP | unix.EPOLLERR
)

var timeOrigin = time.Now()

// eventLoop is an edge-triggered epoll instance with the goroutine that serves it. The instance itself is
// in the runtime's poller, so an idle loop holds no thread.
type eventLoop struct {
	poller *Poller
	file   *os.File
	fd     int

	// mutex guards conns, which an event's Fd field indexes. Poller.mutex is also held for every change.
	mutex       sync.Mutex
	conns       []*polledConn
	freeIndexes []int32

	// These belong to the loop's goroutine.
	events    [maxPollEvents]unix.EpollEvent
	round     []*polledConn
	receivers []Receiver
}

// adoptSocket moves the socket of c from the runtime's poller to the loop with the fewest connections.
// At the limit of file descriptors it leaves c unchanged.
func (p *Poller) adoptSocket(c *Conn) {
	if c.socket == nil {
		return
	}
	fd := -1
	_ = c.socket.raw.Control(func(original uintptr) { fd, _ = unix.FcntlInt(original, unix.F_DUPFD_CLOEXEC, 0) })
	if fd < 0 {
		return
	}
	polled := newPolledConn(fd, c.Conn)
	if err := p.addConn(polled); err != nil {
		_ = unix.Close(fd)
		return
	}
	_ = c.Conn.Close()
	c.Conn, c.socket.raw, polled.socket = polled, polled, c.socket
}

func (p *Poller) addConn(conn *polledConn) (err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	loopIndex, lowestCount := 0, math.MaxInt
	for i := range runtime.GOMAXPROCS(0) {
		if i == len(p.loops) {
			p.loops = append(p.loops, nil)
		}
		if count := p.loops[i].countConns(); count < lowestCount {
			loopIndex, lowestCount = i, count
		}
	}
	if p.loops[loopIndex] == nil {
		if p.loops[loopIndex], err = p.startLoop(); err != nil {
			return err
		}
	}
	l := p.loops[loopIndex]
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.freeIndexes) == 0 {
		l.freeIndexes, l.conns = append(l.freeIndexes, int32(len(l.conns))), append(l.conns, nil)
	}
	conn.loop, conn.index = l, l.freeIndexes[len(l.freeIndexes)-1]
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLOUT | unix.EPOLLET | endEvents, Fd: conn.index}
	if err = unix.EpollCtl(l.fd, unix.EPOLL_CTL_ADD, conn.fd, &event); err == nil {
		l.conns[conn.index], l.freeIndexes = conn, l.freeIndexes[:len(l.freeIndexes)-1]
	}
	return err
}

// removeConn forgets a closed connection, and stops its loop if that has no other. An event that is
// already in flight may reach the next connection with that index, which then finds its socket empty.
func (p *Poller) removeConn(conn *polledConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	l := conn.loop
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.conns[conn.index], l.freeIndexes = nil, append(l.freeIndexes, conn.index); l.countConns() == 0 {
		p.loops[slices.Index(p.loops, l)] = nil
		// Close waits for the loop's goroutine, which may be the caller.
		go func() { _ = l.file.Close() }()
	}
}

func (l *eventLoop) countConns() int {
	if l == nil {
		return 0
	}
	return len(l.conns) - len(l.freeIndexes)
}

func (p *Poller) startLoop() (*eventLoop, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, err
	}
	// NewFile adds only a non-blocking descriptor to the runtime's poller, and SetDeadline fails for any other.
	_ = unix.SetNonblock(fd, true)
	l := &eventLoop{poller: p, fd: fd, file: os.NewFile(uintptr(fd), "epoll")}
	if err := l.file.SetDeadline(time.Time{}); err != nil {
		_ = l.file.Close()
		return nil, err
	}
	raw, err := l.file.SyscallConn()
	if err != nil {
		return nil, err
	}
	go func() {
		for serveEvents, err := l.serveEvents, error(nil); err == nil; {
			err = raw.Read(serveEvents)
		}
	}()
	return l, nil
}

// serveEvents polls once, and reports whether the loop continues without parking. It parks only if it has
// taken all events, because only a later one raises an edge in the runtime's poller.
func (l *eventLoop) serveEvents(fd uintptr) (isBusy bool) {
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, fd, uintptr(unsafe.Pointer(&l.events)), maxPollEvents, 0, 0, 0)
	if errno == unix.EINTR {
		return true
	} else if errno != 0 {
		panic(os.NewSyscallError("epoll_pwait", errno))
	}
	startedAt := time.Since(timeOrigin)
	for events := range slices.Chunk(l.events[:eventCount], maxRoundEvents) {
		l.runRound(events)
	}
	now := time.Since(timeOrigin)
	if eventCount < maxPollEvents && (now-startedAt < minBusyDuration || l.poller.claimParking(now)) {
		return false
	}
	runtime.Gosched()
	return true
}

// claimParking reports whether it is the turn of the caller, a busy loop, to park.
func (p *Poller) claimParking(now time.Duration) bool {
	parkedAt := p.parkedAt.Load()
	return now-time.Duration(parkedAt) >= parkingInterval && p.parkedAt.CompareAndSwap(parkedAt, int64(now))
}

func (l *eventLoop) runRound(events []unix.EpollEvent) {
	var conns [maxRoundEvents]*polledConn
	l.mutex.Lock()
	for i := range events {
		conns[i] = l.conns[events[i].Fd]
	}
	l.mutex.Unlock()
	for i, conn := range conns[:len(events)] {
		if conn != nil && conn.beginLoopTurn(events[i].Events) {
			l.round, l.receivers = append(l.round, conn), append(l.receivers, unwrapReceiver(conn.loopReceiver))
		}
	}
	if len(l.round) > 1 && l.poller.PrepareRound != nil {
		l.poller.PrepareRound(l.receivers)
	}
	for _, conn := range l.round {
		conn.endLoopTurn()
	}
	clear(l.round)
	clear(l.receivers)
	l.round, l.receivers = l.round[:0], l.receivers[:0]
}
