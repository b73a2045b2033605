package simulation

import (
	"context"
	"errors"

	"github.com/betterfield/freshpath/internal/testing/workload"
)

const watcherCount = 4

// startWatches also makes the clients replicate the first store. stop fails unless both have had answers.
func (c *cluster) startWatches(ctx context.Context, clients *workload.ClientStore) (stop func() error) {
	err := clients.Replicate(ctx, workload.ListStorePrefixes(0))
	c.watchers = c.driver.StartWatchers(ctx, clients, watcherCount)
	return func() error {
		err = errors.Join(err, c.watchers.Stop())
		stateCount, readCount := c.watchers.StateCount.Load(), clients.CountReplicaReads()
		c.logger.Info(
			"watches",
			"states",
			stateCount,
			"stale_notices",
			c.watchers.StaleNoticeCount.Load(),
			"replica_reads",
			readCount,
		)
		if stateCount == 0 || readCount == 0 {
			return errors.Join(err, errors.New("no watch has had a state, or no replica a read"))
		}
		return err
	}
}
