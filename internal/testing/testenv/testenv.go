// Package testenv is the fixture of tests whose nodes are goroutines, usually on virtual time.
package testenv

import (
	"context"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// ClusterID is the cluster ID of every environment from New. Replace Endpoint and Server to start without one.
const ClusterID = "test-cluster"

// NewNode returns a node of region r1 that holds every slot, with addresses for a simnet.Network.
func NewNode(name string, role topology.Role) topology.Node {
	node := topology.Node{Name: name, Role: role, Region: "r1", NodeAddress: name + ":1", HTTPAddress: name + ":2", Slots: keyspace.AllSlots}
	if role == topology.RoleCache {
		node.RESPAddress = name + ":3"
	}
	return node
}

// NewHead returns the result of NewNode for a head replica.
func NewHead(name string) topology.Node {
	node := NewNode(name, topology.RoleReplica)
	node.IsHead = true
	return node
}

// New returns the environment of the node called name, on a new vfs.NewCrashableMem.
func New(t testing.TB, network wire.Network, placement *topology.Map, name string, configuration *config.Config) *environment.Environment {
	t.Helper()
	self, isFound := placement.FindNode(name)
	require.True(t, isFound, "node=%s is not in the topology", name)
	endpoint := &wire.Endpoint{Network: network, Self: self}
	require.NoError(t, endpoint.AdoptClusterID(ClusterID))
	env := &environment.Environment{
		Self: self, Clock: clock.NewRuntime(), Endpoint: endpoint, Server: wire.NewServer(endpoint),
		FileSystem: vfs.NewCrashableMem(), DataDirectory: "/",
		VolatileFileSystem: vfs.NewMem(), VolatileDirectory: "/",
		Config: watch.NewValue(configuration), Topology: watch.NewValue(placement), InjectedLag: watch.NewValue(time.Duration(0)),
		SettingsVersion: watch.NewValue(freshness.SettingsVersion{}),
		Logger:          slog.New(slog.NewTextHandler(t.Output(), nil)).With("node", name),
		Metrics:         prometheus.NewRegistry(),
	}
	return env
}

// Serve accepts connections on the node's address and calls each of runs, such as a role's Run, on
// its own goroutine. stop ends them and waits; it also runs when the test ends.
func Serve(t testing.TB, env *environment.Environment, runs ...func(context.Context) error) (stop func()) {
	t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	var goroutines sync.WaitGroup
	stop = func() {
		cancel()
		goroutines.Wait()
	}
	t.Cleanup(stop)
	listener, err := env.Endpoint.Network.Listen(ctx, env.Self.NodeAddress)
	require.NoError(t, err)
	goroutines.Go(func() { env.Server.Serve(ctx, listener) })
	for _, run := range runs {
		goroutines.Go(func() {
			if err := run(ctx); err != nil && ctx.Err() == nil {
				t.Errorf("node=%s failed: %v", env.Self.Name, err)
			}
		})
	}
	return stop
}
