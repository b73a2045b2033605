package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/store/volatile"
)

// diagnosticFlags are those that `cluster up` passes on to its nodes.
type diagnosticFlags struct {
	LogLevel  slog.Level `default:"info" help:"Lowest level that nodes log: debug, info, warn or error."`
	LogFormat string     `default:"text" enum:"text,json" help:"Format of the nodes' logs: text or json."`
	// Profiles find where CPU and memory go. Without security they are off, because anyone
	// could read them; turn them on while measuring (journal/node-process.md).
	Pprof bool `help:"Serve Go profiles at /debug/pprof/ on each HTTP address. A secured node always serves them to admins."`
}

func (f diagnosticFlags) formatArguments() []string {
	return []string{"--log-level=" + f.LogLevel.String(), "--log-format=" + f.LogFormat, fmt.Sprintf("--pprof=%t", f.Pprof)}
}

func (f diagnosticFlags) newLogger() *slog.Logger {
	options := &slog.HandlerOptions{Level: f.LogLevel}
	if f.LogFormat == "json" {
		return slog.New(slog.NewJSONHandler(os.Stderr, options))
	}
	return slog.New(slog.NewTextHandler(os.Stderr, options))
}

// joinFlags describe a node that finds its cluster through a seed.
type joinFlags struct {
	Seed     []string `group:"Joining" help:"http_address of any running node. The node adds itself to that cluster." placeholder:"HOST:PORT"`
	Role     string   `group:"Joining" help:"source, gateway, replica, view or cache." enum:"source,gateway,replica,view,cache," default:""`
	Region   string   `group:"Joining" help:"Region of this node."`
	Host     string   `group:"Joining" help:"Name or address at which others reach this node (default: the host name with --listen-host, otherwise 127.0.0.1)."`
	BasePort int      `group:"Joining" default:"7001" help:"First of the node's ports: Redis (caches only), HTTP, node."`
	Slots    string   `group:"Joining" help:"Slot range, such as 0-8191 (default: the shard with the fewest nodes)." placeholder:"RANGE"`
	Replaces string   `group:"Joining" help:"Take this node's slots, and remove it after catching up." placeholder:"NAME"`
}

type nodeCommand struct {
	DataDir    string `required:"" help:"Data directory of this node; it is created if absent." placeholder:"DIRECTORY"`
	Name       string `help:"Name of this node. With --seed, the cluster can choose one."`
	Topology   string `help:"Topology file, used until the node has the cluster's stored topology." placeholder:"FILE"`
	Config     string `help:"Configuration file, used until the node has the cluster's stored configuration." placeholder:"FILE"`
	ListenHost string `help:"Listen on this host, such as 0.0.0.0, in place of those of the node's addresses. Beyond loopback a node needs --identity-dir." placeholder:"HOST"`
	// ForceTopology moves a stopped cluster to new addresses. It is off because it skips the checks of
	// `topology apply`; turn it on, on every node, only for that move (journal/control-plane.md).
	ForceTopology bool `help:"Let the topology file replace a stored topology of a lower version."`
	// ShutdownDelay saves go-redis 25 s of timeouts where a stopped cache's address drops packets, as a pod's does.
	// It is off because it slows every stop; turn it on there, and behind a load balancer (journal/helm-chart.md).
	ShutdownDelay time.Duration `help:"Before it stops, a cache fails /readyz, sends Redis cluster clients away, and serves for this long." placeholder:"DURATION"`
	joinFlags
	postgresFlag
	diagnosticFlags
	// `cluster up` sets these two.
	FaultDir      string `hidden:""`
	ExitWithStdin bool   `hidden:""`
}

func (c *nodeCommand) Validate() error {
	switch hasSeed := len(c.Seed) > 0; {
	case hasSeed == (c.Topology != ""):
		return errors.New("pass either --topology with --name, or --seed with --role and --region")
	case hasSeed && (c.Role == "" || c.Region == ""):
		return errors.New("--seed needs --role and --region")
	case hasSeed && c.ForceTopology:
		return errors.New("--force-topology needs --topology")
	case hasSeed && c.Slots != "" && c.Replaces != "":
		return errors.New("--replaces takes the slots of that node; omit --slots")
	case c.ShutdownDelay < 0:
		return fmt.Errorf("--shutdown-delay=%v must not be negative", c.ShutdownDelay)
	case !hasSeed && c.Name == "":
		return errors.New("--topology needs --name")
	case !hasSeed && c.Role+c.Region+c.Host+c.Slots+c.Replaces != "":
		return errors.New("the topology file describes the node; --role, --region, --host, --slots and --replaces apply only with --seed")
	}
	return nil
}

func (c *nodeCommand) Run(ctx context.Context, access *accessFlags) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options := node.Options{
		Name: c.Name, ListenHost: c.ListenHost, RequiresLoopback: access.IdentityDir == "", ForcesTopology: c.ForceTopology,
		PostgresURL: c.Postgres, ServesProfiles: c.Pprof, Logger: c.newLogger(), Metrics: prometheus.NewRegistry(),
		Stalls: watch.ProcessStalls, ShutdownDelay: c.ShutdownDelay,
	}
	if access.IdentityDir != "" {
		if options.Identity, err = security.LoadIdentity(access.IdentityDir); err != nil {
			return err
		}
	}
	self, err := c.loadFiles(&options)
	if err != nil {
		return err
	}
	prepareVolatileDirectory(&options)
	if self.Role != topology.RoleSource {
		options.ClaimEvidence = nil
	}
	if c.FaultDir != "" {
		source, err := fault.OpenFileSource(c.FaultDir, options.Logger)
		if err != nil {
			return err
		}
		options.Faults, options.Clock = source, fault.NewHostClock(c.Name, source)
		options.FileSystem = fault.WrapFileSystem(fault.ShrinkDisk(vfs.Default, options.DataDirectory, source), c.Name, source)
		go source.Poll(ctx, c.Name)
	}
	if c.ExitWithStdin {
		go func() {
			_, _ = io.Copy(io.Discard, os.Stdin)
			cancel()
		}()
	}
	processMetrics := prometheus.NewRegistry()
	options.ProcessMetrics = prometheus.Gatherers{processMetrics}
	processMetrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	go node.TuneGarbageCollector(ctx, self, cmp.Or(options.Config, config.Default()).Cache.MaxMemory)
	node.TuneScheduler(ctx, self, options.Logger)
	// Once the file has been replaced, the path that the kernel reports can be that of the old one.
	executable, err := exec.LookPath(os.Args[0])
	options.AllowsRestart = err == nil
	options.CheckRestart = func(ctx context.Context, active version.Cluster) error {
		return checkExecutable(ctx, executable, active)
	}
	options.ProcessStartedAt = readProcessStart()
	startedAt := cmp.Or(options.ProcessStartedAt, time.Now())
	if err := node.Run(ctx, options); !errors.Is(err, node.ErrRestartRequested) {
		return err
	}
	options.Logger.Info("restarting", "executable", executable)
	if err := os.Setenv(processStartVariable, fmt.Sprint(os.Getpid(), startedAt.UnixMilli())); err != nil {
		return err
	}
	return fmt.Errorf("start %s again: %w", executable, syscall.Exec(executable, os.Args, os.Environ()))
}

// processStartVariable passes the process ID, and its start in milliseconds since 1970, to the next executable.
const processStartVariable = "FRESHPATH_PROCESS_START"

// readProcessStart returns node.Options.ProcessStartedAt.
func readProcessStart() time.Time {
	var pid int
	var milliseconds int64
	if _, err := fmt.Sscan(os.Getenv(processStartVariable), &pid, &milliseconds); err != nil || pid != os.Getpid() {
		return time.Time{}
	}
	return time.UnixMilli(milliseconds)
}

// The signal that ends a node with its supervisor belongs to the main thread, and survives only an
// exec on that thread (prctl(2)).
func init() {
	if len(os.Args) > 1 && os.Args[1] == "node" {
		runtime.LockOSThread()
	}
}

func (c *nodeCommand) loadFiles(options *node.Options) (self topology.Node, err error) {
	if options.Config, err = config.LoadStored(c.Config); err != nil {
		return self, err
	}
	if options.DataDirectory, err = filepath.Abs(c.DataDir); err != nil {
		return self, err
	}
	if c.Topology == "" {
		self, err = c.describeJoiningNode()
		options.Join = &node.Join{Seeds: trimSchemes(c.Seed), Node: self, Replaced: c.Replaces}
	} else if options.Topology, err = config.LoadTopology(c.Topology); err == nil {
		self, err = settings.FindNode(options.Topology, c.Name)
	}
	if err != nil || !options.RequiresLoopback {
		return self, err
	} else if c.ListenHost != "" {
		return self, node.CheckLoopback(net.JoinHostPort(c.ListenHost, "*"))
	}
	return self, cmp.Or(node.CheckLoopback(self.NodeAddress), node.CheckLoopback(self.HTTPAddress), node.CheckLoopback(self.RESPAddress))
}

func (c *nodeCommand) describeJoiningNode() (self topology.Node, err error) {
	self = topology.Node{Name: c.Name, Role: topology.Role(c.Role), Region: c.Region}
	host := c.Host
	if host == "" && c.ListenHost != "" {
		if host, err = os.Hostname(); err != nil {
			return self, err
		}
	}
	if nextPort := self.AssignAddresses(cmp.Or(host, "127.0.0.1"), c.BasePort); c.BasePort < 1 || nextPort-1 > math.MaxUint16 {
		return self, fmt.Errorf("--base-port=%d: the node's ports must be from 1 to %d", c.BasePort, math.MaxUint16)
	}
	if c.Slots != "" {
		if self.Slots, err = config.ParseSlotRange(c.Slots); err != nil {
			return self, fmt.Errorf("--slots: %w", err)
		}
	}
	return self, nil
}

// prepareVolatileDirectory leaves options without one where there is none, which is safe but slows a restart.
func prepareVolatileDirectory(options *node.Options) {
	// Another member's start removes the volatile directory of a missing data directory. node.Run reports an error.
	_ = atomicfile.CreateDirectory(vfs.Default, options.DataDirectory)
	store, err := volatile.OpenStore()
	if err == nil {
		claim := store.Withdraw
		if options.VolatileDirectory, err = store.Prepare(options.DataDirectory); err == nil {
			claim = store.Claim
		}
		options.ClaimEvidence = func(clusterID string, self topology.Node, isOpen bool) error {
			return claim(options.DataDirectory, volatile.Member{ClusterID: clusterID, Name: self.Name, Address: self.NodeAddress}, !isOpen)
		}
	}
	if err != nil {
		options.Logger.Warn("no memory-backed storage: after each restart this node needs the source to confirm its disk", "error", err)
	}
}
