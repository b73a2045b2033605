// Package tiered has the tables of a view. A table starts in memory alone. Once it has been spilled to a Disk, its
// memory holds only the later writes, until the next spill.
//
// Reads may run concurrently with each other and with WriteTo, but with no other call. A failed read finds no row, so
// every result is valid only if Disk.GetError is nil afterwards. TestTablesMatchMaps checks both tables.
package tiered

import (
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/store/storage"
)

const (
	// maxMemtableBytes bounds the log that a restart reads.
	maxMemtableBytes = 64 << 20
	// minBlockCacheBytes holds the filters and indexes of about 100 million rows. It gets at most half of the caches.
	minBlockCacheBytes = 256 << 20
	maxSegmentBytes    = 4 << 20
)

// TableID distinguishes the tables of a Disk. It is below every character of a hash tag.
type TableID byte

// headerKey is in no table.
var headerKey = []byte("header")

// Disk holds the tables of one view in a storage.Store. One goroutine at a time may write.
type Disk struct {
	// options have no sizes.
	options     storage.Options
	store       atomic.Pointer[storage.Store]
	memoryBytes atomic.Int64
	err         atomic.Pointer[error]
	// pending holds the changes of the next segment.
	pending change.Batch
}

// OpenDisk opens or creates the Disk in directory. Its buffers and caches use up to memoryBytes.
func OpenDisk(fileSystem vfs.FS, directory string, memoryBytes int, logger *slog.Logger) (*Disk, error) {
	d := &Disk{options: storage.Options{FileSystem: fileSystem, Directory: directory, Logger: logger, TailBytes: 1}}
	if err := d.openStore(memoryBytes); err != nil {
		return nil, err
	}
	return d, nil
}

// Resize reopens d with empty caches for memoryBytes. It must follow a Commit, and only WarmCache and the getters may
// run meanwhile. An error stays in d.
func (d *Disk) Resize(memoryBytes int) {
	if d.recordError(d.Close()); d.GetError() == nil {
		d.recordError(d.openStore(memoryBytes))
	}
}

func (d *Disk) openStore(memoryBytes int) error {
	// Two memtables can each reach twice their size.
	memtableBytes := min(int64(memoryBytes)/10, maxMemtableBytes)
	// The block cache must hold the filters and indexes of all tables, or each miss of a row reads hundreds of KiB.
	cacheBytes := int64(memoryBytes) - 4*memtableBytes
	blockCacheBytes := max(cacheBytes/8, min(cacheBytes/2, minBlockCacheBytes))
	options := d.options
	options.MemtableBytes, options.LogRetentionBytes = memtableBytes, 4*memtableBytes
	options.BlockCacheBytes, options.RowCacheBytes = blockCacheBytes, cacheBytes-blockCacheBytes
	store, err := storage.Open(options)
	if err == nil {
		d.store.Store(store)
		d.memoryBytes.Store(int64(memoryBytes))
	}
	return err
}

// GetMemoryBytes returns the argument of OpenDisk or Resize, or zero for a nil d.
func (d *Disk) GetMemoryBytes() int {
	if d == nil {
		return 0
	}
	return int(d.memoryBytes.Load())
}

// GetError returns the first error of any read or write. d may be nil.
func (d *Disk) GetError() error {
	if d == nil {
		return nil
	} else if err := d.err.Load(); err != nil {
		return *err
	}
	return d.store.Load().GetFailure()
}

func (d *Disk) recordError(err error) {
	if err != nil {
		d.err.CompareAndSwap(nil, &err)
	}
}

// readValue returns a copy of the value of key, or nil.
func (d *Disk) readValue(key []byte) []byte {
	value, _, err := d.store.Load().Get(key)
	if d.recordError(err); err != nil {
		return nil
	}
	return value
}

// ReadHeader returns that of the last Commit, or nil if that had none or a later write has begun.
func (d *Disk) ReadHeader() []byte { return d.readValue(headerKey) }

// addChange deletes key if value is nil.
func (d *Disk) addChange(key, value []byte) {
	if len(d.pending) >= maxSegmentBytes {
		d.recordError(d.Commit(nil))
	}
	d.appendPending(key, value)
}

func (d *Disk) appendPending(key, value []byte) {
	kind := change.KindSet
	if value == nil {
		kind = change.KindDelete
	}
	d.pending = d.pending.AppendFields(d.store.Load().GetPosition()+1, keyspace.ComputeSlot(key), kind, key, value)
}

// Commit ends the calls of WriteTo. A header, which describes the tables as they now are, makes them valid after a
// restart. A crash can restore an earlier Commit.
func (d *Disk) Commit(header []byte) error {
	d.appendPending(headerKey, header)
	// The store retains the segment, and counts its capacity.
	position, changes := d.store.Load().GetPosition(), append(change.Batch(nil), d.pending...)
	if d.pending = d.pending[:0]; d.GetError() == nil {
		d.recordError(d.store.Load().ApplySegment(change.Segment{From: position, Through: position + 1, Changes: changes}))
	}
	if cap(d.pending) > 2*maxSegmentBytes {
		d.pending = nil
	}
	return d.GetError()
}

// Sync makes every Commit durable.
func (d *Disk) Sync() error { return d.store.Load().Sync() }

// Close may be called more than once.
func (d *Disk) Close() error { return d.store.Load().Close() }
