package consensus

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const stallDuration = 30 * time.Second

func (m *testMember) setSyncDelay(delay time.Duration) { m.minSyncDelay.Store(int64(delay)) }

func (m *testMember) setApplyDelay(delay time.Duration) {
	m.process.Load().machine.applyDelay.Store(int64(delay))
}

func (c *testCluster) runInLoop(m *testMember, call func(*testProcess)) {
	process := m.process.Load()
	require.NoError(c.T, process.callLoop(func() error {
		call(process)
		return nil
	}))
}

func (c *testCluster) setClientCount(m *testMember, count int) {
	c.runInLoop(m, func(process *testProcess) { process.CountClients = func() int { return count } })
}

func (c *testCluster) waitForSuccessor(leader *testMember) (successor *testMember) {
	c.T.Helper()
	c.waitUntil("another leader", func() bool {
		successor = c.findLeader()
		return successor != nil && successor != leader
	})
	return successor
}

// requireSameLeader also fails for a transfer that does not succeed.
func (c *testCluster) requireSameLeader(leader *testMember, duration time.Duration) {
	c.T.Helper()
	term := leader.getStatus().Term
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(tickInterval) {
		status := leader.getStatus()
		require.True(c.T, status.IsLeader && status.Term == term, "remaining=%s %s", time.Until(deadline), c.describeState())
	}
}

var slowdowns = map[string]func(*testMember, time.Duration){"sync": (*testMember).setSyncDelay, "apply": (*testMember).setApplyDelay}

func runForEachSlowdown(t *testing.T, delay time.Duration, test func(c *testCluster, slowDown func(*testMember))) {
	for name, setDelay := range slowdowns {
		t.Run(fmt.Sprintf("%s=%s", name, delay), func(t *testing.T) {
			t.Parallel()
			runCluster(t, 3, 3, func(c *testCluster) {
				c.waitUntilHealthy()
				test(c, func(m *testMember) { setDelay(m, delay) })
			})
		})
	}
}

func TestLaggingLeaderHandsOverOnce(t *testing.T) {
	for _, delay := range []time.Duration{650 * time.Millisecond, 1400 * time.Millisecond, stallDuration} {
		runForEachSlowdown(t, delay, func(c *testCluster, slowDown func(*testMember)) {
			defer startLoad(c)()
			leader := c.findLeader()
			slowDown(leader)
			c.requireSameLeader(c.waitForSuccessor(leader), 20*time.Second)
		})
	}
}

func TestEquallySlowMembersKeepTheirLeader(t *testing.T) {
	for _, delay := range []time.Duration{700 * time.Millisecond, 2500 * time.Millisecond} {
		runForEachSlowdown(t, delay, func(c *testCluster, slowDown func(*testMember)) {
			defer startLoad(c)()
			for _, m := range c.members {
				slowDown(m)
			}
			c.requireSameLeader(c.findLeader(), 30*time.Second)
		})
	}
}

func TestLeaderWhoseSlowDiskIsInEveryQuorumStays(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilHealthy()
		defer startLoad(c)()
		leader := c.findLeader()
		c.kill(c.listOthers(leader)[0])
		leader.setSyncDelay(2500 * time.Millisecond)
		c.requireSameLeader(leader, 20*time.Second)
	})
}

func TestMembersThatLagOnlyAsLeadersHandOverOnceEach(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilHealthy()
		defer startLoad(c)()
		firstTerm := c.findLeader().getStatus().Term
		for deadline := time.Now().Add(minLeadBackoff); time.Now().Before(deadline); time.Sleep(tickInterval) {
			for _, m := range c.members {
				if m.setApplyDelay(0); m.getStatus().IsLeader {
					m.setApplyDelay(time.Second)
				}
			}
		}
		require.LessOrEqual(c.T, c.findLeader().getStatus().Term, firstTerm+2)
	})
}

func TestLeaderWithoutClientsHandsOverToConnectedMember(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilHealthy()
		leader := c.findLeader()
		connected := c.listOthers(leader)[1]
		c.setClientCount(leader, 9)
		c.setClientCount(connected, 10)
		c.requireSameLeader(leader, 10*time.Second)
		c.setClientCount(leader, 0)
		require.Equal(c.T, connected.name, c.waitForSuccessor(leader).name)
		c.requireSameLeader(connected, 10*time.Second)
	})
}

func TestLeaderThatLacksOneClientHandsOver(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilHealthy()
		leader := c.findLeader()
		connected := c.listOthers(leader)[1]
		c.setClientCount(leader, 99)
		c.setClientCount(c.listOthers(leader)[0], 99)
		c.setClientCount(connected, 100)
		c.requireSameLeader(leader, 10*time.Second)
		require.Equal(c.T, connected.name, c.waitForSuccessor(leader).name)
		c.requireSameLeader(connected, 30*time.Second)
	})
}

func TestMembersThatLackOneClientOnlyAsLeadersHandOverOnceEach(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilHealthy()
		firstTerm := c.findLeader().getStatus().Term
		for deadline := time.Now().Add(minLeadBackoff + 10*time.Second); time.Now().Before(deadline); time.Sleep(time.Second) {
			for _, m := range c.members {
				if c.setClientCount(m, 100); m.getStatus().IsLeader {
					c.setClientCount(m, 99)
				}
			}
		}
		require.LessOrEqual(c.T, c.findLeader().getStatus().Term, firstTerm+3)
	})
}

func TestStalledMemberIsBehindAndNoSuccessor(t *testing.T) {
	runForEachSlowdown(t, stallDuration, func(c *testCluster, slowDown func(*testMember)) {
		leader := c.findLeader()
		stalled, working := c.listOthers(leader)[0], c.listOthers(leader)[1]
		slowDown(stalled)
		c.commit("stalls the member")
		c.waitUntil("the leader knows of the stall", func() bool {
			names, _ := leader.process.Load().ListUnhealthyVoters()
			return len(names) == 1 && names[0] == stalled.name
		})
		c.waitUntil("the member knows of it", stalled.process.Load().IsBehind)
		require.False(c.T, working.process.Load().IsBehind())
		c.setClientCount(stalled, 10)
		c.requireSameLeader(leader, 10*time.Second)
		leader.process.Load().HandOver(c.T.Context())
		require.Equal(c.T, working.name, c.waitForSuccessor(leader).name)
		stalled.setSyncDelay(0)
		stalled.setApplyDelay(0)
		time.Sleep(stallDuration)
		require.False(c.T, stalled.process.Load().IsBehind())
	})
}

func TestMemberWithBacklogCampaignsLast(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilHealthy()
		leader := c.findLeader()
		replaying, current := c.listOthers(leader)[0], c.listOthers(leader)[1]
		replaying.setApplyDelay(stallDuration)
		c.commit("backlog")
		time.Sleep(2 * maxCatchUpTicks * tickInterval)
		c.kill(leader)
		require.Equal(c.T, current.name, c.waitForSuccessor(leader).name)
	})
}

// The group is idle, so only the entry that stores the topology shows the stall.
func TestNoVoterIsRemovedBesideStalledOne(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilHealthy()
		time.Sleep(2 * commitRecordTicks * tickInterval)
		leader := c.findLeader()
		stalled := c.listOthers(leader)[0]
		stalled.setSyncDelay(10 * time.Second)
		c.commit("topology")
		c.setSources(leader, stalled)
		time.Sleep(5 * time.Second)
		require.Len(c.T, leader.getStatus().Voters, 3)
		require.Less(c.T, c.commit("on the working members"), time.Second)
		stalled.setSyncDelay(0)
		c.waitUntil("the removal", func() bool { return len(leader.getStatus().Voters) == 2 })
	})
}
