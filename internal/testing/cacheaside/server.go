package cacheaside

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/redis/rueidis"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/workload"
	"github.com/betterfield/freshpath/internal/transport/loopback"
	"github.com/betterfield/freshpath/internal/transport/wire"
	"github.com/betterfield/freshpath/internal/write"
)

const (
	startTimeout = 10 * time.Second
	// baseMemoryBytes is for what a server needs apart from its keys.
	baseMemoryBytes = 8 << 20
)

// Options configure Start. All but FaketimeLibrary are required.
type Options struct {
	// Executable is valkey-server or redis-server.
	Executable string
	// Manifest is that of a local cluster with one shard. Valkey gets as many servers as it has caches.
	Manifest localcluster.Manifest
	// Config gives the budgets, and each server the memory of a cache.
	Config *config.Config
	// Database loads the catalog and reads it back. Its regions are in the order of the manifest's caches.
	Database workload.Store
	// FaketimeLibrary is libfaketime.so.1, through which clock offsets reach the servers.
	FaketimeLibrary string
	// Directory takes the files that libfaketime reads.
	Directory string
}

// Start returns a Store that is not yet enabled, once its servers answer.
func Start(ctx context.Context, options Options) (*Store, error) {
	document, err := node.FetchSettings(ctx, options.Manifest.Nodes[0].HTTPAddress)
	if err != nil {
		return nil, err
	}
	status, err := node.FetchStatus(ctx, options.Manifest.Nodes[0].HTTPAddress)
	if err != nil {
		return nil, err
	}
	s := &Store{database: options.Database, config: options.Config, faults: watch.NewValue(&fault.State{})}
	var regionNames []string
	for _, cache := range options.Manifest.SelectNodes(topology.RoleCache, "") {
		if !slices.Contains(regionNames, cache.Region) {
			regionNames, s.regions = append(regionNames, cache.Region), append(s.regions, &region{stopForwarder: func() {}})
		}
		started, err := startServer(ctx, &options, cache.Name)
		if err == nil {
			home := s.regions[slices.Index(regionNames, cache.Region)]
			home.servers, s.servers = append(home.servers, started), append(s.servers, started)
			endpoint := &wire.Endpoint{Network: fault.NewInjector(cache.Name, s.faults, clock.NewRuntime()).WrapNetwork(wire.TCP{}, watch.NewValue(document.Topology))}
			started.pool = routing.NewPool(endpoint, wire.ServiceRead, clock.NewRuntime())
			started.replicas, started.builders = started.listPeers(document.Topology, topology.RoleReplica, cache.Region), started.listPeers(document.Topology, topology.RoleView, cache.Region)
			err = endpoint.AdoptClusterID(status.ClusterID)
			if home.forwarder == nil {
				self, _ := document.Topology.FindNode(cache.Name)
				home.startForwarder(ctx, &environment.Environment{
					Self: self, Clock: clock.NewRuntime(), Endpoint: endpoint, Config: watch.NewValue(options.Config),
					Topology: watch.NewValue(document.Topology), Logger: slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
				})
			}
		}
		if err != nil {
			s.Stop()
			return nil, fmt.Errorf("start %s: %w", options.Executable, err)
		}
	}
	return s, nil
}

func (r *region) startForwarder(ctx context.Context, env *environment.Environment) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	r.forwarder = write.New(env)
	running.Go(func() { _ = r.forwarder.Run(ctx) }) // It ends only with ctx.
	r.stopForwarder = func() {
		cancel()
		running.Wait()
	}
}

// SetFaults gives each server the clock offset of the cache that it replaces, and its fills and commits that cache's links.
func (s *Store) SetFaults(state *fault.State) (err error) {
	s.faults.Store(state)
	for _, running := range s.servers {
		offset := state.Clocks[running.cacheName].Offset
		if running.offsetFile != "" {
			err = errors.Join(err, writeClockOffset(running.offsetFile, offset))
		} else if offset != 0 {
			return fmt.Errorf("clock offset=%v reaches Valkey only with --faketime", offset)
		}
	}
	return err
}

func (s *server) listPeers(placement *topology.Map, role topology.Role, regionName string) (peers []*routing.Peer) {
	for _, member := range placement.SelectNodes(func(n *topology.Node) bool { return n.Role == role && n.Region == regionName }) {
		peers = append(peers, s.pool.GetPeer(member.NodeAddress))
	}
	return peers
}

// Stop returns after every server has exited.
func (s *Store) Stop() {
	for _, home := range s.regions {
		home.stopForwarder()
	}
	for _, running := range s.servers {
		running.pool.Close()
		running.client.Close()
		running.kill()
	}
}

// server is a Valkey process in place of one cache, with the connections that fill it.
type server struct {
	// offsetFile is empty without libfaketime.
	cacheName, offsetFile string
	command               *exec.Cmd
	client                rueidis.Client
	pool                  *routing.Pool
	replicas, builders    []*routing.Peer
}

func startServer(ctx context.Context, options *Options, cacheName string) (*server, error) {
	port, err := loopback.FindFreePorts(1)
	if err != nil {
		return nil, err
	}
	s := &server{cacheName: cacheName, command: exec.Command(options.Executable, "--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--save", "",
		"--maxmemory", strconv.FormatInt(baseMemoryBytes+options.Config.Cache.MaxMemory, 10), "--maxmemory-policy", "allkeys-lfu")}
	if options.FaketimeLibrary != "" {
		s.offsetFile = filepath.Join(options.Directory, cacheName+".faketime")
		s.command.Env = listClockVariables(options.FaketimeLibrary, s.offsetFile)
		if err := writeClockOffset(s.offsetFile, 0); err != nil {
			return nil, err
		}
	}
	if err := s.command.Start(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for {
		s.client, err = rueidis.NewClient(rueidis.ClientOption{
			InitAddress: []string{fmt.Sprintf("127.0.0.1:%d", port)}, ForceSingleClient: true, DisableCache: true, DisableRetry: true, AlwaysPipelining: true,
		})
		if err == nil {
			return s, nil
		}
		if !watch.Sleep(ctx, 20*time.Millisecond) {
			s.kill()
			return nil, err
		}
	}
}

// kill ignores errors: they say that the process was killed, or had already exited.
func (s *server) kill() {
	_ = s.command.Process.Kill()
	_ = s.command.Wait()
}
