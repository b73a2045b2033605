package consensus

import (
	"testing"

	"github.com/stretchr/testify/require"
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
