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
