package scenario

import (
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const roleGateway = string(topology.RoleGateway)

// runGatewayLag puts every stream 8 s behind: first in the gateways, and then on their links from the source.
func runGatewayLag(r *run) {
	r.measureCalm()
	lag := r.getDuration(shortLag)
	for _, action := range []localcluster.Action{
		{Kind: localcluster.ActionLag, Nodes: roleGateway, Duration: lag},
		{Kind: localcluster.ActionDelay, Nodes: roleSource, To: roleGateway, Duration: lag},
	} {
		label, lagging := describeAction(action), r.measure(func() {
			r.inject(action)
			r.sleep(lag + lagHoldDuration)
		})
		r.expectLoosePathsFresh(label, lagging.Interval)
		r.expectQuickRefusals(label, lagging)
		r.reportSourceLoad(label, lagging)
		r.expectFresh(label+", catch-up", r.measureRecovery())
	}
}

// runGatewayLoss kills, pauses and slows the busiest gateway of a region, and then kills all of one region's.
func runGatewayLoss(r *run) {
	r.measureCalm()
	duration := r.getDuration(10 * time.Second)
	stopNode := func(begin, end localcluster.ActionKind) func(string) func() {
		return func(name string) func() {
			r.apply(begin, name)
			return func() { r.apply(end, name) }
		}
	}
	for regionIndex, loss := range []struct {
		name  string
		begin func(name string) (end func())
	}{
		{"killed", stopNode(localcluster.ActionKill, localcluster.ActionRestart)},
		{"paused", stopNode(localcluster.ActionPause, localcluster.ActionResume)},
		{"at a third of its speed", func(name string) func() { return r.slowDown(1.0/3, name) }},
		{"8 s behind", func(name string) func() {
			r.inject(localcluster.Action{Kind: localcluster.ActionLag, Nodes: name, Duration: shortLag})
			return r.heal
		}},
	} {
		name := r.findBusiestNode(topology.RoleGateway, regions[regionIndex%len(regions)])
		lost := r.measure(func() {
			end := loss.begin(name)
			r.sleep(duration)
			end()
			r.waitUntilCurrent(name)
			r.sleep(3 * time.Second)
		})
		r.expectAtMost(name+" "+loss.name+" and back: refused reads", float64(lost.countRefusedReads()), 0, formatCount)
		r.expectAtMost(name+" "+loss.name+" and back: refused writes", float64(lost.Writes.RefusedCount), 0, formatCount)
		r.reportValue(name+" "+loss.name+" and back: read p99.9", float64(lost.Reads.P999), formatLatency)
	}
	var names []string
	for _, n := range r.cluster.GetManifest().SelectNodes(topology.RoleGateway, regions[1]) {
		names = append(names, n.Name)
	}
	lost := r.measure(func() {
		r.apply(localcluster.ActionKill, names...)
		r.sleep(duration)
	}).window.Summarize(1)
	r.expectAllFresh("all gateways of r2 killed, r2", lost)
	r.reportValue("all gateways of r2 killed: read p99 in r2", float64(lost.Reads.P99), formatLatency)
	r.expectFreshDuring("all gateways of r2 restarted", 3*time.Second, func() { r.restartAndWait(names) })
}
