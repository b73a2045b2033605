package simulation

import (
	"context"
	"flag"
	"fmt"
	"iter"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/stretchr/testify/assert"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

var (
	capacityFlag      = flag.Bool("capacity", false, "run TestFailuresNearCapacity and TestFeedBeyondCapacity, on the patched runtime")
	childScenarioFlag = flag.String("child-scenario", "", "run this scenario of a capacity test in this process")
)

const (
	// calmUtilization is the busy share of the busiest node of each role before the fault. It leaves capacity
	// for a failure that costs 1.15 times as much as health, and none for one that costs 1.25 times as much.
	calmUtilization = 0.8
	minFreshShare   = 0.999
)

var capacityScenarios = map[string]struct {
	script       func(*cluster)
	gatewayCount int
}{
	"replica-lag": {(*cluster).runReplicaLag, 0}, "replica-lag-gateways": {(*cluster).runReplicaLag, 2},
	"source-outage": {(*cluster).runSourceOutage, 0}, "source-outage-gateways": {(*cluster).runSourceOutage, 2},
}

// TestFailuresNearCapacity requires that a cluster without spare CPU survives the failures that it exists for.
func TestFailuresNearCapacity(t *testing.T) {
	runChildScenarios(t, "TestCapacityChild", maps.Keys(capacityScenarios))
}

// runChildScenarios runs childTest in one process for each of names.
func runChildScenarios(t *testing.T, childTest string, names iter.Seq[string]) {
	if !*capacityFlag {
		t.Skip("pass -capacity")
	}
	binary := buildPatchedBinary(t)
	for name := range names {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			output, err := buildChildCommand(t.Context(), binary, "-test.run=^"+childTest+"$", "-child-scenario="+name).CombinedOutput()
			for line := range strings.Lines(string(output)) {
				if strings.HasPrefix(line, phaseMarker) {
					t.Log(strings.TrimSpace(line))
				}
			}
			assert.NoError(t, err, summarizeFailure(string(output)))
		})
	}
}

// TestCapacityChild is the process that TestFailuresNearCapacity starts.
func TestCapacityChild(t *testing.T) {
	scenario, isSelected := capacityScenarios[*childScenarioFlag]
	if !isSelected {
		t.Skip("TestFailuresNearCapacity runs this test in child processes")
	}
	seed := max(1, *childFlag)
	runAndExit(t, seed, func(ctx context.Context) error {
		return runPlan(ctx, buildCapacityPlan(scenario.gatewayCount), seed, os.Stdout, func(c *cluster) error {
			c.driver.RunDuring(ctx, func(context.Context) {
				c.fitMachinesToLoad()
				scenario.script(c)
			})
			return nil
		})
	})
}

// buildCapacityPlan returns a small fleet: three regions, the default budgets, caches that hold a small
// part of the data, and a cap of 2.5% of the keys read.
func buildCapacityPlan(gatewayCount int) plan {
	return plan{
		shape:        localcluster.Shape{Sources: 3, Regions: 3, Shards: 2, Replicas: 3, Caches: 2, Views: 1, Gateways: gatewayCount},
		promisesText: "escalation: {max_rate: 375}\n", tuningText: "cache: {max_memory: 64KiB}\n", regionDelay: 15 * time.Millisecond,
		localDelay: 250 * time.Microsecond, syncLatency: time.Millisecond, diskBytes: 1 << 40,
		catalog: workload.Catalog{StoreCount: 32, ItemCount: 100}, rates: workload.Rates{Reads: 1500, Writes: 300},
		sessionCount: 400, commitTimeout: 30 * time.Second,
	}
}

// phase has what the clients and the machines measured in one part of a scenario.
type phase struct {
	*workload.Interval
	name string
	// These are per second. peakWork is that of the role's busiest node, and the others are its sums.
	work, peakWork, packets map[topology.Role]float64
}

func (c *cluster) measurePhase(name string, duration time.Duration) phase {
	p := phase{name: name, work: map[topology.Role]float64{}, peakWork: map[topology.Role]float64{}, packets: map[topology.Role]float64{}}
	for _, m := range c.machines {
		m.process.totalWork.Store(0)
		m.process.packetCount.Store(0)
	}
	window := c.driver.OpenWindow()
	time.Sleep(duration)
	window.Close()
	p.Interval = window.Summarize()
	utilization := map[topology.Role]float64{}
	for _, m := range c.machines {
		role, work := m.node.Role, float64(m.process.totalWork.Load())/float64(duration)
		p.work[role], p.peakWork[role] = p.work[role]+work, max(p.peakWork[role], work)
		p.packets[role] += p.ComputeRate(m.process.packetCount.Load())
		utilization[role] = p.peakWork[role] * *m.slowdown.Load()
		c.logger.Info("load", "node", m.node.Name, "utilization", work**m.slowdown.Load(), "slowdown", *m.slowdown.Load(), "packet_count", m.process.packetCount.Load())
	}
	fmt.Printf("%s%s: fresh=%.4f read_p99=%v writes_per_second=%.0f write_p99=%v escalations=%d utilization=%s packets_per_second=%s\n", phaseMarker, name,
		p.Reads.ComputeShare(p.Reads.FreshCount), p.Reads.P99, p.computeWriteRate(), p.Writes.P99, len(c.arrivals.times), formatByRole("%s:%.2f", utilization), formatByRole("%s:%.0f", p.packets))
	return p
}

func formatByRole(format string, values map[topology.Role]float64) (parts []string) {
	for _, role := range slices.Sorted(maps.Keys(values)) {
		parts = append(parts, fmt.Sprintf(format, role, values[role]))
	}
	return parts
}

const phaseMarker = "PHASE "

func (p *phase) computeWriteRate() float64 {
	return p.ComputeRate(p.Writes.FreshCount + p.Writes.ConflictCount)
}

// fitMachinesToLoad slows each role's machines until its busiest one has calmUtilization. It takes several
// steps, because a slower node batches more. No figure of the test therefore depends on the cost of health.
func (c *cluster) fitMachinesToLoad() {
	for _, m := range c.machines {
		m.slowdown.Store(new(1.0))
	}
	for range 7 {
		p := c.measurePhase("calibration", time.Second)
		for _, m := range c.machines {
			m.slowdown.Store(new(math.Sqrt(*m.slowdown.Load() * calmUtilization / p.peakWork[m.node.Role])))
		}
	}
}

func (c *cluster) expectFreshReads(p phase) {
	for _, path := range c.config.Paths {
		if series := p.FindSeries(path.Name); series.ComputeShare(series.FreshCount) < minFreshShare {
			c.addFailure("%s: path=%s fresh=%.4f, expected at least %v: %.300s", p.name, path.Name, series.ComputeShare(series.FreshCount), minFreshShare, series.Refusal)
		}
	}
}

func (c *cluster) expectRatio(p phase, name string, value, calmValue, maxRatio float64) {
	if value > maxRatio*calmValue {
		c.addFailure("%s: %s is %.2f times that of calm, expected at most %v", p.name, name, value/calmValue, maxRatio)
	}
}

func (c *cluster) runReplicaLag() {
	calm := c.measurePhase("calm", 3*time.Second)
	c.expectFreshReads(calm)
	replicas := listNames(c.listRole(topology.RoleReplica))
	c.setLag(replicas, 8*time.Second)
	lagging := c.measurePhase("replicas 8 s behind", 12*time.Second)
	c.expectFreshReads(lagging)
	c.expectRatio(lagging, "read p99", lagging.Reads.P99.Seconds(), calm.Reads.P99.Seconds(), 1.5)
	for role := range calm.work {
		c.expectRatio(lagging, "CPU of role="+string(role), lagging.work[role], calm.work[role], 1.15)
		c.expectRatio(lagging, "packet rate of role="+string(role), lagging.packets[role], calm.packets[role], 1.15)
	}
	c.setLag(replicas, 0)
	c.expectFreshReads(c.measurePhase("0-4 s after the lag", 4*time.Second))
}

func (c *cluster) runSourceOutage() {
	c.expectFreshReads(c.measurePhase("calm", time.Second))
	sources := c.listRole(topology.RoleSource)
	for _, m := range sources {
		m.process.terminate(false)
		m.waitForExit()
	}
	c.measurePhase("source down", 20*time.Second)
	for _, m := range sources {
		m.start()
	}
	for deadline := time.Now().Add(recoveryTimeout); !slices.ContainsFunc(sources, c.hasWatermark); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.addFailure("no watermark within %v of the restart", recoveryTimeout)
			return
		}
	}
	c.measurePhase("0-1 s after the first watermark", time.Second)
	c.expectFreshReads(c.measurePhase("1-2 s after the first watermark", time.Second))
	for _, name := range []string{"2-5 s after the first watermark", "5-8 s after the first watermark"} {
		p := c.measurePhase(name, 3*time.Second)
		c.expectFreshReads(p)
		// The standard deviation of the number of arrivals in such a phase is 3.3%.
		if rate := p.computeWriteRate(); rate < 0.92*c.plan.rates.Writes {
			c.addFailure("%s: %.0f writes/s acknowledged of %.0f offered: %.300s", name, rate, c.plan.rates.Writes, p.Writes.Refusal)
		}
	}
}

// hasWatermark reads the member's metrics in place, because an overloaded member answers no request in time.
func (c *cluster) hasWatermark(m *machine) bool {
	families, _ := m.process.metrics.Gather() // A member that is still starting has no age.
	return slices.ContainsFunc(families, func(family *dto.MetricFamily) bool {
		return family.GetName() == "freshpath_node_age_seconds" && family.GetMetric()[0].GetGauge().GetValue() < 1
	})
}
