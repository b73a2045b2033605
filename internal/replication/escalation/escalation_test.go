package escalation

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

var sourceNames = []string{"source-0", "source-1", "source-2"}

func TestCapHoldsThroughDelaysAndRestarts(t *testing.T) {
	for _, maxRate := range []int{1, 2, 10, 3000} {
		t.Run(fmt.Sprint("maxRate=", maxRate), func(t *testing.T) {
			t.Parallel()
			runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
				c := startClusterWithGateways(t, maxRate, 3, gatewayCount)
				holderNames := c.cacheNames
				if gatewayCount > 0 {
					holderNames = c.gatewayNames
				}
				c.SkewClocks(sourceNames, fault.ClockSkew{DriftPPM: 1000})
				var loads []*load
				for _, client := range c.clients {
					loads = append(loads, c.startLoad(client, "price", maxRate/20+1, 25*time.Millisecond))
				}
				time.Sleep(5 * time.Second)
				calmCount := c.countArrivals()
				t.Logf("calm arrivals per second=%d", calmCount/5)
				require.GreaterOrEqual(t, calmCount, maxRate*4, "the cap is used")
				random := rand.New(rand.NewPCG(uint64(maxRate), 0))
				for range 24 {
					index := random.IntN(3)
					switch random.IntN(5) {
					case 0:
						c.members[index].stop()
						c.startMember(index)
					case 1:
						c.PartitionNodes(holderNames[index])
					case 2:
						c.DelayLinks(holderNames[index:], sourceNames, fault.Delay{Duration: time.Duration(random.IntN(1500)) * time.Millisecond})
					default:
						c.HealFaults()
					}
					time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
				}
				c.HealFaults()
				time.Sleep(4 * time.Second)
				healedCount := c.countArrivals()
				time.Sleep(5 * time.Second)
				require.GreaterOrEqual(t, c.countArrivals()-healedCount, maxRate*4, "no token is lost")
				for _, running := range loads {
					running.stop()
					require.Positive(t, running.answeredCount.Load(), "no cache is starved")
				}
				c.mutex.Lock()
				defer c.mutex.Unlock()
				require.LessOrEqual(t, computeBusiestSecond(c.arrivals), maxRate)
			})
		})
	}
}

func TestFirstEscalationSucceeds(t *testing.T) {
	for maxRate, keyCount := range map[int]int{1: 1, 10: 2, 50_000: 2000} {
		runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
			c := startClusterWithGateways(t, maxRate, 6, gatewayCount)
			time.Sleep(20 * time.Second)
			outcome := readKeys(c.clients[3], "order", keyCount)
			require.Equal(t, keyCount, outcome.answeredCount, outcome.last.Reason)
			require.Equal(t, "source-0", string(outcome.last.Value), "the local member answers")
			require.Equal(t, keyCount, c.countArrivals())
		})
	}
}

func TestPrefetchedTokensServeDistantCache(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 50_000, 3)
		c.members[0].stop()
		time.Sleep(time.Second)
		outcome := readKeys(c.clients[0], "price", 100)
		require.Equal(t, 100, outcome.answeredCount, outcome.last.Reason)
		require.Equal(t, 60*time.Millisecond, outcome.elapsed)
	})
}

func TestTokensFollowDemand(t *testing.T) {
	for _, test := range []struct {
		keyCount     int
		interval     time.Duration
		expectedRate int
	}{
		{30, 10 * time.Millisecond, 3000},
		{36, 2 * time.Millisecond, 5700},
		{180, 10 * time.Millisecond, 5700},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, 6000, 12)
			c.PartitionNodes(c.cacheNames[9:]...)
			busy := c.startLoad(c.clients[0], "price", test.keyCount, test.interval)
			quiet := c.startLoad(c.clients[1], "order", 1, 50*time.Millisecond)
			time.Sleep(5 * time.Second)
			for _, counter := range []*atomic.Int64{&busy.answeredCount, &quiet.askedCount, &quiet.answeredCount} {
				counter.Store(0)
			}
			time.Sleep(5 * time.Second)
			t.Logf("key_count=%d: busy=%d/s quiet=%d of %d", test.keyCount, busy.answeredCount.Load()/5, quiet.answeredCount.Load(), quiet.askedCount.Load())
			require.Greater(t, int(busy.answeredCount.Load())/5, test.expectedRate*95/100, "one cache can use the tokens of all members and of idle or cut-off caches")
			require.Greater(t, quiet.answeredCount.Load(), quiet.askedCount.Load()*95/100, "a path below its share is served")
		})
	}
}

func TestRefusalDeadlines(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		outcome := readKeys(startClusterWithGateways(t, 0, 1, gatewayCount).clients[0], "price", 1)
		require.Contains(t, outcome.last.Reason, "max_rate=0")
		require.Zero(t, outcome.elapsed)

		c := startClusterWithGateways(t, 300, 1, gatewayCount)
		outcome = readKeys(c.clients[0], "price", 1000)
		require.Contains(t, outcome.last.Reason, "no token")
		require.Less(t, outcome.elapsed, 50*time.Millisecond)

		time.Sleep(5 * time.Second)
		c.DelayLinks(append(c.gatewayNames, c.cacheNames...), sourceNames, fault.Delay{Duration: time.Second})
		outcome = readKeys(c.clients[0], "price", 1)
		require.Contains(t, outcome.last.Reason, "did not answer")
		require.Less(t, outcome.elapsed, 500*time.Millisecond)
		time.Sleep(100 * time.Millisecond)
		outcome = readKeys(c.clients[0], "price", 1)
		require.Equal(t, ReasonNoMember, outcome.last.Reason)
		require.Zero(t, outcome.elapsed)
	})
}

func TestStaleOrSilentMemberIsAvoided(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		c := startClusterWithGateways(t, 50_000, 1, gatewayCount)
		c.members[0].isStalled.Store(true)
		time.Sleep(time.Second)
		answering := string(readKeys(c.clients[0], "order", 1).last.Value)
		require.Contains(t, sourceNames[1:], answering)

		c.PartitionNodes(answering)
		require.Contains(t, sourceNames[1:], string(readKeys(c.clients[0], "order", 1).last.Value))

		c.members[1].isStalled.Store(true)
		c.members[2].isStalled.Store(true)
		time.Sleep(2500 * time.Millisecond)
		arrivalCount := c.countArrivals()
		require.Equal(t, ReasonNoMember, readKeys(c.clients[0], "order", 1).last.Reason)
		require.Equal(t, arrivalCount, c.countArrivals(), "nothing is sent when no member can help")
		require.Equal(t, 1, readKeys(c.clients[0], "stock", 1).answeredCount, "an old member still serves a looser path")
		time.Sleep(maxSettingsAge)
		require.Equal(t, ReasonNoMember, readKeys(c.clients[0], "stock", 1).last.Reason, "until it no longer knows its share")
	})
}

// The only healthy member has granted no token yet, and its grant takes longer than grantTimeout.
func TestLaggingMemberServesUntilHealthyOneGrants(t *testing.T) {
	for _, stalledIndex := range []int{1, 2} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, 50_000, 1)
			c.members[0].isStalled.Store(true)
			c.members[stalledIndex].isStalled.Store(true)
			for start := time.Now(); time.Since(start) < 2*healthyAge; time.Sleep(5 * time.Millisecond) {
				go func() {
					outcome := readKeys(c.clients[0], "price", 10)
					assert.Equal(t, 10, outcome.answeredCount, outcome.last.Reason)
				}()
			}
			time.Sleep(2 * readTimeout)
		})
	}
}

func TestTightBudgetWaitsForWatermark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 50_000, 1)
		time.Sleep(15 * time.Millisecond)
		batch := lookup.Batch{RequestHeader: lookup.RequestHeader{Budget: 5 * time.Millisecond}}
		batch.AddKey([]byte("price:a"), 0)
		c.clients[0].Read(t.Context(), &batch, []int{0})
		require.Less(t, batch.Items[0].Moment.ComputeAge(c.clients[0].env.Clock.Now()), batch.Budget)
	})
}

func TestReducedRateVoidsHeldTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 50_000, 3)
		reduced := *c.Config
		reduced.Escalation.MaxRate = 30
		for _, m := range c.members {
			m.env.Config.Store(&reduced)
		}
		time.Sleep(2 * reviewInterval)
		running := c.startLoad(c.clients[0], "price", 5, 2*time.Millisecond)
		time.Sleep(4 * time.Second)
		running.stop()
		require.Greater(t, c.countArrivals(), 60)
		c.mutex.Lock()
		defer c.mutex.Unlock()
		require.LessOrEqual(t, computeBusiestSecond(c.arrivals), 30)
	})
}

func TestMemberStartedFromAFileWaitsForTheHandover(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 600, 1)
		env, _ := c.NewEnvironmentWithFaults("source-0")
		env.AwaitsSettings.Store(true)
		joining := NewServer(env, nil)
		env.Topology.Store(&topology.Map{Version: 2, Nodes: c.Placement.Nodes})
		env.AwaitsSettings.Store(false)
		joining.updateShare(0)
		require.Zero(t, joining.ledger.capacity)
		time.Sleep(handoverDuration)
		joining.updateShare(0)
		require.Equal(t, 200, joining.ledger.capacity)
	})
}

func TestCapHoldsWhileMemberMissesChange(t *testing.T) {
	checkCapAfterUnnoticedRemoval(t, func(removed *member) { removed.isStalled.Store(true) })
}

func TestCapHoldsWhileMemberLoadsSettingsSlowly(t *testing.T) {
	checkCapAfterUnnoticedRemoval(t, func(removed *member) {
		// The watermarks continue, but the moment of the settings no longer advances.
		settings := removed.env.GetSettings()
		settings.ConfigVersion = 1
		removed.env.Settings.Store(settings)
	})
}

func checkCapAfterUnnoticedRemoval(t *testing.T, injectFault func(removed *member)) {
	synctest.Test(t, func(t *testing.T) {
		const maxRate = 600
		c := startCluster(t, maxRate, 3)
		for _, client := range c.clients {
			c.startLoad(client, "stock", 50, 20*time.Millisecond)
		}
		time.Sleep(2 * time.Second)
		// source-2 does not learn that the other members remove it. It still serves its region.
		injectFault(c.members[2])
		next := &topology.Map{Version: 2, Nodes: c.Placement.SelectNodes(func(node *topology.Node) bool { return node.Name != "source-2" })}
		c.members[0].env.Topology.Store(next)
		c.members[1].env.Topology.Store(next)
		time.Sleep(7 * time.Second)
		arrivalCount := c.countArrivals()
		time.Sleep(3 * time.Second)
		require.Greater(t, c.countArrivals()-arrivalCount, 3*maxRate*3/4, "the others take over its share")
		c.mutex.Lock()
		defer c.mutex.Unlock()
		require.LessOrEqual(t, computeBusiestSecond(c.arrivals), maxRate)
	})
}

func TestSmallReadGetsAllTokensOrNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := startCluster(t, 900, 1)
		counts := map[int]int{}
		answeredCounts := make(chan int)
		for range 2000 {
			go func() { answeredCounts <- readKeys(c.clients[0], "price", 23).answeredCount }()
			time.Sleep(time.Millisecond)
		}
		for range 2000 {
			counts[<-answeredCounts]++
		}
		require.Len(t, counts, 2)
		require.Positive(t, counts[0])
		require.Equal(t, 23*counts[23], c.countArrivals())
	})
}

func TestRareLargeReadGetsTokensFromDistantMember(t *testing.T) {
	runWithAndWithoutGateways(t, func(t *testing.T, gatewayCount int) {
		const keyCount = 1000
		c := startClusterWithGateways(t, 5000, 1, gatewayCount)
		c.members[0].stop()
		for range 3 {
			time.Sleep(activeDuration + time.Second)
			outcome := readKeys(c.clients[0], "price", keyCount)
			require.Equal(t, keyCount, outcome.answeredCount, outcome.last.Reason)
		}
	})
}
