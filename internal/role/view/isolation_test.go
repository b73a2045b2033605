package view

import (
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"
	"time"
	"weak"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
	"github.com/betterfield/freshpath/internal/store/hostmemory"
	"github.com/betterfield/freshpath/internal/testing/simnet"
	"github.com/betterfield/freshpath/internal/testing/testenv"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const fanOutYAML = `
paths:
  all: {tables: [price, product, listing, total, doubled], budget: 5s, policy: refuse}
views:
  listing: {from: "price:<id>", join: {product: "product:<row.product>"}, key: "listing:<id>",
    select: row.cents * product.rate,
    members: {row: {cents: number, product: any}, product: {rate: number}}}
  total: {from: "listing:<id>", key: "total:all", aggregate: {cents: sum(row)}}
  doubled: {from: "price:<id>", key: "doubled:<id>", select: row.cents * 2, members: {row: {cents: number}}}
`

func listPrices(index freshness.CommitIndex, priceCount int, cents string) (rows change.Batch) {
	for i := range priceCount {
		rows = rows.AppendSet(index, fmt.Appendf(nil, "price:%d", i), []byte(`{"product":"p","cents":`+cents+`}`))
	}
	return rows
}

// newFanOutDataset returns a view at index 2, whose prices all join one product.
func newFanOutDataset(t testing.TB, viewName string, priceCount int) *dataset {
	view := viewtest.ParseConfig(t, fanOutYAML).FindTable([]byte(viewName)).View
	d := newDataset(view, keyspace.AllSlots, newViewMetrics(prometheus.NewRegistry(), slog.New(slog.DiscardHandler), viewName))
	restore, err := d.BeginReset(2)
	require.NoError(t, err)
	require.NoError(t, restore.AddRows(change.Batch(nil).AppendSet(2, []byte("product:p"), []byte(`{"rate":2}`))))
	require.NoError(t, restore.AddRows(listPrices(2, priceCount, "1")))
	require.NoError(t, restore.Commit())
	return d
}

func readWithoutBlocking(d *dataset, key string) (value string, asOf freshness.CommitIndex) {
	asOf = d.ReadCachedRows([][]byte{[]byte(key)}, func(_ int, stored []byte, _ freshness.CommitIndex) { value = viewtest.NormalizeRow(stored) })
	return value, asOf
}

// Each row of the large change fails, so that ReportError reads at every step of it.
func TestPreviousAsOfIsServedDuringLargeChange(t *testing.T) {
	const priceCount = 10_000
	fanOut := listPrices(3, 1, "5").AppendSet(4, []byte("product:p"), []byte(`{}`))
	for _, test := range []struct {
		key, expected string
		expectedAsOf  freshness.CommitIndex
		changes       change.Batch
	}{
		{"listing:0", "10", 3, fanOut},
		{"total:all", `{"cents":20008}`, 3, fanOut},
		{"doubled:0", "2", 2, listPrices(4, priceCount, "null")},
	} {
		d, readCount := newFanOutDataset(t, string(keyspace.GetTable([]byte(test.key))), priceCount), 0
		d.pipeline.ReportError = func([]byte, *viewlang.RowError) {
			actual, asOf := readWithoutBlocking(d, test.key)
			require.Equal(t, test.expected, actual)
			require.Equal(t, test.expectedAsOf, asOf)
			readCount++
		}
		require.NoError(t, d.ApplySegment(change.Segment{From: 2, Through: 4, Changes: test.changes}))
		require.GreaterOrEqual(t, readCount, priceCount)
		actual, asOf := readWithoutBlocking(d, test.key)
		require.Equal(t, viewtest.FailedRow, actual)
		require.EqualValues(t, 4, asOf)
	}
}

func BenchmarkReadsDuringFanOut(b *testing.B) {
	for _, key := range []string{"listing:0", "total:all"} {
		b.Run(key, func(b *testing.B) {
			d := newFanOutDataset(b, string(keyspace.GetTable([]byte(key))), 1_000_000)
			var isFinished atomic.Bool
			result := make(chan time.Duration)
			go func() {
				var longest time.Duration
				for ; !isFinished.Load(); time.Sleep(time.Millisecond) {
					startedAt := time.Now()
					_, _ = d.ReadRows([][]byte{[]byte(key)}, func(int, []byte, freshness.CommitIndex) {})
					longest = max(longest, time.Since(startedAt))
				}
				result <- longest
			}()
			for index := freshness.CommitIndex(3); b.Loop(); index++ {
				product := change.Batch(nil).AppendSet(index, []byte("product:p"), fmt.Appendf(nil, `{"rate":%d}`, index))
				require.NoError(b, d.ApplySegment(change.Segment{From: index - 1, Through: index, Changes: product}))
			}
			isFinished.Store(true)
			b.ReportMetric((<-result).Seconds()*1000, "longest-read-ms")
		})
	}
}

const limitedMemoryYAML = `
paths:
  all: {tables: [price, stock, card, blob, first, %s], budget: 5s, policy: refuse}
views:
  first: {from: "blob:<id>", key: "first:{t}<id>", select: {a: row, b: row}}
  %[1]s: {from: "%s:<id>", key: "%[1]s:{t}<id>"}
builder: {max_memory: %[3]s}
`

func TestViewPastMemoryLimitIsRefusedAndOthersAreServed(t *testing.T) {
	runCluster(t, 1, fmt.Sprintf(limitedMemoryYAML, "small", "price", "12MiB"), func(t *testing.T, c *testCluster) {
		writeBlobs := func(count int) {
			for range count {
				c.commitTransaction(func(index freshness.CommitIndex) change.Batch {
					return change.Batch(nil).AppendSet(index, fmt.Appendf(nil, "blob:%d", index), []byte(strings.Repeat("1", 32<<10)))
				})
				time.Sleep(commitInterval)
			}
		}
		a := c.startBuilder("a", nil)
		requireStates := func(expected map[string]string) {
			t.Helper()
			time.Sleep(2 * time.Second)
			for name, state := range expected {
				require.Equal(t, state, a.getViewStatus(name).State, "view=%s", name)
				item, metrics := c.readKeys(a, name+":1")[0], a.getWorkers()[name].dataset.metrics
				require.Equal(t, state == "serving", item.State == lookup.StateAnswered)
				require.Equal(t, state != "serving", strings.Contains(item.Reason, "builder.max_memory"))
				require.Equal(t, state != "serving", testutil.ToFloat64(metrics.outOfMemory) == 1)
			}
			require.False(t, a.exceedsMemoryLimit())
			require.Less(t, a.computeAge(), healthyAge)
		}
		writeBlobs(140)
		requireStates(map[string]string{"first": "serving"})

		// A backfill doubles the view's memory, so it has to give up its previous rows.
		a.stop()
		time.Sleep(time.Second)
		c.mutex.Lock()
		c.tail.Reset(c.position)
		c.mutex.Unlock()
		a = c.startBuilder("a", a.env.FileSystem)
		requireStates(map[string]string{"first": "serving", "small": "serving", "card": "serving"})

		a.env.Config.Store(parseWithBuiltViews(t, fmt.Sprintf(limitedMemoryYAML, "added", "blob", "12MiB")))
		requireStates(map[string]string{"first": "serving", "added": "out_of_memory", "card": "serving"})
		evicted := a.getWorkers()["first"].dataset
		writeBlobs(60)
		requireStates(map[string]string{"first": "out_of_memory", "card": "serving"})
		require.ErrorIs(t, evicted.ReadChanges(evicted.tracker.Load().Position, nil), change.ErrTruncated, "its subscribers must leave")
		a.env.Config.Store(parseWithBuiltViews(t, fmt.Sprintf(limitedMemoryYAML, "added", "blob", "64MiB")))
		requireStates(map[string]string{"first": "serving", "added": "serving"})
	})
}

func TestViewThatCachesComputeIsNotBuilt(t *testing.T) {
	runCluster(t, 1, "", func(t *testing.T, c *testCluster) {
		c.Config = config.Default()
		a := c.startBuilder("a", nil)
		time.Sleep(time.Second)
		require.NotContains(t, a.getWorkers(), "card")
		require.Contains(t, a.getWorkers(), "open_orders")
	})
}

func TestRecentChangesStayWithinMemoryLimit(t *testing.T) {
	const maxBytes = 16 << 20
	runCluster(t, 1, fmt.Sprintf(limitedMemoryYAML, "small", "price", "16MiB"), func(t *testing.T, c *testCluster) {
		// The log must hold the commits between two frames, or each backfill empties the view's tail.
		c.mutex.Lock()
		c.tail = change.NewTail(c.position, 1<<20)
		c.mutex.Unlock()
		a := c.startBuilder("a", nil)
		time.Sleep(time.Second)
		for range 200 {
			c.commitTransaction(func(index freshness.CommitIndex) change.Batch {
				return change.Batch(nil).AppendSet(index, []byte("blob:1"), []byte(strings.Repeat(fmt.Sprint(index%9+1), 32<<10)))
			})
			time.Sleep(commitInterval)
		}
		time.Sleep(time.Second)
		require.Equal(t, "serving", a.getViewStatus("first").State)
		d, tailBytes := a.getWorkers()["first"].dataset, 0
		from, _ := d.tail.GetBounds()
		require.NoError(t, d.ReadChanges(from, func(segment change.Segment) bool {
			tailBytes += len(segment.Changes)
			return true
		}))
		require.Positive(t, tailBytes)
		require.Less(t, tailBytes, maxBytes/2)

		// Each transaction exceeds the limit of unlogged changes, which is a quarter of maxBytes with two views.
		// Their period differs from logInterval, so the persister cannot take all of them before the next sample.
		small := a.getWorkers()["small"].dataset
		for range 8 {
			c.commitTransaction(func(index freshness.CommitIndex) (changes change.Batch) {
				const valueBytes = 32 << 10
				for i := range maxBytes/4/valueBytes + 16 {
					changes = changes.AppendSet(index, []byte("price:large"), []byte(strings.Repeat(fmt.Sprint(i%9+1), valueBytes)))
				}
				return changes
			})
			for range (logInterval + commitInterval) / time.Millisecond {
				time.Sleep(time.Millisecond)
				small.writeMutex.Lock()
				unloggedBytes := len(small.unlogged.Changes)
				small.writeMutex.Unlock()
				require.LessOrEqual(t, unloggedBytes, maxBytes/4)
			}
		}
		require.Equal(t, "serving", a.getViewStatus("small").State)
	})
}

func TestMemoryLimitLeavesAnEighthOfSmallHost(t *testing.T) {
	runCluster(t, 1, fmt.Sprintf(limitedMemoryYAML, "small", "price", "1GiB"), func(t *testing.T, c *testCluster) {
		env := c.NewEnvironment("a")
		env.HostBytes = 64 << 20
		require.EqualValues(t, 56<<20, (&Builder{env: env}).getMemoryLimit())
	})
}

func TestShareOfHostBoundsOnlyDefaultMemoryLimit(t *testing.T) {
	t.Setenv(hostmemory.ShareVariable, "1000000")
	placement := &topology.Map{Nodes: []topology.Node{testenv.NewNode("a", topology.RoleView)}}
	for text, expected := range map[string]int64{"": 1_000_000, "builder: {max_memory: 12MiB}\n": 12 << 20} {
		env := testenv.New(t, simnet.New(), placement, "a", viewtest.ParseConfig(t, fanOutYAML+text))
		require.Equal(t, expected, (&Builder{env: env}).getMemoryLimit())
	}
}

func TestCostlyRowsAreNotEvaluatedInline(t *testing.T) {
	costlyYAML := strings.Replace(fanOutYAML, "row.cents * product.rate", "'sum(map(1..row.cents, sum(1..row.cents)))'", 1)
	view := viewtest.ParseConfig(t, costlyYAML).FindTable([]byte("listing")).View
	for cents, isInline := range map[string]bool{"10": true, "300": false} {
		d := newDataset(view, keyspace.AllSlots, newViewMetrics(prometheus.NewRegistry(), slog.New(slog.DiscardHandler), view.Name))
		restore, err := d.BeginReset(2)
		require.NoError(t, err)
		require.NoError(t, restore.AddRows(listPrices(2, 1, cents).AppendSet(2, []byte("product:p"), []byte(`{"rate":2}`))))
		require.NoError(t, restore.Commit())
		value, _ := readWithoutBlocking(d, "listing:0")
		require.Equal(t, isInline, value != "", "cents=%s", cents)
	}
}

func TestAppliedSegmentIsNotRetained(t *testing.T) {
	for _, name := range []string{"listing", "total", "doubled"} {
		d := newFanOutDataset(t, name, 1)
		changes := listPrices(3, 100, `2,"padding":"`+strings.Repeat("x", 20<<10)+`"`)
		reference := weak.Make(&changes[0])
		require.NoError(t, d.ApplySegment(change.Segment{From: 2, Through: 3, Changes: changes}))
		runtime.GC()
		require.True(t, reference.Value() == nil, "view=%s", name)
		runtime.KeepAlive(d)
	}
}

func TestOnlyViewsOfOnePathAndInputShareABuffer(t *testing.T) {
	var b Builder
	buffer := b.getInputBuffer("items", []string{"item", "store"})
	require.Same(t, buffer, b.getInputBuffer("items", []string{"store", "item"}))
	require.NotSame(t, buffer, b.getInputBuffer("items", []string{"order"}))
	require.NotSame(t, buffer, b.getInputBuffer("orders", []string{"item", "store"}))
}
