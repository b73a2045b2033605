package cache

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/testing/testenv"
)

func TestFreezeInvalidatesEveryAgeUntilTheStreamMeasuresIt(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		setLag(c.replicas, 8*time.Second)
		time.Sleep(5 * time.Second)
		// The first entry has the age of its escalation, and the others that of a stream.
		keys := []string{"order:a", "stock:a", "copy:a"}
		for _, key := range keys {
			require.Equal(t, lookup.StateAnswered, c.readKey(0, key, 0).State, key)
		}
		c.model.setDown(true)
		time.Sleep(100 * time.Millisecond)
		testenv.ReportFreeze(c.caches[0].env)
		for _, key := range keys {
			// Any other read would wait for the new measurement.
			batch := &lookup.Batch{RequestHeader: lookup.RequestHeader{IsDelegated: true}}
			batch.AddKey([]byte(key), 0)
			require.Equal(t, lookup.StateRefused, c.readBatch(0, batch)[0].State, key)
		}
		for _, key := range keys {
			testenv.ReportFreeze(c.caches[0].env)
			actual := c.readKey(0, key, 0)
			require.True(t, actual.State == lookup.StateRefused || actual.latency > 0, "key=%s has its old age", key)
		}
		time.Sleep(500 * time.Millisecond)
		require.Equal(t, lookup.StateRefused, c.readKey(0, "order:a", 0).State)
		require.Equal(t, freshness.StatusDegraded, c.readKey(0, "stock:a", 0).status)
	})
}

// The replicas' clocks may have been frozen before the cache started.
func TestFillFromBeforeEveryWatermarkHasNoAge(t *testing.T) {
	t.Run("embedded", func(t *testing.T) { checkFillFromBeforeEveryWatermark(t, "") })
	t.Run("postgres", func(t *testing.T) { checkFillFromBeforeEveryWatermark(t, withPostgres) })
}

func checkFillFromBeforeEveryWatermark(t *testing.T, settings string) {
	runWithCluster(t, settings, 1, func(t *testing.T, c *testCluster) {
		c.source.hasTokens.Store(false)
		if settings == withPostgres {
			c.model.commitWrite("_table:stock", "")
		}
		c.model.commitWrite("stock:{u1}:a", "old")
		time.Sleep(settleDelay)
		setLag(c.replicas, time.Hour)
		c.model.commitWrite("stock:{u1}:a", "new")
		time.Sleep(5 * time.Second)
		c.restartCache(0)
		s := c.caches[0].layout.Load().store
		s.Lock()
		s.maxWindowBytes = 1000
		s.Unlock()
		time.Sleep(5 * time.Second)
		c.model.commitWrite("strict:large", strings.Repeat("v", 1000))
		time.Sleep(settleDelay)

		require.Equal(t, lookup.StateRefused, c.readKey(0, "stock:{u1}:a", 0).State)
		require.Equal(t, lookup.StateRefused, c.readPage(0, "stock:{u1}:", lookup.Range{Limit: 10}, 0).State)
		c.source.hasTokens.Store(true)
		require.Equal(t, "new", string(c.requireFresh(0, "stock:{u1}:a", 0).Value))
	})
}

func TestRestartedCacheLabelsOutdatedTableWithReplicaAge(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		c.source.hasTokens.Store(false)
		valid := c.model.commitWrite("_table:stock", "", "stock:{u1}:a", "old")
		time.Sleep(settleDelay)
		status := tablestatus.Status{Cause: "DDL", LastValid: tablestatus.Interval{From: valid, Through: valid}}
		c.model.commitWrite("_table:stock", string(status.Encode()))
		time.Sleep(5 * time.Second)
		c.model.commitWrite("strict:a", "1")
		c.restartCache(0)
		time.Sleep(5 * time.Second)

		actual := c.readKey(0, "stock:{u1}:a", 0)
		require.Equal(t, freshness.StatusDegraded, actual.status, actual.Reason)
	})
}
