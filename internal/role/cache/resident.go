package cache

import (
	"math"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/rowcache"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

const awaitedSettingsReason = "settings not confirmed: this cache has not reached the cluster since it started, or since a change of them"

// readState is the reusable state of one pass over a batch that takes no lock.
type readState struct {
	// stripeIndex selects counters that other processors rarely write.
	stripeIndex int
	layout      *layout
	batch       *lookup.Batch
	now         clock.Time
	// tables holds the tables that the pass has met.
	tables  []tableState
	locator rowcache.Locator
	rows    rowComputation
	page    lookup.PageBuilder
}

// ReadResident implements lookup.Reader.
func (c *Cache) ReadResident(batch *lookup.Batch) (isComplete bool) {
	if c.env.AwaitsSettings.Load() || c.awaitsSettings.Load() {
		batch.RefusePending(awaitedSettingsReason)
		return true
	}
	c.env.Freezes.WaitForEarlierHeartbeats(batch.ArrivedAt)
	current := c.layout.Load()
	c.hideEarlierEpochs(current, batch)
	if batch.IsPinned {
		// Earlier versions are in the window, which needs the lock.
		return false
	}
	// This reading only selects among true answers. The caller classifies them with a later one.
	isComplete = c.readEntries(current, batch, c.env.Clock.Now())
	for items := range batch.IterateRequests() {
		isComplete = (len(items) == 1 || lookup.AlignOrReopen(items)) && isComplete
	}
	return isComplete
}

// readEntries gives each key that needs no waiting its outcome, and reports whether all have one.
func (c *Cache) readEntries(current *layout, batch *lookup.Batch, now clock.Time) (isComplete bool) {
	r := c.readStates.Get().(*readState)
	r.layout, r.batch, r.now = current, batch, now
	isComplete = true
	if batch.Range.IsSet() {
		isComplete = c.readResidentPages(r)
	} else {
		for items := range slices.Chunk(batch.Items, rowcache.MaxLocatedCount) {
			isComplete = r.readItems(items) && isComplete
		}
	}
	for i := range r.tables {
		state := &r.tables[i]
		if state.route.isComputed {
			isComplete = c.computeResidentRows(r, state.route) && isComplete
		}
		state.route.counters.add(r.stripeIndex, counterHits, state.hitCount)
		state.route.counters.add(r.stripeIndex, counterMisses, state.missCount)
	}
	r.layout, r.batch, r.tables = nil, nil, r.tables[:0]
	c.readStates.Put(r)
	return isComplete
}

// findTableState returns the state of item's table, which is valid until the next call, or marks the
// item invalid and returns nil.
func (r *readState) findTableState(item *lookup.Item) *tableState {
	for i := range r.tables {
		if r.tables[i].route.hasKey(item.Key) {
			return &r.tables[i]
		}
	}
	route := r.layout.findTableRoute(r.batch, item)
	if route == nil {
		return nil
	}
	r.tables = slices.Grow(r.tables, 1)[:len(r.tables)+1]
	state := &r.tables[len(r.tables)-1]
	state.load(r.layout, route, r.batch, r.now)
	return state
}

// readItems reports whether each of up to rowcache.MaxLocatedCount items has its outcome, computed rows
// aside. Only keys of the node's slots have entries, so a hit needs no slot computation.
func (r *readState) readItems(items []lookup.Item) (isComplete bool) {
	// Computed rows have no entries, so a batch of them is never located.
	table, isLocated := r.layout.store.Table, false
	isComplete = true
	var state *tableState
	var entry entrytable.Entry
	var item *lookup.Item
	// reservedBytes is what earlier attempts at the same item have reserved.
	var reservedBytes int
	copyValue := func(value []byte) []byte {
		if entry.Generation != state.generation ||
			!r.batch.Arena.ReserveValue(&item.Answer, max(0, len(value)-reservedBytes)) {
			return nil
		}
		reservedBytes = max(reservedBytes, len(value))
		if len(value) >= entrytable.MinPinnedBytes && r.batch.Arena.MayBorrowValues {
			table.PinValue(value)
			r.batch.Arena.BorrowValue(table, item, value)
			return value
		}
		return r.batch.Arena.CopyBytes(value)
	}
	for i := range items {
		item = &items[i]
		if item.State != lookup.StatePending {
			continue
		}
		if state == nil || !state.route.keyPrefix.HasKey(item.Key) {
			if state = r.findTableState(item); state == nil {
				continue
			}
		}
		item.Group = state.group
		if !item.BindDefinition(state.route.definitionID) {
			state.route.counters.add(r.stripeIndex, counterRefusals+int(lookup.CodeUnavailable), 1)
			continue
		}
		if state.route.isComputed {
			state.route.applyViewRefusal(item)
			continue
		}
		if !isLocated {
			r.locator.SkippedTables = r.layout.computedPrefixes
			r.locator.LocateKeys(r.layout.getBaseDataset().rows, items)
		}
		reservedBytes, isLocated = 0, true
		needsStamp := state.onTargetMoment == math.MaxUint64 || item.Floor > state.progress.Position
		isResident := r.locator.GetEntry(i, item.Key, state.generation, needsStamp, &entry, copyValue)
		if item.State == lookup.StateRefused {
			continue
		}
		if isResident && !state.answerWithoutLock(item, &entry) {
			isComplete = false
			continue
		}
		if item.State == lookup.StateRefused || !isResident && state.refuseIfUnavailable(item) {
			continue
		}
		if isResident && item.AsOf <= item.ValidThrough && state.isOnTarget(item.Moment) {
			state.hitCount++
		} else if !r.finishMiss(state, item, isResident) {
			isComplete = false
			continue
		}
		state.route.refuseFailedRow(item)
	}
	return isComplete
}

// finishMiss applies the policy to item if no action can improve its answer, or else leaves it pending
// and returns false.
func (r *readState) finishMiss(state *tableState, item *lookup.Item, isResident bool) bool {
	state.missCount++
	if item.AsOf > item.ValidThrough {
		item.Answer = lookup.Answer{}
	}
	observed := readConditions{
		isAhead: item.Floor > state.progress.Position, isFarAhead: state.progress.IsFarBehind(item.Floor),
		needsFill: !isResident, mayEscalate: state.mayEscalate(item.Moment != freshness.UnknownMoment),
	}
	cause := state.describeOutdatedTable(item.Floor)
	if state.isOutdated() && item.State != lookup.StateAnswered ||
		state.planAction(r.layout, observed, &cause) != actionFinish || !isResident && !r.layout.holdsKey(item.Key) {
		item.Answer = lookup.Answer{}
		return false
	}
	state.applyPolicy(r.batch, item, cause, r.stripeIndex)
	return true
}

func (l *layout) holdsKey(key []byte) bool {
	return l.self.Slots == keyspace.AllSlots || l.self.Slots.Contains(keyspace.ComputeSlot(key))
}
