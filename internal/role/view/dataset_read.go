package view

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// maxInlineStepCount bounds the evaluations of one ReadCachedRows.
const maxInlineStepCount = 256 << 10

// GetTracker implements stream.Feed.
func (d *dataset) GetTracker() *freshness.Tracker { return d.tracker }

// ReadChanges implements stream.Feed.
func (d *dataset) ReadChanges(after freshness.CommitIndex, visit func(change.Segment) bool) error {
	return d.tail.ReadChanges(after, visit)
}

// ReadRows implements serving.Dataset.
func (d *dataset) ReadRows(keys [][]byte, visit func(keyIndex int, value []byte, version freshness.CommitIndex)) (freshness.CommitIndex, error) {
	d.readMutex.RLock()
	defer d.readMutex.RUnlock()
	err := d.visitRows(keys, func(keyIndex int, value []byte, version freshness.CommitIndex) {
		if version != 0 {
			visit(keyIndex, value, version)
		}
	})
	return d.position, err
}

// ReadCachedRows implements serving.CachedDataset. It visits nothing during a write, of a view on disk or of costly
// rows, because waiting would delay the reads of other views on the same connection.
func (d *dataset) ReadCachedRows(keys [][]byte, visit func(keyIndex int, value []byte, version freshness.CommitIndex)) freshness.CommitIndex {
	if !d.readMutex.TryRLock() {
		return 0
	}
	defer d.readMutex.RUnlock()
	if d.pipeline == nil || d.pipeline.GetDisk() != nil || int64(len(keys))*d.pipeline.GetMaxReadSteps() > maxInlineStepCount {
		return 0
	}
	_ = d.visitRows(keys, visit) // Only a disk can fail.
	return d.position
}

// visitRows visits absent rows too. It requires readMutex.
func (d *dataset) visitRows(keys [][]byte, visit func(keyIndex int, value []byte, version freshness.CommitIndex)) error {
	readRow := d.pipeline.ReadRow
	switch {
	case d.pipeline == nil:
		return errStopped
	case d.previousRows != nil:
		readRow = d.previousRows.ReadRow
	default:
		d.pipeline.PrefetchRows(keys)
	}
	var buffer []byte
	for i, key := range keys {
		value, version := readRow(&buffer, key)
		visit(i, value, version)
	}
	return d.pipeline.GetDisk().GetError()
}

// ScanOrdered implements serving.OrderedDataset.
func (d *dataset) ScanOrdered(
	bounds keyspace.Bounds, otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
) (freshness.CommitIndex, error) {
	d.readMutex.RLock()
	defer d.readMutex.RUnlock()
	needsMore := true
	err := d.visitRows(otherKeys, func(keyIndex int, value []byte, version freshness.CommitIndex) {
		needsMore = needsMore && (version == 0 || visit(otherKeys[keyIndex], value, version))
	})
	switch {
	case err != nil || !needsMore:
		return d.position, err
	case d.previousRows != nil:
		err = d.previousRows.ScanRows(bounds, visit)
	default:
		err = d.pipeline.ScanRows(bounds, visit)
	}
	return d.position, cmp.Or(d.pipeline.GetDisk().GetError(), err)
}

// ScanPartition implements serving.PartitionedDataset.
func (d *dataset) ScanPartition(
	prefix []byte, otherKeys [][]byte, visit func(key, value []byte, version freshness.CommitIndex) bool,
) (freshness.CommitIndex, error) {
	return d.ScanOrdered(keyspace.Bounds{Lower: prefix, Upper: keyspace.ComputePrefixEnd(prefix)}, otherKeys, visit)
}

// EstimatePrefixBytes implements serving.PartitionedDataset. It leaves the size to the scan.
func (d *dataset) EstimatePrefixBytes([]byte) int { return 0 }

// GetLastDelete returns an index at or after the last delete in the slot of key that a finished read has seen.
func (d *dataset) GetLastDelete(key []byte) freshness.CommitIndex {
	if deletes := d.lastDeletes.Load(); deletes != nil {
		return deletes.GetLastDelete(key)
	}
	return freshness.MaxCommitIndex
}

// OpenSnapshot implements stream.Feed for a small view. Caches need none, because they read the rows that they miss.
func (d *dataset) OpenSnapshot(filter change.Filter) (change.Snapshot, error) {
	if !d.lockPipeline() {
		return nil, errStopped
	}
	defer d.writeMutex.Unlock()
	var buffer []byte
	snapshot, rows, byteCount := &outputSnapshot{index: d.position}, d.pipeline.TakeSnapshot(), 0
	for key := range rows.ListKeys() {
		key = slices.Clone(key)
		value, version := rows.ReadRow(&buffer, key)
		if byteCount += len(key) + len(value); byteCount > maxRecentBytes {
			return nil, fmt.Errorf("view=%s exceeds the limit of %d bytes for a snapshot", d.view.Name, maxRecentBytes)
		}
		row := change.Change{Index: version, Slot: keyspace.ComputeSlot(key), Key: key, Value: slices.Clone(value)}
		if filter.Matches(&row) {
			snapshot.rows = append(snapshot.rows, row)
		}
	}
	slices.SortFunc(snapshot.rows, func(a, b change.Change) int { return bytes.Compare(a.Key, b.Key) })
	return snapshot, d.pipeline.GetError()
}

type outputSnapshot struct {
	index freshness.CommitIndex
	rows  []change.Change
}

func (s *outputSnapshot) GetIndex() freshness.CommitIndex { return s.index }

func (s *outputSnapshot) ReadRows(maxBytes int) (rows change.Batch, err error) {
	if len(s.rows) == 0 {
		return nil, io.EOF
	}
	for ; len(s.rows) > 0 && len(rows) <= maxBytes; s.rows = s.rows[1:] {
		rows = rows.Append(s.rows[0])
	}
	return rows, nil
}

func (s *outputSnapshot) Close() error { return nil }
