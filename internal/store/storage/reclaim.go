package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

const (
	// A restore reclaims space while the disk has less than restoreReserveFactor memtables available. That covers a
	// compaction of level 0 into the base level.
	restoreReserveFactor = 16
	// Scans that each skip over minSkippedKeyCount keys start a compaction once they have skipped maxSkippedKeyCount in all.
	minSkippedKeyCount = 1 << 10
	maxSkippedKeyCount = 1 << 18
	// The next such compaction waits for scanCompactionDelayFactor times the duration of the last.
	scanCompactionDelayFactor = 4
)

// IsDiskFull reports whether err is due to a lack of disk space.
func IsDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// readAvailableBytes returns the free space of the disk, or math.MaxInt64 if that is unknown.
func (g *generation) readAvailableBytes() int64 {
	usage, err := g.options.FileSystem.GetDiskUsage(g.directory)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxInt64
	}
	return int64(min(usage.AvailBytes, math.MaxInt64))
}

// removeFlushedLog removes the files of the change log whose changes are all in durable tables.
func (g *generation) removeFlushedLog() error {
	removed, _ := g.log.trim(freshness.CommitIndex(g.flushedPosition.Load()), 0)
	return g.log.removeFiles(removed)
}

var errSpaceReclaimed = errors.New("the flushed part of the change log was removed")

// ReclaimSpace removes the flushed part of the change log of the closed store in options.Directory, if there is one.
// It needs no free space.
func ReclaimSpace(options Options) error {
	s := newStore(options.fillDefaults())
	if _, err := s.options.FileSystem.Stat(options.Directory); errors.Is(err, fs.ErrNotExist) {
		return s.releaseDirectory()
	}
	number, err := s.acquireDirectory()
	if err == nil && number != 0 {
		if err = s.reclaimClosedGeneration(number); errors.Is(err, errSpaceReclaimed) {
			err = nil
		}
	}
	return errors.Join(err, s.releaseDirectory())
}

// reclaimClosedGeneration is removeFlushedLog for a generation that cannot open on a full disk. It returns
// errSpaceReclaimed if it has removed a file.
func (s *Store) reclaimClosedGeneration(number uint64) error {
	fileSystem, directory := s.options.FileSystem, s.getGenerationDirectory(number)
	position, err := s.readDurablePosition(fileSystem.PathJoin(directory, rowsDirectoryName))
	log := &changeLog{fileSystem: fileSystem, directory: fileSystem.PathJoin(directory, logDirectoryName)}
	if err = errors.Join(err, log.listFiles()); err != nil {
		s.options.Logger.Warn("cannot remove the flushed part of the change log", "error", err)
		return nil
	}
	if removed, _ := log.trim(position, 0); len(removed) > 0 {
		return cmp.Or(log.removeFiles(removed), errSpaceReclaimed)
	}
	return nil
}

// readDurablePosition returns the flushed position of the closed Pebble in directory, and needs no free space. An
// earlier process may not have synced the last MANIFEST record. It has synced the tables of that record.
func (s *Store) readDurablePosition(directory string) (freshness.CommitIndex, error) {
	fileSystem := s.options.FileSystem
	description, err := pebble.Peek(directory, fileSystem)
	if err != nil {
		return 0, err
	}
	if err := atomicfile.Rewrite(fileSystem, description.ManifestFilename); err != nil {
		return 0, err
	}
	options := s.buildEngineOptions()
	options.FS, options.ReadOnly = fileSystem, true
	db, err := pebble.Open(directory, options)
	if err != nil {
		return 0, err
	}
	_, position, err := appendStoredValue(db, nil, positionKey)
	return position, errors.Join(err, checkSequenceNumbers(db), db.Close())
}

// compactRange moves the rows from start through end to the bottom level, without their obsolete versions.
func (g *generation) compactRange(start, end []byte) error {
	if bytes.Compare(start, end) >= 0 {
		return nil
	}
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	go func() {
		select {
		case <-g.failure.done:
			cancel()
		case <-ctx.Done():
		}
	}()
	return g.failure.record(g.db.Compact(ctx, start, end, false))
}

// spaceReclaimer reduces a generation to one copy of its rows, so that a restore fits beside it. It removes no row,
// because the restore can still fail.
type spaceReclaimer struct {
	// boundaries divide the keys that remain to be compacted. They are nil before the first step.
	boundaries [][]byte
}

// reclaimIfNeeded takes one step if the disk is nearly full. A step rewrites about one table of the bottom level, so
// it needs little space and time.
func (r *spaceReclaimer) reclaimIfNeeded(g *generation) error {
	if len(r.boundaries) == 1 || g.readAvailableBytes() >= restoreReserveFactor*g.options.MemtableBytes {
		return nil
	}
	if r.boundaries != nil {
		start := r.boundaries[0]
		r.boundaries = r.boundaries[1:]
		return g.compactRange(start, r.boundaries[0])
	}
	levels, err := g.db.SSTables()
	if err != nil {
		return err
	}
	r.boundaries = [][]byte{positionKey}
	lastKey := positionKey
	for level, tables := range levels {
		for _, table := range tables {
			if key := table.Largest.UserKey; level == len(levels)-1 {
				r.boundaries = append(r.boundaries, key)
			} else if isKeyLess(lastKey, key) {
				lastKey = key
			}
		}
	}
	r.boundaries = append(r.boundaries, lastKey)
	return g.failure.record(g.removeFlushedLog())
}

// scanCompactor removes the deleted keys that ordered scans keep passing. Flushes and compactions otherwise follow
// only the volume of writes.
type scanCompactor struct {
	skippedKeyCount atomic.Int64
	// isBusy guards nextStartAt.
	isBusy      atomic.Bool
	nextStartAt time.Time
}

// recordSkippedKeys follows a scan of bounds that has passed keyCount keys without a row.
func (g *generation) recordSkippedKeys(bounds keyspace.Bounds, keyCount int) {
	c := &g.scanCompactor
	if keyCount <= minSkippedKeyCount || c.skippedKeyCount.Add(int64(keyCount)) < maxSkippedKeyCount || !c.isBusy.CompareAndSwap(false, true) {
		return
	}
	startedAt, start, end := time.Now(), slices.Clone(bounds.Lower), slices.Clone(bounds.Upper)
	if startedAt.Before(c.nextStartAt) {
		c.isBusy.Store(false)
		return
	}
	g.runInBackground(func() error {
		defer c.isBusy.Store(false)
		err := g.flushActiveMemtable()
		if err == nil && !g.isEnding() {
			err = g.compactRange(start, end)
		}
		c.nextStartAt = time.Now().Add(scanCompactionDelayFactor * time.Since(startedAt))
		c.skippedKeyCount.Store(0)
		return err
	}, nil)
}

// flushActiveMemtable returns once the changes so far are in tables, or g is ending.
func (g *generation) flushActiveMemtable() (err error) {
	// The writer must not wait for a flush in progress.
	g.waitForFlush()
	g.writerSemaphore <- struct{}{}
	if active := g.getActiveMemtable(); active.byteCount > 0 && len(g.flushSemaphore) == 0 {
		err = g.startFlush(active)
	}
	<-g.writerSemaphore
	g.waitForFlush()
	return err
}

func (g *generation) waitForFlush() {
	g.flushSemaphore <- struct{}{}
	<-g.flushSemaphore
}
