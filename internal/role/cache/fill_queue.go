package cache

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// While a fill is in flight, new keys share the next one. It is sent when any fill ends, when it is
	// full, or after maxBatchDelay. So an idle cache adds no delay, and calls grow with the load.
	maxBatchDelay = time.Millisecond
	// On a slower network that delay is batchRoundTripCount round trips, up to maxSlowBatchDelay. A reply then usually
	// precedes the timer, and the next call carries its acknowledgement (journal/fill-cost.md).
	batchRoundTripCount, maxSlowBatchDelay = 3, 5 * time.Millisecond
	// At most maxFillCalls fills are in flight, and maxQueuedCalls wait for them. The first covers fillTimeout at one call in
	// each maxBatchDelay, so a queue grows at the upstream, whose admission can see it.
	maxFillCalls   = 1024
	maxQueuedCalls = 256
)

// fillQueue holds the calls and leases of one dataset. It is guarded by the store's lock.
type fillQueue struct {
	leaseIndex
	// Both are oldest first. Only the last of unsent takes more keys.
	sent, unsent []*fillCall
	// These are their lengths, for use without the lock.
	sentCount, unsentCount atomic.Int32

	batchTimer, deadlineTimer queueTimer
	// reviewAt is when deadlineTimer is due.
	reviewAt clock.Time
	// answeredAt is when an upstream last answered a call.
	answeredAt clock.Time
}

type queueTimer struct {
	timer *time.Timer
	isSet bool
}

// setDelay must always get the same arguments but for delay.
func (t *queueTimer) setDelay(delay time.Duration, d *dataset, handle func(*dataset)) {
	if t.isSet = true; t.timer == nil {
		t.timer = time.AfterFunc(delay, func() { handle(d) })
	} else {
		t.timer.Reset(delay)
	}
}

// queueFills makes t wait for the keys that lack a value. It reports false if the queue is full. The caller
// holds the store's lock, and calls sendFills later.
func (d *dataset) queueFills(t *tableRead) bool {
	queue, deadline := &d.fills, t.parent.deadline
	if len(queue.sent)+len(queue.unsent) >= maxFillCalls+maxQueuedCalls {
		t.cause = failure{lookup.CodeOverloaded, "overloaded: too many fills are waiting"}
		return false
	}
	for i := 0; i < len(t.tasks) && t.openFillCount < maxFillKeys; i++ {
		task := &t.tasks[i]
		if !task.needsFill() {
			continue
		}
		queue.joinLease(task, task.takeFillFloor(), deadline)
	}
	if !queue.deadlineTimer.isSet || deadline.Add(reviewInterval) < queue.reviewAt {
		d.scheduleReview(deadline, t.now)
	}
	return true
}

// takeFillFloor returns the floor of the task's next fill. A floor makes the upstream hold the whole call, so only an
// answer from before the window causes one, and only once.
func (k *keyTask) takeFillFloor() freshness.CommitIndex {
	if k.item.State != lookup.StateAnswered {
		return 0
	}
	k.isExhausted = true
	return k.read.route.dataset.rows.GetWindowStart()
}

// joinLease adds task to a lease of its key, which is new unless a suitable one exists.
func (q *fillQueue) joinLease(task *keyTask, floor freshness.CommitIndex, deadline clock.Time) {
	lease := q.findLease(task, floor, deadline)
	if lease == nil {
		if len(q.unsent) == 0 || q.unsent[len(q.unsent)-1].isFull() {
			q.unsent = append(q.unsent, newFillCall(task.read.route.dataset, deadline))
			q.unsentCount.Add(1)
		}
		lease = q.unsent[len(q.unsent)-1].addKey(task, floor)
		q.addLease(lease)
	}
	task.read.openFillCount++
	task.nextInLease, lease.firstTask = lease.firstTask, task
	call := lease.call
	call.firstDeadline, call.lastDeadline = min(call.firstDeadline, deadline), max(call.lastDeadline, deadline)
}

// SendFills implements lookup.AsyncReader.
func (c *Cache) SendFills() { c.layout.Load().sendFills() }

func (l *layout) sendFills() {
	for _, d := range l.datasets {
		d.sendFills()
	}
}

func (d *dataset) sendFills() {
	if d.fills.unsentCount.Load() > 0 {
		d.store.Lock()
		d.unlockAndSendCalls(len(d.fills.sent) == 0)
	}
}

// sendAllFills also sends a partial call while another is in flight.
func (d *dataset) sendAllFills() {
	d.store.Lock()
	d.unlockAndSendCalls(true)
}

// unlockAndSendCalls sends the full calls, and a partial one if isDue.
func (d *dataset) unlockAndSendCalls(isDue bool) {
	queue, due := &d.fills, make([]*fillCall, 0, 4)
	for len(queue.unsent) > 0 && len(queue.sent) < maxFillCalls && (isDue || queue.unsent[0].isFull()) {
		due = append(due, queue.takeCall())
	}
	switch isWaiting := len(queue.unsent) > 0 && !isDue; {
	case isWaiting && !queue.batchTimer.isSet:
		queue.batchTimer.setDelay(d.computeBatchDelay(), d, (*dataset).sendAllFills)
	case !isWaiting && queue.batchTimer.isSet:
		queue.batchTimer.isSet = false
		queue.batchTimer.timer.Stop()
	}
	d.store.Unlock()
	for _, call := range due {
		call.send()
	}
}

func (d *dataset) computeBatchDelay() time.Duration {
	var roundTrip time.Duration
	if peers := d.upstreams.Load().peers; len(peers) > 0 {
		roundTrip = peers[0].GetRoundTrip()
	}
	return min(max(maxBatchDelay, batchRoundTripCount*roundTrip), maxSlowBatchDelay)
}

// takeCall moves the oldest unsent call to sent.
func (q *fillQueue) takeCall() *fillCall {
	call := q.unsent[0]
	q.sent, q.unsent = append(q.sent, call), slices.Delete(q.unsent, 0, 1)
	q.sentCount.Add(1)
	q.unsentCount.Add(-1)
	call.finalizeOptions()
	return call
}

func (q *fillQueue) removeCall(call *fillCall) {
	q.sent = slices.DeleteFunc(q.sent, func(other *fillCall) bool { return other == call })
	q.sentCount.Add(-1)
}

func (d *dataset) scheduleReview(reviewAt, now clock.Time) {
	d.fills.reviewAt = reviewAt
	d.fills.deadlineTimer.setDelay(reviewAt.Sub(now), d, (*dataset).endExpiredReads)
}

// endExpiredReads ends each read at its own deadline. Its calls continue for the other readers.
func (d *dataset) endExpiredReads() {
	queue, now, nextDeadline := &d.fills, d.cache.env.Clock.Now(), noDeadline
	var expired []*tableRead
	d.store.Lock()
	for _, call := range slices.Concat(queue.sent, queue.unsent) {
		if call.firstDeadline <= now {
			expired = call.removeExpiredTasks(now, expired)
		}
		nextDeadline = min(nextDeadline, call.firstDeadline)
	}
	if queue.deadlineTimer.isSet = false; nextDeadline != noDeadline {
		d.scheduleReview(max(nextDeadline, now.Add(reviewInterval)), now)
	}
	d.store.Unlock()
	resumeReads(expired)
}

// resumeReads lets adjacent reads of one connection share a write call.
func resumeReads(reads []*tableRead) {
	for len(reads) > 0 {
		output := reads[0].parent.output
		if output != nil {
			output.Cork()
		}
		for ; len(reads) > 0 && reads[0].parent.output == output; reads = reads[1:] {
			reads[0].resumeRead()
		}
		if output != nil {
			output.Uncork()
		}
	}
}
