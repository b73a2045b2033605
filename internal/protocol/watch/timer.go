package watch

import (
	"container/heap"
	"sync"
	"sync/atomic"
	"time"
)

// Timers that expire within timerSlack of the earliest one share its wakeup.
const timerSlack = 100 * time.Microsecond

// Timer is a time.Timer for a path that expires or resets many times a second. In an idle process, a timer of the
// runtime wakes the poller twice and the monitor thread twice, also at an expiry that Reset has replaced. After
// StartKernelTimer, a Timer wakes only the poller, once (journal/wakeups.md).
type Timer struct {
	C <-chan time.Time

	// standard is nil if queue is set.
	standard *time.Timer
	queue    *timerQueue
	expiries chan time.Time
	// dueAt counts from the queue's origin. heapIndex is negative while the Timer is not in the queue.
	dueAt     time.Duration
	heapIndex int
}

// processQueue is nil in a process that has not called StartKernelTimer, such as one with a testing/synctest bubble.
var processQueue atomic.Pointer[timerQueue]

// StartKernelTimer makes all later Timers of the process share one timer of the kernel. The runtime polls that only
// every 10 ms while goroutines are runnable, so its own timer is set too while isBusy returns true.
// After an error, Timers stay those of the runtime.
func StartKernelTimer(isBusy func() bool) error {
	queue, err := newTimerQueue(isBusy)
	processQueue.Store(queue)
	return err
}

// NewTimer is time.NewTimer.
func NewTimer(delay time.Duration) *Timer { return processQueue.Load().newTimer(delay) }

// Reset is that of time.Timer.
func (t *Timer) Reset(delay time.Duration) {
	if t.queue == nil {
		t.standard.Reset(delay)
		return
	}
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	t.queue.removeTimer(t)
	now := time.Now()
	if delay <= 0 {
		t.expiries <- now
	} else {
		t.dueAt = now.Sub(t.queue.origin) + min(delay, maxTimerDelay)
		heap.Push(&t.queue.timers, t)
	}
	t.queue.scheduleWakeup(now)
}

// Stop is that of time.Timer. A Timer that is not stopped is retained until it expires.
func (t *Timer) Stop() {
	if t.queue == nil {
		t.standard.Stop()
		return
	}
	t.queue.mutex.Lock()
	defer t.queue.mutex.Unlock()
	t.queue.removeTimer(t)
	t.queue.scheduleWakeup(time.Now())
}

// maxTimerDelay prevents an overflow of Timer.dueAt.
const maxTimerDelay = 100 * 365 * 24 * time.Hour

type timerQueue struct {
	origin time.Time
	isBusy func() bool
	// setKernelTimer replaces the kernel timer's expiry. delay is positive.
	setKernelTimer func(delay time.Duration)
	busyTimer      *time.Timer

	mutex  sync.Mutex
	timers timerHeap
	// wakeAt is the expiry of the kernel timer, or zero.
	wakeAt time.Duration
}

func newTimerQueue(isBusy func() bool) (_ *timerQueue, err error) {
	q := &timerQueue{origin: time.Now(), isBusy: isBusy}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.setKernelTimer, err = openKernelTimer(q.expireTimers); err != nil {
		return nil, err
	}
	q.busyTimer = time.AfterFunc(maxTimerDelay, q.expireTimers)
	return q, nil
}

// newTimer accepts a nil q.
func (q *timerQueue) newTimer(delay time.Duration) *Timer {
	if q == nil {
		standard := time.NewTimer(delay)
		return &Timer{C: standard.C, standard: standard}
	}
	expiries := make(chan time.Time, 1)
	t := &Timer{C: expiries, queue: q, expiries: expiries, heapIndex: -1}
	t.Reset(delay)
	return t
}

// removeTimer also discards an expiry that has not been received.
func (q *timerQueue) removeTimer(t *Timer) {
	if t.heapIndex >= 0 {
		heap.Remove(&q.timers, t.heapIndex)
		return
	}
	select {
	case <-t.expiries:
	default:
	}
}

func (q *timerQueue) expireTimers() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	now := time.Now()
	for len(q.timers) > 0 && q.timers[0].dueAt <= now.Sub(q.origin) {
		heap.Pop(&q.timers).(*Timer).expiries <- now
	}
	q.scheduleWakeup(now)
}

func (q *timerQueue) scheduleWakeup(now time.Time) {
	if len(q.timers) == 0 {
		return
	}
	dueAt := q.timers[0].dueAt
	if dueAt <= q.wakeAt && q.wakeAt <= dueAt+2*timerSlack {
		return
	}
	q.wakeAt = dueAt + timerSlack
	delay := max(q.wakeAt-now.Sub(q.origin), 1)
	if q.setKernelTimer(delay); q.isBusy() {
		q.busyTimer.Reset(delay + time.Millisecond)
	}
}

// timerHeap implements heap.Interface.
type timerHeap []*Timer

func (h timerHeap) Len() int           { return len(h) }
func (h timerHeap) Less(i, j int) bool { return h[i].dueAt < h[j].dueAt }

func (h timerHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *timerHeap) Push(element any) {
	t := element.(*Timer)
	t.heapIndex, *h = len(*h), append(*h, t)
}

func (h *timerHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h, t.heapIndex = nil, (*h)[:last], -1
	return t
}
