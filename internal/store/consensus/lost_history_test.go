package consensus

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// acceptLossOfMajority expects the members to wait for the operator, and then to continue in a new epoch.
func (c *testCluster) acceptLossOfMajority() {
	c.T.Helper()
	c.requireNoCommit()
	for _, m := range c.members {
		if m.getStatus().IsRecovering() {
			c.requireWaitingFor(m, "a majority, have lost data")
			require.True(c.T, m.getStatus().RecoveryState.AwaitsAcceptance())
			require.NoError(c.T, m.process.Load().DeclareLost(m.name))
		}
	}
	c.waitForConvergence(c.members...)
	require.Positive(c.T, recovery.ComputeEpoch(c.findLeader().getStatus().Term))
}

// The third member lacks the last entry, and the reboot leaves no evidence of it.
func TestDamagedMajorityDoesNotRecoverByItself(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		time.Sleep(time.Second)
		lagging := c.listOthers(c.findLeader())[0]
		c.kill(lagging)
		keptEntries := c.history.listEntries()
		c.commit("lost")
		c.cutPower(c.members...)
		for _, m := range c.listOthers(lagging) {
			c.corruptLog(m)
			require.NoError(c.T, m.disk.RemoveAll(machinePath))
		}
		c.history = &history{entries: keptEntries}
		c.start(c.members...)
		time.Sleep(time.Second)
		c.cutPower(c.members...)
		c.start(c.members...)
		c.acceptLossOfMajority()
	})
}

func TestEpochKeepsNoIndexOfUncommittedEntry(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		time.Sleep(time.Second)
		survivor, keptIndex := c.findLeader(), uint64(len(c.history.listEntries()))
		erased := c.listOthers(survivor)
		c.cutPower(erased...)
		uncommitted, err := c.propose("uncommitted")
		require.NoError(c.T, err)
		time.Sleep(time.Second)
		c.kill(survivor)
		c.wipe(erased...)
		c.start(c.members...)
		c.acceptLossOfMajority()
		require.True(c.T, c.isCommitted(uncommitted))
		for _, m := range c.members {
			if machine := m.process.Load().machine; m == survivor || machine.getRestoreCount() == 0 {
				require.Equal(c.T, keptIndex, machine.keptIndex.Load(), "member=%s", m.name)
			}
		}
	})
}

func TestEarlierDamageDoesNotDelayRecovery(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		for _, m := range c.members {
			c.waitForConvergence(c.members...)
			c.kill(m)
			c.corruptLog(m)
			c.start(m)
		}
		c.waitForConvergence(c.members...)
		time.Sleep(time.Second)
		c.cutPower(c.members...)
		c.start(c.members...)
		c.waitForConvergence(c.members...)
		require.Zero(c.T, recovery.ComputeEpoch(c.findLeader().getStatus().Term))
	})
}

// loseHistory declares the leader lost while it alone holds the last entries, and returns it.
func (c *testCluster) loseHistory() *testMember {
	c.waitForConvergence(c.members...)
	time.Sleep(time.Second)
	lost := c.findLeader()
	lagging, erased := c.listOthers(lost)[0], c.listOthers(lost)[1]
	c.kill(lagging)
	keptEntries := c.history.listEntries()
	for range 2 {
		c.commit("lost")
	}
	// The member would apply any later entry at its next start, which is a violation of the new history.
	last, err := c.propose("lost")
	require.NoError(c.T, err)
	c.waitUntil("the last entry", func() bool { return lost.process.Load().machine.GetAppliedIndex() >= last.Index })
	require.NoError(c.T, lost.process.Load().machine.Sync())
	c.kill(lost)
	c.cutPower(erased)
	c.wipe(erased)
	c.history = &history{entries: keptEntries}
	c.start(lagging, erased)
	c.requireNoCommit()
	require.NoError(c.T, erased.process.Load().DeclareLost(lost.name))
	c.waitForConvergence(lagging, erased)
	require.Positive(c.T, recovery.ComputeEpoch(c.findLeader().getStatus().Term))
	return lost
}

// restartWithConstantLineage leaves only the terms to tell histories apart.
func (c *testCluster) restartWithConstantLineage() {
	c.kill(c.members...)
	c.hasConstantLineage = true
	c.start(c.members...)
}

func TestDeclaredLostMemberDiscardsItsHistory(t *testing.T) {
	for name, prepare := range map[string]func(c *testCluster, lost *testMember){
		"with its evidence": func(*testCluster, *testMember) {},
		"after a reboot":    func(c *testCluster, lost *testMember) { c.cutPower(lost) },
		"behind the leader": func(c *testCluster, _ *testMember) {
			for range 3 {
				c.commit("new")
			}
		},
		"after a reboot of all": func(c *testCluster, lost *testMember) {
			c.cutPower(c.members...)
			c.start(c.listOthers(lost)...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				c.restartWithConstantLineage()
				lost := c.loseHistory()
				prepare(c, lost)
				c.start(lost)
				c.restartWhenRequired(lost)
				c.waitForConvergence(c.members...)
				_, err := lost.disk.Stat(fmt.Sprintf("/%s/%s", lostHistoryDirectoryName, logDirectoryName))
				require.NoError(c.T, err)
			})
		})
	}
}

func TestSnapshotReplacesLostHistory(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.restartWithConstantLineage()
		lost := c.loseHistory()
		c.commitBeyondRetention()
		c.start(lost)
		c.waitForConvergence(c.members...)
	})
}

func TestLineageRevealsLostHistoryBelowTheLog(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		lost := c.loseHistory()
		c.commitBeyondRetention()
		c.start(lost)
		c.restartWhenRequired(lost)
		c.waitForConvergence(c.members...)
	})
}

func TestDeclaredLostMemberKeepsHistoryThatSurvived(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		c.cutPower(c.members...)
		c.start(c.members[1:]...)
		time.Sleep(time.Second)
		for _, m := range c.members[1:] {
			require.NoError(c.T, m.process.Load().DeclareLost("source-0"))
		}
		c.waitForConvergence(c.members[1:]...)
		c.start(c.members[0])
		c.waitForConvergence(c.members...)
	})
}

// growFromOneMember stops the first member after the growth, and leaves it the disk and the topology from before.
func (c *testCluster) growFromOneMember() *testMember {
	first := c.members[0]
	c.commit("alone")
	oldCopy, oldTopology := first.copyDisk(), c.membership.Load()
	c.setSources(c.members...)
	c.start(c.members[1:]...)
	c.waitUntil("three voters", func() bool { return len(first.getStatus().Voters) == 3 })
	c.waitForConvergence(c.members...)
	c.cutPower(first)
	c.commit("without the first member")
	first.disk, first.ownTopology = oldCopy, watch.NewValue(oldTopology)
	return first
}

func TestFirstMemberDoesNotLeadAloneAfterGrowth(t *testing.T) {
	for _, isEmpty := range []bool{false, true} {
		t.Run(fmt.Sprint("is_empty=", isEmpty), func(t *testing.T) {
			runCluster(t, 1, 3, func(c *testCluster) {
				first := c.growFromOneMember()
				if isEmpty {
					first.disk = vfs.NewCrashableMem()
				}
				c.start(first)
				c.waitUntil("the recovery", func() bool { return !first.getStatus().IsRecovering() })
				require.Len(c.T, first.getStatus().Voters, 3)
				c.waitForConvergence(c.members...)
			})
		})
	}
}

// No node reaches the first member, which therefore cannot know of the growth.
func TestIsolatedFirstMemberGivesWayAfterGrowth(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		first := c.startFirstMemberAlone()
		c.heal()
		c.restartOnOwnHistory(first)
		c.restartWhenRequired(first)
		c.waitForConvergence(c.members...)
		require.Positive(c.T, recovery.ComputeEpoch(c.findLeader().getStatus().Term),
			"the subscribers of the first member must reset")
	})
}

// The member has run on another host meanwhile, so this host's evidence still matches the old disk.
func TestMemberWithOutdatedEvidenceRecovers(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		follower := c.listOthers(c.findLeader())[0]
		c.kill(follower)
		oldDisk, oldVolatile := follower.disk, follower.volatile
		follower.disk, follower.volatile = follower.copyDisk(), vfs.NewMem()
		c.start(follower)
		c.waitForConvergence(c.members...)
		time.Sleep(time.Second) // The leader receives the acknowledgements.
		c.kill(follower)
		follower.disk, follower.volatile = oldDisk, oldVolatile
		c.start(follower)
		c.restartWhenRequired(follower)
		require.True(c.T, follower.getStatus().IsRecovering())
		c.waitForConvergence(c.members...)
	})
}

// The leader reports, and stops before it has committed the restart nonce.
func TestRecoveryForgetsReportOfStoppedMember(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		leader := c.findLeader()
		rebooted := c.listOthers(leader)[0]
		c.cutPower(rebooted)
		c.DelayLinks(listNames(c.listOthers(leader, rebooted)...), listNames(leader), fault.Delay{Duration: 700 * time.Millisecond})
		c.start(rebooted)
		c.waitUntil("a working quorum", func() bool { return strings.Contains(rebooted.getStatus().WaitingFor, "restart nonce") })
		c.kill(leader)
		time.Sleep(10 * time.Second)
		c.requireWaitingFor(rebooted, "members="+leader.name)
	})
}
