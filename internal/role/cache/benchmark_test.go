package cache

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/rowcache"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

const benchmarkKeyBytes = 24

func appendBenchmarkKey(buffer []byte, number int) []byte {
	return fmt.Appendf(buffer, "price:{s1}:%013d", number)
}

// loadCache returns a Cache with keyCount resident values of 100 bytes that stay fresh for an hour.
func loadCache(t testing.TB, keyCount int) *Cache {
	s := newFillScript(t)
	s.rows.Tracker.Advance(0, freshness.Watermark{Index: 10,
		Moment: freshness.NewMoment(s.cache.env.Clock.Now().Add(time.Hour))})
	entry := entrytable.Entry{Value: make([]byte, 100), ValidFrom: 1, Found: true,
		Generation: s.rows.LoadState().Generation}
	for i := range keyCount {
		key := appendBenchmarkKey(nil, i)
		s.store.Table.Put(entrytable.ComputeHash(key), key, &entry)
	}
	return s.cache
}

func TestHitDoesNotAllocate(t *testing.T) {
	c, batch, key := loadCache(t, 1), &lookup.Batch{}, appendBenchmarkKey(nil, 0)
	require.Zero(t, testing.AllocsPerRun(1000, func() {
		batch.Reset()
		batch.AddKey(key, 0)
		if !c.ReadResident(batch) {
			t.Fatal("expected a hit")
		}
	}))
}

// BenchmarkHit reads 2 million resident keys. ns/op is for one key. Use -cpu 1,8 for scaling.
func BenchmarkHit(b *testing.B) {
	const keyCount, traceLength = 2_000_000, 1 << 21
	c := loadCache(b, keyCount)
	for _, hotShare := range []float64{0, 0.5} {
		var trace []byte
		random := rand.New(rand.NewPCG(1, 1))
		for range traceLength {
			number := random.IntN(keyCount)
			if random.Float64() < hotShare {
				number = 0
			}
			trace = appendBenchmarkKey(trace, number)
		}
		for _, batchSize := range []int{1, 32} {
			b.Run(fmt.Sprintf("hot_share=%v/batch=%d", hotShare, batchSize), func(b *testing.B) {
				b.ReportAllocs()
				b.ReportMetric(float64(c.layout.Load().store.Table.GetStatistics().ResidentBytes)/keyCount,
					"resident-B/key")
				var workerCount atomic.Int64
				b.RunParallel(func(iterations *testing.PB) {
					batch := &lookup.Batch{}
					for position := int(workerCount.Add(1)) * 100_003; iterations.Next(); position++ {
						batch.AddKey(trace[position%traceLength*benchmarkKeyBytes:][:benchmarkKeyBytes], 0)
						if len(batch.Items) == batchSize {
							if !c.ReadResident(batch) {
								b.Error("expected only hits")
							}
							batch.Reset()
						}
					}
				})
			})
		}
	}
}

// BenchmarkPartitionRequest decodes, looks up and answers a request for 1 to 19 JSON rows of a complete partition.
func BenchmarkPartitionRequest(b *testing.B) {
	const storeCount, rowCount, requestCount = 20, 250, 4096
	c, random := loadCache(b, 0), rand.New(rand.NewPCG(1, 1))
	for store := range storeCount {
		for _, table := range []string{"price", "stock"} {
			transfer := &partition.Transfer{Index: 10, AbsentFrom: 1}
			for number := range rowCount {
				value := fmt.Appendf(nil, `{"aisle":%d,"quantity":%d,"id":"%x"}`, number%20, random.IntN(100), random.Uint64()>>12)
				transfer.AddRow(&partition.Row{Suffix: fmt.Appendf(nil, ":sku%d", number), Value: value, Version: 1})
			}
			info := rowcache.PartitionInfo{Prefix: fmt.Sprintf("%s:{s%d}", table, store), ByteCount: partition.MaxBytes}
			require.NoError(b, c.layout.Load().getBaseDataset().rows.BeginPartitionLoad(info).InstallTransfer(transfer))
		}
	}
	for _, table := range []string{"price", "card"} {
		requests := make([][]byte, requestCount)
		for i := range requests {
			keys, store := make([]string, 1+random.IntN(19)), random.IntN(storeCount)
			for j := range keys {
				keys[j] = fmt.Sprintf("%s:{s%d}:sku%d", table, store, random.IntN(rowCount))
			}
			requests[i] = lookup.AppendUniformRequest(nil, lookup.RequestHeader{}, keys, 5, 0)
		}
		b.Run(table, func(b *testing.B) {
			b.ReportAllocs()
			batch, reply := &lookup.Batch{}, []byte(nil)
			for i := 0; b.Loop(); i++ {
				if batch.DecodeRequest(requests[i%requestCount]) != nil || !c.ReadResident(batch) || !batch.Items[0].Found {
					b.Fatal("expected only hits")
				}
				reply = batch.AppendResponse(reply[:0], 0, 0)
			}
		})
	}
}
