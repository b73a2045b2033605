package escalation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

func TestPeakMeterFindsWindowAcrossWholeSeconds(t *testing.T) {
	var meter peakMeter
	for _, step := range []struct{ milliseconds, count, expectedPeakCount int }{{100, 1, 1}, {900, 10, 11}, {1500, 10, 20}, {1900, 1, 21}, {2600, 10, 21}, {9000, 5, 21}} {
		meter.recordArrivals(step.count, clock.Time(time.Duration(step.milliseconds)*time.Millisecond))
		require.Equal(t, step.expectedPeakCount, meter.peakCount, "at %d ms", step.milliseconds)
	}
	require.Len(t, meter.requests, 1)
}
