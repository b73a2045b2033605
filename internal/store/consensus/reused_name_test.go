package consensus

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// reuseName removes the last member while it is down, and gives its name to a node at another address.
// That takes its index in c.members. The first topology still lists the removed one.
func (c *testCluster) reuseName() (removed *testMember, firstTopology *watch.Value[*topology.Map]) {
	c.waitForConvergence(c.members...)
	removed, firstTopology = c.members[2], watch.NewValue(c.membership.Load())
	c.kill(removed)
	c.setSources(c.members[:2]...)
	hasMemberCount := func(count int) bool {
		first, second := c.members[0].getStatus(), c.members[1].getStatus()
		return len(first.Voters) == count && len(second.Voters) == count && len(first.Learners)+len(second.Learners) == 0
	}
	c.waitUntil("the removal", func() bool { return hasMemberCount(2) })
	removed.ownTopology, removed.address = firstTopology, c.Placement.Nodes[2].NodeAddress
	c.Placement = c.Placement.Clone()
	c.Placement.Nodes[2].NodeAddress += "0"
	c.members[2] = &testMember{name: removed.name, disk: vfs.NewCrashableMem(), volatile: vfs.NewMem()}
	c.setSources(c.members...)
	c.start(c.members[2])
	c.waitUntil("the promotion", func() bool { return hasMemberCount(3) })
	c.waitForConvergence(c.members...)
	return removed, firstTopology
}

func TestRemovedMemberDoesNotReportForItsSuccessor(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		removed, firstTopology := c.reuseName()
		defer c.kill(removed)
		lagging, wiped, successor := c.members[0], c.members[1], c.members[2]
		c.kill(lagging)
		c.commit("acknowledged")
		c.kill(successor)
		c.wipe(wiped)
		wiped.ownTopology, wiped.volatile = firstTopology, vfs.NewMem()
		// The removed process recovers, and so has a later generation than its successor.
		removed.volatile = vfs.NewMem()
		c.start(removed, wiped)
		time.Sleep(time.Second)
		c.start(lagging)
		c.requireNoCommit()
		c.requireWaitingFor(wiped, "members="+successor.name)
	})
}

func TestWipedMemberFollowsLeaderWithReusedName(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		_, firstTopology := c.reuseName()
		follower, wiped, successor := c.members[0], c.members[1], c.members[2]
		c.wipe(wiped)
		c.waitUntil("the successor leads", func() bool {
			if c.findLeader() == follower {
				follower.process.Load().HandOver(c.T.Context())
			}
			return successor.getStatus().IsLeader
		})
		wiped.ownTopology = firstTopology
		c.start(wiped)
		c.waitForConvergence(c.members...)
		require.Same(c.T, successor, c.findLeader())
	})
}
