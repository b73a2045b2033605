package cache

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/replication/hotkeys"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

func (c *testCluster) setLineage(lineage freshness.Lineage) {
	for _, replica := range c.replicas {
		replica.tracker.SetLineage(lineage)
	}
}

func (c *testCluster) damagePartitionFile(fileSystem vfs.FS) {
	file, err := fileSystem.Open(partitionFileName)
	require.NoError(c.T, err)
	content, err := io.ReadAll(file)
	require.NoError(c.T, err)
	content[len(content)-1]++
	require.NoError(c.T, atomicfile.Write(fileSystem, partitionFileName, content))
}

// commitBulkRows writes over byteCount bytes in one transaction.
func (c *testCluster) commitBulkRows(byteCount int) {
	value := strings.Repeat("1", 64<<10)
	var writes []string
	for id := range byteCount / len(value) {
		writes = append(writes, fmt.Sprint("order:", id), value)
	}
	c.model.commitWrite(writes...)
	time.Sleep(settleDelay)
}

func TestLargeTransactionsRenewThePartitionFile(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		c.completePartitions()
		readPosition := func() freshness.CommitIndex {
			time.Sleep(minCheckpointInterval)
			file, err := c.caches[0].env.FileSystem.Open(partitionFileName)
			require.NoError(t, err)
			reader, err := hotkeys.NewPartitionFileReader(file)
			require.NoError(t, errors.Join(err, file.Close()))
			return reader.Position
		}
		position := readPosition()
		c.commitBulkRows(minReplayBytes / 4)
		require.Equal(t, position, readPosition())
		c.commitBulkRows(minReplayBytes / 4)
		require.Equal(t, position+2, readPosition())
		c.commitBulkRows(minReplayBytes / 4)
		require.Equal(t, position+2, readPosition())
	})
}

func TestRestartedCacheLoadsPartitionsFromItsDisk(t *testing.T) {
	for name, test := range map[string]struct {
		whileStopped  func(*testCluster, vfs.FS)
		expectedCount int
	}{
		"unchanged":       {func(*testCluster, vfs.FS) {}, 2},
		"damaged file":    {(*testCluster).damagePartitionFile, 1},
		"another history": {func(c *testCluster, _ vfs.FS) { c.setLineage(freshness.Lineage{{Index: 1, ID: 2}}) }, 0},
		"unknown history": {func(c *testCluster, _ vfs.FS) { c.setLineage(nil) }, 0},
		"long replay":     {func(c *testCluster, _ vfs.FS) { c.writeHotKeys("1") }, 0},
		"large replay":    {func(c *testCluster, _ vfs.FS) { c.commitBulkRows(minReplayBytes) }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
				c.setLineage(freshness.Lineage{{Index: 1, ID: 1}})
				c.completePartitions()
				time.Sleep(minCheckpointInterval)
				c.stopCaches[0]()
				c.model.commitWrite("price:{s1}:new", "3", "price:{s1}:99", "", "stock:{s1}:98", "4")
				time.Sleep(settleDelay)
				env := c.NewEnvironment(c.caches[0].env.Self.Name)
				env.Clock, env.FileSystem = c.model.clock, c.caches[0].env.FileSystem
				test.whileStopped(c, env.FileSystem)
				c.caches[0], c.stopCaches[0] = c.startCache(env)

				// The model checks that no answer is from before the last write.
				c.requireWarm(0, []string{"price:{s1}:new", "price:{s1}:99", "stock:{s1}:98", "stock:{s1}:97"})
				transferCount := testutil.ToFloat64(c.caches[0].metrics.partitionLoads.WithLabelValues("loaded"))
				require.EqualValues(t, 2-test.expectedCount, transferCount)
			})
		})
	}
}
