package view

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// A standby worker builds a definition that the configuration does not have. Before a change it builds the next one,
// which then takes over without a backfill. Afterwards it keeps the previous one for caches that lack the new settings.

const (
	// preparationLease keeps a next definition after the last PrepareViews, and retirementDelay a previous one.
	preparationLease = 30 * time.Second
	retirementDelay  = 5 * time.Second
	// standbyCheckInterval is the precision of both.
	standbyCheckInterval = time.Second
	// maxStandbyLag is by how much a prepared view may be older than the one that it replaces.
	maxStandbyLag = 250 * time.Millisecond
)

var errOversized = errors.New("the view does not fit in builder.max_memory beside the present views")

// preparation asks Run for standby workers, and receives them in started.
type preparation struct {
	next    *config.Config
	started chan []*worker
}

// PreparationProgress has the fields of settings.Preparation.
type PreparationProgress struct{ BuildingViews, OversizedViews, StalledViews []string }

// PrepareViews builds each view of next that replaces a present one, for preparationLease.
func (b *Builder) PrepareViews(ctx context.Context, next *config.Config) (progress PreparationProgress, _ error) {
	request := preparation{next: next, started: make(chan []*worker, 1)}
	select {
	case b.preparations <- request:
	case <-ctx.Done():
		return progress, ctx.Err()
	}
	for _, w := range <-request.started {
		name, presentAge := w.dataset.view.Name, time.Duration(0)
		if present := b.getWorkers()[name]; present != nil {
			presentAge = present.computeAge()
		}
		if w.refusal != nil {
			progress.OversizedViews = append(progress.OversizedViews, name)
		} else if age := w.computeAge(); age == freshness.UnknownAge || age-presentAge > maxStandbyLag {
			if progress.BuildingViews = append(progress.BuildingViews, name); presentAge > w.getBudget() {
				progress.StalledViews = append(progress.StalledViews, name)
			}
		}
	}
	return progress, nil
}

func (w *worker) computeAge() time.Duration {
	return w.dataset.tracker.Load().ComputeAge(w.builder.env.Clock.Now())
}

func (w *worker) getStandbyEnd() time.Time { return *w.standbyUntil.Load() }

func compareStandbyEnds(first, second *worker) int {
	return first.getStandbyEnd().Compare(second.getStandbyEnd())
}

func (b *Builder) getStandbyWorkers() []*worker {
	if workers := b.standbyWorkers.Load(); workers != nil {
		return *workers
	}
	return nil
}

// listAllWorkers includes the standby ones.
func (b *Builder) listAllWorkers() []*worker { return b.appendAllWorkers(nil) }

func (b *Builder) appendAllWorkers(workers []*worker) []*worker {
	for _, w := range b.getWorkers() {
		workers = append(workers, w)
	}
	for _, w := range b.getStandbyWorkers() {
		if !slices.Contains(workers, w) {
			workers = append(workers, w)
		}
	}
	return workers
}

// findStandbyWorker returns nil if there is none with identity.
func (b *Builder) findStandbyWorker(identity string) *worker {
	for _, w := range b.getStandbyWorkers() {
		if w.getIdentity() == identity {
			return w
		}
	}
	return nil
}

func (b *Builder) addStandbyWorker(w *worker) {
	b.standbyWorkers.Store(new(append(slices.Clone(b.getStandbyWorkers()), w)))
}

// startStandbyWorkers returns the workers for the views of next that replace a present one.
func (b *Builder) startStandbyWorkers(ctx context.Context, fail func(error), next *config.Config) (workers []*worker) {
	configuration, slots := b.env.Config.Load(), b.env.FindSelf(b.env.Topology.Load()).Slots
	leaseEnd := time.Now().Add(preparationLease)
	for _, table := range next.Tables {
		if !isBuilt(table) || !configuration.IsReplacedBy(table.View) {
			continue
		}
		identity := formatIdentity(table.View, slots)
		// The configuration can have changed since the last reconcileWorkers.
		if present := b.getWorkers()[table.Name]; present != nil && present.getIdentity() == identity {
			continue
		}
		w := b.findStandbyWorker(identity)
		if w == nil {
			w = b.newWorker(table, slots)
			w.standbyUntil.Store(&leaseEnd)
			b.addStandbyWorker(w)
			defer w.start(ctx, fail)
		}
		if w.standbyUntil.Store(&leaseEnd); w.refusal != nil {
			// It is reported once, because the inputs can shrink before the next command.
			w.standbyUntil.Store(&time.Time{})
		}
		workers = append(workers, w)
	}
	return workers
}

// promoteStandbyWorker returns the standby worker for table, or nil. The worker that it replaces becomes one.
func (b *Builder) promoteStandbyWorker(table *config.Table, slots keyspace.SlotRange, evicted *worker) *worker {
	w := b.findStandbyWorker(formatIdentity(table.View, slots))
	if w == nil || w == evicted || w.refusal != nil {
		return nil
	}
	if replaced := b.getWorkers()[table.Name]; replaced != nil && replaced != evicted && replaced.refusal == nil {
		replaced.standbyUntil.Store(new(time.Now().Add(retirementDelay)))
		b.addStandbyWorker(replaced)
	}
	w.path.Store(table.Path)
	return w
}

// removeStandbyWorkers removes those that are in retained. It stops those that have expired, are evicted, or would
// share their state on disk with a new worker for one of identities. An evicted one of the last preparation is
// reported as oversized, unless the configuration, and so possibly the limit, changes first.
func (b *Builder) removeStandbyWorkers(retained map[string]*worker, identities []string, evicted *worker) {
	var kept, ended []*worker
	configuration, workers := b.env.Config.Load(), b.getStandbyWorkers()
	for _, w := range workers {
		switch view := w.dataset.view; {
		case retained[view.Name] == w:
		case time.Now().After(w.getStandbyEnd()) || slices.Contains(identities, w.getIdentity()),
			w.refusal != nil && w.disabledIn != configuration,
			w == evicted && compareStandbyEnds(w, slices.MaxFunc(workers, compareStandbyEnds)) < 0:
			ended = append(ended, w)
		case w == evicted:
			oversized := b.newWorker(&config.Table{Name: view.Name, View: view, Path: w.path.Load()}, w.dataset.slots)
			oversized.refusal, oversized.disabledIn, oversized.cancel = errOversized, configuration, func() {}
			oversized.standbyUntil.Store(w.standbyUntil.Load())
			kept, ended = append(kept, oversized), append(ended, w)
		default:
			kept = append(kept, w)
		}
	}
	b.standbyWorkers.Store(&kept)
	for _, w := range ended {
		w.stop()
	}
}

// findStandbyDataset returns nil unless a standby worker has the definition with fingerprint. Reads check the statuses
// of the base tables that the node's configuration names, so those must be the same.
func (b *Builder) findStandbyDataset(name []byte, fingerprint string) *dataset {
	for _, w := range b.getStandbyWorkers() {
		if view := w.dataset.view; view.Name == string(name) && view.Fingerprint == fingerprint && w.refusal == nil {
			configuration := b.env.Config.Load()
			table := configuration.FindTable(name)
			if table != nil && (configuration.Postgres == nil || slices.Equal(table.BaseTables, view.BaseTables)) {
				return w.dataset
			}
		}
	}
	return nil
}
