package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// With one of three voters dead, a fourth that has not recovered leaves no majority.
func TestLearnerIsPromotedOnlyAfterItsRecovery(t *testing.T) {
	for delay := time.Duration(0); delay < membershipIntervalTicks*tickInterval; delay += tickInterval {
		runCluster(t, 3, 4, func(c *testCluster) {
			c.SetRoundTrips(time.Millisecond, time.Millisecond, time.Millisecond)
			c.waitForConvergence(c.members[:3]...)
			leader, learner := c.findLeader(), c.members[3]
			dead := c.listOthers(leader)[0]
			c.kill(dead)
			c.setSources(c.members...)
			time.Sleep(2*time.Second + delay)
			c.start(learner)
			c.waitUntil("the promotion", func() bool { return slices.Contains(leader.getStatus().Voters, learner.name) })
			require.False(c.T, learner.getStatus().IsRecovering(), "delay=%s", delay)
			c.waitForConvergence(c.listOthers(dead)...)
		})
	}
}

func TestDistantLearnerIsPromotedUnderLoad(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		leader, learner := c.members[0], c.members[1]
		c.commit("first")
		c.DelayLinks(listNames(leader), listNames(learner), fault.Delay{Duration: 700 * time.Millisecond})
		defer startLoad(c)()
		c.setSources(c.members...)
		c.start(learner)
		c.waitUntil("the promotion", func() bool { return len(leader.getStatus().Voters) == 2 })
	})
}

// The membership keeps the addresses at which its members were added.
func TestMovedMemberIsRemoved(t *testing.T) {
	runCluster(t, 2, 2, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		c.kill(c.members...)
		moved := &topology.Map{Nodes: slices.Clone(c.Placement.Nodes)}
		for i := range moved.Nodes {
			moved.Nodes[i].NodeAddress += "0"
		}
		c.Placement = moved
		c.setSources(c.members...)
		c.start(c.members...)
		c.waitForConvergence(c.members...)
		c.setSources(c.members[1])
		c.waitUntil("the removal", func() bool { return len(c.members[1].getStatus().Voters) == 1 })
		c.waitForConvergence(c.members[1])
	})
}
