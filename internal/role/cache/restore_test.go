package cache

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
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

func TestFloorThatTheBackupLacksIsRefused(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		asOf, lostIndex, firstIndex := c.model.commitWrite("stock:a", "1"), c.model.commitWrite("stock:a", "2"), c.model.commitWrite("stock:a", "3")
		restored := parseConfig(t, "")
		restored.Restore = config.Restore{Floor: firstIndex, Gaps: config.IndexGaps{{After: asOf, Before: firstIndex}}}
		c.caches[0].env.Config.Store(restored)
		time.Sleep(settleDelay)
		readWatermark := func(floor freshness.CommitIndex) lookup.Answer {
			request := rowwatch.Request{Targets: []rowwatch.Target{{Key: []byte("stock:a")}}, Floor: floor}
			opened, err := c.caches[0].OpenWatch(request, func(*config.Table) error { return nil })
			require.NoError(t, err)
			defer opened.Close()
			update, err := opened.ReadUpdate(t.Context(), time.Second)
			require.NoError(t, err)
			return update.Steps[0].Watermark
		}
		for _, floor := range []freshness.CommitIndex{0, asOf, firstIndex} {
			require.Equal(t, firstIndex, c.requireFresh(0, "stock:a", floor).Version)
			require.Equal(t, lookup.StateAnswered, readWatermark(floor).State)
		}
		for _, key := range []string{"stock:a", "stock:missed"} {
			require.Equal(t, lookup.CodeInvalidFloor, c.readKey(0, key, lostIndex).Code, key)
		}
		require.Equal(t, lookup.CodeInvalidFloor, readWatermark(lostIndex).Code)
	})
}
