package cache

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// testWatcher compares each state of a watch of keys with the model.
type testWatcher struct {
	rowwatch.Watch
	cluster *testCluster
	keys    []string
	rows    map[string]string
	// state is the last answered watermark, and last the watermark of the last update.
	state, last                lookup.Answer
	resetCount, maxUpdateBytes int
}

func (c *testCluster) tryOpenWatch(keys ...string) (rowwatch.Watch, error) {
	var request rowwatch.Request
	for _, key := range keys {
		request.Targets = append(request.Targets, rowwatch.Target{Key: []byte(key)})
	}
	return c.caches[0].OpenWatch(request, func(*config.Table) error { return nil })
}

func (c *testCluster) openWatch(keys ...string) *testWatcher {
	opened, err := c.tryOpenWatch(keys...)
	require.NoError(c.T, err)
	c.T.Cleanup(opened.Close)
	return &testWatcher{Watch: opened, cluster: c, keys: keys, rows: map[string]string{}}
}

func (w *testWatcher) applyUpdate() {
	t, model := w.cluster.T, w.cluster.model
	update, err := w.ReadUpdate(t.Context(), 200*time.Millisecond)
	require.NoError(t, err)
	if w.last = *update.GetLastWatermark(); update.IsReset {
		w.rows, w.resetCount = map[string]string{}, w.resetCount+1
	}
	byteCount := 0
	for _, step := range update.Steps {
		for _, row := range step.Rows {
			w.rows[string(row.Key)], byteCount = string(row.Value), byteCount+len(row.Value)
		}
		if step.Watermark.State != lookup.StateAnswered {
			continue
		}
		require.GreaterOrEqual(t, step.Watermark.AsOf, w.state.AsOf)
		w.state = step.Watermark
		for _, key := range w.keys {
			item := lookup.Item{Key: []byte(key), Answer: w.state}
			item.Value, item.Found = []byte(w.rows[key]), w.rows[key] != ""
			item.Version = model.readRow(item.Key, item.AsOf).index
			require.NoError(t, model.checkAnswer(&item))
		}
	}
	w.maxUpdateBytes = max(w.maxUpdateBytes, byteCount)
}

func (w *testWatcher) isFresh() bool {
	status, _ := w.state.Classify(w.cluster.model.clock.Now(), 0)
	return status == freshness.StatusFresh
}

func (w *testWatcher) readThrough(index freshness.CommitIndex) {
	for deadline := time.Now().Add(time.Minute); w.state.AsOf < index; w.applyUpdate() {
		require.True(w.cluster.T, time.Now().Before(deadline), "index=%d reason=%s", index, w.last.Reason)
	}
}

// startWriter commits the result of buildWrite at each interval, until the test ends.
func (c *testCluster) startWriter(interval time.Duration, buildWrite func(round int) []string) {
	go func(ctx context.Context) {
		for round := 0; watch.Sleep(ctx, interval); round++ {
			c.model.commitWrite(buildWrite(round)...)
		}
	}(c.T.Context())
}

// commitRows returns the keys of view, which has one row for each of table.
func (c *testCluster) commitRows(table, view string, count int, value string) ([]string, freshness.CommitIndex) {
	var keys, writes []string
	for i := range count {
		keys, writes = append(keys, fmt.Sprint(view, ":", i)), append(writes, fmt.Sprint(table, ":", i), value)
	}
	return keys, c.model.commitWrite(writes...)
}

func quoteText(byteCount int) string { return `"` + strings.Repeat("v", byteCount) + `"` }

func TestWatchStaysFreshBesideLaggingView(t *testing.T) {
	for name, opensFirst := range map[string]bool{"open watch": true, "new watch": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
				c.startWriter(20*time.Millisecond, func(round int) []string {
					return []string{"price:a", quoteText(10_000 + round), "order:a", fmt.Sprint(round)}
				})
				w := c.openWatch("price:a", "copy:a")
				if opensFirst {
					w.readThrough(2)
				}
				// The budget is 5 s.
				setLag(c.builders, 3*time.Second)
				time.Sleep(4 * time.Second)
				w.readThrough(w.state.AsOf + 1)
				for deadline := time.Now().Add(10 * time.Second); time.Now().Before(deadline); w.applyUpdate() {
					require.True(t, w.isFresh(), w.last.Reason)
				}
				require.Zero(t, w.resetCount)
			})
		})
	}
}

func TestStatusOfOtherTableResetsNoWatch(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		valid := c.model.commitWrite("_table:price", "", "_table:stock", "", "_table:order", "", "price:a", "1")
		time.Sleep(settleDelay)
		w := c.openWatch("card:a")
		w.readThrough(valid)
		outdated := tablestatus.Status{Cause: "DDL", LastValid: tablestatus.Interval{From: valid, Through: valid}}
		w.readThrough(c.model.commitWrite("_table:order", string(outdated.Encode())))
		require.Zero(t, w.resetCount)
		w.readThrough(c.model.commitWrite("_table:stock", ""))
		require.Equal(t, 1, w.resetCount)
	})
}

func TestWatchDoesNotEscalate(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		index := c.model.commitWrite("price:a", "1", "price:b", "2")
		time.Sleep(settleDelay)
		resumesAt := time.Now().Add(20 * time.Second)
		for _, replica := range c.replicas {
			replica.pausedUntil.Store(&resumesAt)
		}
		c.requireFresh(0, "price:b", 0)
		escalatedCount := c.source.keyCount.Load()
		require.Positive(t, escalatedCount)
		c.openWatch("price:a", "card:c").readThrough(index)
		require.Equal(t, escalatedCount, c.source.keyCount.Load())
	})
}

func TestUpdatesOfLargeRowsAreBounded(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		keys, index := c.commitRows("price", "card", 20, quoteText(50_000))
		time.Sleep(settleDelay)
		w := c.openWatch(keys...)
		w.readThrough(index)
		// Each transaction changes every row, and the watcher reads slower than they arrive.
		for round := range 24 {
			c.commitRows("stock", "card", len(keys), fmt.Sprint(round))
			time.Sleep(20 * time.Millisecond)
			w.applyUpdate()
		}
		require.Greater(t, w.state.AsOf, index+12)
		require.Less(t, w.maxUpdateBytes, 2*maxUpdateBytes)
		require.Zero(t, w.resetCount)
	})
}

func TestUnsentRowsOfWatchesAreCharged(t *testing.T) {
	const valueBytes, maxBytes = 1 << 20, 4 << 20
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		registry := c.caches[0].watches
		c.caches[0].layout.Load().store.spareBytes.Store(maxBytes * watchRowDivisor)
		keys, index := c.commitRows("strict", "strict", 2, quoteText(valueBytes))
		time.Sleep(settleDelay)
		var watchers []*testWatcher
		heldBytes := 0
		for range 10 {
			w := c.openWatch(keys...)
			w.applyUpdate()
			watchers, heldBytes = append(watchers, w), heldBytes+w.maxUpdateBytes
		}
		require.Less(t, heldBytes, maxBytes+2*valueBytes)
		require.Equal(t, lookup.CodeOverloaded, watchers[len(watchers)-1].last.Code)
		require.True(t, watchers[0].IsUnderPressure())
		require.False(t, watchers[len(watchers)-1].IsUnderPressure())
		watchers[0].ReleaseUpdate()
		require.False(t, watchers[0].IsUnderPressure())
		for _, w := range watchers {
			w.readThrough(index)
			w.applyUpdate()
		}
		require.Zero(t, registry.rowBudget.GetUsedBytes())

		watchers[0].readThrough(c.model.commitWrite(keys[0], quoteText(valueBytes/4)))
		queuedBytes := registry.queueBudget.UsedBytes.Load()
		require.Greater(t, queuedBytes, int64(len(watchers)*valueBytes/4))
		for _, w := range watchers {
			w.applyUpdate()
			w.applyUpdate()
		}
		require.Zero(t, registry.queueBudget.UsedBytes.Load())
	})
}

func TestIdleWatchesFitTheirShareOfSpareMemory(t *testing.T) {
	const maxWatchCount = 100
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.caches[0].layout.Load().store.spareBytes.Store(maxWatchCount * (idleWatchBytes + watchedUnitBytes) * idleWatchDivisor)
		for range maxWatchCount - 1 {
			c.openWatch("price:a")
		}
		for range 2 {
			last, err := c.tryOpenWatch("price:a")
			require.NoError(t, err)
			_, err = c.tryOpenWatch("price:a")
			require.ErrorIs(t, err, rowwatch.ErrLimit)
			last.Close()
		}
	})
}

func TestUnknownTableIsInvalidOnlyUnderConfirmedSettings(t *testing.T) {
	runWithCluster(t, "", 1, func(t *testing.T, c *testCluster) {
		c.caches[0].env.IsCutOff.Store(true)
		w := c.openWatch("refund:1")
		w.applyUpdate()
		for _, answer := range []lookup.Answer{w.last, c.readKey(0, "refund:1", 0).Answer} {
			require.Equal(t, lookup.StateRefused, answer.State)
			require.False(t, answer.Code.IsFinal())
		}
		require.Equal(t, lookup.StateInvalid, c.readKey(0, "refund", 0).State)
		c.caches[0].env.IsCutOff.Store(false)
		_, err := w.ReadUpdate(t.Context(), time.Second)
		require.ErrorIs(t, err, config.ErrUnknownTable)
	})
}

func TestUnknownTableEndsNoWatchBeforeALaterWatermark(t *testing.T) {
	runWithCluster(t, withoutBypass, 1, func(t *testing.T, c *testCluster) {
		time.Sleep(settleDelay)
		// No budget is shorter, so the cache does not count as cut off.
		setLag(c.replicas, time.Second)
		w := c.openWatch("refund:1")
		w.applyUpdate()
		require.Equal(t, lookup.StateRefused, w.last.State)
		require.False(t, w.last.Code.IsFinal())
		_, err := w.ReadUpdate(t.Context(), time.Minute)
		require.ErrorIs(t, err, config.ErrUnknownTable)
	})
}

func TestWatchOfOutdatedTableAgesAsItsKeysDo(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		valid := c.model.commitWrite("_table:price", "", "_table:stock", "", "_table:order", "", "stock:a", "1", "order:a", "1")
		time.Sleep(settleDelay)
		earlier, mixed := c.openWatch("stock:a", "stock:absent"), c.openWatch("stock:a", "order:a")
		earlier.readThrough(valid)
		outdated := tablestatus.Status{Cause: "DDL", LastValid: tablestatus.Interval{From: valid, Through: valid}}
		c.model.commitWrite("_table:stock", string(outdated.Encode()), "order:a", "2")
		// The budget of stock is 3 s, and its max_stale is 30 s.
		for _, expected := range []freshness.Status{freshness.StatusFresh, freshness.StatusDegraded, freshness.StatusRefused} {
			time.Sleep([...]time.Duration{
				freshness.StatusFresh: settleDelay, freshness.StatusDegraded: 5 * time.Second, freshness.StatusRefused: 30 * time.Second,
			}[expected])
			for _, w := range []*testWatcher{earlier, c.openWatch("stock:a")} {
				w.applyUpdate()
				status, _ := w.last.Classify(c.model.clock.Now(), 0)
				require.Equal(t, expected, status, w.last.Reason)
				require.LessOrEqual(t, w.state.AsOf, valid)
			}
			// The cache has no version of order:a at which stock is valid.
			mixed.applyUpdate()
			require.Equal(t, lookup.StateRefused, mixed.last.State)
		}
		reloaded := c.model.commitWrite("_table:stock", "", "stock:a", "2")
		for _, w := range []*testWatcher{earlier, mixed} {
			w.readThrough(reloaded)
			require.True(t, w.isFresh())
		}
	})
}

func TestRepeatedOutdatedStatusReloadsNoWatch(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		valid := c.model.commitWrite("_table:price", "", "_table:stock", "", "_table:order", "", "stock:a", "1")
		time.Sleep(settleDelay)
		w := c.openWatch("stock:a")
		w.readThrough(valid)
		outdated := tablestatus.Status{Cause: "DDL", LastValid: tablestatus.Interval{From: valid, Through: valid}}
		for repeatCount := range 4 {
			c.model.commitWrite("_table:stock", string(outdated.Encode()))
			time.Sleep(settleDelay)
			update, err := w.ReadUpdate(t.Context(), time.Second)
			require.NoError(t, err)
			require.Equal(t, repeatCount == 0, update.IsReset, "repeat_count=%d", repeatCount)
			require.Equal(t, lookup.StateAnswered, update.GetLastWatermark().State)
		}
		w.readThrough(c.model.commitWrite("_table:stock", "", "stock:a", "2"))
		require.True(t, w.isFresh())
	})
}
