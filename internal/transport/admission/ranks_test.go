package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// offerPipeline runs turns of three reads of each of four ranks, at a multiple of the capacity. It returns the served
// share of each rank, and the remaining backlog.
func offerPipeline(c *Controller, backlog time.Duration, load float64) ([4]float64, time.Duration) {
	const turnReadCount, duration = 12, 2 * time.Second
	var turn Turn
	var shares [4]float64
	turnDuration := time.Duration(float64(turnReadCount*serviceTime) / load)
	turnCount := int(duration / turnDuration)
	for range turnCount {
		c.StartTurn(&turn, backlog, turnReadCount)
		for i := range turnReadCount {
			if turn.AdmitRead(lookup.ShedRank(i % 4)) {
				backlog += serviceTime
				shares[i%4] += 4.0 / turnReadCount / float64(turnCount)
			}
		}
		backlog = max(0, backlog-turnDuration)
		time.Sleep(turnDuration)
	}
	c.EndTurn(&turn)
	return shares, backlog
}

func TestPipelinesAreShedByRank(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var controller Controller
		var backlog time.Duration
		for _, step := range []struct {
			load     float64
			expected [4]float64
		}{
			{1.6, [4]float64{1, 1, 0.5, 0}}, {3, [4]float64{1, 1.0 / 3, 0, 0}}, {8, [4]float64{0.5, 0, 0, 0}},
			{1.1, [4]float64{1, 1, 1, 0.64}}, {0.9, [4]float64{1, 1, 1, 1}},
		} {
			_, backlog = offerPipeline(&controller, backlog, step.load)
			var actual [4]float64
			actual, backlog = offerPipeline(&controller, backlog, step.load)
			require.InDeltaSlice(t, step.expected[:], actual[:], 0.02, "load=%v", step.load)
			require.LessOrEqual(t, backlog, maxProtectedDelay, "load=%v", step.load)
		}
	})
}

func TestMissesOfTheMarginalRankAreShedBeforeItsHits(t *testing.T) {
	turn := Turn{rankPolicy: rankPolicy{marginalRank: 1, shedsMisses: true}, delay: MaxOverloadDelay}
	turn.isShedding, turn.shedsMarginalRank = true, true
	require.True(t, turn.AdmitRead(0) && turn.AdmitRead(1))
	require.False(t, turn.ShedMiss(0))
	require.True(t, turn.ShedMiss(1))
	require.False(t, turn.AdmitRead(2))
}

func TestOneStallReportsNoExcess(t *testing.T) {
	runWithServer(t, func(t *testing.T, s *modelServer) {
		time.Sleep(300 * time.Millisecond)
		for range 100 {
			s.offerLoad(0.5, 10*time.Millisecond)
			require.Zero(t, s.controller.GetState().Excess)
		}
		s.offerLoad(2, 300*time.Millisecond)
		require.Positive(t, s.controller.GetState().Excess)
		s.offerLoad(0.5, 8*time.Second)
		require.Zero(t, s.controller.GetState())
	})
}
