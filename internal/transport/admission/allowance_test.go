package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// offerPausedLoad runs the server for half of each 60 ms, while callers move the excess that it reports.
func (s *modelServer) offerPausedLoad(load float64, duration time.Duration) {
	s.delays, s.refusalCount = nil, 0
	for end, resumedAt := time.Now().Add(duration), time.Now(); time.Now().Before(end); {
		if time.Since(resumedAt) >= 30*time.Millisecond {
			time.Sleep(30 * time.Millisecond)
			resumedAt = time.Now()
		}
		s.receiveRead(s.nextArrivalAt)
		keptShare := max(0.8, 1-float64(s.controller.GetState().Excess)/lookup.ExcessSteps)
		s.nextArrivalAt = s.nextArrivalAt.Add(time.Duration(float64(serviceTime) / load / keptShare))
	}
}

func TestPausesProlongNoOverloadIfRefusalsSaveLittle(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *modelServer) {
		s.receiveTime, s.hasSoleReads = serviceTime*4/5, true
		s.offerLoad(1.5, 2*time.Second)
		require.Positive(t, s.refusalCount)
		require.Positive(t, s.controller.GetState().Excess)
		require.True(t, s.controller.HasStandingQueue())
		s.offerPausedLoad(0.45, 10*time.Second)
		s.offerPausedLoad(0.45, 5*time.Second)
		require.Zero(t, s.refusalCount)
		require.Less(t, slices.Max(s.delays), delayAllowance)
		require.Zero(t, s.controller.GetState().Excess)
		require.False(t, s.controller.HasStandingQueue())
		s.offerLoad(1.5, time.Second)
		require.True(t, s.controller.HasStandingQueue())
		time.Sleep(maxIntervalAge)
		require.False(t, s.controller.HasStandingQueue(), "without reads")
	})
}

func TestCostlyLookupsGetNoAllowance(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *modelServer) {
		s.receiveTime, s.hasSoleReads = serviceTime/5, true
		s.offerLoad(2, 2*time.Second)
		s.offerLoad(2, time.Second)
		require.NotEmpty(t, s.delays)
		require.LessOrEqual(t, slices.Max(s.delays), MaxOverloadDelay)
	})
}
