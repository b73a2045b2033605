package scenario

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// runNodeLoss kills, pauses and cuts off a node of role, each time in another region.
func runNodeLoss(r *run, role topology.Role) {
	r.measureCalm()
	maxLatency := 50 * time.Millisecond
	if role == topology.RoleView && !r.options.OmitsRegionDelay {
		// A region has one view builder, so its successor is a round trip away.
		maxLatency += slices.Max(roundTrips)
	}
	for regionIndex, loss := range []struct {
		name       string
		begin, end func(name string)
	}{
		{"killed", func(name string) { r.apply(localcluster.ActionKill, name) }, func(name string) { r.apply(localcluster.ActionRestart, name) }},
		{"paused", func(name string) { r.apply(localcluster.ActionPause, name) }, func(name string) { r.apply(localcluster.ActionResume, name) }},
		{"cut off", func(name string) { r.isolate(name) }, func(string) { r.heal() }},
	} {
		name := r.findBusiestNode(role, regions[regionIndex])
		label := fmt.Sprintf("%s %s", name, loss.name)
		lost := r.measure(func() {
			loss.begin(name)
			r.sleep(r.getDuration(10 * time.Second))
		})
		local := lost.window.Summarize(regionIndex)
		r.expectWithin(label+": read p99.9 in its region", local.Reads.P999, maxLatency)
		r.expectAllFresh(label, local)
		back := r.measure(func() {
			loss.end(name)
			r.reportValue(label+": return until it has caught up", float64(r.waitUntilCurrent(name)), formatLatency)
			r.sleep(3 * time.Second)
		}).window.Summarize(regionIndex)
		r.reportValue(label+": read p99.9 during its return", float64(back.Reads.P999), formatLatency)
		r.expectAllFresh(label+", its return", back)
	}
}

// findBusiestNode returns the node whose loss matters most, by its CPU time in the next second.
func (r *run) findBusiestNode(role topology.Role, region string) string {
	second := r.measureFor(time.Second)
	return slices.MaxFunc(r.cluster.GetManifest().SelectNodes(role, region), func(a, b localcluster.ManifestNode) int {
		return cmp.Compare(second.computeGrowth(metricCPU, a.Name), second.computeGrowth(metricCPU, b.Name))
	}).Name
}
