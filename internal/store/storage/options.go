package storage

import (
	"cmp"
	"log/slog"
	"math"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/store/hostmemory"
)

// The defaults of Options. Each is a limit, not an allocation: an idle Store uses about 1 MiB.
const (
	DefaultCacheBytes = 384 << 20
	DefaultTailBytes  = 16 << 20
	// DefaultLogRetentionBytes holds 60 s of 130,000 changes per second, at 170 bytes per change.
	DefaultLogRetentionBytes = 1280 << 20

	minDefaultMemtableBytes = 8 << 20
	maxDefaultMemtableBytes = 128 << 20
)

// Options configure a Store. A size of zero selects its default.
type Options struct {
	FileSystem vfs.FS
	// Directory belongs to the Store alone. Open creates it.
	Directory string
	Logger    *slog.Logger
	// SetBulkPause, unless it is nil, takes after each segment the least time for each MiB of bulk writes with which
	// flushes and compactions keep up, or zero.
	SetBulkPause func(time.Duration)

	// CacheBytes supplies the defaults of BlockCacheBytes, an eighth of it, and of RowCacheBytes, which is what that and
	// the tail leave.
	CacheBytes int64
	// RowCacheBytes limits the cache of rows, its index included.
	RowCacheBytes int64
	// BlockCacheBytes limits the cache of table blocks.
	BlockCacheBytes int64
	// MemtableBytes is the size at which changes are written to tables. It defaults to a sixth of CacheBytes.
	MemtableBytes int64
	// TailBytes limits the newest part of the change log, which is served from memory.
	TailBytes int64
	// LogRetentionBytes is how much of the change log is kept on disk.
	LogRetentionBytes int64
}

func (o Options) fillDefaults() Options {
	o.Logger = cmp.Or(o.Logger, slog.New(slog.DiscardHandler))
	if o.SetBulkPause == nil {
		o.SetBulkPause = func(time.Duration) {}
	}
	o.CacheBytes = cmp.Or(o.CacheBytes, DefaultCacheBytes)
	// The nodes of a cluster share the setting, and cannot change it unless the source starts.
	if hostBytes := hostmemory.GetLimit(); o.CacheBytes > hostBytes {
		o.Logger.Warn("storage.cache_memory exceeds the memory of the host, so half of that is used", "cache_bytes", o.CacheBytes, "host_bytes", hostBytes)
		o.CacheBytes = hostBytes / 2
	}
	o.BlockCacheBytes = cmp.Or(o.BlockCacheBytes, o.CacheBytes/8)
	// The default retention must not fill a small disk.
	diskBytes := int64(math.MaxInt64)
	if usage, err := o.FileSystem.GetDiskUsage(o.FileSystem.PathDir(o.Directory)); err == nil && usage.TotalBytes > 0 {
		diskBytes = int64(min(usage.TotalBytes, math.MaxInt64))
	}
	o.MemtableBytes = cmp.Or(o.MemtableBytes, min(max(o.CacheBytes/6, minDefaultMemtableBytes), maxDefaultMemtableBytes, diskBytes/8))
	o.TailBytes = min(cmp.Or(o.TailBytes, DefaultTailBytes), diskBytes/16)
	o.RowCacheBytes = cmp.Or(o.RowCacheBytes, o.CacheBytes/8*7-min(o.TailBytes, o.CacheBytes/4))
	o.LogRetentionBytes = cmp.Or(o.LogRetentionBytes, min(DefaultLogRetentionBytes, diskBytes/8))
	return o
}
