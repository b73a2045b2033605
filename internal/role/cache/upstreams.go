package cache

import (
	"context"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
)

const (
	// trimInterval separates two measurements of the upstreams. The window reaches back at least this far
	// before their position, which covers the fills in flight and the second round of a snapshot.
	trimInterval = time.Second
	// statusTimeout bounds the measurement of one upstream, and startTimeout that of all before a stream starts.
	statusTimeout, startTimeout = 400 * time.Millisecond, 500 * time.Millisecond
	maxMeasuredCount            = 3
)

// upstreamList holds the replicas or view builders that fill a dataset. It is immutable.
type upstreamList struct {
	nodes []topology.Node
	// peers are those of nodes, in the order in which a fill asks them.
	peers []*routing.Peer
	// The last remotePeerCount of peers are in other regions.
	remotePeerCount int
}

func newUpstreamList(nodes []topology.Node, peers []*routing.Peer, region string) *upstreamList {
	list := &upstreamList{nodes: nodes, peers: peers}
	for _, peer := range slices.Backward(peers[min(1, len(peers)):]) {
		isPeer := func(node topology.Node) bool { return node.NodeAddress == peer.Address }
		if nodes[slices.IndexFunc(nodes, isPeer)].Region == region {
			break
		}
		list.remotePeerCount++
	}
	return list
}

// listUpstreams puts local nodes first, and within a region those that hold no more than the cache's slots.
func (c *Cache) listUpstreams(current *layout, role topology.Role) *upstreamList {
	self := current.self
	nodes := stream.OrderByPreference(current.placement, self, current.placement.ListHolders(role, self.Slots))
	slices.SortStableFunc(nodes, func(a, b topology.Node) int {
		return computeTier(a, self.Region, self.Slots) - computeTier(b, self.Region, self.Slots)
	})
	var peers []*routing.Peer
	for _, node := range nodes {
		peers = append(peers, c.pool.GetPeer(node.NodeAddress))
	}
	return newUpstreamList(nodes, peers, self.Region)
}

// computeTier is equal for upstreams that are interchangeable, and lower for better ones.
func computeTier(node topology.Node, region string, slots keyspace.SlotRange) (tier int) {
	if node.Region != region {
		tier = 2
	}
	if node.Slots != slots {
		tier++
	}
	return tier
}

// trimWindow discards the changes that the upstreams have applied, but for a windowMargin, until the dataset ends.
func (d *dataset) trimWindow() {
	var applied freshness.CommitIndex
	var margin windowMargin
	for watch.WaitForTick(d.ctx, d.cache.env.Self.Name, trimInterval) {
		trimIndex := margin.selectTrimIndex(d.rows.Tracker.Load().Position, applied, d.getWindowBytes())
		d.trimMutex.Lock()
		isEmpty := d.rows.TrimWindow(trimIndex)
		d.trimMutex.Unlock()
		if list := d.upstreams.Load(); !isEmpty || len(list.nodes) > 0 && list.peers[0].Address != list.nodes[0].NodeAddress {
			applied = d.measureUpstreams(lookup.MaxDuration)
		}
	}
}

// measureUpstreams returns the median position of the best tier that answers, or zero. It ranks an upstream
// that is behind the window last in its own tier, so that fills stay where they are when all lag.
func (d *dataset) measureUpstreams(timeout time.Duration) freshness.CommitIndex {
	env, list, deadline := d.cache.env, d.upstreams.Load(), time.Now().Add(timeout)
	d.store.Lock()
	windowStart := d.rows.GetWindowStart()
	d.store.Unlock()
	var covered, behind, unmeasured, silent []*routing.Peer
	var positions []freshness.CommitIndex
	var bestTier int
	for _, node := range list.nodes {
		peer, tier := d.cache.pool.GetPeer(node.NodeAddress), computeTier(node, env.Self.Region, d.request.Filter.Slots)
		if len(positions) == maxMeasuredCount || len(positions) > 0 && tier != bestTier || time.Until(deadline) <= 0 {
			unmeasured = append(unmeasured, peer)
			continue
		}
		ctx, cancel := context.WithTimeout(d.ctx, min(statusTimeout, time.Until(deadline)))
		status, err := stream.FetchStatus(ctx, env.Clock, peer, &d.request)
		cancel()
		switch {
		case err != nil || status.Moment == freshness.UnknownMoment && status.Position < max(windowStart, 1):
			silent = append(silent, peer)
			continue
		case status.Position < windowStart:
			behind = append(behind, peer)
		default:
			covered = append(covered, peer)
		}
		positions, bestTier = append(positions, status.Position), tier
	}
	if len(positions) == 0 {
		return 0
	}
	peers := slices.Concat(covered, behind, unmeasured, silent)
	d.upstreams.CompareAndSwap(list, newUpstreamList(list.nodes, peers, env.Self.Region))
	if len(covered) > 0 {
		positions = slices.DeleteFunc(positions, func(position freshness.CommitIndex) bool { return position < windowStart })
	}
	slices.Sort(positions)
	return positions[(len(positions)-1)/2]
}
