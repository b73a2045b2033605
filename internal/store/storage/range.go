package storage

import (
	"bytes"
	"cmp"
	"errors"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/tidwall/btree"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/store/sorter"
)

// chainOrder holds the keys of one element of memtable.slotChains in order. Its readers build it, so writes pay nothing
// and a change is sorted once, however many ranges are read.
type chainOrder struct {
	mutex sync.Mutex
	keys  *btree.BTreeG[[]byte]
	// lastNumber is that of the newest entry whose key is in keys.
	lastNumber uint32
}

func isKeyLess(a, b []byte) bool { return bytes.Compare(a, b) < 0 }

// listChangedKeys returns at least the keys that m has now in the partition of key, or nil if there is none. The result
// is immutable.
func (m *memtable) listChangedKeys(key []byte) *btree.BTreeG[[]byte] {
	chainIndex := computeChainIndex(keyspace.ComputeSlot(key), key)
	m.mutex.RLock()
	newestNumber, list := m.slotChains[chainIndex], m.changeList
	m.mutex.RUnlock()
	if newestNumber == 0 {
		return nil
	}
	stored, isFound := m.chainOrders.Load(chainIndex)
	if !isFound {
		keys := btree.NewBTreeGOptions(isKeyLess, btree.Options{NoLocks: true})
		stored, _ = m.chainOrders.LoadOrStore(chainIndex, &chainOrder{keys: keys})
	}
	order := stored.(*chainOrder)
	order.mutex.Lock()
	defer order.mutex.Unlock()
	// In their order, the keys of a bulk load are added in half of the time.
	var buffer []byte
	var added []sorter.KeyRange
	for number := newestNumber; number > order.lastNumber; number = list.entries[number-1].previousInChain {
		start := uint32(len(buffer))
		buffer = append(buffer, list.getChange(number).Key...)
		added = append(added, sorter.KeyRange{Start: start, End: uint32(len(buffer)), Number: number})
	}
	for _, key := range sorter.SortKeys(buffer, added) {
		order.keys.Load(list.getChange(key.Number).Key)
	}
	order.lastNumber = max(order.lastNumber, newestNumber)
	return order.keys.Copy()
}

// changedKeyIterator steps through the keys of one memtable within bounds.
type changedKeyIterator struct {
	btree.IterG[[]byte]
	isValid bool
}

func seekChangedKeys(keys *btree.BTreeG[[]byte], bounds *keyspace.Bounds) *changedKeyIterator {
	changed := &changedKeyIterator{IterG: keys.Iter()}
	switch {
	case !bounds.IsReverse:
		changed.isValid = changed.Seek(bounds.Lower)
	case changed.Seek(bounds.Upper):
		changed.isValid = changed.Prev()
	default:
		changed.isValid = changed.Last()
	}
	return changed
}

// ScanOrdered implements serving.OrderedDataset. Its time depends on the keys that it passes, deleted ones included.
func (s *Store) ScanOrdered(
	bounds keyspace.Bounds, otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
) (freshness.CommitIndex, error) {
	return s.scanState(otherKeys, visit, func(state *readState, index freshness.CommitIndex) error {
		if bytes.Compare(bounds.Lower, bounds.Upper) >= 0 {
			return nil
		}
		stored, err := state.tables.NewIter(&pebble.IterOptions{LowerBound: bounds.Lower, UpperBound: bounds.Upper})
		if err != nil {
			return err
		}
		scan := orderedScan{bounds: bounds, state: state, index: index, stored: stored}
		return errors.Join(scan.visitRows(visit), stored.Close())
	})
}

// scanState visits otherKeys and then calls scan, at one index.
func (s *Store) scanState(
	otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
	scan func(*readState, freshness.CommitIndex) error,
) (freshness.CommitIndex, error) {
	g, err := s.acquireGeneration()
	if err != nil {
		return 0, err
	}
	defer g.release()
	state, index := g.acquireState()
	defer state.release()
	for _, key := range otherKeys {
		value, version, err := state.appendValue(nil, key, index)
		if err != nil || version != 0 && !visit(key, value, version) {
			return index, s.failure.record(err)
		}
	}
	return index, cmp.Or(s.failure.record(scan(state, index)), s.failure.getCause())
}

// orderedScan merges the tables with the keys of the memtables.
type orderedScan struct {
	bounds  keyspace.Bounds
	state   *readState
	index   freshness.CommitIndex
	stored  *pebble.Iterator
	changed []*changedKeyIterator
}

func (o *orderedScan) precedes(a, b []byte) bool {
	if o.bounds.IsReverse {
		return isKeyLess(b, a)
	}
	return isKeyLess(a, b)
}

// takeChangedKey removes and returns the first key of the memtables, or nil if it follows that of o.stored.
func (o *orderedScan) takeChangedKey() (first []byte) {
	for _, changed := range o.changed {
		if changed.isValid && o.bounds.Contains(changed.Item()) && (first == nil || o.precedes(changed.Item(), first)) {
			first = changed.Item()
		}
	}
	if first == nil || o.stored.Valid() && o.precedes(o.stored.Key(), first) {
		return nil
	}
	for _, changed := range o.changed {
		switch {
		case !changed.isValid || !bytes.Equal(changed.Item(), first):
		case o.bounds.IsReverse:
			changed.isValid = changed.Prev()
		default:
			changed.isValid = changed.Next()
		}
	}
	return first
}

func (o *orderedScan) visitRows(visit func(key, value []byte, version freshness.CommitIndex) bool) error {
	for _, m := range o.state.memtables {
		if keys := m.listChangedKeys(o.bounds.Lower); keys != nil {
			o.changed = append(o.changed, seekChangedKeys(keys, &o.bounds))
		}
	}
	seekStored, advanceStored := o.stored.First, o.stored.Next
	if o.bounds.IsReverse {
		seekStored, advanceStored = o.stored.Last, o.stored.Prev
	}
	for seekStored(); o.stored.Error() == nil; {
		if key := o.takeChangedKey(); key != nil {
			// A key that has changed only after index has its state in the tables.
			value, version, isChanged := o.state.findRecentValue(key, o.index)
			if version != 0 && !visit(key, value, version) {
				break
			} else if isChanged && o.stored.Valid() && bytes.Equal(o.stored.Key(), key) {
				advanceStored()
			}
			continue
		}
		if !o.stored.Valid() {
			break
		}
		value, version, err := decodeCurrentRow(o.stored)
		if err != nil || !visit(o.stored.Key(), value, version) {
			return err
		}
		advanceStored()
	}
	return nil
}
