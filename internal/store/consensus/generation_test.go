package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// The moved member and the lagging ones are a majority, and lack an entry.
func TestPreviousHostIsRefutedWithoutLeader(t *testing.T) {
	runForEachSize(t, []int{3, 5}, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		followers := c.listOthers(c.findLeader())
		moved, lagging := followers[0], followers[1:1+len(c.members)/2]
		c.kill(moved)
		oldDisk, oldVolatile := moved.disk, moved.volatile
		moved.disk, moved.volatile = vfs.NewCrashableMem(), vfs.NewMem()
		c.start(moved)
		c.waitForConvergence(c.members...)
		c.kill(lagging...)
		c.commit("acknowledged")
		c.kill(c.members...)
		moved.disk, moved.volatile = oldDisk, oldVolatile
		c.start(lagging...)
		c.start(moved)
		c.restartWhenRequired(moved)
		c.requireNoCommit()
		c.start(c.listOthers(followers[:1+len(lagging)]...)...)
		c.waitForConvergence(c.members...)
	})
}

func TestRecoveryWaitsUntilItsGenerationIsStored(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		followers := c.listOthers(c.findLeader())
		rebooted, unreachable := followers[0], followers[1]
		c.cutPower(rebooted)
		c.DelayLinks(listNames(rebooted), listNames(unreachable), fault.Delay{Duration: 4 * time.Second})
		c.start(rebooted)
		time.Sleep(5 * time.Second)
		require.True(c.T, rebooted.getStatus().IsRecovering())
		require.Contains(c.T, rebooted.getStatus().WaitingFor, unreachable.name)
		c.heal()
		c.waitForConvergence(c.members...)
	})
}

// Without a clock that has advanced, only the reports show which generations exist.
func TestRecoveryOutbidsStoredGeneration(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		wiped, other := c.members[0], c.members[1].process.Load()
		c.wipe(wiped)
		require.NoError(c.T, other.callLoop(func() error {
			other.performEffects(other.recovery.ReceivePoll(wiped.name, recovery.Poll{Generation: 1 << 60}))
			return nil
		}))
		c.start(wiped)
		c.waitForConvergence(c.members...)
		time.Sleep(time.Second)
		c.kill(c.members...)
		c.start(c.members[:2]...)
		c.waitForConvergence(c.members[:2]...)
	})
}

func TestGrownMemberDoesNotLeadOnPreviousHost(t *testing.T) {
	for name, areOthersDown := range map[string]bool{"members dial": false, "a head dials": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 3, func(c *testCluster) {
				first, oldTopology := c.members[0], c.membership.Load()
				c.waitForConvergence(first)
				time.Sleep(time.Second)
				c.kill(first)
				oldDisk, oldVolatile := first.disk, first.volatile
				first.disk, first.volatile = first.copyDisk(), vfs.NewMem()
				c.start(first)
				c.growFromOneMember()
				if areOthersDown {
					c.kill(c.members...)
				}
				first.disk, first.volatile, first.ownTopology = oldDisk, oldVolatile, watch.NewValue(oldTopology)
				c.start(first)
				if time.Sleep(300 * time.Millisecond); areOthersDown {
					first.showPosition(uint64(len(c.history.listEntries())))
				}
				c.restartWhenRequired(first)
				require.Empty(c.T, c.history.listViolations())
				if areOthersDown {
					c.start(c.members[1:]...)
				}
				c.waitForConvergence(c.members...)
				require.Zero(c.T, recovery.ComputeEpoch(c.findLeader().getStatus().Term))
			})
		})
	}
}
