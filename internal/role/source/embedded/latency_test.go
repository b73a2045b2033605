package embedded

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestQueueingDelayDoesNotShortenTheEntryInterval(t *testing.T) {
	for _, roundTrip := range []time.Duration{30 * time.Millisecond, 50 * time.Millisecond, 70 * time.Millisecond} {
		var latencies latencyEstimator
		latencies.recordConfirmation(roundTrip)
		calmInterval, _ := latencies.computeEntryInterval()
		for range 200 {
			latencies.recordConfirmation(roundTrip + 12*time.Millisecond)
			interval, _ := latencies.computeEntryInterval()
			require.GreaterOrEqual(t, interval, calmInterval, "round_trip=%v", roundTrip)
		}
		for range 200 {
			latencies.recordConfirmation(5 * roundTrip)
			interval, _ := latencies.computeEntryInterval()
			require.Less(t, interval, 24*time.Millisecond, "round_trip=%v", roundTrip)
		}
	}
}
