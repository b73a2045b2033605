package scenario

import (
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	shortLag, longLag = 8 * time.Second, time.Minute
	// lagHoldDuration is how long a lag is measured once the replicas are that far behind.
	lagHoldDuration     = 10 * time.Second
	lagRecoveryDuration = 10 * time.Second
	// The delays of the links to the source are each way. Only the shorter leaves an escalation within its timeout.
	shortLinkDelay, longLinkDelay = 150 * time.Millisecond, 3 * time.Second
)

// measureLag measures from the start of a lag until the replicas have been that far behind for a while.
func (r *run) measureLag(lag, previousLag time.Duration) *phase {
	return r.measure(func() {
		r.inject(localcluster.Action{Kind: localcluster.ActionLag, Nodes: string(topology.RoleReplica), Duration: lag})
		r.sleep(lag - previousLag)
		if previousLag == 0 {
			r.startProfiles(lagHoldDuration)
		}
		r.sleep(lagHoldDuration)
	})
}

// listLags returns the two lags, or the one of --duration.
func (r *run) listLags() []time.Duration {
	if r.options.Duration != 0 {
		return []time.Duration{r.options.Duration}
	}
	return []time.Duration{shortLag, longLag}
}

func runLag(r *run) {
	calm := r.measureCalm()
	r.reportValue("calm: source cores", calm.computeMetricRate(metricCPU, topology.RoleSource), formatNumber)
	var previousLag time.Duration
	for _, lag := range r.listLags() {
		label, lagging := fmt.Sprintf("lag %.0fs", lag.Seconds()), r.measureLag(lag, previousLag)
		previousLag = lag
		r.expectFresh(label, lagging.Interval, pathOrders, pathPrices)
		for _, path := range []string{pathOrders, pathPrices} {
			r.expectWithin(label+": "+path+" p99", lagging.FindSeries(path).P99, 250*time.Millisecond)
		}
		r.expectRatio(label+": write p50", lagging.Writes.P50, calm.Writes.P50, 1.5)
		r.expectRatio(label+": write p99", lagging.Writes.P99, calm.Writes.P99, 1.5)
		r.expectCostOfCalm(label, lagging, calm)
		r.reportSourceLoad(label, lagging)
	}
	r.expectFresh("catch-up", r.measureRecovery(), pathOrders, pathPrices)
}

// expectCostOfCalm requires that a lag of the replicas changes neither the answers nor the work of any role.
func (r *run) expectCostOfCalm(label string, lagging, calm *phase) {
	const maxCostRatio = 1.15
	r.expectAllFresh(label, lagging.Interval)
	r.expectRatio(label+": read p99", lagging.Reads.P99, calm.Reads.P99, 1.5)
	for _, role := range r.listRoles() {
		calmCores, calmSegments := calm.computeMetricRate(metricCPU, role), calm.computeSegmentRate(role)
		r.expectAtMost(fmt.Sprintf("%s: %s CPU / calm (%.2f cores)", label, role, calmCores), lagging.computeMetricRate(metricCPU, role)/calmCores, maxCostRatio, formatNumber)
		r.expectAtMost(fmt.Sprintf("%s: %s TCP segments / calm (%.0f/s)", label, role, calmSegments), lagging.computeSegmentRate(role)/calmSegments, maxCostRatio, formatNumber)
	}
}

// lagBuilders has no target for the paths of aggregates, whose freshness only a builder can prove.
func (r *run) lagBuilders(calm *phase) {
	const label = "builders 8 s behind"
	lagging := r.measure(func() {
		r.inject(localcluster.Action{Kind: localcluster.ActionLag, Nodes: string(topology.RoleView), Duration: shortLag})
		r.sleep(shortLag + lagHoldDuration)
	})
	r.expectFresh(label, lagging.Interval, pathOrders, pathPrices, pathStock, pathRecommendations)
	r.expectRatio(label+": read p99", lagging.Reads.P99, calm.Reads.P99, 1.5)
	r.reportSourceLoad(label, lagging)
	r.expectFresh("catch-up of the builders", r.measureRecovery(), pathOrders, pathPrices, pathStock, pathRecommendations)
}

func (r *run) measureRecovery() *workload.Interval {
	return r.measure(func() {
		r.heal()
		r.sleep(lagRecoveryDuration)
	}).Interval
}

func (r *run) reportSourceLoad(label string, p *phase) {
	r.reportValue(label+": source cores", p.computeMetricRate(metricCPU, topology.RoleSource), formatNumber)
	r.reportValue(label+": bypass per second", p.computeMetricRate(metricBypassBytes, topology.RoleSource), formatBytes)
	r.reportValue(label+": escalations/s", p.ComputeRate(int64(p.EscalationCount)), formatCount)
}

// runLagWithoutBypass expects quick refusals, and fresh reads of the paths whose budgets hold. The checker verifies the cap.
func runLagWithoutBypass(r *run) {
	r.measureCalm()
	var previousLag time.Duration
	for _, lag := range r.listLags() {
		label, lagging := fmt.Sprintf("lag %.0fs", lag.Seconds()), r.measureLag(lag, previousLag)
		previousLag = lag
		if lag <= shortLag {
			r.expectLoosePathsFresh(label, lagging.Interval)
		} else {
			r.expectFresh(label, lagging.Interval)
		}
		r.expectQuickRefusals(label, lagging)
		r.reportSourceLoad(label, lagging)
	}
	r.expectFresh("catch-up", r.measureRecovery())
}

// expectLoosePathsFresh is for an interval from whose start every stream lags. It reports all reads of each path too.
func (r *run) expectLoosePathsFresh(label string, interval *workload.Interval) {
	r.expectFresh(label, interval)
	for _, path := range []string{pathStock, pathRecommendations} {
		series := interval.FindSeries(path)
		counts := interval.CountWithoutWriters(series)
		r.expectAtLeast(fmt.Sprintf("%s: %s fresh without its writers (%d of %d reads)", label, path, counts.Total, series.CountRequests()),
			counts.ComputeServedShare(), minFreshShare, formatShare)
	}
}

// runLagWithDelayedLinks ends the delay at once, so that the held escalations arrive together.
func runLagWithDelayedLinks(r *run) {
	r.measureCalm()
	lag := r.getDuration(shortLag)
	r.inject(localcluster.Action{Kind: localcluster.ActionLag, Nodes: string(topology.RoleReplica), Duration: lag})
	r.sleep(lag)
	readPathRoles := "replica,view,cache"
	if len(r.selectNodes(roleGateway)) > 0 {
		readPathRoles += "," + roleGateway
	}
	for _, delay := range []time.Duration{shortLinkDelay, longLinkDelay} {
		label, delayed := fmt.Sprintf("delay %v", delay), r.measure(func() {
			r.inject(localcluster.Action{Kind: localcluster.ActionDelay, Nodes: readPathRoles, To: roleSource, Duration: delay})
			r.inject(localcluster.Action{Kind: localcluster.ActionDelay, Nodes: roleSource, To: readPathRoles, Duration: delay})
			r.sleep(lagHoldDuration)
			if delay == longLinkDelay {
				// The replicas run out of changes only after their lag.
				r.sleep(shortLag)
			}
		})
		r.expectFresh(label, delayed.Interval)
		r.expectQuickRefusals(label, delayed)
		r.reportSourceLoad(label, delayed)
	}
	r.expectFresh("catch-up", r.measureRecovery())
}

func (r *run) expectQuickRefusals(label string, p *phase) {
	for _, kind := range []struct {
		series, name string
		maxLatency   time.Duration
	}{{workload.SeriesNoToken, "refusal without a token", 50 * time.Millisecond}, {workload.SeriesOtherRefusal, "other refusal", 500 * time.Millisecond}} {
		refusals := p.FindSeries(kind.series)
		r.expectWithin(fmt.Sprintf("%s: %s p99 (of %d)", label, kind.name, refusals.CountRequests()), refusals.P99, kind.maxLatency)
		r.reportValue(fmt.Sprintf("%s: %s p99.9", label, kind.name), float64(refusals.P999), formatLatency)
		r.reportValue(fmt.Sprintf("%s: %s max", label, kind.name), float64(refusals.MaxLatency), formatLatency)
	}
	r.expectRefusalLatency(label, p.Interval)
	r.expectAtMost(label+": reads dropped by the generator", float64(p.Reads.DroppedCount), 0, formatCount)
}

func (r *run) expectRefusalLatency(label string, interval *workload.Interval) {
	r.expectWithin(label+": any refusal p99", interval.Reads.RefusalP99, 50*time.Millisecond)
	r.expectWithin(label+": any refusal max", max(interval.Reads.MaxRefusalLatency, interval.FindSeries(workload.SeriesOwnRead).MaxRefusalLatency), 500*time.Millisecond)
}
