package cache

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// spareRowCount rows beyond its limit tell whether a page is the last, and replace those that the window deletes.
	spareRowCount = 3
	// maxStatusRetries bounds the fills that follow one whose upstream has another table status than the stream.
	maxStatusRetries = 2
	// A page has up to maxPageStatusRetries, since it cannot wait as a key does. The further ones follow a delay that
	// doubles from minFloorWait.
	maxPageStatusRetries = 5
	// maxPageFills bounds the pages that wait for the upstreams of one dataset.
	maxPageFills = 8192
	// maxLargePartBytes is the most that a part takes: a page, and the row that ends it.
	maxLargePartBytes = lookup.MaxPageBytes + keyspace.MaxValueBytes
)

// fillPage fetches the parts of the page of t, until they and the window fill it. It blocks, and t must not be used
// afterwards.
func (t *tableRead) fillPage() {
	d, task := t.route.dataset, &t.tasks[0]
	if d.pageFillCount.Add(1) <= maxPageFills {
		t.fetchParts(task)
	} else {
		t.cause = failure{lookup.CodeOverloaded, "overloaded: too many fills of pages are waiting"}
	}
	d.pageFillCount.Add(-1)
	t.resumeRead()
}

// fetchParts takes the first minLargeFillBytes on the connections of shared fills.
func (t *tableRead) fetchParts(task *keyTask) {
	d, selected := t.route.dataset, t.parent.batch.Range
	d.store.Lock()
	floor := task.takeFillFloor()
	d.store.Unlock()
	selected.Limit, selected.MaxBytes, t.pageParts = selected.Limit+spareRowCount, minLargeFillBytes, nil
	for fetchedBytes, retryCount, outcome := 0, 0, partsShort; outcome == partsShort; {
		part := t.fetchPart(task.item.Key, selected, floor)
		if part.Code == lookup.CodeTooLarge && selected.MaxBytes == minLargeFillBytes {
			selected.MaxBytes = lookup.MaxPageBytes
			continue
		}
		if part.Code == lookup.CodeTableUnavailable && !t.isOutdated() && retryCount < maxPageStatusRetries {
			// Any DDL outdates a table for a moment. The upstream may be in one that the stream has left or not reached.
			if retryCount >= maxStatusRetries {
				watch.Sleep(d.ctx, min(minFloorWait<<(retryCount-maxStatusRetries), t.parent.computeTimeout()/2))
			}
			t.waitForPosition(d.loadProgress().Position + freshness.CommitIndex(retryCount))
			floor, retryCount = d.loadProgress().Position, retryCount+1
			continue
		}
		if len(t.pageParts) > 0 && part.State == lookup.StateAnswered {
			t.waitForPosition(max(part.ValidFrom, t.firstPart.ValidFrom))
		}
		fetchedBytes += len(part.Value)
		d.rows.LockForPatch(task.item.Key, part.ValidThrough)
		t.load(t.parent.layout, t.route, t.parent.batch, t.parent.cache.env.Clock.Now())
		if outcome = t.acceptPart(task, part, t.mayFetchMore(len(part.Value))); outcome == partsShort {
			t.mergeParts(task.item.Key)
		}
		// Only an answer from before the window is worth another fill, which then has a floor.
		task.isExhausted = task.isExhausted || outcome == partsUncovered && task.item.State != lookup.StateAnswered
		if outcome == partsComplete && d.admitsEntries(t.now) && d.rows.RecordPageMiss(task.item.Key, fetchedBytes) {
			watch.SendSignal(d.planSignals)
			watch.SendSignal(t.parent.layout.getBaseDataset().planSignals)
		}
		d.store.Unlock()
		if outcome == partsShort {
			selected = selectNextPart(part, t.pageParts[len(t.pageParts)-1].findLastSuffix())
		}
	}
}

// mayFetchMore reports whether a part may follow one of partBytes. It leaves half of the read's time to an escalation.
func (t *tableRead) mayFetchMore(partBytes int) bool {
	for i := range t.pageParts {
		partBytes += len(t.pageParts[i].Value)
	}
	endsAt := t.parent.deadline
	if t.mayEscalate(true) {
		endsAt = endsAt.Add(-endsAt.Sub(t.parent.startedAt) / 2)
	}
	return partBytes < keyspace.MaxReadBytes && t.now < endsAt
}

// selectNextPart returns the range after the suffix last. Its limits exceed part's, so that many deletes need few fills.
func selectNextPart(part pagePart, last []byte) lookup.Range {
	next := part.selected
	next.Start, next.HasStart, next.Limit = string(last), true, min(2*next.Limit, keyspace.MaxBatchKeys)
	if len(part.Value) >= next.MaxBytes {
		next.MaxBytes = lookup.MaxPageBytes
	}
	return next
}

// waitForPosition lets the window join parts that were read at different indexes.
func (t *tableRead) waitForPosition(index freshness.CommitIndex) {
	d := t.route.dataset
	ctx, cancel := context.WithTimeout(d.ctx, min(minFloorWait, t.parent.computeTimeout()))
	defer cancel()
	d.rows.Tracker.RequestPosition(index)
	d.rows.Tracker.WaitForPosition(ctx, index)
}

func (t *tableRead) fetchPart(prefix []byte, selected lookup.Range, floor freshness.CommitIndex) pagePart {
	batch, expectedBytes := &lookup.Batch{RequestHeader: lookup.RequestHeader{Range: selected}}, 0
	if batch.AddKey(prefix, floor); selected.MaxBytes != minLargeFillBytes {
		expectedBytes = maxLargePartBytes
	}
	t.fetchBatch(batch, expectedBytes)
	return pagePart{selected: selected, isFill: true, Answer: batch.Items[0].Answer}
}

// fetchBatch is a fill of t alone. From minLargeFillBytes of expectedBytes it uses the connections of large fills.
func (t *tableRead) fetchBatch(batch *lookup.Batch, expectedBytes int) {
	p, c, d := t.parent, t.parent.cache, t.route.dataset
	batch.Definition, batch.IsSharedFill = d.request.Definition, expectedBytes < minLargeFillBytes
	pool, transferTime := c.pool, time.Duration(0)
	if !batch.IsSharedFill {
		ctx, cancel := context.WithTimeout(c.ctx, min(maxLargeFillWait, p.computeTimeout()))
		defer cancel()
		if c.largeFills.expectedBytes.Acquire(ctx, int64(expectedBytes)) != nil {
			for i := range batch.Items {
				batch.Items[i].RefuseWithCode(largeFillOverload.code, largeFillOverload.reason)
			}
			return
		}
		defer c.largeFills.expectedBytes.Release(int64(expectedBytes))
		pool, transferTime = c.largeFills.pool, time.Duration(expectedBytes)*time.Second/slowLinkBytesPerSecond
	}
	d.store.Lock()
	options := d.prepareFill(batch, c.env.Clock.Now(), min(p.computeTimeout(), fillTimeout+transferTime))
	d.store.Unlock()
	if !batch.IsSharedFill {
		options.Peers, options.HedgeDelay = c.largeFills.convertPeers(options.Peers), fillTimeout/4+transferTime/2
	}
	c.metrics.countFetch(fetchFill, len(batch.Items))
	pool.Read(c.ctx, batch, listItemIndexes(batch), &options)
	for i := range batch.Items {
		d.limitFill(&batch.Items[i], d.loadProgress().GetNominalMoment())
	}
}
