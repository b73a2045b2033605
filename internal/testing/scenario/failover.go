package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	failoverCount = 20
	// failoverDuration exceeds the tightest budget, so a slow failover shows as refusals.
	failoverDuration = 3500 * time.Millisecond
	// failoverPeriod is the time of one round, for converting --duration to rounds.
	failoverPeriod    = 6 * time.Second
	partitionDuration = 15 * time.Second
)

// runFailovers stops the leader with begin, and brings it back with end.
func runFailovers(r *run, begin, end localcluster.ActionKind) {
	r.measureCalm()
	roundCount := max(1, int(r.getDuration(failoverCount*failoverPeriod)/failoverPeriod))
	var commitGaps []time.Duration
	var cleanCount, refusedCount int64
	for range roundCount {
		round := r.measure(func() {
			leader := r.apply(begin, "leader")
			r.sleep(failoverDuration)
			r.apply(end, leader...)
			r.waitUntilCurrent(leader...)
			r.sleep(time.Second)
		})
		commitGaps = append(commitGaps, round.FindSeries(workload.SeriesWrite).MaxCommitGap)
		roundRefusedCount := round.countRefusedReads()
		refusedCount += roundRefusedCount
		if roundRefusedCount == 0 {
			cleanCount++
		}
		r.printEvent("no commits for %s, %d reads refused", workload.FormatDuration(commitGaps[len(commitGaps)-1]), roundRefusedCount)
	}
	slices.Sort(commitGaps)
	r.expectWithin("time without commits in the worst region, median", commitGaps[len(commitGaps)/2], time.Second)
	r.reportValue("time without commits in the worst region, max", float64(slices.Max(commitGaps)), formatLatency)
	r.expectAtLeast(fmt.Sprintf("rounds of %d without a refused read", roundCount), float64(cleanCount), float64(roundCount-roundCount/failoverCount), formatCount)
	r.reportValue("refused reads", float64(refusedCount), formatCount)
}

// runRegionDown leaves three of five members, so that the restarted one is needed for every commit.
func runRegionDown(r *run) {
	r.measureCalm()
	down := r.measure(func() {
		r.apply(localcluster.ActionKill, "r1")
		r.sleep(2 * calmDuration)
	})
	r.expectAllFresh("r1 down, r2 and r3", down.window.Summarize(1, 2))
	r.reportValue("r1 down: its clients fresh from other regions, worst path", r.findLowestFreshShare(down.window.Summarize(0)), formatShare)
	restart := r.measure(func() {
		r.apply(localcluster.ActionRestart, "source-r2-0")
		r.reportValue("restart until the member has rejoined", float64(r.waitUntilCurrent("source-r2-0")), formatLatency)
		r.sleep(calmDuration)
	})
	r.reportValue("restart: time without commits", float64(restart.FindSeries(workload.SeriesWrite).MaxCommitGap), formatLatency)
	rejoined := r.measureFor(calmDuration).window.Summarize(1, 2)
	r.expectAllFresh("after the restart, r2 and r3", rejoined)
	r.expectAtLeast("after the restart: commits/s of r2 and r3", rejoined.ComputeRate(rejoined.Writes.FreshCount), 0.5*r.options.computeRates().Writes, formatCount)
	r.apply(localcluster.ActionRestart, "r1")
	r.reportValue("restart of r1 until it has caught up", float64(r.waitUntilCurrent("r1")), formatLatency)
}

func runLeaderPartition(r *run) {
	r.measureCalm()
	cut := r.measure(func() {
		r.isolate("leader")
		r.sleep(r.getDuration(partitionDuration))
		r.heal()
		r.sleep(calmDuration)
	})
	r.expectAllFresh("leader cut off and back", cut.Interval)
	r.reportValue("time without commits", float64(cut.FindSeries(workload.SeriesWrite).MaxCommitGap), formatLatency)
}

// runRegionPartition cuts off the leader's region together with its clients.
func runRegionPartition(r *run) {
	r.measureCalm()
	regionIndex := slices.Index(regions, r.findLeader().Region)
	cut := r.measure(func() {
		r.isolate(regions[regionIndex], regions[regionIndex])
		r.sleep(r.getDuration(partitionDuration))
	})
	r.expectAllFresh("other regions", cut.window.Summarize((regionIndex+1)%len(regions), (regionIndex+2)%len(regions)))
	r.expectFresh("cut-off region", cut.window.Summarize(regionIndex))
	r.reportValue("cut-off region: "+pathOrders+" p99", float64(cut.window.Summarize(regionIndex).FindSeries(pathOrders).P99), formatLatency)
	r.expectRefusalLatency("cut-off region", cut.window.Summarize(regionIndex))
	r.heal()
	r.reportValue("end of the partition until the region's first watermark", float64(r.waitForWatermark(regions[regionIndex])), formatLatency)
	r.expectRecovery(regionIndex)
	r.expectAllFresh("5-7 s later", r.measureFor(2*time.Second).Interval)
	r.waitUntilCurrent(regions[regionIndex])
}
