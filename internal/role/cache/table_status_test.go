package cache

import (
	"bytes"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

const withPostgres = `postgres: {tables: [{from: t, key: "order:id"}, {from: t, key: "price:id"}, {from: t, key: "stock:id"}, {from: t, key: "strict:id"}]}` + "\n"

func (c *testCluster) requireUnavailable(key string, code lookup.Code, expected string) {
	c.T.Helper()
	actual := c.readKey(0, key, 0)
	require.Equal(c.T, code, actual.Code, "key=%s", key)
	require.Contains(c.T, actual.Reason, expected)
}

func TestUnavailableTableIsRefusedWithItsViews(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		c.requireUnavailable("price:a", lookup.CodeTableUnavailable, "table price is unavailable: it is not loaded yet")
		version := c.model.commitWrite("_table:price", "", "_table:stock", "", "price:a", "1", "stock:a", "2")
		time.Sleep(settleDelay)
		c.requireFresh(0, "card:a", 0)

		// The replicas still answer from before the refusal.
		setLag(c.replicas, time.Second)
		c.model.commitWrite("_table:stock", "it is being loaded", "stock:b", "3")
		time.Sleep(settleDelay)
		for _, key := range []string{"stock:a", "stock:b", "card:a"} {
			c.requireUnavailable(key, lookup.CodeTableUnavailable, "table stock is unavailable: it is being loaded")
		}
		c.requireFresh(0, "price:a", 0)

		end := c.model.commitWrite("_table:stock", "")
		time.Sleep(settleDelay)
		actual := c.requireFresh(0, "stock:a", 0)
		require.Equal(t, [2]freshness.CommitIndex{version, end}, [2]freshness.CommitIndex{actual.Version, actual.ValidFrom})
	})
}

func TestWaitingReadTakesTheNextValueAfterTheSwitch(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		// The model, with which readKey compares, has no staged rows.
		readPrice := func(floor freshness.CommitIndex) string {
			batch := buildBatch(floor, "price:a")
			lookup.Read(t.Context(), c.caches[0], batch)
			return string(batch.Items[0].Value)
		}
		staged := tablestatus.StagedRow{Previous: tablestatus.Row{Value: []byte("1"), IsFound: true, Version: 1}}
		staged.Next = []byte("2")
		status := tablestatus.Status{IsStaging: true}
		index := c.model.commitWrite("_table:price", string(status.Encode()), "price:a", string(staged.AppendTo(nil)))
		time.Sleep(settleDelay)
		require.Equal(t, "1", readPrice(0))
		setLag(c.replicas, 50*time.Millisecond)
		status = tablestatus.Status{SwitchIndex: index + 1}
		floor := c.model.commitWrite("_table:price", string(status.Encode()))
		require.Equal(t, "2", readPrice(floor))
	})
}

func TestFillIsRepeatedAfterDDLThatTheStreamHasLeft(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		valid := c.model.commitWrite("_table:price", "")
		status := tablestatus.Status{Cause: "DDL", LastValid: tablestatus.Interval{From: valid, Through: valid}}
		c.model.commitWrite("_table:price", string(status.Encode()), "price:a", "1")
		time.Sleep(settleDelay)
		setLag(c.replicas, time.Minute)
		c.model.commitWrite("_table:price", "")
		time.Sleep(settleDelay)
		time.AfterFunc(20*time.Millisecond, func() {
			setLag(c.replicas, 0)
			c.model.commitWrite("price:b", "2")
		})
		require.Equal(t, "1", string(c.requireFresh(0, "price:a", 0).Value))
	})
}

func TestPageIsRepeatedWhileTheStreamLagsBehindDDL(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(_ *testing.T, c *testCluster) {
		valid := c.model.commitWrite("_table:price", "")
		time.Sleep(settleDelay)
		setLag([]*fakeUpstream{c.sourceLog}, time.Second)
		status := tablestatus.Status{Cause: "DDL", LastValid: tablestatus.Interval{From: valid, Through: valid}}
		c.model.commitWrite("_table:price", string(status.Encode()), "price:{s}:a", "1")
		time.AfterFunc(600*time.Millisecond, func() { c.model.commitWrite("_table:price", "") })
		c.requireFreshPage("price:{s}:", lookup.Range{Limit: 10}, 0)
	})
}

func TestReadIsFilledAtFloorThatEndsAReload(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		valid := c.model.commitWrite("_table:price", "", "price:a", "1")
		status := tablestatus.Status{Cause: "DDL", LastValid: tablestatus.Interval{From: valid, Through: valid}}
		c.model.commitWrite("_table:price", string(status.Encode()))
		time.Sleep(settleDelay)
		c.source.hasTokens.Store(false)
		c.caches[0].env.InjectedLag.Store(20 * time.Millisecond)
		floor := c.model.commitWrite("_table:price", "")
		require.Equal(t, "1", string(c.requireFresh(0, "price:a", floor).Value))
	})
}

func TestFillFromBeforeAnUnseenRefusalIsNotPatched(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		c.model.commitWrite("_table:price", "", "price:a", "1")
		time.Sleep(settleDelay)
		setLag(c.replicas, time.Minute)
		position := c.model.commitWrite("_table:price", "it is being loaded")
		time.Sleep(settleDelay)
		c.caches[0].layout.Load().getBaseDataset().rows.StartGeneration(position)
		c.model.commitWrite("price:a", "half converted")
		time.Sleep(settleDelay)
		require.Equal(t, "1", string(c.requireFresh(0, "price:a", 0).Value))
		setLag(c.replicas, 0)
		time.Sleep(settleDelay)
		c.requireUnavailable("price:a", lookup.CodeTableUnavailable, "it is being loaded")
	})
}

func TestAnswerIsNotValidInsideAReloadBeforeTheGeneration(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		c.model.commitWrite("_table:price", "", "price:a", "1")
		c.model.commitWrite("_table:price", "it is being loaded")
		end := c.model.commitWrite("_table:price", "")
		time.Sleep(settleDelay)
		fill := buildBatch(0, "price:a")
		lookup.Read(t.Context(), c.replicas[0], fill)
		require.Equal(t, end, fill.Items[0].ValidFrom)
		c.caches[0].layout.Load().getBaseDataset().rows.StartGeneration(end)
		require.Equal(t, end, c.requireFresh(0, "price:a", 0).ValidFrom)
	})
}

func TestAnswerFromBeyondAnUnseenReloadBecomesNoEntry(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		version := c.model.commitWrite("_table:price", "", "price:a", "1")
		time.Sleep(settleDelay)
		end, d := version+2, c.caches[0].layout.Load().getBaseDataset()
		d.store.Lock()
		defer d.store.Unlock()
		_, isCovered := d.coverAnswer(0, &lookup.Item{Key: []byte("price:a"), Answer: lookup.Answer{
			State: lookup.StateAnswered, Found: true, Version: version, ValidFrom: end, AsOf: end, ValidThrough: end,
		}})
		require.False(t, isCovered)
	})
}

func TestBlockedViewIsRefusedWithoutItsTables(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		current := c.caches[0].layout.Load()
		blocked := keyspace.FormatTableStatus("", []string{current.config.FindTable([]byte("card")).View.Fingerprint})
		requireBlocked := func() {
			t.Helper()
			c.requireFresh(0, "price:a", 0)
			c.requireFresh(0, "stock:a", 0)
			c.requireUnavailable("card:a", lookup.CodeRowFailed, "does not fit the types")
		}
		c.model.commitWrite("_table:price", "", "_table:stock", "", "price:a", "1")
		time.Sleep(settleDelay)
		c.requireFresh(0, "card:a", 0)
		position := c.model.commitWrite("_table:price", blocked, "_table:stock", blocked)
		time.Sleep(settleDelay)
		requireBlocked()

		// The stream of this generation has carried no status row.
		current.getBaseDataset().rows.StartGeneration(position)
		requireBlocked()

		// The replicas still report the view as blocked.
		setLag(c.replicas, time.Second)
		c.model.commitWrite("_table:price", "", "_table:stock", "")
		time.Sleep(settleDelay)
		c.requireFresh(0, "card:b", 0)
		c.requireFresh(0, "card:a", 0)
	})
}

func TestViewIsNotComputedFromBlockedAnswerBeforeTheGeneration(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		current := c.caches[0].layout.Load()
		blocked := keyspace.FormatTableStatus("", []string{current.config.FindTable([]byte("card")).View.Fingerprint})
		c.model.commitWrite("_table:price", blocked, "_table:stock", blocked, "price:a", "1")
		time.Sleep(settleDelay)
		setLag(c.replicas, time.Minute)
		position := c.model.commitWrite("_table:price", "", "_table:stock", "")
		time.Sleep(settleDelay)
		current.getBaseDataset().rows.StartGeneration(position)
		time.Sleep(settleDelay)
		c.source.hasTokens.Store(false)
		c.requireFresh(0, "price:a", 0)
		actual := c.readKey(0, "card:a", 0)
		require.Equal(t, lookup.StateRefused, actual.State)
		require.Contains(t, actual.Reason, "does not fit the types")
	})
}

func TestReportedViewStaysBlockedAfterEarlierStatusRow(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		position := c.model.commitWrite("_table:price", "", "_table:stock", "", "price:a", "1")
		time.Sleep(settleDelay)
		current := c.caches[0].layout.Load()
		d := current.getBaseDataset()
		d.store.Lock()
		views := keyspace.NewViewSet(current.config.FindTable([]byte("card")).View.Fingerprint)
		d.rows.RecordBlockedViews(&lookup.Answer{AsOf: position + 2, BlockedViews: views})
		d.store.Unlock()
		require.Equal(t, position+1, c.model.commitWrite("_table:price", ""))
		time.Sleep(settleDelay)
		c.requireUnavailable("card:a", lookup.CodeRowFailed, "does not fit the types")
	})
}

func TestPinnedReadOfOutdatedTableReturnsNoReplacedValue(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		staged := tablestatus.StagedRow{Previous: tablestatus.Row{Value: []byte("1"), IsFound: true, Version: 1}}
		staged.Next = []byte("2")
		status := tablestatus.Status{SwitchIndex: c.model.commitWrite("price:a", string(staged.AppendTo(nil))) + 1}
		valid := c.model.commitWrite("_table:price", string(status.Encode()))
		// The cleanup of the staged row follows further DDL.
		status = tablestatus.Status{Cause: "DDL", LastValid: tablestatus.Interval{From: valid, Through: valid}}
		c.model.commitWrite("_table:price", string(status.Encode()), "price:a", "2")
		time.Sleep(settleDelay)
		batch := buildBatch(valid, "price:a")
		batch.IsPinned = true
		lookup.Read(t.Context(), c.caches[0], batch)
		require.NotEqual(t, "1", string(batch.Items[0].Value))
	})
}

// startResidentRead returns a lock-free read of key that has loaded the state of its table.
func (c *testCluster) startResidentRead(key string) *readState {
	r := &readState{layout: c.caches[0].layout.Load(), batch: buildBatch(0, key), now: c.caches[0].env.Clock.Now()}
	require.NotNil(c.T, r.findTableState(&r.batch.Items[0]))
	return r
}

func TestHitIsNotResolvedWithStatusFromAfterItsLookup(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		c.model.commitWrite("_table:price", "", "price:a", "1")
		time.Sleep(settleDelay)
		c.requireFresh(0, "price:a", 0)
		staged := tablestatus.StagedRow{Previous: tablestatus.Row{Value: []byte("1"), IsFound: true, Version: 1}}
		staged.Next = []byte("2")
		status := tablestatus.Status{SwitchIndex: c.model.commitWrite("price:a", string(staged.AppendTo(nil))) + 1}
		valid := c.model.commitWrite("_table:price", string(status.Encode()))
		time.Sleep(settleDelay)
		r := c.startResidentRead("price:a")
		item, d := &r.batch.Items[0], r.layout.getBaseDataset()
		var entry entrytable.Entry
		require.True(t, d.store.Table.Get(entrytable.ComputeHash(item.Key), item.Key, &entry, bytes.Clone))
		// The cleanup of the staged row follows further DDL.
		status = tablestatus.Status{Cause: "DDL", LastValid: tablestatus.Interval{From: valid, Through: valid}}
		c.model.commitWrite("_table:price", string(status.Encode()), "price:a", "2")
		time.Sleep(settleDelay)
		require.False(t, r.tables[0].answerWithoutLock(item, &entry), "value=%s as_of=%d", item.Value, item.AsOf)
		require.Equal(t, lookup.StatePending, item.State)
	})
}

func TestHitIsNotAnsweredAfterNewGenerationDropsItsStatus(t *testing.T) {
	runWithCluster(t, withPostgres, 1, func(t *testing.T, c *testCluster) {
		c.model.commitWrite("_table:price", "", "price:a", "1")
		time.Sleep(settleDelay)
		c.requireFresh(0, "price:a", 0)
		position := c.model.commitWrite("_table:price", "it is being loaded", "price:a", "half converted")
		time.Sleep(settleDelay)
		r := c.startResidentRead("price:a")
		item := &r.batch.Items[0]
		r.layout.getBaseDataset().rows.StartGeneration(position)
		require.False(t, r.readItems(r.batch.Items), "value=%s", item.Value)
		require.Equal(t, lookup.StatePending, item.State)
	})
}
