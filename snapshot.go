package freshpath

import (
	"context"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// WithSnapshot answers all keys of the read at one as-of, across tables, views and paths. Without it, the
// keys of each table share one. Each key is still judged by its own budget.
func WithSnapshot() ReadOption { return ReadOption{scope: lookup.ScopeBatch} }

// Statistics are counts since Dial.
type Statistics struct {
	// RequestCount counts the first attempts of commits, and of reads on each cache.
	RequestCount int64
	// RetryCount counts the hedges and retries that the retry budget has admitted.
	RetryCount int64
	// SecondRoundCount counts the batches that read some keys again to reach one as-of.
	SecondRoundCount int64
	// NoSnapshotCount counts those of them that still had keys refused with RefusalNoSnapshot.
	NoSnapshotCount int64
}

// GetStatistics returns the client's counters.
func (c *Client) GetStatistics() Statistics {
	return Statistics{
		RequestCount: c.pool.RetryBudget.GetRequestCount(), RetryCount: c.pool.RetryBudget.GetRetryCount(),
		SecondRoundCount: c.secondRoundCount.Load(), NoSnapshotCount: c.noSnapshotCount.Load(),
	}
}

// completeSnapshots gives each group of the batch one as-of, or refuses it.
func (c *Client) completeSnapshots(ctx context.Context, state *readState) {
	roundCount := lookup.CompleteSnapshots(&state.batch, c.clock, func(pinned *lookup.Batch) {
		if pinned.Timeout = c.options.ReadTimeout - c.clock.Now().Sub(state.startedAt); pinned.Timeout > 0 && ctx.Err() == nil {
			c.readPinned(ctx, pinned)
		}
	})
	if state.neededSecondRound = roundCount > 0; !state.neededSecondRound {
		return
	}
	c.secondRoundCount.Add(1)
	if slices.ContainsFunc(state.batch.Items, func(item lookup.Item) bool { return item.Code == lookup.CodeNoSnapshot }) {
		c.noSnapshotCount.Add(1)
	}
}

func (c *Client) readPinned(ctx context.Context, pinned *lookup.Batch) {
	finder := c.newRouteFinder()
	var groups routeGroups
	for i := range pinned.Items {
		key := string(pinned.Items[i].Key)
		if c.localCache != nil {
			// The entry would cause a second round in every such batch until it expired.
			c.localCache.entries.Invalidate(key)
		}
		target := finder.findRoute(key)
		groups.addItem(target, target.selectReadOptions(finder.slot), i)
	}
	c.readGroups(ctx, pinned, groups, false)
}
