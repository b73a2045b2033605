package scenario

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	metricSubscribers = "freshpath_stream_subscribers"
	// targetFreshShare holds through slow machines and feeds.
	targetFreshShare = 0.9999
)

// listSlowdowns returns a slow machine, a stuttering one and a milder case. Seeds above 1 vary their strengths.
func (r *run) listSlowdowns() []localcluster.Action {
	slowdowns := []localcluster.Action{
		{Kind: localcluster.ActionSlow, Fraction: 1.0 / 3, Period: 30 * time.Millisecond},
		{Kind: localcluster.ActionSlow, Fraction: 1.0 / 3, Period: 100 * time.Millisecond},
		{Kind: localcluster.ActionSlow, Fraction: 0.7, Period: 250 * time.Millisecond},
	}
	for i := 0; i < len(slowdowns) && r.options.Seed > 1; i++ {
		slowdowns[i].Fraction *= 0.5 + 0.75*r.random.Float64()
		slowdowns[i].Period = time.Duration((0.7 + r.random.Float64()) * float64(slowdowns[i].Period)).Round(time.Millisecond)
	}
	return slowdowns
}

// injectSlowdown returns a label for the figures.
func (r *run) injectSlowdown(slowdown localcluster.Action, nodes string) string {
	slowdown.Nodes = nodes
	r.inject(slowdown)
	return fmt.Sprintf("%s runs %.0f%% of each %v", nodes, 100*slowdown.Fraction, slowdown.Period)
}

func (r *run) expectTargetFreshShare(label string, interval *workload.Interval) {
	r.expectAtLeast(label+": fresh, worst path", r.findLowestFreshShare(interval), targetFreshShare, formatShare)
}

func (r *run) countSubscribers(name string) float64 {
	return r.monitor.takeSnapshot(r.ctx, snapshotTimeout).sumMetric(metricSubscribers, name)
}

// runSlowGateway slows a gateway of each region in turn. Its caches must leave it, and return afterwards.
func runSlowGateway(r *run) {
	calm := r.measureCalm()
	r.reportValue("calm: read after an own write, p99", float64(calm.FindSeries(workload.SeriesOwnRead).P99),
		formatLatency)
	for regionIndex, slowdown := range r.listSlowdowns() {
		name := r.findBusiestNode(topology.RoleGateway, regions[regionIndex])
		r.reportValue(name+": subscribers before", r.countSubscribers(name), formatCount)
		label := r.injectSlowdown(slowdown, name)
		onset := r.measureFor(3 * time.Second)
		slow := r.measureFor(r.getDuration(10 * time.Second))
		r.expectAtMost(label+": subscribers", r.countSubscribers(name), 0, formatCount)
		r.heal()
		r.expectTargetFreshShare(label+", first 3 s", onset.Interval)
		r.expectTargetFreshShare(label, slow.Interval)
		local := slow.window.Summarize(regionIndex)
		r.expectRatio(label+": read p99", local.Reads.P99, calm.window.Summarize(regionIndex).Reads.P99, 2)
		r.reportValue(label+": read after an own write, p99", float64(local.FindSeries(workload.SeriesOwnRead).P99),
			formatLatency)
	}
}

// runSlowLeader slows the leader in each way, and then all members, which must not keep changing their leader.
func runSlowLeader(r *run) {
	r.measureCalm()
	for _, slowdown := range r.listSlowdowns() {
		slowName := r.findLeader().Name
		label := r.injectSlowdown(slowdown, slowName)
		changeCount, handOverDelay := 0, time.Duration(0)
		slow := r.measure(func() { changeCount, handOverDelay = r.watchLeader(slowName, r.getDuration(12*time.Second)) })
		r.heal()
		r.expectWithin(label+": until it has handed over", handOverDelay, 5*time.Second)
		r.expectAtMost(label+": changes of leader", float64(changeCount), 1, formatCount)
		r.expectTargetFreshShare(label, slow.Interval)
		r.expectAtMost(label+": refused writes", float64(slow.Writes.RefusedCount), 0, formatCount)
		r.sleep(3 * time.Second)
	}
	name := r.findLeader().Name
	label := r.injectSlowdown(r.listSlowdowns()[0], roleSource)
	changeCount, _ := r.watchLeader(name, r.getDuration(20*time.Second))
	r.heal()
	r.expectAtMost(label+": changes of leader", float64(changeCount), 0, formatCount)
}

// watchLeader counts the changes of leader within duration. firstDelay is duration if there is none.
func (r *run) watchLeader(name string, duration time.Duration) (changeCount int, firstDelay time.Duration) {
	firstDelay = duration
	for startedAt := time.Now(); time.Since(startedAt) < duration && r.ctx.Err() == nil; r.sleep(100 * time.Millisecond) {
		if status, err := node.FetchStatus(r.ctx, r.selectNodes(name)[0].HTTPAddress); err == nil && status.IsLeader() {
			continue
		}
		if leader := r.findLeader(); leader.Name != name {
			name, changeCount, firstDelay = leader.Name, changeCount+1, min(firstDelay, time.Since(startedAt))
		}
	}
	return changeCount, firstDelay
}

// runCachePause pauses a cache for longer than every timeout of a connection.
func runCachePause(r *run) {
	r.measureCalm()
	for regionIndex, duration := range []time.Duration{time.Second, 4 * time.Second, 7 * time.Second} {
		name := r.findBusiestNode(topology.RoleCache, regions[regionIndex])
		r.apply(localcluster.ActionPause, name)
		r.sleep(duration)
		resumed := r.measure(func() {
			r.apply(localcluster.ActionResume, name)
			r.sleep(calmDuration)
		})
		log, err := os.ReadFile(filepath.Join(r.getPath(clusterDirectoryName), "logs", name+".log"))
		r.require(err)
		label := fmt.Sprintf("%s resumed after %v", name, duration)
		r.expectAtMost(label+": ended subscriptions", float64(bytes.Count(log, []byte("no frame for"))), 0, formatCount)
		r.expectAtMost(label+": refused reads", float64(resumed.countRefusedReads()), 0, formatCount)
	}
}

// runUnreachableFloor pipelines a hit behind a floor from outside a partition, at its onset and later.
func runUnreachableFloor(r *run) {
	const hitKey, writtenKey = "stock:{floors}:hit", "order:{floors}:written"
	r.measureCalm()
	leaderRegion, regionIndex := r.findLeader().Region, r.findFollowerRegionIndex()
	connect := func(region string) *redis.Client {
		return redis.NewClient(
			&redis.Options{Addr: r.cluster.GetManifest().SelectNodes(topology.RoleCache, region)[0].RESPAddress})
	}
	writer, reader := connect(leaderRegion), connect(regions[regionIndex])
	defer func() { r.require(errors.Join(writer.Close(), reader.Close())) }()
	r.require(errors.Join(writer.Ping(r.ctx).Err(), reader.Do(r.ctx, "FGET", hitKey).Err()))
	r.isolate(regions[regionIndex], regions[regionIndex])
	floor, err := writer.Do(r.ctx, "FCOMMIT", "SET", writtenKey, "1").Int64()
	r.require(err)
	measureHit := func() time.Duration {
		startedAt, pipeline := time.Now(), reader.Pipeline()
		pipeline.Do(r.ctx, "FGET", writtenKey, "AFTER", floor)
		pipeline.Do(r.ctx, "FGET", hitKey)
		_, err := pipeline.Exec(r.ctx)
		r.require(err)
		return time.Since(startedAt)
	}
	r.expectWithin("hit behind the floor at the onset", measureHit(), 500*time.Millisecond)
	var latencies []time.Duration
	for range 50 {
		latencies = append(latencies, measureHit())
		r.sleep(100 * time.Millisecond)
	}
	r.expectWithin("hit behind the floor in the next 5 s, max", slices.Max(latencies), 10*time.Millisecond)
	r.heal()
	r.waitUntilCurrent(regions[regionIndex])
}

// bypassBytesPerWrite is about twice what all bypass streams of the default cluster send for a write of the mix.
const bypassBytesPerWrite = 3000

// runBypassLimit raises a feed in small steps, until the streams are well past max_bypass_bandwidth.
func runBypassLimit(r *run) {
	const stepCount = 20
	// The catalog's load has moved the streams to the replicas, and a new process starts on a member.
	r.restartAndWait([]string{roleCache})
	calm, rates := r.measureCalm(), r.options.computeRates()
	r.reportValue("calm: bypass bytes/s", calm.computeMetricRate(metricBypassBytes, topology.RoleSource), formatBytes)
	var peakBytes float64
	feeding := r.measure(func() {
		for step := range stepCount {
			rates.FeedRows = 8 * rates.Writes * float64(step+1) / stepCount
			r.require(r.driver.SetRates(rates))
			second := r.measureFor(r.getDuration(20*time.Second) / stepCount)
			peakBytes = max(peakBytes, second.computeMetricRate(metricBypassBytes, topology.RoleSource))
		}
	})
	r.expectAtLeast("peak bypass bytes/s", peakBytes, 0.5*float64(r.config.Escalation.MaxBypassBandwidth), formatBytes)
	r.expectTargetFreshShare("feed", feeding.Interval)
	r.expectWithin("read after an own write, p99", feeding.FindSeries(workload.SeriesOwnRead).P99, 20*time.Millisecond)
}

// runBulkLoad inserts the catalog of other stores as fast as the source admits it, and stops before its end.
func runBulkLoad(r *run) {
	calm := r.measureCalm()
	getPosition := func() int64 {
		status, err := node.FetchStatus(r.ctx, r.findLeader().HTTPAddress)
		r.require(err)
		return int64(status.AppliedIndex)
	}
	startPosition := getPosition()
	loading := r.measure(func() {
		ctx, cancel := context.WithTimeout(r.ctx, r.getDuration(time.Minute))
		defer cancel()
		output, err := exec.CommandContext(ctx, r.options.Executable, "load", "--dir", r.getPath(clusterDirectoryName),
			"--first-store", fmt.Sprint(storeCount), "--stores", "1000", "--keys", "100000000", "--no-check").CombinedOutput()
		if ctx.Err() == nil {
			r.fail(errors.Join(fmt.Errorf("the bulk load has ended early: %s", output), err))
		}
	})
	r.reportValue("bulk transactions/s", loading.ComputeRate(getPosition()-startPosition-loading.Writes.FreshCount),
		formatCount)
	r.expectTargetFreshShare("bulk load", loading.Interval)
	r.expectRatio("checkout p99", loading.FindSeries(workload.SeriesCheckout).P99,
		calm.FindSeries(workload.SeriesCheckout).P99, 2)
	r.reportValue("bulk load: slowest commit", float64(loading.Writes.MaxLatency), formatLatency)
}
