package storage

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	rowsDirectoryName = "rows"
	logDirectoryName  = "log"
	// closingBit is set in generation.userCount once no further user is admitted.
	closingBit = 1 << 62
)

// generation is the content of a Store between two resets.
type generation struct {
	directory string
	options   *Options
	failure   *failure
	db        *pebble.DB
	log       *changeLog
	tail      *change.Tail
	rowCache  *rowCache
	deletes   *deleteIndex

	writerOptions sstable.WriterOptions
	state         atomic.Pointer[readState]
	// flushedPosition is the index of the state in Pebble's tables.
	flushedPosition atomic.Uint64
	// flushBytes is the size at which a memtable is flushed.
	flushBytes int64
	// sublevelCount is that of level 0 while trackSublevels holds trackingSemaphore, and otherwise zero.
	sublevelCount     atomic.Int64
	trackingSemaphore chan struct{}
	// unsyncedBytes counts the changes since the last background sync began. It belongs to the writer.
	unsyncedBytes int
	// Each semaphore holds a value while its background work runs.
	flushSemaphore, syncSemaphore, removalSemaphore chan struct{}
	// writerSemaphore holds a value while a segment is applied. Its holder is the writer.
	writerSemaphore chan struct{}
	scanCompactor   scanCompactor

	userCount atomic.Int64
	// drained is closed when the last user of a closing generation has left.
	drained   chan struct{}
	closeOnce sync.Once
	closeErr  error
	snapshots snapshotSet
}

// openGeneration opens the generation with that number. ingestedPaths are the tables of a new one.
func (s *Store) openGeneration(number uint64, isNew bool, ingestedPaths []string) (*generation, error) {
	fileSystem := s.options.FileSystem
	g := &generation{
		directory: s.getGenerationDirectory(number), options: &s.options, failure: &s.failure, drained: make(chan struct{}),
		trackingSemaphore: make(chan struct{}, 1), writerSemaphore: make(chan struct{}, 1),
		flushBytes:     s.options.MemtableBytes - s.options.MemtableBytes/4*s.computeJitter()/jitterRange,
		flushSemaphore: make(chan struct{}, 1), syncSemaphore: make(chan struct{}, 1), removalSemaphore: make(chan struct{}, 1),
	}
	// On a full disk, Pebble needs the space of an interrupted flush to open.
	if !isNew {
		if err := fileSystem.RemoveAll(fileSystem.PathJoin(g.directory, ingestDirectoryName)); err != nil {
			return nil, err
		}
	}
	var err error
	if g.db, err = s.openEngine(fileSystem.PathJoin(g.directory, rowsDirectoryName), isNew); err != nil {
		return nil, err
	}
	g.writerOptions = s.buildEngineOptions().MakeWriterOptions(0, g.db.TableFormat())
	if err := g.load(ingestedPaths); err != nil {
		return nil, errors.Join(markCorruption(err), g.db.Close())
	}
	return g, nil
}

func (g *generation) load(ingestedPaths []string) error {
	fileSystem := g.options.FileSystem
	if len(ingestedPaths) > 0 {
		if err := g.db.Ingest(context.Background(), ingestedPaths); err != nil {
			return err
		}
		if err := fileSystem.RemoveAll(fileSystem.PathJoin(g.directory, ingestDirectoryName)); err != nil {
			return err
		}
	}
	flushedPosition, err := g.readFlushedPosition()
	if err != nil {
		return err
	}
	if g.rowCache, err = newRowCache(g.options.RowCacheBytes); err != nil {
		return err
	}
	active := newMemtable(flushedPosition)
	g.log, err = openChangeLog(g.options, fileSystem.PathJoin(g.directory, logDirectoryName), flushedPosition, func(segment change.Segment) error {
		if err := validateSegment(segment, segment.From); err != nil {
			return fmt.Errorf("%w: %w", ErrCorrupt, err)
		}
		active.addSegment(segment)
		return nil
	})
	if err != nil {
		return err
	}
	g.flushedPosition.Store(uint64(flushedPosition))
	g.tail = change.NewTail(g.log.position, int(g.options.TailBytes))
	g.deletes = newDeleteIndex(g.log.position)
	g.publishState(active)
	return g.startKeyScan()
}

// readFlushedPosition returns the index of the state in Pebble's tables.
func (g *generation) readFlushedPosition() (freshness.CommitIndex, error) {
	_, position, err := appendStoredValue(g.db, nil, positionKey)
	return position, err
}

func (g *generation) getActiveMemtable() *memtable { return g.state.Load().memtables[0] }

func (g *generation) getPosition() freshness.CommitIndex { return g.getActiveMemtable().getPosition() }

// acquire reports whether g is open. If so, it stays open until release.
func (g *generation) acquire() bool {
	for {
		count := g.userCount.Load()
		if count&closingBit != 0 {
			return false
		}
		if g.userCount.CompareAndSwap(count, count+1) {
			return true
		}
	}
}

func (g *generation) release() {
	if g.userCount.Add(-1) == closingBit {
		close(g.drained)
	}
}

// close waits for the calls in progress, invalidates the open snapshots and closes the files.
// needsFlush spares the next Open a replay.
func (g *generation) close(needsFlush bool) error {
	if g.userCount.Or(closingBit) == 0 {
		close(g.drained)
	}
	<-g.drained
	g.closeOnce.Do(func() {
		for _, open := range g.snapshots.listSnapshots() {
			_ = open.closeCursor(ErrClosed)
		}
		if needsFlush && g.failure.getCause() == nil && uint64(g.getPosition()) > g.flushedPosition.Load() {
			_ = g.flushMemtables(g.state.Load().memtables...) // It records the error as the Store's failure.
		}
		g.state.Load().release()
		g.rowCache.close()
		g.closeErr = errors.Join(g.log.close(), g.db.Close())
		// The next Open needs space before it can delete the output of a failed compaction, or compact.
		if IsDiskFull(g.failure.getCause()) {
			g.closeErr = errors.Join(g.closeErr, g.removeFlushedLog())
		}
	})
	return g.closeErr
}
