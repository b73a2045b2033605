package scenario

import (
	"context"
	"fmt"
	"math"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	// A load is within the capacity if all of it is served, minFreshShare of it fresh, with these p99s.
	maxCapacityReadLatency, maxCapacityWriteLatency = 50 * time.Millisecond, 500 * time.Millisecond
	// capacityShare of the capacity is the load of a run on pinned nodes.
	capacityShare = 0.9
	// The search multiplies or divides the load by searchFactor at most maxSearchStepCount times, and then
	// bisects until its bounds are searchPrecision apart.
	searchFactor, maxSearchStepCount, searchPrecision = 1.5, 12, 1.06
	// maxReadRatePerCore is about the highest capacity that the search finds. It sizes the heap of the generator.
	maxReadRatePerCore = 50_000
	// initialScalePerCore is the share of the peak, for each core of the nodes, at which the search starts.
	initialScalePerCore = 0.01
)

// pinProcesses gives the nodes the first Options.CoreCount CPUs and this process the others.
func (r *run) pinProcesses() (restore func(), err error) {
	if r.options.CoreCount == 0 {
		return func() {}, nil
	}
	cpus, err := listAllowedCPUs()
	if err != nil {
		return nil, err
	}
	if r.options.CoreCount >= len(cpus) {
		return nil, fmt.Errorf("--cores=%d leaves the generator none of the %d CPUs", r.options.CoreCount, len(cpus))
	}
	r.nodeCPUs = cpus[:r.options.CoreCount]
	r.pinNodes()
	pinProcess(os.Getpid(), cpus[r.options.CoreCount:])
	return func() { pinProcess(os.Getpid(), cpus) }, nil
}

// pinNodes follows each start of a node, which inherits the CPUs of this process.
func (r *run) pinNodes() {
	if len(r.nodeCPUs) > 0 {
		for _, n := range r.cluster.GetManifest().Nodes {
			if r.cluster.IsRunning(n.Name) {
				pinProcess(n.PID, r.nodeCPUs)
			}
		}
	}
}

// findCapacity returns the highest multiple of start that the cluster sustains, and every interval that it measured.
func (r *run) findCapacity(start workload.Rates) (capacity workload.Rates, probes []*workload.Interval) {
	lower, upper := 0.0, math.Inf(1)
	for factor := 1.0; upper > searchPrecision*lower && r.ctx.Err() == nil; {
		rates := scaleRates(start, factor)
		interval, isSustained := r.probeLoad(rates)
		probes = append(probes, interval)
		if isSustained {
			lower, capacity = factor, rates
		} else {
			upper = factor
		}
		switch {
		case lower > 0 && !math.IsInf(upper, 1):
			factor = math.Sqrt(lower * upper)
		case lower > 0:
			factor *= searchFactor
		default:
			factor /= searchFactor
		}
		if max(factor, 1/factor) > math.Pow(searchFactor, maxSearchStepCount) {
			r.fail(fmt.Errorf("found no capacity between rates=%+v and rates=%+v", start, rates))
		}
	}
	return capacity, probes
}

// probeLoad reports whether the cluster sustains rates in one of two intervals. If not, it lets the queues drain.
func (r *run) probeLoad(rates workload.Rates) (interval *workload.Interval, isSustained bool) {
	r.setRates(rates)
	r.sleep(time.Second)
	for range 2 {
		interval = r.observe(func() { r.sleep(2 * time.Second) }).Summarize()
		reads, writes := &interval.Reads, &interval.Writes
		servedCount := reads.FreshCount + writes.FreshCount + writes.ConflictCount
		if float64(servedCount) >= minFreshShare*float64(reads.CountRequests()+writes.CountRequests()) &&
			interval.ComputeRate(servedCount) >= computeMinRate(rates.Reads+rates.Writes, interval) &&
			reads.P99 <= maxCapacityReadLatency && writes.P99 <= maxCapacityWriteLatency {
			return interval, true
		}
	}
	r.setRates(workload.Rates{})
	r.sleep(2 * time.Second)
	r.waitUntilCurrent(regions...)
	return interval, false
}

// computeMinRate returns the rate that Poisson arrivals at offeredRate exceed in 999 of 1,000 such intervals,
// less 2% for the requests that end in the next one.
func computeMinRate(offeredRate float64, interval *workload.Interval) float64 {
	return 0.98*offeredRate - 3.1*math.Sqrt(offeredRate/interval.Duration.Seconds())
}

func scaleRates(rates workload.Rates, factor float64) workload.Rates {
	return workload.Rates{Reads: factor * rates.Reads, Writes: factor * rates.Writes}
}

func (r *run) computeSearchStart() workload.Rates {
	return scaleRates(workload.Rates{Reads: peakReadRate, Writes: peakWriteRate}, initialScalePerCore*float64(r.options.CoreCount))
}

// selectRatesNearCapacity sets the rates of the run, unless the options do or the nodes are not pinned.
func (r *run) selectRatesNearCapacity() {
	if r.options.CoreCount == 0 || r.options.ReadRate != 0 || r.options.WriteRate != 0 {
		return
	}
	capacity, _ := r.findCapacity(r.computeSearchStart())
	r.reportValue("capacity of the mix: reads/s", capacity.Reads, formatCount)
	r.options.ReadRate, r.options.WriteRate = capacityShare*capacity.Reads, capacityShare*capacity.Writes
}

// runNearCapacity takes one cluster through the faults that must cost no more than health.
func runNearCapacity(r *run) {
	calm := r.measureCalm()
	r.expectCostOfCalm("replicas 8 s behind", r.measureLag(shortLag, 0), calm)
	r.expectAllFresh("catch-up of the replicas", r.measureRecovery())
	r.lagBuilders(calm)
	r.apply(localcluster.ActionKill, roleSource)
	r.sleep(r.getDuration(outageDuration))
	r.endOutage()
	r.expectRecovery(0, 1, 2)
}

// runOverload offers twice the capacity in reads alone, and then in writes alone.
func runOverload(r *run) {
	start := r.computeSearchStart()
	r.overloadWith("reads", workload.Rates{Reads: 4 * start.Reads}, func(interval *workload.Interval) *workload.Series { return &interval.Reads })
	r.overloadWith("writes", workload.Rates{Writes: 4 * start.Writes}, func(interval *workload.Interval) *workload.Series { return &interval.Writes })
}

func (r *run) overloadWith(kind string, start workload.Rates, selectSeries func(*workload.Interval) *workload.Series) {
	computeGoodput := func(interval *workload.Interval) float64 {
		return interval.ComputeRate(selectSeries(interval).FreshCount + selectSeries(interval).ConflictCount)
	}
	capacity, probes := r.findCapacity(start)
	var peakGoodput float64
	for _, probe := range probes {
		peakGoodput = max(peakGoodput, computeGoodput(probe))
	}
	measureAt := func(factor float64, delay, duration time.Duration) *workload.Interval {
		r.setRates(scaleRates(capacity, factor))
		r.sleep(delay)
		return r.measureFor(duration).Interval
	}
	calm := selectSeries(measureAt(capacityShare, time.Second, calmDuration))
	overload := measureAt(2, 0, r.getDuration(20*time.Second))
	recovered := selectSeries(measureAt(capacityShare, 2*time.Second, calmDuration))
	label := "twice the capacity in " + kind
	r.reportValue("peak goodput of "+kind, peakGoodput, formatCount)
	r.expectAtLeast(label+": goodput / peak", computeGoodput(overload)/peakGoodput, 0.9, formatShare)
	r.expectRatio(label+": answered p99", selectSeries(overload).AnsweredP99, calm.AnsweredP99, 3)
	r.reportValue(label+": never sent by the generator", selectSeries(overload).ComputeShare(selectSeries(overload).DroppedCount), formatShare)
	r.expectAtLeast(label+", 2-7 s later: served", recovered.ComputeShare(recovered.FreshCount+recovered.ConflictCount), minFreshShare, formatShare)
	r.expectRatio(label+", 2-7 s later: p99", recovered.P99, calm.P99, 1.5)
}

// runSlowNodes slows one of nine caches and one of nine replicas, in different regions.
func runSlowNodes(r *run) {
	calm := r.measureCalm()
	defer r.slowDown(1.0/3, r.findBusiestNode(topology.RoleCache, regions[0]), r.findBusiestNode(topology.RoleReplica, regions[1]))()
	slow := r.measureFor(r.getDuration(20 * time.Second))
	r.expectAllFresh("slow nodes", slow.Interval)
	r.expectRatio("slow nodes: read p99", slow.Reads.P99, calm.Reads.P99, 2)
}

// slowDown lets the named nodes run for share of the time, in slices as short as a hypervisor's.
func (r *run) slowDown(share float64, names ...string) (restore func()) {
	const runDuration = 2 * time.Millisecond
	r.printEvent("%v run at %.0f%% of their speed", names, 100*share)
	nodes := r.selectNodes(names...)
	signalAndSleep := func(signal syscall.Signal, duration time.Duration) {
		for _, n := range nodes {
			r.require(syscall.Kill(n.PID, signal))
		}
		time.Sleep(duration)
	}
	ctx, cancel := context.WithCancel(r.ctx)
	var throttle sync.WaitGroup
	throttle.Go(func() {
		for ctx.Err() == nil {
			signalAndSleep(syscall.SIGSTOP, time.Duration(float64(runDuration)*(1-share)/share))
			signalAndSleep(syscall.SIGCONT, runDuration)
		}
	})
	return func() {
		cancel()
		throttle.Wait()
	}
}
