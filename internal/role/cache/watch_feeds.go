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
	"github.com/betterfield/freshpath/internal/protocol/memory"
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
	// An idle watch takes about idleWatchBytes, for its goroutine, plan and timers, and watchedUnitBytes for each unit.
	idleWatchBytes, watchedUnitBytes = 15 << 10, 1 << 10
	// These bound the idle watches, the changes that wait for all watchers, and the rows that were read for them. Each
	// also has a divisor of the spare memory.
	maxIdleWatchBytes, idleWatchDivisor   = 768 << 20, 4
	maxWatchQueueBytes, watchQueueDivisor = 256 << 20, 8
	maxWatchRowBytes, watchRowDivisor     = 256 << 20, 12
	// foreignFeedLinger is how long the stream of another shard outlasts its last watch.
	foreignFeedLinger = 10 * time.Second
)

// watchRegistry is what the watches of a cache share.
type watchRegistry struct {
	watchCount, targetCount, reloadCount atomic.Int64
	queueBudget                          fanout.Budget
	// rowBudget is apart from that of the replies, so that slow watchers get no read refused.
	rowBudget memory.Budget
	// spareBytes is that from which the budgets derive.
	spareBytes atomic.Int64
	// loadSlots holds an element for each large load that is admitted. loadLimiter bounds their bytes.
	loadSlots   chan struct{}
	loadLimiter *rate.Limiter

	mutex        sync.Mutex
	foreignFeeds map[feedID]*foreignFeed
}

func newWatchRegistry() *watchRegistry {
	return &watchRegistry{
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

// admitWatch also fits the budgets into spareBytes.
func (r *watchRegistry) admitWatch(targets []rowwatch.Target, spareBytes int64) error {
	if r.spareBytes.Load() != spareBytes {
		r.queueBudget.MaxBytes.Store(min(maxWatchQueueBytes, spareBytes/watchQueueDivisor))
		r.rowBudget.SetLimit("unsent watch rows", int(min(maxWatchRowBytes, spareBytes/watchRowDivisor)))
		r.spareBytes.Store(spareBytes)
	}
	watchCount, unitCount := r.watchCount.Add(1), r.targetCount.Add(countTargetUnits(targets))
	var err error
	if maxBytes := min(maxIdleWatchBytes, spareBytes/idleWatchDivisor); unitCount > maxWatchedTargets {
		err = fmt.Errorf("%w: a cache holds up to %d keys and prefixes", rowwatch.ErrLimit, maxWatchedTargets)
	} else if watchCount*idleWatchBytes+unitCount*watchedUnitBytes > maxBytes {
		err = fmt.Errorf("%w: watch_count=%d target_count=%d exceed max_bytes=%d",
			rowwatch.ErrLimit, watchCount, unitCount, maxBytes)
	}
	if err != nil {
		r.releaseWatch(targets)
	}
	return err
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
