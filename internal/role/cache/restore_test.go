package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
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
		request := rowwatch.Request{Targets: []rowwatch.Target{{Key: []byte("table_of_the_backup:a")}}}
		opened, err := c.caches[0].OpenWatch(request, func(*config.Table) error { return nil })
		require.NoError(t, err)
		defer opened.Close()
		update, err := opened.ReadUpdate(t.Context(), time.Second)
		require.NoError(t, err)
		require.Equal(t, config.RestoringReason, update.Steps[0].Watermark.Reason)

		setLag(c.replicas, time.Minute)
		index := c.model.commitWrite("stock:a", "1")
		setRestore(config.Restore{Floor: index})
		require.Equal(t, index, c.requireFresh(0, "stock:a", 0).Version)
		_, err = opened.ReadUpdate(t.Context(), time.Second)
		require.ErrorIs(t, err, config.ErrInvalidKey)
	})
}
