package storage

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const tableRowCount = 3000

func formatTableKey(rowIndex int) []byte { return fmt.Appendf(nil, "price:{s}:%05d", rowIndex) }

// formatTableValue returns "" for every seventh row, which is absent.
func formatTableValue(rowIndex, valueBytes int) string {
	if rowIndex%7 == 0 {
		return ""
	}
	return fmt.Sprint(rowIndex, strings.Repeat("v", valueBytes))
}

// openTableStore returns a store whose rows are only in its tables.
func openTableStore(t *testing.T, fileSystem vfs.FS, valueBytes int) *Store {
	options := buildTestOptions(fileSystem)
	options.RowCacheBytes, options.BlockCacheBytes, options.MemtableBytes = 1, 1<<20, 64<<20
	store, err := Open(options)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, store.Close()) })
	restore, err := store.BeginReset(1)
	require.NoError(t, err)
	var rows change.Batch
	for i := range tableRowCount {
		if value := formatTableValue(i, valueBytes); value != "" {
			rows = rows.AppendSet(1, formatTableKey(i), []byte(value))
		}
	}
	require.NoError(t, restore.AddRows(rows))
	require.NoError(t, restore.Commit())
	store.current.Load().rowCache.close()
	return store
}

func requireRowsInRequestOrder(t *testing.T, store *Store, keyCount, valueBytes int) {
	rowIndexes, keys := rand.Perm(tableRowCount)[:keyCount], make([][]byte, keyCount)
	var expected, actual []string
	for i, rowIndex := range rowIndexes {
		if keys[i] = formatTableKey(rowIndex); formatTableValue(rowIndex, valueBytes) != "" {
			expected = append(expected, fmt.Sprint(i, formatTableValue(rowIndex, valueBytes)))
		}
	}
	_, err := store.ReadRows(keys, func(keyIndex int, value []byte, _ freshness.CommitIndex) {
		actual = append(actual, fmt.Sprint(keyIndex, string(value)))
	})
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

// The sizes cover Get, the iterator, its end among sparse keys, and both limits of readAhead.
func TestSortedReadVisitsRowsInRequestOrder(t *testing.T) {
	for _, valueBytes := range []int{10, 5000} {
		store := openTableStore(t, vfs.NewMem(), valueBytes)
		for _, keyCount := range []int{1, minIteratorKeys - 1, 200, tableRowCount} {
			requireRowsInRequestOrder(t, store, keyCount, valueBytes)
		}
	}
}

func TestDiskReadsOfOneFillOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const keyCount, readDuration = 100, time.Millisecond
		var isSlow atomic.Bool
		store := openTableStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt && isSlow.Load() {
				time.Sleep(readDuration)
			}
			return nil
		})), 2000)
		requireRowsInRequestOrder(t, store, keyCount, 2000)
		isSlow.Store(true)
		startedAt := time.Now()
		requireRowsInRequestOrder(t, store, keyCount, 2000)
		require.Greater(t, time.Since(startedAt), readDuration)
		require.Less(t, time.Since(startedAt), keyCount*readDuration/5)
	})
}
