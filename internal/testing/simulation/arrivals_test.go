package simulation

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/testing/workload"
)

// No network call follows these arrivals, so a log that dates them by one merges the two seconds.
func TestArrivalIsDatedWhenItIsCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, startedAt := &arrivalLog{}, time.Now()
		metrics := promauto.With(arrivalRegistry{prometheus.NewRegistry(), log})
		escalations := metrics.NewCounterVec(prometheus.CounterOpts{Name: workload.EscalationMetric}, []string{"path"})
		metrics.NewCounterVec(prometheus.CounterOpts{Name: "other_total"}, []string{"path"}).WithLabelValues("prices").Add(100)

		escalations.WithLabelValues("prices").Add(10)
		time.Sleep(time.Second)
		escalations.WithLabelValues("order_status").Add(10)
		peakCount, peakStart := log.findPeak()
		require.Equal(t, 10, peakCount)
		require.Equal(t, startedAt, peakStart)

		time.Sleep(time.Second - time.Nanosecond)
		escalations.WithLabelValues("prices").Inc()
		peakCount, peakStart = log.findPeak()
		require.Equal(t, 11, peakCount)
		require.Equal(t, startedAt.Add(time.Second), peakStart)
	})
}
