package rowcache

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

// PartitionInfo describes a complete partition, or one to be loaded.
type PartitionInfo struct {
	// Prefix is a result of keyspace.GetPartitionPrefix.
	Prefix string
	// ByteCount is the size without compression.
	ByteCount int
	// Score is the memory that entries of its recently read keys would take, as a multiple of ByteCount.
	Score float64
}

func sortByScore(partitions []PartitionInfo) {
	slices.SortFunc(partitions, func(a, b PartitionInfo) int {
		return cmp.Or(cmp.Compare(b.Score, a.Score), cmp.Compare(a.Prefix, b.Prefix))
	})
}

// ListPartitions returns the complete partitions, the highest Score first.
func (d *Dataset) ListPartitions() (partitions []PartitionInfo) {
	d.store.Lock()
	for tracked := range d.partitions.iteratePartitions() {
		if rows := tracked.rows.Load(); rows != nil {
			partitions = append(partitions, PartitionInfo{tracked.prefix, rows.GetExpandedBytes(), tracked.usage.score})
		}
	}
	d.store.Unlock()
	sortByScore(partitions)
	return partitions
}

// ClosePartitions frees the complete partitions of a Dataset whose stream has ended, and refuses later ones.
func (d *Dataset) ClosePartitions() {
	d.store.Lock()
	defer d.store.Unlock()
	d.isClosed = true
	d.dropPartitions("")
}

// DropPartitions frees the complete partitions.
func (d *Dataset) DropPartitions() {
	d.store.Lock()
	defer d.store.Unlock()
	d.dropPartitions("")
}

// CopyPartition answers request from a complete partition.
func (d *Dataset) CopyPartition(request partition.Request) (*partition.Transfer, error) {
	return new(PartitionCopier).CopyPartition(d, request)
}

// PartitionCopier reuses its memory, so each result is valid until the next call. Its zero value is ready for use.
type PartitionCopier struct {
	snapshot partition.Snapshot
	transfer partition.Transfer
}

// CopyPartition is Dataset.CopyPartition.
func (c *PartitionCopier) CopyPartition(d *Dataset, request partition.Request) (*partition.Transfer, error) {
	snapshot, transfer := &c.snapshot, &c.transfer
	d.store.Lock()
	rows, position, statuses := d.findRows([]byte(request.Prefix)), d.window.through, d.getStatuses()
	status := statuses.tables[string(keyspace.GetTable([]byte(request.Prefix)))]
	if rows == nil || status.Reason != "" {
		d.store.Unlock()
		return nil, fmt.Errorf("partition=%.80q is not complete and current here", request.Prefix)
	}
	snapshot.CopyFrom(rows)
	lineage := d.Tracker.GetLineage().EncodeRange(position, position)
	blockedViews := statuses.streamed.views.ComputeUnion(statuses.reported.views)
	d.store.Unlock()
	transfer.Reset(snapshot.GetBytes())
	transfer.Index, transfer.Lineage, transfer.BlockedViews = position, lineage, blockedViews
	absentFrom := snapshot.AbsentFrom
	for row := range snapshot.IterateRows {
		if !row.IsDeleted && (status.row == nil || row.Resolve(status.row)) {
			transfer.AddRow(row)
		} else {
			absentFrom = max(absentFrom, row.Version)
		}
	}
	if transfer.AbsentFrom = absentFrom; transfer.Size.GetBytes() > request.MaxBytes {
		return &partition.Transfer{ExcessBytes: transfer.Size.GetBytes()}, nil
	}
	return transfer, nil
}

// The methods below require the Store's lock.

// IsPartitionComplete reports whether d holds every row of the partition of key.
func (d *Dataset) IsPartitionComplete(key []byte) bool { return d.findRows(key) != nil }

// findRows returns nil unless the partition of key is complete, and answers keys.
func (d *Dataset) findRows(key []byte) *partition.Rows {
	if tracked := d.partitions.findPartition(key); tracked != nil && !d.HasPartitionsOnlyForPages {
		return tracked.rows.Load()
	}
	return nil
}

// updatePartition applies next to its partition tracked, if that is complete, and keeps the replaced version for pinned
// reads. A partition that outgrows the memory returns to keys.
func (d *Dataset) updatePartition(tracked *trackedPartition, next *windowChange) {
	if tracked == nil || tracked.rows.Load() == nil {
		return
	}
	rows := tracked.rows.Load()
	var replaced entrytable.Entry
	if rows.Peek(next.hash, next.key, &replaced); next.replaced.index == 0 {
		d.keepReplacedVersion(next, &replaced)
	}
	if !replaced.Found && negativecontrol.IsEnabled(negativecontrol.FalseAbsences) {
		return
	}
	previousBytes, entry := rows.GetBytes(), next.convertToEntry()
	updated, err := rows.ApplyChange(next.hash, next.key, &entry)
	if updated != rows {
		tracked.rows.Store(updated)
		rows.Free()
	}
	d.store.addPartitionBytes(updated.GetBytes() - previousBytes)
	if err != nil || d.store.computePartitionRoom() < 0 || updated.GetExpandedBytes() > d.store.getMaxPartitionBytes() {
		tracked.usage.minBytes = 2 * updated.GetExpandedBytes()
		d.dropPartition(tracked)
	}
}

// dropPartition keeps the measurements, so a partition that was dropped for another cause than its score returns soon.
func (d *Dataset) dropPartition(tracked *trackedPartition) {
	if rows := tracked.rows.Swap(nil); rows != nil {
		byteCount := rows.GetBytes()
		rows.Free()
		d.store.addPartitionBytes(-byteCount)
		d.store.partitionCount.Add(-1)
		d.policy.completeCount--
		if !d.isClosed {
			d.store.droppedPartitionCount.Add(1)
		}
	}
}

// dropPartitions drops those whose keys start with prefix.
func (d *Dataset) dropPartitions(prefix string) {
	for tracked := range d.partitions.iteratePartitions() {
		if strings.HasPrefix(tracked.prefix, prefix) {
			d.dropPartition(tracked)
		}
	}
}
