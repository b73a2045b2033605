// Package view is the view builder role. It keeps the configured views up to date for its slots, and
// serves each as a dataset of its own.
//
// Invariants, with the tests that check them:
//   - A read returns the rows that an evaluation from scratch gives at its as-of, which is always a
//     transaction boundary, across crashes, restarts and damaged disks (TestReadsMatchSourceUnderFaults).
//   - Copies give the same rows at the same index, so a subscriber can resume on another copy or
//     after a restart (TestSubscriberResumesWithoutReset).
//   - Views share no stream, lock or file, so one ages another only while memory is short (TestAddedViewIsRefusedUntilCaughtUp).
//   - A large change blocks no read (TestPreviousAsOfIsServedDuringLargeChange).
//   - A large view moves to disk, and then restarts without a load (TestLargeViewMovesToDisk).
//   - A view that fits in neither is refused (TestViewPastMemoryLimitIsRefusedAndOthersAreServed).
package view

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/replication/serving"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Builder is the view builder role.
type Builder struct {
	env       *environment.Environment
	directory string
	pool      *routing.Pool
	// workers is nil before Run, and is replaced as a whole. Its keys are view names.
	workers   atomic.Pointer[map[string]*worker]
	evictions chan eviction
	// standbyWorkers is replaced as a whole. It can briefly share one with workers.
	standbyWorkers atomic.Pointer[[]*worker]
	preparations   chan preparation
	// inputBuffers holds the results of getInputBuffer.
	inputBuffers sync.Map
	// maxResidentBytes is the size from which a view may move to disk although memory is free.
	maxResidentBytes int
	// shareBytes is the result of hostmemory.GetShare, which each segment needs.
	shareBytes int64
	shareOnce  sync.Once
}

// New returns a Builder and registers its services.
func New(env *environment.Environment) (*Builder, error) {
	b := &Builder{
		env: env, directory: env.FileSystem.PathJoin(env.DataDirectory, "views"), evictions: make(chan eviction, 1),
		pool: routing.NewPool(env.Endpoint, wire.ServiceRead, env.Clock), preparations: make(chan preparation),
		maxResidentBytes: defaultMaxResidentBytes,
	}
	env.Metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "freshpath_view_max_memory_bytes", Help: "builder.max_memory, for all views of the node.",
	}, func() float64 { return float64(b.getMemoryLimit()) }))
	serving.RegisterReadService(env, streaming.NewPublisher(env, b.findFeed), reader{builder: b})
	return b, nil
}

// Run implements environment.Role.
func (b *Builder) Run(ctx context.Context) error {
	defer b.pool.Close()
	workerCtx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var evicted eviction
	for workerCtx.Err() == nil {
		_, configChanged := b.env.Config.Watch()
		_, topologyChanged := b.env.Topology.Watch()
		b.reconcileWorkers(workerCtx, fail, evicted)
		evicted = eviction{}
		var standbyCheck <-chan time.Time
		if len(b.getStandbyWorkers()) > 0 {
			standbyCheck = time.After(standbyCheckInterval)
		}
		select {
		case evicted = <-b.evictions:
		case request := <-b.preparations:
			request.started <- b.startStandbyWorkers(workerCtx, fail, request.next)
		case <-standbyCheck:
		case <-configChanged:
		case <-topologyChanged:
		case <-workerCtx.Done():
		}
	}
	// There are none if ctx ended before the first iteration.
	workers := b.listAllWorkers()
	b.workers.Store(nil)
	b.standbyWorkers.Store(nil)
	for _, w := range workers {
		w.stop()
	}
	if ctx.Err() != nil {
		return nil
	}
	return context.Cause(workerCtx)
}

func (b *Builder) getWorkers() map[string]*worker {
	if workers := b.workers.Load(); workers != nil {
		return *workers
	}
	return nil
}

func isBuilt(table *config.Table) bool { return table.View != nil && !table.View.IsComputedOnRead() }

// reconcileWorkers keeps each worker whose definition and slots are unchanged, unless it is evicted or
// was disabled under another configuration, and replaces the others, by a standby worker if there is one.
func (b *Builder) reconcileWorkers(ctx context.Context, fail func(error), evicted eviction) {
	configuration, slots := b.env.Config.Load(), b.env.FindSelf(b.env.Topology.Load()).Slots
	previous, retained := b.getWorkers(), map[string]*worker{}
	for name, w := range previous {
		if w == evicted.worker || w.refusal != nil && w.disabledIn != configuration {
			continue
		}
		if table := configuration.FindTable([]byte(name)); table != nil && isBuilt(table) && formatIdentity(table.View, slots) == w.getIdentity() {
			w.path.Store(table.Path)
			retained[name] = w
		}
	}
	var identities []string
	for _, table := range configuration.Tables {
		if !isBuilt(table) {
			continue
		}
		identities = append(identities, formatIdentity(table.View, slots))
		if w := b.promoteStandbyWorker(table, slots, evicted.worker); w != nil {
			retained[table.Name] = w
		}
	}
	if previous != nil {
		b.workers.Store(&retained)
	}
	b.removeStandbyWorkers(retained, identities, evicted.worker)
	for name, w := range previous {
		if slices.Contains(b.getStandbyWorkers(), w) {
			w.dataset.metrics.unregisterAll()
		} else if retained[name] != w {
			w.stop()
		}
		if w == evicted.worker && !evicted.keepsState {
			w.removeState()
		}
	}
	current := maps.Clone(retained)
	for _, table := range configuration.Tables {
		if !isBuilt(table) || current[table.Name] != nil {
			continue
		}
		w := b.newWorker(table, slots)
		current[table.Name] = w
		isEvicted := evicted.worker != nil && previous[table.Name] == evicted.worker
		if isEvicted {
			w.inheritRetryDelay(evicted.worker)
			w.replacesServing = evicted.wasServing
		}
		if isEvicted && !evicted.canRestart {
			w.disable(ctx, configuration, evicted.diskError)
		} else {
			// checkMemory must find the worker from its first row on.
			defer w.start(ctx, fail)
		}
	}
	for _, w := range current {
		w.dataset.metrics.registerAll()
	}
	b.workers.Store(&current)
	for _, w := range b.getStandbyWorkers() {
		identities = append(identities, w.getIdentity())
	}
	if err := b.removeObsoleteState(identities); err != nil {
		b.env.Logger.Warn("cannot remove the state of obsolete views", "error", err)
	}
}

func (b *Builder) removeObsoleteState(identities []string) error {
	names, err := b.env.FileSystem.List(b.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if !slices.Contains(identities, name) {
			err = errors.Join(err, b.env.FileSystem.RemoveAll(b.env.FileSystem.PathJoin(b.directory, name)))
		}
	}
	return err
}

// GetStatus implements environment.Role. The index and the age are those of the oldest view.
func (b *Builder) GetStatus() environment.Status {
	workers, views, members := b.getWorkers(), map[string]viewStatus{}, map[string]map[string]bool{}
	status := environment.Status{
		IsReady: workers != nil, Details: map[string]any{"views": views, "optional_members": members},
	}
	isFirst := true
	for name, w := range workers {
		progress := w.dataset.tracker.Load()
		views[name] = w.getStatus(progress)
		if presence := w.dataset.metrics.memberPresence.Load(); presence != nil {
			members[name] = presence.ListMembers()
		}
		if w.refusal != nil {
			continue
		}
		if isFirst {
			status.AppliedIndex, status.Moment, isFirst = progress.Position, progress.Newest.Moment, false
		}
		status.AppliedIndex, status.Moment = min(status.AppliedIndex, progress.Position), min(status.Moment, progress.Newest.Moment)
		status.IsReady = status.IsReady && progress.Newest.Moment != freshness.UnknownMoment
	}
	if isFirst && status.IsReady {
		// Without a running worker the builder has no data that could lag.
		status.Moment = freshness.NewMoment(b.env.Clock.Now())
	}
	return status
}
