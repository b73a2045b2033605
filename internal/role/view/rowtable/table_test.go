package rowtable

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

func formatRow(row Row) string { return fmt.Sprintf("%d %s", row.Version, row.Value) }

func collectRows(table *Table) map[string]string {
	rows := map[string]string{}
	for row := range table.All() {
		rows[string(row.Key)] = formatRow(table.Get(row.Key))
	}
	return rows
}

func TestTableMatchesMap(t *testing.T) {
	random, table, expected := rand.New(rand.NewPCG(1, 1)), New(1), map[string]string{}
	version := freshness.CommitIndex(0)
	for _, deletePercent := range []int{0, 30, 95, 50, 100} {
		clone, expectedInClone := table.Clone(), maps.Clone(expected)
		for range 30_000 {
			key := fmt.Appendf(nil, "key%d", random.IntN(10_000))
			_, isPresent := expected[string(key)]
			require.Equal(t, isPresent, table.Get(key).Version != 0)
			var cursor Cursor
			table.Seek(&cursor, key, table.HashKey(key))
			version++
			if random.IntN(100) < deletePercent {
				cursor.Delete()
				delete(expected, string(key))
			} else {
				row := Row{Key: key, Value: []byte(strings.Repeat("v", random.IntN(300))), Version: version}
				expected[string(key)] = formatRow(row)
				require.Equal(t, string(row.Value), string(cursor.Put(row.Value, row.Version)))
			}
		}
		require.Equal(t, expected, collectRows(table))
		require.Equal(t, expectedInClone, collectRows(clone))
		rowCount, byteCount := table.GetSize()
		require.Len(t, expected, rowCount)
		capacity, memoryBytes := 0, 0
		for i := range table.shards {
			capacity += cap(table.shards[i].arena)
			memoryBytes += table.shards[i].getMemoryBytes()
		}
		require.Equal(t, memoryBytes, table.GetMemoryBytes())
		require.LessOrEqual(t, capacity, 4*(byteCount+shardCount*minSpareBytes), "memory must follow the live rows")
	}
}
