//go:build unix

package view

import (
	"context"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/checkpoint"
	"github.com/betterfield/freshpath/internal/role/view/viewtest"
)

const (
	skusPerStore      = 10_000
	changesPerSegment = 200
)

var (
	benchmarkChangeCount = flag.Int("changes", 10_000_000, "number of changes that BenchmarkApply applies")
	maxResidentBytes     = flag.Int("resident-bytes", defaultMaxResidentBytes,
		"size at which a benchmark's view moves to disk")
	diskMemoryBytes = flag.Int("disk-memory-bytes", 512<<20, "memory of the disk of a benchmark's view")
)

// rowGenerator returns the key of a row and a new value for it.
type rowGenerator func(random *rand.Rand, rowNumber int) (key, value []byte)

func generatePrice(random *rand.Rand, rowNumber int) (key, value []byte) {
	return fmt.Appendf(nil, "price:{s%d}:sku%d", rowNumber/skusPerStore, rowNumber%skusPerStore),
		fmt.Appendf(nil, `{"cents":%d,"currency":"USD","product":"p%d","promotion":null}`, random.IntN(9999), rowNumber%skusPerStore)
}

func generateStock(random *rand.Rand, rowNumber int) (key, value []byte) {
	return fmt.Appendf(nil, "stock:{s%d}:sku%d", rowNumber/skusPerStore, rowNumber%skusPerStore),
		fmt.Appendf(nil, `{"aisle":%d,"quantity":%d,"unit":"each","warehouse":"front"}`, rowNumber%40, random.IntN(100))
}

func generateCardInput(random *rand.Rand, rowNumber int) (key, value []byte) {
	return []rowGenerator{generatePrice, generateStock}[rowNumber%2](random, rowNumber/2)
}

func generateOrder(random *rand.Rand, rowNumber int) (key, value []byte) {
	return fmt.Appendf(nil, "order:{s%d}:u%d:o%d", rowNumber/skusPerStore, rowNumber%skusPerStore/5, rowNumber),
		fmt.Appendf(nil, `{"sku":"sku%d","quantity":%d,"status":%q}`, rowNumber%1000, 1+random.IntN(9), []string{"placed", "delivered", "delivered", "cancelled"}[random.IntN(4)])
}

// benchmarkView is a dataset with its persister on the real disk.
type benchmarkView struct {
	*dataset
	persister *persister
}

func newBenchmarkView(b *testing.B, viewName, directory string) benchmarkView {
	return newBenchmarkViewOf(b, viewtest.ConfigYAML, viewName, directory)
}

func newBenchmarkViewOf(b *testing.B, configYAML, viewName, directory string) benchmarkView {
	logger := slog.New(slog.DiscardHandler)
	view := viewtest.ParseConfig(b, configYAML).FindTable([]byte(viewName)).View
	d := newDataset(view, keyspace.AllSlots, newViewMetrics(prometheus.NewRegistry(), logger, viewName))
	d.disks = newDiskSet(vfs.Default, directory, logger)
	d.planDisk = func(tableBytes int) int {
		if tableBytes <= *maxResidentBytes {
			return 0
		}
		return *diskMemoryBytes
	}
	b.Cleanup(d.release)
	return benchmarkView{dataset: d, persister: &persister{dataset: d, directory: checkpoint.NewDirectory(vfs.Default, directory, viewName), logger: logger}}
}

// loadRows returns the time that the view took.
func (v benchmarkView) loadRows(b *testing.B, generate rowGenerator, rowCount int) (elapsed time.Duration) {
	restore, err := v.BeginReset(1)
	require.NoError(b, err)
	random, rows := rand.New(rand.NewPCG(1, 1)), change.Batch(nil)
	for rowNumber := range rowCount {
		key, value := generate(random, rowNumber)
		if rows = rows.AppendSet(1, key, value); len(rows) > 256<<10 || rowNumber == rowCount-1 {
			start := time.Now()
			require.NoError(b, restore.AddRows(rows))
			elapsed, rows = elapsed+time.Since(start), rows[:0]
		}
	}
	require.NoError(b, restore.Commit())
	return elapsed
}

func readCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func readLiveHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// generateSegment returns one-row transactions on uniformly random keys, the worst case for processor caches.
func generateSegment(random *rand.Rand, generate rowGenerator, rowCount int, from freshness.CommitIndex) change.Segment {
	segment := change.Segment{From: from, Through: from + changesPerSegment}
	for index := segment.From + 1; index <= segment.Through; index++ {
		key, value := generate(random, random.IntN(rowCount))
		segment.Changes = segment.Changes.AppendSet(index, key, value)
	}
	return segment
}

// applyChanges returns the process's CPU time, which includes the persister and the garbage collector,
// less that of the generator, which a run of a tenth of the segments measures first.
func (v benchmarkView) applyChanges(b *testing.B, generate rowGenerator, rowCount int) (cpuTime time.Duration) {
	const sampleDivisor = 10
	random, segmentCount, start := rand.New(rand.NewPCG(2, 2)), *benchmarkChangeCount/changesPerSegment, readCPUTime(b)
	for range segmentCount / sampleDivisor {
		generateSegment(random, generate, rowCount, v.position)
	}
	generatorTime := (readCPUTime(b) - start) * sampleDivisor
	ctx, cancel := context.WithCancel(b.Context())
	var goroutines sync.WaitGroup
	start = readCPUTime(b)
	goroutines.Go(func() { v.persister.run(ctx, "") })
	for range segmentCount {
		require.NoError(b, v.ApplySegment(generateSegment(random, generate, rowCount, v.position)))
	}
	cancel()
	goroutines.Wait()
	return readCPUTime(b) - start - generatorTime
}

// BenchmarkApply applies -changes changes once for each size; use -benchtime 1x.
func BenchmarkApply(b *testing.B) {
	for _, workload := range []struct {
		viewName string
		generate rowGenerator
	}{{"card", generateCardInput}, {"aisle_stock", generateStock}, {"open_orders", generateOrder}, {"best_sellers", generateOrder}} {
		for _, rowCount := range []int{1_000_000, 10_000_000} {
			b.Run(fmt.Sprintf("view=%s/rows=%dM", workload.viewName, rowCount/1_000_000), func(b *testing.B) {
				directory, baseBytes := b.TempDir(), readLiveHeapBytes()
				v := newBenchmarkView(b, workload.viewName, directory)
				b.ReportMetric(float64(rowCount)/v.loadRows(b, workload.generate, rowCount).Seconds(), "backfill-rows/s")
				b.ReportMetric((readLiveHeapBytes()-baseBytes)/float64(rowCount), "heap-B/row")
				require.NoError(b, v.persister.persistState(b.Context()))
				b.ReportMetric(float64(*benchmarkChangeCount)/v.applyChanges(b, workload.generate, rowCount).Seconds(), "changes/cpu-s")
				require.Zero(b, v.metrics.rowErrorCount.Load())

				v.release()
				restarted, start := newBenchmarkView(b, workload.viewName, directory), time.Now()
				restarted.persister.recoverState(b.Context(), *diskMemoryBytes)
				b.ReportMetric(time.Since(start).Seconds(), "restart-s")
				require.Greater(b, restarted.position, freshness.CommitIndex(1))
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

// BenchmarkFanOut changes one row that 10,000 output rows join.
func BenchmarkFanOut(b *testing.B) {
	v := newBenchmarkView(b, "listing", b.TempDir())
	v.loadRows(b, func(random *rand.Rand, rowNumber int) (key, value []byte) {
		return generatePrice(random, rowNumber/100*skusPerStore+rowNumber%100)
	}, 1_000_000)
	for b.Loop() {
		index := v.position + 1
		changes := change.Batch(nil).AppendSet(index, []byte("product:p7"), []byte(`{"brand":"b"}`))
		changes = changes.AppendSet(index, []byte("brand:b"), fmt.Appendf(nil, `{"name":"n%d"}`, index))
		require.NoError(b, v.ApplySegment(change.Segment{From: v.position, Through: index, Changes: changes}))
	}
}

const aisleYAML = `
paths: {all: {tables: [price, product, top, ordered], budget: 5s, policy: refuse}}
views:
  top:
    <<: &aisle
      from: price:{<store>}:<id>
      join: {product: "product:<id>"}
      members: {row: {cents: number}, product: {category: number, name: text}}
      select: {id: id, name: product.name, cents: row.cents}
    key: top:{<store>}:<product.category>
    top: {limit: 10000, by: row.cents}
  ordered: {<<: *aisle, key: "ordered:{<store>}:<product.category>", order_by: [{by: row.cents}]}
`

// BenchmarkRepricing changes a million prices in one transaction; use -benchtime 1x.
func BenchmarkRepricing(b *testing.B) {
	const productCount, storeCount = 85_000, 12
	generateRow := func(random *rand.Rand, rowNumber int) (key, value []byte) {
		if rowNumber < productCount {
			category := int(40 * random.Float64() * random.Float64())
			return fmt.Appendf(nil, "product:%d", rowNumber), fmt.Appendf(nil, `{"category":%d,"name":"n%d"}`,
				category, rowNumber)
		}
		return fmt.Appendf(nil, "price:{%d}:%d", rowNumber/productCount, rowNumber%productCount),
			fmt.Appendf(nil, `{"cents":%d,"updated_at":"2027-01-01T00:00:00+00:00"}`, random.IntN(2000))
	}
	for _, viewName := range []string{"top", "ordered"} {
		b.Run(viewName, func(b *testing.B) {
			v, random := newBenchmarkViewOf(b, aisleYAML, viewName, b.TempDir()), rand.New(rand.NewPCG(4, 4))
			v.loadRows(b, generateRow, (1+storeCount)*productCount)
			segment := change.Segment{From: 1, Through: 2}
			for rowNumber := range storeCount * productCount {
				key, value := generateRow(random, productCount+rowNumber)
				segment.Changes = segment.Changes.AppendSet(2, key, value)
			}
			start := readCPUTime(b)
			b.ResetTimer()
			require.NoError(b, v.ApplySegment(segment))
			b.ReportMetric((readCPUTime(b) - start).Seconds(), "cpu-s")
			b.ReportMetric(float64(v.metrics.diskMemoryBytes.Load()>>20), "disk-memory-MiB")
		})
	}
}

func BenchmarkReadCard(b *testing.B) {
	const cardCount, batchLength = 1_000_000, 10
	v := newBenchmarkView(b, "card", b.TempDir())
	v.loadRows(b, generateCardInput, 2*cardCount)
	random, keys := rand.New(rand.NewPCG(3, 3)), make([][]byte, cardCount)
	for i := range keys {
		key, _ := generatePrice(random, random.IntN(cardCount))
		keys[i] = append([]byte("card"), key[len("price"):]...)
	}
	foundCount, readCount := 0, 0
	for b.Loop() {
		_, _ = v.ReadRows(keys[readCount%cardCount:][:batchLength], func(int, []byte, freshness.CommitIndex) { foundCount++ })
		readCount += batchLength
	}
	require.Equal(b, readCount, foundCount)
	b.ReportMetric(float64(readCount)/b.Elapsed().Seconds(), "keys/s")
}

// generateListingInput gives products, then brands, and then prices.
func generateListingInput(random *rand.Rand, rowNumber int) (key, value []byte) {
	const brandCount = 100
	switch brand := rowNumber % brandCount; {
	case rowNumber < skusPerStore:
		return fmt.Appendf(nil, "product:p%d", rowNumber), fmt.Appendf(nil, `{"brand":"b%d"}`, brand)
	case rowNumber < skusPerStore+brandCount:
		return fmt.Appendf(nil, "brand:b%d", brand), fmt.Appendf(nil, `{"name":"n%d"}`, brand)
	default:
		return generatePrice(random, rowNumber)
	}
}

func generateDecimalPrice(random *rand.Rand, rowNumber int) (key, value []byte) {
	key, _ = generatePrice(random, rowNumber)
	return key, fmt.Appendf(nil, `{"cents":%d.99,"currency":"USD","product":"p%d"}`, random.IntN(999), rowNumber)
}

// BenchmarkOtherViews is BenchmarkApply for a filter, joins and a projection to another key; use -benchtime 1x.
func BenchmarkOtherViews(b *testing.B) {
	const rowCount = 200_000
	for _, workload := range []struct {
		viewName                    string
		generateRow, generateChange rowGenerator
	}{
		{"sold_out", generateStock, generateStock}, {"listing", generateListingInput, generatePrice},
		{"brand_prices", generateListingInput, generatePrice}, {"cheapest", generateCardInput, generateCardInput},
		{"product_price", generateDecimalPrice, generateDecimalPrice},
	} {
		b.Run(workload.viewName, func(b *testing.B) {
			v := newBenchmarkView(b, workload.viewName, b.TempDir())
			v.loadRows(b, workload.generateRow, rowCount)
			cpuTime := v.applyChanges(b, workload.generateChange, rowCount)
			require.Zero(b, v.metrics.rowErrorCount.Load())
			b.ReportMetric(float64(cpuTime.Nanoseconds())/float64(*benchmarkChangeCount), "ns/op")
		})
	}
}
