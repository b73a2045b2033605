package storage

import (
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
)

func TestOpenReturnsWhenDiskFills(t *testing.T) {
	fileSystem := vfs.NewMem()
	for allowedCount, successCount := int64(0), 0; successCount == 0; allowedCount++ {
		store, err := Open(Options{FileSystem: fileSystem, Directory: "/store"})
		require.NoError(t, err)
		require.NoError(t, store.Close())
		var writeCount atomic.Int64
		full := errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if (operation.Kind == errorfs.OpCreate || operation.Kind == errorfs.OpFileWrite) && writeCount.Add(1) > allowedCount {
				return syscall.ENOSPC
			}
			return nil
		}))
		if store, err = Open(Options{FileSystem: full, Directory: "/store"}); err == nil {
			successCount++
			_ = store.Close() // The disk may be full by now.
		} else {
			require.ErrorIs(t, err, syscall.ENOSPC, "allowed_count=%d", allowedCount)
		}
	}
}

// A compaction that starts during pebble.Open can still be writing its file when Open returns.
func TestFileThatFailedDuringOpenReturnsErrorsAfterwards(t *testing.T) {
	opening := &openingFileSystem{
		FS:      errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error { return syscall.ENOSPC })),
		failure: &failure{logger: slog.New(slog.DiscardHandler), done: make(chan struct{})},
	}
	file, err := opening.Create("/000001.sst", vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.Write([]byte("discarded"))
	require.NoError(t, err)
	opening.isOpen.Store(true)
	_, err = file.Write([]byte("refused"))
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.ErrorIs(t, file.Sync(), syscall.ENOSPC)
	require.NoError(t, file.Close())
}
