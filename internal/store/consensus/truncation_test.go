package consensus

import (
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func TestFollowerThatCannotApplyBoundsItsLog(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		member := c.listOthers(c.findLeader())[0]
		member.diskUsage.Store(&vfs.DiskUsage{TotalBytes: 1 << 20, AvailBytes: 400 << 10})
		slow := member.process.Load()
		slow.applier.lock <- struct{}{}
		for range 100 {
			c.commit(strings.Repeat("x", 1<<10))
		}
		var logBytes int64
		require.NoError(c.T, slow.callLoop(func() error {
			logBytes = slow.log.CountBytes(0, slow.log.GetLastPosition().Index)
			return nil
		}))
		<-slow.applier.lock
		require.Less(c.T, logBytes, testLimits.maxRetainedBytes/2)
		c.waitForConvergence(c.members...)
	})
}

func TestFollowerWithBacklogAndSpareDiskSpaceCompletesQuorum(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		leader := c.findLeader()
		slow, fast := c.listOthers(leader)[0], c.listOthers(leader)[1]
		slow.diskUsage.Store(&vfs.DiskUsage{TotalBytes: 1 << 20, AvailBytes: 800 << 10})
		lock := slow.process.Load().applier.lock
		lock <- struct{}{}
		defer func() { <-lock }()
		for range 100 {
			c.commit(strings.Repeat("x", 1<<10))
		}
		c.kill(fast)
		c.commit("needs the slow follower")
	})
}
