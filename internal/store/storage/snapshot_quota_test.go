package storage

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/store/scratch"
)

const quotaTestDiskBytes = 24 << 20

// sizedDisk reports the usage of its files.
type sizedDisk struct {
	vfs.FS
	t *testing.T
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	usage := vfs.DiskUsage{TotalBytes: quotaTestDiskBytes}
	for _, path := range listFilePaths(d.t, d.FS, "/") {
		if info, err := d.Stat(path); err == nil {
			usage.UsedBytes += uint64(info.Size())
		}
	}
	usage.AvailBytes = usage.TotalBytes - min(usage.UsedBytes, usage.TotalBytes)
	return usage, nil
}

// Each round rewrites 2 MiB of rows and leaves a snapshot unread, which keeps that copy.
func TestStalledSnapshotsCannotFillTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rowCount = 512
		disk := sizedDisk{FS: vfs.NewMem(), t: t}
		store := openTestStore(t, disk)
		defer func() { require.NoError(t, store.Close()) }()
		var snapshots []change.Snapshot
		for range 16 {
			for i := range rowCount {
				position := store.GetPosition()
				changes := change.Batch{}.AppendSet(position+1, fmt.Append(nil, "price:", i*37%rowCount), make([]byte, 4<<10))
				require.NoError(t, store.ApplySegment(change.Segment{From: position, Through: position + 1, Changes: changes}))
				synctest.Wait()
				if i%64 == 0 {
					usage, _ := disk.GetDiskUsage("/")
					require.Positive(t, usage.AvailBytes)
				}
			}
			opened, err := store.OpenSnapshot(everyRow)
			require.NoError(t, err)
			snapshots = append(snapshots, opened)
		}
		rows, err := readSnapshot(snapshots[0])
		require.NoError(t, err)
		require.Len(t, rows, rowCount)
		_, err = snapshots[len(snapshots)-2].ReadRows(1)
		require.ErrorIs(t, err, scratch.ErrQuotaExceeded)
	})
}
