package simulation

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/store/storage"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

const (
	dataDirectory = "/data"
	// yieldPeriod is the mean number of sites between two goroutine switches that a site forces.
	yieldPeriod = 16
)

// site is a kind of call at which a fault can interrupt a process.
type site uint8

const (
	siteClock site = iota
	siteDisk
)

// trap runs fire on the goroutine that reaches its site for the remainingCount-th time.
type trap struct {
	site           site
	remainingCount atomic.Int64
	fire           func()
}

// process is one node.Run. It is also that node's true clock and its network.
type process struct {
	*clock.Runtime
	processor
	metrics arrivalRegistry
	id      int
	machine *machine
	host    *simnet.Host
	// origin makes the readings of different processes incomparable.
	origin time.Duration
	ctx    context.Context
	cancel context.CancelCauseFunc
	// exitErr is valid once exited is closed.
	exited  chan struct{}
	exitErr error

	// hasCorruptedDisk says that the disk had a flipped bit at the start.
	hasCorruptedDisk bool

	trap                                     atomic.Pointer[trap]
	isTerminated, isPaused, hasSeenDiskError atomic.Bool
	failsNextSync                            atomic.Bool
	// newNames maps the old name of each renamed file, which can still be open, to its last new one.
	newNames sync.Map
	// diskCtx ends at the first disk error or logged error. From then on the disk has no latency, because Pebble retries
	// in a busy loop until it is closed, which stops virtual time.
	diskCtx  context.Context
	failDisk context.CancelFunc
}

func startProcess(m *machine) *process {
	c := m.cluster
	p := &process{
		Runtime: clock.NewRuntime(), id: int(c.processCount.Add(1)), machine: m, host: c.network.NewHost(m.node.Name),
		origin: rand.N(1000 * time.Hour), exited: make(chan struct{}), hasCorruptedDisk: m.isCorrupted,
		metrics: arrivalRegistry{prometheus.NewRegistry(), c.arrivals},
	}
	if m.node.Role == topology.RoleCache {
		c.addRegistry(p.metrics)
	}
	p.ctx, p.cancel = context.WithCancelCause(context.Background())
	p.diskCtx, p.failDisk = context.WithCancel(context.Background())
	options := node.Options{
		Name: m.node.Name, Topology: c.placement, Config: c.config, DataDirectory: dataDirectory, VolatileDirectory: "/volatile",
		Faults: c.faults, Clock: p, Network: p, Logger: slog.New(processHandler{c.logger.Handler(), p}), Metrics: p.metrics,
		FileSystem: disk{FS: m.fileSystem, process: p}, VolatileFileSystem: disk{FS: m.volatileFileSystem, process: p, isVolatile: true},
	}
	c.supervisors.Go(p.followStalls)
	if m.node.Role == topology.RoleSource {
		c.supervisors.Go(p.runOperator)
	}
	go func() {
		defer close(p.exited)
		joinProcess(p.id)
		p.exitErr = node.Run(p.ctx, options)
	}()
	return p
}

// followStalls applies the cluster's maxStall to the process until it is terminated.
func (p *process) followStalls() {
	defer setMaxStall(p.id, 0)
	for p.ctx.Err() == nil {
		maxStall, changed := p.machine.cluster.maxStall.Watch()
		setMaxStall(p.id, maxStall)
		select {
		case <-changed:
		case <-p.ctx.Done():
		}
	}
}

// Now implements clock.Clock. A pause can strike before the reading or between it and its use.
func (p *process) Now() clock.Time {
	p.reachSite(siteClock)
	defer p.reachSite(siteClock)
	return p.Runtime.Now().Add(p.origin)
}

func (p *process) reachSite(reached site) {
	if armed := p.trap.Load(); armed != nil && armed.site == reached && armed.remainingCount.Add(-1) == 0 && p.trap.CompareAndSwap(armed, nil) {
		armed.fire()
	} else if rand.IntN(yieldPeriod) == 0 {
		runtime.Gosched()
	}
}

// interruptAt runs interrupt at one of the process's next sites, or on the caller if none comes soon.
// It returns when interrupt has. The interrupted goroutine then calls afterwards.
func (p *process) interruptAt(at site, siteCount int, interrupt, afterwards func()) {
	fired := make(chan struct{})
	armed := &trap{site: at, fire: func() {
		interrupt()
		close(fired)
		afterwards()
	}}
	armed.remainingCount.Store(int64(siteCount))
	p.trap.Store(armed)
	select {
	case <-fired:
	case <-time.After(300 * time.Millisecond):
		if p.trap.CompareAndSwap(armed, nil) {
			interrupt()
		} else {
			<-fired
		}
	}
}

// setPaused stops or resumes the process's network calls and, on the patched runtime, its goroutines.
func (p *process) setPaused(isPaused bool) {
	isPaused = isPaused && p.diskCtx.Err() == nil
	p.isPaused.Store(isPaused)
	p.host.SetPaused(isPaused)
	setProcessPaused(p.id, isPaused)
}

// terminate ends the process's effects at once. Its goroutines then unwind unobserved.
func (p *process) terminate(isPowerLoss bool) {
	if isPowerLoss {
		p.host.PowerOff()
	} else {
		p.host.Kill()
	}
	p.isTerminated.Store(true)
	setProcessPaused(p.id, false)
	p.failDisk()
	p.cancel(node.ErrAborted)
}

// processHandler drops what a terminated process logs while it unwinds.
type processHandler struct {
	slog.Handler
	process *process
}

func (h processHandler) Enabled(ctx context.Context, level slog.Level) bool {
	if level >= slog.LevelError {
		h.process.failDisk()
	}
	return !h.process.isTerminated.Load() && h.Handler.Enabled(ctx, max(level, slog.LevelInfo))
}

// Handle fails the run at a false report of a corrupt store, which a replica rebuilds without an exit.
func (h processHandler) Handle(ctx context.Context, record slog.Record) error {
	// Of the debug level, only the changes of upstream help to explain a failure.
	if record.Level < slog.LevelInfo && !strings.HasPrefix(record.Message, "subscription") {
		return nil
	}
	m := h.process.machine
	for attribute := range record.Attrs {
		if err, isError := attribute.Value.Any().(error); isError && errors.Is(err, storage.ErrCorrupt) && !h.process.hasCorruptedDisk {
			m.cluster.addFailure("node=%s reports corruption without a flipped bit: %w", m.node.Name, err)
		}
	}
	return h.Handler.Handle(ctx, record)
}

func (h processHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return processHandler{h.Handler.WithAttrs(attributes), h.process}
}
