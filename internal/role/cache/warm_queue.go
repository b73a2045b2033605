package cache

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// A dataset that warms up has at most maxWarmingFills fills for reads while its replicas are busy. A row costs a
	// replica several times as much in those as in a partition, so without a limit they would keep the warm-up from ending.
	maxWarmingFills = 1
	// A fill that takes at most maxIdleReplicaDelay longer than a round trip raises that limit by one.
	maxIdleReplicaDelay = 5 * time.Millisecond
	// A read that has only minFillTime left is filled in any case.
	minFillTime = lookup.MaxDuration / 4
	// releaseCount reads leave the queue for each check of the limit. While that holds, they are releaseInterval apart.
	releaseCount    = 16
	releaseInterval = time.Millisecond
)

// postponedRead is an element of a warmQueue. It outlives its read, which is pooled.
type postponedRead struct {
	// read is nil once it has left the queue.
	read     *tableRead
	deadline clock.Time
	// prefix is that of the partition that the read waits for, or "" for a key without one.
	prefix string
}

// warmQueue holds the reads that wait for a fill of their own during a warm-up. Their keys are looked up again when
// they leave it, by when many are resident. No operation scans it. It is guarded by the store's lock.
type warmQueue struct {
	isOpen bool
	// extraFillCount is added to maxWarmingFills.
	extraFillCount int32
	// reads are ordered by deadline. The first of them, and of each list of readsByPrefix, has not left.
	reads         []*postponedRead
	readsByPrefix map[string][]*postponedRead
}

func trimReleasedReads(reads []*postponedRead) []*postponedRead {
	for len(reads) > 0 && reads[0].read == nil {
		reads = reads[1:]
	}
	return reads
}

func (q *warmQueue) removeRead(postponed *postponedRead) (removed *tableRead) {
	removed, postponed.read = postponed.read, nil
	q.reads = trimReleasedReads(q.reads)
	if waiting := trimReleasedReads(q.readsByPrefix[postponed.prefix]); len(waiting) > 0 {
		q.readsByPrefix[postponed.prefix] = waiting
	} else {
		delete(q.readsByPrefix, postponed.prefix)
	}
	return removed
}

// measureDelay returns how long the first read has waited, or zero.
func (q *warmQueue) measureDelay(now clock.Time) time.Duration {
	if len(q.reads) == 0 {
		return 0
	}
	return now.Sub(q.reads[0].read.parent.startedAt)
}

func (d *dataset) hasMaxWarmingFills() bool {
	return d.fills.sentCount.Load()+d.fills.unsentCount.Load() >= maxWarmingFills+d.warmQueue.extraFillCount
}

// adjustLimit takes the result of fillCall.measureDelay.
func (q *warmQueue) adjustLimit(fillDelay time.Duration) {
	if fillDelay > maxIdleReplicaDelay {
		q.extraFillCount /= 2
	} else if len(q.reads) > 0 {
		q.extraFillCount++
	}
}

func mustFillNow(deadline, now clock.Time) bool { return deadline.Sub(now) <= minFillTime }

// postponeFill reports whether t has joined the warmQueue. The caller holds the store's lock.
func (d *dataset) postponeFill(t *tableRead) bool {
	queue, deadline := &d.warmQueue, t.parent.deadline
	if !queue.isOpen || t.wasPostponed || mustFillNow(deadline, t.now) || len(queue.reads) == 0 && !d.hasMaxWarmingFills() {
		return false
	}
	// The front ends' limits on pending reads bound the queue.
	postponed := &postponedRead{read: t, deadline: deadline}
	position := sort.Search(len(queue.reads), func(i int) bool { return queue.reads[i].deadline > deadline })
	t.wasPostponed, queue.reads = true, slices.Insert(queue.reads, position, postponed)
	d.indexByPartition(postponed)
	return true
}

// indexByPartition adds postponed to the list of the first partition that it lacks, and reports whether there is one.
func (d *dataset) indexByPartition(postponed *postponedRead) (mayNeedFill bool) {
	for _, task := range postponed.read.tasks {
		if task.item.State == lookup.StatePending && !d.rows.IsPartitionComplete(task.item.Key) {
			postponed.prefix = string(keyspace.GetPartitionPrefix(task.item.Key))
			d.warmQueue.readsByPrefix[postponed.prefix] = append(d.warmQueue.readsByPrefix[postponed.prefix], postponed)
			return true
		}
	}
	return false
}

// resumeResidentReads follows the load of the partition with prefix, and resumes the postponed reads that need no fill
// any more. Behind the others they would use up their clients' limits on open reads.
func (d *dataset) resumeResidentReads(prefix string) {
	var resident []*tableRead
	d.store.Lock()
	waiting := d.warmQueue.readsByPrefix[prefix]
	delete(d.warmQueue.readsByPrefix, prefix)
	for _, postponed := range waiting {
		if postponed.read != nil && !d.indexByPartition(postponed) {
			resident = append(resident, d.warmQueue.removeRead(postponed))
		}
	}
	d.store.Unlock()
	resumeReads(resident)
}

// takeDueReads removes the reads that the limit on fills admits, those that must be filled now, and all from a queue
// that is closed. The caller holds the store's lock.
func (d *dataset) takeDueReads(now clock.Time) (due []*tableRead) {
	queue, admittedCount := &d.warmQueue, releaseCount
	if d.hasMaxWarmingFills() {
		admittedCount = 0
	}
	for len(queue.reads) > 0 && (len(due) < admittedCount || !queue.isOpen || mustFillNow(queue.reads[0].deadline, now)) {
		due = append(due, queue.removeRead(queue.reads[0]))
	}
	return due
}

// limitFills runs the warmQueue until ctx has ended and the queue is empty, because a whole queue of fills would
// saturate the replicas. At the deadline of ctx, or at the end of the dataset, it resumes the remaining reads at once.
func (d *dataset) limitFills(ctx context.Context) {
	queue, admission := &d.warmQueue, &d.cache.env.Admission
	defer admission.SetWarming(false, 0)
	d.store.Lock()
	*queue = warmQueue{readsByPrefix: map[string][]*postponedRead{}}
	d.store.Unlock()
	deadline, _ := ctx.Deadline()
	for isOpen := true; isOpen; {
		d.store.Lock()
		now := d.cache.env.Clock.Now()
		isOpen = ctx.Err() == nil || len(queue.reads) > 0 && time.Now().Before(deadline) && d.ctx.Err() == nil
		queue.isOpen = isOpen
		due := d.takeDueReads(now)
		admission.SetWarming(true, queue.measureDelay(now))
		d.store.Unlock()
		if resumeReads(due); len(due) < releaseCount && isOpen {
			time.Sleep(releaseInterval)
		}
	}
}
