package admission

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// serviceTime gives the modelled server a capacity of 10,000 reads a second.
const serviceTime = 100 * time.Microsecond

// modelServer serves reads in order of arrival. A refusal costs it nothing.
type modelServer struct {
	controller    Controller
	nextArrivalAt time.Time
	// delays are those of the admitted reads.
	delays       []time.Duration
	refusalCount int
}

func (s *modelServer) serveRead(arrivedAt time.Time) {
	time.Sleep(time.Until(arrivedAt))
	if delay := time.Since(arrivedAt); s.controller.AdmitReads(delay, 1) {
		s.delays = append(s.delays, delay)
		time.Sleep(serviceTime)
	} else {
		s.refusalCount++
	}
}

// offerLoad offers a multiple of the capacity, and resets the counts before it.
func (s *modelServer) offerLoad(load float64, duration time.Duration) {
	s.delays, s.refusalCount = nil, 0
	for end := s.nextArrivalAt.Add(duration); s.nextArrivalAt.Before(end); {
		s.serveRead(s.nextArrivalAt)
		s.nextArrivalAt = s.nextArrivalAt.Add(time.Duration(float64(serviceTime) / load))
	}
}

func runWithServer(t *testing.T, test func(*testing.T, *modelServer)) {
	synctest.Test(t, func(t *testing.T) { test(t, &modelServer{nextArrivalAt: time.Now()}) })
}

func TestOverloadKeepsGoodputAndShortDelayAndEnds(t *testing.T) {
	for _, load := range []float64{1.05, 1.1, 1.3, 2, 6, 10} {
		runWithServer(t, func(t *testing.T, s *modelServer) {
			maxP99 := MaxOverloadDelay
			if (1-1/load)*minRefusalDivisor < 1 {
				// Such an overload ends after each overloadInterval, and its queue grows again for a gracePeriod.
				maxP99 = 5 * MaxOverloadDelay
			}
			s.offerLoad(load, time.Second)
			require.Less(t, slices.Max(s.delays), maxStandingDelay, "load=%v", load)
			s.offerLoad(load, 20*time.Second)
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
			arrivals := slices.Repeat([]time.Time{time.Now()}, callerCount)
			for i := range 20_000 {
				s.serveRead(arrivals[i%callerCount])
				arrivals[i%callerCount] = time.Now()
			}
			require.Zero(t, s.refusalCount, "caller count=%d", callerCount)
		})
	}
}

func TestQuietConnectionIsServedAndDoesNotHideOverload(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *modelServer) {
		for range 1500 {
			s.offerLoad(2, time.Millisecond)
			require.True(t, s.controller.AdmitReads(0, 1))
		}
		require.Equal(t, 10, s.refusalCount)
	})
}

func TestQueueThatGrowsByRepeatedStallsIsAnOverload(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *modelServer) {
		const stall = 100 * time.Millisecond
		var delays []time.Duration
		for i := range 110 {
			time.Sleep(stall)
			s.offerLoad(0.8, 200*time.Millisecond)
			require.Less(t, slices.Max(append(s.delays, 0)), maxStandingDelay)
			if i >= 10 {
				delays = append(delays, s.delays...)
			}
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

func TestOnlyLastingBacklogIsShed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var controller Controller
		countRefusals := func(delay, duration time.Duration) (refusalCount int) {
			for end := time.Now().Add(duration); time.Now().Before(end); time.Sleep(time.Millisecond) {
				if !controller.AdmitBacklog(delay, 1) {
					refusalCount++
				}
			}
			return refusalCount
		}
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
