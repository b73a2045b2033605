package consensus

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

// copyDisks stops the members, and returns their disks and their history.
func (c *testCluster) copyDisks() (disks []*vfs.MemFS, entries []Entry) {
	c.waitForConvergence(c.members...)
	time.Sleep(2 * time.Second)
	c.cutPower(c.members...)
	for _, m := range c.members {
		disks = append(disks, m.copyDisk())
	}
	return disks, c.history.listEntries()
}

// startOnCopies commits count entries. Each call with the same arguments uses the same terms.
func (c *testCluster) startOnCopies(disks []*vfs.MemFS, entries []Entry, data string, count int) {
	for i, m := range c.members {
		m.disk = disks[i].CrashClone(vfs.CrashCloneCfg{})
	}
	c.history = &history{entries: slices.Clone(entries)}
	c.start(c.members...)
	for range count {
		c.commit(data)
	}
}

func TestNewerCopyOnOneMemberReplacesBranch(t *testing.T) {
	for name, branchCount := range map[string]int{"shorter branch": 10, "longer branch": 60} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				oldDisks, oldEntries := c.copyDisks()
				c.startOnCopies(oldDisks, oldEntries, "restored", 30)
				newerDisks, newerEntries := c.copyDisks()
				c.startOnCopies(oldDisks, oldEntries, "branch", branchCount)
				c.findLeader().showPosition(1000)
				for _, m := range c.members {
					c.restartWhenRequired(m)
				}
				time.Sleep(time.Second)

				restored := c.members[2]
				c.kill(restored)
				restored.disk, c.history = newerDisks[2], &history{entries: newerEntries}
				c.start(restored)
				for _, m := range c.members[:2] {
					c.restartWhenRequired(m)
				}
				c.waitUntil("every member awaits the acceptance", func() bool {
					return !slices.ContainsFunc(c.members, func(m *testMember) bool {
						return !m.getStatus().RecoveryState.AwaitsAcceptance()
					})
				})
				for _, m := range c.members {
					require.NoError(c.T, m.process.Load().DeclareLost(m.name))
				}
				c.waitForConvergence(c.members...)
			})
		})
	}
}

// The copy's last entry has the term and the index of one of the leader's. Either history can be the one to keep.
func TestCopyOfAnotherHistoryStopsWorkingQuorum(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		oldDisks, oldEntries := c.copyDisks()
		c.startOnCopies(oldDisks, oldEntries, "copied", 10)
		copiedDisks, copiedEntries := c.copyDisks()
		c.startOnCopies(oldDisks, oldEntries, "current", 30)
		restored := c.listOthers(c.findLeader())[0]
		c.kill(restored)
		restored.disk = copiedDisks[slices.Index(c.members, restored)]
		c.startWithHistory(restored, &history{entries: copiedEntries})
		for _, m := range c.listOthers(restored) {
			c.restartWhenRequired(m)
		}
		c.requireNoCommit()
		for _, m := range c.members {
			c.requireWaitingFor(m, "one history")
			require.False(c.T, m.hasFile(lostHistoryDirectoryName), "member=%s", m.name)
		}
		c.wipe(restored)
		c.start(restored)
		c.acceptLossOfBranch()
		c.waitForConvergence(c.members...)
		require.Positive(c.T, recovery.ComputeEpoch(c.findLeader().getStatus().Term),
			"the subscribers of the copy must reset")
	})
}

// A subscriber of the absent member's history has stopped the other two. No operator has chosen that history.
func TestStoppedMajorityDoesNotGiveWayToAbsentMember(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		oldDisks, oldEntries := c.copyDisks()
		c.startOnCopies(oldDisks, oldEntries, "diverged", 10)
		divergedDisks, divergedEntries := c.copyDisks()
		c.startOnCopies(oldDisks, oldEntries, "current", 10)
		absent := c.listOthers(c.findLeader())[0]
		c.kill(absent)
		c.findLeader().showPosition(1000)
		for _, m := range c.listOthers(absent) {
			c.restartWhenRequired(m)
		}
		absent.disk = divergedDisks[slices.Index(c.members, absent)]
		c.startWithHistory(absent, &history{entries: divergedEntries})
		c.requireNoCommit()
		for _, m := range c.members {
			c.requireWaitingFor(m, "one history")
		}
	})
}

// The copy's committed entries are those of the leader, and its next ones have the same term.
func TestUncommittedEntriesOfAnotherHistoryAreNotApplied(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		oldDisks, oldEntries := c.copyDisks()
		c.startOnCopies(oldDisks, oldEntries, "", 0)
		time.Sleep(3 * time.Second)
		restored := c.findLeader()
		c.kill(c.listOthers(restored)...)
		_, err := c.propose("abandoned")
		require.NoError(c.T, err)
		time.Sleep(100 * time.Millisecond)
		c.cutPower(c.members...)
		copiedDisk, copiedHistory := restored.disk, c.history

		c.startOnCopies(oldDisks, oldEntries, "", 0)
		time.Sleep(3 * time.Second)
		c.commit("current")
		c.kill(restored)
		c.commit("current")
		restored.disk = copiedDisk
		leader := c.findLeader()
		c.startWithHistory(restored, copiedHistory)
		time.Sleep(3 * time.Second)
		require.False(c.T, slices.ContainsFunc(copiedHistory.listEntries(), func(entry Entry) bool { return string(entry.Data) == "abandoned" }))
		c.restartWhenRequired(leader)
	})
}

// The check of a new leader takes longer than one without a response stays in office.
func TestDistantMembersFollowNewLeader(t *testing.T) {
	for name, stop := range map[string]func(*testCluster, ...*testMember){"kill": (*testCluster).kill, "power loss": (*testCluster).cutPower} {
		for _, roundTrip := range []time.Duration{900 * time.Millisecond, 960 * time.Millisecond} {
			t.Run(name+"/"+roundTrip.String(), func(t *testing.T) {
				runForEachSize(t, []int{3, 5}, func(c *testCluster) {
					c.waitForConvergence(c.members...)
					c.SetRoundTrips(roundTrip, roundTrip, roundTrip)
					stop(c, c.members...)
					c.start(c.members...)
					time.Sleep(20 * time.Second) // Such elections take several terms.
					c.waitForConvergence(c.members...)
				})
			})
		}
	}
}

func TestSecondConflictKeepsFirstLostHistory(t *testing.T) {
	env := &environment.Environment{FileSystem: vfs.NewMem(), DataDirectory: "/", Logger: slog.New(slog.DiscardHandler)}
	expected := []string{lostHistoryDirectoryName, lostHistoryDirectoryName + "-2"}
	for _, name := range expected {
		require.NoError(t, errors.Join(writeFile(env.FileSystem, machinePath, []byte(name)), writeMarker(env, conflictMarkerName), PrepareDirectory(env, env.FileSystem.PathBase(machinePath))))
	}
	for _, name := range expected {
		content, err := readFile(env.FileSystem, "/"+name+machinePath)
		require.NoError(t, err)
		require.Equal(t, name, string(content))
	}
}

// The branch has the longer log, and no member has stopped on it.
func TestNewerCopyIsNotSetAsideForUnmarkedBranch(t *testing.T) {
	for name, hasWaited := range map[string]bool{"the others have waited for it": true, "nothing tells them apart": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				oldDisks, oldEntries := c.copyDisks()
				c.startOnCopies(oldDisks, oldEntries, "restored", 10)
				newerDisks, newerEntries := c.copyDisks()
				c.startOnCopies(oldDisks, oldEntries, "branch", 30)
				c.copyDisks()
				restored, others := c.members[2], c.members[:2]
				c.start(others...)
				if hasWaited {
					c.start(restored)
					for _, m := range c.members {
						c.waitUntil("the cluster ID", func() bool { return m.process.Load().env.Endpoint.GetClusterID() != "" })
						m.showPosition(1000)
					}
					time.Sleep(2 * time.Second)
					c.kill(restored)
				}
				restored.disk, c.history = newerDisks[2], &history{entries: newerEntries}
				c.start(restored)
				for _, m := range others {
					if hasWaited {
						c.restartWhenRequired(m)
					} else {
						c.requireNoCommit()
						c.requireWaitingFor(restored, "one history")
						c.wipe(m)
						c.start(m)
					}
				}
				time.Sleep(3 * time.Second)
				for _, m := range c.members {
					require.NoError(c.T, m.process.Load().DeclareLost(m.name))
				}
				c.waitForConvergence(c.members...)
			})
		})
	}
}

// startFirstMemberAlone returns once the first member of a grown cluster leads on its disk from before the growth.
func (c *testCluster) startFirstMemberAlone() (first *testMember) {
	first = c.growFromOneMember()
	c.partition(first)
	c.startWithHistory(first, &history{})
	c.waitUntil("a second leader", func() bool { return first.getStatus().IsLeader })
	time.Sleep(time.Second)
	return first
}

// restartOnOwnHistory is restartWhenRequired for a member that replays its branch.
func (c *testCluster) restartOnOwnHistory(m *testMember) {
	shared := c.history
	c.history = m.process.Load().machine.history
	c.restartWhenRequired(m)
	c.history = shared
}

func TestFirstMemberDoesNotReplaceHistoryOfStoppedMajority(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		first := c.startFirstMemberAlone()
		others := c.listOthers(first)
		for _, m := range others {
			m.showPosition(1000)
		}
		for _, m := range others {
			c.restartWhenRequired(m)
		}
		time.Sleep(time.Second)
		c.heal()
		c.restartOnOwnHistory(first)
		time.Sleep(10 * time.Second)
		for _, m := range c.members {
			c.requireWaitingFor(m, "one history")
		}
	})
}

func TestFirstMemberWithLearnersStartsEpochAfterGrowth(t *testing.T) {
	runCluster(t, 1, 3, func(c *testCluster) {
		first := c.startFirstMemberAlone()
		first.ownTopology.Store(c.membership.Load())
		c.waitUntil("both learners", func() bool { return len(first.getStatus().Learners) == 2 })
		c.heal()
		c.restartOnOwnHistory(first)
		c.restartWhenRequired(first)
		c.waitForConvergence(c.members...)
		require.Positive(c.T, recovery.ComputeEpoch(c.findLeader().getStatus().Term),
			"the subscribers of the first member must reset")
	})
}

// A later leader can commit an entry of an earlier term that a deposed leader lacks (Figure 8 of the Raft paper).
// A member that has applied only that entry shows it as its last committed one.
func TestDeposedLeaderLacksEntryWithoutConflict(t *testing.T) {
	for name, isDeposed := range map[string]bool{"member in a later term": true, "member in the leader's term": false} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, 3, 3, func(c *testCluster) {
				c.waitForConvergence(c.members...)
				leader := c.findLeader()
				follower, node := c.listOthers(leader)[0], leader.process.Load()
				var tip historyTip
				followerNode := follower.process.Load()
				require.NoError(c.T, followerNode.callLoop(func() error {
					if isDeposed {
						followerNode.abstainThrough(leader.getStatus().Term + 1)
					}
					tip = followerNode.buildHistoryTip()
					return nil
				}))
				tip.Committed.Term--
				require.NoError(c.T, node.callLoop(func() error {
					node.receiveHistoryTip(follower.name, tip)
					return nil
				}))
				if !isDeposed {
					c.restartWhenRequired(leader)
					return
				}
				time.Sleep(time.Second)
				for _, m := range c.members {
					require.NoError(c.T, m.process.Load().lifetime.Err(), "member=%s", m.name)
				}
				c.waitForConvergence(c.members...)
			})
		})
	}
}
