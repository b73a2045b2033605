package freshpath_test

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/betterfield/freshpath/internal/config"
)

var runsKnownBugs = flag.Bool("known-bugs", false, "run the tests that are expected to fail")

func TestSlowRegionMovesItsExcessToTheNearestOtherAndBack(t *testing.T) {
	for clientCount, slowdown := range map[int]int64{1: 4, 100: 3} {
		t.Run(fmt.Sprint(clientCount, " clients"), func(t *testing.T) {
			t.Parallel()
			runWithRegions(t, modelShape{3, 2, clientCount}, config.Default(), func(t *testing.T, f *modelFleet) {
				assert.Zero(t, f.offerLoad(0.5, time.Second).remoteShare)
				assert.Zero(t, f.remoteDialCount.Load())
				for _, c := range f.caches {
					c.slowdown.Store(slowdown)
				}
				assert.EqualValues(t, 1, f.offerLoad(0.5, 2*time.Second).answeredShare)
				slow := f.offerLoad(0.5, 4*time.Second)
				assert.EqualValues(t, 1, slow.answeredShare)
				assert.LessOrEqual(t, slow.p99, regionDistance+20*time.Millisecond)
				for _, c := range f.caches {
					c.slowdown.Store(1)
				}
				f.offerLoad(0.1, 7*time.Second)
				assert.Zero(t, f.offerLoad(0.5, time.Second).remoteShare)
			})
		})
	}
}

func TestOverloadOfEveryRegionKeepsGoodputAndTheTightestBudget(t *testing.T) {
	for _, clientCount := range []int{1, 50} {
		t.Run(fmt.Sprint(clientCount, " clients"), func(t *testing.T) {
			t.Parallel()
			runWithRegions(t, modelShape{2, 2, clientCount}, config.Default(), func(t *testing.T, f *modelFleet) {
				f.tables = []string{"order", "price", "stock", "rec"}
				assert.GreaterOrEqual(t, f.offerLoadEverywhere(2, 2*time.Second).answeredShares[0], 0.999)
				actual := f.offerLoadEverywhere(2, 3*time.Second)
				assert.GreaterOrEqual(t, actual.goodput, 0.95)
				assert.GreaterOrEqual(t, actual.answeredShares[0], 0.999)
				assert.Greater(t, actual.answeredShares[1], 4*actual.answeredShares[2])
				assert.LessOrEqual(t, actual.p99, 50*time.Millisecond)
				f.offerLoadEverywhere(0.5, 2*time.Second)
				assert.EqualValues(t, 1, f.offerLoadEverywhere(0.5, time.Second).answeredShare)
			})
		})
	}
}

func TestRegionGetsNoDivertedReadBeforeItReportsItsState(t *testing.T) {
	t.Parallel()
	runWithRegions(t, modelShape{2, 1, 1}, config.Default(), func(t *testing.T, f *modelFleet) {
		assert.Positive(t, f.offerLoad(1.5, time.Second).remoteShare)
		f.offerLoad(0.1, 8*time.Second)
		remoteCache := f.regions[1].caches[0]
		remoteCache.core <- struct{}{}
		f.offerLoad(1.5, 500*time.Millisecond)
		<-remoteCache.core
		time.Sleep(time.Second)
		assert.Zero(t, remoteCache.lookupCount.Load())
	})
}

func TestStartOfOverloadKeepsTheTail(t *testing.T) {
	if !*runsKnownBugs {
		t.Skip("an expected failure, which test/knownbugs runs with -known-bugs")
	}
	runWithRegions(t, modelShape{2, 1, 50}, config.Default(), func(t *testing.T, f *modelFleet) {
		f.tables = []string{"order", "price", "stock", "rec"}
		assert.LessOrEqual(t, f.offerLoadEverywhere(2, 2*time.Second).p99, 50*time.Millisecond, "answered p99")
	})
}

func TestSmallClientsProlongNoOverload(t *testing.T) {
	if !*runsKnownBugs {
		t.Skip("an expected failure, which test/knownbugs runs with -known-bugs")
	}
	runWithRegions(t, modelShape{3, 2, 200}, config.Default(), func(t *testing.T, f *modelFleet) {
		// With pauses of half the time, the reads need 80% of each cache.
		offerLoadWithPauses := func(pauseDuration time.Duration) loadResult {
			for _, region := range f.regions {
				for _, c := range region.caches {
					c.inputCost.Store(int64(3 * ownReadCost))
					c.pauseDuration.Store(int64(pauseDuration))
				}
			}
			return f.offerLoadEverywhere(0.1, 4*time.Second)
		}
		offerLoadWithPauses(0)
		offerLoadWithPauses(pausePeriod / 2)
		offerLoadWithPauses(pausePeriod * 3 / 4)
		assert.GreaterOrEqual(t, offerLoadWithPauses(pausePeriod/2).answeredShare, 0.95, "answered share after the overload")
	})
}

func TestWeightOverridesTheOrderOfShedding(t *testing.T) {
	t.Parallel()
	weighted, err := config.Parse("weighted.yaml", []byte(`
paths:
  order_status:    {tables: [order], budget: 2s}
  recommendations: {tables: [rec], budget: 10m, weight: 2}
`))
	assert.NoError(t, err)
	runWithRegions(t, modelShape{1, 1, 1}, weighted, func(t *testing.T, f *modelFleet) {
		f.tables = []string{"order", "rec"}
		actual := f.offerLoad(1.5, 4*time.Second)
		assert.EqualValues(t, 1, actual.answeredShares[1])
		assert.Less(t, actual.answeredShares[0], 0.5)
	})
}

func TestSmallClientsRefuseMostOfAnOverloadThemselves(t *testing.T) {
	t.Parallel()
	runWithFleet(t, 1, 100, func(t *testing.T, f *modelFleet) {
		f.offerLoad(2, 2*time.Second)
		earlierCount := f.caches[0].env.Admission.GetRefusedCount()
		assert.GreaterOrEqual(t, f.offerLoad(2, 2*time.Second).goodput, 0.95)
		excessCount := uint64(2 * time.Second / ownReadCost)
		assert.Less(t, f.caches[0].env.Admission.GetRefusedCount()-earlierCount, excessCount/3)
	})
}

func TestClientsThatStartTogetherConnectOnlyToTheirRegion(t *testing.T) {
	t.Parallel()
	const cacheCount, clientCount = 4, 100
	runWithRegions(t, modelShape{2, cacheCount, clientCount}, config.Default(), func(t *testing.T, f *modelFleet) {
		assert.EqualValues(t, 2*cacheCount*clientCount, f.dialCount.Load())
		// A short stall makes every open read overdue.
		go func() {
			for _, c := range f.caches {
				c.core <- struct{}{}
			}
			time.Sleep(100 * time.Millisecond)
			for _, c := range f.caches {
				<-c.core
			}
		}()
		assert.EqualValues(t, 1, f.offerLoad(0.2, time.Second).answeredShare)
		assert.EqualValues(t, 2*cacheCount*clientCount, f.dialCount.Load())
	})
}

func TestStarvedCachesCostNoReadWhileOthersHaveCapacity(t *testing.T) {
	t.Parallel()
	runWithRegions(t, modelShape{2, 4, 20}, config.Default(), func(t *testing.T, f *modelFleet) {
		f.offerLoad(0.4, time.Second)
		for _, c := range f.caches[:3] {
			c.slowdown.Store(30)
		}
		assert.EqualValues(t, 1, f.offerLoad(0.4, 2*time.Second).answeredShare)
	})
}

func TestMissesThatHangInOneRegionAreAnsweredByAnother(t *testing.T) {
	t.Parallel()
	runWithRegions(t, modelShape{2, 2, 20}, config.Default(), func(t *testing.T, f *modelFleet) {
		for _, c := range f.caches {
			c.hasNoUpstream.Store(true)
		}
		assert.EqualValues(t, 1, f.offerLoad(0.2, 3*time.Second).answeredShare)
	})
}

func TestStallOfRegionCausesFewHandshakes(t *testing.T) {
	t.Parallel()
	const cacheCount, clientCount = 8, 10
	runWithRegions(t, modelShape{3, cacheCount, clientCount}, config.Default(), func(t *testing.T, f *modelFleet) {
		for _, c := range f.caches {
			c.core <- struct{}{}
			time.AfterFunc(600*time.Millisecond, func() { <-c.core })
		}
		assert.EqualValues(t, 1, f.offerLoad(0.05, time.Second).answeredShare)
		assert.Less(t, f.remoteDialCount.Load(), int64(cacheCount*clientCount), "half of the possible connections")
	})
}

func TestBusyClientsNeedNoHandshakeAtLossOfTheirRegion(t *testing.T) {
	t.Parallel()
	const cacheCount, clientCount = 4, 3
	runWithRegions(t, modelShape{3, cacheCount, clientCount}, config.Default(), func(t *testing.T, f *modelFleet) {
		// The clients of the other regions stay idle.
		const standbyCount = 2 * cacheCount * clientCount
		f.offerLoad(0.002, 50*time.Second)
		assert.Less(t, f.remoteDialCount.Load(), int64(standbyCount*2/3))
		f.offerLoad(0.002, 300*time.Second)
		assert.EqualValues(t, standbyCount, f.remoteDialCount.Load())
		for _, c := range f.regions[2].caches {
			c.stop()
		}
		f.offerLoad(0.002, 50*time.Second)
		assert.LessOrEqual(t, f.remoteDialCount.Swap(0), int64(2*standbyCount), "at most one dial in each round")
		for _, c := range f.caches {
			c.stop()
		}
		lost := f.offerLoad(0.1, 100*time.Millisecond)
		assert.EqualValues(t, 1, lost.answeredShare)
		assert.Less(t, lost.p99, 2*regionDistance)
	})
}

func TestClientsOfLostRegionSpreadOverBothOthers(t *testing.T) {
	t.Parallel()
	runWithRegions(t, modelShape{3, 2, 5}, config.Default(), func(t *testing.T, f *modelFleet) {
		for _, c := range f.caches {
			c.stop()
		}
		f.offerLoadEverywhere(0.6, 500*time.Millisecond)
		actual := f.offerLoadEverywhere(0.6, 1500*time.Millisecond)
		assert.EqualValues(t, 1, actual.answeredShare)
		for _, region := range f.regions[1:] {
			assert.Zero(t, region.caches[0].env.Admission.GetRefusedCount())
		}
	})
}
