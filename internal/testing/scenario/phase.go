package scenario

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	// warmUpDuration fills the caches before anything is measured.
	warmUpDuration = 6 * time.Second
	calmDuration   = 5 * time.Second
	minFreshShare  = 0.999
)

// The paths of the default configuration that targets name.
const (
	pathOrders          = "order_status"
	pathPrices          = "prices"
	pathStock           = "stock_levels"
	pathRecommendations = "recommendations"
)

// listRoles returns the roles that the cluster has, from the source downward.
func (r *run) listRoles() []topology.Role {
	roles := []topology.Role{topology.RoleSource, topology.RoleGateway, topology.RoleReplica, topology.RoleView, topology.RoleCache}
	return slices.DeleteFunc(roles, func(role topology.Role) bool { return len(r.selectNodes(string(role))) == 0 })
}

// phase has what the clients and the nodes measured in one part of a script.
type phase struct {
	*workload.Interval
	window        *workload.Window
	before, after snapshot
}

// measure returns the phase in which steps run.
func (r *run) measure(steps func()) *phase {
	p := &phase{before: r.takePhaseSnapshot(), window: r.driver.OpenWindow()}
	steps()
	p.window.Close()
	p.after, p.Interval = r.takePhaseSnapshot(), p.window.Summarize()
	return p
}

func (r *run) takePhaseSnapshot() snapshot {
	taken := r.monitor.takeSnapshot(r.ctx, snapshotTimeout)
	if nodes := r.cluster.GetManifest().Nodes; len(nodes) <= maxScrapedCount {
		taken.segmentCounts = map[topology.Role]map[string]uint32{}
		for _, role := range r.listRoles() {
			taken.segmentCounts[role] = map[string]uint32{}
		}
		for _, n := range nodes {
			if r.cluster.IsRunning(n.Name) {
				maps.Copy(taken.segmentCounts[n.Role], countSegments(n.PID))
			}
		}
	}
	return taken
}

func (r *run) measureFor(duration time.Duration) *phase {
	return r.measure(func() { r.sleep(duration) })
}

// warmUp raises the load in steps while the caches fill, and then holds it.
func (r *run) warmUp() {
	const stepCount = 10
	r.selectRatesNearCapacity()
	rates := r.options.computeRates()
	for step := 1.0; step <= stepCount; step++ {
		r.require(r.driver.SetRates(workload.Rates{Reads: rates.Reads * step / stepCount, Writes: rates.Writes * step / stepCount}))
		r.sleep(warmUpDuration / 2 / stepCount)
	}
	r.sleep(warmUpDuration / 2)
}

// measureCalm starts a script. Its phase is the baseline of the targets that are ratios.
func (r *run) measureCalm() *phase {
	r.warmUp()
	calm := r.measureFor(calmDuration)
	r.reportValue("calm: fresh requests", calm.Reads.ComputeShare(calm.Reads.FreshCount), formatShare)
	r.reportValue("calm: read p99", float64(calm.Reads.P99), formatLatency)
	return calm
}

// getDuration returns the length of a script's main phase.
func (r *run) getDuration(defaultDuration time.Duration) time.Duration {
	return cmp.Or(r.options.Duration, defaultDuration)
}

// computeGrowth returns the growth of a counter on the nodes that have selector as their name or role.
func (p *phase) computeGrowth(name, selector string) float64 {
	return p.after.sumMetric(name, selector) - p.before.sumMetric(name, selector)
}

func (p *phase) computeMetricRate(name string, role topology.Role) float64 {
	return p.after.computeRate(p.before, name, role)
}

// computeSegmentRate counts the sockets that are open at the end of the phase.
func (p *phase) computeSegmentRate(role topology.Role) float64 {
	var segmentCount int64
	for socket, count := range p.after.segmentCounts[role] {
		segmentCount += int64(count - p.before.segmentCounts[role][socket])
	}
	return float64(segmentCount) / p.after.time.Sub(p.before.time).Seconds()
}

func (p *phase) countRefusedReads() int64 {
	return p.Reads.RefusedCount + p.FindSeries(workload.SeriesOwnRead).RefusedCount
}

func computeFreshShare(series *workload.Series) float64 {
	return series.ComputeShare(series.FreshCount)
}

// findLowestFreshShare returns the fresh share of the worst path. A path without requests is skipped.
func (r *run) findLowestFreshShare(interval *workload.Interval) float64 {
	lowest := min(1, float64(interval.Reads.CountRequests()))
	for _, path := range r.config.Paths {
		if series := interval.FindSeries(path.Name); series.CountRequests() > 0 {
			lowest = min(lowest, computeFreshShare(series))
		}
	}
	return lowest
}

// expectFresh adds a target for each of paths, and reports the other paths without one.
func (r *run) expectFresh(label string, interval *workload.Interval, paths ...string) {
	for _, path := range r.config.Paths {
		name, share := fmt.Sprintf("%s: %s fresh", label, path.Name), computeFreshShare(interval.FindSeries(path.Name))
		if slices.Contains(paths, path.Name) {
			r.expectAtLeast(name, share, minFreshShare, formatShare)
		} else {
			r.reportValue(name, share, formatShare)
		}
	}
}

func (r *run) expectAllFresh(label string, interval *workload.Interval) {
	r.expectAtLeast(label+": fresh, worst path", r.findLowestFreshShare(interval), minFreshShare, formatShare)
}

// expectRatio adds a target for a latency relative to that of the calm phase.
func (r *run) expectRatio(name string, latency, calmLatency time.Duration, maximum float64) {
	r.expectAtMost(fmt.Sprintf("%s / calm (%s / %s)", name, workload.FormatDuration(latency), workload.FormatDuration(calmLatency)),
		float64(latency)/float64(calmLatency), maximum, formatNumber)
}
