package cache

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/hotkeys"
)

const (
	// warmupTimeout bounds how long a join or a rolling restart waits for a cache.
	warmupTimeout = 30 * time.Second
	// maxListedPeerCount bounds the peers whose lists one warm-up fetches at a time.
	maxListedPeerCount = 4
)

// warmupScope is what a warm-up has covered. A change of it calls for another.
type warmupScope struct {
	base       *dataset
	generation uint32
	// ownedSlots are those for which clients ask this cache first.
	ownedSlots keyspace.SlotRange
}

func (l *layout) getWarmupScope() warmupScope {
	base := l.getBaseDataset()
	return warmupScope{base: base, generation: base.rows.LoadState().Generation, ownedSlots: l.ownedSlots}
}

func (s warmupScope) covers(other warmupScope) bool {
	return s.base == other.base && s.generation == other.generation && s.ownedSlots.Covers(other.ownedSlots)
}

// isWarming is true from the moment that a warm-up becomes necessary.
func (c *Cache) isWarming() bool {
	return !c.warmedScope.Load().covers(c.layout.Load().getWarmupScope())
}

// findOwnedSlots treats a cache that is joining or drained as it will be once it is active.
func findOwnedSlots(placement *topology.Map, self topology.Node) keyspace.SlotRange {
	if self.State != topology.StateActive {
		placement = placement.Clone()
		placement.CompleteJoin(self.Name)
		placement.SetState(self.Name, topology.StateActive)
	}
	for _, assignment := range placement.ListAssignments(self.Region) {
		if assignment.Caches[0].Name == self.Name {
			return assignment.Slots
		}
	}
	return self.Slots
}

// keepWarm loads the hot keys after a start, a gap in the stream or a change of the slots, and otherwise saves them.
func (c *Cache) keepWarm() {
	checkpoints, checkpointDue := checkpointer{cache: c}, time.After(computeCheckpointPhase(c.env.Self.Name))
	// The owners under the earlier placement have the keys of new slots.
	placement := c.layout.Load().placement
	for c.ctx.Err() == nil {
		current := c.layout.Load()
		var advanced <-chan struct{}
		if progress, changed := current.getBaseDataset().rows.Tracker.Watch(); c.isWarming() {
			if advanced = changed; progress.GetNominalMoment() != freshness.UnknownMoment {
				scope := current.getWarmupScope()
				c.warmUp(current, placement)
				c.warmedScope.Store(&scope)
				checkpoints, checkpointDue = checkpointer{cache: c}, time.After(computeCheckpointPhase(c.env.Self.Name))
				continue
			}
		} else {
			placement = current.placement
			c.warmedScope.Store(new(current.getWarmupScope()))
		}
		select {
		case <-advanced:
		case <-c.scopeChanges:
		case <-checkpointDue:
			delay := minCheckpointInterval
			if !c.isWarming() {
				c.earlierKeys.Store(nil)
				delay = checkpoints.saveCheckpoint(c.ctx)
			}
			checkpointDue = time.After(delay)
		case <-c.ctx.Done():
		}
	}
}

// reportScopeChange follows a new layout or a gap.
func (c *Cache) reportScopeChange() { watch.SendSignal(c.scopeChanges) }

func (c *Cache) warmUp(current *layout, previous *topology.Map) {
	base := current.getBaseDataset()
	ctx, cancel := context.WithTimeout(base.ctx, warmupTimeout)
	var limiter sync.WaitGroup
	defer limiter.Wait()
	defer cancel()
	limitCtx, endLimit := context.WithCancel(ctx)
	defer endLimit()
	if !base.isRestored.Swap(false) {
		limiter.Go(func() { base.limitFills(limitCtx) })
	}
	startedAt, lists := time.Now(), c.collectLists(ctx, current, previous)
	if len(lists) == 0 {
		return
	}
	// A partition gives more hits for its cost than keys do.
	partitionCount := 0
	for _, list := range lists {
		partitionCount += base.loadPartitions(ctx, list.Partitions, list.holders)
	}
	loader, partitionDuration := newKeyLoader(c, current), time.Since(startedAt)
	defer loader.close()
	for tier := range hotkeys.TierCount {
		loader.loadTier(ctx, lists, tier)
		endLimit()
	}
	c.env.Logger.Info("warmed up", "partition_count", partitionCount, "key_count", loader.keyCount.Load(),
		"duration", time.Since(startedAt).Round(time.Millisecond),
		"partition_duration", partitionDuration.Round(time.Millisecond))
}

// sourcedList is a list with the caches, if any, from which its partitions are copied in place of a replica.
type sourcedList struct {
	*hotkeys.List
	holders []topology.Node
}

// collectLists returns what the cache itself has held, and what the caches of its region hold of its slots. If that is
// nothing, it returns the lists of other regions.
func (c *Cache) collectLists(ctx context.Context, current *layout, previous *topology.Map) (lists []sourcedList) {
	var calls sync.WaitGroup
	calls.Go(func() { lists = c.collectOwnLists(ctx, current) })
	peerLists := c.fetchFromPeers(ctx, current, listEarlierOwners(current, previous))
	calls.Wait()
	if lists = append(slices.DeleteFunc(lists, sourcedList.IsEmpty), peerLists...); len(lists) > 0 {
		return lists
	}
	isLocal := func(node topology.Node) bool { return node.Region == current.self.Region }
	return c.fetchFromPeers(ctx, current, slices.DeleteFunc(current.listPeers(), isLocal))
}

// collectOwnLists returns nothing if the cache still has its entries.
func (c *Cache) collectOwnLists(ctx context.Context, current *layout) (lists []sourcedList) {
	warmed, scope := c.warmedScope.Load(), current.getWarmupScope()
	if warmed.base == scope.base && warmed.generation == scope.generation {
		return nil
	}
	if warmed.base != nil {
		lists = []sourcedList{{List: c.listHotKeys(current.self.Slots)}}
	}
	if warmed.base != nil && warmed.base != scope.base {
		return lists
	}
	// After a start or a gap, only the checkpoint has the partitions.
	for _, node := range current.listCheckpointNodes() {
		if saved := c.fetchList(ctx, node, current.self.Slots); saved != nil {
			return append(lists, sourcedList{List: saved})
		}
	}
	return lists
}

// listEarlierOwners returns the caches of the region that have served the cache's slots: first their owners under
// previous, and then the others of the shard, which take its reads while it is down.
func listEarlierOwners(current *layout, previous *topology.Map) (nodes []topology.Node) {
	var others []topology.Node
	for _, assignment := range previous.ListAssignments(current.self.Region) {
		if assignment.Slots.Overlaps(current.ownedSlots) {
			nodes, others = append(nodes, assignment.Caches[0]), append(others, assignment.Caches[1:]...)
		}
	}
	isListed := map[string]bool{current.self.Name: true}
	return slices.DeleteFunc(append(nodes, others...), func(node topology.Node) bool {
		wasListed := isListed[node.Name]
		isListed[node.Name] = true
		return wasListed
	})
}

// fetchFromPeers returns the lists that are not empty.
func (c *Cache) fetchFromPeers(ctx context.Context, current *layout, nodes []topology.Node) []sourcedList {
	lists := make([]sourcedList, min(len(nodes), maxListedPeerCount))
	var calls sync.WaitGroup
	for i, node := range nodes[:len(lists)] {
		calls.Go(func() {
			if lists[i].List = c.fetchList(ctx, node, current.ownedSlots); node.Region == current.self.Region {
				lists[i].holders = []topology.Node{node}
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(lists, func(list sourcedList) bool { return list.List == nil || list.IsEmpty() })
}

// fetchList returns nil after a failure.
func (c *Cache) fetchList(ctx context.Context, node topology.Node, slots keyspace.SlotRange) *hotkeys.List {
	list, err := hotkeys.Fetch(ctx, c.env.Endpoint, node, slots)
	if err != nil {
		c.env.Logger.Debug("cannot fetch the hot keys", "from", node.Name, "error", err)
		return nil
	}
	return list
}
