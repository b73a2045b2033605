package testenv

import (
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/environment"
)

// SumMetric adds the series of the counter or gauge called name. isFound is false if it has none.
func SumMetric(t testing.TB, env *environment.Environment, name string) (sum float64, isFound bool) {
	t.Helper()
	families, err := env.Metrics.(prometheus.Gatherer).Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == name {
			for _, series := range family.GetMetric() {
				sum += series.GetCounter().GetValue() + series.GetGauge().GetValue()
			}
			return sum, true
		}
	}
	return 0, false
}

// RequireMetric is SumMetric for a metric that must have a series.
func RequireMetric(t testing.TB, env *environment.Environment, name string) float64 {
	t.Helper()
	sum, isFound := SumMetric(t, env, name)
	require.True(t, isFound, "node=%s has no metric=%s", env.Self.Name, name)
	return sum
}

// CountSamples returns the number of samples up to bound, in seconds, of the histogram called name, by the value of its
// only label. It omits the series without any. bound must be that of a bucket, or infinite.
func CountSamples(t testing.TB, env *environment.Environment, name string, bound float64) map[string]int {
	t.Helper()
	families, err := env.Metrics.(prometheus.Gatherer).Gather()
	require.NoError(t, err)
	counts := map[string]int{}
	for _, family := range families {
		if family.GetName() != name {
			continue
		}
		for _, series := range family.GetMetric() {
			count := series.GetHistogram().GetSampleCount()
			for _, bucket := range series.GetHistogram().GetBucket() {
				if bucket.GetUpperBound() == bound {
					count = bucket.GetCumulativeCount()
				}
			}
			if count > 0 {
				counts[series.GetLabel()[0].GetValue()] = int(count)
			}
		}
	}
	return counts
}
