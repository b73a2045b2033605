package storage

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// A writer that keeps the bulk pause never blocks, however much faster than the disk it could write.
func TestBulkPauseKeepsWriterFromBlocking(t *testing.T) {
	for _, slowDirectory := range []string{rowsDirectoryName, ingestDirectoryName} {
		synctest.Test(t, func(t *testing.T) {
			var isSlow atomic.Bool
			var pause, longestPause time.Duration
			options := buildTestOptions(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
				isTable := strings.Contains(operation.Path, "/"+slowDirectory+"/") && !strings.Contains(operation.Path, "MANIFEST")
				if operation.Kind == errorfs.OpCreate && isTable && isSlow.Load() {
					time.Sleep(100 * time.Millisecond)
				}
				return nil
			})))
			options.MemtableBytes, options.LogRetentionBytes = 128<<10, 1<<30
			options.SetBulkPause = func(latest time.Duration) { pause, longestPause = latest, max(longestPause, latest) }
			store, err := Open(options)
			require.NoError(t, err)
			defer func() { require.NoError(t, store.Close()) }()
			isSlow.Store(true)
			defer isSlow.Store(false)
			for index := freshness.CommitIndex(1); index <= 8000; index++ {
				changes := change.Batch(nil).AppendSet(index, fmt.Appendf(nil, "a:%d", index*7919%8000), make([]byte, 1<<10))
				startedAt := time.Now()
				require.NoError(t, store.ApplySegment(change.Segment{From: index - 1, Through: index, Changes: changes}))
				require.Zero(t, time.Since(startedAt), "directory=%s index=%d", slowDirectory, index)
				time.Sleep(max(pause/1024, 100*time.Microsecond))
			}
			require.Positive(t, longestPause)
		})
	}
}

func TestDepthRisesAsLevelZeroApproachesTheFreeSpace(t *testing.T) {
	disk, metrics := vfs.NewMem(), &pebble.Metrics{}
	g := &generation{options: &Options{FileSystem: disk}}
	metrics.Levels[0].Sublevels, metrics.Levels[0].TablesSize, metrics.Compact.NumInProgress = 3, 1<<30, 1
	for availableBytes, expected := range map[uint64]int64{1 << 40: 3, 2 << 30: maxSublevelCount / 2, 0: maxSublevelCount + 1} {
		disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: availableBytes})
		require.Equal(t, expected, g.computeDepth(metrics))
	}
	metrics.Compact.NumInProgress = 0
	require.EqualValues(t, 3, g.computeDepth(metrics), "no compaction would end the pause")
}
