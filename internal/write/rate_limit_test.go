package write

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// simulateAppliers makes every cache report the delay of a queue that applies rowsPerSecond of the committed rows.
func (c *fleet) simulateAppliers(t *testing.T, database *fakeDatabase, rowsPerSecond int) (maxDelay *atomic.Int64) {
	const interval = 5 * time.Millisecond
	maxDelay = new(atomic.Int64)
	go func() {
		var delay time.Duration
		for appliedCount := 0; watch.Sleep(t.Context(), interval); {
			rowCount := database.countRows()
			delay = max(0, delay-interval+time.Duration(rowCount-appliedCount)*time.Second/time.Duration(rowsPerSecond))
			appliedCount = rowCount
			maxDelay.Store(max(maxDelay.Load(), int64(delay)))
			for _, forwarder := range c.forwarders {
				forwarder.env.WriteDelay.RecordWait(delay)
			}
		}
	}()
	return maxDelay
}

func TestWritesFollowWhatCachesCanApply(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const capacity, rowCount, overloadSeconds = 2400, 25, 20
		database := &fakeDatabase{latency: 60 * time.Millisecond}
		c := startFleet(t, database, 2, 10, nil)
		maxDelay := c.simulateAppliers(t, database, capacity*rowCount)
		calmLatency := c.offerLoad(capacity/2, rowCount, 5*time.Second).computePercentile(99)
		c.offerLoad(2*capacity, rowCount, 3*time.Second)
		t.Logf("apply delay at the onset=%v", time.Duration(maxDelay.Swap(0)))
		overload := c.offerLoad(2*capacity, rowCount, overloadSeconds*time.Second)
		c.offerLoad(capacity/2, rowCount, 2*time.Second)
		c.offerLoad(capacity/2, rowCount, time.Second).requireAllCommitted(t, calmLatency*11/10)
		goodput := float64(overload.outcomeCounts[commit.OutcomeCommitted]) / (overloadSeconds * capacity)
		t.Logf("goodput=%.3f p99=%v calm=%v apply delay=%v", goodput, overload.computePercentile(99), calmLatency, time.Duration(maxDelay.Load()))
		require.Greater(t, goodput, 0.9)
		require.LessOrEqual(t, overload.computePercentile(99), 3*calmLatency)
		require.Less(t, time.Duration(maxDelay.Load()), 250*time.Millisecond)
	})
}

func TestOneSlowCacheLimitsNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFleet(t, &fakeDatabase{latency: 60 * time.Millisecond}, 0, 2, nil)
		c.offerLoad(100, 25, 5*time.Second)
		c.forwarders[0].env.WriteDelay.RecordWait(time.Minute)
		c.offerLoad(4000, 25, 3*time.Second).requireAllCommitted(t, 70*time.Millisecond)
	})
}

// Such a delay comes from an overload of reads, or from a lag upstream.
func TestDelayLimitsNoWritesAtTheirUsualRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var streamAge atomic.Int64
		c := startFleet(t, &fakeDatabase{latency: 60 * time.Millisecond}, 0, 2, func() time.Duration { return time.Duration(streamAge.Load()) })
		c.offerLoad(1000, 25, 30*time.Second)
		streamAge.Store(int64(time.Minute))
		c.offerLoad(1000, 25, 10*time.Second).requireAllCommitted(t, 70*time.Millisecond)
	})
}

func TestReelectedLeaderMeasuresUsualRateAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var streamAge atomic.Int64
		database := &fakeDatabase{latency: 60 * time.Millisecond}
		c := startFleet(t, database, 0, 2, func() time.Duration { return time.Duration(streamAge.Load()) })
		c.offerLoad(10, 1, 10*time.Second)
		streamAge.Store(int64(time.Minute))
		database.leadership.Store(Leadership{IsLeader: true, Term: 3})
		time.Sleep(time.Second)
		c.offerLoad(1000, 25, 10*time.Second).requireAllCommitted(t, 70*time.Millisecond)
	})
}

func TestDelayOfOneLargeTransactionDoesNotSlowFeed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity, seconds = 100_000, 4
		c := startFleet(t, &fakeDatabase{latency: 10 * time.Millisecond, timePerRow: time.Second / capacity}, 0, 1, nil)
		for range 100 {
			c.forwarders[0].env.WriteDelay.RecordWait(7 * time.Millisecond)
		}
		ctx, cancel := context.WithTimeout(t.Context(), seconds*time.Second)
		defer cancel()
		var committedRowCount atomic.Int64
		runFeed(ctx, c.forwarders[0], 8, 4500, &committedRowCount)
		require.Greater(t, committedRowCount.Load(), int64(0.7*capacity*seconds))
	})
}
