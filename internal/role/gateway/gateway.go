// Package gateway is the role between the source and the other nodes of a region. It holds no rows and
// nothing on disk. It passes one change stream down to many subscribers, and their commits and escalations up.
//
// Invariants, with the tests that check them:
//   - The source has one subscriber for each gateway, also while gateways fail (TestGatewayFaultsStayOffTheSource).
//   - A restart costs no subscriber a reset (TestRestartContinuesFromReplicas).
//   - Its age comes only from upstream watermarks (TestRestartDuringSourceOutage).
package gateway

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/escalation"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
	"github.com/betterfield/freshpath/internal/write"
)

// A starting gateway waits startTimeout for the position of one of its region's replicas of each shard, and then
// otherReplicasTimeout for the others. Without any, its log starts some seconds back in the source's.
const (
	startTimeout         = 2 * time.Second
	otherReplicasTimeout = 100 * time.Millisecond
)

// Gateway is an environment.Role.
type Gateway struct {
	env      *environment.Environment
	pool     *routing.Pool
	log      *recentLog
	follower *stream.Follower
	// tasks run until their context ends.
	tasks []func(context.Context) error
}

// New returns a Gateway and registers its services.
func New(env *environment.Environment) *Gateway {
	g := &Gateway{
		env: env, pool: routing.NewPool(env.Endpoint, wire.ServiceRead, env.Clock),
		log: &recentLog{Tail: change.NewTail(0, maxLogBytes), tracker: freshness.NewTracker(0)},
	}
	g.follower = streaming.NewFollower(env, g.pool, stream.FollowerOptions{
		Request:        stream.Request{Filter: change.Filter{Slots: keyspace.AllSlots}, Reset: stream.ResetToPosition, StartsEarly: true, NeedsEveryTick: true},
		ListCandidates: g.listCandidates,
		GetBudget:      func() time.Duration { return env.Config.Load().Paths[0].Limits.Budget },
		Sink:           g.log, Tracker: g.log.tracker,
	})
	serving.RegisterReadService(env, streaming.NewPublisher(env, g.findFeed), nil)
	g.tasks = append(g.tasks, g.followSource, escalation.NewProxy(env).Run, write.NewRelay(env).Run)
	return g
}

// Run implements environment.Role.
func (g *Gateway) Run(ctx context.Context) error {
	defer g.pool.Close()
	group, ctx := errgroup.WithContext(ctx)
	for _, task := range g.tasks {
		group.Go(func() error { return task(ctx) })
	}
	return group.Wait()
}

func (g *Gateway) followSource(ctx context.Context) error {
	position := g.fetchStartPosition(ctx)
	g.log.Reset(position)
	g.log.tracker.Advance(position, freshness.Watermark{})
	return g.follower.Run(ctx)
}

// fetchStartPosition returns the highest position of the shard that is furthest behind in the region, or zero. Nodes
// without a gateway converge on that of their shard's replicas, so a log that starts there reaches them all.
func (g *Gateway) fetchStartPosition(ctx context.Context) (start freshness.CommitIndex) {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	placement := g.env.Topology.Load()
	parts := placement.DivideByReplicas(keyspace.AllSlots)
	positions := make([]freshness.CommitIndex, len(parts))
	var mutex sync.Mutex
	var calls sync.WaitGroup
	for _, replica := range placement.SelectNodes(func(node *topology.Node) bool {
		return node.Role == topology.RoleReplica && node.Region == g.env.Self.Region
	}) {
		calls.Go(func() {
			request := &stream.Request{Filter: change.Filter{Slots: replica.Slots}}
			status, _ := stream.FetchStatus(ctx, g.env.Clock, g.pool.GetPeer(replica.NodeAddress), request)
			mutex.Lock()
			defer mutex.Unlock()
			for i, part := range parts {
				if replica.Slots.Covers(part) {
					positions[i] = max(positions[i], status.Position)
				}
			}
			if !slices.Contains(positions, 0) {
				time.AfterFunc(otherReplicasTimeout, cancel)
			}
		})
	}
	calls.Wait()
	for _, position := range positions {
		if start == 0 || position != 0 && position < start {
			start = position
		}
	}
	return start
}

// listCandidates returns the source members, and then the nodes that know its last changes and their age
// while it is unreachable.
func (g *Gateway) listCandidates() (candidates []stream.Candidate) {
	placement := g.env.Topology.Load()
	gateways := placement.ListHolders(topology.RoleGateway, keyspace.AllSlots)
	replicas := placement.ListHolders(topology.RoleReplica, keyspace.AllSlots)
	for _, nodes := range [][]topology.Node{members.List(placement), gateways, replicas} {
		candidates = append(candidates, stream.NewCandidates(stream.OrderByPreference(placement, g.env.Self, nodes))...)
	}
	return append(candidates, streaming.ListMergers(placement, g.env.Self, keyspace.AllSlots)...)
}

func (g *Gateway) findFeed(request *stream.Request) (stream.Feed, error) {
	if request.Dataset != stream.BaseDataset {
		return nil, fmt.Errorf("dataset=%q is a view, which only view builders hold", request.Dataset)
	}
	return g.log, nil
}

// GetStatus implements environment.Role.
func (g *Gateway) GetStatus() environment.Status {
	progress := g.log.tracker.Load()
	logStart, _ := g.log.GetBounds()
	status := environment.Status{
		AppliedIndex: progress.Position, Moment: progress.Newest.Moment, IsReady: progress.Newest.Moment != freshness.UnknownMoment,
		Details: map[string]any{"log_start_index": logStart},
	}
	if upstream := g.follower.GetUpstream(); upstream != nil {
		status.Details["upstream"] = upstream.Name
	} else if !status.IsReady {
		status.Details["waiting_for"] = "a source member, gateway or replica of each shard that has data"
	}
	return status
}
