package view

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/replication/streaming"
	"github.com/betterfield/freshpath/internal/role/view/checkpoint"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// worker builds one view with its own stream, state and goroutines.
type worker struct {
	builder   *Builder
	dataset   *dataset
	persister *persister
	// path is the view's path in the newest configuration that has this view.
	path atomic.Pointer[config.Path]
	// follower is nil during recovery.
	follower atomic.Pointer[stream.Follower]
	// refusal is set, before the worker is shared, if the view did not fit under the configuration disabledIn.
	refusal    error
	disabledIn *config.Config
	// retryDelay is the time for which the view is, or was last, disabled. It is zero if the view has fitted since.
	retryDelay time.Duration
	// replacesServing says that the view has readers, and was evicted only for a second copy of its rows.
	replacesServing bool
	// awaitsMemory says that the worker is in waitForOthersToShrink.
	awaitsMemory atomic.Bool
	// standbyUntil is the end of a standby worker. Only Builder.Run sets it.
	standbyUntil atomic.Pointer[time.Time]

	cancel     context.CancelFunc
	goroutines sync.WaitGroup
}

// formatIdentity returns a file name that changes whenever stored state would not be valid.
func formatIdentity(view *config.View, slots keyspace.SlotRange) string {
	return fmt.Sprintf("%s.%s.%s", view.Name, view.Fingerprint, slots)
}

func (b *Builder) newWorker(table *config.Table, slots keyspace.SlotRange) *worker {
	env, identity := b.env, formatIdentity(table.View, slots)
	logger := env.Logger.With("view", table.Name)
	w := &worker{builder: b, dataset: newDataset(table.View, slots, newViewMetrics(env.Metrics, logger, table.Name))}
	w.dataset.metrics.addProgressGauges(env.Clock, w.dataset.tracker)
	path := env.FileSystem.PathJoin(b.directory, identity)
	directory := checkpoint.NewDirectory(env.FileSystem, path, identity)
	w.dataset.disks = newDiskSet(env.FileSystem, path, logger)
	w.persister = &persister{dataset: w.dataset, directory: directory, logger: logger}
	w.path.Store(table.Path)
	return w
}

func (w *worker) getIdentity() string { return formatIdentity(w.dataset.view, w.dataset.slots) }

// start runs the worker until stop, and passes a fatal error to fail.
func (w *worker) start(ctx context.Context, fail func(error)) {
	ctx, w.cancel = context.WithCancel(ctx)
	w.dataset.checkMemory = func(isBetweenTransactions bool) error { return w.checkMemory(ctx, isBetweenTransactions) }
	w.dataset.computeRecentLimit = w.builder.computeRecentLimit
	w.dataset.planDisk, w.dataset.limitDiskMemory = w.builder.newDiskPlanner(), w.builder.limitDiskMemory
	w.dataset.stopForDisk = func(cause error) error { return w.stopForDisk(ctx, cause) }
	w.goroutines.Go(func() {
		if disk := w.persister.recoverState(ctx, w.builder.computeDiskShare()); disk != nil {
			w.goroutines.Go(func() { disk.WarmCache(ctx) })
		}
		w.goroutines.Go(func() { w.persister.run(ctx, w.builder.env.Self.Name) })
		err := w.dataset.followInputs(ctx, func(sink stream.Sink, tracker *freshness.Tracker) error {
			return w.followStream(ctx, sink, tracker)
		})
		if err != nil && ctx.Err() == nil {
			fail(fmt.Errorf("view=%s: %w", w.dataset.view.Name, err))
		}
	})
}

func (w *worker) followStream(ctx context.Context, sink stream.Sink, tracker *freshness.Tracker) error {
	filter := w.dataset.options.BuildInputFilter()
	filter.ResolvesRows = w.dataset.view.CanBaseRowsFail
	follower := streaming.NewFollower(w.builder.env, w.builder.pool, stream.FollowerOptions{
		Request:        stream.Request{Dataset: stream.BaseDataset, Filter: filter, Reset: stream.ResetToSnapshot},
		ListCandidates: w.listCandidates, GetBudget: w.getBudget, Sink: sink, Tracker: tracker,
		SharedBuffer: w.builder.getInputBuffer(w.path.Load().Name, filter.Tables),
	})
	w.follower.Store(follower)
	return follower.Run(ctx)
}

// getInputBuffer is shared by the views that hold copies of the same transactions under the same budget. No other view
// waits for them.
func (b *Builder) getInputBuffer(path string, tables []string) *stream.SharedBuffer {
	key := path + " " + strings.Join(slices.Sorted(slices.Values(tables)), " ")
	buffer, _ := b.inputBuffers.LoadOrStore(key, &stream.SharedBuffer{MaxBytes: maxInputBytes})
	return buffer.(*stream.SharedBuffer)
}

func (w *worker) stop() {
	w.cancel()
	w.goroutines.Wait()
	w.dataset.release()
	w.dataset.metrics.unregisterAll()
}

func (w *worker) getBudget() time.Duration { return w.path.Load().Limits.Budget }

func (w *worker) listCandidates() []stream.Candidate {
	return streaming.ListBaseCandidates(w.builder.env, keyspace.AllSlots)
}

// viewStatus is one view's part of the status document.
type viewStatus struct {
	// State is recovering, backfilling, catching_up, serving or out_of_memory.
	State           string                `json:"state"`
	Fingerprint     string                `json:"fingerprint"`
	AppliedIndex    freshness.CommitIndex `json:"applied_index"`
	AgeMilliseconds *int64                `json:"age_ms"`
	Upstream        string                `json:"upstream,omitempty"`
	IsOnDisk        bool                  `json:"is_on_disk,omitempty"`
	FailedRowCount  int64                 `json:"failed_row_count"`
	RowErrorCount   uint64                `json:"row_error_count"`
	LastRowError    *viewlang.Reason      `json:"last_row_error,omitempty"`
}

func (w *worker) getStatus(progress *freshness.Progress) viewStatus {
	d, follower := w.dataset, w.follower.Load()
	status := viewStatus{Fingerprint: d.view.Fingerprint, AppliedIndex: progress.Position, RowErrorCount: d.metrics.rowErrorCount.Load()}
	switch age := progress.ComputeAge(w.builder.env.Clock.Now()); {
	case w.refusal != nil:
		status.State = "out_of_memory"
	case follower == nil:
		status.State = "recovering"
	case progress.Position == 0:
		status.State = "backfilling"
	case age == freshness.UnknownAge:
		status.State = "catching_up"
	default:
		status.State, status.AgeMilliseconds = "serving", new((age + time.Millisecond - 1).Milliseconds())
	}
	if follower != nil {
		if upstream := follower.GetUpstream(); upstream != nil {
			status.Upstream = upstream.Name
		}
	}
	status.FailedRowCount, status.LastRowError = d.metrics.failedRowCount.Load(), d.metrics.lastRowError.Load()
	status.IsOnDisk = d.metrics.diskMemoryBytes.Load() > 0
	return status
}
