package cache

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/stream/fanout"
)

const (
	// maxUpdateBytes ends an update of a load.
	maxUpdateBytes = 256 << 10
	// A load beyond maxSmallLoadBytes is large. maxLargeLoadCount of those run at a time, so that each is short and few
	// changes queue behind it. One that has run for loadSlotLease makes room for another.
	maxSmallLoadBytes = 16 << 10
	maxLargeLoadCount = 8
	// loadBytesPerProcessor, each second, take about a third of its time.
	loadBytesPerProcessor = 32 << 20
	loadSlotLease         = time.Second
	// A read has watchReadKeys keys, or minWatchReadKeys, which fit at any size.
	watchReadKeys, minWatchReadKeys = 64, 8
	minPageRows                     = 16
	// rowOverheadBytes makes the limits count the work for a small row.
	rowOverheadBytes = 64
)

// watchLoad reads the current rows of a watch through the ordinary read path. Each read is valid at some index from
// floor on, and the queue has every change after floor, so together they give the state at any index that is no
// lower than the answers' ValidFrom.
type watchLoad struct {
	floor freshness.CommitIndex
	// keys and prefixes remain to be read. page continues the first prefix.
	keys, prefixes []watchTarget
	page           lookup.Range
	byteCount      int
}

func (l *watchLoad) isComplete() bool { return len(l.keys)+len(l.prefixes) == 0 }

// beginLoad subscribes to every feed.
func (w *rowWatch) beginLoad() {
	p := w.plan
	w.queue = &fanout.Queue{Budget: &w.cache.watches.queueBudget, Signals: w.signals, Tables: p.listStatusTables()}
	w.load = watchLoad{floor: w.minAsOf, keys: p.keys, prefixes: p.prefixes}
	for _, feed := range p.feeds {
		w.load.floor = max(w.load.floor, feed.Subscribe(w.queue, feed.selectors))
	}
	w.minAsOf, w.needsReset = w.load.floor, w.hasSentRows
}

// discardState makes the watch load its rows again.
func (w *rowWatch) discardState() {
	if w.queue == nil {
		return
	}
	for _, feed := range w.plan.feeds {
		feed.Unsubscribe(w.queue, feed.selectors)
	}
	w.queue.Close()
	w.queue, w.rows, w.load, w.status = nil, nil, watchLoad{}, freshness.StatusRefused
	w.endLargeLoad()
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

// continueLoad adds up to about maxUpdateBytes to w.rows. It returns a refused or an invalid answer, or nil.
func (w *rowWatch) continueLoad(ctx context.Context) *lookup.Answer {
	l, registry, startBytes := &w.load, w.cache.watches, w.load.byteCount
	for !l.isComplete() && l.byteCount-startBytes < maxUpdateBytes {
		if l.byteCount > maxSmallLoadBytes && w.releaseLoadSlot == nil {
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
		rowCount := len(w.rows)
		if refusal := w.loadNextPart(ctx); refusal != nil {
			return refusal
		}
		for _, row := range w.rows[rowCount:] {
			l.byteCount += rowOverheadBytes + len(row.Key) + len(row.Value)
		}
	}
	if w.releaseLoadSlot != nil {
		_ = registry.loadLimiter.WaitN(ctx, min(l.byteCount-startBytes, maxUpdateBytes)) // The caller checks ctx.
	}
	if l.isComplete() {
		w.pageRows = 0
		w.endLargeLoad()
	}
	return nil
}

func (w *rowWatch) loadNextPart(ctx context.Context) *lookup.Answer {
	l := &w.load
	if len(l.keys) > 0 {
		count := min(len(l.keys), watchReadKeys)
		keys := l.keys[:count]
		l.keys = l.keys[count:]
		return w.readRows(ctx, keys, l.floor, readTargets)
	}
	target, batch := l.prefixes[0], w.newBatch()
	defer batch.Arena.ReleaseValues()
	batch.Range = l.page
	batch.Range.Limit, batch.Range.MaxBytes = lookup.MaxPageRows, maxUpdateBytes/2
	if w.releaseLoadSlot == nil {
		// The load can turn out to be large, and is then discarded until its turn.
		batch.Range.Limit, batch.Range.MaxBytes = maxSmallLoadBytes/rowOverheadBytes/2, maxSmallLoadBytes
	}
	if w.pageRows != 0 {
		batch.Range.Limit = min(batch.Range.Limit, w.pageRows)
	}
	batch.AddKey(target.storedKey, l.floor)
	if target.route.isComputed {
		batch.InputsOf = target.route.Name
	} else {
		batch.Items[0].DefinitionID = target.route.definitionID
	}
	lookup.Read(ctx, w.cache, batch)
	answer := &batch.Items[0].Answer
	// A current stream turns the code of a missing token into that of a value that was not fetched.
	mayLackTokens := answer.Code == lookup.CodeNoToken || answer.Code == lookup.CodeUnavailable
	if answer.State == lookup.StateRefused && mayLackTokens && batch.Range.Limit > minPageRows {
		// An escalation takes a token for each row of its limit, and a source member can have fewer in all.
		w.pageRows = max(batch.Range.Limit/4, minPageRows)
		return nil
	}
	if answer.State != lookup.StateAnswered {
		w.failedTargetIndex = target.index
		return answer
	}
	w.minAsOf = max(w.minAsOf, answer.ValidFrom)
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
	return w.readRows(ctx, computedRows, l.floor, readListedRows)
}

// addRow takes version zero for an absence.
func (w *rowWatch) addRow(row watchTarget, value []byte, version freshness.CommitIndex) {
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

// readRows adds the rows with the keys of targets to w.rows. It returns a refused or an invalid answer, or nil.
func (w *rowWatch) readRows(
	ctx context.Context, targets []watchTarget, floor freshness.CommitIndex, kind readKind,
) *lookup.Answer {
	for keyCount := watchReadKeys; len(targets) > 0; {
		batch := w.newBatch()
		batch.Items = make([]lookup.Item, 0, min(keyCount, len(targets)))
		for i, target := range targets[:min(keyCount, len(targets))] {
			batch.AddKey(target.key, floor)
			batch.Items[i].DefinitionID = target.route.definitionID
		}
		w.readBatch(ctx, batch, kind)
		isTooLarge := func(item lookup.Item) bool { return item.Code == lookup.CodeTooLarge }
		if keyCount > minWatchReadKeys && slices.ContainsFunc(batch.Items, isTooLarge) {
			keyCount = minWatchReadKeys
			continue
		}
		for i := range batch.Items {
			switch item := &batch.Items[i]; {
			case item.State == lookup.StateInvalid && kind != readTargets:
				// An input has a key that no row of the view can have.
			case item.State != lookup.StateAnswered:
				w.failedTargetIndex = targets[i].index
				return &item.Answer
			default:
				if w.minAsOf = max(w.minAsOf, item.ValidFrom); item.Found || kind != readListedRows {
					w.addRow(targets[i], item.Value, item.Version)
				}
			}
		}
		targets = targets[len(batch.Items):]
	}
	return nil
}
