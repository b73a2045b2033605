package cache

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/stream/fanout"
)

const (
	// maxWatchedTargets bounds the keys and prefixes of all watches. A target counts once more for each
	// targetUnitBytes.
	maxWatchedTargets = 200_000
	targetUnitBytes   = 256
	// maxWatchQueueBytes bounds the changes that wait for all watchers.
	maxWatchQueueBytes = 256 << 20
	// foreignFeedLinger is how long the stream of another shard outlasts its last watch.
	foreignFeedLinger = 10 * time.Second
)

// watchRegistry is what the watches of a cache share.
type watchRegistry struct {
	watchCount, targetCount, reloadCount atomic.Int64
	queueBudget                          fanout.Budget
	// loadSlots holds an element for each large load that is admitted. loadLimiter bounds their bytes.
	loadSlots   chan struct{}
	loadLimiter *rate.Limiter

	mutex        sync.Mutex
	foreignFeeds map[feedID]*foreignFeed
}

func newWatchRegistry() *watchRegistry {
	return &watchRegistry{
		queueBudget:  fanout.Budget{MaxBytes: maxWatchQueueBytes},
		loadSlots:    make(chan struct{}, maxLargeLoadCount),
		loadLimiter:  rate.NewLimiter(rate.Limit(loadBytesPerProcessor*runtime.GOMAXPROCS(0)), maxUpdateBytes),
		foreignFeeds: map[feedID]*foreignFeed{},
	}
}

func countTargetUnits(targets []rowwatch.Target) (unitCount int64) {
	for _, target := range targets {
		unitCount += int64(1 + len(target.Key)/targetUnitBytes)
	}
	return unitCount
}

func (r *watchRegistry) admitWatch(targets []rowwatch.Target) error {
	if unitCount := countTargetUnits(targets); r.targetCount.Add(unitCount) > maxWatchedTargets {
		r.targetCount.Add(-unitCount)
		return fmt.Errorf("%w: a cache holds up to %d keys and prefixes", rowwatch.ErrLimit, maxWatchedTargets)
	}
	r.watchCount.Add(1)
	return nil
}

func (r *watchRegistry) releaseWatch(targets []rowwatch.Target) {
	r.targetCount.Add(-countTargetUnits(targets))
	r.watchCount.Add(-1)
}

// feedID identifies the stream of a dataset for the slots of another shard.
type feedID struct {
	dataset, definition string
	slots               keyspace.SlotRange
}

// foreignFeed follows such a stream while it has watches. It keeps no rows: those are read from the shard's caches.
type foreignFeed struct {
	*fanout.Feed
	cancel context.CancelFunc
	// userCount is guarded by watchRegistry.mutex.
	userCount int
}

// identifyFeed returns the stream of d that has slot. Its slots are those of a cache, so that upstreams hold them.
func (l *layout) identifyFeed(d *dataset, slot keyspace.Slot) (_ feedID, isFound bool) {
	id := feedID{dataset: d.request.Dataset, definition: d.request.Definition, slots: l.self.Slots}
	if id.slots.Contains(slot) {
		return id, true
	}
	for i := range l.placement.Nodes {
		if node := &l.placement.Nodes[i]; node.Role == topology.RoleCache && node.Slots.Contains(slot) &&
			(!isFound || id.slots.Covers(node.Slots)) {
			id.slots, isFound = node.Slots, true
		}
	}
	return id, isFound
}

// acquireFeed returns the feed with id, a result of identifyFeed for d, which is followed until release.
func (c *Cache) acquireFeed(d *dataset, id feedID) (_ *fanout.Feed, release func()) {
	if id.slots == d.request.Filter.Slots {
		return d.feed, func() {}
	}
	r := c.watches
	r.mutex.Lock()
	defer r.mutex.Unlock()
	feed := r.foreignFeeds[id]
	if feed == nil {
		feed = c.startForeignFeed(d, id.slots)
		r.foreignFeeds[id] = feed
	}
	feed.userCount++
	return feed.Feed, func() {
		time.AfterFunc(foreignFeedLinger, func() {
			r.mutex.Lock()
			defer r.mutex.Unlock()
			if feed.userCount--; feed.userCount == 0 {
				delete(r.foreignFeeds, id)
				feed.cancel()
			}
		})
	}
}

func (c *Cache) startForeignFeed(d *dataset, slots keyspace.SlotRange) *foreignFeed {
	ctx, cancel := context.WithCancel(c.ctx)
	feed, request := fanout.NewFeed(freshness.NewTracker(0), nil), d.request
	request.Filter.Slots = slots
	listCandidates := func() []stream.Candidate {
		if request.Dataset == stream.BaseDataset {
			return streaming.ListBaseCandidates(c.env, slots)
		}
		placement := c.env.Topology.Load()
		builders := placement.ListHolders(topology.RoleView, slots)
		return stream.NewCandidates(stream.OrderByPreference(placement, c.env.Self, builders))
	}
	follower := streaming.NewFollower(c.env, c.pool, stream.FollowerOptions{
		Request: request, ListCandidates: listCandidates, GetBudget: d.getBudget, Sink: feed, Tracker: feed.Tracker,
	})
	c.startGoroutine(func() {
		if err := follower.Run(ctx); err != nil {
			c.env.Logger.Error("change stream for watches failed", "slots", slots.String(), "error", err)
		}
	})
	return &foreignFeed{Feed: feed, cancel: cancel}
}
