package entrytable

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

// measureMissShare reads keyCount keys of rare, each about once for two tables full of other keys.
func measureMissShare(table *Table, rare Entry) float64 {
	const keyCount, stepCount, readInterval = 100, 200_000, 20
	random, other, missCount := rand.New(rand.NewPCG(1, 1)), Entry{Value: make([]byte, 1000)}, 0
	for step := range stepCount {
		putEntry(table, keyCount+step, other)
		getEntry(table, keyCount+step)
		if step%readInterval > 0 {
			continue
		}
		number := random.IntN(keyCount)
		if _, isFound := getEntry(table, number); !isFound {
			putEntry(table, number, rare)
			missCount++
		}
	}
	return float64(missCount) / (stepCount / readInterval)
}

func TestSmallAndCostlyRecordsStayLonger(t *testing.T) {
	value := make([]byte, 500)
	require.Greater(t, measureMissShare(newTable(t, 1<<20), Entry{Value: value}), 0.6)
	require.Less(t, measureMissShare(newTable(t, 1<<20), Entry{Value: value, IsCostly: true}), 0.3)
	require.Less(t, measureMissShare(newTable(t, 1<<20), Entry{}), 0.3)
}

func TestCostlyRecordsTakeBoundedShare(t *testing.T) {
	const maxBytes, keyCount = 1 << 20, 20_000
	table, random := newTable(t, maxBytes), rand.New(rand.NewPCG(1, 1))
	for range 3 * keyCount {
		putEntry(table, random.IntN(keyCount), Entry{Value: make([]byte, random.IntN(500)), IsCostly: random.IntN(2) == 0})
		require.LessOrEqual(t, table.costlyBytes, maxBytes/costlyDivisor)
	}
	require.Positive(t, table.costlyBytes)
	table.removeAllRecords()
	require.Zero(t, table.costlyBytes)
}
