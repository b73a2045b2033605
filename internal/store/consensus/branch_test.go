package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// showPosition has the effect of a handshake of a node that has applied position.
func (m *testMember) showPosition(position uint64) {
	node := m.process.Load()
	node.recordObservation(wire.Hello{Name: "head", ClusterID: node.env.Endpoint.GetClusterID(), Observation: &wire.Observation{Position: position}})
}

// stopOnBranch reboots the members on old disks, lets them commit, and shows one of them the lost position.
func (c *testCluster) stopOnBranch() (newerDisks []*vfs.MemFS, newerHistory *history) {
	c.waitForConvergence(c.members...)
	time.Sleep(2 * time.Second)
	keptEntries := c.history.listEntries()
	var oldDisks []*vfs.MemFS
	for _, m := range c.members {
		oldDisks = append(oldDisks, m.copyDisk())
	}
	for range 100 {
		c.commit("lost")
	}
	time.Sleep(2 * time.Second)
	c.cutPower(c.members...)
	for i, m := range c.members {
		newerDisks, m.disk = append(newerDisks, m.disk), oldDisks[i]
	}
	newerHistory, c.history = c.history, &history{entries: keptEntries}
	c.start(c.members...)
	c.waitForConvergence(c.members...)
	stopLoad := startLoad(c)
	c.findLeader().showPosition(uint64(len(newerHistory.listEntries())))
	_, err := c.propose("on the branch")
	require.ErrorIs(c.T, err, ErrOverloaded)
	for _, m := range c.members {
		c.restartWhenRequired(m)
	}
	stopLoad()
	return newerDisks, newerHistory
}

// acceptLossOfBranch requires that nothing commits before the declaration.
func (c *testCluster) acceptLossOfBranch() {
	c.T.Helper()
	c.requireNoCommit()
	for _, m := range c.members {
		c.requireWaitingFor(m, "a newer data directory")
	}
	for _, m := range c.members {
		require.NoError(c.T, m.process.Load().DeclareLost(m.name))
	}
}

func TestLaterNodeStopsMembersOnOldDisks(t *testing.T) {
	runForEachSize(t, []int{1, 3}, func(c *testCluster) {
		c.stopOnBranch()
		time.Sleep(5 * time.Second)
		c.acceptLossOfMajority()
	})
}

func TestNewerDirectoryAfterBranchStartsEpoch(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		disks, newerHistory := c.stopOnBranch()
		c.kill(c.members...)
		c.members[0].disk, c.history = disks[0], newerHistory
		c.start(c.members...)
		c.acceptLossOfBranch()
		c.waitForConvergence(c.members...)
		require.Positive(c.T, recovery.ComputeEpoch(c.findLeader().getStatus().Term))
	})
}

func TestPositionOfLaggingMemberStopsNoMember(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		stopLoad := startLoad(c)
		for range 100 {
			time.Sleep(30 * time.Millisecond)
			for _, m := range c.members {
				m.showPosition(uint64(len(c.history.listEntries())))
			}
		}
		stopLoad()
		time.Sleep(time.Second)
		c.waitForConvergence(c.members...)
	})
}

func TestEpochStartsAboveObservedPosition(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		m, observedTime := c.members[0], time.Now().Add(time.Hour)
		c.waitForConvergence(m)
		time.Sleep(2 * time.Second)
		c.cutPower(m)
		c.start(m)
		c.waitUntil("the cluster ID", func() bool { return m.process.Load().env.Endpoint.GetClusterID() != "" })
		m.showPosition(uint64(observedTime.UnixMicro()))
		require.NoError(c.T, m.process.Load().DeclareLost(m.name))
		c.waitUntil("an epoch", func() bool { return recovery.ComputeEpoch(m.getStatus().Term) > 0 })
		require.Greater(c.T, recovery.ComputeEpoch(m.getStatus().Term), uint64(observedTime.Unix()))
	})
}

// Evidence does not show that a member's memory has been restored, so a leader that has not recovered can be on a branch too.
func TestRestartedLeaderTakesNoWriteBehindAnotherNode(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		time.Sleep(2 * time.Second)
		c.kill(c.members...)
		c.start(c.members...)
		c.waitForConvergence(c.members...)
		position := uint64(len(c.history.listEntries()))
		c.findLeader().showPosition(position)
		c.commit("at the position of the other node")

		c.findLeader().showPosition(position + 1000)
		_, err := c.propose("on the branch")
		require.ErrorIs(c.T, err, ErrOverloaded)
		for _, m := range c.members {
			c.restartWhenRequired(m)
		}
	})
}
