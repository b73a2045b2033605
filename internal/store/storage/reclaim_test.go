package storage

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

func formatRowKey(number int) []byte { return fmt.Appendf(nil, "order:{s1}:%06d", number) }

// applyRowRange sets the rows from start up to end in one segment, or deletes them if value is nil. It then waits for
// the background work, so it must run in a bubble.
func applyRowRange(t *testing.T, store *Store, start, end int, value []byte) {
	index, changes := store.GetPosition()+1, change.Batch{}
	for number := start; number < end; number++ {
		if value == nil {
			changes = changes.AppendDelete(index, formatRowKey(number))
		} else {
			changes = changes.AppendSet(index, formatRowKey(number), value)
		}
	}
	require.NoError(t, store.ApplySegment(change.Segment{From: index - 1, Through: index, Changes: changes}))
	synctest.Wait()
}

func openSizedStore(t *testing.T, fileSystem vfs.FS, memtableBytes, logBytes int64) *Store {
	options := buildTestOptions(fileSystem)
	options.MemtableBytes, options.LogRetentionBytes = memtableBytes, logBytes
	store, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { _ = store.Close() })
	return store
}

func TestRepeatedSortedFeedBoundsObsoleteRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount, segmentLength, valueBytes, memtableBytes = 12_000, 250, 4 << 10, 4 << 20
		store := openSizedStore(t, vfs.NewMem(), memtableBytes, 1<<20)
		for range 4 {
			for start := 0; start < rowCount; start += segmentLength {
				applyRowRange(t, store, start, start+segmentLength, make([]byte, valueBytes))
			}
			require.Less(t, store.current.Load().db.Metrics().Total().TablesSize, int64(rowCount*valueBytes+24*memtableBytes))
		}
	})
}

func TestRestoreReclaimsSpaceAndKeepsRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Two copies of the rows take five sixths of the disk.
		const rowCount, segmentLength, valueBytes = 1280, 32, 8 << 10
		disk, value := sizedDisk{FS: vfs.NewMem(), t: t}, make([]byte, valueBytes)
		store := openSizedStore(t, disk, 512<<10, 4<<20)
		for range 2 {
			for start := 0; start < rowCount; start += segmentLength {
				applyRowRange(t, store, start, start+segmentLength, value)
			}
		}
		restore, err := store.BeginReset(1000)
		require.NoError(t, err)
		defer restore.Abort()
		for number := range rowCount {
			require.NoError(t, restore.AddRows(change.Batch{}.AppendSet(1000, formatRowKey(number), value)))
			synctest.Wait()
			usage, _ := disk.GetDiskUsage("/")
			require.Positive(t, usage.AvailBytes, "number=%d", number)
		}
		keptCount := 0
		require.NoError(t, store.ScanPrefix(nil, func(_, _ []byte, _ freshness.CommitIndex) bool { keptCount++; return true }))
		require.Equal(t, rowCount, keptCount)
		require.NoError(t, restore.Commit())
	})
}

func TestFullDiskReleasesFlushedLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, history := vfs.NewMem(), newModel(1)
		store := openTestStore(t, disk)
		for len(listLogPaths(t, disk)) < minLogFileCount || store.current.Load().flushedPosition.Load()+5 < uint64(store.GetPosition()) {
			history.applySegments(t, store, 1)
			synctest.Wait()
		}
		history.applySegments(t, store, 3)
		require.NoError(t, store.Sync())
		store.Abort(syscall.ENOSPC)
		require.Less(t, len(listLogPaths(t, disk)), minLogFileCount/2)
		store = openTestStore(t, disk)
		defer func() { require.NoError(t, store.Close()) }()
		require.Equal(t, history.position, store.GetPosition())
		history.requireState(t, store)
	})
}

func TestOpenOnFullDiskReleasesFlushedLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, history := vfs.NewCrashableMem(), newModel(1)
		store := openTestStore(t, disk)
		for len(listLogPaths(t, disk)) < minLogFileCount || store.current.Load().flushedPosition.Load()+5 < uint64(store.GetPosition()) {
			history.applySegments(t, store, 1)
			synctest.Wait()
		}
		history.applySegments(t, store, 3)
		require.NoError(t, store.Sync())
		synctest.Wait()
		crashed := disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, store.Close())
		// A file in memory has no pages to evict, so the copy of atomicfile.Rewrite gets space.
		full := errorfs.Wrap(crashed, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && !strings.HasSuffix(operation.Path, atomicfile.TemporarySuffix) &&
				len(listLogPaths(t, crashed)) >= minLogFileCount/2 {
				return syscall.ENOSPC
			}
			return nil
		}))
		store = openTestStore(t, full)
		defer func() { require.NoError(t, store.Close()) }()
		require.Equal(t, history.position, store.GetPosition())
		history.requireState(t, store)
	})
}

func TestReclaimSpaceRemovesOnlyFlushedLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		disk, history := vfs.NewCrashableMem(), newModel(1)
		store := openTestStore(t, disk)
		for len(listLogPaths(t, disk)) < minLogFileCount || store.current.Load().flushedPosition.Load()+5 < uint64(store.GetPosition()) {
			history.applySegments(t, store, 1)
			synctest.Wait()
		}
		history.applySegments(t, store, 3)
		require.NoError(t, store.Sync())
		synctest.Wait()
		options, crashed := store.options, disk.CrashClone(vfs.CrashCloneCfg{})
		require.NoError(t, store.Close())
		options.FileSystem = crashed
		require.NoError(t, ReclaimSpace(options))
		require.Less(t, len(listLogPaths(t, crashed)), minLogFileCount/2)
		store = openTestStore(t, crashed)
		defer func() { require.NoError(t, store.Close()) }()
		require.Equal(t, history.position, store.GetPosition())
		history.requireState(t, store)
	})
}

// The deletes are in the memtable, or in a table in which values hide them from Pebble's own heuristics.
func TestScansRemoveTheDeletedKeysThatTheyPass(t *testing.T) {
	const deletedCount = 20_000
	for variant := range 4 {
		isReverse, isFlushed := variant%2 == 1, variant >= 2
		synctest.Test(t, func(t *testing.T) {
			store := openSizedStore(t, vfs.NewMem(), 64<<20, 1<<20)
			g := store.current.Load()
			applyRowRange(t, store, 0, deletedCount+2, []byte("placed"))
			require.NoError(t, g.flushActiveMemtable())
			applyRowRange(t, store, 1, deletedCount+1, nil)
			if isFlushed {
				applyRowRange(t, store, 100_000, 110_000, make([]byte, 1000))
				require.NoError(t, g.flushActiveMemtable())
			}
			bounds := (&lookup.Range{IsReverse: isReverse}).ComputeBounds([]byte("order:{s1}:0"))
			for range 2 * maxSkippedKeyCount / deletedCount {
				rowCount := 0
				_, err := store.ScanOrdered(bounds, nil, func(_, _ []byte, _ freshness.CommitIndex) bool { rowCount++; return rowCount < 2 })
				require.NoError(t, err)
				require.Equal(t, 2, rowCount)
				time.Sleep(time.Second)
			}
			require.Zero(t, g.getActiveMemtable().byteCount)
			stored, err := g.db.NewIter(&pebble.IterOptions{LowerBound: bounds.Lower, UpperBound: bounds.Upper})
			require.NoError(t, err)
			require.True(t, stored.First() && stored.Next())
			require.Less(t, (&orderedScan{stored: stored}).countSkippedKeys(), minSkippedKeyCount)
			require.NoError(t, stored.Close())
		})
	}
}
