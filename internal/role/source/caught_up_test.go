package source_test

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/commit"
)

func (c *cluster) waitForCommit() {
	poller.WaitUntil(c.T, "a commit", func() bool {
		return commitRequest(c.caches[0], newSet("price:a", "1")).Outcome == commit.OutcomeCommitted
	})
}

func TestLeaderThatNoCacheReachesHandsOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		c.waitForCommit()
		leaderName := c.waitForLeader()
		c.DelayLinks([]string{"cache-0", "cache-1"}, []string{leaderName}, fault.Delay{Duration: time.Minute})
		c.waitForCommit()
		require.NotEqual(t, leaderName, c.waitForLeader())
		c.HealFaults()
		time.Sleep(2 * time.Minute) // Delayed bytes drain.
	})
}

func TestMemberWithStalledLogIsNotReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t)
		leaderName := c.waitForLeader()
		name := memberNames[slices.IndexFunc(memberNames, func(name string) bool { return name != leaderName })]
		var isStalled atomic.Bool
		defer isStalled.Store(false)
		previous := c.members[name]
		previous.stop()
		c.startMember(name, errorfs.Wrap(previous.env.FileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			for isStalled.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && strings.Contains(operation.Path, "raft") {
				time.Sleep(100 * time.Millisecond)
			}
			return nil
		})), previous.env.VolatileFileSystem)
		c.waitUntilReady()
		isStalled.Store(true)
		c.waitForCommit()
		poller.WaitUntil(t, "the member is not ready", func() bool { return !c.members[name].GetStatus().IsReady })
		require.True(t, c.members[leaderName].GetStatus().IsReady)
		isStalled.Store(false)
		c.waitUntilReady()
	})
}
