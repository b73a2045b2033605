package scenario

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	maxFaultsPerEpisode = 3
	// One episode in longEpisodePeriod exceeds the budget of stock and the timeout of a commit.
	longEpisodePeriod = 15
)

// episode is a few overlapping faults, after which every node must catch up.
type episode struct {
	*run
	// damagedNodes have a disk fault. At most one of them is a source member, as P1 assumes.
	damagedNodes []localcluster.ManifestNode
	// repairs run after the faults have ended.
	repairs []func()
}

var randomFaults = map[string]func(*episode){
	"kill":    func(e *episode) { e.apply(localcluster.ActionKill, e.drawNodes()) },
	"pause":   func(e *episode) { e.apply(localcluster.ActionPause, e.drawNodes()) },
	"restart": func(e *episode) { e.apply(localcluster.ActionRestart, e.drawNodes()) },
	"reboot": func(e *episode) {
		nodes := e.selectNodes(e.apply(localcluster.ActionKill, e.drawNodes())...)
		for _, n := range nodes {
			e.require(removeVolatileState(n))
		}
		e.restartExited()
	},
	"partition": func(e *episode) {
		if nodes := e.drawNodes(); slices.Contains(regions, nodes) {
			e.isolate(nodes, nodes)
		} else {
			e.apply(localcluster.ActionPartition, nodes)
		}
	},
	"lag": func(e *episode) {
		nodes := drawElement(e.run, []string{"replica", "replica", "view", "replica,view", e.drawNode(topology.RoleReplica).Name, e.drawNode(topology.RoleView).Name})
		if len(e.selectNodes(roleGateway)) > 0 {
			nodes = drawElement(e.run, []string{nodes, nodes, roleGateway, nodes + "," + roleGateway, e.drawNode(topology.RoleGateway).Name})
		}
		e.inject(localcluster.Action{Kind: localcluster.ActionLag, Nodes: nodes, Duration: e.drawDuration(12 * time.Second)})
	},
	"delay": func(e *episode) {
		e.inject(localcluster.Action{
			Kind: localcluster.ActionDelay, Nodes: e.drawNodes(), To: drawElement(e.run, []string{"r1,r2,r3", e.drawNodes()}),
			Duration: e.drawDuration(drawElement(e.run, []time.Duration{300 * time.Millisecond, 4 * time.Second})), Jitter: e.drawDuration(200 * time.Millisecond),
		})
	},
	"clock": func(e *episode) {
		sign := drawElement(e.run, []float64{1, -1})
		e.inject(localcluster.Action{
			Kind: localcluster.ActionClock, Nodes: e.drawNodes(), DriftPPM: sign * maxDriftPPM, SlewPPM: sign * maxSlewPPM,
			Offset: drawElement(e.run, []time.Duration{-time.Hour, -300 * time.Millisecond, 300 * time.Millisecond, time.Hour}),
		})
	},
	"feed": func(e *episode) {
		rates := e.options.computeRates()
		rates.FeedRows = peakFeedRate * e.options.Scale
		e.setRates(rates)
		e.repairs = append(e.repairs, func() { e.setRates(e.options.computeRates()) })
	},
	"empty disk":  func(e *episode) { e.restartWiped(e.drawDamagedNode()) },
	"torn record": func(e *episode) { e.restartWithTornRecord(e.drawDamagedNode()) },
	"old copy": func(e *episode) {
		n := e.drawDamagedNode()
		e.copyDisk(n)
		e.sleep(e.drawDuration(copyAge))
		e.restartWithOldCopy(n, e.random.IntN(2) == 0)
	},
	"full disk": func(e *episode) {
		n := e.drawDamagedNode()
		e.fillDisk(n)
		e.repairs = append(e.repairs, func() { e.freeDisk(n) })
	},
	"corruption": func(e *episode) {
		n := e.drawDamagedNode()
		e.restartWithCorruption(n)
		// Damage that nothing has read yet would otherwise add to a later episode's loss of a member.
		e.repairs = append(e.repairs, func() { e.restartWiped(n) })
	},
}

func drawElement[T any](r *run, elements []T) T { return elements[r.random.IntN(len(elements))] }

func (r *run) drawDuration(maximum time.Duration) time.Duration {
	return time.Duration(1+r.random.Int64N(maximum.Milliseconds())) * time.Millisecond
}

func (r *run) drawNode(role topology.Role) localcluster.ManifestNode {
	return drawElement(r, r.selectNodes(string(role)))
}

// drawNodes returns a selector: most often one node, otherwise two, a role or a region.
func (r *run) drawNodes() string {
	drawName := func() string { return r.drawNode(drawElement(r, r.listRoles())).Name }
	return drawElement(r, []string{
		drawName(), drawName(), r.drawNode(topology.RoleSource).Name, drawName() + "," + drawName(), string(drawElement(r, r.listRoles())), drawElement(r, regions),
	})
}

func (e *episode) drawDamagedNode() localcluster.ManifestNode {
	for {
		n := e.drawNode(drawElement(e.run, []topology.Role{topology.RoleSource, drawElement(e.run, e.listRoles())}))
		// A gateway keeps no data.
		if n.Role != topology.RoleGateway && !slices.ContainsFunc(e.damagedNodes, func(damaged localcluster.ManifestNode) bool {
			return damaged.Name == n.Name || damaged.Role == topology.RoleSource && n.Role == topology.RoleSource
		}) {
			e.damagedNodes = append(e.damagedNodes, n)
			return n
		}
	}
}

// runRandomFaults takes the kinds from a shuffled list, so that a short run has many of them. The seed
// determines the faults and their order.
func runRandomFaults(r *run) {
	var kinds []string
	var faultCount, episodeCount int
	var longestRecovery time.Duration
	whole := r.measure(func() {
		for end := time.Now().Add(r.getDuration(2 * time.Minute)); time.Now().Before(end) && r.ctx.Err() == nil; {
			r.sleep(time.Second)
			e := &episode{run: r}
			for range 1 + r.random.IntN(maxFaultsPerEpisode) {
				if len(kinds) == 0 {
					kinds = slices.Sorted(maps.Keys(randomFaults))
					r.random.Shuffle(len(kinds), func(i, j int) { kinds[i], kinds[j] = kinds[j], kinds[i] })
				}
				randomFaults[kinds[0]](e)
				kinds, faultCount = kinds[1:], faultCount+1
				r.sleep(r.drawDuration(2 * time.Second))
			}
			holdDuration := r.drawDuration(6 * time.Second)
			if episodeCount++; episodeCount%longEpisodePeriod == 0 {
				holdDuration += longOutageDuration
			}
			r.sleep(min(holdDuration, time.Until(end)))
			longestRecovery = max(longestRecovery, e.end())
		}
	})
	r.reportValue(fmt.Sprintf("faults, in %d episodes", episodeCount), float64(faultCount), formatCount)
	r.reportValue("longest time until every node had caught up", float64(longestRecovery), formatLatency)
	r.expectFresh("whole run", whole.Interval)
}

// end repairs everything, and returns how long the nodes then took to catch up.
func (e *episode) end() time.Duration {
	e.heal()
	e.apply(localcluster.ActionResume, regions...)
	for _, repair := range e.repairs {
		repair()
	}
	e.restartExited()
	return e.waitUntilCurrent(regions...)
}
