package consensus

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// splitCase describes a first member that leads alone on a disk from before the growth, and then meets the others.
type splitCase struct {
	memberCount int
	// branchCount entries are proposed on the branch. The saved history has about 30.
	branchCount int
	// restartCount is the number of terms that the saved history adds to that of the old disk. The branch adds one.
	restartCount int
	hasLearners  bool
	// others is "running", "restarted" or "rebooted".
	others string
}

func (m *testMember) hasFile(name string) bool {
	_, err := m.disk.Stat("/" + name)
	return err == nil
}

// startSplit returns the history of the branch, on which the first member leads.
func (c *testCluster) startSplit(split splitCase) (branch *history) {
	first, others := c.members[0], c.members[1:]
	c.waitForConvergence(first)
	time.Sleep(time.Second)
	oldDisk, oldTopology := first.copyDisk(), c.membership.Load()
	for range split.restartCount {
		c.kill(first)
		c.start(first)
		c.commit("restarted")
	}
	c.setSources(c.members...)
	c.start(others...)
	c.waitUntil("the growth", func() bool { return len(first.getStatus().Voters) == len(c.members) })
	for range 20 {
		_, _ = c.propose("saved")
	}
	c.waitForConvergence(c.members...)
	switch split.others {
	case "restarted":
		c.kill(c.members...)
	case "rebooted":
		c.cutPower(c.members...)
	}
	c.cutPower(first)
	c.partition(first)
	first.disk, first.ownTopology, branch = oldDisk, watch.NewValue(oldTopology), &history{}
	c.startWithHistory(first, branch)
	c.waitUntil("a second leader", func() bool { return first.getStatus().IsLeader })
	if split.hasLearners {
		first.ownTopology.Store(c.membership.Load())
		c.waitUntil("the learners", func() bool { return len(first.getStatus().Learners) == len(others) })
	}
	for range split.branchCount {
		_, err := first.process.Load().Propose(first.getStatus().Term, []byte("branch"))
		require.NoError(c.T, err)
	}
	time.Sleep(time.Second)
	return branch
}

// startWithHistory checks the entries that m applies against entries, and not against those of the other members.
func (c *testCluster) startWithHistory(m *testMember, entries *history) {
	shared := c.history
	c.history = entries
	c.start(m)
	c.history = shared
}

func runSplit(c *testCluster, split splitCase) {
	first, others, branch := c.members[0], c.members[1:], c.startSplit(split)
	c.heal()
	if split.others != "running" {
		c.start(others...)
	}
	branchProcess := first.process.Load()
	require.Less(c.T, c.waitUntil("the branch stops", func() bool { return branchProcess.lifetime.Err() != nil }), 5*time.Second)
	c.waitUntil("one history", func() bool {
		if process := first.process.Load(); process.lifetime.Err() != nil {
			require.ErrorIs(c.T, first.process.Swap(nil).stop(), ErrRestartRequired)
			if first.hasFile(conflictMarkerName) {
				branch = c.history
			}
			c.startWithHistory(first, branch)
		}
		require.Empty(c.T, branch.listViolations())
		// The evidence of the first member shows the loss if the branch is the longer history.
		for _, m := range c.members {
			if m.getStatus().RecoveryState.AwaitsAcceptance() {
				require.NoError(c.T, m.process.Load().DeclareLost(m.name))
			}
		}
		return !slices.ContainsFunc(c.members, func(m *testMember) bool {
			return m.getStatus().IsRecovering() || len(m.getStatus().Voters) < len(c.members)
		})
	})
	c.waitForConvergence(c.members...)
	for _, m := range others {
		require.False(c.T, m.hasFile(lostHistoryDirectoryName), "member=%s", m.name)
	}
	if split.branchCount > 0 {
		require.True(c.T, first.hasFile(lostHistoryDirectoryName))
		require.Positive(c.T, recovery.ComputeEpoch(c.findLeader().getStatus().Term),
			"the subscribers of the branch must reset")
	}
}

func TestOldSoleLeaderNeverReplacesMajority(t *testing.T) {
	for _, others := range []string{"running", "restarted", "rebooted"} {
		for _, branchCount := range []int{0, 2, 100} {
			for restartCount := range 3 {
				for i := range 4 {
					split := splitCase{memberCount: 3 + i/2*2, branchCount: branchCount, restartCount: restartCount, hasLearners: i%2 == 1, others: others}
					t.Run(strings.Trim(fmt.Sprintf("%+v", split), "{}"), func(t *testing.T) {
						t.Parallel()
						runCluster(t, 1, split.memberCount, func(c *testCluster) { runSplit(c, split) })
					})
				}
			}
		}
	}
}

// The branch has grown with other members, so nothing shows which history is that of an old disk.
func TestGrownBranchAndMajorityBothStop(t *testing.T) {
	for name, hasEpoch := range map[string]bool{"one epoch": false, "undeclared epoch": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 5, func(c *testCluster) { runGrownBranch(c, hasEpoch) })
		})
	}
}

func runGrownBranch(c *testCluster, hasEpoch bool) {
	all := c.members
	c.members = all[:3]
	branch := c.startSplit(splitCase{branchCount: 2, others: "restarted"})
	if hasEpoch {
		c.startUndeclaredEpoch(all[0])
	}
	shared := c.history
	c.members, c.history = all, branch
	c.heal()
	c.setSources(all[0], all[3], all[4])
	all[0].ownTopology.Store(c.membership.Load())
	c.start(all[3:]...)
	c.waitUntil("the growth of the branch", func() bool { return len(all[0].getStatus().Voters) == 3 })
	c.waitForConvergence(all[0], all[3], all[4])

	c.setSources(all...)
	all[0].ownTopology.Store(c.membership.Load())
	c.startWithHistory(all[1], shared)
	c.startWithHistory(all[2], shared)
	for _, m := range all {
		c.restartOnOwnHistory(m)
	}
	c.requireNoCommit()
	for _, m := range all {
		c.requireWaitingFor(m, "one history")
		require.False(c.T, m.hasFile(lostHistoryDirectoryName), "member=%s", m.name)
	}
	require.Empty(c.T, shared.listViolations())
}

// startUndeclaredEpoch lets a head stop the sole leader m, restores a copy that has no marker, and accepts the loss of the branch.
func (c *testCluster) startUndeclaredEpoch(m *testMember) {
	newerDisk, branch := m.copyDisk(), m.process.Load().machine.history
	m.showPosition(1000)
	c.restartOnOwnHistory(m)
	c.waitUntil("the wait for a newer data directory", func() bool {
		return m.getStatus().RecoveryState.AwaitsAcceptance()
	})
	c.kill(m)
	m.disk = newerDisk
	c.startWithHistory(m, branch)
	c.waitUntil("the wait for the acceptance", func() bool { return m.getStatus().RecoveryState.AwaitsAcceptance() })
	require.NoError(c.T, m.process.Load().DeclareLost(m.name))
	c.waitUntil("a leader of a new epoch", func() bool {
		return m.getStatus().IsLeader && recovery.ComputeEpoch(m.getStatus().Term) > 0
	})
	time.Sleep(time.Second)
}

// The newer copy also predates the growth.
func TestUndeclaredEpochOfFirstMemberDoesNotReplaceMajority(t *testing.T) {
	for name, isRebooted := range map[string]bool{"running majority": false, "rebooted majority": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 1, 3, func(c *testCluster) {
				first := c.startFirstMemberAlone()
				others := c.listOthers(first)
				c.startUndeclaredEpoch(first)

				if isRebooted {
					c.cutPower(others...)
					c.start(others...)
				}
				c.heal()
				c.restartOnOwnHistory(first)
				if !isRebooted {
					for _, m := range others {
						c.restartWhenRequired(m)
					}
				}
				c.requireNoCommit()
				for _, m := range c.members {
					c.requireWaitingFor(m, "one history")
					require.False(c.T, m.hasFile(conflictMarkerName) || m.hasFile(lostHistoryDirectoryName), "member=%s", m.name)
				}

				branchEpoch := recovery.ComputeEpoch(first.getStatus().Term)
				c.wipe(first)
				c.start(first)
				c.waitUntil("the wait for the acceptance", func() bool {
					return !slices.ContainsFunc(c.members, func(m *testMember) bool {
						return !m.getStatus().RecoveryState.AwaitsAcceptance()
					})
				})
				for _, m := range c.members {
					require.NoError(c.T, m.process.Load().DeclareLost(m.name))
				}
				c.waitForConvergence(c.members...)
				require.Greater(c.T, recovery.ComputeEpoch(c.findLeader().getStatus().Term), branchEpoch,
					"the subscribers of the first member must reset")
			})
		})
	}
}

// Two members of five stop on copies from before the growth, and then start an epoch on other such copies.
func TestUndeclaredEpochOfTwoMembersDoesNotReplaceMajority(t *testing.T) {
	runCluster(t, 2, 5, func(c *testCluster) {
		firstMembers, laterMembers := c.members[:2], c.members[2:]
		oldTopology := c.membership.Load()
		// The second copies are longer than the branch, so the evidence of its commits shows no loss.
		copyDisks := func() (restoreDisks func()) {
			for range 20 {
				c.commit("copied")
			}
			c.waitForConvergence(firstMembers...)
			time.Sleep(2 * time.Second)
			branch, disks := &history{entries: c.history.listEntries()}, []*vfs.MemFS{firstMembers[0].copyDisk(), firstMembers[1].copyDisk()}
			return func() {
				for i, m := range firstMembers {
					m.disk, m.ownTopology = disks[i], watch.NewValue(oldTopology)
					c.startWithHistory(m, branch)
				}
			}
		}
		restoreFirstCopies, restoreSecondCopies := copyDisks(), copyDisks()
		c.setSources(c.members...)
		c.start(laterMembers...)
		c.waitUntil("the growth", func() bool { return len(firstMembers[0].getStatus().Voters) == len(c.members) })
		c.commit("saved")
		c.waitForConvergence(c.members...)
		c.cutPower(firstMembers...)
		c.partition(firstMembers...)
		hasLeader := func() bool { return firstMembers[0].getStatus().IsLeader || firstMembers[1].getStatus().IsLeader }
		awaitsAcceptance := func() bool {
			return firstMembers[0].getStatus().RecoveryState.AwaitsAcceptance() &&
				firstMembers[1].getStatus().RecoveryState.AwaitsAcceptance()
		}

		restoreFirstCopies()
		c.waitUntil("a second leader", hasLeader)
		time.Sleep(time.Second)
		for _, m := range firstMembers {
			m.showPosition(1000)
		}
		for _, m := range firstMembers {
			c.restartOnOwnHistory(m)
		}
		c.waitUntil("the wait for a newer data directory", awaitsAcceptance)
		c.kill(firstMembers...)
		restoreSecondCopies()
		c.waitUntil("the wait for the acceptance", awaitsAcceptance)
		c.requireWaitingFor(firstMembers[0], "a member has stopped for another history")
		for _, m := range firstMembers {
			require.NoError(c.T, m.process.Load().DeclareLost(m.name))
		}
		c.waitUntil("a leader of a new epoch", hasLeader)
		time.Sleep(time.Second)

		c.heal()
		c.waitUntil("the wait for one history", func() bool {
			for _, m := range c.members {
				require.False(c.T, m.hasFile(conflictMarkerName) || m.hasFile(lostHistoryDirectoryName), "member=%s", m.name)
				if m.process.Load().lifetime.Err() != nil {
					c.restartOnOwnHistory(m)
				}
			}
			return !slices.ContainsFunc(c.members, func(m *testMember) bool { return !strings.Contains(m.getStatus().WaitingFor, "one history") })
		})
		c.requireNoCommit()

		for _, m := range firstMembers {
			c.wipe(m)
			m.ownTopology = nil
		}
		c.start(firstMembers...)
		c.waitUntil("the wait for the acceptance", func() bool {
			return !slices.ContainsFunc(c.members, func(m *testMember) bool {
				return !m.getStatus().RecoveryState.AwaitsAcceptance()
			})
		})
		for _, m := range c.members {
			require.NoError(c.T, m.process.Load().DeclareLost(m.name))
		}
		c.waitForConvergence(c.members...)
	})
}
