package simulation

import (
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/store/storage"
)

// requireVersionsEqualIndex checks both read paths of a store in which every index rewrites every key.
func requireVersionsEqualIndex(t *testing.T, store *storage.Store, key []byte) {
	var actualVersion freshness.CommitIndex
	index, err := store.ReadRows([][]byte{key}, func(_ int, _ []byte, version freshness.CommitIndex) { actualVersion = version })
	require.NoError(t, err)
	require.Equal(t, index, actualVersion, "version from ReadRows")

	snapshot, err := store.OpenSnapshot(change.Filter{Slots: keyspace.AllSlots})
	require.NoError(t, err)
	defer func() { require.NoError(t, snapshot.Close()) }()
	rows, err := snapshot.ReadRows(1 << 20)
	for err == nil && len(rows) == 0 {
		rows, err = snapshot.ReadRows(1 << 20)
	}
	require.NoError(t, err)
	for row := range rows.All() {
		require.Equal(t, snapshot.GetIndex(), row.Index, "version in the snapshot")
	}
}

// Pebble can flush a batch of over half a memtable before it publishes the batch's sequence number. Only
// a stall at an unlock inside Pebble holds the writer there reliably.
func TestStoreReadsDuringStalls(t *testing.T) {
	if !hasPatchedRuntime {
		t.Skip("TestSeeds runs this test on the patched runtime if -seeds is set")
	}
	const writerProcessID, lastIndex = 1, 900
	synctest.Test(t, func(t *testing.T) {
		seedRuntime(1)
		store, err := storage.Open(storage.Options{FileSystem: vfs.NewMem(), Directory: dataDirectory, MemtableBytes: 32 << 10})
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		rewriteRows := func(index freshness.CommitIndex) {
			segment := change.Segment{From: index - 1, Through: index}
			for i := range 8 {
				segment.Changes = segment.Changes.AppendSet(index, fmt.Append(nil, "stock:", i), make([]byte, index%3*2000))
			}
			assert.NoError(t, store.ApplySegment(segment))
		}
		rewriteRows(1)
		var writer sync.WaitGroup
		defer writer.Wait()
		setMaxStall(writerProcessID, 10*time.Millisecond)
		defer setMaxStall(writerProcessID, 0)
		writer.Go(func() {
			joinProcess(writerProcessID)
			for index := freshness.CommitIndex(2); index <= lastIndex; index++ {
				rewriteRows(index)
				time.Sleep(20 * time.Millisecond) // Each unlock stalls for a share of the time.
			}
		})
		for ; store.GetPosition() < lastIndex && !t.Failed(); time.Sleep(time.Millisecond) {
			requireVersionsEqualIndex(t, store, []byte("stock:0"))
		}
	})
}
