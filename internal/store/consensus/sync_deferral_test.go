package consensus

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const proposalInterval = 15 * time.Millisecond

// startWithSyncDuration returns the leader, its nearest follower and the other one, and the round trip to the nearest.
func startWithSyncDuration(c *testCluster, duration time.Duration) (members [3]*testMember, roundTrip time.Duration) {
	for _, m := range c.members {
		m.syncDelay.Store(0)
		m.minSyncDelay.Store(int64(duration))
	}
	c.waitForConvergence(c.members...)
	c.commitBeyondRetention()
	time.Sleep(2 * time.Second)
	leader := c.findLeader()
	if roundTrip = 30 * time.Millisecond; leader == c.members[2] {
		roundTrip = 60 * time.Millisecond
	}
	return [3]*testMember(append([]*testMember{leader}, c.listOthers(leader)...)), roundTrip
}

// proposeSteadily returns the time from each proposal until the leader has applied it.
func proposeSteadily(c *testCluster, entryCount int) []time.Duration {
	machine, latencies := c.findLeader().process.Load().machine, make([]time.Duration, entryCount)
	var waiters sync.WaitGroup
	defer waiters.Wait()
	for i := range latencies {
		entry, err := c.propose(fmt.Sprint(i))
		require.NoError(c.T, err)
		waiters.Go(func() {
			for machine.GetAppliedIndex() < entry.Index && latencies[i] < time.Second {
				time.Sleep(time.Millisecond / 4)
				latencies[i] += time.Millisecond / 4
			}
		})
		time.Sleep(proposalInterval)
	}
	return latencies
}

func TestSyncsOutsideQuorumAreSharedWithoutDelay(t *testing.T) {
	const syncDuration = 2 * time.Millisecond
	// The last entry is the first of a pair for one of the counts.
	for _, entryCount := range []int{20, 21} {
		runCluster(t, 3, 3, func(c *testCluster) {
			members, roundTrip := startWithSyncDuration(c, syncDuration)
			proposeSteadily(c, 1)
			for _, m := range members {
				m.logSyncCount.Store(0)
			}
			delayedCount := 0
			for _, latency := range proposeSteadily(c, entryCount) {
				if latency > roundTrip+syncDuration+time.Millisecond {
					delayedCount++
				}
			}
			// The start of a segment file takes further syncs.
			require.LessOrEqual(t, delayedCount, 2)
			require.Less(t, members[0].logSyncCount.Load(), int64(entryCount*3/4))
			require.GreaterOrEqual(t, members[1].logSyncCount.Load(), int64(entryCount))
			require.Less(t, members[2].logSyncCount.Load(), int64(entryCount))
			c.cutPower(c.members...)
			c.start(c.members...)
			c.waitForConvergence(c.members...)
		})
	}
}

func TestSlowDiskDefersNoSync(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const entryCount = 20
		members, _ := startWithSyncDuration(c, proposalInterval*2/3)
		members[0].logSyncCount.Store(0)
		proposeSteadily(c, entryCount)
		require.GreaterOrEqual(t, members[0].logSyncCount.Load(), int64(entryCount-2))
	})
}

func TestFollowerStopsDeferringWhenQuorumNeedsIt(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		const entryCount = 40
		members, _ := startWithSyncDuration(c, time.Millisecond)
		proposeSteadily(c, 10)
		c.kill(members[1])
		members[2].logSyncCount.Store(0)
		require.NotContains(t, proposeSteadily(c, entryCount), time.Second)
		require.GreaterOrEqual(t, members[2].logSyncCount.Load(), int64(entryCount-4))
	})
}
