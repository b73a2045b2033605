package scenario

import (
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// hotStoreShare is the share of all requests that the hot store takes.
const hotStoreShare = 0.2

// observe is measure without the nodes' metrics, whose scrapes would disturb a fleet on one machine.
func (r *run) observe(steps func()) *workload.Window {
	window := r.driver.OpenWindow()
	defer window.Close()
	steps()
	return window
}

// expectFreshDuring requires fresh reads from the start of steps until duration after them.
func (r *run) expectFreshDuring(label string, duration time.Duration, steps func()) *workload.Interval {
	interval := r.observe(func() {
		steps()
		r.sleep(duration)
	}).Summarize()
	r.expectAllFresh(label, interval)
	r.reportValue(label+": read p99", float64(interval.Reads.P99), formatLatency)
	return interval
}

// runFleet takes one cluster through each kind of fault, because its start takes longer than a fault.
func runFleet(r *run) {
	r.warmUp()
	calm := r.expectFreshDuring("calm", calmDuration, func() {})
	r.reportValue("calm: read after own write p99", float64(calm.FindSeries(workload.SeriesOwnRead).P99), formatLatency)

	r.expectFreshDuring("clocks 300 ms apart", calmDuration, func() {
		for i, region := range regions {
			r.inject(localcluster.Action{Kind: localcluster.ActionClock, Nodes: region, Offset: time.Duration(i-1) * 300 * time.Millisecond, DriftPPM: float64(i-1) * 1000})
		}
	})
	r.heal()

	var leader []string
	failover := r.expectFreshDuring("leader killed", calmDuration, func() { leader = r.apply(localcluster.ActionKill, "leader") })
	r.expectWithin("leader killed: time without commits", failover.FindSeries(workload.SeriesWrite).MaxCommitGap, r.config.Paths[0].Limits.Budget)
	r.restartAndWait(leader)

	var lostCaches []string
	caches := r.selectNodes(roleCache)
	for _, i := range r.random.Perm(len(caches))[:len(caches)/10] {
		lostCaches = append(lostCaches, caches[i].Name)
	}
	r.loseNodes("10% of the caches", lostCaches...)
	r.loseNodes("a replica of r1 and two of r2", "replica-r1-0", "replica-r2-0", "replica-r2-1")
	shape, lostNodes := r.scenario.setup.computeShape(&r.options), []string{"view-r1-0"}
	for i := range shape.Replicas {
		lostNodes = append(lostNodes, fmt.Sprint("replica-r3-", (i+1)*shape.Shards-1))
	}
	r.loseNodes("a builder and a shard's replicas", lostNodes...)
	r.loseNodes("a gateway of r1 and both of r2", "gateway-r1-0", "gateway-r2-0", "gateway-r2-1")
	r.expectFreshDuring("a replica paused", calmDuration, func() { r.apply(localcluster.ActionPause, "replica-r3-0") })
	r.apply(localcluster.ActionResume, "replica-r3-0")
	r.waitUntilCurrent("replica-r3-0")

	r.expectFreshDuring("every replica 8 s behind", shortLag+calmDuration, func() {
		r.inject(localcluster.Action{Kind: localcluster.ActionLag, Nodes: string(topology.RoleReplica), Duration: shortLag})
	})
	r.expectFreshDuring("catch-up", calmDuration, r.heal)
	r.expectLoosePathsFresh("every gateway 8 s behind", r.observe(func() {
		r.inject(localcluster.Action{Kind: localcluster.ActionLag, Nodes: roleGateway, Duration: shortLag})
		r.sleep(shortLag + calmDuration)
	}).Summarize())
	r.heal()
	r.sleep(time.Second)
	r.expectFreshDuring("1-6 s after the gateways' lag", calmDuration, func() {})

	r.cutOffLeadersRegion()

	r.apply(localcluster.ActionKill, roleSource)
	r.expectFresh("source down, with a replica and the same caches killed", r.observe(func() {
		r.sleep(outageDuration / 2)
		r.apply(localcluster.ActionKill, append(lostCaches, "replica-r1-1")...)
		r.sleep(outageDuration / 2)
	}).Summarize(), pathStock)
	r.endOutage()
	r.expectRecovery(0, 1, 2)
}

func (r *run) restartAndWait(names []string) {
	r.apply(localcluster.ActionRestart, names...)
	r.waitUntilCurrent(names...)
}

func (r *run) loseNodes(label string, names ...string) {
	r.expectFreshDuring(label+" killed", calmDuration, func() { r.apply(localcluster.ActionKill, names...) })
	r.expectFreshDuring(label+" restarted", 2*time.Second, func() { r.restartAndWait(names) })
}

func (r *run) cutOffLeadersRegion() {
	regionIndex := max(0, slices.Index(regions, r.findLeader().Region))
	cut := r.observe(func() {
		r.isolate(regions[regionIndex], regions[regionIndex])
		r.sleep(2 * calmDuration)
	})
	r.expectAllFresh("the leader's region cut off, other regions", cut.Summarize((regionIndex+1)%len(regions), (regionIndex+2)%len(regions)))
	r.expectFresh("cut-off region", cut.Summarize(regionIndex), pathStock)
	r.heal()
	r.waitForWatermark("gateway-" + regions[regionIndex] + "-0")
	r.expectRecovery(regionIndex)
	r.expectFreshDuring("5-7 s after the partition", 2*time.Second, func() {})
}

// runColdFleet offers the whole load at once to caches that have never been read.
func runColdFleet(r *run) {
	for _, step := range []struct {
		label    string
		duration time.Duration
	}{{"first 2 s", 2 * time.Second}, {"next 10 s", 10 * time.Second}, {"last 20 s", r.getDuration(20 * time.Second)}} {
		p := r.measureFor(step.duration)
		r.expectAllFresh(step.label, p.Interval)
		r.expectAtMost(step.label+": escalations", float64(p.EscalationCount), 0, formatCount)
		r.reportValue(step.label+": read p99", float64(p.Reads.P99), formatLatency)
		r.reportValue(step.label+": fills per key read", p.computeGrowth(metricFetchedKeys, roleCache)/p.countCacheLookups(), formatShare)
		r.reportBusiestNodes(step.label, p)
	}
}

// runHotStore expects that a whole group shares the hot store, in each region.
func runHotStore(r *run) {
	r.warmUp()
	// A client needs this many reads to find a hot slot.
	const detectionReadCount = 20_000
	r.sleep(time.Duration(float64(len(regions)*detectionReadCount) / r.options.computeRates().Reads * float64(time.Second)))
	p := r.measureFor(r.getDuration(15 * time.Second))
	r.expectAllFresh("hot store", p.Interval)
	r.reportValue("hot store: read p99", float64(p.Reads.P99), formatLatency)
	var busiestCount float64
	for _, cache := range r.selectNodes(roleCache) {
		busiestCount = max(busiestCount, p.computeGrowth(metricHits, cache.Name)+p.computeGrowth(metricMisses, cache.Name))
	}
	shape := r.scenario.setup.computeShape(&r.options)
	evenShare := (hotStoreShare + (1-hotStoreShare)/float64(shape.Shards)) / float64(shape.Caches)
	r.expectAtMost("the busiest cache's share of its region's keys", busiestCount*float64(len(regions))/p.countCacheLookups(), 1.25*evenShare, formatShare)
	r.reportBusiestNodes("hot store", p)
}

func (r *run) reportBusiestNodes(label string, p *phase) {
	for _, role := range r.listRoles() {
		nodes, busiestName, busiestSeconds := r.selectNodes(string(role)), "", 0.0
		for _, n := range nodes {
			if seconds := p.computeGrowth(metricCPU, n.Name); seconds >= busiestSeconds {
				busiestName, busiestSeconds = n.Name, seconds
			}
		}
		r.reportValue(fmt.Sprintf("%s: share of a core, mean %s", label, role), p.computeMetricRate(metricCPU, role)/float64(len(nodes)), formatShare)
		r.reportValue(fmt.Sprintf("%s: share of a core, busiest %s", label, busiestName), busiestSeconds/p.after.time.Sub(p.before.time).Seconds(), formatShare)
	}
}
