package freshpath_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

// takeReadCounts returns the keys that each cache was asked for since the previous call.
func (c *fakeCluster) takeReadCounts() (counts map[string]int) {
	c.update(func() { counts, c.readCounts = c.readCounts, map[string]int{} })
	return counts
}

func TestStaleRegionIsReplacedWithoutRefusal(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		readOrders := func() (refusalCount int) {
			for i := range 6000 {
				if _, err := client.NewSession().Get(t.Context(), fmt.Sprint("order:", i)); err != nil {
					require.ErrorIs(t, err, freshpath.ErrStale)
					refusalCount++
				}
				time.Sleep(time.Millisecond)
			}
			return refusalCount
		}
		cluster.update(func() { cluster.ages["a"], cluster.ages["b"] = time.Minute, time.Minute })
		require.Zero(t, readOrders())
		counts := cluster.takeReadCounts()
		require.Less(t, counts["a"]+counts["b"], 300, "the stale caches must be ejected")

		cluster.update(func() { cluster.ages["remote"] = time.Minute })
		require.Equal(t, 6000, readOrders())
		counts = cluster.takeReadCounts()
		require.Less(t, counts["a"]+counts["b"]+counts["remote"], 6300, "retries that fail everywhere must stop")
	})
}

func TestFewRefusalsDoNotEjectRegion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		for _, localAge := range []time.Duration{time.Minute, 0} {
			cluster.update(func() { cluster.ages["a"], cluster.ages["b"] = localAge, localAge })
			cluster.takeReadCounts()
			for range 5 {
				_, err := client.NewSession().Get(t.Context(), "order:1")
				require.NoError(t, err)
			}
		}
		require.Zero(t, cluster.takeReadCounts()["remote"])
	})
}

func TestCutOffRegionRefusesLongBeforeTimeout(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.update(func() {
			cluster.ages["a"], cluster.ages["b"], cluster.silentAddress = time.Minute, time.Minute, "remote:3"
		})
		var latencies []time.Duration
		for range 4 {
			startedAt := time.Now()
			_, err := client.NewSession().Get(t.Context(), "order:1")
			require.ErrorIs(t, err, freshpath.ErrStale)
			latencies = append(latencies, time.Since(startedAt))
		}
		require.Less(t, latencies[0], 600*time.Millisecond)
		require.Less(t, latencies[3], 10*time.Millisecond, "the silent region must be ejected")
	})
}

func TestStaleReplyThatIsLateIsStillRetried(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.stops[2]()
		// Both caches are stalled when the read and its hedge arrive. Only the first is stale.
		var lookupCount int
		cluster.update(func() {
			cluster.readCost = 500 * time.Millisecond
			cluster.editAnswer = func(_ string, _ *lookup.Batch, item *lookup.Item) {
				if lookupCount++; lookupCount == 1 {
					item.RefuseWithCode(lookup.CodeBudgetExceeded, "the stream lags")
				}
			}
		})
		_, err := client.NewSession().Get(t.Context(), "order:1")
		require.NoError(t, err)
	})
}

func TestOverloadOfRegionsReplicasIsRetriedInAnotherRegion(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.update(func() { cluster.ages["a"], cluster.ages["b"] = time.Minute, time.Minute })
		_, err := client.NewSession().Get(t.Context(), "order:1")
		require.NoError(t, err, "this read connects to the other region")
		cluster.takeReadCounts()
		cluster.update(func() {
			cluster.editAnswer = func(cacheName string, _ *lookup.Batch, item *lookup.Item) {
				if cacheName != "remote" {
					item.RefuseWithCode(lookup.CodeOverloaded, "the replicas are overloaded")
				}
			}
		})
		_, err = client.NewSession().Get(t.Context(), "order:1")
		require.NoError(t, err)
		require.Len(t, cluster.takeReadCounts(), 2, "the sibling has the same replicas")
	})
}

func TestSilentCacheStopsDelayingCommits(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.update(func() { cluster.results = []commit.Result{{Outcome: commit.OutcomeCommitted, Index: 1}} })
		commitAll := func() time.Duration {
			startedAt := time.Now()
			for range 100 {
				_, err := client.NewSession().Commit(t.Context(), freshpath.Delete("order:1"))
				require.NoError(t, err)
			}
			return time.Since(startedAt)
		}
		commitAll()
		cluster.update(func() { cluster.silentAddress = "b:3" })
		require.Less(t, commitAll(), 4*time.Second)
	})
}

func TestOnlyHotSlotIsSpreadOverItsGroup(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		session := client.NewSession()
		readKey := func(key string) {
			_, err := session.Get(t.Context(), key)
			require.NoError(t, err)
		}
		countCaches := func(key string) int {
			cluster.takeReadCounts()
			for range 60 {
				readKey(key)
			}
			return len(cluster.takeReadCounts())
		}
		require.Equal(t, 1, countCaches("price:{hot}:1"))
		for i := range 20_000 {
			if i%5 == 0 {
				readKey("price:{hot}:1")
			} else {
				readKey(fmt.Sprintf("price:{s%d}:1", i%100))
			}
		}
		require.Equal(t, 2, countCaches("price:{hot}:1"))
		require.Equal(t, 1, countCaches("price:{s1}:1"))
	})
}

func TestOverloadIsRefusedQuicklyAndEnds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		// offerLoad returns the fresh reads that took under 100 ms, and the refusals that waited only for
		// the admitted reads ahead of them.
		offerLoad := func(interval, duration time.Duration) (freshCount, refusalCount int64) {
			var fresh, refused atomic.Int64
			var reads sync.WaitGroup
			for i := range int(duration / interval) {
				reads.Go(func() {
					startedAt := time.Now()
					if _, err := client.NewSession().Get(t.Context(), fmt.Sprint("stock:", i)); err == nil && time.Since(startedAt) < 100*time.Millisecond {
						fresh.Add(1)
					} else if getRefusalCode(err) == freshpath.RefusalOverloaded && time.Since(startedAt) <= 30*time.Millisecond {
						refused.Add(1)
					}
				})
				time.Sleep(interval)
			}
			reads.Wait()
			return fresh.Load(), refused.Load()
		}
		// The two local caches together answer 5,000 reads a second.
		cluster.stops[2]()
		cluster.update(func() { cluster.readCost = 400 * time.Microsecond })
		var warmup sync.WaitGroup
		warmup.Go(func() { offerLoad(100*time.Microsecond, 3*time.Second) })
		time.Sleep(3 * time.Second)
		freshCount, refusalCount := offerLoad(100*time.Microsecond, time.Second)
		warmup.Wait()
		require.Greater(t, freshCount, int64(4500))
		require.Equal(t, int64(10_000), freshCount+refusalCount)

		freshCount, _ = offerLoad(time.Millisecond, time.Second)
		require.Equal(t, int64(1000), freshCount)
	})
}

func TestFixedSetOfCallersWaitsAndIsNotRefused(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.update(func() { cluster.readCost = 400 * time.Microsecond })
		var callers sync.WaitGroup
		for range 1200 {
			callers.Go(func() {
				for range 8 {
					_, err := client.NewSession().Get(t.Context(), "stock:1")
					assert.NoError(t, err)
				}
			})
		}
		callers.Wait()
	})
}

func TestReadsBeyondTheLimitOfOpenReadsAreRefusedAtOnce(t *testing.T) {
	runWithOptions(t, freshpath.Options{HedgeDelay: time.Second}, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		readKey := func() error {
			_, err := client.NewSession().Get(context.Background(), "stock:1")
			return err
		}
		require.NoError(t, readKey())
		cluster.update(func() { cluster.readCost = time.Microsecond })
		var reads sync.WaitGroup
		for range 32768 {
			reads.Go(func() { assert.NoError(t, readKey()) })
		}
		synctest.Wait()
		startedAt := time.Now()
		require.Equal(t, freshpath.RefusalOverloaded, getRefusalCode(readKey()))
		require.Zero(t, time.Since(startedAt))
		time.Sleep(20 * time.Millisecond)
		require.Equal(t, freshpath.RefusalOverloaded, getRefusalCode(readKey()), "over 4,096 reads are still open")
		reads.Wait()
		require.NoError(t, readKey())
	})
}

func TestQueueInTheNetworkIsRefusedAtOnceAndEnds(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.stops[1]()
		cluster.stops[2]()
		// The link carries 10,000 replies a second, with or without the bytes of a lookup.NodeState.
		cluster.update(func() { cluster.stockDelay = time.Second / 10_000 })
		const interval = 50 * time.Microsecond
		var reads sync.WaitGroup
		var freshCount, refusalCount atomic.Int64
		var replyTimes []time.Duration
		for loadStart := time.Now(); time.Since(loadStart) < 8*time.Second; time.Sleep(interval) {
			reads.Go(func() {
				startedAt := time.Now()
				_, err := client.NewSession().Get(context.Background(), "stock:1")
				latency, endedAt := time.Since(startedAt), time.Since(loadStart)
				isFresh := err == nil && latency < 300*time.Millisecond
				if isFresh && endedAt >= 7*time.Second && endedAt < 8*time.Second {
					cluster.update(func() { replyTimes = append(replyTimes, endedAt) })
				}
				switch {
				case startedAt.Sub(loadStart) < 7*time.Second:
				case isFresh:
					freshCount.Add(1)
				case getRefusalCode(err) == freshpath.RefusalOverloaded && latency == 0:
					refusalCount.Add(1)
				}
			})
		}
		reads.Wait()
		// The link delivers about 1,000 replies at once, so their rate is measured from the first delivery to the last.
		require.NotEmpty(t, replyTimes)
		first, last := replyTimes[0], replyTimes[len(replyTimes)-1]
		require.Greater(t, last-first, 750*time.Millisecond)
		laterReplies := slices.DeleteFunc(replyTimes, func(endedAt time.Duration) bool { return endedAt == first })
		require.Greater(t, float64(len(laterReplies))/(last-first).Seconds(), 9000.0)
		require.EqualValues(t, time.Second/interval, freshCount.Load()+refusalCount.Load())
		_, err := client.NewSession().Get(t.Context(), "stock:1")
		require.NoError(t, err)
	})
}

func TestDistantCacheRefusesNoSequentialReader(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, _ *freshpath.Client) {
		cluster.stops[1]()
		cluster.stops[2]()
		var dialCount atomic.Int64
		// The delay begins after the TCP handshake, which leaves Dial its time.
		dialDistantCache := func(ctx context.Context, address string) (net.Conn, error) {
			hostName := fmt.Sprint("client-", dialCount.Add(1))
			defer cluster.network.SetLinks([]string{hostName, "dialer"}, func(_, _ string) simnet.Link { return simnet.Link{Delay: 550 * time.Millisecond} })
			return cluster.network.NewHost(hostName).Dial(ctx, address)
		}
		client, err := freshpath.Dial(clock.WithClock(t.Context(), clock.NewRuntime()), freshpath.Options{Addresses: []string{"a:3"}, DialContext: dialDistantCache})
		require.NoError(t, err)
		defer func() { require.NoError(t, client.Close()) }()
		var readers sync.WaitGroup
		var freshCount, overloadedCount atomic.Int64
		const readerCount, readCount = 900, 10
		for range readerCount {
			readers.Go(func() {
				for range readCount {
					if _, err := client.NewSession().Get(t.Context(), "rec:1"); err == nil {
						freshCount.Add(1)
					} else if getRefusalCode(err) == freshpath.RefusalOverloaded {
						overloadedCount.Add(1)
					}
				}
			})
		}
		readers.Wait()
		require.Zero(t, overloadedCount.Load())
		// The first read of each reader also waits for the dial.
		require.GreaterOrEqual(t, freshCount.Load(), int64(readerCount*(readCount-1)))
	})
}

func getRefusalCode(err error) freshpath.RefusalCode {
	if refusal, isRefusal := errors.AsType[*freshpath.RefusalError](err); isRefusal {
		return refusal.Code
	}
	return ""
}

func TestEveryCodeReachesTheCaller(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		for code, expected := range []freshpath.RefusalCode{
			freshpath.RefusalUnavailable, freshpath.RefusalBudgetExceeded, freshpath.RefusalFloorNotReached, freshpath.RefusalNoSnapshot, freshpath.RefusalUnavailable,
			freshpath.RefusalInvalidFloor, freshpath.RefusalNoToken, freshpath.RefusalOverloaded, freshpath.RefusalDeadlineExceeded,
			freshpath.RefusalRowFailed, freshpath.RefusalTooLarge, freshpath.RefusalUnauthorized,
		} {
			cluster.update(func() {
				cluster.editAnswer = func(_ string, _ *lookup.Batch, item *lookup.Item) {
					item.RefuseWithCode(lookup.Code(code), "text: NOAUTH text")
				}
			})
			_, err := client.NewSession().Get(t.Context(), "order:1")
			require.ErrorIs(t, err, freshpath.ErrStale)
			require.Equal(t, expected, getRefusalCode(err))
			require.Equal(t, expected == freshpath.RefusalUnauthorized, errors.Is(err, freshpath.ErrUnauthorized))
		}
	})
}

func TestCacheDropsReadWhoseDeadlineHasPassed(t *testing.T) {
	runWithOptions(t, freshpath.Options{HedgeDelay: time.Second}, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.update(func() { cluster.readCost = 200 * time.Millisecond })
		var reads sync.WaitGroup
		for _, timeout := range []time.Duration{time.Second, 100 * time.Millisecond, time.Second} {
			reads.Go(func() {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				_, err := client.NewSession().Get(ctx, "stock:1")
				assert.Equal(t, ctx.Err(), err)
			})
			time.Sleep(time.Millisecond)
		}
		reads.Wait()
		require.Equal(t, map[string]int{"a": 2}, cluster.takeReadCounts())
	})
}

func TestIdleClientSendsLittleAndSurvivesRebootOfEveryCache(t *testing.T) {
	runWithCluster(t, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		cluster.update(func() { cluster.ages["a"], cluster.ages["b"] = time.Minute, time.Minute })
		_, err := client.NewSession().Get(t.Context(), "order:1")
		require.NoError(t, err)
		require.Len(t, cluster.takeReadCounts(), 3)

		cluster.update(func() { cluster.writeCount, cluster.ages = 0, nil })
		time.Sleep(70 * time.Second)
		cluster.update(func() {
			assert.LessOrEqual(t, cluster.writeCount, 4)
			cluster.rebootCount++
		})
		_, err = client.NewSession().Get(t.Context(), "order:1")
		require.NoError(t, err)
	})
}

func TestLimitOfOpenReadsRefusesLooseBudgetsFirst(t *testing.T) {
	runWithOptions(t, freshpath.Options{HedgeDelay: time.Second}, func(t *testing.T, cluster *fakeCluster, client *freshpath.Client) {
		readKey := func(key string) error {
			_, err := client.NewSession().Get(context.Background(), key)
			return err
		}
		cluster.update(func() { cluster.readCost = time.Microsecond })
		var reads sync.WaitGroup
		for range 32768 {
			reads.Go(func() { assert.NoError(t, readKey("stock:1")) })
		}
		synctest.Wait()
		require.Equal(t, freshpath.RefusalOverloaded, getRefusalCode(readKey("rec:1")))
		require.NoError(t, readKey("order:1"))
		reads.Wait()
	})
}
