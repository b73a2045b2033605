package admission

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// countRefusals offers one read with each of delays every millisecond for duration.
func countRefusals(controller *Controller, duration time.Duration, delays ...time.Duration) (refusalCount int) {
	for range duration / time.Millisecond {
		for _, delay := range delays {
			if !controller.AdmitReads(delay, 1) {
				refusalCount++
			}
		}
		time.Sleep(time.Millisecond)
	}
	return refusalCount
}

func TestOnlyAStandingQueueIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var controller Controller
		require.Zero(t, countRefusals(&controller, time.Second, time.Second, 0), "half of the reads are punctual")
		require.Zero(t, countRefusals(&controller, time.Second, 0))
		require.False(t, controller.isMeasuring.Load())

		require.Zero(t, countRefusals(&controller, interval, time.Second), "the first interval")
		require.Equal(t, 1000, countRefusals(&controller, time.Second, MaxOverloadDelay, MaxOverloadDelay+1))

		require.Zero(t, countRefusals(&controller, interval, 0))
		require.Zero(t, countRefusals(&controller, interval, time.Second), "a burst after the overload")
	})
}

func TestPauseIsNoOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var controller Controller
		require.True(t, controller.AdmitReads(TargetDelay, 1))
		time.Sleep(time.Second)
		require.Zero(t, countRefusals(&controller, interval, time.Second))
	})
}

func TestQuietConnectionDoesNotHideAnOverload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var controller Controller
		for range interval / time.Millisecond {
			require.True(t, controller.AdmitReads(time.Second, 100))
			require.Zero(t, countRefusals(&controller, time.Millisecond, 0))
		}
		require.False(t, controller.AdmitReads(time.Second, 100))
		require.True(t, controller.AdmitReads(0, 1))
	})
}
