package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// The member has moved to another host, where the source has grown. Every other node is down when it returns.
func TestIsolatedFirstMemberWaitsForTheOperator(t *testing.T) {
	for name, test := range map[string]struct {
		hasDisk, hasEvidence bool
		expected             recovery.State
	}{
		"an empty disk":     {false, false, recovery.AwaitsInit},
		"an old disk":       {true, false, recovery.AwaitsResume},
		"its previous host": {true, true, recovery.AwaitsResume},
	} {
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
				c.cutPower(c.members...)
				if c.wipe(first); test.hasDisk {
					first.disk = oldDisk
				}
				if test.hasEvidence {
					first.volatile = oldVolatile
				}
				c.isUnattended, first.ownTopology = true, watch.NewValue(oldTopology)
				for range 2 {
					c.start(first)
					c.requireNoCommit()
					require.Equal(c.T, test.expected, first.getStatus().RecoveryState)
					c.kill(first)
				}
			})
		})
	}
}

func TestStandaloneMemberRebootsUnattendedAndDoesNotGrow(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		first := c.members[0]
		c.waitForConvergence(first)
		require.NoError(c.T, first.process.Load().MakeStandalone())
		c.waitForConvergence(first)
		c.isUnattended = true
		c.cutPower(first)
		c.start(first)
		c.waitForConvergence(first)
		c.setSources(c.members...)
		c.start(c.members[1])
		time.Sleep(10 * time.Second)
		require.Equal(c.T, listNames(first), append(first.getStatus().Learners, first.getStatus().Voters...))
	})
}

func TestFirstEntryHasTheInitialData(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.wipe(c.members...)
		c.isUnattended = true
		c.start(c.members...)
		c.requireNoCommit()
		first := c.members[0].process.Load()
		require.NoError(c.T, first.Initialize(false, []byte("initial")))
		require.ErrorIs(c.T, first.Initialize(false, []byte("repeated")), recovery.ErrNotAwaited)
		c.waitForConvergence(c.members...)
		require.ErrorContains(c.T, c.findLeader().process.Load().MakeStandalone(), "1 or 2 members")
		c.cutPower(c.members...)
		c.start(c.members...)
		c.waitForConvergence(c.members...)
		require.Equal(c.T, "initial", string(c.history.listEntries()[0].Data))
	})
}
