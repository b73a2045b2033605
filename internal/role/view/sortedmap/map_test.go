package sortedmap

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

func scanEntries(m *Map, bounds keyspace.Bounds) (entries []string) {
	iterator := m.Iterate(bounds)
	for key, value := iterator.ReadNext(); key != nil; key, value = iterator.ReadNext() {
		entries = append(entries, string(key)+"="+string(value))
	}
	return entries
}

func TestMapMatchesSortedSlice(t *testing.T) {
	random, actual, expected := rand.New(rand.NewPCG(1, 1)), &Map{}, map[string]string{}
	maxBlockCount := 0
	for _, deletePercent := range []int{0, 30, 95, 50, 100, 100, 10} {
		clone, clonedEntries := actual.Clone(), scanEntries(actual, keyspace.Bounds{})
		for range 10_000 {
			key := fmt.Sprint(random.IntN(3000))
			actual.PrefetchKey([]byte(key))
			if random.IntN(100) < deletePercent {
				actual.Delete([]byte(key))
				delete(expected, key)
				continue
			}
			maxValueBytes := 60
			if random.IntN(50) == 0 {
				maxValueBytes = 5 * maxLeafBytes
			}
			expected[key] = strings.Repeat(key[:1], random.IntN(maxValueBytes))
			actual.Put([]byte(key), []byte(expected[key]))
		}
		keys, liveBytes := slices.Sorted(maps.Keys(expected)), 0
		for _, prefix := range []string{"", "1", "25", "2999", "7", "x"} {
			var expectedEntries, actualEntries []string
			for _, key := range keys {
				if strings.HasPrefix(key, prefix) {
					expectedEntries = append(expectedEntries, key+"="+expected[key])
				}
			}
			for key, value := range actual.ListPrefix([]byte(prefix)) {
				actualEntries = append(actualEntries, string(key)+"="+string(value))
			}
			require.Equal(t, expectedEntries, actualEntries, "prefix=%q", prefix)
			bounds := keyspace.Bounds{Lower: []byte(prefix), Upper: []byte(prefix + "z")}
			require.Equal(t, expectedEntries, scanEntries(actual, bounds), "prefix=%q", prefix)
			slices.Reverse(expectedEntries)
			bounds.IsReverse = true
			require.Equal(t, expectedEntries, scanEntries(actual, bounds), "prefix=%q", prefix)
		}
		require.Equal(t, clonedEntries, scanEntries(clone, keyspace.Bounds{}))
		capacity := 0
		for _, b := range actual.blocks {
			for _, l := range b.content {
				capacity, liveBytes = capacity+cap(l.content), liveBytes+len(l.content)
			}
		}
		maxBlockCount = max(maxBlockCount, len(actual.blocks))
		require.LessOrEqual(t, capacity, 5*(liveBytes+2*maxLeafBytes), "memory must follow the live entries")
	}
	require.Greater(t, maxBlockCount, 3)
}
