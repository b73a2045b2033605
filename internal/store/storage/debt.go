package storage

import (
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// Bulk writes slow down as level 0 deepens, or as a memtable outgrows a flush in progress, so that neither reaches
// the limit at which every write stops (journal/compaction-debt.md).
const (
	// The rate is unlimited up to minDebtSublevels and zero at maxDebtSublevels. Halfway it is one memtable a second.
	minDebtSublevels = 14
	maxDebtSublevels = maxSublevelCount - 4
	// The same holds for the size of the active memtable, as a multiple of its size at a flush.
	minDebtGrowth = 1
	maxDebtGrowth = 0.95 * maxMemtableGrowth
	// sublevelPollInterval applies while level 0 has over minDebtSublevels.
	sublevelPollInterval = 50 * time.Millisecond
)

// computeBulkPause returns the least time for each MiB of bulk writes, or zero.
func computeBulkPause(sublevelCount, memtableBytes, flushBytes int64) time.Duration {
	computeSeconds := func(debt, minDebt, maxDebt float64) float64 {
		return max(0, debt-minDebt) / max(maxDebt-debt, (maxDebt-minDebt)/100)
	}
	secondsPerMemtable := max(computeSeconds(float64(sublevelCount), minDebtSublevels, maxDebtSublevels),
		computeSeconds(float64(memtableBytes)/float64(flushBytes), minDebtGrowth, maxDebtGrowth))
	return time.Duration(secondsPerMemtable * float64(time.Second) * (1 << 20) / float64(flushBytes))
}

// computeDepth returns the sublevels of level 0. While a compaction runs, it returns more if the level is large for the
// free space, which that compaction needs: maxSublevelCount once the two are equal.
func (g *generation) computeDepth(metrics *pebble.Metrics) int64 {
	level := &metrics.Levels[0]
	if metrics.Compact.NumInProgress == 0 {
		return int64(level.Sublevels)
	}
	depth := maxSublevelCount * level.TablesSize / max(1, g.readAvailableBytes())
	// The bulk pause rises with the depth, and must stay short.
	return max(int64(level.Sublevels), min(depth, maxSublevelCount+1))
}

// trackSublevels follows a flush, and returns when level 0 is shallow. Pebble's metrics can wait for the disk, so the
// writer never reads them.
func (g *generation) trackSublevels() error {
	defer g.sublevelCount.Store(0)
	for ; !g.isEnding(); time.Sleep(sublevelPollInterval) {
		count := g.computeDepth(g.db.Metrics())
		if g.sublevelCount.Store(count); count <= minDebtSublevels {
			break
		}
	}
	return nil
}
