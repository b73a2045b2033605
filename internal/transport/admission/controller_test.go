package admission

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// serviceTime gives the modelled server a capacity of 10,000 reads a second.
const serviceTime = 100 * time.Microsecond

// modelServer has one core, and receives reads in order of arrival. A refusal costs it only receiveTime.
type modelServer struct {
	controller Controller
	// core is a lock that guards the other fields. The test holds it, except while it yields to deferred reads.
	core          chan struct{}
	nextArrivalAt time.Time
	// delays and replyTimes are those of the admitted reads.
	delays                      []time.Duration
	replyTimes                  []time.Time
	refusalCount, deferredCount int

	// The reads have the ranks below rankCount in turn. receiveTime is the part of serviceTime that every read costs.
	rankCount, receivedCount int
	receiveTime              time.Duration
	rankRefusalCounts        [lookup.ShedRankCount]int

	extraServiceTime time.Duration
	readBytes        int
	// hasSoleReads gives each read an input of its own.
	hasSoleReads bool
}

func (s *modelServer) yieldCore(duration time.Duration) {
	<-s.core
	time.Sleep(duration)
	s.core <- struct{}{}
	if s.deferredCount > 0 {
		// The controller selects its next read before further ones arrive.
		synctest.Wait()
	}
}

func (s *modelServer) receiveRead(arrivedAt time.Time) {
	if idleTime := time.Until(arrivedAt); idleTime > 0 {
		s.yieldCore(idleTime)
	}
	time.Sleep(s.receiveTime)
	s.receivedCount++
	rank := lookup.ShedRank(s.receivedCount % max(1, s.rankCount))
	switch s.decideRead(time.Since(arrivedAt), rank) {
	case DecisionServe, DecisionServeHits:
		s.finishRead(arrivedAt, rank, true)
		s.yieldCore(0)
	case DecisionRefuse:
		s.finishRead(arrivedAt, rank, false)
	case DecisionDefer:
		s.deferredCount++
		reads := &DeferredReads{ReadCount: 1, ByteCount: s.readBytes, Rank: rank, Flush: func() {}}
		reads.Finish = func(isAdmitted bool) {
			s.core <- struct{}{}
			s.finishRead(arrivedAt, rank, isAdmitted)
			s.deferredCount--
			<-s.core
		}
		s.startDrain()
		s.controller.DeferReads(reads)
	}
}

func (s *modelServer) decideRead(delay time.Duration, rank lookup.ShedRank) Decision {
	if s.hasSoleReads {
		return s.controller.AdmitFirstRead(delay, rank)
	}
	return s.controller.AdmitRead(delay, rank, false)
}

// startDrain makes the controller select its first deferred read only once it has the core. On a second real processor
// it would take any read that is deferred at this instant of virtual time, and hold it through the next stall.
func (s *modelServer) startDrain() {
	s.controller.mutex.Lock()
	defer s.controller.mutex.Unlock()
	if !s.controller.deferred.isDraining {
		s.controller.deferred.isDraining = true
		go func() {
			s.core <- struct{}{}
			<-s.core
			s.controller.drainDeferredReads()
		}()
	}
}

func (s *modelServer) finishRead(arrivedAt time.Time, rank lookup.ShedRank, isAdmitted bool) {
	if !isAdmitted {
		s.refusalCount++
		s.rankRefusalCounts[rank]++
		return
	}
	s.delays = append(s.delays, time.Since(arrivedAt))
	time.Sleep(serviceTime - s.receiveTime + s.extraServiceTime)
	s.controller.RecordLookups(1, serviceTime-s.receiveTime+s.extraServiceTime)
	s.replyTimes = append(s.replyTimes, time.Now())
}

// offerLoad offers a multiple of the capacity, and resets the counts before it.
func (s *modelServer) offerLoad(load float64, duration time.Duration) {
	s.delays, s.refusalCount = nil, 0
	for end := s.nextArrivalAt.Add(duration); s.nextArrivalAt.Before(end); {
		s.receiveRead(s.nextArrivalAt)
		s.nextArrivalAt = s.nextArrivalAt.Add(time.Duration(float64(serviceTime) / load))
	}
}

func runWithServer(t *testing.T, test func(*testing.T, *modelServer)) {
	synctest.Test(t, func(t *testing.T) {
		s := &modelServer{core: make(chan struct{}, 1), nextArrivalAt: time.Now()}
		s.core <- struct{}{}
		defer s.yieldCore(time.Minute)
		test(t, s)
	})
}

func TestOverloadKeepsGoodputAndShortDelayAndEnds(t *testing.T) {
	for load, maxP99 := range map[float64]time.Duration{
		1.05: 3 * MaxOverloadDelay, 1.1: 3 * MaxOverloadDelay, 1.3: MaxOverloadDelay, 2: MaxOverloadDelay, 6: MaxOverloadDelay, 10: MaxOverloadDelay,
	} {
		runWithServer(t, func(t *testing.T, s *modelServer) {
			s.offerLoad(load, 20*time.Second)
			laterDelays := slices.Sorted(slices.Values(s.delays[time.Second/serviceTime:]))
			require.LessOrEqual(t, laterDelays[len(laterDelays)*99/100], MaxOverloadDelay, "after the first second of load=%v", load)
			slices.Sort(s.delays)
			require.InEpsilon(t, 200_000, len(s.delays), 0.01, "load=%v", load)
			require.LessOrEqual(t, s.delays[len(s.delays)*99/100], maxP99, "load=%v", load)

			s.offerLoad(0.5, 2*time.Second)
			time.Sleep(100 * time.Millisecond)
			s.offerLoad(0.5, time.Second)
			require.Zero(t, s.refusalCount, "a stall after load=%v", load)
		})
	}
}

func TestStartOfOverloadRefusesNoReadOfTheLowestRank(t *testing.T) {
	for _, receiveTime := range []time.Duration{0, serviceTime / 5, serviceTime / 4, serviceTime * 3 / 10} {
		runWithServer(t, func(t *testing.T, s *modelServer) {
			s.rankCount, s.receiveTime = 4, receiveTime
			s.offerLoad(2, 3*time.Second)
			require.Positive(t, s.refusalCount, "receive time=%v", receiveTime)
			require.Zero(t, s.rankRefusalCounts[0], "receive time=%v", receiveTime)
		})
	}
}

func TestRefusalsOfBacklogShareWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, batchReadCount = 5, 100
		var backlog []*DeferredReads
		var queuedCount int
		var writtenCounts []int
		for range batchCount * batchReadCount {
			reads := &DeferredReads{deferredAt: time.Now(), Finish: func(bool) { queuedCount++ }}
			reads.Flush = func() {
				if queuedCount > 0 {
					writtenCounts, queuedCount = append(writtenCounts, queuedCount), 0
				}
			}
			backlog = append(backlog, reads)
			time.Sleep(refusalInterval / batchReadCount)
		}
		startedAt := time.Now()
		refuseBacklog(backlog)
		require.Equal(t, slices.Repeat([]int{batchReadCount}, batchCount), writtenCounts)
		require.Equal(t, batchCount*refusalInterval, time.Since(startedAt))
	})
}

func TestBacklogOfPauseIsServed(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *modelServer) {
		time.Sleep(400 * time.Millisecond)
		s.offerLoad(0.9, 10*time.Second)
		require.Zero(t, s.refusalCount)
	})
}

func TestFixedSetOfCallersIsServed(t *testing.T) {
	for _, callerCount := range []int{300, 1000, 1150, 4000} {
		runWithServer(t, func(t *testing.T, s *modelServer) {
			s.replyTimes = slices.Repeat([]time.Time{time.Now()}, callerCount)
			for len(s.delays) < 20_000 && s.refusalCount == 0 {
				if len(s.replyTimes) == 0 {
					s.yieldCore(serviceTime)
					continue
				}
				arrivedAt := s.replyTimes[0]
				s.replyTimes = s.replyTimes[1:]
				s.receiveRead(arrivedAt)
			}
			require.Zero(t, s.refusalCount, "caller count=%d", callerCount)
		})
	}
}

func TestQuietConnectionIsServedAndDoesNotHideOverload(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *modelServer) {
		for i := range 2000 {
			s.offerLoad(2, time.Millisecond)
			if i >= 500 {
				require.LessOrEqual(t, slices.Max(s.delays), MaxOverloadDelay)
			}
			require.Equal(t, DecisionServe, s.controller.AdmitRead(0, 0, false))
		}
		require.Equal(t, 10, s.refusalCount)
	})
}

func TestQueueThatGrowsByRepeatedStallsIsAnOverload(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *modelServer) {
		const stall = 100 * time.Millisecond
		var delays []time.Duration
		for range 100 {
			time.Sleep(stall)
			s.offerLoad(0.8, 200*time.Millisecond)
			delays = append(delays, s.delays...)
		}
		require.Less(t, slices.Max(delays), 3*stall)
		// The stalls leave half of the 20 s.
		require.Greater(t, len(delays), 80_000)
	})
}

func TestShortExcessIsServed(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *modelServer) {
		for _, load := range []float64{0.5, 0.9} {
			s.offerLoad(2, 250*time.Millisecond)
			require.Zero(t, s.refusalCount)
			s.offerLoad(load, 5*time.Second)
			require.Zero(t, s.refusalCount)
		}
	})
}

func TestSlowPeriodAtHalfLoadIsServed(t *testing.T) {
	for _, slowdown := range []int{3, 4, 10, 100} {
		runWithServer(t, func(t *testing.T, s *modelServer) {
			s.extraServiceTime = time.Duration(slowdown-1) * serviceTime
			for startedAt := time.Now(); time.Since(startedAt) < 600*time.Millisecond; {
				s.offerLoad(0.5, time.Millisecond)
				require.Zero(t, s.refusalCount, "slowdown=%d", slowdown)
			}
			s.extraServiceTime = 0
			s.offerLoad(0.5, 2*time.Second)
			require.Zero(t, s.refusalCount, "slowdown=%d", slowdown)
			require.Zero(t, s.deferredCount, "slowdown=%d", slowdown)
		})
	}
}

func TestStallOnStandingQueueKeepsTheOrder(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *modelServer) {
		time.Sleep(30 * time.Millisecond)
		s.offerLoad(1, 200*time.Millisecond)
		time.Sleep(400 * time.Millisecond)
		s.offerLoad(0.9, 5*time.Second)
		require.Zero(t, s.controller.GetDeferredCount())
	})
}

func TestOrderOfDeferredReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller, finishedNames := Controller{level: firstLevel}, make(chan string)
		deferRead := func(name string) {
			controller.DeferReads(&DeferredReads{
				ReadCount: 1, AreHedges: name == "hedge", Finish: func(bool) { finishedNames <- name }, Flush: func() {},
			})
			synctest.Wait()
		}
		deferRead("in service")
		deferRead("overdue")
		time.Sleep(2 * maxDeferral)
		for _, name := range []string{"older", "newer", "hedge"} {
			deferRead(name)
		}
		for _, expected := range []string{"in service", "overdue", "newer", "older", "hedge"} {
			require.Equal(t, expected, <-finishedNames)
		}
	})
}

func TestDeferredReadsHoldBoundedMemory(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *modelServer) {
		s.readBytes = 1 << 20
		s.offerLoad(2, maxDeferral/2)
		require.InDelta(t, maxDeferredBytes/s.readBytes, s.deferredCount, 1)
		require.Positive(t, s.refusalCount)
	})
}

func TestOnlyLastingBacklogIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var controller Controller
		var turn Turn
		countRefusals := func(delay, duration time.Duration) (refusalCount int) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Millisecond) {
				if controller.StartTurn(&turn, delay, 1); !turn.AdmitRead(0) {
					refusalCount++
				}
			}
			return refusalCount
		}
		const backlogInterval = 100 * time.Millisecond
		const longDelay, burstDuration = 10 * MaxOverloadDelay, backlogInterval * 9 / 10
		require.Zero(t, countRefusals(0, time.Second), "a bulk reader on an idle node")
		require.Zero(t, countRefusals(time.Minute, time.Millisecond)+countRefusals(0, time.Second), "a pause")
		require.Zero(t, countRefusals(longDelay, burstDuration), "a burst")
		countRefusals(longDelay, backlogInterval)
		require.Equal(t, 1000, countRefusals(longDelay, time.Second), "a lasting backlog")
		require.Zero(t, countRefusals(MaxOverloadDelay, 10*time.Second), "a short backlog")
		require.Zero(t, countRefusals(0, time.Second)+countRefusals(longDelay, burstDuration), "a later burst")
	})
}
