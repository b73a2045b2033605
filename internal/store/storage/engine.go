package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"runtime"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
)

const (
	// pebbleFormat is pinned, so that a library upgrade does not change the files.
	pebbleFormat    = pebble.FormatValueSeparation
	bloomBitsPerKey = 10
	// indexBlockBytes gives most tables an index of one level.
	indexBlockBytes    = 256 << 10
	maxCompactionCount = 4
	// These bound the obsolete rows (journal/disk-space.md). A feed in key order adds files to level 0, but only one
	// sublevel. The base level holds up to baseLevelFactor memtables, however small the levels below it are.
	maxLevelZeroFileCount = 20
	baseLevelFactor       = 4
	// neverStall disables Pebble's write stalls, which cannot be interrupted and so never end on a
	// full disk. waitForCompactions replaces them.
	neverStall = 1 << 20
	// unusedMemtableBytes is the size of Pebble's own memtable. Every row arrives in an ingested table.
	unusedMemtableBytes = 16 << 10
	jitterRange         = 256
)

// computeJitter returns a number below jitterRange. The replicas of a shard apply the same changes, so
// with equal options they would all flush and compact at once.
func (s *Store) computeJitter() int64 {
	return int64(change.ComputeKeyHash([]byte(s.options.Directory)) % jitterRange)
}

// buildEngineOptions returns Pebble's options. journal/storage-engine.md has the measurements.
func (s *Store) buildEngineOptions() *pebble.Options {
	options := &pebble.Options{
		FS:                          guardedFileSystem{FS: s.options.FileSystem, failure: &s.failure},
		Logger:                      pebbleLogger{failure: &s.failure},
		Cache:                       s.blockCache,
		FormatMajorVersion:          pebbleFormat,
		MaxOpenFiles:                descriptors.ReadBudget(false).TableFiles,
		DisableWAL:                  true,
		MemTableSize:                unusedMemtableBytes,
		MemTableStopWritesThreshold: neverStall,
		L0StopWritesThreshold:       neverStall,
		L0CompactionThreshold:       12 + int(s.computeJitter()%5),
		L0CompactionFileThreshold:   maxLevelZeroFileCount,
		LBaseMaxBytes:               baseLevelFactor * s.options.MemtableBytes,
		CompactionConcurrencyRange:  func() (int, int) { return 1, min(maxCompactionCount, (runtime.GOMAXPROCS(0)+1)/2) },
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				if !errors.Is(err, pebble.ErrCancelledCompaction) {
					_ = s.failure.record(err)
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				_ = s.failure.record(fmt.Errorf("%w: file=%s: %w", ErrCorrupt, info.Path, info.Details))
			},
		},
	}
	options.TargetFileSizes[0] = s.options.MemtableBytes / 8
	options.Experimental.FileCacheShards = min(4, threads.Expand())
	// A table that only spans the range of a sorted feed must not keep that feed's tables in level 0.
	options.Experimental.IngestSplit = func() bool { return true }
	options.Levels[0].IndexBlockSize = indexBlockBytes
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(bloomBitsPerKey)
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	options.EnsureDefaults()
	return options
}

// openEngine opens Pebble in directory, which must hold a database unless isNew. Pebble writes a new MANIFEST
// as it opens, so a record whose sync has failed needs no rewrite (TestFailedSyncIsNotTrustedAfterRestart).
func (s *Store) openEngine(directory string, isNew bool) (*pebble.DB, error) {
	options := s.buildEngineOptions()
	options.ErrorIfNotExists = !isNew
	opening := &openingFileSystem{FS: options.FS, failure: &s.failure}
	options.FS = opening
	db, err := pebble.Open(directory, options)
	opening.isOpen.Store(true)
	if cause := s.failure.getCause(); cause != nil {
		if err == nil {
			_ = db.Close() // It can only repeat the failure.
		}
		return nil, cause
	}
	if err == nil {
		if err = checkSequenceNumbers(db); err != nil {
			err = errors.Join(err, db.Close())
			db = nil
		}
	}
	// Pebble leaves many signs of damage unmarked, such as a table of the wrong size, so whatever the
	// operating system did not report counts as one.
	_, isSystemError := errors.AsType[syscall.Errno](err)
	if err != nil && !isNew && (!isSystemError || errors.Is(err, fs.ErrNotExist)) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return db, markCorruption(err)
}

// checkSequenceNumbers detects a MANIFEST that Pebble has read only up to a damaged second record. It then has
// the tables without their last sequence number, so they are hidden at first and later hide newer rows.
func checkSequenceNumbers(db *pebble.DB) error {
	snapshot := db.NewSnapshot()
	defer func() { _ = snapshot.Close() }()
	nextNumber := db.Metrics().Snapshots.EarliestSeqNum
	levels, err := db.SSTables()
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= nextNumber {
			return fmt.Errorf("the MANIFEST is damaged: table=%s has sequence_number=%d, expected below %d", table.FileNum, table.LargestSeqNum, nextNumber)
		}
	}
	return err
}
