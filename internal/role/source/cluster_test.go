package source_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/replication/escalation"
	"github.com/betterfield/freshpath/internal/role/source"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/transport/wire"
	"github.com/betterfield/freshpath/internal/write"
)

var memberNames = []string{"source-0", "source-1", "source-2"}

var poller = testenv.Poller{Timeout: 30 * time.Second, Interval: 5 * time.Millisecond}

// cluster is three members, two caches and a replica on virtual time. Only one goroutine changes it.
type cluster struct {
	*testenv.Cluster
	members    map[string]*member
	caches     []*cache
	relayStops map[string]func()
}

type member struct {
	*source.Source
	env  *environment.Environment
	stop func()
	// writeCount is that of its countingNetwork.
	writeCount *atomic.Int64
}

type cache struct {
	*write.Forwarder
	env         *environment.Environment
	escalations *escalation.Client
}

func startCluster(t *testing.T, roundTrips ...time.Duration) *cluster {
	return startClusterWithRelays(t, nil, roundTrips...)
}

// startClusterWithRelays adds gateways that relay only commits, two in each region.
func startClusterWithRelays(t *testing.T, relayNames []string, roundTrips ...time.Duration) *cluster {
	c := &cluster{Cluster: testenv.NewCluster(t), members: map[string]*member{}, relayStops: map[string]func(){}}
	addNode := func(name string, role topology.Role, regionIndex int) {
		c.AddNode(name, role, fmt.Sprintf("r%d", regionIndex+1))
	}
	for i, name := range memberNames {
		addNode(name, topology.RoleSource, i)
	}
	addNode("cache-0", topology.RoleCache, 0)
	addNode("cache-1", topology.RoleCache, 1)
	addNode("replica-0", topology.RoleReplica, 0)
	for i, name := range relayNames {
		addNode(name, topology.RoleGateway, i/2)
	}
	c.SetRoundTrips(append(roundTrips, time.Millisecond)...)
	for _, name := range memberNames {
		c.startMember(name, vfs.NewCrashableMem(), vfs.NewMem())
	}
	for _, name := range relayNames {
		c.startRelay(name)
	}
	for _, name := range []string{"cache-0", "cache-1"} {
		env, runInjector := c.newEnvironment(name)
		added := &cache{Forwarder: write.New(env), env: env, escalations: escalation.NewClient(env)}
		testenv.Serve(t, env, runInjector, added.Run, added.escalations.Run)
		c.caches = append(c.caches, added)
	}
	initializeSource(t, c.members[memberNames[0]].Source)
	c.waitUntilReady()
	return c
}

func initializeSource(t testing.TB, first *source.Source) {
	poller.WaitUntil(t, "the initialization", func() bool {
		return first.GetEmbeddedDatabase().Initialize(false, nil) == nil
	})
}

// newEnvironment returns an environment without a cluster ID, which the members choose.
func (c *cluster) newEnvironment(name string) (*environment.Environment, func(context.Context) error) {
	env, runInjector := c.NewEnvironmentWithFaults(name)
	env.Logger = slog.New(slog.DiscardHandler)
	env.Endpoint = &wire.Endpoint{Network: env.Endpoint.Network, Self: env.Self}
	env.Server = wire.NewServer(env.Endpoint)
	return env, runInjector
}

func (c *cluster) startMember(name string, disk, volatile vfs.FS) {
	env, runInjector := c.newEnvironment(name)
	env.FileSystem, env.VolatileFileSystem = disk, volatile
	writeCount := new(atomic.Int64)
	env.Endpoint.Network = countingNetwork{env.Endpoint.Network, writeCount}
	role, err := source.New(env)
	require.NoError(c.T, err)
	c.members[name] = &member{Source: role, env: env, writeCount: writeCount,
		stop: testenv.Serve(c.T, env, runInjector, role.Run)}
}

func (c *cluster) startRelay(name string) {
	env, runInjector := c.newEnvironment(name)
	c.relayStops[name] = testenv.Serve(c.T, env, runInjector, write.NewRelay(env).Run)
}

func (c *cluster) restartMember(name string, isWiped bool) {
	previous := c.members[name]
	previous.stop()
	if isWiped {
		previous.env.FileSystem = vfs.NewCrashableMem()
	}
	c.startMember(name, previous.env.FileSystem, previous.env.VolatileFileSystem)
}

func (c *cluster) waitUntilReady() {
	c.T.Helper()
	for name, running := range c.members {
		poller.WaitUntil(c.T, name+" is ready", func() bool { return running.GetStatus().IsReady })
	}
}

func (c *cluster) waitForLeader() (name string) {
	poller.WaitUntil(c.T, "a leader", func() bool {
		for _, name = range memberNames {
			if c.members[name].GetStatus().Details["is_leader"] == true {
				return true
			}
		}
		return false
	})
	return name
}

func commitRequest(committer commit.Committer, request commit.Request) commit.Result {
	results := make(chan commit.Result, 1)
	committer.NewSequence().Submit(&request, func(result commit.Result) { results <- result })
	return <-results
}

func newSet(key, value string) commit.Request {
	return commit.Request{Writes: []commit.Write{{Key: []byte(key), Value: []byte(value)}}}
}
