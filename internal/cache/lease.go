package cache

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/cache/entrytable"
	"github.com/betterfield/freshpath/internal/freshness"
	"github.com/betterfield/freshpath/internal/lookup"
	"github.com/betterfield/freshpath/internal/routing"
)

const (
	maxCallKeys = 128
	// Fills beyond maxFillCalls in flight queue up and share calls. The other kinds can wait for a floor
	// or a slow link, which must not delay the next call.
	maxFillCalls  = 32
	maxOtherCalls = 512
	// A queue refuses new keys while it holds maxQueuedCalls, or its oldest call has waited maxQueueDelay.
	maxQueuedCalls = 512
	maxQueueDelay  = 250 * time.Millisecond

	overloadCause = "overloaded: too many fetches are waiting"
)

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
}

// lease is one fetch of one key. Concurrent reads of the key share it.
type lease struct {
	key   []byte
	hash  uint64
	floor freshness.CommitIndex
	// call is nil if the result needed none.
	call *fetchCall
	// lastChange is the key's last change on the stream during a fetchFill. Its Generation is zero without one.
	lastChange entrytable.Entry

	// The result is a failure, or an entry with its coverage, whose generation is zero if the stream
	// does not cover the entry.
	failure  string
	entry    entrytable.Entry
	coverage coverage
}

// fetchQueue holds the leases of one dataset and kind. It is guarded by store.mutex.
type fetchQueue struct {
	leases      map[uint64]*lease
	queuedCalls []*fetchCall
	workerCount int
}

// leaseRequest asks for a lease on behalf of task.
type leaseRequest struct {
	task    *keyTask
	dataset *dataset
	floor   freshness.CommitIndex
	options fetchOptions
	// counters, if set, count a new lease as an escalation.
	counters *pathCounters
}

// acquireLeases gives each task a new or shared lease, or marks it overloaded.
func (s *store) acquireLeases(requests []leaseRequest) {
	if len(requests) == 0 {
		return
	}
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for i := range requests {
		requests[i].dataset.acquireLease(&requests[i], now)
	}
}

func (d *dataset) acquireLease(request *leaseRequest, now time.Time) {
	task, queue := request.task, &d.queues[request.options.kind]
	shared := queue.leases[task.hash]
	if task.isJoined = shared != nil && !task.needsOwnLease && string(shared.key) == string(task.item.Key); task.isJoined {
		task.lease = shared
		return
	}
	pending := &lease{key: slices.Clone(task.item.Key), hash: task.hash, floor: request.floor}
	task.lease, task.needsOwnLease = pending, false
	if request.options.kind == fetchFill && d.fillFromWindow(pending) {
		return
	}
	if pending.call = d.findQueuedCall(queue, request.options, now); pending.call == nil {
		pending.failure, task.isOverloaded = overloadCause, true
		return
	}
	pending.call.leases = append(pending.call.leases, pending)
	if shared == nil {
		queue.leases[task.hash] = pending
	}
	if request.counters != nil {
		request.counters.add(0, counterEscalations, 1)
	}
}

// findQueuedCall returns a call that has room for a key and will be sent, or nil under overload.
func (d *dataset) findQueuedCall(queue *fetchQueue, options fetchOptions, now time.Time) *fetchCall {
	if len(queue.queuedCalls) > 0 && (len(queue.queuedCalls) >= maxQueuedCalls || now.Sub(queue.queuedCalls[0].queuedAt) > maxQueueDelay) {
		return nil
	}
	for _, call := range slices.Backward(queue.queuedCalls) {
		if call.fetchOptions == options && len(call.leases) < maxCallKeys {
			return call
		}
	}
	if queue.workerCount < maxFillCalls || options.kind != fetchFill && queue.workerCount < maxOtherCalls {
		if !d.cache.startGoroutine(func() { d.sendCalls(queue) }) {
			return nil
		}
		queue.workerCount++
	}
	call := &fetchCall{fetchOptions: options, queuedAt: now, done: make(chan struct{})}
	queue.queuedCalls = append(queue.queuedCalls, call)
	return call
}

// sendCalls sends queued calls, one at a time, until none is left.
func (d *dataset) sendCalls(queue *fetchQueue) {
	for call := d.takeCall(queue); call != nil; call = d.takeCall(queue) {
		batch := lookup.Batch{Items: make([]lookup.Item, len(call.leases)), Budget: call.budget}
		for i, pending := range call.leases {
			batch.Items[i].Key, batch.Items[i].Floor = pending.key, pending.floor
		}
		d.fetchItems(call, &batch)
		d.completeCall(queue, call, &batch)
	}
}

func (d *dataset) takeCall(queue *fetchQueue) *fetchCall {
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	if len(queue.queuedCalls) == 0 {
		queue.workerCount--
		return nil
	}
	call := queue.queuedCalls[0]
	queue.queuedCalls = slices.Delete(queue.queuedCalls, 0, 1)
	return call
}

// completeCall installs the answers. A failure leaves the key's entry as it is.
func (d *dataset) completeCall(queue *fetchQueue, call *fetchCall, batch *lookup.Batch) {
	defer close(call.done)
	d.cache.metrics.fetchedKeys[call.kind].Add(float64(len(call.leases)))
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	for i, pending := range call.leases {
		if queue.leases[pending.hash] == pending {
			delete(queue.leases, pending.hash)
		}
		if answer := &batch.Items[i].Answer; answer.State == lookup.StateAnswered {
			d.installAnswer(pending, answer, call.kind)
		} else if pending.failure = answer.Reason; pending.failure == "" {
			pending.failure = "the upstream gave no answer"
		}
	}
}
