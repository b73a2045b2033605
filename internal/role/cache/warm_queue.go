package cache

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	// A dataset that warms up has at most maxWarmingFills fills for reads. A row costs a replica several times as
	// much in those as in a partition, so without a limit they would keep the warm-up from ending.
	maxWarmingFills = 1
	// A read that has only minFillTime left is filled in any case.
	minFillTime = lookup.MaxDuration / 4
	// releaseCount reads leave the queue for each check of the limit. While that holds, they are releaseInterval apart.
	releaseCount    = 16
	releaseInterval = time.Millisecond
	// sweepInterval separates two searches of the queue for reads whose partitions have become complete.
	sweepInterval = 10 * time.Millisecond
)

// warmQueue holds the reads that wait for a fill of their own during a warm-up, by deadline. Their keys are looked
// up again when they leave it, by when many are resident. It is guarded by the store's lock.
type warmQueue struct {
	isOpen bool
	reads  []*tableRead
}

// measureDelay returns how long the first read has waited, or zero.
func (q *warmQueue) measureDelay(now clock.Time) time.Duration {
	if len(q.reads) == 0 {
		return 0
	}
	return now.Sub(q.reads[0].parent.startedAt)
}

func (d *dataset) hasMaxWarmingFills() bool {
	return d.fills.sentCount.Load()+d.fills.unsentCount.Load() >= maxWarmingFills
}

func (t *tableRead) mustFillNow(now clock.Time) bool {
	return t.parent.deadline.Sub(now) <= minFillTime
}

// postponeFill reports whether t has joined the warmQueue. The caller holds the store's lock.
func (d *dataset) postponeFill(t *tableRead) bool {
	queue := &d.warmQueue
	if !queue.isOpen || t.wasPostponed || t.mustFillNow(t.now) || len(queue.reads) == 0 && !d.hasMaxWarmingFills() {
		return false
	}
	// The front ends' limits on pending reads bound the queue.
	position := sort.Search(len(queue.reads), func(i int) bool {
		return queue.reads[i].parent.deadline > t.parent.deadline
	})
	t.wasPostponed, queue.reads = true, slices.Insert(queue.reads, position, t)
	return true
}

// takeResidentReads removes the reads that need no fill any more. Behind the others they would use up their clients'
// limits on open reads. The caller holds the store's lock.
func (d *dataset) takeResidentReads() (resident []*tableRead) {
	mayNeedFill := func(task keyTask) bool {
		return task.item.State == lookup.StatePending && !d.rows.IsPartitionComplete(task.item.Key)
	}
	d.warmQueue.reads = slices.DeleteFunc(d.warmQueue.reads, func(t *tableRead) bool {
		if slices.ContainsFunc(t.tasks, mayNeedFill) {
			return false
		}
		resident = append(resident, t)
		return true
	})
	return resident
}

// limitFills runs the warmQueue until ctx has ended and the queue is empty.
func (d *dataset) limitFills(ctx context.Context) {
	queue, admission := &d.warmQueue, &d.cache.env.Admission
	defer admission.SetWarming(false, 0)
	var sweptAt clock.Time
	for {
		now, isEnded := d.cache.env.Clock.Now(), ctx.Err() != nil
		var released []*tableRead
		d.store.Lock()
		queue.isOpen = !isEnded || len(queue.reads) > 0
		isOpen := queue.isOpen
		if now.Sub(sweptAt) >= sweepInterval {
			released, sweptAt = d.takeResidentReads(), now
			admission.SetWarming(true, queue.measureDelay(now))
		} else if len(queue.reads) > 0 && (!d.hasMaxWarmingFills() || queue.reads[0].mustFillNow(now)) {
			count := min(len(queue.reads), releaseCount)
			released, queue.reads = queue.reads[:count], queue.reads[count:]
		}
		d.store.Unlock()
		switch {
		case !isOpen:
			return
		case len(released) > 0:
			resumeReads(released)
		default:
			time.Sleep(releaseInterval)
		}
	}
}
