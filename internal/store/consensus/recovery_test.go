package consensus

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func (c *testCluster) requireWaitingFor(m *testMember, expected string) {
	c.T.Helper()
	require.True(c.T, m.getStatus().IsRecovering(), "member=%s", m.name)
	require.Contains(c.T, m.getStatus().WaitingFor, expected)
}

// diskLosses replace a stopped member's disk, given an old copy of it.
var diskLosses = map[string]func(c *testCluster, m *testMember, oldCopy *vfs.MemFS){
	"empty": func(c *testCluster, m *testMember, _ *vfs.MemFS) { c.wipe(m) },
	"old copy in the same boot": func(c *testCluster, m *testMember, oldCopy *vfs.MemFS) {
		c.kill(m)
		m.disk = oldCopy
	},
	"old copy after a reboot": func(c *testCluster, m *testMember, oldCopy *vfs.MemFS) {
		c.cutPower(m)
		m.disk = oldCopy
	},
	"corrupted": func(c *testCluster, m *testMember, _ *vfs.MemFS) {
		c.kill(m)
		c.corruptLog(m)
	},
}

// corruptLog inverts a byte of the first segment's header.
func (c *testCluster) corruptLog(m *testMember) {
	names, err := m.disk.List("/" + logDirectoryName)
	require.NoError(c.T, err)
	path := "/" + logDirectoryName + "/" + slices.Min(names)
	content, err := readFile(m.disk, path)
	require.NoError(c.T, err)
	content[0] ^= 0xFF
	require.NoError(c.T, writeFile(m.disk, path, content))
}

func runForEachDiskLoss(t *testing.T, memberCount int, test func(c *testCluster, loseDisk func(*testMember))) {
	for name, loseDisk := range diskLosses {
		t.Run(name, func(t *testing.T) {
			runCluster(t, memberCount, memberCount, func(c *testCluster) {
				c.waitForConvergence(c.members...)
				oldCopies := map[*testMember]*vfs.MemFS{}
				for _, m := range c.members {
					oldCopies[m] = m.copyDisk()
				}
				test(c, func(m *testMember) { loseDisk(c, m, oldCopies[m]) })
			})
		})
	}
}

// The leader's Match for the member is beyond its log, and so is the commit index of each heartbeat.
func TestFollowerRecoversUnderTheSameLeader(t *testing.T) {
	runForEachDiskLoss(t, 3, func(c *testCluster, loseDisk func(*testMember)) {
		c.waitForConvergence(c.members...)
		follower, expected := c.listOthers(c.findLeader())[0], c.findLeader().getStatus()
		loseDisk(follower)
		c.start(follower)
		require.True(c.T, follower.getStatus().IsRecovering())
		c.waitUntil("the recovery of an idle cluster", func() bool { return !follower.getStatus().IsRecovering() })
		require.Equal(c.T, expected, c.findLeader().getStatus(), "a lost disk costs no election")
		c.kill(c.findLeader())
		c.waitForConvergence(follower)
	})
}

func TestRestartNonceSufficesWithoutEveryMember(t *testing.T) {
	runForEachDiskLoss(t, 5, func(c *testCluster, loseDisk func(*testMember)) {
		c.commitBeyondRetention()
		c.kill(c.members[4])
		loseDisk(c.members[0])
		c.start(c.members[0])
		c.waitForConvergence(c.members[:4]...)
	})
}

// Only the leader and the member that loses its disk hold the last entries. Plain Raft elects the third member.
func TestRolledBackMemberDoesNotVote(t *testing.T) {
	runForEachDiskLoss(t, 3, func(c *testCluster, loseDisk func(*testMember)) {
		leader := c.findLeader()
		rolledBack, lagging := c.listOthers(leader)[0], c.listOthers(leader)[1]
		c.kill(lagging)
		c.commit("acknowledged")
		c.kill(leader)
		loseDisk(rolledBack)
		c.start(rolledBack, lagging)
		c.requireNoCommit()
		c.requireWaitingFor(rolledBack, "members="+leader.name)
		c.start(leader)
		c.waitForConvergence(c.members...)
	})
}

func TestRecoveringMemberDoesNotCountTowardQuorum(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		followers := c.listOthers(c.findLeader())
		c.cutPower(followers...)
		c.start(followers[0])
		c.requireNoCommit()
		c.start(followers[1])
		c.waitForConvergence(c.members...)
	})
}

func TestIntactMemberRejoinsWithRegionDown(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		c.kill(c.members[0], c.members[3])
		survivors := c.listOthers(c.members[0], c.members[3])
		for _, m := range survivors {
			c.waitForConvergence(survivors...)
			c.kill(m)
			c.start(m)
			require.False(c.T, m.getStatus().IsRecovering())
			require.Less(c.T, c.commit("after the restart"), 1500*time.Millisecond)
		}
	})
}

func TestEmptyMajorityDoesNotBootstrap(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		time.Sleep(time.Second)
		c.cutPower(c.members...)
		c.wipe(c.members[:2]...)
		c.start(c.members[:2]...)
		time.Sleep(time.Second)
		require.NoError(c.T, c.members[0].process.Load().DeclareLost("source-2"))
		c.requireNoCommit()
		c.requireWaitingFor(c.members[0], "members=source-2")
		c.start(c.members[2])
		c.acceptLossOfMajority()
	})
}

func TestEmptyClusterIgnoresEvidenceOfEarlierCluster(t *testing.T) {
	runForEachSize(t, []int{1, 3}, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		earlierID := c.members[0].process.Load().env.Endpoint.GetClusterID()
		c.wipe(c.members...)
		c.history = &history{}
		c.start(c.members...)
		c.waitForConvergence(c.members...)
		require.NotEqual(c.T, earlierID, c.members[0].process.Load().env.Endpoint.GetClusterID())
	})
}

func TestPowerLossDuringBootstrap(t *testing.T) {
	for delay := time.Duration(0); delay < 900*time.Millisecond; delay += 20 * time.Millisecond {
		runCluster(t, 3, 3, func(c *testCluster) {
			time.Sleep(delay)
			victims := c.members[:1+rand.IntN(3)]
			c.cutPower(victims...)
			c.start(victims...)
			c.waitForConvergence(c.members...)
		})
	}
}

func TestDeclareLostEndsTheWait(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		time.Sleep(time.Second)
		c.cutPower(c.members...)
		c.start(c.members[1:]...)
		c.requireNoCommit()
		require.ErrorContains(c.T, c.members[1].process.Load().DeclareLost("source-9"), `member="source-9" is unknown`)
		for _, m := range c.members[1:] {
			c.requireWaitingFor(m, "members=source-0")
			require.NoError(c.T, m.process.Load().DeclareLost("source-0"))
		}
		c.waitForConvergence(c.members[1:]...)
		c.wipe(c.members[0])
		c.start(c.members[0])
		c.waitForConvergence(c.members...)
	})
}

func TestRollbackOfEveryMemberNeedsTheOperator(t *testing.T) {
	runForEachSize(t, []int{1, 3}, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		time.Sleep(time.Second)
		keptEntries := c.history.listEntries()
		var oldCopies []*vfs.MemFS
		for _, m := range c.members {
			oldCopies = append(oldCopies, m.copyDisk())
		}
		entry, err := c.propose("lost")
		require.NoError(c.T, err)
		c.waitUntil("the commit", func() bool { return c.isCommitted(entry) })
		c.kill(c.members...)
		for i, m := range c.members {
			m.disk = oldCopies[i]
		}
		c.history = &history{entries: keptEntries}
		c.start(c.members...)
		c.requireNoCommit()
		for _, m := range c.members {
			c.requireWaitingFor(m, fmt.Sprintf("index=%d was committed", entry.Index))
		}
		for _, m := range c.members {
			require.NoError(c.T, m.process.Load().DeclareLost(m.name))
		}
		c.waitForConvergence(c.members...)
	})
}

func TestFullDiskNeverAcknowledges(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		time.Sleep(time.Second)
		followers := c.listOthers(c.findLeader())
		for _, m := range followers {
			m.diskError.Store(new(error(syscall.ENOSPC)))
		}
		entry, err := c.propose("not saved")
		require.NoError(c.T, err)
		time.Sleep(3 * time.Second)
		require.False(c.T, c.isCommitted(entry))
		for _, m := range followers {
			process := m.process.Swap(nil)
			<-process.ended
			require.ErrorIs(c.T, process.stop(), syscall.ENOSPC)
		}
		c.start(followers...)
		c.waitForConvergence(c.members...)
	})
}

func TestSoleMemberRefusesCorruptedLog(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		c.kill(c.members...)
		c.corruptLog(c.members[0])
		require.ErrorContains(c.T, c.tryStart(c.members[0]), "raft log is corrupted")
	})
}

func TestMemberWithoutStateRecovers(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.commitBeyondRetention()
		c.kill(c.members[1])
		require.NoError(c.T, c.members[1].disk.Remove(machinePath))
		c.start(c.members[1])
		c.waitForConvergence(c.members...)
	})
}

// The leader sends the promotion and later entries to the learner, and loses them before its own fsync.
func TestLearnerWithUncommittedPromotionDoesNotBlockRecovery(t *testing.T) {
	runCluster(t, 1, 2, func(c *testCluster) {
		leader, learner := c.members[0], c.members[1]
		c.commit("first")
		c.setSources(leader, learner)
		c.waitUntil("a learner", func() bool { return len(leader.getStatus().Learners) == 1 })
		c.start(learner)
		c.waitUntil("the learner has recovered", func() bool {
			return len(learner.getStatus().Learners) == 1 && !learner.getStatus().IsRecovering()
		})
		cutPower := c.stallDisk(leader)
		process := learner.process.Load()
		c.waitUntil("the promotion is in the learner's log", func() bool {
			var last *membership
			require.NoError(c.T, process.callLoop(func() error {
				state, err := process.readAppliedState(process.log.GetLastPosition().Index)
				last = state.membership
				return err
			}))
			return last.countVoters() == 2
		})
		require.Len(c.T, leader.getStatus().Voters, 1)
		cutPower()
		c.start(leader)
		c.waitForConvergence(c.members...)
	})
}

func TestSoleMemberDetectsDamageToItsLastEntry(t *testing.T) {
	runCluster(t, 1, 1, func(c *testCluster) {
		m := c.members[0]
		c.waitForConvergence(m)
		entry, err := c.propose("acknowledged")
		require.NoError(c.T, err)
		c.waitUntil("the commit", func() bool { return c.isCommitted(entry) })
		c.cutPower(m)
		names, err := m.disk.List("/" + logDirectoryName)
		require.NoError(c.T, err)
		path := "/" + logDirectoryName + "/" + slices.Max(names)
		content, err := readFile(m.disk, path)
		require.NoError(c.T, err)
		require.NoError(c.T, writeFile(m.disk, path, bytes.Replace(content, []byte("acknowledged"), []byte("ACKNOWLEDGED"), 1)))
		require.ErrorContains(c.T, c.tryStart(m), "raft log is corrupted")
	})
}
