// Package streaming connects package stream to a node: its environment, topology, disk and metrics.
package streaming

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/members"
	"github.com/betterfield/freshpath/internal/store/scratch"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// NewFollower returns a Follower of the node. pool, for wire.ServiceRead, measures the candidates.
func NewFollower(env *environment.Environment, pool *routing.Pool, options stream.FollowerOptions) *stream.Follower {
	node := nodeAdapter{env: env, pool: pool}
	host := stream.Host{
		Clock: env.Clock, Dialer: node, HasSettings: node.hasSettings,
		Self: env.Self, Validity: &env.Validity, SavedWatermarks: &env.SavedWatermarks, Logger: env.Logger,
		Topology: env.Topology, InjectedLag: env.InjectedLag, GetTightestBudget: node.getTightestBudget,
		RecordWait: env.WriteDelay.RecordWait, GetWriteDelay: env.WriteDelay.GetOwn,
		GetBulkPause:    env.WriteDelay.GetOwnBulkPause,
		CreateSpoolFile: node.createSpoolFile, ReportConflict: node.reportConflict, ApplyQueues: &env.ApplyQueues,
		DecodeFailures: &env.DecodeFailures, LocalPublisher: &env.LocalPublisher,
	}
	if options.Request.Dataset == stream.BaseDataset {
		// A cache needs a replica of its own slots anyway, for its fills.
		options.Request.AcceptsMerge = env.Self.Role != topology.RoleCache
		host.OnConnected = func(upstream topology.Node, displacedUntil time.Time) {
			env.Freezes.DisplacedUntil.Store(&displacedUntil)
			env.Freezes.Upstream.Store(&upstream)
		}
	}
	return stream.NewFollower(host, options)
}

// nodeAdapter supplies the stream.Dialer and the callbacks of a stream.Host.
type nodeAdapter struct {
	env  *environment.Environment
	pool *routing.Pool
}

// DialStream implements stream.Dialer.
func (n nodeAdapter) DialStream(ctx context.Context, upstream topology.Node) (*wire.Conn, error) {
	return n.env.Endpoint.Dial(ctx, upstream.NodeAddress, wire.ServiceStream)
}

// GetCaller implements stream.Dialer.
func (n nodeAdapter) GetCaller(upstream topology.Node) stream.Caller {
	return n.pool.GetPeer(upstream.NodeAddress)
}

// hasSettings also requests the settings that the node lacks.
func (n nodeAdapter) hasSettings(version freshness.SettingsVersion) bool {
	isCovered := n.env.SettingsVersion.Load().Covers(version)
	if !isCovered {
		watch.SendSignal(n.env.SettingsRequests)
	}
	return isCovered
}

func (n nodeAdapter) getTightestBudget() time.Duration {
	return n.env.Config.Load().Paths[0].Limits.Budget
}

// createSpoolFile unlinks the file, so that a crash leaves nothing behind.
func (n nodeAdapter) createSpoolFile() (stream.SpoolFile, error) {
	path := n.env.FileSystem.PathJoin(n.env.DataDirectory, ".spool-"+rand.Text())
	file, err := scratch.CreateSpool(n.env.FileSystem, path)
	if err != nil {
		return nil, err
	}
	if err := n.env.FileSystem.Remove(path); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// reportConflict shows point to the source members, which this node may never dial otherwise. They stop if
// their own history contradicts it. If it is the upstream that is wrong, that finds its own conflict.
func (n nodeAdapter) reportConflict(ctx context.Context, point freshness.LineagePoint) {
	n.env.Endpoint.Conflict.Store(&point)
	ctx, cancel := context.WithTimeout(ctx, wire.DialTimeout)
	defer cancel()
	var dials sync.WaitGroup
	for _, member := range members.List(n.env.Topology.Load()) {
		dials.Go(func() {
			if conn, err := n.env.Endpoint.Dial(ctx, member.NodeAddress, wire.ServiceRead); err == nil {
				conn.Close()
			}
		})
	}
	dials.Wait()
}
