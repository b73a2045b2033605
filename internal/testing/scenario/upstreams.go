package scenario

import (
	"fmt"
	"time"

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

// slowdowns are a slow machine, a stuttering one and a milder case.
var slowdowns = []localcluster.Action{
	{Kind: localcluster.ActionSlow, Fraction: 1.0 / 3, Period: 30 * time.Millisecond},
	{Kind: localcluster.ActionSlow, Fraction: 1.0 / 3, Period: 100 * time.Millisecond},
	{Kind: localcluster.ActionSlow, Fraction: 0.7, Period: 250 * time.Millisecond},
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
	r.reportValue("calm: read after an own write, p99", float64(calm.FindSeries(workload.SeriesOwnRead).P99), formatLatency)
	for regionIndex, slowdown := range slowdowns {
		name := r.findBusiestNode(topology.RoleGateway, regions[regionIndex])
		r.reportValue(name+": subscribers before", r.countSubscribers(name), formatCount)
		label := r.injectSlowdown(slowdown, name)
		onset := r.measureFor(3 * time.Second)
		slow := r.measureFor(r.getDuration(10 * time.Second))
		r.reportValue(label+": subscribers", r.countSubscribers(name), formatCount)
		r.heal()
		r.expectTargetFreshShare(label+", first 3 s", onset.Interval)
		r.expectTargetFreshShare(label, slow.Interval)
		local := slow.window.Summarize(regionIndex)
		r.expectRatio(label+": read p99", local.Reads.P99, calm.window.Summarize(regionIndex).Reads.P99, 2)
		r.reportValue(label+": read after an own write, p99", float64(local.FindSeries(workload.SeriesOwnRead).P99), formatLatency)
	}
}

// runSlowLeader slows the leader in each way, and then all members, which must not keep changing their leader.
func runSlowLeader(r *run) {
	r.measureCalm()
	for _, slowdown := range slowdowns {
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
	label := r.injectSlowdown(slowdowns[0], roleSource)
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
