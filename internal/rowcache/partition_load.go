package rowcache

import (
	"errors"
	"fmt"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

// maxJoinedCount bounds the changes that a load examines before it releases the lock.
const maxJoinedCount = 4096

var errNoMemory = errors.New("the partition does not fit into the memory")

// PartitionLoad makes one partition complete. The caller sends Request, waits until the stream has reached the index
// of the reply, calls InstallTransfer, and in any case calls End.
type PartitionLoad struct {
	Request partition.Request
	// IsRebuild says that the partition is complete but lacks an order, so the Dataset's CopyPartition can answer.
	IsRebuild bool

	dataset    *Dataset
	tracked    *trackedPartition
	generation uint32
	score      float64
	needsOrder bool
}

// BeginPartitionLoad accepts up to info.ByteCount bytes. It returns nil if the partition is complete or being loaded,
// or if there is no memory.
func (d *Dataset) BeginPartitionLoad(info PartitionInfo) *PartitionLoad {
	d.compressPartitions()
	d.store.Lock()
	defer d.store.Unlock()
	maxBytes := min(info.ByteCount, d.store.computePartitionRoom(), d.store.getMaxPartitionBytes())
	if maxBytes <= 0 || !isTrackable([]byte(info.Prefix)) {
		return nil
	}
	tracked := d.partitions.findPartition([]byte(info.Prefix))
	if tracked == nil {
		tracked = d.trackPartition(info.Prefix)
	}
	if tracked.usage.isLoading || tracked.rows.Load() != nil && !tracked.lacksOrder() {
		return nil
	}
	usage := &tracked.usage
	usage.backoffRoundCount = min(max(2*usage.backoffRoundCount, retryRoundCount), maxRetryRoundCount)
	usage.isLoading, usage.retryRound = true, d.policy.round+usage.backoffRoundCount
	load := &PartitionLoad{
		Request: partition.Request{Prefix: info.Prefix, MaxBytes: maxBytes},
		dataset: d, tracked: tracked, generation: d.generation.Load(), score: info.Score,
		IsRebuild: tracked.lacksOrder(), needsOrder: usage.needsOrder,
	}
	d.policy.loadTrimIndexes[load] = d.policy.trimIndex
	return load
}

// End allows another load of the partition.
func (l *PartitionLoad) End() {
	l.dataset.store.Lock()
	defer l.dataset.store.Unlock()
	l.tracked.usage.isLoading = false
	delete(l.dataset.policy.loadTrimIndexes, l)
}

// InstallTransfer adds the changes that follow transfer from the window, and then makes the partition complete. It
// returns partition.ErrTooLarge for a transfer without rows.
func (l *PartitionLoad) InstallTransfer(transfer *partition.Transfer) error {
	store := l.dataset.store
	if err := l.reserveMemory(transfer); err != nil {
		return err
	}
	rows, err := transfer.BuildRows(&store.allocator, l.Request.Prefix, l.generation)
	if err == nil && l.needsOrder {
		rows.BuildOrder()
	}
	store.Lock()
	defer store.Unlock()
	if err != nil {
		store.addPartitionBytes(-transfer.Size.GetBytes())
		return err
	}
	rows, err = l.joinStream(transfer, rows)
	if store.addPartitionBytes(rows.GetBytes() - transfer.Size.GetBytes()); err != nil {
		store.addPartitionBytes(-rows.GetBytes())
		rows.Free()
		return err
	}
	l.dataset.RecordBlockedViews(&lookup.Answer{AsOf: transfer.Index, BlockedViews: transfer.BlockedViews})
	if previous := l.tracked.rows.Swap(rows); previous != nil {
		store.addPartitionBytes(-previous.GetBytes())
		previous.Free()
	} else {
		store.partitionCount.Add(1)
		l.dataset.policy.completeCount++
	}
	l.dataset.recordInstallation(l.tracked, l.score)
	if !l.dataset.HasPartitionsOnlyForPages {
		store.Table.IsObsolete = func(key []byte) bool { return l.dataset.findRows(key) != nil }
	}
	return nil
}

func (l *PartitionLoad) reserveMemory(transfer *partition.Transfer) error {
	store := l.dataset.store
	store.Lock()
	defer store.Unlock()
	if transfer.ExcessBytes > 0 {
		usage := &l.tracked.usage
		usage.minBytes, usage.retryRound, usage.backoffRoundCount = transfer.ExcessBytes, 0, 0
		return partition.ErrTooLarge
	}
	if err := l.checkTransfer(transfer); err != nil {
		return err
	}
	if transfer.Size.GetBytes() > store.computePartitionRoom() {
		return errNoMemory
	}
	store.addPartitionBytes(transfer.Size.GetBytes())
	return nil
}

// checkTransfer fails unless the window leads from transfer to the stream's position. The caller holds the lock.
func (l *PartitionLoad) checkTransfer(transfer *partition.Transfer) error {
	d := l.dataset
	w, lineage := &d.window, d.Tracker.GetLineage()
	status := d.getStatuses().tables[string(keyspace.GetTable([]byte(l.Request.Prefix)))]
	switch {
	case d.isClosed || d.generation.Load() != l.generation:
		return errors.New("the stream has ended or had a gap since the request")
	case transfer.Index < max(w.from, w.minKnownIndex, lineage.GetStart()) || transfer.Index > w.through:
		return fmt.Errorf("index=%d is outside the window from=%d through=%d", transfer.Index, w.from, w.through)
	case transfer.Lineage != "" && lineage.DivergesFrom(w.through, transfer.Lineage):
		return fmt.Errorf("the sender has another history than the stream at index=%d", transfer.Index)
	case status.Reason != "":
		return errors.New(status.Reason)
	}
	return nil
}

// joinStream returns rows, or their replacement, at the stream's position. The caller holds the lock, which it
// releases between steps.
func (l *PartitionLoad) joinStream(transfer *partition.Transfer, rows *partition.Rows) (*partition.Rows, error) {
	store, w := l.dataset.store, &l.dataset.window
	for number := w.findFirstAfter(transfer.Index); ; {
		if err := l.checkTransfer(transfer); err != nil {
			return rows, err
		}
		for end := min(w.end, number+maxJoinedCount); number < end; number++ {
			// A released change lacks its value, but a later change of its key follows.
			next := w.getChange(number)
			if !l.tracked.hasKey(next.key) || negativecontrol.IsEnabled(negativecontrol.UnjoinedPartitions) {
				continue
			}
			entry := next.convertToEntry()
			updated, err := rows.ApplyChange(next.hash, next.key, &entry)
			if err != nil {
				return rows, err
			}
			if updated != rows {
				rows.Free()
			}
			rows = updated
		}
		if number == w.end {
			return rows, nil
		}
		store.Unlock()
		store.Lock()
	}
}
