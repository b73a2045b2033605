package view

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/hostmemory"
)

// The delay before the backfill of a dropped view doubles with each one that does not fit.
const (
	minRetryDelay = time.Minute
	maxRetryDelay = 16 * time.Minute
)

const (
	// A view moves to disk beyond defaultMaxResidentBytes, which a restart loads in about 3 s, or sooner if memory is
	// short.
	defaultMaxResidentBytes = 224 << 20
	minDiskMemoryBytes      = 16 << 20
	maxDiskMemoryBytes      = 4 << 30
)

// A view that exceeds the limit waits up to shrinkTimeout for the others to return to their shares.
const (
	shrinkTimeout      = 30 * time.Second
	shrinkPollInterval = 10 * time.Millisecond
)

// maxInputBytes bounds the changes that the views of one getInputBuffer have received and not applied.
const maxInputBytes = 128 << 20

// minRecentBytes lets the subscribers and the log of a view continue while the rows fill the limit.
const minRecentBytes = 4 << 20

// getMemoryLimit by default leaves half of the host, and at least an eighth, for replies, the scratch memory of large
// transactions and garbage.
func (b *Builder) getMemoryLimit() int64 {
	hostBytes := cmp.Or(b.env.HostBytes, hostmemory.GetLimit())
	b.shareOnce.Do(func() { b.shareBytes = hostmemory.GetShare() })
	defaultBytes := min(hostBytes/2, b.shareBytes)
	return min(cmp.Or(b.env.Config.Load().Builder.MaxMemory, defaultBytes), hostBytes-hostBytes/8)
}

// computeFreeBytes returns what the views' rows leave of the limit.
func (b *Builder) computeFreeBytes() int64 {
	freeBytes := b.getMemoryLimit()
	var buffer [16]*worker
	for _, w := range b.appendAllWorkers(buffer[:0]) {
		freeBytes -= w.dataset.metrics.getMemoryBytes()
	}
	return freeBytes
}

func (b *Builder) exceedsMemoryLimit() bool { return b.computeFreeBytes() < 0 }

// computeRecentLimit divides the free memory among the tails and the unlogged changes of all views. Both can be
// dropped, so they never cost a view its rows.
func (b *Builder) computeRecentLimit() int {
	viewCount := max(1, len(b.getWorkers())+len(b.getStandbyWorkers()))
	return int(min(max(b.computeFreeBytes()/int64(2*viewCount), minRecentBytes), maxRecentBytes))
}

// computeDiskShare returns the memory that one copy of a view may keep while memory is short. Half of the limit remains
// for backfills, large transactions and recent changes.
func (b *Builder) computeDiskShare() int {
	copyCount := int64(0)
	for _, w := range b.listAllWorkers() {
		if copyCount++; w.dataset.metrics.servingBytes.Load() > 0 && w.dataset.metrics.loadingBytes.Load() > 0 {
			copyCount++
		}
	}
	return int(min(max(b.getMemoryLimit()/(2*max(1, copyCount)), minDiskMemoryBytes), maxDiskMemoryBytes))
}

func (b *Builder) isMemoryShort() bool { return b.computeFreeBytes() < b.getMemoryLimit()/4 }

// limitDiskMemory is a dataset.limitDiskMemory. A resize empties the caches, so it waits until memory is short.
func (b *Builder) limitDiskMemory(memoryBytes int) int {
	if memoryBytes > minDiskMemoryBytes && b.isMemoryShort() {
		return min(memoryBytes, b.computeDiskShare())
	}
	return memoryBytes
}

// newDiskPlanner returns a dataset.planDisk. The move pauses a view, so its copies move at different sizes.
func (b *Builder) newDiskPlanner() func(tableBytes int) int {
	maxTableBytes := b.maxResidentBytes + rand.IntN(b.maxResidentBytes/4+1)
	return func(tableBytes int) int {
		if tableBytes <= maxTableBytes && (!b.isMemoryShort() || tableBytes <= b.computeDiskShare()) {
			return 0
		}
		return min(b.computeDiskShare(), tableBytes+int(max(0, b.computeFreeBytes()/2)))
	}
}

// eviction asks Run to drop the state of a view.
type eviction struct {
	worker *worker
	// canRestart says that the view held two copies of its rows, so one may fit, or that its retry is due.
	canRestart bool
	wasServing bool
	// keepsState says that the view needs only a disk with less memory.
	keepsState bool
	diskError  error
}

// getExtraBytes returns the memory of a load that no reader waits for: that of a new view, or a second copy.
func (w *worker) getExtraBytes() int64 {
	if metrics := w.dataset.metrics; !w.replacesServing || metrics.servingBytes.Load() > 0 {
		return metrics.loadingBytes.Load()
	}
	return 0
}

// canShrink reports whether the view is about to return to its share: it has a disk with more memory, or would need less
// on a disk that has not failed.
func (w *worker) canShrink() bool {
	metrics, share := w.dataset.metrics, int64(w.builder.computeDiskShare())
	diskBytes := metrics.diskMemoryBytes.Load()
	return diskBytes > share || w.canSpillLoad() ||
		diskBytes == 0 && metrics.servingBytes.Load() > share && w.dataset.spillRetryAt.Load() == nil
}

// canSpillLoad reports whether a load exceeds its share in memory, and so moves to disk at its next chance.
func (w *worker) canSpillLoad() bool {
	d := w.dataset
	return d.metrics.loadingBytes.Load() > int64(w.builder.computeDiskShare()) && !d.isLoadOnDisk.Load() &&
		d.spillRetryAt.Load() == nil
}

// waitForOthersToShrink keeps w from growing while the views exceed the limit and another one is about to shrink. A
// worker that waits here cannot shrink, so none waits for it.
func (w *worker) waitForOthersToShrink(ctx context.Context) {
	w.awaitsMemory.Store(true)
	defer w.awaitsMemory.Store(false)
	isShrinking := func(other *worker) bool { return !other.awaitsMemory.Load() && other.canShrink() }
	for deadline := time.Now().Add(shrinkTimeout); time.Now().Before(deadline) && w.builder.exceedsMemoryLimit(); {
		if !slices.ContainsFunc(w.builder.listAllWorkers(), isShrinking) || !watch.Sleep(ctx, shrinkPollInterval) {
			return
		}
	}
}

// checkMemory evicts the largest view if the views exceed the limit. The standby ones whose time ends first, and then
// one with extra bytes, come before it, so that adding a view cannot stop one that has readers. If that is w, it waits
// for the end of ctx, so w cannot grow meanwhile. It returns the error of ctx. Between transactions, where w grows
// little, it leaves the excess to the views that are about to shrink, and otherwise it first waits for them.
func (w *worker) checkMemory(ctx context.Context, isBetweenTransactions bool) error {
	if !isBetweenTransactions && w.builder.exceedsMemoryLimit() {
		if w.canSpillLoad() {
			return ctx.Err()
		}
		w.waitForOthersToShrink(ctx)
	}
	// This precedes the check, so that the excess is never that of a standby worker which has ended since.
	b, standbyWorkers := w.builder, w.builder.getStandbyWorkers()
	if !b.exceedsMemoryLimit() || isBetweenTransactions && slices.ContainsFunc(b.listAllWorkers(), (*worker).canShrink) {
		return ctx.Err()
	}
	workers := slices.DeleteFunc(slices.Clone(standbyWorkers),
		func(standby *worker) bool { return standby.dataset.metrics.getMemoryBytes() == 0 })
	if len(workers) == 0 {
		workers = slices.Collect(maps.Values(b.getWorkers()))
	} else {
		firstEnd := slices.MinFunc(workers, compareStandbyEnds).getStandbyEnd()
		workers = slices.DeleteFunc(workers,
			func(standby *worker) bool { return standby.getStandbyEnd().After(firstEnd) })
	}
	if len(workers) == 0 {
		return ctx.Err()
	}
	largest := slices.MaxFunc(workers, func(first, second *worker) int {
		x, y := first.dataset, second.dataset
		return cmp.Or(cmp.Compare(first.getExtraBytes(), second.getExtraBytes()),
			cmp.Compare(x.metrics.getMemoryBytes(), y.metrics.getMemoryBytes()), cmp.Compare(x.view.Name, y.view.Name))
	})
	metrics := largest.dataset.metrics
	evicted := eviction{worker: largest, wasServing: metrics.servingBytes.Load() > 0}
	evicted.canRestart = evicted.wasServing && metrics.loadingBytes.Load() > 0
	for _, other := range workers {
		exceedsShare := other.dataset.metrics.diskMemoryBytes.Load() > int64(b.computeDiskShare())
		if exceedsShare && largest.getExtraBytes() == 0 {
			evicted = eviction{worker: other, wasServing: true, canRestart: true, keepsState: true}
		}
	}
	return w.requestEviction(ctx, evicted)
}

// stopForDisk evicts w, which is backfilled at once if it was serving.
func (w *worker) stopForDisk(ctx context.Context, cause error) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	w.dataset.metrics.diskErrors.Inc()
	w.persister.logger.Error("the disk of the view has failed, so the view will be rebuilt", "error", cause)
	wasServing := w.dataset.tracker.Load().Position > 0
	return w.requestEviction(ctx, eviction{worker: w, wasServing: wasServing, canRestart: wasServing, diskError: cause})
}

// requestEviction waits for the end of ctx if w itself is evicted. It returns the error of ctx.
func (w *worker) requestEviction(ctx context.Context, evicted eviction) error {
	select {
	case w.builder.evictions <- evicted:
		if evicted.worker == w {
			<-ctx.Done()
		}
	case <-ctx.Done():
	}
	return ctx.Err()
}

// inheritRetryDelay continues the backoff of an evicted worker that never served.
func (w *worker) inheritRetryDelay(evicted *worker) {
	if evicted.dataset.tracker.Load().Newest.Moment == freshness.UnknownMoment {
		w.retryDelay = evicted.retryDelay
	}
	if w.retryDelay > 0 {
		w.dataset.metrics.outOfMemory.Set(1)
	}
}

// disable replaces start for a view that does not fit. It holds until the configuration changes, or for retryDelay,
// since the inputs can shrink. diskError may be nil.
func (w *worker) disable(ctx context.Context, configuration *config.Config, diskError error) {
	env := w.builder.env
	ctx, w.cancel = context.WithCancel(ctx)
	w.disabledIn, w.retryDelay = configuration, min(max(2*w.retryDelay, minRetryDelay), maxRetryDelay)
	w.goroutines.Go(func() {
		if watch.Sleep(ctx, w.retryDelay) {
			select {
			case w.builder.evictions <- eviction{worker: w, canRestart: true}:
			case <-ctx.Done():
			}
		}
	})
	w.refusal = fmt.Errorf("view=%s is stopped on node=%s, because the views there exceed builder.max_memory=%d bytes",
		w.dataset.view.Name, env.Self.Name, w.builder.getMemoryLimit())
	if diskError != nil {
		w.refusal = fmt.Errorf("view=%s is stopped on node=%s, because it is too large for memory and its disk has failed",
			w.dataset.view.Name, env.Self.Name)
	}
	w.dataset.metrics.outOfMemory.Set(1)
	env.Logger.Error("a view is refused until its next backfill", "error", w.refusal, "retry_after", w.retryDelay)
}

// removeState makes the next start a backfill, since the inputs may have shrunk by then.
func (w *worker) removeState() {
	fileSystem := w.builder.env.FileSystem
	if err := fileSystem.RemoveAll(fileSystem.PathJoin(w.builder.directory, w.getIdentity())); err != nil {
		w.persister.logger.Warn("cannot remove the view state", "error", err)
	}
}
