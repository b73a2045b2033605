package scenario

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/store/volatile"
	"github.com/betterfield/freshpath/internal/testing/cacheaside"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

// The files of a run's directory.
const (
	clusterDirectoryName = "cluster"
	configFileName       = "config.yaml"
	historyFileName      = "run.history"
	timelineFileName     = "timeline.csv"
)

// run is the state of one scenario. Its script runs on one goroutine.
type run struct {
	options  Options
	scenario *Scenario
	// ctx ends, with the cause, when a step of the script fails. The later steps then return at once.
	ctx       context.Context
	fail      context.CancelCauseFunc
	directory string
	config    *config.Config
	cluster   *localcluster.Cluster
	clients   *workload.ClientNetwork
	// nodeCPUs is empty unless the nodes are pinned.
	nodeCPUs    []int
	monitor     *monitor
	driver      *workload.Driver
	clientStore *workload.ClientStore
	// startedAt is when the load started. It is nil before.
	startedAt atomic.Pointer[time.Time]
	figures   []figure
	totals    totals
	// cacheAside is nil unless Valkey serves the reads.
	cacheAside  *cacheaside.Store
	exits       exitLog
	random      *rand.Rand
	profiles    sync.WaitGroup
	outputMutex sync.Mutex
}

// Run runs a scenario. The error wraps history.ErrRejected if a promise was broken.
func Run(ctx context.Context, options Options) (err error) {
	r := &run{options: options, directory: options.Directory, random: rand.New(rand.NewPCG(options.Seed, 0))}
	r.exits.printEvent, r.exits.mayFail = r.printEvent, map[string]bool{}
	if r.scenario, err = findScenario(options.Name); err != nil {
		return err
	}
	r.options.isFleet, r.options.CoreCount = r.scenario.setup.isFleet, cmp.Or(options.CoreCount, r.scenario.setup.coreCount)
	if err := cmp.Or(r.options.validate(), ctx.Err()); err != nil {
		return err
	}
	if err := r.createDirectory(); err != nil {
		return err
	}
	r.ctx, r.fail = context.WithCancelCause(ctx)
	defer r.fail(nil)
	err = r.runCluster()
	if err == nil && !options.SkipsCheck {
		err = r.checkHistory()
	}
	r.printText("\n" + formatFigures(r.figures))
	if err = errors.Join(err, r.exits.getError()); err != nil && ctx.Err() == nil {
		return fmt.Errorf("%w (logs and history: %s)", err, r.directory)
	}
	if options.Directory == "" {
		err = errors.Join(err, os.RemoveAll(r.directory))
	}
	return err
}

func (r *run) createDirectory() (err error) {
	if r.directory == "" {
		r.directory, err = os.MkdirTemp("", "freshpath-scenario-")
	} else if entries, _ := os.ReadDir(r.directory); len(entries) > 0 {
		return fmt.Errorf("--dir=%s is not empty", r.directory)
	} else {
		err = os.MkdirAll(r.directory, 0o755)
	}
	if err == nil {
		r.directory, err = filepath.Abs(r.directory)
	}
	return err
}

func (r *run) getPath(name string) string { return filepath.Join(r.directory, name) }

func (r *run) runCluster() (err error) {
	configFile := r.getPath(configFileName)
	if err := os.WriteFile(configFile, []byte(r.scenario.setup.formatConfig(&r.options)), 0o644); err != nil {
		return err
	}
	if r.config, err = config.Load(configFile); err != nil {
		return err
	}
	options := localcluster.Options{
		Directory: r.getPath(clusterDirectoryName), Shape: r.scenario.setup.computeShape(&r.options), BasePort: r.options.BasePort, ConfigFile: configFile,
		AllowsFaults: true, Executable: r.options.Executable, NodeArguments: []string{fmt.Sprintf("--pprof=%t", r.options.Directory != "")},
		DiskBytes: r.scenario.setup.computeDiskBytes(&r.options),
		Logger:    slog.New(slog.NewTextHandler(&r.exits, &slog.HandlerOptions{Level: slog.LevelWarn})),
	}
	if !r.options.OmitsRegionDelay && options.Shape.Regions > 1 {
		options.RoundTrips = roundTrips
	}
	if r.options.CoreCount > 0 {
		// The nodes are pinned after their start, when they have chosen their number of threads.
		threadCount := min(r.options.CoreCount, max(2, 3*r.options.CoreCount/options.Shape.CountNodes()))
		options.NodeEnvironment = []string{fmt.Sprint("GOMAXPROCS=", threadCount)}
	}
	rates := r.options.computeRates()
	r.printLine("%s: %s\n%d nodes, round trips %v, %.0f reads/s, %.0f writes/s, max_rate %d, max_memory %d MiB", r.scenario.Name, r.scenario.Summary,
		options.Shape.CountNodes(), options.RoundTrips, rates.Reads, rates.Writes, r.config.Escalation.MaxRate, r.config.Cache.MaxMemory>>20)
	startedAt := time.Now()
	if r.cluster, err = localcluster.Start(r.ctx, options); err != nil {
		return err
	}
	if r.options.isFleet {
		r.printLine("ready after %.1fs", time.Since(startedAt).Seconds())
		r.expectWithin("start of the cluster", time.Since(startedAt), maxFleetStartDuration)
	}
	defer func() { err = errors.Join(err, r.stopCluster()) }()
	unpin, err := r.pinProcesses()
	if err != nil {
		return err
	}
	defer unpin()
	r.clients = workload.NewClientNetwork(r.ctx, r.cluster.GetManifest())
	defer r.clients.Close()
	r.monitor = startMonitor(r.ctx, r.cluster.GetManifest())
	defer r.monitor.stop()
	return r.runTraffic()
}

// stopCluster also deletes the data, which is large. The logs stay.
func (r *run) stopCluster() (err error) {
	manifest := r.cluster.GetManifest()
	r.cluster.Stop()
	for _, node := range manifest.Nodes {
		err = errors.Join(err, removeVolatileState(node), os.RemoveAll(node.DataDirectory), os.RemoveAll(r.getCopyPath(node)))
	}
	return err
}

// removeVolatileState discards what a reboot of the node's host would.
func removeVolatileState(node localcluster.ManifestNode) error {
	if store, err := volatile.OpenStore(); err == nil {
		return store.Remove(node.DataDirectory)
	}
	return nil
}

func (r *run) printLine(format string, arguments ...any) {
	r.printText(fmt.Sprintf(format+"\n", arguments...))
}

func (r *run) printText(text string) {
	r.outputMutex.Lock()
	defer r.outputMutex.Unlock()
	if _, err := fmt.Fprint(r.options.Output, text); err != nil {
		r.fail(err)
	}
}
