package storage

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/testing/crashfs"
)

const sortedSegmentLength = maxChunkLength + 100

// applySortedSegment adds the next rows of a sorted feed, and changes a row on either side of it.
func applySortedSegment(t *testing.T, store *Store) {
	index := store.GetPosition() + 1
	changes := change.Batch(nil).AppendSet(index, []byte("order:a"), nil).AppendSet(index, []byte("stock:a"), nil)
	for i := range sortedSegmentLength {
		changes = changes.AppendSet(index, fmt.Appendf(nil, "price:%03d:%05d", index, i), nil)
	}
	require.NoError(t, store.ApplySegment(change.Segment{From: index - 1, Through: index, Changes: changes}))
}

func waitForFlush(store *Store) {
	g := store.current.Load()
	g.flushSemaphore <- struct{}{}
	<-g.flushSemaphore
}

func TestSortedFeedBypassesLevelZero(t *testing.T) {
	store := openTestStore(t, vfs.NewMem())
	defer func() { require.NoError(t, store.Close()) }()
	for range 8 {
		applySortedSegment(t, store)
		waitForFlush(store)
	}
	metrics := store.current.Load().db.Metrics()
	require.Less(t, metrics.Levels[0].TableBytesIngested*4, metrics.Total().TableBytesIngested)
}

// TestFlushOfSeveralTablesIsAtomic crashes before each operation on the tables and the MANIFEST.
func TestFlushOfSeveralTablesIsAtomic(t *testing.T) {
	var mutex sync.Mutex
	var crashedDisks []*crashfs.FileSystem
	disk, isFlushing := crashfs.New(), false
	store := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isFlushing && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.Contains(operation.Path, "/log") {
			crashedDisks = append(crashedDisks, cloneAfterCrash(disk, len(crashedDisks)%3*50, uint64(len(crashedDisks))))
		}
		return nil
	})))
	defer func() { require.NoError(t, store.Close()) }()
	applySortedSegment(t, store)
	waitForFlush(store)
	setFlushing := func(value bool) {
		mutex.Lock()
		defer mutex.Unlock()
		isFlushing = value
	}
	setFlushing(true)
	applySortedSegment(t, store)
	waitForFlush(store)
	setFlushing(false)
	require.Greater(t, len(crashedDisks), 10)
	for _, crashedDisk := range crashedDisks {
		restarted, rowCount := openTestStore(t, crashedDisk), 0
		position := restarted.GetPosition()
		require.NoError(t, restarted.ScanPrefix(nil, func(key, _ []byte, version freshness.CommitIndex) bool {
			if rowCount++; key[0] != 'p' {
				require.Equal(t, position, version)
			}
			return true
		}))
		require.NotZero(t, position)
		require.Equal(t, 2+int(position)*sortedSegmentLength, rowCount)
		require.NoError(t, restarted.Close())
	}
}
