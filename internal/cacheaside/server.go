package cacheaside

import (
	"context"
	"fmt"
	"os/exec"
	"slices"
	"strconv"
	"time"

	"github.com/redis/rueidis"

	"github.com/betterfield/freshpath/internal/clock"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/localcluster"
	"github.com/betterfield/freshpath/internal/node"
	"github.com/betterfield/freshpath/internal/routing"
	"github.com/betterfield/freshpath/internal/topology"
	"github.com/betterfield/freshpath/internal/watch"
	"github.com/betterfield/freshpath/internal/wire"
	"github.com/betterfield/freshpath/internal/workload"
)

const (
	startTimeout = 10 * time.Second
	// baseMemoryBytes is for what a server needs apart from its keys.
	baseMemoryBytes = 8 << 20
)

// Options configure Start. All are required.
type Options struct {
	// Executable is valkey-server or redis-server.
	Executable string
	// Manifest is that of a local cluster with one shard. Valkey gets as many servers as it has caches.
	Manifest localcluster.Manifest
	Config   *config.Config
	// Database takes the writes. Its regions are in the order of the manifest's caches.
	Database workload.Store
	// RegionBytes is the memory of one region's servers together.
	RegionBytes int64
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
	endpoint := &wire.Endpoint{Network: wire.TCP{}}
	if err := endpoint.AdoptClusterID(status.ClusterID); err != nil {
		return nil, err
	}
	s := &Store{database: options.Database, config: options.Config, pool: routing.NewPool(endpoint, wire.ServiceRead, clock.NewRuntime())}
	var regionNames []string
	for _, cache := range options.Manifest.SelectNodes(topology.RoleCache, "") {
		if !slices.Contains(regionNames, cache.Region) {
			regionNames = append(regionNames, cache.Region)
			s.regions = append(s.regions, region{replicas: s.listPeers(document.Topology, topology.RoleReplica, cache.Region), builders: s.listPeers(document.Topology, topology.RoleView, cache.Region)})
		}
		started, err := startServer(ctx, options.Executable, options.RegionBytes/int64(len(options.Manifest.SelectNodes(topology.RoleCache, cache.Region))))
		if err != nil {
			s.Stop()
			return nil, fmt.Errorf("start %s: %w", options.Executable, err)
		}
		owner := &s.regions[slices.Index(regionNames, cache.Region)]
		owner.servers = append(owner.servers, started)
	}
	return s, nil
}

func (s *Store) listPeers(placement *topology.Map, role topology.Role, regionName string) (peers []*routing.Peer) {
	for _, member := range placement.SelectNodes(func(n *topology.Node) bool { return n.Role == role && n.Region == regionName }) {
		peers = append(peers, s.pool.GetPeer(member.NodeAddress))
	}
	return peers
}

// Stop returns after every server has exited.
func (s *Store) Stop() {
	s.pool.Close()
	for _, r := range s.regions {
		for _, running := range r.servers {
			running.client.Close()
			running.kill()
		}
	}
}

type server struct {
	command *exec.Cmd
	client  rueidis.Client
}

func startServer(ctx context.Context, executable string, memoryBytes int64) (*server, error) {
	port, err := localcluster.FindFreePorts(1)
	if err != nil {
		return nil, err
	}
	s := &server{command: exec.Command(executable, "--bind", "127.0.0.1", "--port", strconv.Itoa(port), "--save", "",
		"--maxmemory", strconv.FormatInt(baseMemoryBytes+memoryBytes, 10), "--maxmemory-policy", "allkeys-lfu")}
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
