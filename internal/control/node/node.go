// Package node runs one process of a cluster: it opens the data directory, builds the role's
// environment, starts the role and its front ends, and serves HTTP.
//
// Invariants:
//   - A data directory serves one node of one cluster, and one process at a time
//     (TestDataDirectoryBelongsToOneNode).
//   - HTTP answers before the role has started and whatever its state (TestHTTPAnswersWithoutSource).
//   - Time, the network and the disk come from Options, so a whole cluster runs in one
//     testing/synctest bubble (TestClusterRunsInBubble).
package node

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/httpapi"
	"github.com/betterfield/freshpath/internal/frontend/resp"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/heartbeat"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/store/consensus"
	"github.com/betterfield/freshpath/internal/transport/wire"
	"github.com/betterfield/freshpath/internal/write"
)

// Registry holds the metrics of a node, as a *prometheus.Registry does.
type Registry interface {
	prometheus.Registerer
	prometheus.Gatherer
}

// Options configure Run. DataDirectory is required, and so are either Name and Topology, or Join.
//
// Topology and Config count only until the node has the settings that the cluster stores. The first
// leader of a new cluster stores its own.
type Options struct {
	// Name selects the node of Topology.
	Name          string
	Topology      *topology.Map
	DataDirectory string
	// ForcesTopology makes Topology replace a stored topology of a lower version, without the checks of
	// a change. It is for a stopped cluster whose addresses have changed (journal/control-plane.md).
	ForcesTopology bool
	Join           *Join
	// AllowsRestart lets an operator end Run with ErrRestartRequested.
	AllowsRestart bool
	// ShutdownDelay is how long a cache serves after it has announced a planned stop.
	ShutdownDelay time.Duration
	// ProcessStartedAt is that of environment.Environment.
	ProcessStartedAt time.Time
	// CheckRestart, if set, can refuse an operator's restart. It receives the active cluster version.
	CheckRestart func(context.Context, version.Cluster) error
	// ClusterVersions default to version.Supported.
	ClusterVersions version.Range[version.Cluster]
	// Identity turns on TLS and authentication on every address.
	Identity *security.Identity
	// RequiresLoopback refuses to listen on any other address.
	RequiresLoopback bool
	// Config defaults to config.Default.
	Config *config.Config
	// PostgresURL locates the database of a source node whose configuration has a postgres section.
	PostgresURL string
	// VolatileDirectory is environment.Environment.VolatileDirectory. It is created if it is set.
	VolatileDirectory string
	// ClaimEvidence, if set, makes VolatileDirectory the only one that is valid evidence for this member. It runs once the
	// cluster ID is known. isOpen says that the member already uses its own.
	ClaimEvidence func(clusterID string, self topology.Node, isOpen bool) error
	// ListenHost replaces the host of the node's own addresses when it listens.
	ListenHost string
	// ServesProfiles adds /debug/pprof/ to the HTTP server. With Identity, admins always have it.
	ServesProfiles bool
	// Faults is nil in a node without fault injection.
	Faults fault.Source
	// Stalls is nil on virtual time.
	Stalls *watch.StallMonitor

	// These default to those of the operating system.
	Clock              clock.Clock
	Network            wire.Network
	FileSystem         vfs.FS
	VolatileFileSystem vfs.FS
	Logger             *slog.Logger
	// Metrics defaults to an empty registry.
	Metrics Registry
	// ProcessMetrics are added to /metrics. They are costly, and unlike Metrics are not sampled every second.
	ProcessMetrics prometheus.Gatherers
}

func (o *Options) applyDefaults() {
	if o.Config == nil {
		o.Config = config.Default()
	}
	if o.Clock == nil {
		o.Clock = clock.NewSystem()
	}
	o.ClusterVersions = cmp.Or(o.ClusterVersions, version.Supported)
	o.Network = cmp.Or[wire.Network](o.Network, wire.TCP{})
	o.FileSystem = cmp.Or(o.FileSystem, vfs.Default)
	o.VolatileFileSystem = cmp.Or(o.VolatileFileSystem, vfs.Default)
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.Metrics = &counterIndex{
		Registry: cmp.Or[Registry](o.Metrics, prometheus.NewRegistry()), sampled: prometheus.NewRegistry(),
	}
}

// node is the state of one Run.
type node struct {
	options    Options
	env        *environment.Environment
	settings   *settings.Store
	rates      atomic.Pointer[diagnosis.Rates]
	forwarder  atomic.Pointer[write.Forwarder]
	respServer atomic.Pointer[resp.Server]
	startedAt  time.Time
	// startID differs between two runs.
	startID string
	// ctx ends after the caller's does, or when a task fails.
	ctx             context.Context
	tasks           *errgroup.Group
	versionRecorder *versionRecorder
	// cacheHTTP is nil in any other role.
	cacheHTTP *httpapi.Server
	// started is nil until the role is constructed.
	started atomic.Pointer[startedRole]
	// peakAgeMilliseconds is that of Status.
	peakAgeMilliseconds atomic.Pointer[int64]
	// propagatedAt is when every Go client knows this cache. It is nil while the cache is not active.
	propagatedAt atomic.Pointer[time.Time]
}

// ErrAborted is the cause of Run's context that stops a source leader without a handover.
var ErrAborted = errors.New("the node was aborted")

// Run serves until ctx ends, and then returns nil, or until the node fails. A source leader first hands
// over. It returns after every file and listener is closed.
func Run(ctx context.Context, options Options) error {
	options.applyDefaults()
	ctx = security.WithAccess(ctx, options.Identity.GetAccess())
	directory, err := openDataDirectory(options.FileSystem, options.DataDirectory, options.ClusterVersions)
	if err != nil {
		return err
	}
	defer directory.close()
	n, err := newNode(ctx, options, directory)
	if ctx.Err() != nil {
		return nil
	} else if err != nil {
		return err
	}
	taskCtx, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	n.tasks, n.ctx = errgroup.WithContext(taskCtx)
	defer context.AfterFunc(ctx, func() {
		if !errors.Is(context.Cause(ctx), ErrAborted) {
			n.handOver()
		}
		cancel()
	})()
	n.tasks.Go(func() error { return n.versionRecorder.run(n.ctx) })
	n.tasks.Go(n.start)
	if err := n.tasks.Wait(); err != nil && ctx.Err() == nil {
		if options.AllowsRestart && errors.Is(err, consensus.ErrRestartRequired) {
			return errors.Join(ErrRestartRequested, err)
		}
		return err
	}
	n.env.Logger.Info("stopped")
	return nil
}

func newNode(ctx context.Context, options Options, directory *dataDirectory) (*node, error) {
	self, stored, err := findSelf(ctx, &options, directory)
	if err != nil {
		return nil, err
	}
	if err := directory.claim(self, options.Identity != nil); err != nil {
		return nil, err
	}
	if options.Join != nil {
		options.Topology = stored.Topology
	}
	n := &node{options: options, env: newEnvironment(options, self), startedAt: time.Now(), startID: rand.Text()}
	if err := directory.bindClusterID(n.env.Endpoint); err != nil {
		return nil, err
	}
	if n.versionRecorder, err = newVersionRecorder(n.env, directory, options.ClusterVersions); err != nil {
		return nil, err
	}
	n.env.Endpoint.GetObservation = n.getObservation
	var forcedTopology *topology.Map
	if options.ForcesTopology {
		forcedTopology = options.Topology
	}
	n.settings = settings.NewStore(n.env, forcedTopology)
	n.settings.LoadOmittedNodes()
	if stored != nil {
		err = n.settings.Adopt(stored)
	}
	return n, err
}

func newEnvironment(options Options, self topology.Node) *environment.Environment {
	endpoint := &wire.Endpoint{Network: options.Network, Self: self, TLSConfig: options.Identity.GetAccess().TLSConfig}
	endpoint.Logger, endpoint.Stalls = options.Logger.With("node", self.Name), options.Stalls
	server, guard := wire.NewServer(endpoint), security.NewGuard(options.Identity, options.Metrics)
	if guard != nil {
		server.Guard = guard
	}
	return &environment.Environment{
		Self: self, Clock: options.Clock, Endpoint: endpoint, Server: server, Guard: guard,
		FileSystem: options.FileSystem, DataDirectory: options.DataDirectory,
		VolatileFileSystem: options.VolatileFileSystem, VolatileDirectory: options.VolatileDirectory,
		Config: watch.NewValue(options.Config), Topology: watch.NewValue(options.Topology),
		FileSourceNames: listSourceNames(options.Topology), ProcessStartedAt: options.ProcessStartedAt,
		SettingsVersion: watch.NewValue(freshness.SettingsVersion{}), SettingsRequests: make(chan struct{}, 1),
		InjectedLag: watch.NewValue(time.Duration(0)),
		Logger:      endpoint.Logger, Metrics: options.Metrics,
	}
}

func (n *node) start() error {
	env := n.env
	if n.options.Faults != nil {
		injector := fault.NewInjector(env.Self.Name, n.options.Faults, env.Clock)
		env.Clock, env.InjectedLag = injector, injector.GetLag()
		env.Endpoint.Network = injector.WrapNetwork(env.Endpoint.Network, env.Topology)
		n.startTask(injector.Run)
	}
	if env.VolatileDirectory != "" {
		if err := env.VolatileFileSystem.MkdirAll(env.VolatileDirectory, 0o700); err != nil {
			return fmt.Errorf("create the volatile directory: %w", err)
		}
		if env.Self.Role != topology.RoleSource {
			n.loadMoments()
			n.startTask(n.saveMoments)
		}
	}
	if err := n.startHTTP(); err != nil {
		return err
	}
	// A second process of the same member has failed to listen by now, and so takes no evidence away.
	if err := n.claimEvidence(); err != nil {
		return err
	}
	if err := n.verifySeeds(); err != nil {
		return err
	}
	n.settings.Refresh(n.ctx)
	if err := n.versionRecorder.unsupported.Load(); err != nil {
		return err
	}
	if err := n.startRole(); err != nil {
		return err
	}
	n.startSettings()
	heartbeat.Register(env)
	n.startTask(func(ctx context.Context) { heartbeat.Receive(ctx, env) })
	listener, err := n.listen("node_address", env.Self.NodeAddress)
	if err != nil {
		return err
	}
	n.startTask(func(ctx context.Context) { env.Server.Serve(ctx, listener) })
	env.Logger.Info("started", "role", env.Self.Role, "region", env.Self.Region, "slots", env.Self.Slots.String(),
		"http_address", env.Self.HTTPAddress, "is_secured", env.Guard != nil, "has_faults", n.options.Faults != nil, "version", GetVersion())
	return nil
}

// startTask runs a task that cannot fail and that returns when ctx ends.
func (n *node) startTask(task func(ctx context.Context)) {
	n.tasks.Go(func() error {
		task(n.ctx)
		return nil
	})
}

// listen opens one of the node's own addresses. field names it in an error.
func (n *node) listen(field, address string) (net.Listener, error) {
	if _, port, err := net.SplitHostPort(address); err == nil && n.options.ListenHost != "" {
		address = net.JoinHostPort(n.options.ListenHost, port)
	}
	if n.options.RequiresLoopback {
		if err := CheckLoopback(address); err != nil {
			return nil, err
		}
	}
	listener, err := n.options.Network.Listen(n.ctx, address)
	if err != nil {
		return nil, fmt.Errorf("%s of node %s: %w", field, n.env.Self.Name, err)
	}
	return listener, nil
}

// CheckLoopback refuses an address that other machines can reach.
func CheckLoopback(address string) error {
	if host, _, err := net.SplitHostPort(address); err == nil && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return fmt.Errorf("address %s is not on loopback, so the node needs authentication: run `freshpath security init --dir S`, and pass --identity-dir S/node", address)
	}
	return nil
}
