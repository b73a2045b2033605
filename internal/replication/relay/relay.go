// Package relay shares one bypass stream among the cache groups and view builders of a region, so that
// each change leaves the source about once for the region. It only saves bandwidth: a subscriber that
// finds no relay, or a lagging one, turns to the source as it would to any younger candidate.
//
// Invariants, with the tests that check them:
//   - A relay serves only requests whose every table it receives (TestRelayServesOnlyItsTables).
//   - It subscribes only while it is needed (TestRegionSharesOneStreamWhileNeeded).
//   - One that cannot keep up leaves the bandwidth to the streams of single paths (TestStarvedRelayStops).
package relay

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/transport/routing"
)

const (
	// The last relayCount caches of a region with at least minCacheCount are its relays.
	relayCount    = 2
	minCacheCount = 10
	// maxRelayedBudget excludes the paths that outlast most lags without a bypass stream.
	maxRelayedBudget = time.Minute
	tailBytes        = 64 << 20
	// A stream starts historyLength observations before the node's position, which its subscribers may trail.
	historyLength = 4
	idleTimeout   = 2 * time.Second
	// A stream that is older than starvationFactor ejection thresholds ends, and is retried after retryDelay.
	starvationFactor = 3
	retryDelay       = 250 * time.Millisecond
)

var errNoReset = errors.New("a relay has no snapshots")

// ListNodes returns the relays of region, the preferred one first.
func ListNodes(placement *topology.Map, region string) (relays []topology.Node) {
	for i, cacheCount := len(placement.Nodes)-1, 0; i >= 0; i-- {
		if node := &placement.Nodes[i]; node.Role == topology.RoleCache && node.Region == region {
			if cacheCount++; cacheCount <= relayCount {
				relays = append(relays, *node)
			} else if cacheCount == minCacheCount {
				return relays
			}
		}
	}
	return nil
}

// ListCandidates returns the relays of env's region in the order that spreads their subscribers.
func ListCandidates(env *environment.Environment) []stream.Candidate {
	placement := env.Topology.Load()
	return stream.NewCandidates(stream.OrderByPreference(placement, env.Self, ListNodes(placement, env.Self.Region)))
}

// Relay is part of every cache, and does nothing unless ListNodes names the cache.
type Relay struct {
	env         *environment.Environment
	pool        *routing.Pool
	listSources func() []stream.Candidate

	// tables is empty unless the node is a relay, and feed is nil while it has no stream.
	tables      atomic.Pointer[[]string]
	feed        atomic.Pointer[feed]
	isRequested atomic.Bool

	// These belong to the caller of Update.
	positions         []freshness.CommitIndex
	neededAt, retryAt time.Time
}

// New returns a Relay. listSources returns the candidates for a bypass stream from the source.
func New(env *environment.Environment, pool *routing.Pool, listSources func() []stream.Candidate) *Relay {
	return &Relay{env: env, pool: pool, listSources: listSources}
}

// Covers reports whether request is for FindFeed.
func (r *Relay) Covers(request *stream.Request) bool {
	tables := r.tables.Load()
	return tables != nil && containsRequest(*tables, request)
}

func containsRequest(tables []string, request *stream.Request) bool {
	return request.Dataset == stream.BaseDataset && len(request.Filter.Tables) > 0 &&
		!slices.ContainsFunc(request.Filter.Tables, func(name string) bool { return !slices.Contains(tables, name) })
}

// FindFeed is stream.Publisher.FindFeed. If there is no stream, the next Update starts one.
func (r *Relay) FindFeed(request *stream.Request) (stream.Feed, error) {
	r.isRequested.Store(true)
	if current := r.feed.Load(); current != nil && containsRequest(current.tables, request) {
		return current, nil
	}
	return nil, fmt.Errorf("node=%s does not relay tables=%v", r.env.Self.Name, request.Filter.Tables)
}

// Update starts or ends the stream. It is called periodically, with the state of the node's own base stream.
func (r *Relay) Update(position freshness.CommitIndex, isLagging bool) {
	tables := r.listTables()
	r.tables.Store(&tables)
	if position > 0 && !slices.Contains(r.positions, position) {
		r.positions = append(r.positions[max(0, len(r.positions)-historyLength):], position)
	}
	if r.isRequested.Swap(false) || isLagging {
		r.neededAt = time.Now()
	}
	isNeeded := len(tables) > 0 && time.Since(r.neededAt) < idleTimeout
	maxAge := starvationFactor * stream.ComputeEjectionThreshold(r.env.Config.Load())
	switch current := r.feed.Load(); {
	case current == nil:
		if isNeeded && len(r.positions) > 0 && time.Now().After(r.retryAt) {
			r.startStream(tables, r.positions[0])
		}
	case !isNeeded || !slices.Equal(current.tables, tables):
		r.Stop()
	case min(time.Since(current.startedAt), current.tracker.Load().ComputeAge(r.env.Clock.Now())) > maxAge:
		r.retryAt = time.Now().Add(retryDelay)
		r.Stop()
	}
}

// listTables returns nothing unless the node is a relay and bypass streams may carry values.
func (r *Relay) listTables() (names []string) {
	configuration := r.env.Config.Load()
	if _, isRelay := r.listPredecessors(); !isRelay || configuration.Escalation.MaxBypassBandwidth == 0 || configuration.Escalation.BypassForm == config.BypassHashes {
		return nil
	}
	for _, table := range configuration.Tables {
		if table.View == nil && table.Path.Limits.Budget <= maxRelayedBudget {
			names = append(names, table.Name)
		}
	}
	return names
}

// listPredecessors returns the relays that this one may follow without a cycle.
func (r *Relay) listPredecessors() (predecessors []topology.Node, isRelay bool) {
	relays := ListNodes(r.env.Topology.Load(), r.env.Self.Region)
	index := slices.IndexFunc(relays, func(node topology.Node) bool { return node.Name == r.env.Self.Name })
	return relays[:max(0, index)], index >= 0
}

func (r *Relay) startStream(tables []string, position freshness.CommitIndex) {
	ctx, cancel := context.WithCancel(context.Background())
	started := &feed{
		Tail: change.NewTail(position, tailBytes), tracker: freshness.NewTracker(position), tables: tables,
		startedAt: time.Now(), cancel: cancel, ended: make(chan error, 1),
	}
	budget := r.env.Config.Load().Paths[0].Limits.Budget
	follower := stream.NewFollower(r.env, stream.FollowerOptions{
		Request: stream.Request{Filter: change.Filter{Slots: keyspace.AllSlots, Tables: tables}, IdleInterval: stream.ComputeIdleInterval(budget)},
		ListCandidates: func() []stream.Candidate {
			predecessors, _ := r.listPredecessors()
			return append(stream.NewCandidates(predecessors), r.listSources()...)
		},
		GetBudget: func() time.Duration { return budget },
		Pool:      r.pool, Sink: started, Tracker: started.tracker,
	})
	go func() { started.ended <- follower.Run(ctx) }()
	r.feed.Store(started)
	r.env.Logger.Info("relay started", "position", position)
}

// Stop ends the stream, if there is one. It must not run concurrently with Update.
func (r *Relay) Stop() {
	if current := r.feed.Swap(nil); current != nil {
		current.cancel()
		r.env.Logger.Info("relay stopped", "error", <-current.ended)
	}
}

// feed is one run of the stream: a stream.Sink and a stream.Feed.
type feed struct {
	*change.Tail
	tracker   *freshness.Tracker
	tables    []string
	startedAt time.Time
	cancel    context.CancelFunc
	ended     chan error
}

func (f *feed) ApplySegment(segment change.Segment) error {
	f.Append(segment)
	return nil
}

func (*feed) BeginReset(freshness.CommitIndex) (change.Restore, error) { return nil, errNoReset }

func (f *feed) GetTracker() *freshness.Tracker { return f.tracker }

func (*feed) OpenSnapshot(change.Filter) (change.Snapshot, error) { return nil, errNoReset }
