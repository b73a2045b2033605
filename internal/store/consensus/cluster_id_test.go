package consensus

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// waitForLaneCount waits until each of the two members has accepted expectedCount lanes from the other.
func (c *testCluster) waitForLaneCount(first, second *testMember, expectedCount int) {
	countLanes := func(acceptor, dialer *testMember) (count int) {
		process := acceptor.process.Load()
		require.NoError(c.T, process.callLoop(func() error {
			for conn := range process.transport.dialers {
				if conn.Peer.Name == dialer.name {
					count++
				}
			}
			return nil
		}))
		return count
	}
	c.waitUntil("the expected lane count", func() bool {
		return countLanes(first, second) == expectedCount && countLanes(second, first) == expectedCount
	})
}

func TestLanesCloseWhenMemberAdoptsAnotherClusterID(t *testing.T) {
	runCluster(t, 3, 4, func(c *testCluster) {
		voters, unlisted := c.members[:3], c.members[3]
		c.waitForConvergence(voters...)
		c.start(unlisted)
		c.waitForLaneCount(voters[0], unlisted, laneCount)
		require.NoError(c.T, unlisted.process.Load().env.Endpoint.AdoptClusterID("other"))
		c.waitForLaneCount(voters[0], unlisted, 0)
		c.waitForConvergence(voters...)
	})
}

// Neither handshake has a cluster ID, so only a historyTip shows the mismatch.
func TestLanesCloseWhenEmptyMembersAdoptDifferentClusterIDs(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.kill(c.members[2])
		c.waitForLaneCount(c.members[0], c.members[1], laneCount)
		for _, m := range c.members[:2] {
			require.NoError(c.T, m.process.Load().env.Endpoint.AdoptClusterID("cluster-of-"+m.name))
		}
		c.waitForLaneCount(c.members[0], c.members[1], 0)
	})
}

func TestRemovedMembersDoNotBootstrapWithSnapshotReceiver(t *testing.T) {
	runCluster(t, 3, 5, func(c *testCluster) {
		removed, receiver, voters := c.members[:2], c.members[2], c.members[2:]
		originalTopology := watch.NewValue(c.membership.Load())
		c.waitForConvergence(c.members[:3]...)
		c.setSources(voters...)
		c.start(c.members[3:]...)
		for _, m := range voters {
			c.waitUntil(m.name+" has the new membership", func() bool {
				status := m.getStatus()
				return slices.Equal(status.Voters, listNames(voters...)) && len(status.Learners) == 0
			})
		}
		c.wipe(removed...)
		c.waitForConvergence(voters...)
		c.commitBeyondRetention()
		c.wipe(receiver)
		for _, m := range c.members[:3] {
			m.ownTopology, m.volatile = originalTopology, vfs.NewMem()
		}
		time.Sleep(2 * keepaliveTimeout) // The lanes of the stopped processes close.

		c.start(receiver)
		restoreLock := receiver.process.Load().snapshots.restoreLock
		restoreLock <- struct{}{}
		resumeSnapshot := sync.OnceFunc(func() { <-restoreLock })
		defer resumeSnapshot()
		c.waitUntil("the receiver has the leader's term", func() bool { return receiver.getStatus().Term > 0 })
		c.start(removed...)
		time.Sleep(5 * time.Second)
		for _, m := range c.members[:3] {
			require.Empty(c.T, m.process.Load().env.Endpoint.GetClusterID(), "member=%s", m.name)
		}
		c.requireWaitingFor(removed[0], "members=source-3,source-4")
		resumeSnapshot()
		c.waitForConvergence(voters...)
	})
}
