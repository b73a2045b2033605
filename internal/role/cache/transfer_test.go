package cache

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/rowcache"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

const slowPartitionBytes, slowTransferDuration = 1_000_000, 20 * time.Second

var slowPartitions = []rowcache.PartitionInfo{{Prefix: "price:{s1}", ByteCount: slowPartitionBytes}}

// limitTransfers writes slowPartitions, whose transfer then takes slowTransferDuration.
func (c *testCluster) limitTransfers() *testenv.SharedLink {
	for id := range 100 {
		c.model.commitWrite(fmt.Sprint("price:{s1}:", id), strings.Repeat("1", slowPartitionBytes/100))
	}
	time.Sleep(2 * time.Second)
	synctest.Wait()
	link := testenv.NewSharedLink(slowPartitionBytes / int(slowTransferDuration/time.Second))
	link.LimitInput(c.caches[0].env, c.Placement.Nodes...)
	return link
}

func TestSlowTransferIsSentOnceAndJoinsLaterWrites(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		link := c.limitTransfers()
		// The transfer outlasts both its caller and the margin of the window.
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.Zero(t, c.getBaseDataset(0).loadPartitions(ctx, slowPartitions, nil))
		for id := range int(slowTransferDuration/time.Second) + 2 {
			c.model.commitWrite(fmt.Sprint("price:{s1}:", id), "2")
			time.Sleep(time.Second)
		}
		require.Len(t, c.getBaseDataset(0).rows.ListPartitions(), 1)
		require.InEpsilon(t, slowPartitionBytes, link.ByteCount.Load(), 0.1)
		require.Equal(t, "2", string(c.requireFresh(0, "price:{s1}:0", 0).Value))
	})
}

func TestTransferWaitsForBusyReplicaThatFillsAvoid(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.limitTransfers()
		for i, peer := range c.getBaseDataset(0).upstreams.Load().peers {
			c.replicas[i].replyDelay.Store(int64(2 * transferTimeout))
			peer.Eject()
		}
		require.Equal(t, 1, c.getBaseDataset(0).loadPartitions(t.Context(), slowPartitions, nil))
	})
}

func TestStalledTransferIsNotSentLater(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		link := c.limitTransfers()
		for _, replica := range c.replicas {
			replica.replyDelay.Store(int64(maxTransferWait + 2*transferTimeout))
		}
		require.Zero(t, c.getBaseDataset(0).loadPartitions(t.Context(), slowPartitions, nil))
		time.Sleep(slowTransferDuration)
		require.Less(t, link.ByteCount.Load(), int64(slowPartitionBytes/10))
	})
}

// timedReader returns a kilobyte each millisecond.
type timedReader struct{ io.Reader }

func (r timedReader) Read(buffer []byte) (int, error) {
	time.Sleep(time.Millisecond)
	return r.Reader.Read(buffer[:1000])
}

func TestTransferSlowsDownWhileFillsAreLate(t *testing.T) {
	for lateCount, expectedDuration := range []time.Duration{2 * time.Second, 12 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			var loads partitionLoads
			transfer, startedAt := loads.paceTransfer(timedReader{bytes.NewReader(make([]byte, 2_000_000))}), time.Now()
			for err := error(nil); err == nil; _, err = transfer.Read(make([]byte, 1000)) {
				loads.lateFillCount.Add(int64(lateCount))
			}
			require.InEpsilon(t, expectedDuration, time.Since(startedAt), 0.15)
		})
	}
}
