package view

import (
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// Each row of deal fails, so that the errors count the evaluations.
func TestBackfillEvaluatesEachRowOnce(t *testing.T) {
	const priceCount = 500
	view := viewtest.ParseConfig(t, `
paths: {all: {tables: [price, total, deal], budget: 5s, policy: refuse}}
views:
  total: {from: "price:<id>", key: "total:all", aggregate: {n: count()}}
  deal: {from: "price:<id>", join: {total: "total:all"}, key: "deal:<id>", select: total.n / row.cents,
    members: {row: {cents: number}}}
`).FindTable([]byte("deal")).View
	d := newDataset(view, keyspace.AllSlots, newViewMetrics(prometheus.NewRegistry(), slog.New(slog.DiscardHandler), "deal"))
	restore, err := d.BeginReset(2)
	require.NoError(t, err)
	for row := range listPrices(2, priceCount, "0").AppendSet(2, []byte("price:valid"), []byte(`{"cents":1}`)).All() {
		require.NoError(t, restore.AddRows(change.Batch(nil).Append(row)))
	}
	require.NoError(t, restore.Commit())
	require.EqualValues(t, priceCount, d.metrics.rowErrorCount.Load())
	actual, _ := readWithoutBlocking(d, "deal:valid")
	require.Equal(t, fmt.Sprint(priceCount+1), actual)
}

func TestBurstOfSmallFanOutsIsLargeChange(t *testing.T) {
	const priceCount, transactionCount = 1000, 50
	d, blockedCount := newFanOutDataset(t, "listing", priceCount), 0
	d.pipeline.ReportError = func([]byte, *viewlang.RowError) {
		if _, asOf := readWithoutBlocking(d, "listing:0"); asOf == 0 {
			blockedCount++
		}
	}
	var burst change.Batch
	for i := range transactionCount {
		burst = burst.AppendSet(freshness.CommitIndex(3+i), []byte("product:p"), fmt.Appendf(nil, `{"rate":"%d"}`, i))
	}
	require.NoError(t, d.ApplySegment(change.Segment{From: 2, Through: 2 + transactionCount, Changes: burst}))
	require.Positive(t, blockedCount)
	require.LessOrEqual(t, blockedCount, 5*priceCount)
}

func TestChangeOfManyRowsResetsSubscribers(t *testing.T) {
	for priceCount, expected := range map[int]error{10_000: nil, 140_000: change.ErrTruncated} {
		d := newFanOutDataset(t, "listing", priceCount)
		require.NoError(t, d.ApplySegment(change.Segment{From: 2, Through: 3, Changes: change.Batch(nil).AppendSet(3, []byte("product:p"), []byte(`{"rate":3}`))}))
		require.ErrorIs(t, d.ReadChanges(2, func(change.Segment) bool { return true }), expected)
	}
}

func TestFanOutStopsAtMemoryLimit(t *testing.T) {
	const content = `
paths: {all: {tables: [price, stock, card, product, copied], budget: 5s, policy: refuse}}
views:
  copied: {from: "price:<id>", join: {product: "product:<row.product>"}, key: "copied:<id>:x", select: product,
    members: {row: {product: any}}}
builder: {max_memory: 16MiB}
`
	runCluster(t, 1, content, func(t *testing.T, c *testCluster) {
		c.commitTransaction(func(index freshness.CommitIndex) change.Batch { return listPrices(index, 5000, "1") })
		a := c.startBuilder("a", nil)
		time.Sleep(2 * time.Second)
		require.Equal(t, "serving", a.getViewStatus("copied").State)
		metrics := a.getWorkers()["copied"].dataset.metrics
		c.commitTransaction(func(index freshness.CommitIndex) change.Batch {
			return change.Batch(nil).AppendSet(index, []byte("product:p"), []byte(strings.Repeat("x", 40<<10)))
		})
		time.Sleep(2 * time.Second)
		require.Equal(t, "out_of_memory", a.getViewStatus("copied").State)
		require.Equal(t, "serving", a.getViewStatus("card").State)
		require.Less(t, metrics.servingBytes.Load(), int64(64<<20), "the stopped view had this size last")
	})
}

func TestDroppedViewReturnsOnceItsInputHasShrunk(t *testing.T) {
	runCluster(t, 1, fmt.Sprintf(limitedMemoryYAML, "small", "price", "12MiB"), func(t *testing.T, c *testCluster) {
		c.commitTransaction(func(index freshness.CommitIndex) change.Batch {
			return change.Batch(nil).AppendSet(index, []byte("blob:1"), []byte(strings.Repeat("1", 7<<20)))
		})
		a := c.startBuilder("a", nil)
		time.Sleep(minRetryDelay + 2*time.Second)
		require.Equal(t, "out_of_memory", a.getViewStatus("first").State)
		require.Equal(t, "serving", a.getViewStatus("small").State)
		c.commitTransaction(func(index freshness.CommitIndex) change.Batch {
			return change.Batch(nil).AppendDelete(index, []byte("blob:1"))
		})
		time.Sleep(minRetryDelay + 2*time.Second)
		require.Equal(t, "out_of_memory", a.getViewStatus("first").State, "the delay doubles")
		time.Sleep(minRetryDelay)
		require.Equal(t, "serving", a.getViewStatus("first").State)
		require.Zero(t, testutil.ToFloat64(a.getWorkers()["first"].dataset.metrics.outOfMemory))
	})
}

// Each row of listing fails, so that the errors count the evaluations.
func TestChangeOfUnreadFieldEvaluatesNoRow(t *testing.T) {
	const priceCount = 100
	d := newFanOutDataset(t, "listing", priceCount)
	for i, test := range []struct {
		key, value    string
		expectedCount uint64
	}{
		{"product:p", `{"rate":"a"}`, priceCount},
		{"product:p", `{"name":"unread","rate":"a"}`, 0},
		{"price:0", `{"cents":1,"product":"p","note":[1]}`, 0},
		{"price:0", `{"cents":2,"product":"p","note":[1]}`, 1},
		{"product:p", `{"name":"unread"}`, priceCount},
		{"product:p", `{"name":"unread","r\u0061te":"b"}`, priceCount},
	} {
		index, previousCount := freshness.CommitIndex(3+i), d.metrics.rowErrorCount.Load()
		changes := change.Batch(nil).AppendSet(index, []byte(test.key), []byte(test.value))
		require.NoError(t, d.ApplySegment(change.Segment{From: index - 1, Through: index, Changes: changes}))
		require.Equal(t, test.expectedCount, d.metrics.rowErrorCount.Load()-previousCount, "value=%s", test.value)
	}
}
