package storage

import (
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRandomFileReadsPartlyCachedBlocks(t *testing.T) {
	pageBytes, path := os.Getpagesize(), filepath.Join(t.TempDir(), "table")
	content := make([]byte, 4*pageBytes)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	require.NoError(t, os.WriteFile(path, content, 0o600))
	file, err := guardedFileSystem{FS: vfs.Default}.Open(path, vfs.RandomReadsOption)
	require.NoError(t, err)
	defer func() { require.NoError(t, file.Close()) }()
	require.NoError(t, file.Sync())
	require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
	// The first read finds no page in the cache, the second some, and the third all.
	for _, length := range []int{100, 3 * pageBytes, 3 * pageBytes} {
		actual := make([]byte, length)
		_, err := file.ReadAt(actual, 7)
		require.NoError(t, err)
		require.Equal(t, content[7:7+length], actual)
	}
	byteCount, err := file.ReadAt(make([]byte, 100), int64(len(content)-10))
	require.ErrorIs(t, err, io.EOF)
	require.Equal(t, 10, byteCount)
}
