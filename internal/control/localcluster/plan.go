package localcluster

import (
	"errors"
	"fmt"
	"math"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

const (
	loopbackHost = "127.0.0.1"
	// builderCopyCount is the number of builders of a region that hold one shard.
	builderCopyCount = 2
	// A region with more than maxDirectNodeCount nodes below the source gets at least minGatewayCount gateways,
	// and one for each nodesPerGateway.
	maxDirectNodeCount = 12
	minGatewayCount    = 2
	nodesPerGateway    = 150
)

// Shape counts the nodes of a cluster.
type Shape struct {
	Sources, Regions, Shards int
	// Replicas and Caches count per shard per region.
	Replicas, Caches int
	// Views and Gateways count per region.
	Views, Gateways int
	// ExtraReplicas are assigned to the regions in turn, and there to the shards.
	ExtraReplicas int
	// KeepsHeads gives a cluster with gateways the heads that one without them needs.
	KeepsHeads bool
}

// DefaultShape returns the shape of `cluster up` without flags.
func DefaultShape() Shape {
	return Shape{Sources: 3, Regions: 3, Shards: 1, Replicas: 2, Caches: 2, Views: 1}
}

// FleetShape returns the shape of Betterfield's 841 nodes.
func FleetShape() Shape {
	return Shape{Sources: 5, Regions: 3, Shards: 20, Replicas: 3, ExtraReplicas: 20, Caches: 10, Views: 10, Gateways: 2}
}

// CountNodes returns the number of processes.
func (s Shape) CountNodes() int {
	return s.Sources + s.ExtraReplicas + s.Regions*(s.Shards*(s.Replicas+s.Caches)+s.Views+s.Gateways)
}

// CountNeededGateways returns the default of Gateways for the other counts.
func (s Shape) CountNeededGateways() int {
	nodeCount := s.Shards*(s.Replicas+s.Caches) + s.Views
	if nodeCount <= maxDirectNodeCount {
		return 0
	}
	return max(minGatewayCount, (min(nodeCount, config.MaxNodeCount)+nodesPerGateway-1)/nodesPerGateway)
}

// CountPorts returns how many ports the cluster uses: two a node, a third for each cache, and the
// last for fault injection.
func (s Shape) CountPorts() int { return 2*s.CountNodes() + s.Regions*s.Shards*s.Caches + 1 }

// Validate names each count that is out of range by its flag.
func (s Shape) Validate() error {
	checkCount := func(flag string, count, minimum, maximum int) error {
		if count < minimum || count > maximum {
			return fmt.Errorf("--%s=%d: expected a count from %d to %d", flag, count, minimum, maximum)
		}
		return nil
	}
	err := errors.Join(
		checkCount("sources", s.Sources, 1, 15), checkCount("regions", s.Regions, 1, 32), checkCount("shards", s.Shards, 1, 256),
		checkCount("replicas", s.Replicas, 1, 256), checkCount("caches", s.Caches, 1, 1000), checkCount("views", s.Views, 0, 256),
		checkCount("gateways", s.Gateways, 0, 64), checkCount("extra-replicas", s.ExtraReplicas, 0, config.MaxNodeCount),
	)
	switch {
	case err != nil:
		return err
	case s.CountNodes() > config.MaxNodeCount:
		return fmt.Errorf("the cluster has %d nodes, more than the limit of %d", s.CountNodes(), config.MaxNodeCount)
	}
	return nil
}

// PlanTopology places the nodes of shape on loopback ports from basePort upward. The first two ports
// are the Redis and HTTP ports of cache-r1-0.
func PlanTopology(shape Shape, basePort int) (*topology.Map, error) {
	if err := shape.Validate(); err != nil {
		return nil, err
	}
	if maxBasePort := math.MaxUint16 + 1 - shape.CountPorts(); basePort < 1 || basePort > maxBasePort {
		return nil, fmt.Errorf("--base-port=%d: the cluster needs %d ports, so expected a port from 1 to %d", basePort, shape.CountPorts(), maxBasePort)
	}
	var regions []string
	for i := range shape.Regions {
		regions = append(regions, fmt.Sprintf("r%d", i+1))
	}
	nodes, nextPort := planNodes(shape, regions), basePort
	for i := range nodes {
		nextPort = nodes[i].AssignAddresses(loopbackHost, nextPort)
	}
	return &topology.Map{Version: 1, Nodes: nodes}, nil
}

// planNodes returns nodes without addresses.
func planNodes(shape Shape, regions []string) []topology.Node {
	p := &planner{shape: shape, regions: regions}
	p.addToEachRegion(topology.RoleCache, shape.Shards*shape.Caches, p.getShard)
	p.addToEachRegion(topology.RoleView, shape.Views, p.getBuilderSlots)
	p.addToEachRegion(topology.RoleReplica, shape.Shards*shape.Replicas, p.getShard)
	for i := range shape.ExtraReplicas {
		nodeIndex := shape.Shards*shape.Replicas + i/shape.Regions
		p.addNode(topology.RoleReplica, i%shape.Regions, nodeIndex, p.getShard(nodeIndex))
	}
	for i := range shape.Sources {
		p.addNode(topology.RoleSource, i%shape.Regions, i/shape.Regions, keyspace.AllSlots)
	}
	p.addToEachRegion(topology.RoleGateway, shape.Gateways, func(int) keyspace.SlotRange { return keyspace.AllSlots })
	return p.nodes
}

type planner struct {
	shape   Shape
	regions []string
	nodes   []topology.Node
}

// getShard assigns nodes to the shards in turn, so two heads replace replicas of different shards.
func (p *planner) getShard(nodeIndex int) keyspace.SlotRange {
	return keyspace.AllSlots.GetPart(nodeIndex%p.shape.Shards, p.shape.Shards)
}

// getBuilderSlots splits the shards into as many runs as leaves two builders for each.
func (p *planner) getBuilderSlots(nodeIndex int) keyspace.SlotRange {
	groupCount := min(p.shape.Shards, max(1, p.shape.Views/builderCopyCount))
	group := nodeIndex % groupCount
	firstShard, lastShard := p.shape.Shards*group/groupCount, p.shape.Shards*(group+1)/groupCount-1
	return keyspace.SlotRange{Start: p.getShard(firstShard).Start, End: p.getShard(lastShard).End}
}

func (p *planner) addToEachRegion(role topology.Role, nodeCount int, getSlots func(nodeIndex int) keyspace.SlotRange) {
	for regionIndex := range p.shape.Regions {
		for nodeIndex := range nodeCount {
			p.addNode(role, regionIndex, nodeIndex, getSlots(nodeIndex))
		}
	}
}

func (p *planner) addNode(role topology.Role, regionIndex, nodeIndex int, slots keyspace.SlotRange) {
	region := p.regions[regionIndex]
	node := topology.Node{Name: fmt.Sprintf("%s-%s-%d", role, region, nodeIndex), Role: role, Region: region, Slots: slots}
	if role == topology.RoleReplica && nodeIndex < topology.HeadCount && (p.shape.Gateways == 0 || p.shape.KeepsHeads) {
		node.IsHead, node.Slots = true, keyspace.AllSlots
	}
	p.nodes = append(p.nodes, node)
}
