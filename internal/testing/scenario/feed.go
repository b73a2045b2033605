package scenario

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// overloadFactor times the peak's feed rate is past the capacity of one machine.
const overloadFactor = 10

// runFeed offers rateFactor times the peak's feed. It compares the memory and the disk of each role in
// the last third with those in the second, because the first fills the bounded buffers.
func runFeed(r *run, calm *phase, rateFactor float64, defaultDuration time.Duration) {
	rates, duration := r.options.computeRates(), r.getDuration(defaultDuration)
	rates.FeedRows = rateFactor * peakFeedRate * r.options.Scale
	var thirds [3]footprint
	feeding := r.measure(func() {
		r.setRates(rates)
		for i := range thirds {
			if i == 1 {
				r.startProfiles(duration / 3)
			}
			thirds[i] = r.measureFootprint(duration / 3)
		}
	})
	r.setRates(r.options.computeRates())
	feed := feeding.FindSeries(workload.SeriesFeed)
	if rateFactor > 1 {
		r.reportValue("feed rows/s committed", feeding.ComputeRate(feed.KeyCount), formatCount)
		r.reportValue("feed transactions held back or refused", feed.ComputeShare(feed.RefusedCount), formatShare)
	} else {
		r.expectAtLeast("feed rows/s committed", feeding.ComputeRate(feed.KeyCount), 0.98*rates.FeedRows, formatCount)
	}
	r.expectFresh("feed", feeding.Interval, pathOrders, pathPrices)
	r.reportValue("feed: read p99", float64(feeding.Reads.P99), formatLatency)
	r.expectRatio("checkout p99", feeding.FindSeries(workload.SeriesCheckout).P99, calm.FindSeries(workload.SeriesCheckout).P99, 2)
	for _, role := range r.listRoles() {
		reportGrowth := func(resource string, getBytes func(footprint) float64) {
			r.reportValue(fmt.Sprintf("%s: %s in the first third", role, resource), getBytes(thirds[0]), formatBytes)
			r.reportValue(fmt.Sprintf("%s: %s in the second third", role, resource), getBytes(thirds[1]), formatBytes)
			// Steady growth from the start of the feed would give a ratio of up to 1.5.
			r.expectAtMost(fmt.Sprintf("%s: %s in the last third", role, resource), getBytes(thirds[2]), 1.2*getBytes(thirds[1])+(16<<20), formatBytes)
		}
		reportGrowth("memory", func(f footprint) float64 { return f.memoryBytes[string(role)] })
		reportGrowth("disk", func(f footprint) float64 { return f.diskBytes[string(role)] })
	}
	r.sleep(3 * time.Second)
}

// runFeedWithSlowSubscribers lets two subscribers run for only 2% of each second, which keeps their
// connections open, and pauses a third for the whole feed.
func runFeedWithSlowSubscribers(r *run) {
	const slowNodes, pausedCache, runDuration = "replica-r3-1,view-r2-0", "cache-r1-1", 20 * time.Millisecond
	calm := r.measureCalm()
	r.apply(localcluster.ActionPause, slowNodes, pausedCache)
	ctx, cancel := context.WithCancel(r.ctx)
	var throttle sync.WaitGroup
	throttle.Go(func() {
		for watch.Sleep(ctx, time.Second-runDuration) {
			_, resumeErr := r.cluster.InjectFault(r.ctx, localcluster.Action{Kind: localcluster.ActionResume, Nodes: slowNodes})
			r.sleep(runDuration)
			_, pauseErr := r.cluster.InjectFault(r.ctx, localcluster.Action{Kind: localcluster.ActionPause, Nodes: slowNodes})
			r.require(errors.Join(resumeErr, pauseErr))
		}
	})
	runFeed(r, calm, 1, 90*time.Second)
	cancel()
	throttle.Wait()
	r.apply(localcluster.ActionResume, slowNodes, pausedCache)
	r.reportValue("end of the feed until the subscribers have caught up", float64(r.waitUntilCurrent(regions...)), formatLatency)
}

// footprint has the largest use by one node, for each role.
type footprint struct{ memoryBytes, diskBytes map[string]float64 }

func (r *run) measureFootprint(duration time.Duration) footprint {
	largest := footprint{map[string]float64{}, map[string]float64{}}
	for end := time.Now().Add(duration); time.Now().Before(end) && r.ctx.Err() == nil; {
		r.sleep(min(2*time.Second, time.Until(end)))
		for _, metrics := range r.monitor.takeSnapshot(r.ctx, snapshotTimeout).nodes {
			role := string(metrics.node.Role)
			largest.memoryBytes[role] = max(largest.memoryBytes[role], metrics.values[metricMemory])
			var diskBytes float64
			for _, file := range listFiles(metrics.node.DataDirectory) {
				diskBytes += float64(file.Size())
			}
			largest.diskBytes[role] = max(largest.diskBytes[role], diskBytes)
		}
	}
	return largest
}
