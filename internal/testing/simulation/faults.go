package simulation

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	maxFaultDuration = 7 * time.Second
	// maxDriftPPM is the drift that nodes tolerate by default.
	maxDriftPPM = 1000
)

// faultKind is one kind of fault. inject returns after it has ended the fault.
type faultKind struct {
	name   string
	inject func(*injection)
}

var faultKinds = []faultKind{
	{"lag", (*injection).injectLag},
	{"fleet-lag", (*injection).injectFleetLag},
	{"gateway-lag", (*injection).injectGatewayLag},
	{"overtaken-bypass", (*injection).injectOvertakenBypass},
	{"delay", (*injection).injectDelay},
	{"partition", (*injection).injectPartition},
	{"cut-links", (*injection).injectCutLinks},
	{"reset", (*injection).injectResets},
	{"clock", (*injection).injectClockSkew},
	{"pause", (*injection).injectPause},
	{"kill", (*injection).injectKill},
	{"power-loss", (*injection).injectPowerLoss},
	{"wipe", (*injection).injectWipe},
	{"old-disk", (*injection).injectOldDisk},
	{"forgotten-quorum", (*injection).injectForgottenQuorum},
	{"corruption", (*injection).injectCorruption},
	{"disk-error", (*injection).injectDiskError},
	{"slow-disk", (*injection).injectSlowDisk},
	{"slow-cpu", (*injection).injectSlowCPU},
	{"reconfigure", (*injection).injectConfigChange},
	{"drain", (*injection).injectDrain},
	{"move-slots", (*injection).injectSlotChange},
	{"remove-source", (*injection).injectSourceRemoval},
}

// injection is one fault in progress. Faults overlap freely.
type injection struct {
	*cluster
	// ctx ends with the fault phase, which ends the fault early.
	ctx    context.Context
	name   string
	random *rand.Rand
}

// injectFaults starts faults until ctx ends, and returns when all of them have ended.
func (c *cluster) injectFaults(ctx context.Context, random *rand.Rand) {
	var injections sync.WaitGroup
	defer injections.Wait()
	for watch.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(c.plan.meanFaultGap))) {
		if m := pickOne(random, c.machines...); m.tryClaim() {
			m.takeBackup()
			m.release()
		}
		kind := pickOne(random, c.plan.faultKinds...)
		next := &injection{cluster: c, ctx: ctx, name: kind.name, random: rand.New(rand.NewPCG(random.Uint64(), 0))}
		injections.Go(func() { kind.inject(next) })
	}
}

// injectStalls preempts goroutines at their unlocks until ctx ends.
func (c *cluster) injectStalls(ctx context.Context) {
	c.maxStall.Store(c.plan.maxStall)
	<-ctx.Done()
	c.maxStall.Store(0)
}

func (i *injection) logEvent(attributes ...any) { i.logger.Info("FAULT "+i.name, attributes...) }

// holdFault logs the fault and waits for a random duration of at least minimum.
func (i *injection) holdFault(minimum time.Duration, attributes ...any) {
	duration := drawDuration(i.random, minimum, maxFaultDuration)
	i.logEvent(append(attributes, "duration", duration.Round(time.Millisecond))...)
	watch.Sleep(i.ctx, duration)
}

func listNames(machines []*machine) (names []string) {
	for _, m := range machines {
		names = append(names, m.node.Name)
	}
	return names
}

// pickMachines returns the leader, one node, a role, a region, a random subset or the whole cluster.
func (i *injection) pickMachines() []*machine {
	example := pickOne(i.random, i.machines...)
	switch i.random.IntN(12) {
	case 0, 1:
		return []*machine{i.findLeader()}
	case 2, 3:
		return []*machine{pickOne(i.random, i.listRole(topology.RoleSource)...)}
	case 4, 5:
		return i.listRole(example.node.Role)
	case 6:
		return i.selectMachines(func(m *machine) bool { return m.node.Region == example.node.Region })
	case 7:
		share := pickOne(i.random, 0.3, 0.6, 1)
		return i.selectMachines(func(m *machine) bool { return m == example || i.random.Float64() < share })
	default:
		return []*machine{example}
	}
}

// pickHosts is pickMachines by name, sometimes with a client.
func (i *injection) pickHosts() []string {
	machines := i.pickMachines()
	if i.random.IntN(3) == 0 {
		return append(listNames(machines), clientPrefix+machines[0].node.Region)
	}
	return listNames(machines)
}

func (c *cluster) setLag(names []string, lag time.Duration) {
	c.updateFaults(func(state *fault.State) *fault.State { return state.WithLag(names, lag) })
}

// cutBypassStreams leaves the caches only the replicas to follow.
func (i *injection) cutBypassStreams() (heal func()) {
	i.logEvent("event", "cut from the sources and gateways to the caches")
	return i.addLinkRule(func(from, to string, link *simnet.Link) {
		link.IsCut = link.IsCut || (strings.HasPrefix(from, "source") || strings.HasPrefix(from, "gateway")) && strings.HasPrefix(to, "cache")
	})
}

func (i *injection) holdLag(machines []*machine, minimum time.Duration) {
	names, lag := listNames(machines), drawDuration(i.random, minimum, 10*time.Second)
	i.setLag(names, lag)
	i.holdFault(2*time.Second, "nodes", names, "lag", lag)
	if rand.IntN(2) == 0 {
		defer i.cutBypassStreams()()
		watch.Sleep(i.ctx, 100*time.Millisecond+rand.N(time.Second))
		defer watch.Sleep(i.ctx, time.Second)
	}
	i.setLag(names, 0)
}

func (i *injection) injectLag() {
	candidates := i.listRole(topology.RoleReplica, topology.RoleView, topology.RoleGateway)
	i.random.Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	i.holdLag(candidates[:1+i.random.IntN(len(candidates))], 20*time.Millisecond)
}

func (i *injection) injectFleetLag() { i.holdLag(i.listRole(topology.RoleReplica), time.Second) }

// injectGatewayLag lags the gateways of one region or of all.
func (i *injection) injectGatewayLag() {
	regions := pickOne(i.random, i.regions, []string{pickOne(i.random, i.regions...)})
	i.holdLag(i.selectMachines(func(m *machine) bool {
		return m.node.Role == topology.RoleGateway && slices.Contains(regions, m.node.Region)
	}), 200*time.Millisecond)
}

// injectOvertakenBypass makes reads miss in the middle of a catch-up. The caches restart during a lag and get
// no reads, so they stay empty. Writes before and after a cut of the bypass streams then share one
// segment, which a feed lengthens.
func (i *injection) injectOvertakenBypass() {
	if i.hasOvertakenBypass.Swap(true) {
		return // A repetition would leave too much of the seed without reads.
	}
	holdRates := func(rates workload.Rates, duration time.Duration) {
		_ = i.driver.SetRates(rates) // All are in range.
		watch.Sleep(i.ctx, duration)
	}
	names := listNames(i.listRole(topology.RoleReplica))
	i.logEvent("nodes", names)
	i.setLag(names, maxFaultDuration)
	holdRates(workload.Rates{Writes: 100}, 0)
	i.runOnClaimed(i.listRole(topology.RoleCache), func(_ *injection, m *machine) {
		m.process.terminate(false)
		m.waitForExit()
		m.start()
	})
	watch.Sleep(i.ctx, 1200*time.Millisecond)
	defer i.cutBypassStreams()()
	holdRates(workload.Rates{Writes: 300}, 150*time.Millisecond)
	holdRates(workload.Rates{FeedRows: 10_000}, 50*time.Millisecond)
	holdRates(workload.Rates{}, 4*i.plan.regionDelay+20*time.Millisecond)
	i.setLag(names, 0)
	watch.Sleep(i.ctx, drawDuration(i.random, 50*time.Millisecond, 200*time.Millisecond))
	holdRates(i.plan.rates, time.Second)
}

func (i *injection) injectDelay() {
	senders, receivers := i.pickHosts(), pickOne(i.random, i.hostNames, i.pickHosts())
	if i.random.IntN(2) == 0 {
		senders, receivers = receivers, senders
	}
	delay := drawDuration(i.random, 10*time.Millisecond, 3*time.Second)
	jitter := pickOne(i.random, 0, delay)
	defer i.addLinkRule(func(from, to string, link *simnet.Link) {
		if slices.Contains(senders, from) && slices.Contains(receivers, to) {
			link.Delay, link.Jitter = link.Delay+delay, link.Jitter+jitter
		}
	})()
	i.holdFault(time.Second, "from", senders, "to", receivers, "delay", delay, "jitter", jitter)
}

func (i *injection) isolateHosts(names []string) (heal func()) {
	return i.addLinkRule(func(from, to string, link *simnet.Link) {
		link.IsCut = link.IsCut || slices.Contains(names, from) != slices.Contains(names, to)
	})
}

func (i *injection) injectPartition() {
	names := i.pickHosts()
	defer i.isolateHosts(names)()
	i.holdFault(200*time.Millisecond, "hosts", names)
}

// injectCutLinks cuts single directions, so that reachability is neither symmetric nor transitive.
func (i *injection) injectCutLinks() {
	share, isCut := pickOne(i.random, 0.05, 0.2, 0.4), map[[2]string]bool{}
	var links []string
	for _, from := range i.hostNames {
		for _, to := range i.hostNames {
			if from != to && i.random.Float64() < share {
				isCut[[2]string{from, to}], links = true, append(links, from+">"+to)
			}
		}
	}
	defer i.addLinkRule(func(from, to string, link *simnet.Link) { link.IsCut = link.IsCut || isCut[[2]string{from, to}] })()
	i.holdFault(200*time.Millisecond, "links", links)
}

func (i *injection) injectResets() {
	i.runOnClaimed(i.pickMachines(), func(i *injection, m *machine) {
		for range 1 + i.random.IntN(8) {
			i.logEvent("node", m.node.Name)
			m.process.host.ResetConnections()
			watch.Sleep(i.ctx, drawDuration(i.random, 10*time.Millisecond, 500*time.Millisecond))
		}
	})
}

// injectClockSkew steps wall clocks and changes the rate of both clocks. The skew persists after the fault phase.
func (i *injection) injectClockSkew() {
	for _, name := range i.pickHosts() {
		skew := fault.ClockSkew{
			Offset:   time.Duration(pickOne(i.random, -1, 1)) * pickOne(i.random, 0, 300*time.Millisecond, 3*time.Second, time.Hour),
			DriftPPM: pickOne[float64](i.random, -maxDriftPPM, 0, maxDriftPPM),
		}
		i.logEvent("host", name, "offset", skew.Offset, "drift_ppm", skew.DriftPPM)
		i.updateFaults(func(state *fault.State) *fault.State { return state.WithClock([]string{name}, skew) })
	}
}
