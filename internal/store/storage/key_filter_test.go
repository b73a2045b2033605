package storage

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/testing/crashfs"
)

// The rows of the reopened store are in tables and in the log, and none is in the row cache.
func TestKeyFilterExcludesOnlyAbsentKeysAfterRestart(t *testing.T) {
	for rowCount, fitsFilter := range map[int]bool{3000: true, 30_000: false} {
		runWithStore(t, func(t *testing.T, store *Store, _ *model) {
			var presentKeys, absentKeys [][]byte
			for i := range freshness.CommitIndex(rowCount) {
				presentKeys, absentKeys = append(presentKeys, fmt.Append(nil, "price:", i)), append(absentKeys, fmt.Append(nil, "stock:", i))
				require.NoError(t, store.ApplySegment(change.Segment{From: i, Through: i + 1, Changes: change.Batch{}.AppendSet(i+1, presentKeys[i], nil)}))
			}
			synctest.Wait()
			restarted := openTestStore(t, cloneAfterCrash(store.options.FileSystem.(*crashfs.FileSystem), 100, 0))
			defer func() { require.NoError(t, restarted.Close()) }()
			countCachedRows := func(keys [][]byte) (cachedCount int) {
				restarted.ReadCachedRows(keys, func(int, []byte, freshness.CommitIndex) { cachedCount++ })
				return cachedCount
			}
			require.Zero(t, countCachedRows(presentKeys), "during the scan")
			synctest.Wait()
			require.Zero(t, countCachedRows(presentKeys))
			require.Equal(t, fitsFilter, countCachedRows(absentKeys) > rowCount*9/10)
		})
	}
}
