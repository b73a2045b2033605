package delivery

import (
	"errors"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/eventloop"
)

// sweepInterval is half of the most by which the wait of a request is overestimated while the process runs.
const sweepInterval = 200 * time.Millisecond

// maxSweepGap without a sweep shows that the process was paused.
const maxSweepGap = sweepInterval + 50*time.Millisecond

// minLongSweepGap without a sweep shows a pause of at least 250 ms, in which a client can have timed out.
const minLongSweepGap = sweepInterval + 250*time.Millisecond

// Listener accepts a *Conn for each connection. One goroutine must keep calling Accept, which also
// observes, in one system call for all sockets, that the idle ones are still empty.
type Listener struct {
	net.Listener
	// NodeName lets the sweeps share the wakeups of the node's other timers.
	NodeName string
	// queue is nil, or a duplicate of the socket, on which a goroutine can wait without accepting.
	queue *os.File
	// Loops, if set before the first Accept, polls the sockets.
	Loops *eventloop.Group

	clock       clock.Clock
	replyMemory *memory.Budget
	onDropped   func(reason string)

	// queueEmptyAt precedes the arrival of every connection that is not accepted yet.
	queueEmptyAt clock.Time
	nextSweepAt  time.Time
	// sweptAt and pauseEndedAt are the clock.Time of the last sweep, and of the last one that was overdue.
	sweptAt, pauseEndedAt atomic.Int64
	// longPauseEndedAt is that of the last sweep after minLongSweepGap.
	longPauseEndedAt atomic.Int64
	conns            []*Conn
	// polled and requests are the memory of a sweep.
	polled   []*Conn
	requests []unix.PollFd
}

// The reasons for which a connection is reset.
const (
	// DropExpiredReply says that a reply was not delivered within its budget.
	DropExpiredReply = "expired_reply"
	// DropUnreadReply says that the client had stopped reading.
	DropUnreadReply = "unread_reply"
)

// NewListener takes over inner, which was opened after openedAt. onDropped is called, on any goroutine,
// at most once for each connection.
func NewListener(inner net.Listener, nodeClock clock.Clock, openedAt clock.Time, replyMemory *memory.Budget, onDropped func(reason string)) *Listener {
	l := &Listener{Listener: inner, clock: nodeClock, queueEmptyAt: openedAt, replyMemory: replyMemory, onDropped: onDropped}
	if tcp, isTCP := inner.(*net.TCPListener); isTCP {
		if raw, err := tcp.SyscallConn(); err == nil {
			_ = raw.Control(enableTimestamps)
		}
		l.queue, _ = tcp.File() // Without it, Accept waits in the listener.
	}
	l.sweptAt.Store(int64(openedAt))
	l.pauseEndedAt.Store(int64(openedAt))
	l.longPauseEndedAt.Store(int64(openedAt))
	return l
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	for {
		if tcp, isTCP := l.Listener.(*net.TCPListener); isTCP {
			if now := time.Now(); !now.Before(l.nextSweepAt) {
				l.sweepSockets()
				l.nextSweepAt = now.Add(watch.ComputeTickDelay(l.NodeName, sweepInterval))
			}
			if l.observeQueue(tcp); tcp.SetDeadline(l.nextSweepAt) == nil && !l.waitForConnection() {
				continue
			}
		}
		accepted, err := l.Listener.Accept()
		if errors.Is(err, os.ErrDeadlineExceeded) {
			continue
		} else if errors.Is(err, net.ErrClosed) {
			_ = l.Close() // Its owner can have closed only the inner listener.
			return nil, err
		} else if err != nil {
			return nil, err
		}
		if tcp, isTCP := accepted.(*net.TCPConn); isTCP && l.Loops != nil {
			accepted = l.Loops.Adopt(tcp)
		}
		c := newConn(accepted, l)
		if c.raw != nil {
			l.conns = append(l.conns, c)
		}
		return c, nil
	}
}

// waitForConnection returns false if the accept queue has stayed empty until the next sweep. An accept that fails
// instead would wake the scheduler's monitor thread, which took an eighth of a cache's time (journal/idle-cost.md).
func (l *Listener) waitForConnection() bool {
	raw, err := l.queue.SyscallConn()
	if err != nil || l.queue.SetReadDeadline(l.nextSweepAt) != nil {
		return true
	}
	return !errors.Is(raw.Read(func(fd uintptr) bool { return descriptors.IsReadable(int32(fd)) }), os.ErrDeadlineExceeded)
}

// Close implements net.Listener.
func (l *Listener) Close() error {
	err := l.Listener.Close()
	_ = l.queue.Close() // It can be nil.
	return err
}

func (l *Listener) observeQueue(tcp *net.TCPListener) {
	if raw, err := tcp.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			if now := l.clock.Now(); !descriptors.IsReadable(int32(fd)) {
				l.queueEmptyAt = now
			}
		})
	}
}

// wasPausedSince reports whether a pause of the process has ended after since. Any goroutine may call it.
func (l *Listener) wasPausedSince(since, now clock.Time) bool {
	return now.Sub(clock.Time(l.sweptAt.Load())) > maxSweepGap || clock.Time(l.pauseEndedAt.Load()) > since
}

// hadLongPauseSince is wasPausedSince for a gap of minLongSweepGap.
func (l *Listener) hadLongPauseSince(since, now clock.Time) bool {
	return now >= since && now.Sub(clock.Time(l.sweptAt.Load())) >= minLongSweepGap || clock.Time(l.longPauseEndedAt.Load()) > since
}

// sweepSockets adds an arrivalMark to every connection that has not emptied its socket since the previous
// sweep. If a descriptor is reused meanwhile, the mark goes to a closed connection.
func (l *Listener) sweepSockets() {
	clear(l.polled)
	l.conns, l.polled, l.requests = slices.DeleteFunc(l.conns, func(c *Conn) bool { return c.isUnobserved.Load() }), l.polled[:0], l.requests[:0]
	for _, c := range l.conns {
		if !c.wasEmptied.Swap(false) {
			l.polled, l.requests = append(l.polled, c), append(l.requests, unix.PollFd{Fd: c.descriptor, Events: unix.POLLIN | endEvents})
		}
	}
	now := l.clock.Now()
	if l.wasPausedSince(now, now) {
		l.pauseEndedAt.Store(int64(now))
	}
	if l.hadLongPauseSince(now, now) {
		l.longPauseEndedAt.Store(int64(now))
	}
	l.sweptAt.Store(int64(now))
	err := descriptors.Poll(l.requests)
	for i, c := range l.polled {
		if events := l.requests[i].Revents; events != 0 || err != nil {
			c.observeUnreadBytes()
			if events&endEvents != 0 {
				c.socket.wakeReader()
			}
			continue
		}
		c.arrivals.mutex.Lock()
		c.arrivals.addMark(0, now)
		c.arrivals.mutex.Unlock()
	}
}
