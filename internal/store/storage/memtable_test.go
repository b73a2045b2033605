package storage

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// findCollidingKeys returns two keys that share a slot of m.
func findCollidingKeys(m *memtable) []string {
	keys := map[uint64]string{}
	for i := 0; ; i++ {
		key := fmt.Sprint("price:colliding", i)
		tag := m.computeTag([]byte(key))
		if other, isTaken := keys[tag]; isTaken {
			return []string{other, key}
		}
		keys[tag] = key
	}
}

// TestMemtableMatchesModel covers colliding tags, several sorted runs, and changes after the index of a read.
func TestMemtableMatchesModel(t *testing.T) {
	const readIndex = 2*maxRunLength + 1000
	m, random, expected := newMemtable(0), rand.New(rand.NewPCG(1, 1)), map[string]freshness.CommitIndex{}
	collidingKeys := findCollidingKeys(m)
	for m.getPosition() < 3*maxRunLength {
		segment := change.Segment{From: m.getPosition(), Through: m.getPosition()}
		for range 1 + random.IntN(3*insertGroupLength) {
			key := fmt.Sprint("price:", random.IntN(1+random.IntN(20_000)))
			if random.IntN(100) == 0 {
				key = collidingKeys[random.IntN(2)]
			}
			if segment.Through++; segment.Through <= readIndex {
				expected[key] = segment.Through
			}
			segment.Changes = segment.Changes.AppendSet(segment.Through, []byte(key), nil)
		}
		m.addSegment(segment)
	}
	sorted := newSortedChanges([]*memtable{m}, readIndex, selectEveryChange)
	sorted.sortAllRuns()
	for _, key := range slices.Sorted(maps.Keys(expected)) {
		found, _ := m.findChange([]byte(key), readIndex)
		require.Equal(t, expected[key], found.Index, key)
		require.Equal(t, key, string(sorted.peekKey()))
		require.Equal(t, found, sorted.popChange())
	}
	require.Nil(t, sorted.peekKey())
	_, isFound := m.findChange([]byte(collidingKeys[0]), 0)
	require.False(t, isFound)
}

func TestSlowFlushBlocksWriterButNotReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		flushReleased := make(chan struct{})
		store := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, ingestDirectoryName) {
				<-flushReleased
			}
			return nil
		})))
		defer func() { require.NoError(t, store.Close()) }()
		var appliedBytes atomic.Int64
		var writer errgroup.Group
		writer.Go(func() (err error) {
			for index := freshness.CommitIndex(2); err == nil && appliedBytes.Load() < 10*store.options.MemtableBytes; index += 2 {
				changes := buildPairedRows(index, true)
				err = store.ApplySegment(change.Segment{From: index - 2, Through: index, Changes: changes})
				appliedBytes.Add(int64(len(changes)))
			}
			return err
		})
		synctest.Wait()
		blockedAtBytes, readErr, snapshotErr := appliedBytes.Load(), verifyPairedState(store, false), verifyPairedState(store, true)
		close(flushReleased)
		require.NoError(t, writer.Wait())
		require.LessOrEqual(t, blockedAtBytes, (1+maxMemtableGrowth)*store.options.MemtableBytes)
		require.NoError(t, readErr)
		require.NoError(t, snapshotErr)
	})
}

func TestReadIgnoresTablesFlushedAfterItsStart(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, _ *model) {
		rewriteAndFlushRows := func() {
			segment := change.Segment{From: store.GetPosition(), Through: store.GetPosition() + 1}
			for _, key := range pairedKeys {
				segment.Changes = segment.Changes.AppendSet(segment.Through, key, make([]byte, store.options.MemtableBytes))
			}
			require.NoError(t, store.ApplySegment(segment))
			synctest.Wait()
		}
		rewriteAndFlushRows()
		var versions []freshness.CommitIndex
		index, err := store.ReadRows(pairedKeys, func(_ int, _ []byte, version freshness.CommitIndex) {
			versions = append(versions, version)
			rewriteAndFlushRows()
		})
		require.NoError(t, err)
		require.Equal(t, []freshness.CommitIndex{index, index, index}, versions)
	})
}
