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
	maxWarmingFills = 4
	// A read that has only minFillTime left is filled in any case.
	minFillTime = lookup.MaxDuration / 4
	// releaseCount reads leave the queue for each check of the limit. While that holds, they are releaseInterval apart.
	releaseCount    = 16
	releaseInterval = time.Millisecond
)

// warmQueue holds the reads that wait for a fill of their own during a warm-up, by deadline. Their keys are looked
// up again when they leave it, by when many are resident. It is guarded by the store's lock.
type warmQueue struct {
	isOpen bool
	reads  []*tableRead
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

// limitFills runs the warmQueue until ctx has ended and the queue is empty.
func (d *dataset) limitFills(ctx context.Context) {
	queue := &d.warmQueue
	for {
		now, isEnded := d.cache.env.Clock.Now(), ctx.Err() != nil
		var released []*tableRead
		d.store.Lock()
		queue.isOpen = !isEnded || len(queue.reads) > 0
		isOpen := queue.isOpen
		if len(queue.reads) > 0 && (!d.hasMaxWarmingFills() || queue.reads[0].mustFillNow(now)) {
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
