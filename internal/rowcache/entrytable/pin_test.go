package entrytable

import (
	"bytes"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

func TestPinnedValueSurvivesRewritesAndEviction(t *testing.T) {
	const keyCount = 1000
	table := newTable(t, 2*minPageCount*MinPinnedBytes)
	var values [256][]byte
	for i := range values {
		values[i] = bytes.Repeat([]byte{byte(i)}, MinPinnedBytes)
	}
	var isDone atomic.Bool
	var hitCount, writeCount atomic.Int64
	var readers sync.WaitGroup
	for range 3 {
		readers.Go(func() {
			for !isDone.Load() {
				var entry Entry
				var pinnedValues [][]byte
				key := formatKey(rand.IntN(keyCount) >> rand.IntN(12))
				if table.Get(ComputeHash(key), key, &entry, func(value []byte) []byte {
					if len(value) >= MinPinnedBytes {
						table.PinValue(value)
						pinnedValues = append(pinnedValues, value)
					}
					return value
				}) {
					for yieldCount, endCount := 0, writeCount.Load()+5; yieldCount < 100 && writeCount.Load() < endCount; yieldCount++ {
						runtime.Gosched()
					}
					if hitCount.Add(1); !bytes.Equal(entry.Value, values[byte(entry.ValidFrom)]) {
						t.Errorf("key=%s version=%d changed while it was pinned", key, entry.ValidFrom)
					}
				}
				for _, value := range pinnedValues {
					table.UnpinValue(value)
				}
			}
		})
	}
	for !t.Failed() && (writeCount.Load() < 10_000 || hitCount.Load() < 3000) {
		version := freshness.CommitIndex(writeCount.Add(1))
		putEntry(table, rand.IntN(keyCount)>>(rand.IntN(2)*rand.IntN(12)), Entry{Value: values[byte(version)], ValidFrom: version})
		runtime.Gosched()
	}
	isDone.Store(true)
	readers.Wait()
	require.Positive(t, table.GetStatistics().EvictionCount)
}
