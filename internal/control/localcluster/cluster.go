// Package localcluster plans a topology, runs each of its nodes as a process on loopback, and
// injects faults into them. It supervises one machine's part of a larger cluster in the same way.
//
// Invariants:
//   - The cluster.json of a whole cluster appears only once reads and writes work or wait for a restore, and it is
//     replaced atomically (TestRestartAppliesConfigurationAndPorts in cmd/freshpath).
//   - No node outlives its supervisor, even one that is killed (TestNodesEndWithSupervisor in test/e2e).
//   - A signal goes only to a child that has not been reaped, never to a reused process ID.
package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
	"github.com/betterfield/freshpath/internal/store/hostmemory"
	"github.com/betterfield/freshpath/internal/transport/loopback"
)

const (
	// DefaultReadyTimeout covers the start of hundreds of nodes on one machine.
	DefaultReadyTimeout = 3 * time.Minute
	// stopTimeout is how long nodes may take to stop before they are killed.
	stopTimeout = 3 * time.Second
)

// Options configure Start. Directory is required, and so is either Shape or Host.
type Options struct {
	Directory string
	Shape     Shape
	Host      *Host
	// BasePort is the first port. Zero finds free ones.
	BasePort int
	// ConfigFile replaces the configuration that a whole cluster has stored. With Host it counts only
	// for a new cluster. If it is empty, a new cluster has the defaults.
	ConfigFile string
	// IsForced is settings.Change.IsForced for ConfigFile.
	IsForced     bool
	AllowsFaults bool
	// Restore, if set, fills a whole cluster from a backup before it counts as ready.
	Restore *Restore
	// IsManualInit leaves `source init` and `source resume` to the operator, as Host does. Later starts keep it.
	IsManualInit bool
	// IdentityDirectory secures the nodes. IsSecure makes one in Directory, which later starts use too.
	IdentityDirectory string
	IsSecure          bool
	// RoundTrips are those between regions, as fault.State.WithRoundTrips takes them.
	RoundTrips []time.Duration
	// DiskBytes is fault.State.DiskBytes.
	DiskBytes uint64
	// NodeArguments are further flags of every `freshpath node`.
	NodeArguments []string
	// NodeEnvironment holds further NAME=value variables of every node.
	NodeEnvironment []string
	ReadyTimeout    time.Duration
	// Executable is the freshpath binary. The default is the running one.
	Executable string
	// Logger receives the exits of nodes, the faults and the cause of a slow start. The default discards them.
	Logger *slog.Logger
}

// Restore is that of one backup.
type Restore struct {
	// BackupID differs between any two backups.
	BackupID string
	// SystemRows initialize a new source.
	SystemRows []commit.Write
	// Finish gets the HTTP address of a node once all have started. ReadyTimeout does not bound it.
	Finish func(ctx context.Context, httpAddress string) error
}

// Cluster supervises the processes of a local cluster. It is safe for concurrent use.
type Cluster struct {
	options   Options
	placement *topology.Map
	directory *clusterDirectory
	launcher  *launcher
	control   *http.Server
	// access is that of a node.
	access security.Access
	// faultAddress is that of control.
	faultAddress string
	// readyTopology is the source's when the cluster became ready. It also lists the joined nodes.
	readyTopology *topology.Map
	// hasNotifiedOperator says that the command for which the source waits is logged.
	hasNotifiedOperator bool

	// mutex orders faults, restarts and Stop.
	mutex     sync.Mutex
	processes map[string]*process
	faults    *fault.State
	slowdowns map[string]slowdown
	// formerLeaders are the nodes that `leader` named in a pause, a slowdown or a partition, by that action.
	formerLeaders map[ActionKind][]string
	isStopped     bool
	// hasWrittenClusterID says that cluster.json has one, and manifestError is why its last write has failed.
	hasWrittenClusterID bool
	manifestError       error
}

// Start returns once every node is ready, reads and writes work, and cluster.json is written. ctx
// bounds only that wait. With Host it does not wait, because the other machines may start later. After
// an error no process remains.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.applyDefaults(); err != nil {
		return nil, err
	}
	placement, err := options.planTopology()
	if err != nil {
		return nil, err
	}
	directory, err := openDirectory(options, placement)
	if err != nil {
		return nil, err
	}
	c := &Cluster{
		options: options, placement: placement, directory: directory,
		processes: map[string]*process{}, formerLeaders: map[ActionKind][]string{}, slowdowns: map[string]slowdown{},
		faults: fault.State{DiskBytes: options.DiskBytes}.WithRoundTrips(placement, options.RoundTrips),
	}
	if c.access, err = c.options.prepareSecurity(); err == nil {
		err = c.start(security.WithAccess(ctx, c.access))
	}
	if err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (o *Options) applyDefaults() (err error) {
	for _, roundTrip := range o.RoundTrips {
		if err := checkDuration("round trip", roundTrip); err != nil {
			return err
		}
	}
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	o.ReadyTimeout = cmp.Or(o.ReadyTimeout, DefaultReadyTimeout)
	if o.Directory, err = filepath.Abs(o.Directory); err == nil && o.Executable == "" {
		o.Executable, err = findExecutable()
	}
	return err
}

// findExecutable keeps the symbolic links in the name by which this process was started, so that a restart
// follows them to a new release. os.Executable resolves them.
func findExecutable() (string, error) {
	running, err := os.Executable()
	path, _ := exec.LookPath(os.Args[0])
	if err != nil || !isSameFile(path, running) {
		return running, err
	}
	return filepath.Abs(path)
}

func isSameFile(path, otherPath string) bool {
	information, _ := os.Stat(path)
	other, _ := os.Stat(otherPath)
	return os.SameFile(information, other)
}

func (o *Options) planTopology() (placement *topology.Map, err error) {
	if o.Host != nil {
		return o.Host.loadTopology()
	}
	if err = o.Shape.Validate(); err == nil && o.BasePort == 0 {
		o.BasePort, err = loopback.FindFreePorts(o.Shape.CountPorts())
	}
	if err != nil {
		return nil, err
	}
	// The same flags must give a stored cluster the same nodes.
	directory := &clusterDirectory{path: o.Directory}
	if stored, err := config.LoadTopology(directory.getPrivatePath(planFileName)); err == nil {
		o.Shape.KeepsHeads = stored.HasHead()
	}
	return PlanTopology(o.Shape, o.BasePort)
}

func (c *Cluster) hasInjection() bool { return c.options.AllowsFaults || len(c.options.RoundTrips) > 0 }

func (c *Cluster) start(ctx context.Context) (err error) {
	if c.hasInjection() {
		if err := fault.CreateFiles(c.directory.getPrivatePath(""), c.faults); err != nil {
			return err
		}
	}
	nodes := c.options.Host.selectNodes(c.placement)
	if c.launcher, err = newLauncher(c.options.Executable, len(nodes), c.options.Logger); err != nil {
		return err
	}
	c.launcher.memoryShares = divideMemory(hostmemory.GetLimit(), nodes)
	c.launcher.environment = append(c.launcher.environment, c.options.NodeEnvironment...)
	if c.options.Host == nil {
		err = c.startUntilReady(ctx)
	} else if err = c.startEach(ctx, nodes); err == nil {
		go c.restartFailedNodes()
	}
	if err != nil {
		return err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.options.AllowsFaults {
		if err := c.serveFaults(); err != nil {
			return err
		}
	}
	if err = c.writeManifest(); err != nil && c.options.Host != nil {
		c.options.Logger.Error("the nodes run, but --dir works only once cluster.json can be written", "error", err)
		return nil
	}
	return err
}

func (c *Cluster) startEach(ctx context.Context, nodes []topology.Node) error {
	for _, node := range nodes {
		if err := cmp.Or(ctx.Err(), c.startNode(node)); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) startNode(node topology.Node) error {
	name := node.Name
	arguments := []string{
		"node", "--name", name, "--data-dir", c.directory.getDataDirectory(name),
		"--topology", c.directory.getPrivatePath(topologyFileName), "--config", c.directory.getPrivatePath(configFileName),
	}
	if c.options.Host == nil {
		arguments = append(arguments, "--force-topology")
	}
	if c.options.IdentityDirectory != "" {
		arguments = append(arguments, "--identity-dir", c.options.IdentityDirectory)
	}
	if c.hasInjection() {
		arguments = append(arguments, "--fault-dir", c.directory.getPrivatePath(""))
	}
	started, err := c.launcher.startProcess(node, append(arguments, c.options.NodeArguments...), c.directory.getLogFile(name))
	if err != nil {
		return fmt.Errorf("start node %s: %w", name, err)
	}
	c.processes[name] = started
	started.setSlowdown(c.slowdowns[name])
	return nil
}

// GetManifest returns the current content of cluster.json.
func (c *Cluster) GetManifest() Manifest {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.buildManifest()
}

// GetEntryNode returns the first cache that was active when the cluster became ready, which need not be in the
// manifest, or another node if none was. It must not be called with Options.Host.
func (c *Cluster) GetEntryNode() topology.Node {
	caches := c.readyTopology.SelectNodes(func(member *topology.Node) bool { return member.Role == topology.RoleCache })
	return append(caches, c.placement.Nodes[0])[0]
}

// IsRunning reports whether the named node has a process that has not exited. The PID in the manifest cannot tell,
// because the kernel reuses it.
func (c *Cluster) IsRunning(name string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.processes[name] != nil && !c.processes[name].hasExited()
}

func (c *Cluster) buildManifest() Manifest {
	manifest := Manifest{
		FormatVersion: manifestFormatVersion, SupervisorPID: os.Getpid(), RoundTrips: c.options.RoundTrips,
		ConfigFile: c.directory.getPrivatePath(configFileName), FaultAddress: c.faultAddress, IdentityDirectory: c.options.IdentityDirectory,
	}
	for _, node := range c.placement.ListAllNodes() {
		described := ManifestNode{Name: node.Name, Role: node.Role, Region: node.Region, RESPAddress: node.RESPAddress, HTTPAddress: node.HTTPAddress}
		if running := c.processes[node.Name]; running != nil {
			described.PID, described.DataDirectory, described.LogFile = running.getPID(), c.directory.getDataDirectory(node.Name), running.logFile
		}
		manifest.Nodes = append(manifest.Nodes, described)
	}
	manifest.ClusterID, _ = manifest.ReadClusterID()
	return manifest
}

func (c *Cluster) writeManifest() error {
	manifest := c.buildManifest()
	err := atomicfile.WriteJSON(vfs.Default, filepath.Join(c.options.Directory, ManifestFileName), manifest)
	c.hasWrittenClusterID, c.manifestError = err == nil && manifest.ClusterID != "", err
	return err
}

// Stop ends every node, paused ones too, and returns after they have exited. The data stays.
func (c *Cluster) Stop() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isStopped {
		return
	}
	c.isStopped = true
	if c.control != nil {
		_ = c.control.Close()
	}
	var stopping sync.WaitGroup
	for _, running := range c.processes {
		stopping.Go(func() { running.stop(syscall.SIGTERM) })
	}
	stopping.Wait()
	if c.launcher != nil {
		c.launcher.close()
	}
	c.directory.close()
}
