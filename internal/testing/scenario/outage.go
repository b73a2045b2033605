package scenario

import (
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	outageDuration = 20 * time.Second
	roleSource     = string(topology.RoleSource)
	roleCache      = string(topology.RoleCache)
)

// endOutage restarts the source and returns once one of its members has a new watermark.
func (r *run) endOutage() {
	r.apply(localcluster.ActionRestart, roleSource)
	r.reportValue("restart of the source until its first watermark", float64(r.waitForWatermark(roleSource)), formatLatency)
}

// waitForWatermark returns how long it took until the first of the selected nodes had a new watermark.
func (r *run) waitForWatermark(selector string) time.Duration {
	nodes := r.selectNodes(selector)
	defer r.printEvent("first new watermark")
	return r.waitUntil("a node of "+selector+" has a new watermark", func() bool { return slices.ContainsFunc(nodes, r.isCurrent) })
}

// expectRecovery measures the clients of regionIndexes for the 5 s after a first watermark.
func (r *run) expectRecovery(regionIndexes ...int) {
	r.sleep(time.Second)
	r.expectAllFresh("1-2 s after the watermark", r.observe(func() { r.sleep(time.Second) }).Summarize(regionIndexes...))
	later := r.observe(func() { r.sleep(3 * time.Second) }).Summarize(regionIndexes...)
	r.expectAllFresh("2-5 s after the watermark", later)
	r.expectOfferedWrites(later, len(regionIndexes))
}

func (r *run) expectOfferedWrites(interval *workload.Interval, regionCount int) {
	offeredRate := r.options.computeRates().Writes * float64(regionCount) / float64(len(regions))
	r.expectAtLeast("2-5 s after the watermark: writes/s acknowledged", interval.ComputeRate(interval.Writes.FreshCount+interval.Writes.ConflictCount),
		computeMinRate(offeredRate, interval), formatCount)
	r.reportValue("2-5 s after the watermark: write p99", float64(interval.Writes.P99), formatLatency)
}

// runOutage multiplies the reads by readFactor at the first new watermark.
func runOutage(r *run, readFactor float64) {
	calm := r.measureCalm()
	r.apply(localcluster.ActionKill, roleSource)
	var expired *phase
	outage := r.measure(func() {
		// Until the tightest budget has ended, every path is read and evicts as in calm.
		servedDuration := r.config.Paths[0].Limits.Budget
		r.sleep(servedDuration)
		expired = r.measureFor(r.getDuration(outageDuration) - servedDuration)
	})
	residentCount := outage.after.sumMetric(metricEntries, roleCache)
	r.expectAtLeast("resident entries, all caches", residentCount, peakResidentCount*r.options.Scale, formatCount)
	r.expectFresh("outage", outage.Interval)
	r.endOutage()
	rates := r.options.computeRates()
	if readFactor != 1 {
		rates.Reads *= readFactor
		r.setRates(rates)
	}
	r.startProfiles(calmDuration)
	var secondSecond, nextSeconds *phase
	var recovered *workload.Window
	recovery := r.measure(func() {
		r.sleep(time.Second)
		recovered = r.driver.OpenWindow()
		secondSecond = r.measureFor(time.Second)
		nextSeconds = r.measureFor(3 * time.Second)
	})
	r.expectAllFresh("1-2 s after the watermark", secondSecond.Interval)
	r.expectOfferedWrites(nextSeconds.Interval, len(regions))
	r.sleep(calmDuration)
	recovered.Close()
	r.expectAllFresh("1-10 s after the watermark", recovered.Summarize())
	r.reportValue("1-10 s after the watermark: read p99", float64(recovered.Summarize().Reads.P99), formatLatency)
	refetchedCount, evictedCount := recovery.computeGrowth(metricRefilledEntries, roleCache), expired.computeGrowth(metricEvictions, roleCache)
	r.reportValue("resident entries fetched again: 5 s of calm", calm.computeGrowth(metricRefilledEntries, roleCache), formatCount)
	r.reportValue("resident entries fetched again: 0-5 s after the watermark", refetchedCount, formatCount)
	r.reportValue("entries evicted in the outage", evictedCount, formatCount)
	r.expectAtMost("refills, the last two / resident entries", (refetchedCount+evictedCount)/residentCount, 0.01, formatShare)
	// Caches that hold a quarter of the data always fill. Reads that move to another cache add to these fills too.
	calmFillShare := calm.computeGrowth(metricFetchedKeys, roleCache) / calm.countCacheLookups()
	fillCount := recovery.computeGrowth(metricFetchedKeys, roleCache)
	r.reportValue("fills per key read: calm", calmFillShare, formatShare)
	r.reportValue("fills per key read: 0-5 s after the watermark", fillCount/recovery.countCacheLookups(), formatShare)
	r.expectAtMost("fills above the calm share / resident entries", max(0, fillCount-calmFillShare*recovery.countCacheLookups())/residentCount, 0.01, formatShare)
	r.reportValue("escalations, 0-5 s after the watermark", float64(recovery.EscalationCount), formatCount)
}

func (p *phase) countCacheLookups() float64 {
	return p.computeGrowth(metricHits, roleCache) + p.computeGrowth(metricMisses, roleCache)
}

// runEmptyCache empties every cache of one region just after an outage.
func runEmptyCache(r *run) {
	r.measureCalm()
	r.apply(localcluster.ActionKill, roleSource)
	r.sleep(r.getDuration(outageDuration))
	r.endOutage()
	r.sleep(2 * time.Second)
	r.startProfiles(calmDuration)
	filling := r.measure(func() {
		r.inject(localcluster.Action{Kind: localcluster.ActionRestart, Nodes: "cache-r1-0,cache-r1-1", Wipe: true})
		r.sleep(4 * time.Second)
	})
	filled := r.measureFor(time.Second)
	r.reportValue("0-4 s after the restart: r1 fresh, worst path", r.findLowestFreshShare(filling.window.Summarize(0)), formatShare)
	r.expectAllFresh("4-5 s after the restart, r1", filled.window.Summarize(0))
	r.reportValue("4-5 s after the restart: r1 read p99", float64(filled.window.Summarize(0).Reads.P99), formatLatency)
	r.expectAtLeast("4-5 s after the restart: keys that the new caches looked up", filled.computeGrowth(metricHits, "cache-r1-0")+filled.computeGrowth(metricHits, "cache-r1-1"), 1, formatCount)
	r.reportValue("0-4 s after the restart: escalations", float64(filling.EscalationCount), formatCount)
}

// runRestartInOutage restarts a cache and a replica, and then kills their peers, so that only the
// restarted nodes can serve the region.
func runRestartInOutage(r *run) {
	r.measureCalm()
	r.apply(localcluster.ActionKill, roleSource)
	r.sleep(3 * time.Second)
	r.apply(localcluster.ActionRestart, "cache-r1-0", "replica-r1-0")
	r.sleep(5 * time.Second)
	r.apply(localcluster.ActionKill, "cache-r1-1", "replica-r1-1")
	r.sleep(2 * time.Second)
	alone := r.measureFor(r.getDuration(outageDuration) / 2)
	r.expectFresh("only restarted nodes in r1", alone.window.Summarize(0), pathStock, pathRecommendations)
	r.expectWithin("only restarted nodes in r1: stock p99, below a round trip to another region", alone.window.Summarize(0).FindSeries(pathStock).P99, slices.Min(roundTrips))
	r.expectAtLeast("hits of the restarted cache", alone.computeGrowth(metricHits, "cache-r1-0"), 1, formatCount)
	r.apply(localcluster.ActionRestart, "cache-r1-1", "replica-r1-1")
	r.endOutage()
	r.sleep(calmDuration)
	r.expectAllFresh("5-7 s after the watermark", r.measureFor(2*time.Second).Interval)
}
