package view

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	blobBytes     = 32 << 10
	largeViewYAML = `
paths:
  blobs: {tables: [blob, copy], budget: 5s}
  prices: {tables: [price, stock, card], budget: 5s}
builder: {max_memory: %s}
views:
  copy: {from: "blob:<id>", key: "copy:{a}<id>"}
`
)

// writeBlobs commits 1 MiB at a time.
func (c *testCluster) writeBlobs(mebibyteCount int) {
	c.mutex.Lock()
	c.tail.SetMaxBytes(8 << 20)
	c.mutex.Unlock()
	for batch := range mebibyteCount {
		c.commitTransaction(func(index freshness.CommitIndex) (changes change.Batch) {
			for i := range 1 << 20 / blobBytes {
				changes = changes.AppendSet(index, fmt.Appendf(nil, "blob:%d-%d", batch, i), []byte(strings.Repeat("1", blobBytes)))
			}
			return changes
		})
		time.Sleep(commitInterval)
	}
}

func (c *testCluster) requireBlobOnDisk(b *testBuilder, expectedBackfillCount int) {
	c.T.Helper()
	time.Sleep(time.Second)
	status := b.getViewStatus("copy")
	require.Equal(c.T, "serving", status.State)
	require.True(c.T, status.IsOnDisk)
	require.Len(c.T, c.readKeys(b, "copy:{a}0-0")[0].Value, blobBytes)
	require.EqualValues(c.T, expectedBackfillCount, testutil.ToFloat64(b.getWorkers()["copy"].dataset.metrics.backfills))
	require.False(c.T, b.exceedsMemoryLimit())
}

func TestLargeViewMovesToDisk(t *testing.T) {
	runCluster(t, 1, fmt.Sprintf(largeViewYAML, "32MiB"), func(t *testing.T, c *testCluster) {
		a := c.startBuilder("a", nil)
		time.Sleep(time.Second)
		c.writeBlobs(40)
		c.requireBlobOnDisk(a, 1)
		require.False(t, a.getViewStatus("card").IsOnDisk)
		require.False(t, a.getWorkers()["copy"].persister.directory.HasCheckpoint())

		crashed := a.env.FileSystem.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{
			UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1)),
		})
		a.stop()
		c.requireBlobOnDisk(c.startBuilder("a", crashed), 0)
		c.requireBlobOnDisk(c.startBuilder("b", nil), 1)
	})
}

func TestLowerMemoryLimitReopensDiskWithoutBackfill(t *testing.T) {
	runCluster(t, 1, fmt.Sprintf(largeViewYAML, "1GiB"), func(t *testing.T, c *testCluster) {
		c.maxResidentBytes = 512 << 10
		a := c.startBuilder("a", nil)
		time.Sleep(time.Second)
		c.writeBlobs(2)
		c.requireBlobOnDisk(a, 1)
		present := a.getWorkers()["copy"]
		a.env.Config.Store(parseWithBuiltViews(t, fmt.Sprintf(largeViewYAML, "64MiB")))
		c.writeBlobs(1)
		c.requireBlobOnDisk(a, 1)
		require.Same(t, present, a.getWorkers()["copy"])
	})
}

func TestLowerMemoryLimitMovesResidentViewToDisk(t *testing.T) {
	runCluster(t, 1, fmt.Sprintf(largeViewYAML, "1GiB"), func(t *testing.T, c *testCluster) {
		a := c.startBuilder("a", nil)
		time.Sleep(time.Second)
		c.writeBlobs(24)
		time.Sleep(time.Second)
		require.False(t, a.getViewStatus("copy").IsOnDisk)
		// The other view grows before the next turn of the persister.
		a.env.Config.Store(parseWithBuiltViews(t, fmt.Sprintf(largeViewYAML, "24MiB")))
		require.True(t, a.exceedsMemoryLimit())
		require.NoError(t, a.getWorkers()["card"].dataset.checkMemory(true))
		c.requireBlobOnDisk(a, 1)
	})
}

func TestViewOnFailedDiskIsRebuiltInMemory(t *testing.T) {
	runCluster(t, 1, fmt.Sprintf(largeViewYAML, "1GiB"), func(t *testing.T, c *testCluster) {
		var isFailing atomic.Bool
		c.maxResidentBytes = 512 << 10
		a := c.startBuilder("a", errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
			if isFailing.Load() {
				return errorfs.ErrInjected
			}
			return nil
		})))
		time.Sleep(time.Second)
		c.writeBlobs(2)
		c.requireBlobOnDisk(a, 1)

		isFailing.Store(true)
		time.Sleep(2 * time.Second)
		require.False(t, a.getViewStatus("copy").IsOnDisk)
		require.Equal(t, lookup.StateAnswered, c.readKeys(a, "copy:{a}0-0")[0].State)
		require.Less(t, a.computeAge(), healthyAge)

		isFailing.Store(false)
		time.Sleep(diskRetryInterval)
		c.requireBlobOnDisk(a, 1)
	})
}

func (c *testCluster) requireServing(b *testBuilder, names ...string) {
	c.T.Helper()
	time.Sleep(5 * time.Second)
	for _, name := range names {
		require.Equal(c.T, "serving", b.getViewStatus(name).State, "view=%s", name)
	}
	require.False(c.T, b.exceedsMemoryLimit())
}

func TestJoinThatExceedsMemoryIsBuiltOnDisk(t *testing.T) {
	const configYAML = `
paths:
  blobs: {tables: [blob, offer, copy], budget: 5s}
  prices: {tables: [price, stock, card], budget: 5s}
builder: {max_memory: 48MiB}
views:
  copy:
    from: "offer:{<store>}:<id>"
    join: {blob: "blob:0-<id>"}
    key: "copy:{<store>}"
    order_by: [{by: id}]
    select: {blob: blob}
`
	runCluster(t, 1, configYAML, func(t *testing.T, c *testCluster) {
		c.writeBlobs(1)
		c.commitTransaction(func(index freshness.CommitIndex) (changes change.Batch) {
			for store := range 64 << 20 / blobBytes {
				changes = changes.AppendSet(index, fmt.Appendf(nil, "offer:{%d}:0", store), []byte("1"))
			}
			return changes
		})
		a := c.startBuilder("a", nil)
		c.requireServing(a, "copy")
		require.True(t, a.getViewStatus("copy").IsOnDisk)
	})
}

func TestViewsOnDiskYieldMemoryToAddedOnes(t *testing.T) {
	formatConfig := func(names []string) string {
		text := strings.Replace(fmt.Sprintf(largeViewYAML, "96MiB"), "copy]", strings.Join(names, ", ")+"]", 1)
		for _, name := range names[1:] {
			text += fmt.Sprintf("  %[1]s: {from: 'blob:<id>', key: '%[1]s:{a}<id>'}\n", name)
		}
		return text
	}
	names := []string{"copy", "second", "third", "fourth"}
	runCluster(t, 1, formatConfig(names[:1]), func(t *testing.T, c *testCluster) {
		c.maxResidentBytes = 4 << 20
		c.writeBlobs(8)
		a := c.startBuilder("a", nil)
		c.requireServing(a, "copy")
		first := a.getWorkers()["copy"]
		for count := 2; count <= len(names); count++ {
			a.env.Config.Store(parseWithBuiltViews(t, formatConfig(names[:count])))
			c.requireServing(a, names[:count]...)
		}
		require.Same(t, first, a.getWorkers()["copy"])
		require.Len(t, c.readKeys(a, "copy:{a}0-0")[0].Value, blobBytes)
		require.EqualValues(t, minDiskMemoryBytes, first.dataset.metrics.diskMemoryBytes.Load())
	})
}
