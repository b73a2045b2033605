package rowcache

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/rowcache/partition"
)

// BenchmarkLookup reads ten keys of one store, or of any, whose rows have 50 bytes. Use -cpu 1,4 for scaling.
func BenchmarkLookup(b *testing.B) {
	for _, storeCount := range []int{20, 4000} {
		for _, runLength := range []int{10, 1} {
			b.Run(fmt.Sprintf("stores=%d/run=%d", storeCount, runLength), func(b *testing.B) {
				benchmarkLookup(b, storeCount, runLength)
			})
		}
	}
}

func benchmarkLookup(b *testing.B, storeCount, runLength int) {
	const rowCount, batchLength, keyBytes, batchCount = 500, 10, 20, 1 << 17
	appendKey := func(buffer []byte, store, number int) []byte {
		return fmt.Appendf(buffer, "price:{s%04d}:sku%03d", store, number)
	}
	var trace []byte
	for range batchCount * batchLength / runLength {
		store := rand.IntN(storeCount)
		for range runLength {
			trace = appendKey(trace, store, rand.IntN(rowCount))
		}
	}
	for _, isComplete := range []bool{false, true} {
		d, prefixBytes := newTestDataset(b, 1<<30), len("price:{s0000}")
		for store := range storeCount {
			transfer, key := &partition.Transfer{Index: 1, AbsentFrom: 1}, []byte(nil)
			for number := range rowCount {
				if key = appendKey(key[:0], store, number); isComplete {
					transfer.AddRow(&partition.Row{Suffix: key[prefixBytes:], Value: policyValue, Version: 1})
				} else {
					d.StoreEntry(entrytable.ComputeHash(key), key, entrytable.Entry{Value: policyValue, Found: true})
				}
			}
			if isComplete {
				load := d.BeginPartitionLoad(PartitionInfo{Prefix: string(key[:prefixBytes]), ByteCount: 1 << 20})
				require.NoError(b, load.InstallTransfer(transfer))
			}
		}
		b.Run(fmt.Sprint("complete=", isComplete), func(b *testing.B) {
			b.ReportMetric(float64(d.store.GetStatistics().ResidentBytes)/float64(storeCount*rowCount), "resident-B/row")
			var workerCount atomic.Int64
			b.RunParallel(func(iterations *testing.PB) {
				var locator Locator
				var entry entrytable.Entry
				items, buffer := make([]lookup.Item, batchLength), make([]byte, len(policyValue))
				copyValue := func(value []byte) []byte { return buffer[:copy(buffer, value)] }
				for position := int(workerCount.Add(1)) * 10_007; iterations.Next(); position++ {
					for i := range items {
						items[i].Key = trace[(position%batchCount*batchLength+i)*keyBytes:][:keyBytes]
					}
					generation := d.LoadState().Generation
					locator.LocateKeys(d, items)
					for i := range items {
						if !locator.GetEntry(i, items[i].Key, generation, false, &entry, copyValue) || !entry.Found {
							b.Error("expected only hits")
						}
					}
				}
			})
		})
	}
}
