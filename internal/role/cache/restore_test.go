package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
)

func TestPartialRestoreIsNeverServed(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		setRestore := func(restore config.Restore) {
			next := parseConfig(t, "")
			next.Restore = restore
			c.caches[0].env.Config.Store(next)
			time.Sleep(settleDelay)
		}
		require.Zero(t, c.requireFresh(0, "stock:a", 0).Version)
		setRestore(config.Restore{IsRunning: true})
		require.Equal(t, config.RestoringReason, c.readKey(0, "stock:a", 0).Reason)

		setLag(c.replicas, time.Minute)
		index := c.model.commitWrite("stock:a", "1")
		setRestore(config.Restore{Floor: index})
		require.Equal(t, index, c.requireFresh(0, "stock:a", 0).Version)
	})
}
