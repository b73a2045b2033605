package cache

import (
	"cmp"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

// minStampAdvantage is how much younger than the stream a fill must be for its entry to keep its stamp.
const minStampAdvantage = freshness.Moment(100 * time.Millisecond)

// installAnswer sets the result of pending, and stores it if the stream can keep it up to date. The
// caller holds store.mutex.
//
// A value read at index J is valid through the stream's position if the key did not change in between:
//
//   - The lease saw the key's last change. The later of that change and the value is current.
//   - No key of its hash bucket changed after J, and the stream has had no gap since J. This covers a
//     fill ahead of the stream, whose entry ignores the changes that it already reflects.
//
// Otherwise the waiters get the value with its own stamp only.
func (d *dataset) installAnswer(pending *lease, answer *lookup.Answer, kind fetchKind) {
	entry := entrytable.Entry{
		Value: answer.Value, ValidFrom: getValidFrom(answer), AsOf: answer.AsOf, Moment: answer.Moment,
		Generation: d.generation.Load(), Found: answer.Found,
	}
	switch {
	case negativecontrol.IsEnabled(negativecontrol.UnguardedFills):
	case pending.lastChange != nil && pending.lastChange.Generation == entry.Generation:
		replaceByChange(&entry, *pending.lastChange)
	case answer.AsOf < max(d.resetIndex, d.lastChanges[pending.hash%changeBucketCount]):
		pending.entry, pending.coverage = entry, coverage{progress: &freshness.Progress{}}
		d.cache.metrics.uncoveredFills.Inc()
		return
	}
	d.applyWindow(pending.hash, pending.key, &entry)
	d.storeEntry(pending, entry, kind)
}

// storeEntry completes pending with an entry that is valid through the stream's position.
func (d *dataset) storeEntry(pending *lease, entry entrytable.Entry, kind fetchKind) {
	pending.entry, pending.coverage = entry, d.loadCoverage(keyspace.GetTable(pending.key))
	// Every session that read this entry would get a floor beyond the streams, and need fetches of its own.
	if pending.isForFloor && entry.ValidFrom > pending.coverage.computePosition() {
		return
	}
	var resident entrytable.Entry
	hasEntry := d.store.table.Peek(pending.hash, pending.key, &resident)
	if hasEntry {
		d.cache.metrics.refilledEntries.Inc()
	}
	if hasEntry && resident.Generation == d.generation.Load() && resident.GetKnownIndex() > entry.GetKnownIndex() || !hasEntry && d.store.isFrozen.Load() {
		return
	}
	if kind == fetchFill && entry.Moment < pending.coverage.progress.Newest.Moment+minStampAdvantage {
		entry.AsOf = 0
	}
	d.store.table.Put(pending.hash, pending.key, &entry)
}

// computePosition returns the index through which the stream or the window delivers values.
func (c *coverage) computePosition() freshness.CommitIndex {
	if c.window != nil && !c.window.isHashesOnly.Load() {
		return max(c.progress.Position, c.windowProgress.Position)
	}
	return c.progress.Position
}

// replaceByChange makes entry the later of itself and changed. The state at a later index reflects
// every write that the earlier one does, so the entry's Moment still holds.
func replaceByChange(entry *entrytable.Entry, changed entrytable.Entry) {
	if changed.ValidFrom <= entry.GetKnownIndex() {
		return
	}
	if entry.AsOf != 0 {
		changed.AsOf, changed.Moment = changed.ValidFrom, entry.Moment
	}
	*entry = changed
}

// getValidFrom returns the lowest index at which answer is known to be the source's state.
func getValidFrom(answer *lookup.Answer) freshness.CommitIndex {
	if answer.Found {
		return answer.Version
	}
	return cmp.Or(answer.ValidFrom, answer.AsOf)
}
