package replica

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/stream"
)

func TestMergedSnapshotHasOneIndex(t *testing.T) { checkMergedSnapshot(t, 0) }

// Each holder has written its last row long before the first is read.
func TestMergedSnapshotWaitsForSlowReader(t *testing.T) { checkMergedSnapshot(t, time.Minute) }

// runWithMergedSnapshot opens a snapshot of two shards, of which the upper one has the injected lag.
func runWithMergedSnapshot(
	t *testing.T, lag time.Duration, test func(t *testing.T, snapshot change.Snapshot, upper *testReplica),
) {
	upperSlots := keyspace.AllSlots.GetPart(1, 2)
	nodes := []topology.Node{newShardReplica("lower", lowerSlots), newShardReplica("upper", upperSlots)}
	runCluster(t, nodes, func(t *testing.T, c *testCluster) {
		lower, upper := c.startReplica("lower", nil), c.startReplica("upper", nil)
		lower.waitUntilFresh(5 * time.Second)
		upper.waitUntilFresh(5 * time.Second)
		upper.env.InjectedLag.Store(lag)
		time.Sleep(2 * time.Second)
		filter := change.Filter{Slots: keyspace.AllSlots}
		feed, err := lower.FindFeed(&stream.Request{Filter: filter, AcceptsMerge: true})
		require.NoError(t, err)
		merge, err := feed.(stream.PartialFeed).NewSnapshotMerge(t.Context(), filter, false)
		require.NoError(t, err)
		snapshot, err := merge.OpenSnapshot(filter)
		require.NoError(t, err)
		defer func() { require.NoError(t, snapshot.Close()) }()
		require.Greater(t, snapshot.GetIndex(), upper.GetStatus().AppliedIndex)
		test(t, snapshot, upper)
	})
}

// The upper shard is 50 commits behind, among them deletes, so its snapshot must be advanced.
func checkMergedSnapshot(t *testing.T, readDelay time.Duration) {
	runWithMergedSnapshot(t, 50*commitInterval, func(t *testing.T, snapshot change.Snapshot, _ *testReplica) {
		time.Sleep(readDelay)

		expected, actual := map[string]change.Change{}, map[string]change.Change{}
		for keyIndex := range testKeyCount {
			if value, version := computeRow(keyIndex, snapshot.GetIndex()); version != 0 {
				expected[string(formatKey(keyIndex))] = change.Change{Index: version, Value: []byte(value)}
			}
		}
		var lastKey string
		for rows, err := snapshot.ReadRows(1024); !errors.Is(err, io.EOF); rows, err = snapshot.ReadRows(1024) {
			require.NoError(t, err)
			for row := range rows.All() {
				require.Less(t, lastKey, string(row.Key))
				lastKey = string(row.Key)
				actual[lastKey] = change.Change{Index: row.Index, Value: row.Value}
			}
		}
		require.Equal(t, expected, actual)
	})
}

// requireReadFailure closes snapshot after a minute, so that a read without an end fails with another error.
func requireReadFailure(t *testing.T, snapshot change.Snapshot, expected string) {
	defer time.AfterFunc(time.Minute, func() { _ = snapshot.Close() }).Stop()
	var err error
	for err == nil {
		_, err = snapshot.ReadRows(1024)
	}
	require.ErrorContains(t, err, expected)
}

func TestMergedSnapshotFailsIfHolderDoesNotAdvance(t *testing.T) {
	runWithMergedSnapshot(t, time.Hour, func(t *testing.T, snapshot change.Snapshot, _ *testReplica) {
		requireReadFailure(t, snapshot, "has stayed below index")
	})
}

func TestMergedSnapshotFailsIfHolderRetiresItsStore(t *testing.T) {
	runWithMergedSnapshot(t, time.Hour, func(t *testing.T, snapshot change.Snapshot, upper *testReplica) {
		shard := upper.shards.Load()[0]
		upper.shards.Store(nil)
		go shard.retire()
		requireReadFailure(t, snapshot, "is no longer served")
	})
}
