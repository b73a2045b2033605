package storage

import (
	"bytes"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

const (
	// A prefix with over minSampledBytes in the tables is estimated from sampleBytes of its first rows.
	sampleBytes     = 64 << 10
	minSampledBytes = 4 * sampleBytes
)

// EstimatePrefixBytes implements serving.PartitionedDataset. The tables' size includes obsolete rows and whole blocks,
// so it is scaled by the share of current rows in a sample. Rows that are only in a memtable do not count.
func (s *Store) EstimatePrefixBytes(prefix []byte) int {
	g, err := s.acquireGeneration()
	if err != nil {
		return 0
	}
	defer g.release()
	// After an error, the scan reports it.
	estimateTableBytes := func(end []byte) float64 {
		byteCount, _ := g.db.EstimateDiskUsage(prefix, end)
		return float64(byteCount)
	}
	totalBytes := estimateTableBytes(keyspace.ComputePrefixEnd(prefix))
	if totalBytes <= minSampledBytes {
		return 0
	}
	state, _ := g.acquireState()
	defer state.release()
	var rowBytes int
	var sampleEnd []byte
	_ = state.visitStoredRows(prefix, nil, func(key, value []byte, _ freshness.CommitIndex) bool {
		if rowBytes += len(key) - len(prefix) + len(value); rowBytes >= sampleBytes {
			sampleEnd = bytes.Clone(key)
		}
		return sampleEnd == nil
	})
	if sampleEnd == nil {
		return rowBytes
	}
	// Even an empty range has a block of each table that spans it.
	emptyBytes := estimateTableBytes(prefix)
	sampledBytes := max(float64(rowBytes), estimateTableBytes(sampleEnd)-emptyBytes)
	return max(rowBytes, int(float64(rowBytes)*(totalBytes-emptyBytes)/sampledBytes))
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
