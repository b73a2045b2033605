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
			countAbsences := func(keys [][]byte) (absentCount int) {
				restarted.ReadCachedRows(keys, func(_ int, _ []byte, version freshness.CommitIndex) {
					if version == 0 {
						absentCount++
					}
				})
				return absentCount
			}
			require.Zero(t, countAbsences(presentKeys), "during the scan")
			synctest.Wait()
			require.Zero(t, countAbsences(presentKeys))
			require.Equal(t, fitsFilter, countAbsences(absentKeys) > rowCount*9/10)
		})
	}
}
