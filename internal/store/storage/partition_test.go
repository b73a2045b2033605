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

func TestPrefixEstimateOmitsObsoleteRows(t *testing.T) {
	const rowCount, valueBytes = 2000, 1000
	synctest.Test(t, func(t *testing.T) {
		options := buildTestOptions(crashfs.New())
		options.MemtableBytes = 1 << 20
		store, err := Open(options)
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		var position freshness.CommitIndex
		// writeRows sets each keptInterval-th row of prefix, and deletes the others.
		writeRows := func(prefix string, keptInterval int) {
			var changes change.Batch
			position++
			for i := range rowCount {
				if key := fmt.Appendf(nil, "%s:%04d", prefix, i); i%keptInterval == 0 {
					changes = changes.AppendSet(position, key, make([]byte, valueBytes))
				} else {
					changes = changes.AppendDelete(position, key)
				}
			}
			require.NoError(t, store.ApplySegment(change.Segment{From: position - 1, Through: position, Changes: changes}))
			synctest.Wait()
		}
		for _, keptInterval := range []int{1, 1, 1, 10, 100} {
			writeRows("rec:{s1}", keptInterval)
			// These rows cause the flush of the earlier ones.
			writeRows("rec:{s2}", 1)
			writeRows("rec:{s2}", 1)
			require.InEpsilon(t, rowCount/keptInterval*valueBytes, store.EstimatePrefixBytes([]byte("rec:{s1}")), 0.125,
				"kept_interval=%d", keptInterval)
		}
	})
}
