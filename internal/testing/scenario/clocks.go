package scenario

import (
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	// maxDriftPPM is the drift that the default configuration must tolerate, and maxSlewPPM is 10%.
	maxDriftPPM = 1000
	maxSlewPPM  = 100_000
	// longOutageDuration exceeds the budget of stock, which is then degraded.
	longOutageDuration = 40 * time.Second
)

// skewClocks gives neighbouring layers, and the source's members, opposite errors.
func (r *run) skewClocks(offset time.Duration, driftPPM, slewPPM float64) {
	r.inject(localcluster.Action{
		Kind: localcluster.ActionClock, Nodes: "source-r1-0,source-r3-0,view,cache-r1-0,cache-r2-0,cache-r3-0",
		Offset: offset, DriftPPM: driftPPM, SlewPPM: slewPPM,
	})
	r.inject(localcluster.Action{
		Kind: localcluster.ActionClock, Nodes: "source-r2-0,replica,cache-r1-1,cache-r2-1,cache-r3-1",
		Offset: -offset, DriftPPM: -driftPPM, SlewPPM: -slewPPM,
	})
}

func runClockSteps(r *run) {
	calm := r.measureCalm()
	skewed := r.measure(func() {
		for _, offset := range []time.Duration{300 * time.Millisecond, time.Hour} {
			for _, sign := range []float64{1, -1} {
				r.skewClocks(time.Duration(sign)*offset, sign*maxDriftPPM, sign*maxSlewPPM)
				r.sleep(r.getDuration(20*time.Second) / 4)
			}
		}
		r.heal()
		r.sleep(2 * time.Second)
	})
	computeRefusedShare := func(reads workload.Series) float64 { return reads.ComputeShare(reads.RefusedCount) }
	r.expectAllFresh("skewed", skewed.Interval)
	r.expectAtMost("skewed: refused reads, against calm", computeRefusedShare(skewed.Reads), computeRefusedShare(calm.Reads), formatShare)
	r.reportValue("calm: oldest label", float64(calm.Reads.MaxAge), formatLatency)
	r.reportValue("skewed: oldest label", float64(skewed.Reads.MaxAge), formatLatency)
}

// runClockOutage compares the labels at the end of an outage with its length.
func runClockOutage(r *run) {
	r.measureCalm()
	r.skewClocks(time.Hour, maxDriftPPM, maxSlewPPM)
	r.sleep(2 * time.Second)
	// The outage is timed from the end of the kill and the labels before its end, which can only add to the excess.
	r.apply(localcluster.ActionKill, roleSource)
	killedAt := time.Now()
	r.sleep(r.getDuration(longOutageDuration))
	window := r.driver.OpenWindow()
	r.sleep(time.Second)
	length := time.Since(killedAt)
	window.Close()
	stock := window.Summarize().FindSeries(pathStock)
	r.reportValue("length of the outage", float64(length), formatLatency)
	r.expectAtLeast("stock degraded in its last second", stock.ComputeShare(stock.DegradedCount), minFreshShare, formatShare)
	r.expectWithin("oldest label minus the length", stock.MaxAge-length, length/50+500*time.Millisecond)
	r.endOutage()
	r.sleep(2 * time.Second)
}

// runClockPartition keeps writes flowing in two regions, so that the degraded answers of the third
// have a true age against which the checker verifies their labels.
func runClockPartition(r *run) {
	r.measureCalm()
	r.skewClocks(time.Hour, maxDriftPPM, maxSlewPPM)
	regionIndex := r.findFollowerRegionIndex()
	r.isolate(regions[regionIndex], regions[regionIndex])
	r.sleep(r.getDuration(longOutageDuration))
	stock := r.measureFor(time.Second).window.Summarize(regionIndex).FindSeries(pathStock)
	r.expectAtLeast("cut-off region: degraded reads of stock in the last second", float64(stock.DegradedCount), 1, formatCount)
	r.reportValue("cut-off region: oldest label", float64(stock.MaxAge), formatLatency)
	r.heal()
	r.waitUntilCurrent(regions[regionIndex])
}

// runSlowFills makes one replica of each region slow, and then the other, so that fills arrive behind
// and ahead of the stream while the hot keys are written, deleted and evicted. The checker finds any
// old value that a fill reinstalls.
func runSlowFills(r *run) {
	r.measureCalm()
	racing := r.measure(func() {
		for _, slow := range []string{"replica-r1-0,replica-r2-0,replica-r3-0", "replica-r1-1,replica-r2-1,replica-r3-1", "replica,view"} {
			r.inject(localcluster.Action{Kind: localcluster.ActionDelay, Nodes: slow, To: roleCache, Duration: 20 * time.Millisecond, Jitter: 200 * time.Millisecond})
			r.sleep(r.getDuration(24*time.Second) / 6)
			r.inject(localcluster.Action{Kind: localcluster.ActionLag, Nodes: slow, Duration: 300 * time.Millisecond})
			r.sleep(r.getDuration(24*time.Second) / 6)
			r.heal()
		}
	})
	r.expectAtLeast("fills", racing.computeGrowth(metricFetchedKeys, roleCache), 1, formatCount)
	r.expectAtLeast("evictions", racing.computeGrowth(metricEvictions, roleCache), 1, formatCount)
	r.reportValue("fills that were not stored", racing.computeGrowth(metricUncoveredFills, roleCache), formatCount)
	r.expectFresh("slow fills", racing.Interval)
}
