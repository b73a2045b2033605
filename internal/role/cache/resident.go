package cache

import (
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

const awaitedSettingsReason = "settings not confirmed: this cache has not reached the cluster since it started"

var oversizeReason = fmt.Sprintf("the values of one read exceed the limit of %d bytes", keyspace.MaxReadBytes)

// readState is the reusable state of one read.
type readState struct {
	// stripeIndex selects counters that other processors rarely write.
	stripeIndex int
	layout      *layout
	batch       *lookup.Batch
	now         clock.Time
	// tables holds the tables that the current pass has met.
	tables     []tableState
	valueBytes int
	cursors    [entrytable.PrefetchCount]uint64
}

func (c *Cache) beginRead(batch *lookup.Batch) *readState {
	r := c.readStates.Get().(*readState)
	r.layout, r.batch, r.valueBytes = c.layout.Load(), batch, 0
	// This reading only selects among true answers. The caller classifies them with a later one.
	r.now = c.env.Clock.Now()
	return r
}

func (c *Cache) endRead(r *readState) {
	r.endPass()
	r.layout, r.batch = nil, nil
	c.readStates.Put(r)
}

// endPass publishes the pass's counts and discards its coverage.
func (r *readState) endPass() {
	for i := range r.tables {
		state := &r.tables[i]
		state.route.counters.add(r.stripeIndex, counterHits, state.hitCount)
		state.route.counters.add(r.stripeIndex, counterMisses, state.missCount)
	}
	r.tables = r.tables[:0]
}

// findTableState returns the state of item's table, which is valid until the next call, or marks the
// item invalid and returns nil.
func (r *readState) findTableState(item *lookup.Item) *tableState {
	for i := range r.tables {
		if r.tables[i].keyPrefix.HasKey(item.Key) {
			return &r.tables[i]
		}
	}
	table, err := r.layout.config.ResolveKey(item.Key)
	if err != nil {
		item.Answer = lookup.Answer{State: lookup.StateInvalid, Reason: err.Error()}
		return nil
	}
	r.tables = slices.Grow(r.tables, 1)[:len(r.tables)+1]
	state := &r.tables[len(r.tables)-1]
	state.load(&r.layout.tables[table.Index], r.batch, r.now)
	return state
}

// readEntry answers item from its entry, if it can, and reports whether there is one. Only keys of the
// node's slots have entries, so a hit needs no slot computation.
func (r *readState) readEntry(state *tableState, item *lookup.Item, hash uint64) (isResident bool) {
	var entry entrytable.Entry
	if !r.layout.store.table.Get(hash, item.Key, &entry, r.batch.CopyBytes) || entry.Generation != state.generation {
		return false
	}
	state.answerItem(item, &entry)
	return true
}

// ReadResident implements lookup.Reader.
func (c *Cache) ReadResident(batch *lookup.Batch) (isComplete bool) {
	if c.awaitsSettings.Load() {
		batch.RefusePending(awaitedSettingsReason)
		return true
	}
	r := c.beginRead(batch)
	hidePartialRestore(r.layout.config.Restore, batch)
	isComplete = true
	for items := range slices.Chunk(batch.Items, len(r.cursors)) {
		isComplete = r.readResidentItems(items) && isComplete
	}
	c.endRead(r)
	return isComplete
}

// readResidentItems reports whether each of up to entrytable.PrefetchCount items has its outcome.
func (r *readState) readResidentItems(items []lookup.Item) (isComplete bool) {
	table, cursors := r.layout.store.table, r.cursors[:len(items)]
	for i := range items {
		cursors[i] = entrytable.ComputeHash(items[i].Key)
	}
	table.Locate(cursors)
	isComplete = true
	var state *tableState
	var entry entrytable.Entry
	copyValue := r.batch.CopyBytes
	for i := range items {
		item := &items[i]
		if item.State != lookup.StatePending {
			continue
		}
		if state == nil || !state.keyPrefix.HasKey(item.Key) {
			if state = r.findTableState(item); state == nil {
				continue
			}
		}
		if r.valueBytes > keyspace.MaxReadBytes {
			item.Refuse(oversizeReason)
			continue
		}
		isResident := table.GetAt(cursors[i], item.Key, &entry, copyValue) && entry.Generation == state.generation
		if isResident {
			state.answerItem(item, &entry)
		}
		if item.State == lookup.StateAnswered && item.Moment >= state.onTargetMoment || state.isComplete(item) {
			state.hitCount++
		} else if !r.finishMiss(state, item, isResident) {
			isComplete = false
			continue
		}
		r.countValue(item)
	}
	return isComplete
}

// finishMiss applies the policy to item if no step can improve its answer, or else leaves it pending
// and returns false.
func (r *readState) finishMiss(state *tableState, item *lookup.Item, isResident bool) bool {
	state.missCount++
	task := keyTask{item: item, hasValue: isResident}
	if !isResident && !r.layout.holdsKey(item.Key) || r.selectStep(state, &task) != stepFinish {
		item.Answer = lookup.Answer{}
		return false
	}
	r.applyPolicy(state, &task)
	return true
}

// countValue refuses item if its value takes the read past keyspace.MaxReadBytes.
func (r *readState) countValue(item *lookup.Item) {
	if r.valueBytes += len(item.Value); r.valueBytes > keyspace.MaxReadBytes {
		item.Refuse(oversizeReason)
	}
}

func (l *layout) holdsKey(key []byte) bool { return l.self.Slots.Contains(keyspace.ComputeSlot(key)) }
