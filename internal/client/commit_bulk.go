package client

import (
	"context"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/commit"
)

const (
	// maxBulkBytesInFlight is a quarter of a second of a feed of 100,000 rows/s. More would only wait in
	// the connections, in front of reads, and on the caches (journal/bulk-feeds.md).
	maxBulkBytesInFlight = 8 << 20
	// bulkHedgeDelay exceeds the time for which a cache holds a transaction back, so a hedge adds no load.
	bulkHedgeDelay = 2500 * time.Millisecond
)

// AdmitAndSendCommit is sendCommit, after a bulk transaction has waited for its share of maxBulkBytesInFlight.
// That takes at most half of CommitTimeout.
func (c *Committer) AdmitAndSendCommit(ctx context.Context, request *commit.Request) (commit.Result, error) {
	weight := int64(min(request.ComputeBulkBytes(), maxBulkBytesInFlight/2))
	if weight == 0 {
		return c.sendCommit(ctx, request, commitHedgeDelay)
	}
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	waitCtx, cancelWait := context.WithTimeout(ctx, c.timeout/2)
	defer cancelWait()
	if err := c.bulkSemaphore.Acquire(waitCtx, weight); err != nil {
		return commit.Result{Outcome: commit.OutcomeUnavailable}, fmt.Errorf("overloaded: the bulk transaction was not sent, because this client has the limit of %d bytes in flight: %w", maxBulkBytesInFlight, err)
	}
	defer c.bulkSemaphore.Release(weight)
	return c.sendCommit(ctx, request, bulkHedgeDelay)
}
