package cache

import (
	"math"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

const (
	maxCallKeys = 256
	hedgeDelay  = 10 * time.Millisecond
	fillTimeout = 800 * time.Millisecond
	// maxUpstreamReplies is how many replicas or view builders may answer one call insufficiently.
	maxUpstreamReplies = 3
	noDeadline         = clock.Time(math.MaxInt64)
	// A call within these limits is completed in about the time that starting a goroutine on another thread takes.
	maxInlineKeys, maxInlineBytes = 64, 64 << 10
)

// fillCall fetches the keys of up to maxCallKeys leases. It is sent by the goroutine that received the reads, and
// completed by the one that receives its reply (journal/run-to-completion.md).
type fillCall struct {
	dataset *dataset
	// batch has an item for each lease. Its answers belong to the routing.Pool while the call is in flight.
	batch       lookup.Batch
	itemIndexes []int
	options     routing.ReadOptions
	reply       *fillReply
	resumed     []*tableRead

	// These are guarded by the store's lock. The deadlines are those of the readers.
	firstDeadline, lastDeadline, sentAt clock.Time
	// endsAtDeadline says that the call has been sent with a timeout below fillTimeout, so no later read may join.
	endsAtDeadline bool
	leases         [maxCallKeys]fillLease
}

var fillCallPool = sync.Pool{New: func() any { return new(fillCall) }}

func newFillCall(d *dataset, deadline clock.Time) *fillCall {
	call := fillCallPool.Get().(*fillCall)
	call.dataset, call.batch.Definition, call.reply = d, d.request.Definition, newFillReply()
	call.firstDeadline, call.lastDeadline, call.endsAtDeadline, call.batch.IsSharedFill = deadline, deadline, false, true
	return call
}

func (f *fillCall) isFull() bool { return len(f.batch.Items) == maxCallKeys }

func (f *fillCall) addKey(task *keyTask, floor freshness.CommitIndex) *fillLease {
	i := len(f.batch.Items)
	f.batch.AddKey(f.batch.Arena.CopyBytes(task.item.Key), floor)
	f.itemIndexes, f.leases[i] = append(f.itemIndexes, i), fillLease{call: f, itemIndex: i, hash: task.hash}
	return &f.leases[i]
}

// finalizeOptions sets the options of a call that takes no more keys. The caller holds the store's lock.
func (f *fillCall) finalizeOptions() {
	d := f.dataset
	now := d.cache.env.Clock.Now()
	f.options = d.prepareFill(&f.batch, now, min(f.lastDeadline.Sub(now), fillTimeout))
	f.endsAtDeadline, f.sentAt = f.options.Timeout < fillTimeout, now
}

// prepareFill sets the lineage of batch, and returns its options. It requires the store's lock.
func (d *dataset) prepareFill(batch *lookup.Batch, now clock.Time, timeout time.Duration) routing.ReadOptions {
	windowStart, upstreams := d.rows.GetWindowStart(), d.upstreams.Load()
	batch.Lineage = d.rows.EncodeLineage()
	return routing.ReadOptions{
		Peers: upstreams.peers, RemotePeerCount: upstreams.remotePeerCount,
		HedgeDelay: hedgeDelay, Timeout: timeout, MaxReplies: maxUpstreamReplies,
		IsFinal: func(item *lookup.Item) bool {
			return item.AsOf >= windowStart || d.findVerifiedMoment(item.AsOf).ComputeAge(now) <= d.getBudget()
		},
	}
}

// send does not block. It asks nobody if no reader still waits.
func (f *fillCall) send() {
	c := f.dataset.cache
	if f.options.Timeout <= 0 {
		f.batch.RefusePending("the read's deadline passed before its fill was sent")
		c.startWork(f.complete)
		return
	}
	c.metrics.countFetch(fetchFill, len(f.itemIndexes))
	c.pool.StartAsyncRead(c.ctx, &f.batch, f.itemIndexes, &f.options, &f.reply.bytes, func(isInline bool) {
		isLarge := len(f.itemIndexes) > maxInlineKeys || len(f.reply.bytes) > maxInlineBytes
		if isInline && isLarge && f.dataset.fills.sentCount.Load() > 1 {
			// The replies of the other calls must not wait behind this one.
			c.startWork(f.complete)
		} else {
			f.complete()
		}
	})
}

// complete follows the outcome of every item.
func (f *fillCall) complete() {
	d, delay := f.dataset, f.measureDelay()
	if delay > maxFillDelay && d.view == nil {
		d.cache.partitionLoads.lateFillCount.Add(1)
	}
	d.store.Lock()
	d.fills.removeCall(f)
	d.warmQueue.adjustLimit(delay)
	f.completeLeases()
	d.unlockAndSendCalls(true)
	resumeReads(f.resumed)

	// Answers alias the reply, which they would keep alive.
	clear(f.batch.Items)
	f.batch.Reset()
	f.reply.release()
	f.dataset, f.reply, f.itemIndexes, f.resumed = nil, nil, f.itemIndexes[:0], f.resumed[:0]
	fillCallPool.Put(f)
}

// completeLeases stores the answers, passes them to their tasks, and collects the reads that wait for no other fill.
// A failure leaves the key's entry as it is. The caller holds the store's lock.
func (f *fillCall) completeLeases() {
	d, leases := f.dataset, f.leases[:len(f.batch.Items)]
	f.prefetchReads()
	admitsEntries, streamMoment := d.admitsEntries(d.cache.env.Clock.Now()), d.loadProgress().GetNominalMoment()
	var hashes [maxCallKeys]uint64
	valueBytes, isTruncated, isRepeated := 0, false, f.recordOutcome()
	for i := range leases {
		hashes[i] = leases[i].hash
	}
	for i := range leases {
		if i%entrytable.PrefetchCount == 0 {
			d.store.Table.PrefetchInsertions(hashes[i:len(leases)])
		}
		lease, item := &leases[i], &f.batch.Items[i]
		d.fills.removeLease(lease)
		entry, isCovered := d.storeFill(lease.hash, item, admitsEntries, streamMoment)
		switch valueBytes += len(item.Value); {
		case len(item.Value) >= minLargeFillBytes:
			lease.recordLargeValue(len(item.Value))
		case item.Code != lookup.CodeTooLarge || isTruncated:
			// Only the first key past the limit was read.
		case valueBytes <= lookup.MaxSharedFillBytes/2:
			lease.recordLargeValue(unknownValueBytes)
		default:
			lease.recordLargeValue(valueBytes / i)
		}
		isTruncated = isTruncated || item.Code == lookup.CodeTooLarge
		for task := lease.firstTask; task != nil; task = task.nextInLease {
			// The limit of a reply applies to the call, which several reads share, so such a key is asked for again.
			if item.Code != lookup.CodeTooLarge && !isRepeated {
				task.read.retainReply(f.reply)
				task.acceptFill(&item.Answer, &entry, isCovered)
			}
			f.resumed = task.leaveLease(f.resumed)
		}
		lease.firstTask = nil
	}
}

// recordOutcome reports whether the call's keys are to be asked for again: it has timed out while other calls were
// answered. The upstreams are then busy and not down, and an escalation would move a cold cache's load to the source.
func (f *fillCall) recordOutcome() (isRepeated bool) {
	queue, now := &f.dataset.fills, f.dataset.cache.env.Clock.Now()
	if f.batch.Items[0].State == lookup.StateAnswered {
		queue.answeredAt = now
		return false
	}
	return queue.answeredAt > f.sentAt && now.Sub(f.sentAt) >= fillTimeout
}

// limitFill removes from the reply to a fill what does not hold for its readers.
func (d *dataset) limitFill(item *lookup.Item, streamMoment freshness.Moment) {
	if item.Code == lookup.CodeDeadlineExceeded {
		// That deadline was the fill's, and the read may have time left.
		item.Code = lookup.CodeUnavailable
	}
	// Only a subscription can tell that an upstream's clock stood still, or that a watermark is of later settings.
	item.Moment = min(d.cache.env.FilterMoment(item.Moment).GetNominal(), streamMoment).MarkUnverified()
}

// storeFill is coverAnswer for the reply to a fill, and stores its entry if it can. The caller holds the store's lock.
func (d *dataset) storeFill(hash uint64, item *lookup.Item, admitsEntries bool, streamMoment freshness.Moment) (entrytable.Entry, bool) {
	d.limitFill(item, streamMoment)
	entry, isCovered := d.coverAnswer(hash, item)
	if !isCovered {
		d.stampUncoveredFill(&item.Answer)
	}
	// The stream brings a later version into the window soon, and until then other reads would have to wait for it.
	if isCovered && entry.ValidFrom <= d.rows.GetPosition() && admitsEntries {
		d.storeEntry(hash, item.Key, entrytable.Entry{Value: entry.Value, ValidFrom: entry.ValidFrom, Found: entry.Found})
		if d.rows.RecordMiss(item.Key, entry.Value, d.view == nil) {
			watch.SendSignal(d.planSignals)
		}
	}
	return entry, isCovered
}

// stampUncoveredFill discards the upstream's age, which can omit a freeze of its clock. For an outdated table that age
// stays as a label, because a cache that has started since has no other. Before version.Bindings, an upstream may not
// set IsOutdated.
func (d *dataset) stampUncoveredFill(answer *lookup.Answer) {
	mayBeOutdated := answer.IsOutdated ||
		d.cache.layout.Load().config.Postgres != nil && !d.cache.env.Endpoint.ClusterVersion.IsActive(version.Bindings)
	if !mayBeOutdated {
		answer.Moment = freshness.UnknownMoment
	}
	answer.Moment = max(answer.Moment, d.findVerifiedMoment(answer.AsOf))
}

// findVerifiedMoment returns that of the state at index by the stream's own watermarks, or freshness.UnknownMoment.
func (d *dataset) findVerifiedMoment(index freshness.CommitIndex) freshness.Moment {
	return d.cache.env.FilterMoment(d.rows.Tracker.FindWatermark(index).Moment)
}

func (k *keyTask) acceptFill(answer *lookup.Answer, entry *entrytable.Entry, isCovered bool) {
	k.acceptAnswer(answer, entry, isCovered)
	k.isExhausted = k.isExhausted || answer.State != lookup.StateAnswered
}

// prefetchReads overlaps the cache misses of the waiting reads, one level of pointers at a time.
func (f *fillCall) prefetchReads() {
	leases, reads := f.leases[:len(f.batch.Items)], make([]*tableRead, 0, maxCallKeys)
	for i := range leases {
		prefetch.Load(leases[i].firstTask)
		prefetch.Load(f.dataset.fills.getBucket(leases[i].hash))
	}
	for i := range leases {
		if task := leases[i].firstTask; task != nil && (len(reads) == 0 || reads[len(reads)-1] != task.read) {
			reads = append(reads, task.read)
			prefetch.Load(task.read)
		}
	}
	for _, t := range reads {
		prefetch.LoadSlice(t.tasks)
		prefetch.Load(&t.parent.pendingRequest)
	}
	for _, t := range reads {
		prefetch.Load(t.parent.batch)
		prefetch.LoadSlice(t.parent.items)
	}
}

// leaveLease appends the task's read to resumed if that waits for no other fill.
func (k *keyTask) leaveLease(resumed []*tableRead) []*tableRead {
	if k.read.openFillCount--; k.read.openFillCount == 0 {
		return append(resumed, k.read)
	}
	return resumed
}

// removeExpiredTasks appends the reads that it has removed from their last lease. The caller holds the store's lock.
func (f *fillCall) removeExpiredTasks(now clock.Time, expired []*tableRead) []*tableRead {
	f.firstDeadline = noDeadline
	for i := range f.itemIndexes {
		for link := &f.leases[i].firstTask; *link != nil; {
			if task := *link; task.read.parent.deadline <= now {
				*link, expired = task.nextInLease, task.leaveLease(expired)
			} else {
				link, f.firstDeadline = &task.nextInLease, min(f.firstDeadline, task.read.parent.deadline)
			}
		}
	}
	return expired
}
