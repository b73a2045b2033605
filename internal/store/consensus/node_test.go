package consensus

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

func runForEachSize(t *testing.T, memberCounts []int, test func(c *testCluster)) {
	for _, memberCount := range memberCounts {
		t.Run(fmt.Sprint("members=", memberCount), func(t *testing.T) { runCluster(t, memberCount, memberCount, test) })
	}
}

// getDialWait returns how long the members wait for others that their disks may not know.
func (c *testCluster) getDialWait() time.Duration {
	if len(c.members) > recovery.MaxMinorityVoterCount {
		return 0
	}
	return 4 * time.Second
}

func TestBootstrapCommitAndRead(t *testing.T) {
	runForEachSize(t, []int{1, 2, 3, 5}, func(c *testCluster) {
		require.Less(c.T, c.commit("first"), c.getDialWait()+2*time.Second)
		c.waitForConvergence(c.members...)
		clusterID := c.members[0].process.Load().env.Endpoint.GetClusterID()
		require.NotEmpty(c.T, clusterID)
		for _, m := range c.members {
			require.NoError(c.T, c.confirmRead(m))
			require.Equal(c.T, clusterID, m.process.Load().env.Endpoint.GetClusterID())
			require.Equal(c.T, listNames(c.members...), m.getStatus().Voters)
			require.Equal(c.T, c.findLeader().name, m.getStatus().Leader)
		}
	})
}

func TestProposeReportsWhatItDidNotAppend(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		leader := c.findLeader()
		node, term := leader.process.Load(), leader.getStatus().Term
		_, err := c.listOthers(leader)[0].process.Load().Propose(term, []byte("rejected"))
		require.ErrorIs(c.T, err, ErrNotLeader)
		_, err = node.Propose(term-1, []byte("rejected"))
		require.ErrorIs(c.T, err, ErrNotLeader)
		_, err = node.Propose(term, nil)
		require.ErrorContains(c.T, err, "length=0")
		c.waitForConvergence(c.members...)
		require.False(c.T, slices.ContainsFunc(c.history.listEntries(), func(entry Entry) bool { return string(entry.Data) == "rejected" }))

		time.Sleep(time.Second)
		c.kill(c.listOthers(leader)...)
		_, err = node.Propose(term, make([]byte, maxUnappliedBytes-1))
		require.NoError(c.T, err)
		_, err = node.Propose(term, []byte("rejected"))
		require.ErrorIs(c.T, err, ErrOverloaded)
		c.kill(leader)
		_, err = node.Propose(term, []byte("rejected"))
		require.ErrorIs(c.T, err, ErrStopped)
	})
}

func TestWholeClusterRestart(t *testing.T) {
	for name, stop := range map[string]func(*testCluster, ...*testMember){"kill": (*testCluster).kill, "power loss": (*testCluster).cutPower} {
		t.Run(name, func(t *testing.T) {
			runForEachSize(t, []int{1, 3, 5}, func(c *testCluster) {
				c.commitBeyondRetention()
				stop(c, c.members...)
				time.Sleep(20 * time.Second)
				c.start(c.members...)
				duration := c.waitUntil("a read", func() bool { return c.confirmRead(c.members[0]) == nil })
				c.T.Logf("first read index after %s", duration)
				if name == "power loss" {
					duration -= c.getDialWait()
				}
				require.Less(c.T, duration, 2*time.Second)
				c.waitForConvergence(c.members...)
			})
		})
	}
}

func TestLaggingMemberGetsSnapshotAndLogStaysBounded(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		leader := c.findLeader()
		lagging := c.listOthers(leader)[0]
		c.kill(lagging)
		c.commitBeyondRetention()
		time.Sleep(2 * time.Second)
		segments, err := leader.disk.List("/" + logDirectoryName)
		require.NoError(c.T, err)
		require.LessOrEqual(c.T, len(segments), 4)
		c.start(lagging)
		c.waitForConvergence(c.members...)
		require.Equal(c.T, 1, lagging.process.Load().machine.getRestoreCount())
		c.cutPower(c.members...)
		c.start(c.members...)
		c.waitForConvergence(c.members...)
	})
}

func TestSnapshotConvergesWhenItOutlastsTheLog(t *testing.T) {
	runCluster(t, 3, 4, func(c *testCluster) {
		c.commitBeyondRetention()
		leader := c.findLeader()
		rebuilt := c.listOthers(leader)[0]
		leader.process.Load().machine.chunkDelay.Store(int64(500 * time.Millisecond))
		// The feed fills maxRetainedBytes in about a second, and the snapshot takes at least five.
		ctx, cancel := context.WithCancel(c.T.Context())
		defer cancel()
		go func() {
			for watch.Sleep(ctx, 10*time.Millisecond) {
				_, _ = c.propose(strings.Repeat("x", 1<<10))
			}
		}()
		c.wipe(rebuilt)
		c.start(rebuilt)
		time.Sleep(time.Second)
		c.setSources(c.members...) // A membership change is among the spooled entries.
		process, snapshotIndex := leader.process.Load(), uint64(len(c.history.listEntries()))
		c.waitUntil("the leader has truncated its log past the snapshot", func() (isTruncated bool) {
			require.NoError(c.T, process.callLoop(func() error {
				isTruncated = process.log.GetBase().Index > snapshotIndex
				return nil
			}))
			return isTruncated
		})
		require.Zero(c.T, rebuilt.process.Load().machine.getRestoreCount())
		c.waitUntil("the recovery", func() bool { return !rebuilt.getStatus().IsRecovering() })
		require.Equal(c.T, 1, rebuilt.process.Load().machine.getRestoreCount())
		require.Len(c.T, rebuilt.getStatus().Learners, 1)
		c.waitForConvergence(rebuilt)
		_, err := rebuilt.disk.Stat("/" + spoolFileName)
		require.ErrorIs(c.T, err, fs.ErrNotExist)
		c.cutPower(rebuilt)
		c.start(rebuilt)
		c.waitForConvergence(rebuilt)
	})
}

func TestEveryMemberLearnsOfTheLastCommitOfABurst(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilHealthy()
		var last Entry
		for range 100 {
			last, _ = c.propose("burst")
			time.Sleep(4 * time.Millisecond)
		}
		duration := c.waitUntil("every member has applied the burst", func() bool {
			return !slices.ContainsFunc(c.members, func(m *testMember) bool { return m.process.Load().machine.GetAppliedIndex() < last.Index })
		})
		require.LessOrEqual(c.T, duration, 80*time.Millisecond, "a round trip to the nearer member, and half of one to the other")
	})
}

// The durations are virtual, so they depend only on the timers and the simulated round trips.
func TestFailoverDuration(t *testing.T) {
	for _, kind := range []string{"kill", "partition"} {
		t.Run(kind, func(t *testing.T) {
			runForEachSize(t, []int{3, 5}, func(c *testCluster) {
				var writeDurations, readDurations []time.Duration
				for range 20 {
					c.waitForConvergence(c.members...)
					leader := c.findLeader()
					for range 5 { // The followers' logs differ.
						_, _ = c.propose("in flight")
						time.Sleep(7 * time.Millisecond)
					}
					term, start := leader.getStatus().Term, time.Now()
					if kind == "kill" {
						c.kill(leader)
					} else {
						c.partition(leader)
					}
					c.waitUntil("a new leader", func() bool { return c.findLeader() != nil && c.findLeader().getStatus().Term > term })
					reads := make(chan time.Duration)
					for _, m := range c.listOthers(leader) {
						go func() {
							for c.confirmRead(m) != nil && time.Since(start) < convergenceTimeout {
								time.Sleep(10 * time.Millisecond)
							}
							reads <- time.Since(start)
						}()
					}
					writeDurations = append(writeDurations, time.Since(start)+c.commit("after failover"))
					for range len(c.members) - 1 {
						readDurations = append(readDurations, <-reads)
					}
					c.heal()
					if kind == "kill" {
						c.start(leader)
					}
				}
				slices.Sort(writeDurations)
				c.T.Logf("writes: median=%s max=%s; read indexes: max=%s", writeDurations[10], writeDurations[19], slices.Max(readDurations))
				require.Less(c.T, writeDurations[10], time.Second)
				require.Less(c.T, slices.Max(readDurations), 1500*time.Millisecond)
			})
		})
	}
}

func TestCutOffLeaderConfirmsNoRead(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		leader := c.findLeader()
		c.partition(leader)
		require.ErrorIs(c.T, c.confirmRead(leader), ErrNoQuorum)
		require.False(c.T, leader.getStatus().IsLeader)
	})
}

func TestFollowerConfirmsReadInOneRoundTrip(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const roundTrip = 40 * time.Millisecond
		c.SetRoundTrips(roundTrip, roundTrip, roundTrip)
		c.waitForConvergence(c.members...)
		c.commit("before")
		startedAt := time.Now()
		require.NoError(c.T, c.confirmRead(c.listOthers(c.findLeader())[0]))
		require.Less(c.T, time.Since(startedAt), roundTrip*3/2)
	})
}

func TestLeaderAndOneOfFourFollowersConfirmNoRead(t *testing.T) {
	runCluster(t, 5, 5, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		leader := c.findLeader()
		follower := c.listOthers(leader)[0]
		c.partition(leader, follower)
		require.ErrorIs(c.T, c.confirmRead(follower), ErrNoQuorum)
	})
}

func TestRequestOfAnotherTermConfirmsNoLeader(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		leader := c.findLeader()
		process, id := leader.process.Load(), computeMemberID(c.listOthers(leader)[0].name)
		var results []bool
		require.NoError(c.T, process.callLoop(func() error {
			term := process.raft.BasicStatus().GetTerm()
			// An earlier release sends no term.
			for _, requestTerm := range []uint64{0, term - 1, term, term + 1} {
				request := &raftpb.Message{From: &id, LogTerm: &requestTerm, Entries: []*raftpb.Entry{{}}}
				results = append(results, process.answerConfirmedRead(id, request))
			}
			return nil
		}))
		require.Equal(c.T, []bool{false, false, true, false}, results)
	})
}

func TestRejoiningMemberDoesNotDisturbLeader(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		leader := c.findLeader()
		expected := leader.getStatus()
		follower := c.listOthers(leader)[0]
		c.partition(follower)
		time.Sleep(10 * time.Second)
		c.heal()
		c.waitForConvergence(c.members...)
		c.cutPower(follower)
		c.start(follower)
		c.waitForConvergence(c.members...)
		require.Equal(c.T, expected, leader.getStatus())
	})
}

func TestLeaderWithStalledDiskHandsOver(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		leader := c.findLeader()
		leader.syncDelay.Store(int64(1000 * time.Hour))
		c.commit("stalls the leader")
		c.waitUntil("another leader", func() bool { return c.findLeader() != nil && c.findLeader() != leader })
	})
}

func TestMembershipFollowsTopology(t *testing.T) {
	runCluster(t, 1, 6, func(c *testCluster) {
		requireVoters := func(members ...*testMember) {
			c.setSources(members...)
			c.waitUntil("the new membership", func() bool {
				return !slices.ContainsFunc(members, func(m *testMember) bool {
					status := m.getStatus()
					return !slices.Equal(status.Voters, listNames(members...)) || len(status.Learners) > 0
				})
			})
			c.waitForConvergence(members...)
		}
		c.commitBeyondRetention()
		c.setSources(c.members[:3]...)
		c.waitUntil("two learners", func() bool { return len(c.members[0].getStatus().Learners) == 2 })
		c.commit("nodes that never started do not count")
		require.Len(c.T, c.members[0].getStatus().Voters, 1)
		c.start(c.members[1:3]...)
		requireVoters(c.members[:3]...)

		c.kill(c.members[1]) // A dead voter and the leader are replaced as well.
		c.setSources(c.members[2:]...)
		c.start(c.members[3:]...)
		requireVoters(c.members[2:]...)
		requireVoters(c.members[3:]...)
		c.kill(c.members[:3]...)
		c.cutPower(c.members[3:]...)
		c.start(c.members[3:]...)
		c.waitForConvergence(c.members[3:]...)
	})
}

func TestUnlistedLeaderHandsOverBeforeItsRemoval(t *testing.T) {
	runCluster(t, 3, 4, func(c *testCluster) {
		c.commit("first")
		leader := c.findLeader()
		// The fourth member never starts, so it stays a learner and no voter can be removed.
		listed := c.listOthers(leader)
		c.setSources(listed...)
		c.waitUntil("a listed leader", func() bool { return listed[0].getStatus().IsLeader || listed[1].getStatus().IsLeader })
		require.Len(c.T, leader.getStatus().Voters, 3)
	})
}

// waitUntilHealthy waits until the leader no longer counts any member as recovering.
func (c *testCluster) waitUntilHealthy() {
	c.waitForConvergence(c.members...)
	time.Sleep(responsiveTicks * tickInterval)
}

func TestHandOverCostsNoElectionTimeout(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		for range 6 {
			c.waitUntilHealthy()
			leader, startedAt := c.findLeader(), time.Now()
			leader.process.Load().HandOver(c.T.Context())
			require.Less(c.T, time.Since(startedAt), 300*time.Millisecond)
			c.kill(leader)
			require.NotNil(c.T, c.findLeader())
			c.start(leader)
		}
	})
}

func TestHandOverWithoutSuccessorReturns(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitUntilHealthy()
		leader, startedAt := c.findLeader(), time.Now()
		c.listOthers(leader)[0].process.Load().HandOver(c.T.Context())
		require.Zero(c.T, time.Since(startedAt), "a follower has nothing to hand over")
		c.partition(leader)
		leader.process.Load().HandOver(c.T.Context())
		require.Equal(c.T, maxHandOverDuration, time.Since(startedAt))
	})
}

func TestRepeatedProbeHasNoEntries(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.waitForConvergence(c.members...)
		leader := c.findLeader()
		stopped, process := c.listOthers(leader)[0], leader.process.Load()
		c.kill(stopped)
		c.commit("unreachable")
		time.Sleep(2 * responsiveTicks * tickInterval)
		var entryCounts []int
		sendProbes := func() error {
			for range 3 {
				probe := &raftpb.Message{To: new(computeMemberID(stopped.name)), Index: new(uint64(1)), Entries: []*raftpb.Entry{{}}}
				if process.admitAppend(probe) {
					entryCounts = append(entryCounts, len(probe.Entries))
				}
			}
			return nil
		}
		require.NoError(c.T, process.callLoop(sendProbes))
		require.Equal(c.T, []int{1, 0, 0}, entryCounts)
		// On a slow link, the first probe is still on its way.
		time.Sleep(2 * responsiveTicks * tickInterval)
		require.NoError(c.T, process.callLoop(sendProbes))
		require.Equal(c.T, []int{1, 0, 0, 0, 0, 0}, entryCounts)
		countEntriesAfterResponse := func(index uint64, isRejection bool) []int {
			entryCounts = nil
			require.NoError(c.T, process.callLoop(func() error {
				process.observeFollowerMessage(&raftpb.Message{
					Type: raftpb.MsgAppResp.Enum(), From: new(computeMemberID(stopped.name)), Index: &index, Reject: &isRejection,
				})
				return sendProbes()
			}))
			return entryCounts
		}
		require.Equal(c.T, []int{0, 0, 0}, countEntriesAfterResponse(20, true), "rejection of an earlier append")
		require.Equal(c.T, []int{0, 0, 0}, countEntriesAfterResponse(0, false), "acknowledgement of an earlier append")
		require.Equal(c.T, []int{1, 0, 0}, countEntriesAfterResponse(1, true), "rejection of the probe")
		c.start(stopped)
		c.waitForConvergence(c.members...)
	})
}

// Each pre-vote returns after the next member has started its own. The timers are random, so the case is repeated.
func TestDistantMembersElectLeader(t *testing.T) {
	t.Parallel()
	for range 16 {
		runCluster(t, 5, 5, func(c *testCluster) {
			c.waitForConvergence(c.members...)
			c.SetRoundTrips(400*time.Millisecond, 400*time.Millisecond, 400*time.Millisecond)
			time.Sleep(time.Second)
			c.kill(c.members...)
			c.start(c.members...)
			c.waitUntil("a leader", func() bool { return c.findLeader() != nil })
		})
	}
}
