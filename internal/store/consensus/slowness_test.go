package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// runMeter feeds m the samples of a process that is stopped for pause in each period, from startedAt until the result.
func runMeter(m *delayMeter, startedAt time.Time, duration, pause, period time.Duration) time.Time {
	for due := time.Duration(0); due < duration; {
		served := due + max(0, pause-due%period)
		m.recordSample(startedAt.Add(due), startedAt.Add(served))
		due = served - served%meanSampleInterval + meanSampleInterval
	}
	return startedAt.Add(duration)
}

func TestDelayMeterAveragesOverMissedSamples(t *testing.T) {
	var slow, stuttering delayMeter
	runMeter(&slow, time.Now(), 4*time.Second, 20*time.Millisecond, 30*time.Millisecond)
	require.InDelta(t, 10*time.Millisecond, slow.computeReport(), float64(2*time.Millisecond))
	runMeter(&stuttering, time.Now(), 6*time.Second, 300*time.Millisecond, time.Second)
	require.InDelta(t, 45*time.Millisecond, stuttering.computeReport(), float64(10*time.Millisecond))
}

func TestMemberThatWasSlowOnlyAsLeaderBacksOff(t *testing.T) {
	for followerPause, backsOff := range map[time.Duration]bool{0: true, 20 * time.Millisecond: false} {
		var m delayMeter
		now := runMeter(&m, time.Now(), 4*time.Second, 20*time.Millisecond, 30*time.Millisecond)
		m.recordHandOver()
		now = runMeter(&m, now, 5*time.Second, followerPause, 30*time.Millisecond)
		now = runMeter(&m, now, 5*time.Second, 0, time.Second)
		require.Equal(t, backsOff, m.computeReport() > 0)
		runMeter(&m, now, minLeadBackoff, 0, time.Second)
		require.Zero(t, m.computeReport())
	}
}

func TestLeaderLearnsBulkPauseOfHealthyFollowers(t *testing.T) {
	runCluster(t, 3, 3, func(c *testCluster) {
		c.commit("first")
		leader := c.findLeader()
		follower := c.listOthers(leader)[0]
		follower.process.Load().env.WriteDelay.SetOwnBulkPause(time.Second)
		getPause := leader.process.Load().env.WriteDelay.GetLongestBulkPause
		c.waitUntil("the leader has the pause", func() bool { return getPause() == time.Second })
		c.partition(follower)
		c.waitUntil("the leader ignores it", func() bool { return getPause() == 0 })
	})
}
