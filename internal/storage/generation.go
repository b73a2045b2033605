package storage

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"github.com/betterfield/freshpath/internal/change"
	"github.com/betterfield/freshpath/internal/freshness"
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

	// position is stored after a segment's changes are readable.
	position atomic.Uint64
	// uncheckedBytes counts the changes since waitForCapacity last looked. It belongs to the writer.
	uncheckedBytes int64

	userCount atomic.Int64
	// drained is closed when the last user of a closing generation has left.
	drained   chan struct{}
	closeOnce sync.Once
	closeErr  error
	// snapshotIterators holds the *pebble.Iterator of each open snapshot. Whoever removes one closes it.
	snapshotIterators sync.Map
}

// openGeneration opens the generation with that number. ingestedPaths are the tables of a new one.
func (s *Store) openGeneration(number uint64, isNew bool, ingestedPaths []string) (*generation, error) {
	fileSystem := s.options.FileSystem
	g := &generation{directory: s.getGenerationDirectory(number), options: &s.options, failure: &s.failure, drained: make(chan struct{})}
	var err error
	if g.db, err = s.openEngine(fileSystem.PathJoin(g.directory, rowsDirectoryName), isNew); err != nil {
		return nil, err
	}
	if err := g.load(ingestedPaths); err != nil {
		return nil, errors.Join(markCorruption(err), g.db.Close())
	}
	return g, nil
}

func (g *generation) load(ingestedPaths []string) error {
	if err := g.ingestTables(ingestedPaths); err != nil {
		return err
	}
	flushedPosition, err := g.readFlushedPosition()
	if err != nil {
		return err
	}
	if g.rowCache, err = newRowCache(g.options.RowCacheBytes); err != nil {
		return err
	}
	g.log, err = openChangeLog(g.options, g.options.FileSystem.PathJoin(g.directory, logDirectoryName), flushedPosition, g.replaySegment)
	if err != nil {
		return err
	}
	g.position.Store(uint64(g.log.position))
	g.tail = change.NewTail(g.log.position, int(g.options.TailBytes))
	return nil
}

func (g *generation) getPosition() freshness.CommitIndex {
	return freshness.CommitIndex(g.position.Load())
}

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
func (g *generation) close() error {
	if g.userCount.Or(closingBit) == 0 {
		close(g.drained)
	}
	<-g.drained
	g.closeOnce.Do(func() {
		g.snapshotIterators.Range(func(iterator, _ any) bool {
			_ = g.closeSnapshotIterator(iterator.(*pebble.Iterator))
			return true
		})
		g.rowCache.close()
		g.closeErr = errors.Join(g.log.close(), g.db.Close())
	})
	return g.closeErr
}

func (g *generation) closeSnapshotIterator(iterator *pebble.Iterator) error {
	if _, isOpen := g.snapshotIterators.LoadAndDelete(iterator); !isOpen {
		return nil
	}
	return iterator.Close()
}
