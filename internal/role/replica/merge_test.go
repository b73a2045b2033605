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

// The upper shard is 50 commits behind, among them deletes, so its snapshot must be advanced.
func checkMergedSnapshot(t *testing.T, readDelay time.Duration) {
	upperSlots := keyspace.AllSlots.GetPart(1, 2)
	nodes := []topology.Node{newShardReplica("lower", lowerSlots), newShardReplica("upper", upperSlots)}
	runCluster(t, nodes, func(t *testing.T, c *testCluster) {
		lower, upper := c.startReplica("lower", nil), c.startReplica("upper", nil)
		lower.waitUntilFresh(5 * time.Second)
		upper.waitUntilFresh(5 * time.Second)
		upper.env.InjectedLag.Store(50 * commitInterval)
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
