package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/testing/crashfs"
)

// cloneAfterCrash returns what a disk holds after a crash that keeps keptPercent of the unsynced data.
func cloneAfterCrash(disk *crashfs.FileSystem, keptPercent int, seed uint64) *crashfs.FileSystem {
	return disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: keptPercent, RNG: rand.New(rand.NewPCG(seed, 1))})
}

// randomWorkload applies, syncs and resets at random, and remembers what a recovery may return.
type randomWorkload struct {
	*model
	boundaries      map[freshness.CommitIndex]bool
	durablePosition atomic.Uint64
}

func newRandomWorkload(seed uint64) *randomWorkload {
	return &randomWorkload{model: newModel(seed), boundaries: map[freshness.CommitIndex]bool{0: true}}
}

func (w *randomWorkload) runStep(store *Store) (err error) {
	segment := w.generateSegment()
	w.boundaries[w.position] = true
	switch choice := w.random.IntN(200); {
	case choice == 0:
		err = w.restoreInto(store)
	case choice < 8:
		if err = store.ApplySegment(segment); err == nil {
			err = store.Sync()
		}
	default:
		return store.ApplySegment(segment)
	}
	if err == nil {
		w.durablePosition.Store(uint64(w.position))
	}
	return err
}

// requireRecovered checks a reopened store, and continues the history from its position.
func (w *randomWorkload) requireRecovered(t require.TestingT, store *Store, durablePosition uint64) {
	position := store.GetPosition()
	require.GreaterOrEqual(t, uint64(position), durablePosition)
	require.True(t, w.boundaries[position], "position=%d is not a segment boundary", position)
	w.rewind(position)
	w.durablePosition.Store(durablePosition)
	w.requireState(t, store)
	for range 4 {
		if err := w.verifyChanges(t, store, freshness.CommitIndex(w.random.Uint64N(uint64(position)+1))); err != nil {
			require.ErrorIs(t, err, change.ErrTruncated)
		}
	}
}

// TestCrashRecovery crashes before a random file operation, which can be one of a flush, a
// compaction, a reset, a recovery or Close. The lost indexes then get other changes.
func TestCrashRecovery(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		seed := rapid.Uint64().Draw(t, "seed")
		workload, disk := newRandomWorkload(seed), crashfs.New()
		var durablePosition uint64
		for range 3 {
			keptPercent, remainingCount := []int{0, 50, 90, 100}[workload.random.IntN(4)], workload.random.IntN(400)
			var mutex sync.Mutex
			var crashedDisk atomic.Pointer[crashfs.FileSystem]
			recoveredDurablePosition := durablePosition
			crash := func() {
				durablePosition = workload.durablePosition.Load()
				crashedDisk.Store(cloneAfterCrash(disk, keptPercent, seed))
			}
			workload.durablePosition.Store(recoveredDurablePosition)
			store := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
					if remainingCount--; remainingCount == -1 {
						crash()
					}
				}
				return nil
			})))
			// A crash during this recovery can fall back further, but into the same history.
			workload.requireRecovered(t, store, recoveredDurablePosition)
			for stepCount := workload.random.IntN(300); stepCount > 0 && crashedDisk.Load() == nil; stepCount-- {
				require.NoError(t, workload.runStep(store))
			}
			require.NoError(t, store.Close())
			if crashedDisk.Load() == nil {
				workload.durablePosition.Store(uint64(workload.position))
				crash()
			}
			disk = crashedDisk.Load()
		}
		store := openTestStore(t, disk)
		workload.requireRecovered(t, store, durablePosition)
		require.NoError(t, store.Close())
	})
}

func TestProcessCrashKeepsEveryChange(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, history *model) {
		history.applySegments(t, store, 80)
		last := change.Segment{From: history.position, Through: history.position + 1, Changes: change.Batch{}.AppendSet(history.position+1, []byte("price:last"), nil)}
		require.NoError(t, store.ApplySegment(history.recordSegment(last)))
		restarted := openTestStore(t, cloneAfterCrash(store.options.FileSystem.(*crashfs.FileSystem), 100, 0))
		defer func() { require.NoError(t, restarted.Close()) }()
		require.Equal(t, history.position, restarted.GetPosition())
		history.requireState(t, restarted)
		require.NoError(t, history.verifyChanges(t, restarted, 0))
	})
}

func TestAbortWaitsForNoSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var syncDelay atomic.Int64
		disk, history := vfs.NewMem(), newModel(1)
		measureStop := func(stop func(*Store)) time.Duration {
			syncDelay.Store(0)
			store := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData {
					time.Sleep(time.Duration(syncDelay.Load()))
				}
				return nil
			})))
			history.rewind(store.GetPosition())
			history.requireState(t, store)
			history.applySegments(t, store, 5)
			synctest.Wait()
			syncDelay.Store(int64(time.Second))
			start := time.Now()
			stop(store)
			return time.Since(start)
		}
		require.Zero(t, measureStop(func(store *Store) { store.Abort(syscall.ENOSPC) }))
		t.Log("Close takes", measureStop(func(store *Store) { require.NoError(t, store.Close()) }))
	})
}

func TestTornLastRecord(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, history *model) {
		history.applySegments(t, store, 5)
		require.NoError(t, store.Sync())
		syncedPosition := history.position
		last := change.Segment{From: syncedPosition, Through: syncedPosition + 1, Changes: change.Batch{}.AppendSet(syncedPosition+1, []byte("price:last"), nil)}
		require.NoError(t, store.ApplySegment(last))
		openTorn := func(lostBytes int) (*Store, error) {
			disk := cloneAfterCrash(store.options.FileSystem.(*crashfs.FileSystem), 100, 0)
			paths := listLogPaths(t, disk)
			content := readFile(t, disk, paths[len(paths)-1])
			writeFile(t, disk, paths[len(paths)-1], content[:len(content)-lostBytes])
			return Open(buildTestOptions(disk))
		}
		lastRecordBytes := recordHeaderBytes + len(last.Changes)
		for lostBytes := 1; lostBytes <= lastRecordBytes; lostBytes++ {
			history.rewind(syncedPosition)
			repaired, err := openTorn(lostBytes)
			require.NoError(t, err)
			history.applySegments(t, repaired, 3)
			require.NoError(t, repaired.Close())
			repaired = openTestStore(t, repaired.options.FileSystem)
			history.requireState(t, repaired)
			require.NoError(t, history.verifyChanges(t, repaired, 0))
			require.NoError(t, repaired.Close())
		}
		_, err := openTorn(lastRecordBytes + 1)
		require.ErrorIs(t, err, ErrCorrupt, "the loss of a synced record is not a torn write")
	})
}

// TestCorruptionIsNeverServed damages each file in turn. The store either reports ErrCorrupt, or
// has everything that was synced.
func TestCorruptionIsNeverServed(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, history *model) {
		history.applySegments(t, store, 100)
		require.NoError(t, history.restoreInto(store))
		history.applySegments(t, store, 220)
		require.NoError(t, store.Sync())
		synctest.Wait()
		intactDisk, detectedCount := cloneAfterCrash(store.options.FileSystem.(*crashfs.FileSystem), 100, 0), 0
		for _, path := range listFilePaths(t, intactDisk, testDirectory) {
			for damageIndex := range 8 {
				disk := cloneAfterCrash(intactDisk, 100, 0)
				content := readFile(t, disk, path)
				switch {
				case damageIndex == 0:
					require.NoError(t, disk.Remove(path))
				case len(content) == 0:
					continue
				case damageIndex == 1:
					writeFile(t, disk, path, content[:history.random.IntN(len(content))])
				default:
					content[history.random.IntN(len(content))] ^= 1 << history.random.IntN(8)
					writeFile(t, disk, path, content)
				}
				if err := verifyDamagedStore(t, disk, history, path); err != nil {
					require.ErrorIs(t, err, ErrCorrupt, "file=%s damage=%d", path, damageIndex)
					detectedCount++
				}
			}
		}
		require.Greater(t, detectedCount, 16)
	})
}

func verifyDamagedStore(t *testing.T, disk vfs.FS, history *model, path string) error {
	store, err := Open(buildTestOptions(disk))
	if err != nil {
		return err
	}
	defer func() { _ = store.Close() }()
	require.Equal(t, history.position, store.GetPosition(), "file=%s", path)
	for after := history.position; after > 30; after -= 30 {
		if err := history.verifyChanges(t, store, after); err != nil && !errors.Is(err, change.ErrTruncated) {
			return err
		}
	}
	snapshot, err := store.OpenSnapshot(everyRow)
	if err != nil {
		return err
	}
	actual, err := readSnapshot(snapshot)
	if err == nil {
		require.Equal(t, history.computeState(history.position), actual, "file=%s", path)
	}
	return err
}

// TestFullDisk fails the writes to one kind of file from a random moment on.
func TestFullDisk(t *testing.T) {
	for _, pathPart := range []string{"/", "/log/", ".sst", "MANIFEST"} {
		for seed := range uint64(12) {
			t.Run(fmt.Sprintf("%s,seed=%d", strings.ReplaceAll(pathPart, "/", "_"), seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { testFullDisk(t, pathPart, seed) })
			})
		}
	}
}

func testFullDisk(t *testing.T, pathPart string, seed uint64) {
	workload, disk := newRandomWorkload(seed), crashfs.New()
	var isFull atomic.Bool
	store := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		// Odd seeds accept the bytes and fail only the sync, as delayed allocation does.
		needsSpace := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData ||
			seed%2 == 0 && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpCreate)
		if isFull.Load() && needsSpace && strings.Contains(operation.Path, pathPart) {
			return syscall.ENOSPC
		}
		return nil
	})))
	for range workload.random.IntN(300) {
		require.NoError(t, workload.runStep(store))
	}
	isFull.Store(true)
	var err error
	for i := 0; i < 5000 && err == nil; i++ {
		err = workload.runStep(store)
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NotErrorIs(t, err, ErrCorrupt)
	synctest.Wait() // It returns only if Pebble has stopped retrying.
	_ = store.Close()

	store = openTestStore(t, disk)
	defer func() { require.NoError(t, store.Close()) }()
	workload.requireRecovered(t, store, workload.durablePosition.Load())
	workload.applySegments(t, store, 10)
	workload.requireState(t, store)
}

// TestFailedSyncIsNotTrustedAfterRestart fails one sync of one kind of file. The next process reads
// bytes that the disk lacks.
func TestFailedSyncIsNotTrustedAfterRestart(t *testing.T) {
	for _, pathPart := range []string{"v1-0", "MANIFEST"} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprintf("%s,seed=%d", pathPart, seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) { testFailedSync(t, pathPart, seed) })
			})
		}
	}
}

func testFailedSync(t *testing.T, pathPart string, seed uint64) {
	workload, disk := newRandomWorkload(seed), crashfs.New()
	var isFailing atomic.Bool
	store := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isSync := operation.Kind == errorfs.OpFileSync || operation.Kind == errorfs.OpFileSyncData
		if isSync && strings.Contains(operation.Path, pathPart) && isFailing.CompareAndSwap(true, false) {
			disk.FailWriteBack(operation.Path)
			return syscall.EIO
		}
		return nil
	})))
	for range workload.random.IntN(300) {
		require.NoError(t, workload.runStep(store))
	}
	isFailing.Store(true)
	var err error
	for i := 0; i < 5000 && err == nil; i++ {
		err = workload.runStep(store)
	}
	require.ErrorIs(t, err, syscall.EIO)
	_ = store.Close()

	restarted := openTestStore(t, disk)
	defer func() { require.NoError(t, restarted.Close()) }()
	workload.requireRecovered(t, restarted, workload.durablePosition.Load())
	require.NoError(t, restarted.Sync())
	synctest.Wait()
	rebooted := openTestStore(t, cloneAfterCrash(disk, 0, seed))
	defer func() { require.NoError(t, rebooted.Close()) }()
	require.Equal(t, restarted.current.Load().flushedPosition.Load(), rebooted.current.Load().flushedPosition.Load())
	workload.requireRecovered(t, rebooted, uint64(restarted.GetPosition()))
}

// Pebble takes a damaged record for the end of the MANIFEST. The first record of a MANIFEST lists the
// tables, and only the second has their sequence numbers.
func TestDamagedManifestRevertsNoRow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		intactDisk, history := crashfs.New(), newModel(1)
		for range 3 {
			store := openTestStore(t, intactDisk)
			history.applySegments(t, store, 20)
			require.NoError(t, store.Close())
		}
		paths := slices.DeleteFunc(listFilePaths(t, intactDisk, testDirectory), func(path string) bool { return !strings.Contains(path, "/MANIFEST") })
		path := slices.Max(paths)
		for offset := 0; offset < len(readFile(t, intactDisk, path)); offset += 16 {
			disk, position := cloneAfterCrash(intactDisk, 100, 0), history.position
			content := readFile(t, disk, path)
			content[offset] ^= 1
			writeFile(t, disk, path, content)
			store, err := Open(buildTestOptions(disk))
			if err != nil {
				require.ErrorIs(t, err, ErrCorrupt, "offset=%d", offset)
				continue
			}
			history.applySegments(t, store, 20)
			require.NoError(t, store.Close())
			for range 3 {
				store = openTestStore(t, disk)
				history.applySegments(t, store, 1)
				require.Equal(t, uint64(store.GetPosition()), uint64(history.position))
				require.NoError(t, store.Close())
			}
			store = openTestStore(t, disk)
			history.requireState(t, store)
			require.Equal(t, uint64(history.position), store.current.Load().flushedPosition.Load(), "offset=%d: an old table hides the last flush", offset)
			require.NoError(t, store.Close())
			history.rewind(position)
		}
	})
}

func TestFailedDirectorySyncFailsTheStore(t *testing.T) {
	for allowedCount, isExhausted := int64(0), false; !isExhausted; allowedCount++ {
		synctest.Test(t, func(t *testing.T) {
			disk, history := crashfs.New(), newModel(1)
			var syncCount atomic.Int64
			store, err := Open(buildTestOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if operation.Kind != errorfs.OpFileSync {
					return nil
				}
				if information, err := disk.Stat(operation.Path); err == nil && information.IsDir() && syncCount.Add(1) > allowedCount {
					return syscall.EIO
				}
				return nil
			}))))
			if err == nil {
				history.generateSegment()
				err = errors.Join(history.restoreInto(store), store.Close())
			}
			if isExhausted = syncCount.Load() <= allowedCount; !isExhausted {
				require.ErrorIs(t, err, syscall.EIO, "allowed_count=%d", allowedCount)
			}
			require.NoError(t, openTestStore(t, disk).Close())
		})
	}
}

// A sync that began before a failed append must not record that segment as one without changes.
func TestFailedAppendIsNotRecorded(t *testing.T) {
	disk, history := vfs.NewMem(), newModel(1)
	var isFull atomic.Bool
	store := openTestStore(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite && strings.Contains(operation.Path, "/log/") && isFull.CompareAndSwap(true, false) {
			return syscall.ENOSPC
		}
		return nil
	})))
	history.applySegments(t, store, 5)
	g, err := store.acquireGeneration()
	require.NoError(t, err)
	isFull.Store(true)
	rejected := change.Segment{From: history.position, Through: history.position + 1, Changes: change.Batch{}.AppendSet(history.position+1, []byte("price:last"), nil)}
	require.ErrorIs(t, store.ApplySegment(rejected), syscall.ENOSPC)
	_ = g.log.sync()
	g.release()
	_ = store.Close()

	store = openTestStore(t, disk)
	defer func() { require.NoError(t, store.Close()) }()
	require.LessOrEqual(t, store.GetPosition(), history.position)
}
