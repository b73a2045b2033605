package storage

import (
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

var pairedKeys = [][]byte{[]byte("price:a"), []byte("stock:a"), []byte("stock:b")}

// computePairedState is the state at index of a history in which each even index rewrites the first
// two pairedKeys, and alternately creates and deletes the third.
func computePairedState(index freshness.CommitIndex) map[string]testRow {
	version := index &^ 1
	state := map[string]testRow{}
	for _, key := range pairedKeys[:2+version/2%2] {
		state[string(key)] = testRow{fmt.Sprintf("%200d", version), version}
	}
	return state
}

func buildPairedRows(index freshness.CommitIndex, includesDeletes bool) (rows change.Batch) {
	state := computePairedState(index)
	for _, key := range pairedKeys {
		if row, exists := state[string(key)]; exists {
			rows = rows.AppendSet(row.version, key, []byte(row.value))
		} else if includesDeletes {
			rows = rows.AppendDelete(index, key)
		}
	}
	return rows
}

func applyPairedSegment(t *testing.T, store *Store, index freshness.CommitIndex) {
	segment := change.Segment{From: store.GetPosition(), Through: index}
	if index%2 == 0 {
		segment.Changes = buildPairedRows(index, true)
	}
	require.NoError(t, store.ApplySegment(segment))
}

func verifyPairedState(store *Store, usesSnapshot bool) error {
	position, actual := store.GetPosition(), map[string]testRow{}
	index, err := store.ReadRows(pairedKeys, func(i int, value []byte, version freshness.CommitIndex) {
		actual[string(pairedKeys[i])] = testRow{string(value), version}
	})
	if err == nil && usesSnapshot {
		var snapshot change.Snapshot
		if snapshot, err = store.OpenSnapshot(everyRow); err != nil {
			return err
		}
		index = snapshot.GetIndex()
		if actual, err = readSnapshot(snapshot); errors.Is(err, ErrClosed) {
			return nil
		}
	}
	if err == nil && (index < position || !maps.Equal(computePairedState(index), actual)) {
		return fmt.Errorf("read after position=%d returned index=%d rows=%v", position, index, actual)
	}
	return err
}

// runUnderReaders calls write, and then Close, while other goroutines verify every read.
func runUnderReaders(t *testing.T, write func(store *Store)) {
	store := openTestStore(t, vfs.NewMem())
	applyPairedSegment(t, store, 2)
	var readers errgroup.Group
	var started sync.WaitGroup
	var isClosing atomic.Bool
	for i := range 3 {
		started.Add(1)
		readers.Go(func() (err error) {
			for started.Done(); err == nil; {
				err = verifyPairedState(store, i == 0)
			}
			if isClosing.Load() && errors.Is(err, ErrClosed) {
				return nil
			}
			return err
		})
	}
	started.Wait()
	write(store)
	isClosing.Store(true)
	require.NoError(t, store.Close())
	require.NoError(t, readers.Wait())
}

func TestReadsAreAtomic(t *testing.T) {
	runUnderReaders(t, func(store *Store) {
		var syncers errgroup.Group
		for index := range freshness.CommitIndex(6000) {
			applyPairedSegment(t, store, index+3)
			if index%100 == 0 {
				syncers.Go(store.Sync)
			}
		}
		require.NoError(t, syncers.Wait())
	})
}

func TestResetUnderReaders(t *testing.T) {
	runUnderReaders(t, func(store *Store) {
		for range 20 {
			index := store.GetPosition() + 7
			restore, err := store.BeginReset(index)
			require.NoError(t, err)
			require.NoError(t, restore.AddRows(buildPairedRows(index, false)))
			require.NoError(t, restore.Commit())
			for i := range freshness.CommitIndex(20) {
				applyPairedSegment(t, store, index+i+1)
			}
		}
	})
}
