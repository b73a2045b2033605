package cache

import (
	"context"
	"slices"
	"sort"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// reviewInterval is how soon a waiting read notices its deadline, or that the stream has become too old.
	reviewInterval = 25 * time.Millisecond
	// While reads wait for a stream that has stalled for quorumProbeDelay, the source's quorum is probed. The result
	// is known when the stall has lasted cutOffDelay (journal/unreachable-floors.md).
	quorumProbeDelay = 75 * time.Millisecond
	cutOffDelay      = 450 * time.Millisecond
)

const reasonCutOff = "the stream has stalled, and no quorum of the source is reachable"

// isCutOff tells a partition or an outage from an election, which a read above the stream's position waits for.
func (d *dataset) isCutOff(now clock.Time) bool {
	return d.follower.Load().MeasureStall(now) >= cutOffDelay && d.cache.source.LacksQuorum()
}

// awaitsCutOffStream reports whether a read still waits although isCutOff. A delay looks the same until its end, so
// only the replies behind the read, or a stall that has outlasted a whole read, are a reason to refuse it early.
func (d *dataset) awaitsCutOffStream(blocksReplies bool, now clock.Time) bool {
	return !blocksReplies && d.follower.Load().MeasureStall(now) < lookup.MaxDuration
}

// reviewCutOffReads follows the arrival of a request behind a pending read.
func (l *layout) reviewCutOffReads() {
	for _, d := range l.datasets {
		if d.isCutOff(d.cache.env.Clock.Now()) {
			d.advanceWaitingReads(freshness.MaxCommitIndex)
		}
	}
}

// probeIfStalled must be called every reviewInterval while a read waits for a position.
func (d *dataset) probeIfStalled() {
	if d.follower.Load().MeasureStall(d.cache.env.Clock.Now()) >= quorumProbeDelay {
		d.cache.source.ProbeQuorum()
	}
}

// cancelOnCutOff returns the context of an escalation for a floor, which can wait at a member that is cut off too.
func (d *dataset) cancelOnCutOff(ctx context.Context) (_ context.Context, release func()) {
	ctx, cancel := context.WithCancel(ctx)
	review := time.AfterFunc(reviewInterval, func() {
		defer cancel()
		for isOpen := true; isOpen && !d.isCutOff(d.cache.env.Clock.Now()); isOpen = watch.Sleep(ctx, reviewInterval) {
			d.probeIfStalled()
		}
	})
	return ctx, func() {
		review.Stop()
		cancel()
	}
}

// floorQueue holds the reads that wait for the stream, in the order of their required indexes. Their deadlines
// bound it in time, and the front ends' limits on pending reads in size. It is guarded by the store's lock.
type floorQueue struct {
	reads []*tableRead
	// added is signaled when the queue stops being empty.
	added chan struct{}
}

func (q *floorQueue) addRead(t *tableRead) {
	if q.reads = slices.Insert(q.reads, q.countThrough(t.requiredIndex), t); len(q.reads) == 1 {
		watch.SendSignal(q.added)
	}
}

func (q *floorQueue) countThrough(position freshness.CommitIndex) int {
	return sort.Search(len(q.reads), func(i int) bool { return q.reads[i].requiredIndex > position })
}

// serveFloorQueue advances each waiting read when the stream reaches its index, and all of them every
// reviewInterval. No read joins the queue after the dataset has ended.
func (d *dataset) serveFloorQueue() {
	defer d.advanceWaitingReads(freshness.MaxCommitIndex)
	var reviewDue <-chan time.Time
	for d.ctx.Err() == nil {
		progress, changed := d.rows.Tracker.Watch()
		if d.advanceWaitingReads(progress.Position) == 0 {
			changed, reviewDue = nil, nil
		} else if reviewDue == nil {
			reviewDue = time.After(reviewInterval)
		}
		select {
		case <-d.floors.added:
		case <-changed:
		case <-reviewDue:
			reviewDue = nil
			d.probeIfStalled()
			d.advanceWaitingReads(freshness.MaxCommitIndex)
		case <-d.ctx.Done():
		}
	}
}

// advanceWaitingReads removes the reads whose index is at most position, and returns how many others remain.
func (d *dataset) advanceWaitingReads(position freshness.CommitIndex) (remainingCount int) {
	d.store.Lock()
	due := slices.Clone(d.floors.reads[:d.floors.countThrough(position)])
	d.floors.reads = slices.Delete(d.floors.reads, 0, len(due))
	remainingCount = len(d.floors.reads)
	d.store.Unlock()
	for _, t := range due {
		t.advanceRead()
	}
	return remainingCount
}
