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

// ScanOrdered implements serving.OrderedDataset. Scans that pass many deleted keys have them removed in the background.
func (s *Store) ScanOrdered(
	bounds keyspace.Bounds, otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
) (freshness.CommitIndex, error) {
	return s.scanState(otherKeys, visit, func(g *generation, state *readState, index freshness.CommitIndex) error {
		if bytes.Compare(bounds.Lower, bounds.Upper) >= 0 {
			return nil
		}
		stored, err := state.tables.NewIter(&pebble.IterOptions{LowerBound: bounds.Lower, UpperBound: bounds.Upper})
		if err != nil {
			return err
		}
		scan := orderedScan{bounds: bounds, state: state, index: index, stored: stored}
		err = scan.visitRows(visit)
		g.recordSkippedKeys(scan.computePassedBounds(), scan.countSkippedKeys())
		return errors.Join(err, stored.Close())
	})
}

// scanState visits otherKeys and then calls scan, at one index.
func (s *Store) scanState(
	otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
	scan func(*generation, *readState, freshness.CommitIndex) error,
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
	return index, cmp.Or(s.failure.record(scan(g, state, index)), s.failure.getCause())
}

// orderedScan merges the tables with the keys of the memtables.
type orderedScan struct {
	bounds  keyspace.Bounds
	state   *readState
	index   freshness.CommitIndex
	stored  *pebble.Iterator
	changed []*changedKeyIterator
	// deletedKeyCount counts the keys of the memtables that had no row.
	deletedKeyCount int
	// lastKey is that of the row that ended the scan, or nil. It is valid while stored is open.
	lastKey []byte
}

// countSkippedKeys adds the tombstones and obsolete versions that Pebble has passed.
func (o *orderedScan) countSkippedKeys() int {
	stats := o.stored.Stats()
	countSteps := func(kind pebble.IteratorStatsKind) int {
		return stats.ForwardStepCount[kind] + stats.ReverseStepCount[kind]
	}
	return o.deletedKeyCount + countSteps(pebble.InternalIterCall) - countSteps(pebble.InterfaceCall)
}

func (o *orderedScan) computePassedBounds() keyspace.Bounds {
	passed := o.bounds
	if o.lastKey != nil && passed.IsReverse {
		passed.Lower = o.lastKey
	} else if o.lastKey != nil {
		passed.Upper = o.lastKey
	}
	return passed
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
			if version == 0 {
				o.deletedKeyCount++
			} else if !visit(key, value, version) {
				o.lastKey = key
				break
			}
			if isChanged && o.stored.Valid() && bytes.Equal(o.stored.Key(), key) {
				advanceStored()
			}
			continue
		}
		if !o.stored.Valid() {
			break
		}
		value, version, err := decodeCurrentRow(o.stored)
		if err != nil || !visit(o.stored.Key(), value, version) {
			o.lastKey = o.stored.Key()
			return err
		}
		advanceStored()
	}
	return nil
}
