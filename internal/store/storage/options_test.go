package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/store/hostmemory"
)

func TestCacheLargerThanTheHostIsReduced(t *testing.T) {
	options := Options{FileSystem: vfs.NewMem(), Directory: "store", CacheBytes: DefaultCacheBytes << 30}
	require.Equal(t, hostmemory.GetLimit()/2, options.fillDefaults().CacheBytes)
	store, err := Open(options)
	require.NoError(t, err)
	require.NoError(t, store.Close())
}

func TestCacheBytesIncludeTheTail(t *testing.T) {
	options := Options{FileSystem: vfs.NewMem(), Directory: "store", TailBytes: 96 << 20}.fillDefaults()
	require.EqualValues(t, DefaultCacheBytes, options.RowCacheBytes+options.BlockCacheBytes+options.TailBytes)
}
