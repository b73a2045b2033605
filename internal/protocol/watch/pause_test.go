package watch

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseDetectorDiscountsOnlyLateWakeups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var detector PauseDetector
		time.Sleep(detector.ExpectWakeup(time.Second) + minPause/2)
		require.Equal(t, time.Second, detector.DiscountPauses(time.Second))

		time.Sleep(detector.ExpectWakeup(time.Second) + 4*time.Second)
		require.Equal(t, 2*time.Second, detector.DiscountPauses(6*time.Second))
		time.Sleep(detector.ExpectWakeup(time.Second))
		require.Equal(t, time.Second, detector.DiscountPauses(3*time.Second))
		require.Equal(t, time.Second/2, detector.DiscountPauses(time.Second/2))

		// A process that keeps pausing still reaches its timeouts.
		for range 10 {
			time.Sleep(detector.ExpectWakeup(100*time.Millisecond) + 200*time.Millisecond)
		}
		require.Equal(t, time.Second, detector.DiscountPauses(3*time.Second))
	})
}
