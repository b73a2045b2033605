package cache

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// maxProtectionAge is the age of the stream up to which admitsEntries protects the expired entries.
const maxProtectionAge = 5 * time.Minute

// admitsEntries is false while the table is full and the stream lags past its tightest budget. Only loose paths are
// filled then, and they would evict the entries of the tight paths, which the next watermark renews.
func (d *dataset) admitsEntries(now clock.Time) bool {
	current := d.cache.layout.Load()
	base := current.getBaseDataset()
	age := base.rows.Tracker.Load().ComputeAge(now)
	return age <= max(base.getBudget(), current.currentAge) || age > maxProtectionAge ||
		d.store.Table.GetStatistics().EvictionCount == 0
}
