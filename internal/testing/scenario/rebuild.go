package scenario

import (
	"fmt"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	// smallDiskFactor times the data is the size of a small disk. A node keeps an eighth of its disk as its
	// log, so a feed that rewrites the catalog replaces the whole log.
	smallDiskFactor = 8
	// catalogRewriteDuration is how long the feed takes for that, at any scale.
	catalogRewriteDuration = peakKeyCount / peakFeedRate * time.Second
	// slowedShareAtPeak of twice that time does not suffice to load the peak's catalog.
	slowedShareAtPeak = 0.05
)

// runRebuild wipes a replica and a source member during a feed, and slows both so that their snapshots take
// longer than the log lasts.
func runRebuild(r *run) {
	r.measureCalm()
	rates, keyCount := r.options.computeRates(), r.options.computeCatalog().CountKeys()
	rates.FeedRows = float64(keyCount) / catalogRewriteDuration.Seconds()
	r.setRates(rates)
	r.sleep(catalogRewriteDuration)
	names := []string{"replica-r1-0", r.selectNodes(roleSource)[r.findFollowerRegionIndex()].Name}
	var slowed, converging footprint
	rebuilding := r.measure(func() {
		r.inject(localcluster.Action{Kind: localcluster.ActionRestart, Nodes: strings.Join(names, ","), Wipe: true})
		restore := r.slowDown(min(0.5, slowedShareAtPeak*float64(keyCount)/peakKeyCount), names...)
		slowed = r.measureFootprint(2 * catalogRewriteDuration)
		restore()
		for _, n := range r.selectNodes(names...) {
			status, _ := node.FetchStatus(r.ctx, n.HTTPAddress) // A node that does not answer is not ready.
			if status.IsReady {
				r.fail(fmt.Errorf("node=%s loaded its snapshot in under %v, so the log was not too short: raise --keys", n.Name, 2*catalogRewriteDuration))
			}
		}
		converging = r.measureFootprint(catalogRewriteDuration)
		r.reportValue("time until both have caught up, from 10 s after the slowdown", float64(r.waitUntilCurrent(names...)), formatLatency)
	})
	r.expectFresh("rebuild", rebuilding.Interval, pathOrders, pathPrices)
	snapshotCount := rebuilding.computeGrowth(metricSnapshots, roleSource) +
		rebuilding.computeGrowth(metricSnapshots, string(topology.RoleReplica))
	r.expectAtMost("snapshots that the replica fetched", snapshotCount, 1, formatCount)
	for _, role := range []string{roleSource, string(topology.RoleReplica)} {
		r.expectAtMost(role+": fullest disk", max(slowed.diskBytes[role], converging.diskBytes[role]), float64(r.scenario.setup.computeDiskBytes(&r.options)), formatBytes)
	}
	r.setRates(r.options.computeRates())
}
