package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// EstimatePrefixBytes implements serving.PartitionedDataset.
func (s *Store) EstimatePrefixBytes(prefix []byte) int {
	g, err := s.acquireGeneration()
	if err != nil {
		return 0
	}
	defer g.release()
	// After an error, the scan reports it.
	byteCount, _ := g.db.EstimateDiskUsage(prefix, keyspace.ComputePrefixEnd(prefix))
	return int(byteCount)
}

// ScanPartition implements serving.PartitionedDataset.
func (s *Store) ScanPartition(
	prefix []byte, otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
) (freshness.CommitIndex, error) {
	return s.scanState(otherKeys, visit, func(_ *generation, state *readState, index freshness.CommitIndex) error {
		if recentKeys, needsMore := state.visitRecentRows(prefix, index, visit); needsMore {
			return state.visitStoredRows(prefix, recentKeys, visit)
		}
		return nil
	})
}

// visitRecentRows visits the rows of a partition whose state at index is in a memtable, and returns their keys with
// the deleted ones. Its time depends on the changes of the partition's slot only.
func (s *readState) visitRecentRows(
	prefix []byte, index freshness.CommitIndex, visit func(key, value []byte, version freshness.CommitIndex) bool,
) (recentKeys map[string]bool, needsMore bool) {
	recentKeys = map[string]bool{}
	for _, m := range s.memtables {
		m.mutex.RLock()
		number, list := m.slotChains[computeChainIndex(keyspace.ComputeSlot(prefix), prefix)], m.changeList
		m.mutex.RUnlock()
		for ; number != 0; number = list.entries[number-1].previousInChain {
			next := list.getChange(number)
			if next.Index > index || !bytes.HasPrefix(next.Key, prefix) || recentKeys[string(next.Key)] {
				continue
			}
			recentKeys[string(next.Key)] = true
			if next.Kind == change.KindSet && !visit(next.Key, next.Value, next.Index) {
				return nil, false
			}
		}
	}
	return recentKeys, true
}

// visitStoredRows visits the rows with prefix whose keys are not in recentKeys.
func (s *readState) visitStoredRows(
	prefix []byte, recentKeys map[string]bool, visit func(key, value []byte, version freshness.CommitIndex) bool,
) error {
	iterator, err := s.tables.NewIter(&pebble.IterOptions{
		LowerBound: prefix, UpperBound: keyspace.ComputePrefixEnd(prefix),
	})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid(); iterator.Next() {
		if recentKeys[string(iterator.Key())] {
			continue
		}
		value, version, err := decodeCurrentRow(iterator)
		if err != nil || !visit(iterator.Key(), value, version) {
			return errors.Join(err, iterator.Close())
		}
	}
	return iterator.Close()
}
