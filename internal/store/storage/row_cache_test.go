package storage

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

func lookUpCachedRow(cache *rowCache, key []byte) (row testRow, isCached bool) {
	value, version, isCached := cache.appendValue(nil, change.ComputeKeyHash(key), key)
	return testRow{string(value), version}, isCached
}

func newTestRowCache(t testing.TB, maxBytes int64) *rowCache {
	cache, err := newRowCache(maxBytes)
	require.NoError(t, err)
	return cache
}

func TestRowCacheAdmitsWritesOnlyIntoUnusedMemory(t *testing.T) {
	cache, value := newTestRowCache(t, 1<<20), make([]byte, 100)
	for i := range 20_000 {
		cache.applyChanges(change.Batch{}.AppendSet(freshness.CommitIndex(i+1), fmt.Appendf(nil, "price:%d", i), value))
	}
	row, _ := lookUpCachedRow(cache, []byte("price:0"))
	require.Equal(t, testRow{string(value), 1}, row)
	_, isCached := lookUpCachedRow(cache, []byte("price:19999"))
	require.False(t, isCached)
	require.Zero(t, cache.table.GetStatistics().EvictionCount)
}

func TestFeedOfResizedRowsKeepsSmallRows(t *testing.T) {
	cache, value := newTestRowCache(t, 4<<20), make([]byte, 4096)
	cache.applyChanges(change.Batch{}.AppendSet(1, []byte("price:unread"), value[:50]))
	for i := range 50_000 {
		cache.applyChanges(change.Batch{}.AppendSet(freshness.CommitIndex(i+2), fmt.Appendf(nil, "rec:%d", i%2000), value[:20<<(i%7)]))
	}
	_, isCached := lookUpCachedRow(cache, []byte("price:unread"))
	require.True(t, isCached)
	require.Zero(t, cache.table.GetStatistics().EvictionCount)
}

func TestLargeWrittenRowsYieldTheirMemoryToSmallOnes(t *testing.T) {
	const rowCount = 20_000
	cache, value := newTestRowCache(t, 4<<20), make([]byte, 1000)
	for i := range rowCount {
		index := freshness.CommitIndex(i + 1)
		cache.applyChanges(change.Batch{}.AppendSet(index, fmt.Appendf(nil, "price:%d", i), value[:50]).AppendSet(index, fmt.Appendf(nil, "rec:%d", i), value))
		if i == rowCount/10 {
			row, _ := lookUpCachedRow(cache, []byte("rec:0"))
			require.Equal(t, testRow{string(value), 1}, row)
		}
	}
	for i := range rowCount {
		_, isCached := lookUpCachedRow(cache, fmt.Appendf(nil, "price:%d", i))
		require.True(t, isCached, "row=%d", i)
	}
}

func TestRowCacheRejectsFillThatRacedWithChange(t *testing.T) {
	cache, key := newTestRowCache(t, 1<<20), []byte("price:a")
	cache.admissionBytes = 0
	cache.applyChanges(change.Batch{}.AppendSet(6, key, []byte("new")))
	cache.fill(change.ComputeKeyHash(key), key, []byte("old"), 2, 5)
	_, isCached := lookUpCachedRow(cache, key)
	require.False(t, isCached)

	cache.fill(change.ComputeKeyHash(key), key, []byte("new"), 6, 6)
	row, _ := lookUpCachedRow(cache, key)
	require.Equal(t, testRow{"new", 6}, row)
	_, _, isCached = cache.appendValue(nil, change.ComputeKeyHash(key), []byte("price:colliding"))
	require.False(t, isCached)
}

func TestRowCacheKeepsHotRowWithinItsLimit(t *testing.T) {
	const maxBytes = 256 << 10
	cache, hotKey, value := newTestRowCache(t, maxBytes), []byte("price:hot"), make([]byte, 100)
	cache.fill(change.ComputeKeyHash(hotKey), hotKey, value, 1, 1)
	for i := range 20_000 {
		key := fmt.Appendf(nil, "price:%d", i)
		cache.fill(change.ComputeKeyHash(key), key, value, 1, 1)
		_, isCached := lookUpCachedRow(cache, hotKey)
		require.True(t, isCached)
	}
	require.LessOrEqual(t, cache.table.GetStatistics().ResidentBytes, int64(maxBytes))
	require.Greater(t, int(cache.table.GetStatistics().EntryCount)*len(value), maxBytes/2)
}

// TestCachedReadsFollowChanges covers eviction, updates in place, rows that outgrow the cache and deletes.
func TestCachedReadsFollowChanges(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, history *model) {
		store.current.Load().rowCache = newTestRowCache(t, 128<<10)
		cachedCount := 0
		for range 100 {
			history.applySegments(t, store, 10)
			state := history.computeState(history.position)
			for range 200 {
				key := history.generateKey()
				index := store.ReadCachedRows([][]byte{[]byte(key)}, func(_ int, value []byte, version freshness.CommitIndex) {
					require.Equal(t, state[key], testRow{string(value), version})
					cachedCount++
				})
				require.Equal(t, history.position, index)
				value, version, err := store.Get([]byte(key))
				require.NoError(t, err)
				require.Equal(t, state[key], testRow{string(value), version})
			}
		}
		require.Greater(t, cachedCount, 1000)
	})
}

func TestReadLargerThanBuffer(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, _ *model) {
		value := bytes.Repeat([]byte("v"), maxPooledValueBytes/2)
		var keys [][]byte
		var changes change.Batch
		for i := range 8 {
			keys = append(keys, fmt.Appendf(nil, "rec:%d", i))
			if i%2 == 0 {
				changes = changes.AppendSet(1, keys[i], value)
			}
		}
		require.NoError(t, store.ApplySegment(change.Segment{Through: 1, Changes: changes}))
		var visitedIndexes []int
		_, err := store.ReadRows(append(keys, nil, positionKey), func(keyIndex int, actual []byte, _ freshness.CommitIndex) {
			require.True(t, bytes.Equal(value, actual))
			visitedIndexes = append(visitedIndexes, keyIndex)
		})
		require.NoError(t, err)
		require.Equal(t, []int{0, 2, 4, 6}, visitedIndexes)
	})
}

func TestBulkTransactionUpdatesCachedRowsAndAdmitsNone(t *testing.T) {
	cache, value := newTestRowCache(t, 4<<20), make([]byte, 200)
	cache.applyChanges(change.Batch{}.AppendSet(1, []byte("price:0"), nil))
	var changes change.Batch
	for i := 0; len(changes) <= largeSegmentBytes; i++ {
		changes = changes.AppendSet(2, fmt.Appendf(nil, "price:%d", i), value)
	}
	cache.applyChanges(changes)
	row, _ := lookUpCachedRow(cache, []byte("price:0"))
	require.Equal(t, testRow{string(value), 2}, row)
	_, isCached := lookUpCachedRow(cache, []byte("price:1"))
	require.False(t, isCached)
}
