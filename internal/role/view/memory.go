package view

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"

	"github.com/betterfield/freshpath/internal/config"
)

// getDefaultMemoryLimit leaves half for change logs, the scratch memory of large transactions and garbage.
var getDefaultMemoryLimit = sync.OnceValue(func() int64 {
	availableBytes := uint64(math.MaxInt64)
	for _, readLimit := range []memlimit.Provider{memlimit.FromCgroup, memlimit.FromSystem} {
		if limit, err := readLimit(); err == nil {
			availableBytes = min(availableBytes, limit)
		}
	}
	return int64(availableBytes / 2)
})

func (b *Builder) getMemoryLimit() int64 {
	return cmp.Or(b.env.Config.Load().Builder.MaxMemory, getDefaultMemoryLimit())
}

func (b *Builder) exceedsMemoryLimit() bool {
	var usedBytes int64
	for _, w := range b.getWorkers() {
		usedBytes += w.dataset.metrics.getMemoryBytes()
	}
	return usedBytes > b.getMemoryLimit()
}

// eviction asks Run to drop the state of a view.
type eviction struct {
	worker *worker
	// canRestart says that the view held two copies of its rows, so one may fit.
	canRestart bool
}

// checkMemory evicts the largest view if the views exceed the limit. One that is loading comes first, so
// that adding a view cannot stop one that has readers.
func (b *Builder) checkMemory() {
	workers := slices.Collect(maps.Values(b.getWorkers()))
	if len(workers) == 0 || !b.exceedsMemoryLimit() {
		return
	}
	largest := slices.MaxFunc(workers, func(first, second *worker) int {
		x, y := first.dataset, second.dataset
		return cmp.Or(cmp.Compare(x.metrics.loadingBytes.Load(), y.metrics.loadingBytes.Load()),
			cmp.Compare(x.metrics.getMemoryBytes(), y.metrics.getMemoryBytes()), cmp.Compare(x.view.Name, y.view.Name))
	})
	metrics := largest.dataset.metrics
	select {
	case b.evictions <- eviction{worker: largest, canRestart: metrics.loadingBytes.Load() > 0 && metrics.servingBytes.Load() > 0}:
	default:
	}
}

// disable replaces start for a view that does not fit. It holds until the configuration changes.
func (w *worker) disable(configuration *config.Config) {
	env := w.builder.env
	w.cancel, w.disabledIn = func() {}, configuration
	w.refusal = fmt.Errorf("view=%s is stopped on node=%s, because the views there exceed builder.max_memory=%d bytes",
		w.dataset.view.Name, env.Self.Name, w.builder.getMemoryLimit())
	w.dataset.metrics.outOfMemory.Set(1)
	env.Logger.Error("a view is refused until the configuration changes or the node restarts", "error", w.refusal)
}

// removeState makes the next start a backfill, since the inputs may have shrunk by then.
func (w *worker) removeState() {
	fileSystem := w.builder.env.FileSystem
	if err := fileSystem.RemoveAll(fileSystem.PathJoin(w.builder.directory, w.getIdentity())); err != nil {
		w.persister.logger.Warn("cannot remove the view state", "error", err)
	}
}
