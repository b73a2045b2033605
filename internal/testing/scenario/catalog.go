package scenario

import (
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// regions are in the order of the clients.
var regions = []string{"r1", "r2", "r3"}

// Scenario is a script with the cluster that it needs.
type Scenario struct {
	Name, Summary string
	setup         setup
	script        func(*run)
}

// List returns every scenario. docs/evidence/testing.md describes them.
func List() []Scenario {
	withGateways := localcluster.Shape{Gateways: 2}
	return []Scenario{
		{"calm", "no fault", setup{}, runCalm},
		{"lag", "every replica 8 s behind, then 60 s", setup{}, runLag},
		{"lag-low-cap", "lag, with a cap of 0.25% of the keys read", setup{capShare: 0.0025}, runLag},
		{"lag-no-bypass", "lag, with bypass streams off", setup{hasNoBypass: true}, runLagWithoutBypass},
		{"lag-delayed", "every replica 8 s behind, and the links to the source delayed by 150 ms, then 3 s", setup{}, runLagWithDelayedLinks},
		{"lag-delayed-no-bypass", "lag-delayed, with bypass streams off", setup{hasNoBypass: true}, runLagWithDelayedLinks},
		{"builder-lag", "every view builder 8 s behind", setup{shape: withGateways}, func(r *run) { r.lagBuilders(r.measureCalm()) }},
		{"gateway-lag", "every gateway 8 s behind, and then their links from the source", setup{shape: withGateways}, runGatewayLag},
		{"outage", "the source down for 20 s", setup{}, func(r *run) { runOutage(r, 1) }},
		{"outage-double", "outage, and reads double at the first new watermark", setup{}, func(r *run) { runOutage(r, 2) }},
		{"outage-empty-cache", "outage, and then one region's caches start empty", setup{}, runEmptyCache},
		{"outage-restart", "outage, during which a cache and a replica restart", setup{}, runRestartInOutage},
		{"clock-steps", "clock steps of 300 ms and of an hour in both directions, with drift and 10% slew", setup{}, runClockSteps},
		{"clock-outage", "the source down for 40 s while the clocks are slewed by 10%", setup{}, runClockOutage},
		{"clock-partition", "a region cut off for 40 s while the clocks are slewed by 10%", setup{}, runClockPartition},
		{"slow-fills", "fills that race writes, deletes and evictions", setup{}, runSlowFills},
		{"leader-kill", "the leader killed 20 times", setup{}, func(r *run) { runFailovers(r, localcluster.ActionKill, localcluster.ActionRestart) }},
		{"leader-pause", "the leader paused 20 times", setup{}, func(r *run) { runFailovers(r, localcluster.ActionPause, localcluster.ActionResume) }},
		{"region-down", "a region with two of five source members down, and a third member restarts", setup{shape: localcluster.Shape{Sources: 5}}, runRegionDown},
		{"leader-partition", "the leader cut off", setup{}, runLeaderPartition},
		{"region-partition", "the leader's region cut off with its clients", setup{}, runRegionPartition},
		{"cache-loss", "a cache killed, paused and cut off", setup{}, func(r *run) { runNodeLoss(r, topology.RoleCache) }},
		{"replica-loss", "a replica killed, paused and cut off", setup{}, func(r *run) { runNodeLoss(r, topology.RoleReplica) }},
		{"view-loss", "a view builder killed, paused and cut off", setup{}, func(r *run) { runNodeLoss(r, topology.RoleView) }},
		{"gateway-loss", "a gateway killed, paused, slow and lagging, and all of a region's killed", setup{shape: withGateways}, runGatewayLoss},
		{"slow-gateway", "a gateway slow or stuttering, in each region in turn", setup{shape: withGateways}, runSlowGateway},
		{"slow-leader", "the leader slow or stuttering, and then every member", setup{}, runSlowLeader},
		{"cache-start", "stock clients on a cache that restarts, resumes or loses its upstreams", setup{}, runCacheStart},
		{"cache-health", "the health checks of a cache that is cut off, and during a source outage", setup{}, runCacheHealth},
		{"cold-region", "every cache of a region killed and started at once, with and without disks",
			setup{shape: withGateways}, runColdRegion},
		{"cache-pause", "a cache paused for 1, 4 and 7 s", setup{}, runCachePause},
		{"unreachable-floor", "a session brings its floor into a region that is cut off", setup{}, runUnreachableFloor},
		{"bypass-limit", "a feed that grows past max_bypass_bandwidth", setup{hasSmallBypass: true}, runBypassLimit},
		{"bulk-load", "new rows for a minute, as fast as the source admits them",
			setup{shape: localcluster.Shape{Replicas: 1, Gateways: 1}}, runBulkLoad},
		{"slow-nodes", "one of nine caches and one of nine replicas at a third of their speed", setup{shape: localcluster.Shape{Replicas: 3, Caches: 3, Gateways: 2}}, runSlowNodes},
		{"near-capacity", "lagging replicas, lagging builders and an outage, on pinned nodes at 90% of their capacity", setup{shape: withGateways, coreCount: 8}, runNearCapacity},
		{"overload", "twice the capacity of pinned nodes in reads, then in writes, for 20 s", setup{shape: withGateways, coreCount: 4}, runOverload},
		{"overload-by-path", "twice the capacity of pinned nodes in reads, from 100 clients in each region",
			setup{shape: localcluster.Shape{Sources: 1, Replicas: 1, Caches: 1}, coreCount: 1, clientCount: 100},
			runOverloadByPath},
		{"slow-cache-machine", "the caches of the only region with clients, short of CPU time",
			setup{shape: withGateways, hasOneClientRegion: true}, runSlowCacheMachine},
		{"starved-client", "a process of 20 clients gets a third of the CPU time that it needs",
			setup{shape: localcluster.Shape{Replicas: 1, Caches: 6}, hasOneClientRegion: true}, runStarvedClient},
		{"client-storm", "1,000 clients of one region start together",
			setup{shape: localcluster.Shape{Shards: 2, Replicas: 1}, hasOneClientRegion: true, clientCount: 1000},
			runClientStorm},
		{"many-clients", "3,000 clients in one region, idle and then at twice the capacity of pinned nodes",
			setup{shape: localcluster.Shape{Regions: 1, Sources: 1}, coreCount: 1, clientCount: 3000}, runManyClients},
		{"watches", "watches and replicating clients through kills, pauses, partitions, a split and an outage",
			setup{shape: localcluster.Shape{Shards: 2, Gateways: 2}, pageShare: 0.1}, runWatches},
		{"hot-batch", "a batch of 100 keys on 20 shards, each written 1,000 times a second",
			setup{shape: localcluster.Shape{Regions: 1, Shards: 20, Replicas: 1, Caches: 1, Gateways: 2}}, runHotBatch},
		{"shard-loss", "replicas, builders and whole shards wiped, gateways restarted and a split, without heads",
			setup{shape: localcluster.Shape{Shards: 3, Gateways: 2}}, runShardLoss},
		{"rebuild", "a replica and a source member wiped during a feed, with a log shorter than their snapshots take",
			setup{shape: withGateways, hasSmallDisks: true}, runRebuild},
		{"feed", "a feed of 100,000 rows/s for two minutes", setup{}, func(r *run) { runFeed(r, r.measureCalm(), 1, 2*time.Minute) }},
		{"feed-overload", "a feed of 1,000,000 rows/s for 90 s", setup{}, func(r *run) { runFeed(r, r.measureCalm(), overloadFactor, 90*time.Second) }},
		{"feed-slow-subscriber", "feed for 90 s, while a replica and a view builder run at 2% of their speed and a cache is paused", setup{}, runFeedWithSlowSubscribers},
		{"source-disk", "the leader's disk torn, old, full, empty and corrupt", setup{}, func(r *run) { runDiskFaults(r, topology.RoleSource) }},
		{"replica-disk", "a replica's disk torn, old, full, empty and corrupt", setup{}, func(r *run) { runDiskFaults(r, topology.RoleReplica) }},
		{"view-disk", "a view builder's disk torn, old, full, empty and corrupt", setup{}, func(r *run) { runDiskFaults(r, topology.RoleView) }},
		{"cache-disk", "a cache's disk torn, old, full, empty and corrupt", setup{}, func(r *run) { runDiskFaults(r, topology.RoleCache) }},
		{"power-loss", "every node rebooted at once, and one source member on an old copy", setup{}, runPowerLoss},
		{"fleet", "841 nodes through each kind of fault", setup{isFleet: true}, runFleet},
		{"fleet-operations", "841 nodes through status, config apply and a rolling restart",
			setup{isFleet: true}, runFleetOperations},
		{"fleet-cold", "841 nodes, whose 600 empty caches get the whole load at once", setup{isFleet: true}, runColdFleet},
		{"fleet-hot-store", "841 nodes, and one store with 20% of all requests", setup{isFleet: true, hotStoreShare: hotStoreShare}, runHotStore},
		{"random", "random faults of every kind, for two minutes",
			setup{shape: withGateways, wideReadShare: 0.2, pageShare: 0.1}, runRandomFaults},
		{"random-no-gateways", "random, on the default cluster and with the plain mix", setup{}, runRandomFaults},
	}
}

func findScenario(name string) (*Scenario, error) {
	var names []string
	for _, scenario := range List() {
		if scenario.Name == name {
			return &scenario, nil
		}
		names = append(names, scenario.Name)
	}
	return nil, fmt.Errorf("unknown scenario %q; %s", name, yamlfile.SuggestName(name, names))
}
