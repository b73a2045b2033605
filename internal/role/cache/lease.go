package cache

import (
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/store/entrytable"
	"github.com/betterfield/freshpath/internal/transport/routing"
)

const (
	maxCallKeys = 128
	// While a fill is in flight, new keys share the next one. It is sent when any fill ends, when it is
	// full, or after maxBatchDelay. So an idle cache adds no delay, and calls grow with the load. The other
	// kinds are sent at once, so that one read's floor or token does not delay another read's refusal.
	maxBatchDelay = time.Millisecond
	// At most maxFillCalls fills are in flight. The other kinds can wait for a floor or a slow link.
	maxFillCalls  = 128
	maxOtherCalls = 512
	// With every worker busy, a queue refuses new keys while it holds maxQueuedCalls or its oldest call
	// has waited maxQueueDelay. It drops a call that has waited maxCallDelay.
	maxCallDelay   = time.Second
	maxQueuedCalls = 512
	maxQueueDelay  = 250 * time.Millisecond

	overloadCause = "overloaded: too many fetches are waiting"
)

var fetchBatches = sync.Pool{New: func() any { return new(lookup.Batch) }}

// fetchKind says whom a fetch asks.
type fetchKind uint8

const (
	// fetchFill asks the best replica or view builder for any answer.
	fetchFill fetchKind = iota
	// fetchRefill asks several of them for an answer that meets a floor and an age.
	fetchRefill
	// fetchInputs computes a view row from its inputs on a replica.
	fetchInputs
	// fetchFromOwner asks the cache of the group that owns the key's slot, which escalates for all.
	fetchFromOwner
	fetchFromSource
	fetchKindCount
)

var fetchKindLabels = [fetchKindCount]string{"fill", "refill", "inputs", "owner", "source"}

// fetchOptions are what the keys of one call have in common.
type fetchOptions struct {
	kind fetchKind
	// budget is the lookup.Batch.Budget of the call. maxAge is the age at which no other upstream is asked.
	budget, maxAge time.Duration
	owner          *routing.Peer
}

// fetchCall is a batch of leases that one call upstream answers.
type fetchCall struct {
	fetchOptions
	leases      []*lease
	queuedAt    time.Time
	hasTimedOut bool
	// done is closed when every lease has its result.
	done chan struct{}
	// listeners are signaled after that. They are added under store.mutex.
	listeners []chan struct{}
}

func (c *fetchCall) announceEnd() {
	close(c.done)
	for _, listener := range c.listeners {
		select {
		case listener <- struct{}{}:
		default:
		}
	}
}

func (c *fetchCall) hasEnded() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// lease is one fetch of one key. Concurrent reads of the key share it.
type lease struct {
	key   []byte
	hash  uint64
	floor freshness.CommitIndex
	// isForFloor says that only a session's floor made the fetch necessary.
	isForFloor bool
	// isIndexed and next belong to the leaseIndex.
	isIndexed bool
	next      *lease
	// call is nil if the result needed none.
	call *fetchCall
	// lastChange is the key's last change on the stream during a fetchFill. It is nil without one.
	lastChange *entrytable.Entry

	// The result is a failure, or an entry with its coverage, whose generation is zero if the stream
	// does not cover the entry.
	failure  string
	entry    entrytable.Entry
	coverage coverage
}

// fetchQueue holds the leases of one dataset and kind. It is guarded by store.mutex.
type fetchQueue struct {
	leaseIndex
	queuedCalls []*fetchCall
	// Each worker has one call in flight.
	workerCount, maxWorkerCount int
	// batchTimer runs dispatchCalls if hasTimer.
	batchTimer *time.Timer
	hasTimer   bool
}

// leaseRequest asks for a lease on behalf of task.
type leaseRequest struct {
	task       *keyTask
	dataset    *dataset
	floor      freshness.CommitIndex
	isForFloor bool
	options    fetchOptions
	// counters, if set, count a new lease as an escalation.
	counters *pathCounters
	// listener, if set, is signaled when the lease's call ends.
	listener chan struct{}
}

// acquireLeases gives each task a new or shared lease, or marks it overloaded.
func (s *store) acquireLeases(requests []leaseRequest) {
	if len(requests) == 0 {
		return
	}
	// Leases outlive the read, so they need memory of their own. It is allocated outside the lock.
	leases, keyBytes := make([]lease, len(requests)), 0
	for i := range requests {
		keyBytes += len(requests[i].task.item.Key)
	}
	keys := make([]byte, 0, keyBytes)
	for i := range requests {
		request, start := &requests[i], len(keys)
		keys = append(keys, request.task.item.Key...)
		leases[i] = lease{key: keys[start:len(keys):len(keys)], hash: request.task.hash, floor: request.floor, isForFloor: request.isForFloor}
	}
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range requests {
		request := &requests[i]
		queue := &request.dataset.queues[request.options.kind]
		request.dataset.acquireLease(queue, request, &leases[i], now)
		if call := request.task.lease.call; request.listener != nil && call != nil && !slices.Contains(call.listeners, request.listener) {
			call.listeners = append(call.listeners, request.listener)
		}
		if i == len(requests)-1 || requests[i+1].dataset != request.dataset || requests[i+1].options.kind != request.options.kind {
			request.dataset.dispatchCalls(queue, now)
		}
	}
}

func (d *dataset) acquireLease(queue *fetchQueue, request *leaseRequest, pending *lease, now time.Time) {
	task := request.task
	shared := queue.findLease(task.hash, pending.key)
	if task.isJoined = shared != nil && !task.needsOwnLease; task.isJoined {
		task.lease = shared
		return
	}
	task.lease, task.needsOwnLease = pending, false
	if request.options.kind == fetchFill && d.fillFromWindow(pending) {
		return
	}
	if pending.call = queue.findQueuedCall(request.options, now); pending.call == nil {
		pending.failure = overloadCause
		return
	}
	pending.call.leases = append(pending.call.leases, pending)
	if shared == nil {
		queue.addLease(pending)
	}
	if request.counters != nil {
		request.counters.add(0, counterEscalations, 1)
	}
}

// findQueuedCall returns a call that has room for a key, or nil under overload.
func (q *fetchQueue) findQueuedCall(options fetchOptions, now time.Time) *fetchCall {
	if q.workerCount == q.maxWorkerCount && len(q.queuedCalls) > 0 &&
		(len(q.queuedCalls) >= maxQueuedCalls || now.Sub(q.queuedCalls[0].queuedAt) > maxQueueDelay) {
		return nil
	}
	for _, call := range slices.Backward(q.queuedCalls) {
		if call.fetchOptions == options && len(call.leases) < maxCallKeys {
			return call
		}
	}
	call := &fetchCall{fetchOptions: options, leases: make([]*lease, 0, 16), queuedAt: now, done: make(chan struct{})}
	q.queuedCalls = append(q.queuedCalls, call)
	return call
}

// dispatchCalls starts a worker for each queued call that should not wait for one. The caller holds store.mutex.
func (d *dataset) dispatchCalls(queue *fetchQueue, now time.Time) {
	for len(queue.queuedCalls) > 0 && queue.workerCount < queue.maxWorkerCount {
		call := queue.queuedCalls[0]
		if delay := maxBatchDelay - now.Sub(call.queuedAt); call.kind == fetchFill && delay > 0 && queue.workerCount > 0 && len(call.leases) < maxCallKeys {
			d.startBatchTimer(queue, delay)
			return
		}
		queue.queuedCalls = slices.Delete(queue.queuedCalls, 0, 1)
		if d.cache.startGoroutine(func() { d.sendCalls(queue, call) }) {
			queue.workerCount++
		} else {
			queue.failCall(call, "the cache is stopping")
		}
	}
}

func (d *dataset) startBatchTimer(queue *fetchQueue, delay time.Duration) {
	switch {
	case queue.hasTimer:
	case queue.batchTimer != nil:
		queue.batchTimer.Reset(delay)
	default:
		queue.batchTimer = time.AfterFunc(delay, func() {
			d.store.mutex.Lock()
			defer d.store.mutex.Unlock()
			queue.hasTimer = false
			d.dispatchCalls(queue, time.Now())
		})
	}
	queue.hasTimer = true
}

// sendCalls sends call, and then the queued calls, one at a time, until none is left.
func (d *dataset) sendCalls(queue *fetchQueue, call *fetchCall) {
	batch := fetchBatches.Get().(*lookup.Batch)
	defer fetchBatches.Put(batch)
	for call != nil {
		// Results alias the values, so only the items are reused.
		*batch = lookup.Batch{Items: batch.Items[:0], Budget: call.budget}
		for _, pending := range call.leases {
			batch.AddKey(pending.key, pending.floor)
		}
		d.fetchItems(call, batch)
		d.cache.metrics.fetchedKeys[call.kind].Add(float64(len(call.leases)))
		d.cache.metrics.fetchCalls[call.kind].Inc()

		d.store.mutex.Lock()
		completed := call
		d.completeCall(queue, completed, batch)
		call = queue.takeCall()
		d.store.mutex.Unlock()
		completed.announceEnd()
		clear(batch.Items)
	}
}

// takeCall returns a worker's next call, or nil when the worker must end.
func (q *fetchQueue) takeCall() *fetchCall {
	for len(q.queuedCalls) > 0 {
		call := q.queuedCalls[0]
		if q.queuedCalls = slices.Delete(q.queuedCalls, 0, 1); time.Since(call.queuedAt) <= maxCallDelay {
			return call
		}
		q.failCall(call, overloadCause)
	}
	q.workerCount--
	return nil
}

func (q *fetchQueue) failCall(call *fetchCall, cause string) {
	for _, pending := range call.leases {
		q.removeLease(pending)
		pending.failure = cause
	}
	call.announceEnd()
}

// completeCall installs the answers. A failure leaves the key's entry as it is. The caller holds store.mutex.
func (d *dataset) completeCall(queue *fetchQueue, call *fetchCall, batch *lookup.Batch) {
	var hashes [entrytable.PrefetchCount]uint64
	for i, pending := range call.leases {
		if i%len(hashes) == 0 {
			next := call.leases[i:min(i+len(hashes), len(call.leases))]
			for position := range next {
				hashes[position] = next[position].hash
			}
			d.store.table.Locate(hashes[:len(next)])
		}
		queue.removeLease(pending)
		if answer := &batch.Items[i].Answer; answer.State == lookup.StateAnswered {
			d.installAnswer(pending, answer, call.kind)
		} else if pending.failure = answer.Reason; pending.failure == "" {
			pending.failure = "the upstream gave no answer"
		}
	}
}
