package cache

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/transport/routing"
)

const (
	// forwardHedgeDelay is above hedgeDelay, so that a cache that hedges a fill is not hedged itself.
	forwardHedgeDelay = 25 * time.Millisecond
	maxRemoteCaches   = 2
)

// cacheRoute lists the caches that serve a slot range, the owner first.
type cacheRoute struct {
	slots keyspace.SlotRange
	// peers omits this node. The first groupPeerCount of them form one group.
	peers          []*routing.Peer
	groupPeerCount int
	// owner is nil unless another cache of this node's region owns the slots.
	owner *routing.Peer
}

// buildCacheRoutes returns the routes of the local region, and those of other regions if it lacks slots.
func (c *Cache) buildCacheRoutes(current *layout) []cacheRoute {
	self, placement := current.self, current.placement
	remoteCaches := stream.OrderByPreference(placement, self, placement.SelectNodes(func(node *topology.Node) bool {
		return node.Role == topology.RoleCache && node.Region != self.Region
	}))
	var routes []cacheRoute
	for _, assignment := range placement.ListAssignments(self.Region) {
		route := cacheRoute{slots: assignment.Slots}
		for _, node := range assignment.Caches {
			if node.Name != self.Name {
				route.peers = append(route.peers, c.pool.GetPeer(node.NodeAddress))
			}
		}
		if route.groupPeerCount = len(route.peers); assignment.Caches[0].Name != self.Name {
			route.owner = route.peers[0]
		}
		for _, node := range remoteCaches {
			if node.Slots.Covers(route.slots) && len(route.peers) < route.groupPeerCount+maxRemoteCaches {
				route.peers = append(route.peers, c.pool.GetPeer(node.NodeAddress))
			}
		}
		routes = append(routes, route)
	}
	localCount := len(routes)
	for _, node := range remoteCaches {
		position := slices.IndexFunc(routes[localCount:], func(route cacheRoute) bool { return route.slots == node.Slots })
		if position < 0 {
			position, routes = len(routes)-localCount, append(routes, cacheRoute{slots: node.Slots})
		}
		route := &routes[localCount+position]
		route.peers = append(route.peers, c.pool.GetPeer(node.NodeAddress))
	}
	return routes
}

func (l *layout) findCacheRoute(key []byte) *cacheRoute {
	slot := keyspace.ComputeSlot(key)
	for i := range l.cacheRoutes {
		if l.cacheRoutes[i].slots.Contains(slot) {
			return &l.cacheRoutes[i]
		}
	}
	return nil
}

// findOwner returns the other cache that escalates key for the group, or nil if this one must.
func (l *layout) findOwner(key []byte) *routing.Peer {
	if route := l.findCacheRoute(key); route != nil && route.owner != nil && !route.owner.IsEjected() {
		return route.owner
	}
	return nil
}

// forwardItems starts to read keys of other shards from their caches, and returns a function that waits.
func (p *pendingRead) forwardItems(ctx context.Context, items []*lookup.Item) (wait func()) {
	if len(items) == 0 {
		return func() {}
	}
	groups := map[*cacheRoute][]*lookup.Item{}
	for _, item := range items {
		state, route := p.findTableState(item), p.layout.findCacheRoute(item.Key)
		switch {
		case state == nil:
		case route == nil || p.batch.IsForwarded:
			item.Refuse(fmt.Sprintf("no cache found for slot=%d: node=%s holds slots=%s", keyspace.ComputeSlot(item.Key), p.layout.self.Name, p.layout.self.Slots))
		default:
			groups[route] = append(groups[route], item)
			state.route.counters.add(p.stripeIndex, counterForwarded, 1)
		}
	}
	var calls sync.WaitGroup
	c := p.cache
	for route, group := range groups {
		batch := &lookup.Batch{Budget: p.batch.Budget, Reserve: p.batch.Reserve, RequiresFresh: p.batch.RequiresFresh, IsForwarded: true}
		calls.Go(func() { c.forwardGroup(ctx, route, batch, group) })
	}
	return calls.Wait
}

func (c *Cache) forwardGroup(ctx context.Context, route *cacheRoute, batch *lookup.Batch, items []*lookup.Item) {
	for _, item := range items {
		batch.AddKey(item.Key, item.Floor)
	}
	// After a refusal, a second cache of the group is worth asking; another region would only delay it.
	c.pool.Read(ctx, batch, listItemIndexes(batch), &routing.ReadOptions{
		Peers: route.peers, HedgeDelay: forwardHedgeDelay, Timeout: lookup.MaxDuration, MaxReplies: min(max(route.groupPeerCount, 1), 2),
	})
	for i, item := range items {
		item.Answer = batch.Items[i].Answer
	}
}
