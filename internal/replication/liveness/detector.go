// Package liveness decides which caches of a region are advertised to Redis clients, without the source.
//
// Each cache polls its neighbors, at distances of 1, 2, 4 and so on in the region's list, for what they
// have heard of every cache. A neighbor holds each poll for a while, so it can pass on at once that a process
// has exited. The result is only a routing hint: no promise depends on it.
//
// Invariants, each with the test that checks it:
//
//   - A silent cache is omitted within 3 s, and a live one is not (TestLargeRegionOmitsExactlyTheDeadCaches).
//   - A killed cache is omitted without a timeout (TestKilledCacheIsOmittedAtOnce).
//   - A stopping cache is omitted while it still serves (TestStoppingCacheIsOmitted).
//   - A stale cache is omitted only beside a fresh one of its shard (TestStaleCacheIsOmittedOnlyBesideFreshOne).
//   - A cache that may be cut off does not draw clients to itself (TestIsolatedCacheKeepsAdvertisingOthers).
//   - A cache counts as cut off beside others that may serve, and never for a source outage (TestCutOffCache).
package liveness

import (
	"cmp"
	"context"
	"maps"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	pollInterval   = 500 * time.Millisecond
	updateInterval = 200 * time.Millisecond
	// idleTimeout is twice the time in which a report crosses a region of 200 caches.
	idleTimeout = 2500 * time.Millisecond
	// staleTimeout lets the caches of a shard recover from an outage one after another.
	staleTimeout = 1500 * time.Millisecond
)

// report is what a cache has said of itself at issuedAt or, with hasExited, what a neighbor has observed.
// A stopping cache reports its own exit in advance.
type report struct {
	issuedAt           freshness.Moment
	isFresh, hasExited bool
}

// cacheState is what is known of one cache.
type cacheState struct {
	name  string
	slots keyspace.SlotRange
	report
	// listedAt stands in for a report of a cache that has just appeared in the topology.
	listedAt freshness.Moment
	// caughtUpAt is when the cache was last fresh, or no other of its shard was.
	caughtUpAt clock.Time
	// isRefusing says that the last dial found the host up and the process gone.
	isRefusing bool
}

// Cache is the state of the Detector's own node.
type Cache interface {
	// GetBaseAge returns the age of the stream of the base tables.
	GetBaseAge() time.Duration
	// IsIsolated reports whether the cache reaches none of its replicas, and no cache of its slots in any region.
	IsIsolated() bool
}

// Detector follows the caches of its node's region.
type Detector struct {
	// Assignments are those of the region, without the dead and the stale caches.
	Assignments *watch.Value[[]topology.Assignment]

	env   *environment.Environment
	cache Cache
	// lastExited is the name of the cache whose exit was reported last.
	lastExited *watch.Value[string]

	mutex sync.Mutex
	// states holds the active caches by the hash of their name.
	states map[uint64]*cacheState
	pauses watch.PauseDetector
}

// New registers the service of a cache. Run maintains env.IsCutOff.
func New(env *environment.Environment, cache Cache) *Detector {
	d := &Detector{env: env, cache: cache, lastExited: watch.NewValue("")}
	d.Assignments = watch.NewValue(env.Topology.Load().ListAssignments(env.Self.Region))
	env.Server.Handle(wire.ServiceLiveness, d.serveReports)
	return d
}

// Run works until ctx ends.
func (d *Detector) Run(ctx context.Context) {
	var polling sync.WaitGroup
	defer polling.Wait()
	polling.Go(func() { members.RunForEach(ctx, d.env.Topology, d.listNeighbors, d.pollNeighbor) })
	var lastPlacement *topology.Map
	var lastConditions map[string]condition
	for ctx.Err() == nil {
		placement, changed := d.env.Topology.Watch()
		_, exited := d.lastExited.Watch()
		if placement != lastPlacement {
			d.adoptTopology(placement)
		}
		if conditions := d.updateConditions(); placement != lastPlacement || !maps.Equal(conditions, lastConditions) {
			if !maps.Equal(conditions, lastConditions) {
				d.env.Logger.Info("the caches that CLUSTER SLOTS omits have changed", "omitted", conditions)
			}
			d.Assignments.Store(reassignSlots(placement.ListAssignments(d.env.Self.Region), conditions))
			lastPlacement, lastConditions = placement, conditions
		}
		select {
		case <-time.After(watch.ComputeTickDelay(d.env.Self.Name, updateInterval)):
		case <-changed:
		case <-exited:
		case <-ctx.Done():
		}
	}
}

func (d *Detector) listCaches(placement *topology.Map) []topology.Node {
	return placement.SelectNodes(func(node *topology.Node) bool {
		return node.Role == topology.RoleCache && node.Region == d.env.Self.Region
	})
}

// listNeighbors gives a cache that is not active the position of the first.
func (d *Detector) listNeighbors(placement *topology.Map) (neighbors []topology.Node) {
	caches := d.listCaches(placement)
	position := max(0, slices.IndexFunc(caches, func(node topology.Node) bool { return node.Name == d.env.Self.Name }))
	for i, node := range caches {
		distance := (i - position + len(caches)) % len(caches)
		if node.Name != d.env.Self.Name && bits.OnesCount(uint(min(distance, len(caches)-distance))) <= 1 {
			neighbors = append(neighbors, node)
		}
	}
	return neighbors
}

func (d *Detector) adoptTopology(placement *topology.Map) {
	now, states := d.env.Clock.Now(), map[uint64]*cacheState{}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, node := range d.listCaches(placement) {
		hash := xxh3.HashString(node.Name)
		states[hash] = cmp.Or(d.states[hash], &cacheState{name: node.Name, listedAt: freshness.NewMoment(now), caughtUpAt: now})
		states[hash].slots = node.Slots
	}
	d.states = states
}

func (d *Detector) isSilent(state *cacheState, now clock.Time) bool {
	return d.pauses.DiscountPauses(max(state.issuedAt, state.listedAt).ComputeAge(now)) > idleTimeout
}

// updateConditions returns the caches that are not healthy.
func (d *Detector) updateConditions() map[string]condition {
	age, now, isStopping := d.cache.GetBaseAge(), d.env.Clock.Now(), d.env.IsStopping.Load()
	isFresh := !slices.ContainsFunc(d.env.Config.Load().Paths, func(path *config.Path) bool { return age > path.Limits.Budget })
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.pauses.ExpectWakeup(updateInterval)
	if self := d.states[xxh3.HashString(d.env.Self.Name)]; self != nil {
		d.mergeReport(self, report{issuedAt: freshness.NewMoment(now), isFresh: isFresh, hasExited: isStopping})
	}
	silentCount, hasFreshCache := 0, map[keyspace.SlotRange]bool{}
	for _, state := range d.states {
		if d.isSilent(state, now) {
			silentCount++
		} else if state.isFresh {
			hasFreshCache[state.slots] = true
		}
	}
	// Without watermarks or a majority, silence more likely means that this cache is cut off.
	trustsSilence := age < staleTimeout || 2*silentCount < len(d.states)
	conditions := map[string]condition{}
	for _, state := range d.states {
		switch isSilent := d.isSilent(state, now); {
		case state.hasExited || isSilent && (trustsSilence || state.isRefusing):
			conditions[state.name] = conditionDead
		case isSilent || state.isFresh || !hasFreshCache[state.slots]:
			state.caughtUpAt = now
		case now.Sub(state.caughtUpAt) >= staleTimeout:
			conditions[state.name] = conditionStale
		}
	}
	d.env.IsCutOff.Store(!isFresh && (conditions[d.env.Self.Name] == conditionStale || d.isInMinority(now)))
	return conditions
}

// isInMinority reports whether most caches of the region are out of reach, and not known to have exited. A source
// outage silences no cache. Cache.IsIsolated decides a tie, and for a region's only cache. The caller holds mutex.
func (d *Detector) isInMinority(now clock.Time) bool {
	reachableCount, unreachableCount := 0, 0
	for _, state := range d.states {
		if state.hasExited || state.isRefusing {
			continue
		} else if d.isSilent(state, now) {
			unreachableCount++
		} else {
			reachableCount++
		}
	}
	if unreachableCount > reachableCount {
		return true
	}
	isOtherCache := func(node topology.Node) bool {
		return node.Role == topology.RoleCache && node.Name != d.env.Self.Name
	}
	isOnlyCache := len(d.states) == 1 && slices.ContainsFunc(d.env.Topology.Load().Nodes, isOtherCache)
	return (unreachableCount == reachableCount || isOnlyCache) && d.cache.IsIsolated()
}
