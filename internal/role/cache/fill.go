package cache

import (
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/store/entrytable"
	"github.com/betterfield/freshpath/internal/transport/routing"
)

const (
	maxCallKeys = 128
	// While a fill is in flight, new keys share the next one. It is sent when any fill ends, when it is
	// full, or after maxBatchDelay. So an idle cache adds no delay, and calls grow with the load.
	maxBatchDelay = time.Millisecond
	// At most maxFillCalls fills are in flight, and maxQueuedKeys wait for them.
	maxFillCalls  = 128
	maxQueuedKeys = 512 * maxCallKeys

	hedgeDelay  = 10 * time.Millisecond
	fillTimeout = 800 * time.Millisecond
	// maxUpstreamReplies is how many replicas or view builders may answer one call insufficiently.
	maxUpstreamReplies = 3

	// maxProtectionAge is the age of the stream up to which admitsEntries protects the expired entries.
	maxProtectionAge = 5 * time.Minute
)

var fillBatches = sync.Pool{New: func() any { return new(lookup.Batch) }}

// fillQueue holds the leases of one dataset. It is guarded by store.mutex.
type fillQueue struct {
	leaseIndex
	// unsent holds the leases that wait for a call, the oldest first.
	unsent []*keyTask
	// Each worker has one call in flight.
	workerCount      int
	isWorkerStarting bool
	batchTimer       *time.Timer
	hasTimer         bool
}

// startFills gives the keys of t that lack a value a lease, or joins them to another read's. It reports false
// if the queue is full. The caller holds store.mutex.
func (d *dataset) startFills(t *tableRead) bool {
	queue := &d.fills
	if len(queue.unsent) >= maxQueuedKeys {
		t.cause = failure{lookup.CodeOverloaded, "overloaded: too many fills are waiting"}
		return false
	}
	for i := 0; i < len(t.tasks) && t.openFillCount < maxFillKeys; i++ {
		task := &t.tasks[i]
		if !task.needsFill() {
			continue
		}
		// A floor makes the upstream hold the whole call, so only an answer from before the window causes one.
		task.fillLease = (fillLease{deadline: t.parent.deadline})
		if task.item.State == lookup.StateAnswered {
			task.floor, task.isExhausted = d.window.from, true
		}
		t.openFillCount++
		if queue.acquireLease(task) {
			queue.unsent = append(queue.unsent, task)
		}
	}
	d.dispatchCalls(queue.workerCount == 0)
	return true
}

// dispatchCalls starts a worker for a full call, or for a partial one if isDue. The worker takes its leases only
// once it runs, so the reads that arrived together share its call. The caller holds store.mutex.
func (d *dataset) dispatchCalls(isDue bool) {
	queue := &d.fills
	if len(queue.unsent) == 0 || queue.isWorkerStarting {
		return
	}
	if queue.workerCount < maxFillCalls && (isDue || len(queue.unsent) >= maxCallKeys) {
		queue.workerCount, queue.isWorkerStarting = queue.workerCount+1, true
		d.cache.startWork(d.sendCalls)
		return
	}
	if queue.hasTimer {
		return
	}
	queue.hasTimer = true
	if queue.batchTimer != nil {
		queue.batchTimer.Reset(maxBatchDelay)
		return
	}
	queue.batchTimer = time.AfterFunc(maxBatchDelay, func() {
		d.store.mutex.Lock()
		defer d.store.mutex.Unlock()
		queue.hasTimer = false
		d.dispatchCalls(true)
	})
}

// takeLeases returns the next call of a worker, which must end if that is empty.
func (q *fillQueue) takeLeases(leases []*keyTask) []*keyTask {
	if len(q.unsent) == 0 {
		q.workerCount--
	}
	leases = append(leases, q.unsent[:min(len(q.unsent), maxCallKeys)]...)
	if q.unsent = slices.Delete(q.unsent, 0, len(leases)); len(q.unsent) == 0 && q.hasTimer {
		q.hasTimer = !q.batchTimer.Stop()
	}
	return leases
}

// sendCalls fetches the unsent leases, one call at a time, and completes their reads.
func (d *dataset) sendCalls() {
	d.store.mutex.Lock()
	leases := d.fills.takeLeases(nil)
	d.fills.isWorkerStarting = false
	d.dispatchCalls(true)
	d.store.mutex.Unlock()
	batch := fillBatches.Get().(*lookup.Batch)
	defer fillBatches.Put(batch)
	var resumed []*tableRead
	for len(leases) > 0 {
		// Answers alias the reply, so only the items are reused.
		*batch = lookup.Batch{Items: batch.Items[:0], Definition: d.request.Definition}
		d.fetchLeases(leases, batch)
		resumed = d.completeLeases(leases, batch, resumed[:0])
		clear(batch.Items)
		for _, t := range resumed {
			t.resume()
		}
		d.store.mutex.Lock()
		leases = d.fills.takeLeases(leases[:0])
		d.store.mutex.Unlock()
	}
}

// fetchLeases gives batch an answered or refused item for each lease. It asks nobody if no reader still waits.
func (d *dataset) fetchLeases(leases []*keyTask, batch *lookup.Batch) {
	c := d.cache
	now := c.env.Clock.Now()
	d.store.mutex.Lock()
	windowStart := d.window.from
	for _, lease := range leases {
		batch.AddKey(lease.item.Key, lease.floor)
		batch.Timeout = max(batch.Timeout, min(lease.deadline.Sub(now), fillTimeout))
	}
	for i := 0; i < len(leases) && batch.Timeout < fillTimeout; i++ {
		leases[i].endsAtDeadline = true
	}
	d.store.mutex.Unlock()
	if batch.Timeout == 0 {
		batch.RefusePending("the read's deadline passed before its fill was sent")
		return
	}
	c.metrics.countFetch(fetchFill, len(leases))
	c.pool.Read(c.ctx, batch, listItemIndexes(batch), &routing.ReadOptions{
		Peers: d.upstreams.Load().peers, HedgeDelay: hedgeDelay, Timeout: batch.Timeout, MaxReplies: maxUpstreamReplies,
		IsFinal: func(item *lookup.Item) bool {
			return item.AsOf >= windowStart || item.Moment.ComputeAge(now) <= d.getBudget()
		},
	})
}

// completeLeases stores the answers, passes them to their tasks, and appends the reads that wait for no other fill.
// A failure leaves the key's entry as it is.
func (d *dataset) completeLeases(leases []*keyTask, batch *lookup.Batch, resumed []*tableRead) []*tableRead {
	admitsEntries := d.admitsEntries(d.cache.env.Clock.Now())
	var hashes [maxCallKeys]uint64
	for i, lease := range leases {
		hashes[i] = lease.hash
	}
	d.store.mutex.Lock()
	defer d.store.mutex.Unlock()
	for i, lease := range leases {
		if i%entrytable.PrefetchCount == 0 {
			d.store.table.Prefetch(hashes[i:len(leases)])
		}
		d.fills.removeLease(lease)
		answer := &batch.Items[i].Answer
		if answer.Code == lookup.CodeDeadlineExceeded {
			// That deadline was the fill's, and the read may have time left.
			answer.Code = lookup.CodeUnavailable
		}
		entry, isCovered := d.coverAnswer(lease, answer)
		// The stream brings a later version into the window soon, and until then other reads would have to wait for it.
		if isCovered && admitsEntries && entry.ValidFrom <= d.window.through {
			d.storeEntry(lease.hash, lease.item.Key, entrytable.Entry{Value: entry.Value, ValidFrom: entry.ValidFrom, Found: entry.Found})
		}
		for task := lease; task != nil; task = task.nextJoined {
			// The limit of a reply applies to the call, which several reads share, so such a key is asked for again.
			if answer.Code != lookup.CodeTooLarge {
				task.acceptAnswer(answer, &entry, isCovered)
				task.isExhausted = task.isExhausted || answer.State != lookup.StateAnswered
			}
			if task.read.openFillCount--; task.read.openFillCount == 0 {
				resumed = append(resumed, task.read)
			}
		}
	}
	return resumed
}

// admitsEntries is false while the table is full and the stream is past its tightest budget. Only loose paths are
// filled then, and they would evict the entries of the tight paths, which the next watermark renews.
func (d *dataset) admitsEntries(now clock.Time) bool {
	base := d.cache.layout.Load().getBaseDataset()
	age := base.tracker.Load().ComputeAge(now)
	return age <= base.getBudget() || age > maxProtectionAge || d.store.table.GetStatistics().EvictionCount == 0
}
