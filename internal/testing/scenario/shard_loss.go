package scenario

import (
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// runShardLoss shows that shard replicas provide what a head would.
func runShardLoss(r *run) {
	r.measureCalm()
	shape := r.scenario.setup.computeShape(&r.options)
	listFirstShard := func(regions ...string) (names []string) {
		for _, region := range regions {
			for i := range shape.Replicas {
				names = append(names, fmt.Sprintf("replica-%s-%d", region, i*shape.Shards))
			}
		}
		return names
	}
	wipeNodes := func(names ...string) func() {
		return func() {
			r.inject(localcluster.Action{Kind: localcluster.ActionRestart, Nodes: strings.Join(names, ","), Wipe: true})
			r.waitUntilCurrent(names...)
		}
	}
	r.expectRebuild("a replica and a builder wiped", 0, wipeNodes("replica-r1-1", "view-r1-0"))
	r.expectRebuild("a shard and a builder of r1 wiped", 0, wipeNodes(append(listFirstShard("r1"), "view-r1-0")...))
	firstShard := listFirstShard(regions...)
	r.expectRebuild("a shard wiped in every region", len(firstShard), wipeNodes(firstShard...))
	r.expectRebuild("every gateway restarted, and then a builder", 0, func() {
		r.apply(localcluster.ActionKill, "view-r2-0")
		r.sleep(time.Second)
		r.restartAndWait([]string{roleGateway})
		r.restartAndWait([]string{"view-r2-0"})
	})
	r.expectRebuild("a split", 0, func() {
		document, err := fleet.FetchDocument(r.ctx, []string{r.findLeader().HTTPAddress})
		r.require(err)
		operator := &fleet.Fleet{Document: document, Timeout: time.Minute, Output: io.Discard}
		r.require(operator.SplitShard(r.ctx, keyspace.AllSlots.GetPart(0, shape.Shards)))
	})

	r.apply(localcluster.ActionKill, roleSource)
	r.sleep(2 * time.Second)
	outage := r.measure(func() {
		r.apply(localcluster.ActionRestart, roleGateway)
		r.sleep(2 * time.Second)
		wipeStart := time.Now()
		r.inject(localcluster.Action{Kind: localcluster.ActionRestart, Nodes: "view-r3-0", Wipe: true})
		r.waitUntilReady(roleGateway, "view-r3-0")
		r.reportValue("source down: rebuild of a builder", float64(time.Since(wipeStart)), formatLatency)
	})
	r.expectFresh("source down, every gateway restarted", outage.Interval, pathStock, pathRecommendations)
	r.endOutage()
	r.expectRecovery(0, 1, 2)
}

// expectRebuild requires fresh reads during steps, and at most maxSourceSnapshots snapshots from the source.
func (r *run) expectRebuild(label string, maxSourceSnapshots int, steps func()) {
	rebuilding := r.measure(func() {
		steps()
		r.sleep(2 * time.Second)
	})
	r.expectAllFresh(label, rebuilding.Interval)
	r.expectAtMost(label+": snapshots from the source", rebuilding.computeGrowth(metricSnapshots, roleSource),
		float64(maxSourceSnapshots), formatCount)
	r.reportValue(label+": snapshots from replicas",
		rebuilding.computeGrowth(metricSnapshots, string(topology.RoleReplica)), formatCount)
}

func (r *run) waitUntilReady(selectors ...string) {
	for _, n := range r.selectNodes(selectors...) {
		r.waitUntil(n.Name+" is ready", func() bool {
			status, err := node.FetchStatus(r.ctx, n.HTTPAddress)
			return err == nil && status.IsReady
		})
	}
}
