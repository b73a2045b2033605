package dataflow

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// DeleteIndex holds the index of the last delete in each slot of an ordered view. One writer runs beside any readers.
type DeleteIndex struct {
	slots    [keyspace.SlotCount]atomic.Uint64
	minIndex atomic.Uint64
}

func (x *DeleteIndex) recordAll(index freshness.CommitIndex) {
	x.minIndex.Store(max(x.minIndex.Load(), uint64(index)))
}

// GetLastDelete returns an index at or after the last delete in the slot of key.
func (x *DeleteIndex) GetLastDelete(key []byte) freshness.CommitIndex {
	return freshness.CommitIndex(max(x.minIndex.Load(), x.slots[keyspace.ComputeSlot(key)].Load()))
}

// GetLastDeletes returns nil unless the view is ordered.
func (p *Pipeline) GetLastDeletes() *DeleteIndex { return p.getLastStage().lastDeletes }

// replaceOrderedRow moves or updates the row of fromKey.
func (s *stage) replaceOrderedRow(fromKey []byte, previous, current viewlang.Contribution) {
	s.countGroupMember(fromKey, previous, current)
	keys, _ := appendOrderedKey(s.orderedKeys[:0], fromKey, previous)
	previousKey := keys
	keys, value := appendOrderedKey(keys, fromKey, current)
	currentKey := keys[len(previousKey):]
	if s.orderedKeys = keys; len(previousKey) > 0 && !bytes.Equal(previousKey, currentKey) {
		s.lastDeletes.slots[keyspace.ComputeSlot(previousKey)].Store(uint64(s.index))
		s.orderedWrites.addWrite(s.ordered, s.index, previousKey, nil)
		s.emitRow(s.index, previousKey, nil)
	}
	if len(currentKey) > 0 {
		s.orderedWrites.addWrite(s.ordered, s.index, currentKey, value)
		s.emitRow(s.index, currentKey, value)
	}
}

// appendOrderedKey appends nothing for a contribution that is empty or has failed.
func appendOrderedKey(buffer, fromKey []byte, contribution viewlang.Contribution) (_, value []byte) {
	if len(contribution) == 0 || contribution.GetExtent() != viewlang.ExtentNotFailed {
		return buffer, nil
	}
	groupKey, terms := contribution.Split()
	rank, value := terms.ReadNext()
	return keyspace.AppendOrderedKey(buffer, groupKey, rank, fromKey), value
}

// orderedWriter delays the writes to an ordered table, so that their cache misses overlap.
type orderedWriter struct {
	pending change.Batch
	count   int
	value   []byte
}

// addWrite deletes key if value is empty.
func (w *orderedWriter) addWrite(table *tiered.Sorted, index freshness.CommitIndex, key, value []byte) {
	w.pending = w.pending.AppendFields(index, 0, change.KindSet, key, value)
	if w.count++; w.count == prefetchLength {
		w.flushWrites(table)
	}
}

func (w *orderedWriter) flushWrites(table *tiered.Sorted) {
	if resident := table.GetResidentMap(); resident != nil {
		for write := range w.pending.All() {
			resident.PrefetchKey(write.Key)
		}
		resident.FlushPrefetch()
	}
	for write := range w.pending.All() {
		if len(write.Value) == 0 {
			table.Delete(write.Key)
			continue
		}
		w.value = append(codec.AppendUint(resetSlice(w.value), write.Index), write.Value...)
		table.Put(write.Key, w.value)
	}
	w.pending, w.count = resetSlice(w.pending), 0
}

// countGroupMember passes to s.groups the contributions that can make their group fail.
func (s *stage) countGroupMember(fromKey []byte, previous, current viewlang.Contribution) {
	hasFailed := previous.GetExtent() != viewlang.ExtentNotFailed
	fails := current.GetExtent() != viewlang.ExtentNotFailed
	previousKey, previousTerms := previous.Split()
	currentKey, currentTerms := current.Split()
	changesGroup := !bytes.Equal(previousKey, currentKey) ||
		!bytes.Equal(previousTerms.Boundaries, currentTerms.Boundaries)
	countsHealthyRows := s.view.HasAmbiguousKeys() && (hasFailed || fails || changesGroup)
	if hasFailed || countsHealthyRows {
		s.groups.addDelta(fromKey, previous, true)
	}
	if fails || countsHealthyRows {
		s.groups.addDelta(fromKey, current, false)
	}
}

// replaceGroupFailure takes two different failures, of which one can be empty. A failure covers rows at any position,
// so no change can announce it.
func (s *stage) replaceGroupFailure(index freshness.CommitIndex, groupKey, previous, current []byte) {
	s.orderedWrites.addWrite(s.ordered, index, keyspace.AppendGroupPrefix(nil, groupKey), current)
	if len(previous) == 0 || len(current) == 0 {
		s.pipeline.resetSubscribers(index)
	}
}

func (t *stageTables) decodeOrderedValue(stored []byte) (value []byte, version freshness.CommitIndex) {
	index, value := codec.CutUint(stored)
	return value, max(freshness.CommitIndex(index), t.minVersion)
}

func (t *stageTables) readOrderedRow(key []byte) (value []byte, version freshness.CommitIndex) {
	if stored := t.ordered.Get(key); len(stored) > 0 {
		return t.decodeOrderedValue(stored)
	}
	return nil, 0
}

// findRangeFailure returns a failure that covers the first group within bounds, or that can cover any of several.
func (t *stageTables) findRangeFailure(bounds keyspace.Bounds) []byte {
	prefix := keyspace.GetGroupPrefix(bounds.Lower)
	if len(t.failedScopes) > 0 {
		groupKey := keyspace.AppendPrintableKey(nil, prefix)
		if prefix == nil || bytes.Compare(bounds.Upper, keyspace.ComputePrefixEnd(prefix)) > 0 ||
			t.failedScopes.containsKey(groupKey[:len(groupKey)-1]) {
			return t.encodeScopeFailure()
		}
	}
	if prefix == nil {
		return nil
	}
	failure, _ := t.readOrderedRow(prefix)
	return failure
}

func (t *stageTables) scanRows(
	bounds keyspace.Bounds, visit func(key, value []byte, version freshness.CommitIndex) bool,
) error {
	if t.ordered == nil {
		return fmt.Errorf("view=%s has no order_by, so its rows cannot be read in order", t.view.Name)
	}
	failure := t.findRangeFailure(bounds)
	if failure == nil {
		t.ordered.Scan(bounds, func(key, stored []byte) bool {
			value, version := t.decodeOrderedValue(stored)
			if viewlang.IsFailure(value) {
				failure = slices.Clone(value)
			}
			return failure == nil && visit(key, value, version)
		})
	}
	if cause, isFailure := lookup.DecodeRowFailure(failure); isFailure {
		return lookup.RowFailureError(cause)
	}
	return nil
}

// ScanRows passes the rows within bounds to visit, in their order, until it returns false. If a group within bounds has
// failed, it returns a lookup.RowFailureError. It counts as a read.
func (p *Pipeline) ScanRows(
	bounds keyspace.Bounds, visit func(key, value []byte, version freshness.CommitIndex) bool,
) error {
	return p.getLastStage().scanRows(bounds, visit)
}

// ScanRows is as Pipeline.ScanRows.
func (s *Snapshot) ScanRows(
	bounds keyspace.Bounds, visit func(key, value []byte, version freshness.CommitIndex) bool,
) error {
	return s.stages[len(s.stages)-1].scanRows(bounds, visit)
}
