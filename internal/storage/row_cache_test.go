package storage

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/change"
	"github.com/betterfield/freshpath/internal/freshness"
)

func lookUpCachedRow(cache *rowCache, key []byte) (row testRow, isCached bool) {
	value, version, isCached := cache.appendValue(nil, change.ComputeKeyHash(key), key)
	return testRow{string(value), version}, isCached
}

func TestRowCacheRejectsFillThatRacedWithChange(t *testing.T) {
	cache, key := newRowCache(1<<20), []byte("price:a")
	cache.applyChange(&change.Change{Index: 6, Key: key, Value: []byte("new")})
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
	cache, hotKey, value := newRowCache(maxBytes), []byte("price:hot"), make([]byte, 100)
	cache.fill(change.ComputeKeyHash(hotKey), hotKey, value, 1, 1)
	for i := range 20_000 {
		key := fmt.Appendf(nil, "price:%d", i)
		cache.fill(change.ComputeKeyHash(key), key, value, 1, 1)
		_, isCached := lookUpCachedRow(cache, hotKey)
		require.True(t, isCached)
	}
	rowCount := 0
	for i := range cache.shards {
		rowCount += len(cache.shards[i].offsets)
	}
	require.Less(t, rowCount*len(value), maxBytes)
	require.Greater(t, rowCount*len(value), maxBytes/2)
}

// TestCachedReadsFollowChanges covers eviction, updates in place, rows that outgrow the cache and deletes.
func TestCachedReadsFollowChanges(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, history *model) {
		store.current.Load().rowCache = newRowCache(128 << 10)
		for range 100 {
			history.applySegments(t, store, 10)
			state := history.computeState(history.position)
			for range 200 {
				key := history.generateKey()
				value, version, err := store.Get([]byte(key))
				require.NoError(t, err)
				require.Equal(t, state[key], testRow{string(value), version})
			}
		}
	})
}

func TestReadLargerThanBuffer(t *testing.T) {
	runWithStore(t, func(t *testing.T, store *Store, _ *model) {
		value := bytes.Repeat([]byte("v"), maxBufferedBytes/2)
		var keys [][]byte
		var changes change.Batch
		for i := range 8 {
			if keys = append(keys, fmt.Appendf(nil, "rec:%d", i)); i%2 == 0 {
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
