package storage

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/testing/crashfs"
)

// runWithStore runs test in a synctest bubble, which also fails if Close leaves a goroutine behind.
func runWithStore(t *testing.T, test func(t *testing.T, store *Store, history *model)) {
	synctest.Test(t, func(t *testing.T) {
		store := openTestStore(t, crashfs.New())
		defer func() { require.NoError(t, store.Close()) }()
		test(t, store, newModel(1))
	})
}

// listFilePaths returns every file under directory, sorted.
func listFilePaths(t *testing.T, fileSystem vfs.FS, directory string) (paths []string) {
	names, err := fileSystem.List(directory)
	require.NoError(t, err)
	for _, name := range slices.Sorted(slices.Values(names)) {
		path := fileSystem.PathJoin(directory, name)
		if info, err := fileSystem.Stat(path); err == nil && info.IsDir() {
			paths = append(paths, listFilePaths(t, fileSystem, path)...)
		} else if err == nil {
			paths = append(paths, path)
		}
	}
	return paths
}

func listLogPaths(t *testing.T, fileSystem vfs.FS) []string {
	return slices.DeleteFunc(listFilePaths(t, fileSystem, testDirectory), func(path string) bool { return !strings.HasSuffix(path, ".log") || !strings.Contains(path, "/log/") })
}

func TestRowsAndLogSurviveRestart(t *testing.T) {
	for name, fileSystem := range map[string]vfs.FS{"memory": crashfs.New(), "disk": vfs.Default} {
		t.Run(name, func(t *testing.T) {
			options, history := buildTestOptions(fileSystem), newModel(1)
			options.Directory = t.TempDir()
			store, err := Open(options)
			require.NoError(t, err)
			history.applySegments(t, store, 5)
			require.NoError(t, history.restoreInto(store))
			resetIndex := history.position
			for range 4 {
				history.applySegments(t, store, 20)
				require.NoError(t, store.Close())
				store, err = Open(options)
				require.NoError(t, err)
				require.Equal(t, history.position, store.GetTracker().Load().Position)
				history.requireState(t, store)
				for after := resetIndex; after <= history.position+1; after += 3 {
					require.NoError(t, history.verifyChanges(t, store, after))
				}
				require.ErrorIs(t, history.verifyChanges(t, store, resetIndex-1), change.ErrTruncated)
			}
			require.NoError(t, store.Close())
		})
	}
}

func TestPointReadsAndScansMatchModel(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, history *model) {
		history.applySegments(t, store, 400)
		state := history.computeState(history.position)
		keys, expected, actual := [][]byte{nil, positionKey}, map[string]testRow{}, map[string]testRow{}
		for range 300 {
			keys = append(keys, []byte(history.generateKey()))
		}
		for _, key := range keys {
			value, version, err := store.Get(key)
			require.NoError(t, err)
			require.Equal(t, state[string(key)], testRow{string(value), version})
			version, err = store.GetVersion(key)
			require.NoError(t, err)
			require.Equal(t, state[string(key)].version, version)
			if version != 0 {
				expected[string(key)] = state[string(key)]
			}
		}
		index, err := store.ReadRows(keys, func(i int, value []byte, version freshness.CommitIndex) {
			actual[string(keys[i])] = testRow{string(value), version}
		})
		require.NoError(t, err)
		require.Equal(t, history.position, index)
		require.Equal(t, expected, actual)

		for _, prefix := range []string{"", "\x00", "price", "price:", "stock:{s3}", "\xff", "other"} {
			var actualKeys []string
			require.NoError(t, store.ScanPrefix([]byte(prefix), func(key, value []byte, version freshness.CommitIndex) bool {
				require.Equal(t, state[string(key)], testRow{string(value), version})
				actualKeys = append(actualKeys, string(key))
				return true
			}))
			expectedKeys := slices.DeleteFunc(slices.Sorted(maps.Keys(state)), func(key string) bool { return !strings.HasPrefix(key, prefix) })
			require.True(t, slices.Equal(expectedKeys, actualKeys), "prefix=%q", prefix)
		}
	})
}

func TestSnapshotAppliesFilterAtItsIndex(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, history *model) {
		for _, filter := range []change.Filter{
			{Slots: keyspace.AllSlots},
			{Slots: keyspace.AllSlots.GetPart(1, 2), IncludesPrivate: true},
			{Slots: keyspace.AllSlots, Tables: []string{"price"}},
			{Slots: keyspace.AllSlots.GetPart(0, 2), Tables: []string{"stock", "prices"}},
		} {
			history.applySegments(t, store, 100)
			expected := history.computeState(history.position)
			maps.DeleteFunc(expected, func(key string, _ testRow) bool {
				return !filter.Matches(&change.Change{Key: []byte(key), Slot: keyspace.ComputeSlot([]byte(key))})
			})
			snapshot, err := store.OpenSnapshot(filter)
			require.NoError(t, err)
			require.Equal(t, history.position, snapshot.GetIndex())
			history.applySegments(t, store, 200)
			actual, err := readSnapshot(snapshot)
			require.NoError(t, err)
			require.NotEmpty(t, expected)
			require.Equal(t, expected, actual)
		}
	})
}

func TestLogIsTrimmedToRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		options, history := buildTestOptions(vfs.NewMem()), newModel(1)
		options.MemtableBytes = 64 << 20 // Only the log forces flushes.
		store, err := Open(options)
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		var recentIndex freshness.CommitIndex
		for i := range 1500 {
			history.applySegments(t, store, 1)
			if i == 1450 {
				recentIndex = history.position
			}
			synctest.Wait()
		}
		require.ErrorIs(t, history.verifyChanges(t, store, 1), change.ErrTruncated)
		require.NoError(t, history.verifyChanges(t, store, recentIndex))
		var totalBytes int64
		for _, path := range listLogPaths(t, options.FileSystem) {
			info, err := options.FileSystem.Stat(path)
			require.NoError(t, err)
			totalBytes += info.Size()
		}
		require.GreaterOrEqual(t, totalBytes, options.LogRetentionBytes)
		require.Less(t, totalBytes, options.LogRetentionBytes*3/2)
	})
}

func TestEmptySegmentsShareRecords(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writeCount := 0
		store := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "/log/") {
				writeCount++
			}
			return nil
		})))
		defer func() { require.NoError(t, store.Close()) }()
		for index := range freshness.CommitIndex(3 * maxUnwrittenCount) {
			require.NoError(t, store.ApplySegment(change.Segment{From: index, Through: index + 1}))
		}
		require.Equal(t, 3, writeCount)
		index, err := store.ReadRows(nil, nil)
		require.NoError(t, err)
		require.EqualValues(t, 3*maxUnwrittenCount, index)

		// A source that reboots on old disks relies on the position of an idle replica.
		time.Sleep(maxUnwrittenDuration)
		require.NoError(t, store.ApplySegment(change.Segment{From: index, Through: index + 1}))
		require.Equal(t, 4, writeCount)
	})
}

func TestInvalidSegmentHasNoEffect(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, history *model) {
		history.applySegments(t, store, 10)
		from, next := history.position, history.position+1
		valid := slices.Clip(change.Batch{}.AppendSet(next, []byte("price:new"), []byte("1")))
		for name, segment := range map[string]change.Segment{
			"gap":          {From: next, Through: next + 1},
			"overlap":      {From: from - 1, Through: next, Changes: valid},
			"index":        {From: from, Through: next, Changes: valid.AppendSet(next+1, []byte("price:late"), nil)},
			"malformed":    {From: from, Through: next, Changes: append(valid, 0xff)},
			"reserved key": {From: from, Through: next, Changes: valid.AppendSet(next, positionKey, nil)},
			"unknown kind": {From: from, Through: next, Changes: valid.Append(change.Change{Index: next, Kind: change.KindDelete + 1, Key: make([]byte, 8)})},
		} {
			require.Error(t, store.ApplySegment(segment), name)
		}
		history.applySegments(t, store, 1)
		history.requireState(t, store)
	})
}

func TestTransactionLargerThanMemtable(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, _ *model) {
		value := []byte(strings.Repeat("v", keyspace.MaxValueBytes))
		for index := range freshness.CommitIndex(3) {
			changes := change.Batch{}.AppendSet(index+1, []byte("rec:large"), value)
			require.NoError(t, store.ApplySegment(change.Segment{From: index, Through: index + 1, Changes: changes}))
		}
		actual, version, err := store.Get([]byte("rec:large"))
		require.NoError(t, err)
		require.EqualValues(t, 3, version)
		require.True(t, slices.Equal(value, actual))
	})
}

func TestBulkTransactionSurvivesRestart(t *testing.T) {
	fileSystem, history := crashfs.New(), newModel(1)
	store := openTestStore(t, fileSystem)
	history.applySegments(t, store, 5)
	segment := change.Segment{From: history.position, Through: history.position + 1}
	for i := 0; len(segment.Changes) <= largeSegmentBytes; i++ {
		segment.Changes = segment.Changes.AppendSet(segment.Through, fmt.Appendf(nil, "price:%d", i), fmt.Appendf(nil, "%4000d", i))
	}
	require.NoError(t, store.ApplySegment(history.recordSegment(segment)))
	history.requireState(t, store)
	require.NoError(t, store.Close())
	store = openTestStore(t, fileSystem)
	history.requireState(t, store)
	require.NoError(t, history.verifyChanges(t, store, segment.From))
	require.NoError(t, store.Close())
}

func TestFailedOrAbortedRestoreKeepsContent(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, history *model) {
		history.applySegments(t, store, 10)
		first := slices.Clip(change.Batch{}.AppendSet(5, []byte("price:b"), nil))
		for name, rows := range map[string]change.Batch{
			"descending":    first.AppendSet(5, []byte("price:a"), nil),
			"duplicate":     first.AppendSet(5, []byte("price:b"), nil),
			"delete":        first.AppendDelete(5, []byte("price:c")),
			"later version": first.AppendSet(1001, []byte("price:c"), nil),
			"malformed":     append(first, 0xff),
		} {
			restore, err := store.BeginReset(1000)
			require.NoError(t, err)
			require.Error(t, restore.AddRows(rows), name)
			require.Error(t, restore.Commit(), name)
		}
		restore, err := store.BeginReset(1000)
		require.NoError(t, err)
		require.NoError(t, restore.AddRows(first))
		history.applySegments(t, store, 10)
		restore.Abort()
		require.Error(t, restore.Commit())
		history.requireState(t, store)
		for _, path := range listFilePaths(t, store.options.FileSystem, testDirectory) {
			require.NotContains(t, path, ingestDirectoryName)
		}
	})
}

func TestCallsAfterCloseFail(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, history *model) {
		history.applySegments(t, store, 10)
		snapshot, err := store.OpenSnapshot(everyRow)
		require.NoError(t, err)
		restore, err := store.BeginReset(1000)
		require.NoError(t, err)
		require.NoError(t, store.Close())

		_, err = snapshot.ReadRows(1)
		require.ErrorIs(t, err, ErrClosed)
		require.NoError(t, snapshot.Close())
		require.ErrorIs(t, restore.Commit(), ErrClosed)
		require.ErrorIs(t, store.ApplySegment(history.generateSegment()), ErrClosed)
		require.ErrorIs(t, store.Sync(), ErrClosed)
		_, err = store.GetVersion([]byte("price:a"))
		require.ErrorIs(t, err, ErrClosed)
	})
}

func TestOpenRefusesLockedDirectoryAndOtherVersion(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, _ *model) {
		fileSystem := store.options.FileSystem
		_, err := Open(buildTestOptions(fileSystem))
		require.ErrorContains(t, err, "lock the directory")
		require.NoError(t, store.Close())

		writeFile(t, fileSystem, fmt.Sprintf("%s/marker.%s.000009.v2-1", testDirectory, markerName), nil)
		_, err = Open(buildTestOptions(fileSystem))
		require.ErrorIs(t, err, ErrUnsupportedVersion)
		require.ErrorContains(t, err, "version=2, expected 1")
	})
}

func TestRemoveLeavesEmptyStore(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, history *model) {
		history.applySegments(t, store, 10)
		require.NoError(t, store.Close())
		for range 2 {
			require.NoError(t, Remove(store.options.FileSystem, testDirectory))
		}
		store = openTestStore(t, store.options.FileSystem)
		defer func() { require.NoError(t, store.Close()) }()
		require.Zero(t, store.GetPosition())
		history.requireState(t, store)
	})
}

func readFile(t *testing.T, fileSystem vfs.FS, path string) []byte {
	file, err := fileSystem.Open(path)
	require.NoError(t, err)
	content, err := io.ReadAll(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return content
}

func writeFile(t *testing.T, fileSystem vfs.FS, path string, content []byte) {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write(slices.Clone(content))
	require.NoError(t, err)
	require.NoError(t, file.Close())
}
