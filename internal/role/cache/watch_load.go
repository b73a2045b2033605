package cache

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/stream/fanout"
)

const (
	// maxUpdateBytes ends the reads for one update, and bounds one read of several keys.
	maxUpdateBytes = 256 << 10
	// A load beyond maxSmallLoadBytes is large. maxLargeLoadCount of those run at a time, so that each is short and few
	// changes queue behind it. One that has run for loadSlotLease makes room for another.
	maxSmallLoadBytes = 16 << 10
	maxLargeLoadCount = 8
	// loadBytesPerProcessor, each second, take about a third of its time.
	loadBytesPerProcessor = 32 << 20
	loadSlotLease         = time.Second
	maxWatchReadKeys      = 64
	// rowOverheadBytes makes the limits count the work for a small row.
	rowOverheadBytes = 64
)

// watchLoad reads the current rows of a watch through the ordinary read path. Each read is valid at some index from
// its floor on, and the queue has every change of its rows after that floor, so together they give the state at any
// index that is no lower than the answers' ValidFrom. A watchLoad also reads the rows that events have changed without
// a value. Its floors never rise, so a feed that lags reaches them.
type watchLoad struct {
	// floors is nil for changed rows, which are read at changedAt.
	floors    map[*dataset]freshness.CommitIndex
	changedAt freshness.CommitIndex
	// through, unless it is zero, is the index through which the events of the changed rows were taken.
	through freshness.CommitIndex
	// rows, which are of kind, and then prefixes remain to be read. page continues the first prefix.
	rows, prefixes []watchTarget
	kind           readKind
	page           lookup.Range
	// rowsBytes is the memory that rows keeps until it is empty.
	byteCount, rowsBytes int
	// lastValid is set if the load began while a table was outdated. Its reads then have the watch's own floor, and
	// earliest is the answer whose validity ends first (see passOutdatedState).
	lastValid tablestatus.Interval
	earliest  lookup.Answer
}

func (l *watchLoad) isOutdated() bool { return l.lastValid.IsSet() }

func (l *watchLoad) isComplete() bool { return len(l.rows)+len(l.prefixes) == 0 }

func (l *watchLoad) getFloor(target watchTarget) freshness.CommitIndex {
	return max(l.floors[target.route.dataset], l.changedAt)
}

func (l *watchLoad) setRows(rows []watchTarget, kind readKind) {
	l.rows, l.kind, l.rowsBytes = rows, kind, 0
	for _, row := range rows {
		l.rowsBytes += rowOverheadBytes + len(row.key)
	}
}

// beginLoad subscribes to every feed.
func (w *rowWatch) beginLoad(lastValid tablestatus.Interval) {
	p := w.plan
	w.queue = w.newQueue()
	w.load = watchLoad{floors: map[*dataset]freshness.CommitIndex{}, rows: p.keys, prefixes: p.prefixes, lastValid: lastValid}
	for _, feed := range p.feeds {
		floor := w.minAsOf
		if position := feed.Subscribe(w.queue, feed.selectors); !lastValid.IsSet() {
			floor = max(floor, position)
		}
		w.load.floors[feed.dataset] = max(w.load.floors[feed.dataset], floor)
	}
	w.needsReset = w.hasSentRows
}

func (w *rowWatch) newQueue() *fanout.Queue {
	queue := &fanout.Queue{Budget: &w.cache.watches.queueBudget, Signals: w.signals}
	queue.Tables, queue.Views = w.plan.listDependencies()
	return queue
}

func (w *rowWatch) closeQueue() {
	for _, feed := range w.plan.feeds {
		feed.Unsubscribe(w.queue, feed.selectors)
	}
	w.queue.Close()
}

// discardState makes the watch load its rows again.
func (w *rowWatch) discardState() {
	if w.queue == nil {
		return
	}
	w.closeQueue()
	w.queue, w.rows, w.load, w.status = nil, nil, watchLoad{}, freshness.StatusRefused
	w.endLargeLoad()
	if w.addedBytes = 0; len(w.update.Steps) == 0 {
		w.ReleaseUpdate()
	}
}

// beginLargeLoad follows the acquisition of a slot.
func (w *rowWatch) beginLargeLoad() {
	release := sync.OnceFunc(func() { <-w.cache.watches.loadSlots })
	lease := time.AfterFunc(loadSlotLease, release)
	w.awaitsLoadSlot, w.releaseLoadSlot = false, func() {
		lease.Stop()
		release()
	}
}

func (w *rowWatch) endLargeLoad() {
	if w.releaseLoadSlot != nil {
		w.releaseLoadSlot()
		w.releaseLoadSlot = nil
	}
}

// continueLoad adds rows until the update has about maxUpdateBytes. It returns a refused or an invalid answer, or nil.
func (w *rowWatch) continueLoad(ctx context.Context) *lookup.Answer {
	l, registry, startBytes := &w.load, w.cache.watches, w.load.byteCount
	for !l.isComplete() && w.addedBytes < maxUpdateBytes {
		if l.floors != nil && l.byteCount > maxSmallLoadBytes && w.releaseLoadSlot == nil {
			select {
			case registry.loadSlots <- struct{}{}:
				w.beginLargeLoad()
			default:
				w.awaitsLoadSlot = true
				return &lookup.Answer{
					State: lookup.StateRefused, Code: lookup.CodeOverloaded,
					Reason: "the watch waits for the loads of other large watches",
				}
			}
		}
		readPart, previousBytes := w.readPage, w.addedBytes
		if len(l.rows) > 0 {
			readPart = w.readRows
		}
		if refusal := readPart(ctx); refusal != nil {
			return refusal
		}
		l.byteCount += w.addedBytes - previousBytes
		if !w.chargeReadBytes(w.addedBytes - previousBytes) {
			return &lookup.Answer{
				State: lookup.StateRefused, Code: lookup.CodeOverloaded, Reason: registry.rowBudget.GetRefusalReason(),
			}
		}
	}
	if w.releaseLoadSlot != nil || l.through != 0 {
		_ = registry.loadLimiter.WaitN(ctx, min(l.byteCount-startBytes, maxUpdateBytes)) // The caller checks ctx.
	}
	if l.isComplete() {
		l.rows, l.floors, l.rowsBytes = nil, nil, 0
		w.endLargeLoad()
	}
	return nil
}

// readPage adds the next page of the first prefix to w.rows or, for a computed view, to the rows of the load.
func (w *rowWatch) readPage(ctx context.Context) *lookup.Answer {
	l := &w.load
	target, batch := l.prefixes[0], w.newBatch()
	defer batch.Arena.ReleaseValues()
	batch.Range = l.page
	batch.Range.Limit, batch.Range.MaxBytes = lookup.MaxPageRows, maxUpdateBytes/2
	if w.releaseLoadSlot == nil {
		// The load can turn out to be large, and is then discarded until its turn.
		batch.Range.Limit, batch.Range.MaxBytes = maxSmallLoadBytes/rowOverheadBytes/2, maxSmallLoadBytes
	}
	batch.AddKey(target.storedKey, l.getFloor(target))
	if target.route.isComputed {
		batch.InputsOf = target.route.Name
	} else {
		batch.Items[0].DefinitionID = target.route.definitionID
	}
	lookup.Read(ctx, w.cache, batch)
	answer := &batch.Items[0].Answer
	if answer.State != lookup.StateAnswered {
		w.failedTargetIndex = target.index
		return answer
	}
	w.recordValidity(answer)
	var computedRows []watchTarget
	var keys lookup.Arena
	rowCount, _, lastSuffix := lookup.Page(answer.Value).MeasureRows()
	w.rows = slices.Grow(w.rows, rowCount)
	key := slices.Clone(target.key)
	for row := range lookup.Page(answer.Value).IterateRows {
		key = append(key[:len(target.key)], row.Suffix...)
		if key := keys.CopyBytes(key); target.route.isComputed {
			computedRows = append(computedRows, target.selectRow(key))
		} else {
			w.addRow(target.selectRow(key), row.Value, row.Version)
		}
	}
	if l.page = (lookup.Range{}); lookup.Page(answer.Value).HasMore() {
		l.page.Start, l.page.HasStart = string(lastSuffix), true
	} else {
		l.prefixes = l.prefixes[1:]
	}
	l.setRows(computedRows, readListedRows)
	w.readBytes += l.rowsBytes
	return nil
}

// recordValidity takes each answer of a load.
func (w *rowWatch) recordValidity(answer *lookup.Answer) {
	w.minAsOf = max(w.minAsOf, answer.ValidFrom)
	if l := &w.load; l.isOutdated() && (l.earliest.State != lookup.StateAnswered || answer.ValidThrough < l.earliest.ValidThrough) {
		l.earliest = lookup.Answer{State: lookup.StateAnswered, AsOf: answer.AsOf, ValidThrough: answer.ValidThrough, Moment: answer.Moment}
	}
}

// addRow takes version zero for an absence.
func (w *rowWatch) addRow(row watchTarget, value []byte, version freshness.CommitIndex) {
	w.addedBytes += rowOverheadBytes + len(row.key) + len(value)
	w.rows = append(w.rows,
		rowwatch.Row{Key: row.key, Value: value, Found: version != 0, Version: version, TargetIndex: row.index})
}

// readKind says why a watch reads keys.
type readKind uint8

const (
	// readTargets reads the keys that the watcher has named, so an invalid one is its error.
	readTargets readKind = iota
	// readListedRows reads the computed rows under a prefix, and omits the absent ones.
	readListedRows
	// readChangedRows reads the versions at the floor, or later ones where the cache no longer has those.
	readChangedRows
)

func (w *rowWatch) newBatch() *lookup.Batch {
	batch := &lookup.Batch{}
	batch.Arena.Memory.Budget, batch.Settings = &w.cache.env.ReplyMemory, w.plan.layout.settings
	batch.ForbidsEscalation = true
	return batch
}

// readBatch pins a read of changed rows only if the resident ones do not do, because that takes the store's lock.
func (w *rowWatch) readBatch(ctx context.Context, batch *lookup.Batch, kind readKind) {
	defer batch.Arena.ReleaseValues()
	if kind == readChangedRows {
		lacksVersion := func(item lookup.Item) bool {
			return item.State != lookup.StateAnswered || item.ValidFrom > item.Floor
		}
		if w.cache.ReadResident(batch) && !slices.ContainsFunc(batch.Items, lacksVersion) {
			return
		}
		for i := range batch.Items {
			batch.Items[i].Answer = lookup.Answer{}
		}
		batch.Arena.ReleaseValues()
		batch.IsPinned = true
	}
	lookup.Read(ctx, w.cache, batch)
}

// readRows moves the next rows of the load to w.rows, unless their values exceed maxUpdateBytes. The next call then
// reads fewer. It returns a refused or an invalid answer, or nil.
func (w *rowWatch) readRows(ctx context.Context) *lookup.Answer {
	l, batch, previousBytes := &w.load, w.newBatch(), w.addedBytes
	targets := l.rows[:min(w.readKeyCount, len(l.rows))]
	batch.Items = make([]lookup.Item, 0, len(targets))
	for i, target := range targets {
		batch.AddKey(target.key, l.getFloor(target))
		batch.Items[i].DefinitionID = target.route.definitionID
	}
	if len(targets) > 1 {
		batch.Arena.MaxValueBytes = maxUpdateBytes
	}
	w.readBatch(ctx, batch, l.kind)
	isTooLarge := func(item lookup.Item) bool { return item.Code == lookup.CodeTooLarge }
	if i := slices.IndexFunc(batch.Items, isTooLarge); i >= 0 && len(targets) > 1 {
		w.readKeyCount = max(1, min(i, len(targets)/2))
		return nil
	}
	for i := range batch.Items {
		// An input can have a key that no row of the view can have.
		if item := &batch.Items[i]; item.State != lookup.StateAnswered &&
			(item.State != lookup.StateInvalid || l.kind == readTargets) {
			w.failedTargetIndex = targets[i].index
			return &item.Answer
		}
	}
	for i := range batch.Items {
		if item := &batch.Items[i]; item.State == lookup.StateAnswered {
			if w.recordValidity(&item.Answer); item.Found || l.kind != readListedRows {
				w.addRow(targets[i], item.Value, item.Version)
			}
		}
	}
	if l.rows = l.rows[len(targets):]; w.addedBytes-previousBytes <= maxUpdateBytes/4 {
		w.readKeyCount = min(2*w.readKeyCount, maxWatchReadKeys)
	}
	return nil
}

// chargeReadBytes reports false if other watches fill the budget. maxSmallLoadBytes are always admitted.
func (w *rowWatch) chargeReadBytes(byteCount int) bool {
	if !w.reservation.TryResize(w.readBytes + byteCount + memory.UnchargedBytes - maxSmallLoadBytes) {
		return false
	}
	w.readBytes += byteCount
	return true
}

// IsUnderPressure implements rowwatch.Watch.
func (w *rowWatch) IsUnderPressure() bool {
	queues := &w.cache.watches.queueBudget
	return w.readBytes > maxSmallLoadBytes && w.reservation.Budget.IsUnderPressure() ||
		w.eventBytes > maxSmallLoadBytes && queues.UsedBytes.Load() > queues.MaxBytes.Load()/2
}

// ReleaseUpdate implements rowwatch.Watch.
func (w *rowWatch) ReleaseUpdate() {
	keptBytes := w.load.rowsBytes
	for _, row := range w.rows {
		keptBytes += rowOverheadBytes + len(row.Key) + len(row.Value)
	}
	if w.eventBytes > keptBytes {
		w.cache.watches.queueBudget.UsedBytes.Add(int64(keptBytes - w.eventBytes))
	}
	w.eventBytes, w.readBytes, w.addedBytes = min(w.eventBytes, keptBytes), min(w.readBytes, keptBytes), 0
	w.reservation.Resize(w.readBytes + memory.UnchargedBytes - maxSmallLoadBytes)
}
