package cache

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/stream"
)

const (
	// forwardHedgeDelay is above hedgeDelay, so that a cache that hedges a fill is not hedged itself.
	forwardHedgeDelay = 25 * time.Millisecond
	maxRemoteCaches   = 2
	// A stream that has stalled for sharedStallDelay when that of a key's owner is cut off has the same fault.
	sharedStallDelay = cutOffDelay * 2 / 3
)

// cacheRoute lists the caches that serve a slot range, the owner first.
type cacheRoute struct {
	slots keyspace.SlotRange
	// peers omits this node. The first groupPeerCount of them form one group.
	peers          []*routing.Peer
	groupPeerCount int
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
		route.groupPeerCount = len(route.peers)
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

// forwardItems starts a part of the read for each other shard that items belong to.
func (p *pendingRead) forwardItems(items []*lookup.Item) {
	if len(items) == 0 {
		return
	}
	groups := map[*cacheRoute][]*lookup.Item{}
	for _, item := range items {
		if route := p.layout.findCacheRoute(item.Key); route != nil && !p.batch.IsForwarded {
			groups[route] = append(groups[route], item)
		} else {
			item.Refuse(fmt.Sprintf("no cache found for slot=%d: node=%s holds slots=%s", keyspace.ComputeSlot(item.Key), p.layout.self.Name, p.layout.self.Slots))
			p.countRefusal(item, lookup.CodeUnavailable)
		}
	}
	for route, group := range groups {
		p.openPartCount.Add(1)
		batch := &lookup.Batch{}
		batch.Arena.Memory.Budget, p.forwarded = p.batch.Arena.Memory.Budget, append(p.forwarded, batch)
		p.cache.startWork(func() { p.forwardGroup(route, group, batch) })
	}
}

func (p *pendingRead) forwardGroup(route *cacheRoute, items []*lookup.Item, batch *lookup.Batch) {
	batch.RequestHeader = p.batch.RequestHeader
	batch.IsForwarded, batch.Timeout = true, p.computeTimeout()
	batch.Settings = p.layout.selectSettings(p.batch)
	for _, item := range items {
		batch.AddRepeatedKey(item, item.Floor)
	}
	// The owner does not see a later request arrive.
	batch.BlocksReplies = batch.BlocksReplies || p.batch.NextRequest != nil
	p.cache.pool.Read(p.cache.ctx, batch, listItemIndexes(batch), route.buildOptions(forwardHedgeDelay, batch.Timeout))
	if batch.BlocksReplies && slices.ContainsFunc(batch.Items, lacksFloor) && !p.blocksStalledCache() {
		p.forwardUntilBlocking(route, batch)
	}
	reserveReply(batch)
	var table *tableRoute
	for i, item := range items {
		if table == nil || !table.hasKey(item.Key) {
			table = p.layout.findTableRoute(p.batch, item)
		}
		// The owner may not have this cache's settings yet.
		item.Answer = batch.Items[i].Answer
		item.Limits = item.Limits.Intersect(table.Path.Limits)
		// The key's owner has counted any other refusal.
		p.countRefusal(item, lookup.CodeUnavailable, lookup.CodeDeadlineExceeded)
	}
	p.finishPart()
}

// buildOptions asks a second cache of the group after a refusal. Another region takes the excess of an overload.
func (r *cacheRoute) buildOptions(hedgeDelay, timeout time.Duration) *routing.ReadOptions {
	return &routing.ReadOptions{
		Peers: r.peers, RemotePeerCount: len(r.peers) - r.groupPeerCount,
		HedgeDelay: hedgeDelay, Timeout: timeout, MaxReplies: min(max(r.groupPeerCount, 1), 2),
	}
}

func lacksFloor(item lookup.Item) bool { return item.Code == lookup.CodeFloorNotReached }

// blocksStalledCache reports whether a later request waits behind the read on a cache whose own stream has stalled.
// Beside a stream that advances, the owner's stall is no partition of the region.
func (p *pendingRead) blocksStalledCache() bool {
	return p.batch.IsBlocking() && p.layout.getBaseDataset().follower.Load().MeasureStall(p.cache.env.Clock.Now()) >= sharedStallDelay
}

// forwardUntilBlocking lets the owner wait for its stream until blocksStalledCache. The outcomes of refused are
// replaced only if the owner then decides on every key.
func (p *pendingRead) forwardUntilBlocking(route *cacheRoute, refused *lookup.Batch) {
	batch := &lookup.Batch{RequestHeader: refused.RequestHeader}
	batch.BlocksReplies, batch.Timeout = false, p.computeTimeout()
	for i := range refused.Items {
		batch.AddRepeatedKey(&refused.Items[i], refused.Items[i].Floor)
	}
	ctx, cancel := context.WithCancel(p.cache.ctx)
	var review sync.WaitGroup
	review.Go(func() {
		defer cancel()
		for nextRequest := p.batch.NextRequest; ctx.Err() == nil && !p.blocksStalledCache(); {
			select {
			case <-nextRequest:
				nextRequest = nil
			case <-time.After(reviewInterval):
			case <-ctx.Done():
			}
		}
	})
	p.cache.pool.Read(ctx, batch, listItemIndexes(batch), route.buildOptions(batch.Timeout, batch.Timeout))
	cancel()
	review.Wait()
	for i := range batch.Items {
		if item := &batch.Items[i]; item.State != lookup.StateAnswered && !holdsOnEveryCache(&item.Answer) {
			return
		}
	}
	refused.Items = batch.Items
}

// reserveReply charges the values of another cache's reply. They share its memory, so they are refused together.
func reserveReply(batch *lookup.Batch) {
	valueBytes := 0
	for i := range batch.Items {
		valueBytes += len(batch.Items[i].Value)
	}
	// The replies of two caches can together exceed the limit, which the completed read applies.
	var refusal lookup.Answer
	if batch.Arena.ReserveValue(&refusal, min(valueBytes, keyspace.MaxReadBytes)) {
		return
	}
	for i := range batch.Items {
		if item := &batch.Items[i]; item.Found {
			item.Answer = refusal
		}
	}
}
