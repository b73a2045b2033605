package scenario

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const maxCalmLatency = 10 * time.Millisecond

func runCalm(r *run) {
	r.warmUp()
	duration := r.getDuration(15 * time.Second)
	r.startProfiles(duration)
	calm, offered := r.measureFor(duration), r.options.computeRates()
	// Arrivals are random, and conflicts commit nothing.
	const minAchievedShare = 0.98
	r.expectAtLeast("keys/s", calm.ComputeRate(calm.Reads.KeyCount), minAchievedShare*keysPerRequest*offered.Reads, formatCount)
	r.expectAtLeast("writes/s, conflicts included", calm.ComputeRate(calm.Writes.FreshCount+calm.Writes.ConflictCount), minAchievedShare*offered.Writes, formatCount)
	r.expectAllFresh("calm", calm.Interval)
	r.reportValue("read p50", float64(calm.Reads.P50), formatLatency)
	r.expectWithin("read p99", calm.Reads.P99, maxCalmLatency)
	r.reportValue("read p99.9", float64(calm.Reads.P999), formatLatency)
	r.reportValue("read after own write p99", float64(calm.FindSeries(workload.SeriesOwnRead).P99), formatLatency)
	r.reportValue("write p50", float64(calm.Writes.P50), formatLatency)
	r.reportValue("write p99", float64(calm.Writes.P99), formatLatency)
	hitRate := calm.computeMetricRate(metricHits, topology.RoleCache)
	r.reportValue("cache hits", hitRate/(hitRate+calm.computeMetricRate(metricMisses, topology.RoleCache)), formatShare)
	r.reportValue("resident entries, all caches", calm.after.sumMetric(metricEntries, string(topology.RoleCache)), formatCount)
	r.reportValue("escalations/s", calm.ComputeRate(int64(calm.EscalationCount)), formatCount)
	var coreCount float64
	for _, role := range r.listRoles() {
		coreCount += calm.computeMetricRate(metricCPU, role)
		r.reportValue("cores: "+string(role), calm.computeMetricRate(metricCPU, role), formatNumber)
	}
	r.reportValue("cores: all roles", coreCount, formatNumber)
	r.reportValue("cores: generator and clients", float64(calm.after.ownCPU-calm.before.ownCPU)/float64(calm.after.time.Sub(calm.before.time)), formatNumber)
	r.reportValue("fresh requests/s per core of all roles", calm.ComputeRate(calm.Reads.FreshCount)/coreCount, formatCount)
	r.reportValue("keys/s per core of all roles", calm.ComputeRate(calm.Reads.KeyCount)/coreCount, formatCount)
}
