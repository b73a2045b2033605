package eventloop

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// journal/wakeup-coalescing.md has the measurements behind these values.
const (
	// A loop starts to coalesce at startEventCount events of sparse sockets in each interval, on average over
	// rateWindow, and stops below stopEventCount.
	startEventCount, stopEventCount = 2.0, 1.5
	rateWindow                      = 20 * time.Millisecond
	// Between the two delays of the Group, the interval is the time of targetEventCount events.
	targetEventCount = 8
	// Sparse sockets leave the coalescer after it has been unused for returnDelay. A move takes two system calls, and
	// a rate near the thresholds would repeat it for most events.
	returnDelay = time.Second
	// A gap between two events of a socket is short if it is below shortGapIntervals of minDelay. Each short gap raises the socket's
	// score, and each other lowers it. The socket is rapid from maxGapScore on, until the score is zero again.
	shortGapIntervals = 8
	maxGapScore       = 6
)

// coalescer lets the events of sparse sockets share one wakeup of their loop in each interval. Those sockets are in an
// epoll instance of their own, which the loop's instance watches only while the timer is not in use.
type coalescer struct {
	descriptor, timerDescriptor int
	// interval is zero while the loop does not coalesce. minDelay is that of the Group.
	interval, minDelay time.Duration
	// keepsSocketsUntil is returnDelay after interval was last positive.
	keepsSocketsUntil time.Duration
	// eventCount is that of sparse sockets since windowStartedAt.
	eventCount      int
	windowStartedAt time.Duration
	// urgentTasks and then tasks follow the current round.
	urgentTasks, tasks []Task
}

// gapHistory tells a rapid socket, whose client may be waiting for each reply in turn, from a sparse one.
type gapHistory struct {
	lastEventAt time.Duration
	score       int8
	isRapid     bool
}

func (h *gapHistory) recordEvent(now, minDelay time.Duration) {
	if now-h.lastEventAt < shortGapIntervals*minDelay {
		h.score = min(h.score+1, maxGapScore)
	} else {
		h.score = max(h.score-1, 0)
	}
	h.lastEventAt, h.isRapid = now, h.score == maxGapScore || h.isRapid && h.score > 0
}

// selectInterval ends a rateWindow.
func (c *coalescer) selectInterval(now, maxDelay time.Duration) time.Duration {
	eventsPerInterval := float64(c.eventCount) * float64(maxDelay) / float64(now-c.windowStartedAt)
	c.eventCount, c.windowStartedAt = 0, now
	if eventsPerInterval < stopEventCount || c.interval == 0 && eventsPerInterval < startEventCount {
		return 0
	}
	c.keepsSocketsUntil = now + returnDelay
	return min(maxDelay, max(c.minDelay, time.Duration(float64(maxDelay)*targetEventCount/eventsPerInterval)))
}

// acceptsSocket reports whether a sparse socket belongs in the coalescer. isMember says that it is there.
func (c *coalescer) acceptsSocket(now time.Duration, isMember bool) bool {
	return c.interval > 0 || isMember && now < c.keepsSocketsUntil
}

// updateInterval follows each round.
func (l *loop) updateInterval(g *Group, now time.Duration) {
	c := &l.coalescer
	if now-c.windowStartedAt < rateWindow || g.GetMaxDelay == nil {
		return
	}
	maxDelay := g.GetMaxDelay()
	if c.minDelay = maxDelay; g.GetMinDelay != nil {
		c.minDelay = g.GetMinDelay()
	}
	interval := c.selectInterval(now, maxDelay)
	if (interval > 0) != (c.interval > 0) {
		event := &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: sparseEvent}
		if interval > 0 {
			event.Events = unix.EPOLLET
		}
		// The change raises an event for whatever is ready.
		if unix.EpollCtl(l.descriptor, unix.EPOLL_CTL_MOD, c.descriptor, event) != nil {
			return
		}
		c.setTimer(interval)
	}
	c.interval = interval
}

// setTimer raises a sparseEvent after delay, or at once if that is not positive.
func (c *coalescer) setTimer(delay time.Duration) {
	timeout := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(1, delay)))}
	// It fails only for an invalid argument.
	_, _, _ = unix.RawSyscall6(
		unix.SYS_TIMERFD_SETTIME, uintptr(c.timerDescriptor), 0, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
}

// runSparseRounds follows a sparseEvent. Before the loop waits, it also takes the events that have arrived meanwhile,
// while the processor's cache is warm. That postpones the next wakeup, and no event waits longer.
func (l *loop) runSparseRounds(g *Group, now time.Duration) time.Duration {
	c := &l.coalescer
	for eventCount := 0; eventCount < maxRoundEvents; {
		events, mayHaveMore := l.pollEvents(c.descriptor)
		now, _ = l.handleEvents(g, events, now, len(events) > 1)
		if eventCount += len(events); len(c.urgentTasks)+len(c.tasks) > 0 {
			c.urgentTasks, c.tasks = runTasks(c.urgentTasks), runTasks(c.tasks)
			now = time.Since(origin)
		}
		switch {
		case mayHaveMore:
		case c.interval == 0:
			return now
		case len(events) == 0:
			c.setTimer(c.interval)
			return now
		}
	}
	// The node's other goroutines and sockets come first.
	c.setTimer(0)
	return now
}

func runTasks(tasks []Task) (emptied []Task) {
	for _, task := range tasks {
		task.RunTask()
	}
	clear(tasks)
	return tasks[:0]
}

// RunAfterRound postpones task until the loop has handled the other sockets whose events it has coalesced, or reports
// false if there are none. Urgent tasks run first. Only a callback of Read may call it.
func (s *Socket) RunAfterRound(task Task, isUrgent bool) (isPostponed bool) {
	switch c := s.roundCoalescer; {
	case c == nil:
		return false
	case isUrgent:
		c.urgentTasks = append(c.urgentTasks, task)
	default:
		c.tasks = append(c.tasks, task)
	}
	return true
}
