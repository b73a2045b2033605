package cache

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
)

// escalateKeys reads all keys of t at one index: from the source or, if they are a view's, from their inputs.
func (t *tableRead) escalateKeys() {
	p, d := t.parent, t.route.dataset
	batch := &lookup.Batch{RequestHeader: lookup.RequestHeader{
		Budget: t.limits.Budget, Timeout: p.computeTimeout(), InputsOf: p.batch.InputsOf, Range: p.batch.Range,
	}}
	batch.HasLowPriority = t.limits.Budget < t.route.Path.Limits.Budget && t.progress.ComputeAge(t.now) <= t.route.Path.Limits.Budget/2
	batch.Settings = t.settings
	var tasks []*keyTask
	for i := range t.tasks {
		if negativecontrol.IsEnabled(negativecontrol.MixedSnapshots) && t.isSnapshotComplete(t.getSnapshotTasks(i)) {
			continue
		}
		if task := &t.tasks[i]; task.item.State != lookup.StateRefused {
			tasks = append(tasks, task)
			batch.AddKey(task.item.Key, task.item.Floor)
		}
	}
	if d.view == nil {
		t.route.counters.add(0, counterEscalations, uint64(len(tasks)))
		p.cache.metrics.countFetch(fetchFromSource, len(tasks))
		ctx, release := p.cache.ctx, func() {}
		if t.requiredIndex > t.progress.Position {
			ctx, release = d.cancelOnCutOff(ctx)
		}
		startedAt := time.Now()
		p.cache.source.Read(ctx, batch, listItemIndexes(batch))
		d.linkShare.recordRead(batch, startedAt)
		release()
	} else {
		p.cache.metrics.countFetch(fetchInputs, len(tasks))
		for i := range batch.Items {
			t.rows.postponed = append(t.rows.postponed, &batch.Items[i])
		}
		batch.Arena.Memory.Budget = p.batch.Arena.Memory.Budget
		t.rows.addPostponedRows(d.view, p.batch, len(batch.Items))
		p.readNested(&t.rows.inputs)
		t.rows.admitRows(&batch.Arena)
		t.rows.computeRows(d.view, &batch.Arena, maxInlineWorkBytes, false)
		p.finishRows(&t.rows, d.view, &batch.Arena)
		t.arena.AdmittedBytes = t.arena.GetValueBytes() + batch.Arena.GetValueBytes()
		batch.Arena.ReleaseValues()
	}
	d.store.Lock()
	for i, task := range tasks {
		answer := &batch.Items[i].Answer
		if t.isRange {
			if answer.State == lookup.StateAnswered {
				t.pageParts = nil
			}
			t.acceptPart(task, pagePart{selected: batch.Range, Answer: *answer}, false)
			continue
		}
		entry, isCovered := d.coverAnswer(task.hash, &batch.Items[i])
		task.acceptAnswer(answer, &entry, isCovered)
		if isCovered && !t.mayFollowUnseenEpoch(entry.AsOf) && (entry.ValidFrom <= d.rows.GetPosition() || t.isEscalatedByAll(task.item.Key)) {
			d.storeEntry(task.hash, task.item.Key, entry)
		}
	}
	d.store.Unlock()
	t.hasEscalated = true
	t.resumeRead()
}

// mayFollowUnseenEpoch reports whether index can be of an epoch that both the stream and the settings lack. Its entry
// would meet lost floors, because the source has judged only those of t. The caller holds the store's lock.
func (t *tableRead) mayFollowUnseenEpoch(index freshness.CommitIndex) bool {
	cfg := t.parent.layout.config
	return cfg.Postgres == nil && index >= max(t.route.dataset.rows.GetPosition(), cfg.Restore.EpochGaps.GetLimit())+freshness.MinEpochJump
}

// isEscalatedByAll reports whether every read of key is about to need the source. Otherwise a version above the
// stream's position must not be stored: each session that read it would get a floor beyond the streams.
func (t *tableRead) isEscalatedByAll(key []byte) bool {
	path := t.parent.layout.config.FindTable(keyspace.GetTable(key)).Path
	return path.Policy == freshness.PolicyEscalate && t.progress.ComputeAge(t.now) > path.Limits.Budget*2/3
}

func listItemIndexes(batch *lookup.Batch) []int {
	itemIndexes := make([]int, len(batch.Items))
	for i := range itemIndexes {
		itemIndexes[i] = i
	}
	return itemIndexes
}
