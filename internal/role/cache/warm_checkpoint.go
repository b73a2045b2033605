package cache

import (
	"context"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/hotkeys"
	"github.com/betterfield/freshpath/internal/rowcache"
)

const (
	// Two checkpoints are minCheckpointInterval apart, or checkpointDelayPerEntry for each entry, which is about 500
	// times their cost.
	minCheckpointInterval   = 10 * time.Second
	checkpointDelayPerEntry = 50 * time.Microsecond
	// A larger checkpoint would delay the reads of a sole scheduler thread by over a millisecond.
	maxLightCheckpointBytes, maxLightCheckpointEntryCount = 1 << 20, 16 << 10
	// A checkpoint is due once 1/checkpointChangeDivisor of the entries are new, or a partition is.
	checkpointChangeDivisor = 10
	// scanPartEntryCount bounds how long a scan holds the store's lock, to about 0.1 ms.
	scanPartEntryCount = 2048
	// maxCheckpointNodeCount replicas are tried in turn.
	maxCheckpointNodeCount = 3
)

// listHotKeys returns what the cache holds of slots, or held before they changed.
func (c *Cache) listHotKeys(slots keyspace.SlotRange) *hotkeys.List {
	// The first misses of a cache that has just started would keep its peers from asking another region.
	if c.warmedScope.Load().base == nil {
		return &hotkeys.List{}
	}
	if earlier := c.earlierKeys.Load(); earlier != nil {
		return earlier.SelectSlots(slots)
	}
	return c.layout.Load().listHotKeys(slots)
}

// listHotKeys includes the entries that a gap has invalidated, whose keys are as popular.
func (l *layout) listHotKeys(slots keyspace.SlotRange) *hotkeys.List {
	list, table := &hotkeys.List{Partitions: l.getBaseDataset().rows.ListPartitions()}, l.store.Table
	addKey := func(key []byte, popularity int) { list.AddKey(selectTier(popularity), key) }
	partCount := 1 + int(table.GetStatistics().EntryCount)/scanPartEntryCount
	for partIndex := range partCount {
		l.store.Lock()
		table.VisitKeys(partIndex, partCount, addKey)
		l.store.Unlock()
	}
	return list.SelectSlots(slots)
}

// selectTier separates the keys that were read at least three times, once, and never since their fill.
func selectTier(popularity int) int {
	switch {
	case popularity >= 3:
		return 0
	case popularity > 0:
		return 1
	}
	return 2
}

func (l *layout) listCheckpointNodes() []topology.Node {
	nodes := l.getBaseDataset().upstreams.Load().nodes
	return nodes[:min(len(nodes), maxCheckpointNodeCount)]
}

// computeCheckpointPhase returns the delay of a cache's first checkpoint. Caches that start together would otherwise
// write theirs in the same second, in which none could take the reads of another.
func computeCheckpointPhase(nodeName string) time.Duration {
	return minCheckpointInterval - time.Duration(xxh3.HashString(nodeName)%uint64(minCheckpointInterval))
}

// checkpointer saves the names of the cache's entries on a replica, and its partitions on its own disk.
type checkpointer struct {
	cache *Cache
	// saved is the state of the store at the last checkpoint.
	saved      rowcache.Statistics
	partitions partitionSaver
}

// saveCheckpoint does nothing while the entries have hardly changed. It returns the delay before the next call.
func (p *checkpointer) saveCheckpoint(ctx context.Context) time.Duration {
	env, current := p.cache.env, p.cache.layout.Load()
	if err := p.partitions.savePartitions(current.getBaseDataset()); err != nil {
		env.Logger.Warn("cannot save the partitions, so a restart will load them from the replicas", "error", err)
	}
	statistics := current.store.GetStatistics()
	newEntryCount := statistics.EntryCount + statistics.EvictionCount - p.saved.EntryCount - p.saved.EvictionCount
	if newEntryCount <= statistics.EntryCount/checkpointChangeDivisor &&
		statistics.PartitionCount == p.saved.PartitionCount &&
		statistics.DroppedPartitionCount == p.saved.DroppedPartitionCount {
		return minCheckpointInterval
	}
	if statistics.EntryCount > maxLightCheckpointEntryCount {
		threads.Expand()
	}
	encoded := current.listHotKeys(keyspace.AllSlots).Encode()
	for _, node := range current.listCheckpointNodes() {
		err := hotkeys.Save(ctx, env.Endpoint, node, encoded)
		if err == nil {
			p.saved = statistics
			break
		}
		env.Logger.Debug("cannot save the hot keys", "replica", node.Name, "error", err)
	}
	return max(minCheckpointInterval, time.Duration(statistics.EntryCount)*checkpointDelayPerEntry)
}
