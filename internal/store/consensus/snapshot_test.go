package consensus

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func (c *testCluster) isFeedLimited() bool {
	leader := c.findLeader()
	if leader == nil {
		return false
	}
	process := leader.process.Load()
	return process != nil && process.env.WriteDelay.GetLongest() > 0
}

// startRebuild wipes a follower under a feed that fills maxRetainedBytes in about a second. A snapshot takes at
// least five. Like a bulk lane, the feed slows down for a write delay, by slowFactor.
func (c *testCluster) startRebuild(slowFactor int, usage vfs.DiskUsage) (rebuilt *testMember, stopFeed func()) {
	c.commitBeyondRetention()
	for _, m := range c.members {
		m.process.Load().machine.chunkDelay.Store(int64(500 * time.Millisecond))
	}
	rebuilt = c.listOthers(c.findLeader())[0]
	c.wipe(rebuilt)
	rebuilt.disk.TestingSetDiskUsage(usage)
	c.start(rebuilt)
	ctx, cancel := context.WithCancel(c.T.Context())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		for i := 0; watch.Sleep(ctx, 40*time.Millisecond); i++ {
			if i%slowFactor == 0 || !c.isFeedLimited() {
				_, _ = c.propose(strings.Repeat("x", 4<<10))
			}
		}
	}()
	return rebuilt, func() {
		cancel()
		<-ended
	}
}

func TestSnapshotConvergesAcrossChangesOfLeader(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		rebuilt, stopFeed := c.startRebuild(1, vfs.DiskUsage{})
		defer stopFeed()
		handOverCount := 0
		for ; rebuilt.getStatus().IsRecovering(); handOverCount++ {
			require.Less(c.T, handOverCount, 10, c.describeState())
			time.Sleep(2 * time.Second)
			c.findLeader().process.Load().HandOver(c.T.Context())
		}
		require.Greater(c.T, handOverCount, 2)
		require.Equal(c.T, 1, rebuilt.process.Load().machine.getRestoreCount())
		require.False(c.T, c.isFeedLimited())
		c.waitForConvergence(c.members...)
	})
}

func TestSnapshotConvergesWithSmallSpool(t *testing.T) {
	for name, availableBytes := range map[string]uint64{"the slow feed fits": 64 << 10, "only the leader's log holds it": 1 << 10} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				// The simulated disk does not count the spool, so the quota is about availableBytes.
				rebuilt, stopFeed := c.startRebuild(20, vfs.DiskUsage{TotalBytes: 1 << 30, AvailBytes: availableBytes})
				defer stopFeed()
				c.waitUntil("the limit", c.isFeedLimited)
				c.waitUntil("the recovery", func() bool { return !rebuilt.getStatus().IsRecovering() })
				c.waitUntil("the end of the limit", func() bool { return !c.isFeedLimited() })
				c.waitForConvergence(c.members...)
			})
		})
	}
}

func TestSlowFormerLeaderDoesNotBlockSnapshot(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.commitBeyondRetention()
		slow := c.findLeader()
		slow.process.Load().machine.chunkDelay.Store(int64(4 * time.Second))
		rebuilt := c.listOthers(slow)[0]
		c.wipe(rebuilt)
		c.start(rebuilt)
		time.Sleep(2 * time.Second)
		slow.process.Load().HandOver(c.T.Context())
		require.Less(c.T, c.waitUntil("the recovery", func() bool {
			return !rebuilt.getStatus().IsRecovering()
		}), 10*time.Second)
		c.waitForConvergence(c.members...)
	})
}
