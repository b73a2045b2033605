package scenario

import (
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// diversionDelay is how long after a fault the latency of diverted reads has a target.
const diversionDelay = 2 * time.Second

// computeRemoteShare returns the share of the keys that caches outside the first region looked up.
func (r *run) computeRemoteShare(p *phase) float64 {
	var remoteCount, totalCount float64
	for _, n := range r.selectNodes(roleCache) {
		count := p.computeGrowth(metricHits, n.Name) + p.computeGrowth(metricMisses, n.Name)
		if totalCount += count; n.Region != regions[0] {
			remoteCount += count
		}
	}
	return remoteCount / totalCount
}

// runSlowCacheMachine leaves the caches of the clients' region a share of the processor time that they use in calm.
func runSlowCacheMachine(r *run) {
	calm, caches := r.measureCalm(), r.cluster.GetManifest().SelectNodes(topology.RoleCache, regions[0])
	usedCores := calm.computeGrowth(metricCPU, caches[0].Name) / calmDuration.Seconds()
	for _, share := range []float64{0.5, 0.25} {
		label := fmt.Sprintf("caches with %.0f%% of their calm CPU time", 100*share)
		var later *phase
		whole := r.measure(func() {
			for _, n := range caches {
				r.inject(localcluster.Action{
					Kind: localcluster.ActionSlow, Nodes: n.Name, Fraction: min(max(share*usedCores, 0.02), 1),
				})
			}
			r.sleep(diversionDelay)
			later = r.measureFor(r.getDuration(10 * time.Second))
		})
		r.expectTargetFreshShare(label, whole.Interval)
		r.expectWithin(label+": p99 after 2 s", later.Reads.P99, roundTrips[0]+20*time.Millisecond)
		r.reportValue(label+": keys read in other regions", r.computeRemoteShare(later), formatShare)
		r.heal()
		r.sleep(7 * time.Second)
		r.expectAtMost(label+", 7 s after: keys read in other regions",
			r.computeRemoteShare(r.measureFor(time.Second)), 0.01, formatShare)
	}
}

// runClientStorm offers the whole load as soon as the clients have connected.
func runClientStorm(r *run) {
	r.setRates(r.options.computeRates())
	start := r.measureFor(r.getDuration(10 * time.Second))
	r.expectAtLeast("after the start: fresh", computeFreshShare(&start.Reads), 1, formatShare)
	r.expectAtMost("after the start: keys read in other regions", r.computeRemoteShare(start), 0.01, formatShare)
	localCaches := r.cluster.GetManifest().SelectNodes(topology.RoleCache, regions[0])
	r.expectAtMost("dials for each client and cache of its region",
		float64(r.clients.CountDials())/float64(r.scenario.setup.clientCount*len(localCaches)), 1.1, formatNumber)
}

// findPeakGoodput raises the reads until a tenth of them are not answered.
func (r *run) findPeakGoodput() (peakGoodput float64) {
	for rate := 4 * r.computeSearchStart().Reads; r.ctx.Err() == nil; rate *= searchFactor {
		r.setRates(workload.Rates{Reads: rate})
		r.sleep(time.Second)
		step := r.measureFor(2 * time.Second)
		goodput := step.ComputeRate(step.Reads.FreshCount)
		if peakGoodput = max(peakGoodput, goodput); goodput < 0.9*rate {
			break
		}
	}
	return peakGoodput
}

// runOverloadByPath offers every region twice its peak goodput in reads.
func runOverloadByPath(r *run) {
	peakGoodput := r.findPeakGoodput()
	capacity := workload.Rates{Reads: peakGoodput}
	r.reportValue("capacity: reads/s", peakGoodput, formatCount)
	r.setRates(scaleRates(capacity, 0.5))
	r.sleep(8 * time.Second)
	r.setRates(scaleRates(capacity, 2))
	overload := r.measureFor(r.getDuration(20 * time.Second))
	r.expectFresh("twice the capacity", overload.Interval, pathOrders)
	r.expectAtLeast("twice the capacity: goodput / peak",
		overload.ComputeRate(overload.Reads.FreshCount)/peakGoodput, 0.9, formatShare)
	r.reportValue("twice the capacity: never sent by the generator",
		overload.Reads.ComputeShare(overload.Reads.DroppedCount), formatShare)
	r.expectWithin("twice the capacity: answered p99", overload.Reads.AnsweredP99, 50*time.Millisecond)
	r.setRates(scaleRates(capacity, 0.5))
	r.sleep(2 * time.Second)
	r.expectAllFresh("2-7 s later", r.measureFor(calmDuration).Interval)
}
