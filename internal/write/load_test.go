package write

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

// The fake database serves 1,000 rows/s in FIFO order and charges a resend as much as a first attempt.
// There are no client retries.
func TestAcknowledgementsResumeAfterStall(t *testing.T) {
	for _, offeredRate := range []int{300, 500, 700} {
		for _, stall := range []time.Duration{1500 * time.Millisecond, 4 * time.Second} {
			synctest.Test(t, func(t *testing.T) {
				database := &fakeDatabase{latency: 60 * time.Millisecond, timePerRow: time.Millisecond}
				forwarders, _ := startForwarders(t, database, 10, nil)
				database.mutex.Lock()
				database.busyUntil = time.Now().Add(stall)
				database.mutex.Unlock()
				var committedCounts [8]atomic.Int64
				for i := range offeredRate * 40 {
					period := i / (offeredRate * 5)
					forwarders[i%10].NewSequence().Submit(newRequest(1, 1), func(result commit.Result) {
						if result.Outcome == commit.OutcomeCommitted {
							committedCounts[period].Add(1)
						}
					})
					time.Sleep(time.Second / time.Duration(offeredRate))
				}
				time.Sleep(3 * time.Second)
				var percents []int64
				for i := range committedCounts {
					percents = append(percents, committedCounts[i].Load()*100/int64(offeredRate*5))
				}
				t.Logf("utilization=%d%% stall=%v acknowledged_percent_per_5s=%v", offeredRate/10, stall, percents)
				require.EqualValues(t, 100, slices.Min(percents[1:]))
				for _, forwarder := range forwarders {
					require.Zero(t, testutil.ToFloat64(forwarder.resendCount))
				}
			})
		}
	}
}

// loadPhase holds the results of the transactions of one offerLoad call.
type loadPhase struct {
	pending       sync.WaitGroup
	mutex         sync.Mutex
	latencies     []time.Duration
	outcomeCounts [commit.OutcomeInvalid + 1]int
}

// offerLoad submits rate transactions of rowCount rows a second, open loop, through each cache in turn.
func (c *fleet) offerLoad(rate, rowCount int, duration time.Duration) *loadPhase {
	phase, request := &loadPhase{}, newRequest(rowCount, 60)
	for i := range int(duration.Seconds() * float64(rate)) {
		sentAt := time.Now()
		phase.pending.Add(1)
		c.forwarders[i%len(c.forwarders)].NewSequence().Submit(request, func(result commit.Result) {
			defer phase.pending.Done()
			phase.mutex.Lock()
			defer phase.mutex.Unlock()
			phase.outcomeCounts[result.Outcome]++
			if result.Outcome == commit.OutcomeCommitted {
				phase.latencies = append(phase.latencies, time.Since(sentAt))
			}
		})
		time.Sleep(time.Second / time.Duration(rate))
	}
	return phase
}

// computePercentile waits for every result, and returns a latency of the committed transactions.
func (p *loadPhase) computePercentile(percent int) time.Duration {
	p.pending.Wait()
	slices.Sort(p.latencies)
	return p.latencies[(len(p.latencies)-1)*percent/100]
}

func (p *loadPhase) requireAllCommitted(t *testing.T, maxLatency time.Duration) {
	t.Helper()
	p.pending.Wait()
	require.Equal(t, [len(p.outcomeCounts)]int{commit.OutcomeCommitted: len(p.latencies)}, p.outcomeCounts)
	t.Logf("committed=%d slowest=%v", len(p.latencies), p.computePercentile(100))
	require.LessOrEqual(t, p.computePercentile(100), maxLatency)
}

func TestOverloadKeepsGoodputAndLatency(t *testing.T) {
	for _, testCase := range []struct {
		rowsPerSecond, rowCount int
		maxLatencyRatio         float64
	}{{100_000, 25, 3}, {1000, 1, 10}} {
		t.Run(fmt.Sprint("rowsPerSecond=", testCase.rowsPerSecond), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				const overloadSeconds = 20
				capacity := testCase.rowsPerSecond / testCase.rowCount
				c := startFleet(t, &fakeDatabase{latency: 100 * time.Millisecond, timePerRow: time.Second / time.Duration(testCase.rowsPerSecond)}, 2, 10, nil)
				calmLatency := c.offerLoad(capacity/2, testCase.rowCount, time.Second).computePercentile(99)
				overload := c.offerLoad(2*capacity, testCase.rowCount, overloadSeconds*time.Second)
				c.offerLoad(capacity/2, testCase.rowCount, 2*time.Second)
				c.offerLoad(capacity/2, testCase.rowCount, time.Second).requireAllCommitted(t, calmLatency*11/10)
				goodput := float64(overload.outcomeCounts[commit.OutcomeCommitted]) / float64(overloadSeconds*capacity)
				t.Logf("goodput=%.3f p99=%v calm=%v outcomes=%v", goodput, overload.computePercentile(99), calmLatency, overload.outcomeCounts)
				require.Greater(t, goodput, 0.9)
				require.LessOrEqual(t, overload.computePercentile(99).Seconds()/calmLatency.Seconds(), testCase.maxLatencyRatio)
			})
		})
	}
}

func TestLargeFleetRecoversFromSourceOutage(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const rate, rowCount = 3000, 10
		newDatabase := func() *fakeDatabase {
			return &fakeDatabase{latency: 60 * time.Millisecond, timePerRow: time.Second / 60_000}
		}
		c := startFleet(t, newDatabase(), 2, 600, nil)
		c.offerLoad(rate, rowCount, time.Second).requireAllCommitted(t, 100*time.Millisecond)
		c.stops["source"]()
		outage := c.offerLoad(rate, rowCount, 20*time.Second)
		c.startSource(t, newDatabase(), 2)
		c.offerLoad(rate, rowCount, time.Second)
		c.offerLoad(rate, rowCount, 2*time.Second).requireAllCommitted(t, 100*time.Millisecond)
		require.LessOrEqual(t, outage.outcomeCounts[commit.OutcomeUnknown], 1, "only a transaction that was sent as the source stopped is unknown")
	})
}

func TestGatewayFailureCostsNoWrite(t *testing.T) {
	for name, testCase := range map[string]struct {
		injectFault func(*fleet)
		maxLatency  time.Duration
	}{
		"killed": {func(c *fleet) { c.stops["gateway-0"]() }, 150 * time.Millisecond},
		"paused": {func(c *fleet) { c.hosts["gateway-0"].SetPaused(true) }, 400 * time.Millisecond},
		"slow":   {func(c *fleet) { c.delayLink("gateway-0", "source", time.Second) }, 550 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				database := &fakeDatabase{latency: 60 * time.Millisecond}
				c := startFleet(t, database, 2, 4, nil)
				before := c.offerLoad(500, 1, time.Second)
				testCase.injectFault(c)
				c.offerLoad(500, 1, 6*time.Second).requireAllCommitted(t, testCase.maxLatency)
				before.requireAllCommitted(t, testCase.maxLatency)
				c.hosts["gateway-0"].SetPaused(false)
				c.offerLoad(500, 1, 3*time.Second).requireAllCommitted(t, 150*time.Millisecond)
				require.InDelta(t, 5100, database.countRows(), 99, "some rows are sent again, but under 4%")
			})
		})
	}
}

func TestBulkLaneYieldsToCompactions(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startFleet(t, &fakeDatabase{latency: time.Millisecond}, 1, 1, nil)
		const rate, rowCount = 100, 1000
		c.offerLoad(rate, rowCount, 2*time.Second).requireAllCommitted(t, 20*time.Millisecond)
		c.gateway.WriteDelay.SetSubscribers(0, 400*time.Millisecond)
		bulk := make(chan *loadPhase)
		go func() { bulk <- c.offerLoad(rate, rowCount, 2*time.Second) }()
		c.offerLoad(rate, 1, 2*time.Second).requireAllCommitted(t, 20*time.Millisecond)
		require.Greater(t, (<-bulk).computePercentile(50), 200*time.Millisecond)
		c.gateway.WriteDelay.SetSubscribers(0, 0)
		c.offerLoad(rate, 1, time.Second)
		c.offerLoad(rate, rowCount, 2*time.Second).requireAllCommitted(t, 20*time.Millisecond)
	})
}

func TestSlowLogIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		database := &fakeDatabase{latency: 40 * time.Millisecond, timePerRow: 4 * time.Microsecond}
		c := startFleet(t, database, 0, 2, nil)
		c.offerLoad(2400, 25, time.Second)
		database.logDelay.Store(int64(400 * time.Millisecond))
		c.offerLoad(2400, 25, 3*time.Second).requireAllCommitted(t, 800*time.Millisecond)
	})
}

func TestSaturatedLinkKeepsGoodputAndRecovers(t *testing.T) {
	for _, maxQueueDelay := range []time.Duration{200 * time.Millisecond, 5 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			// A transaction and its reply take about 12 packets, with their acknowledgements.
			const capacity, rowCount, spikeSeconds = 400, 110, 10
			c := startFleet(t, &fakeDatabase{latency: 60 * time.Millisecond}, 2, 2, nil)
			c.network.SetPacketLimit("source", simnet.PacketLimit{PacketsPerSecond: 12 * capacity, MaxQueueDelay: maxQueueDelay})
			c.offerLoad(capacity/2, rowCount, time.Second).requireAllCommitted(t, 100*time.Millisecond)
			spike := c.offerLoad(3*capacity, rowCount, spikeSeconds*time.Second)
			c.offerLoad(capacity/2, rowCount, 4*time.Second)
			c.offerLoad(capacity/2, rowCount, 2*time.Second).requireAllCommitted(t, 200*time.Millisecond)
			resendCount := testutil.ToFloat64(c.forwarders[0].resendCount) + testutil.ToFloat64(c.forwarders[1].resendCount)
			t.Logf("queue=%v outcomes=%v resend_count=%v", maxQueueDelay, spike.outcomeCounts, resendCount)
			require.Greater(t, spike.outcomeCounts[commit.OutcomeCommitted], capacity*spikeSeconds*8/10)
			require.Less(t, resendCount, capacity*spikeSeconds/4.0)
		})
	}
}
