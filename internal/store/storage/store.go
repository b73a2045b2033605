package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Store is a stream.Sink and a serving.Dataset. One goroutine at a time may call ApplySegment or
// commit a reset; every other method is safe for concurrent use.
type Store struct {
	options    Options
	tracker    *freshness.Tracker
	failure    failure
	blockCache *pebble.Cache
	lock       io.Closer
	marker     *atomicfs.Marker

	current              atomic.Pointer[generation]
	lastGenerationNumber atomic.Uint64
	// switchMutex orders switchGeneration and the start of Close.
	switchMutex sync.Mutex
	isClosed    bool
	closing     chan struct{}
	background  sync.WaitGroup
}

// Open opens the Store in options.Directory, or creates an empty one at position zero. It fails with
// ErrCorrupt or ErrUnsupportedVersion if the files are unusable.
func Open(options Options) (*Store, error) {
	options = options.fillDefaults()
	options.Logger = options.Logger.With("store", options.Directory)
	s, err := tryOpen(options)
	if errors.Is(err, errSpaceReclaimed) {
		return tryOpen(options)
	}
	return s, err
}

func newStore(options Options) *Store {
	return &Store{
		options:    options,
		failure:    failure{logger: options.Logger, done: make(chan struct{})},
		blockCache: pebble.NewCache(options.BlockCacheBytes),
		closing:    make(chan struct{}),
	}
}

func tryOpen(options Options) (*Store, error) {
	s := newStore(options)
	if err := s.openDirectory(); err != nil {
		return nil, fmt.Errorf("open store in directory=%s: %w", options.Directory, errors.Join(err, s.releaseDirectory()))
	}
	s.tracker = freshness.NewTracker(s.GetPosition())
	s.background.Go(s.closeEngineOnFailure)
	return s, nil
}

func (s *Store) openDirectory() error {
	fileSystem, directory := s.options.FileSystem, s.options.Directory
	if err := errors.Join(createDirectory(fileSystem, directory), fileSystem.RemoveAll(directory+removedSuffix)); err != nil {
		return err
	}
	number, err := s.acquireDirectory()
	if err != nil {
		return err
	}
	s.lastGenerationNumber.Store(max(number, 1))
	if number == 0 {
		return s.switchGeneration(1, nil)
	}
	g, err := s.openGeneration(number, false, nil)
	if s.current.Store(g); IsDiskFull(err) {
		return errors.Join(err, s.reclaimClosedGeneration(number))
	}
	return err
}

// acquireDirectory locks the directory and returns its current generation, after it has removed the others.
func (s *Store) acquireDirectory() (number uint64, err error) {
	fileSystem, directory := s.options.FileSystem, s.options.Directory
	if s.lock, err = fileSystem.Lock(fileSystem.PathJoin(directory, lockFileName)); err != nil {
		s.lock = nil
		return 0, fmt.Errorf("lock the directory, which another process may be using: %w", err)
	}
	if s.marker, number, err = openMarker(guardedFileSystem{FS: fileSystem, failure: &s.failure}, directory); err != nil {
		return 0, err
	}
	// A process can end between moving the marker and syncing it.
	if err := s.failure.record(syncDirectory(fileSystem, directory)); err != nil {
		return 0, err
	}
	if err := errors.Join(s.marker.RemoveObsolete(), removeOtherGenerations(fileSystem, directory, number)); err != nil {
		return 0, err
	}
	return number, nil
}

func (s *Store) getGenerationDirectory(number uint64) string {
	return s.options.FileSystem.PathJoin(s.options.Directory, formatGenerationName(number))
}

// switchGeneration creates a generation from sorted tables, and makes it the current one durably.
func (s *Store) switchGeneration(number uint64, tablePaths []string) error {
	s.switchMutex.Lock()
	defer s.switchMutex.Unlock()
	if s.isClosed {
		return ErrClosed
	}
	if err := s.failure.record(createDirectory(s.options.FileSystem, s.getGenerationDirectory(number))); err != nil {
		return err
	}
	g, err := s.openGeneration(number, true, tablePaths)
	if err != nil {
		return s.failure.record(err)
	}
	if err := s.failure.record(s.marker.Move(formatMarker(number))); err != nil {
		return errors.Join(err, g.close(false))
	}
	if previous := s.current.Swap(g); previous != nil {
		s.background.Go(func() {
			_ = previous.close(false)
			s.removeGeneration(previous.directory)
		})
	}
	return nil
}

func (s *Store) removeGeneration(directory string) {
	if err := s.options.FileSystem.RemoveAll(directory); err != nil {
		s.options.Logger.Warn("obsolete files remain until the next start", "error", err)
	}
}

// closeEngineOnFailure stops Pebble, which retries a failed flush or compaction without any delay.
func (s *Store) closeEngineOnFailure() {
	select {
	case <-s.failure.done:
		s.switchMutex.Lock()
		g := s.current.Load()
		s.switchMutex.Unlock()
		_ = g.close(false)
	case <-s.closing:
	}
}

// acquireGeneration returns the current generation, which the caller must release.
func (s *Store) acquireGeneration() (*generation, error) {
	for {
		if err := s.failure.getCause(); err != nil {
			return nil, err
		}
		g := s.current.Load()
		if g.acquire() {
			return g, nil
		}
		if s.current.Load() == g {
			return nil, cmp.Or(s.failure.getCause(), ErrClosed)
		}
	}
}

// GetPosition returns the index through which every change is applied, or zero for an empty Store.
func (s *Store) GetPosition() freshness.CommitIndex { return s.current.Load().getPosition() }

// GetTracker implements stream.Feed. The Tracker starts at the stored position; the caller advances it.
func (s *Store) GetTracker() *freshness.Tracker { return s.tracker }

// Failed returns a channel that is closed after a disk error or corruption. From then on every call
// returns GetFailure, and the owner must Close the Store.
func (s *Store) Failed() <-chan struct{} { return s.failure.done }

// GetFailure returns why the Store failed, or nil.
func (s *Store) GetFailure() error { return s.failure.getCause() }

// Sync makes everything that was applied before the call durable.
func (s *Store) Sync() error {
	g, err := s.acquireGeneration()
	if err != nil {
		return err
	}
	defer g.release()
	return s.failure.record(g.log.sync())
}

// Close makes everything durable, unless the Store has failed, and waits for the calls in progress.
// It returns the failure, if any. Further calls do nothing.
func (s *Store) Close() error {
	s.switchMutex.Lock()
	wasClosed := s.isClosed
	s.isClosed = true
	s.switchMutex.Unlock()
	if wasClosed {
		return nil
	}
	if g, err := s.acquireGeneration(); err == nil {
		_ = s.failure.record(g.log.sync())
		g.release()
	}
	close(s.closing)
	closeErr := s.current.Load().close(true)
	s.background.Wait()
	return errors.Join(s.failure.getCause(), closeErr, s.releaseDirectory())
}

// Abort fails the Store with cause and closes it. Unlike Close it writes nothing, so its duration does not
// depend on the unflushed changes.
func (s *Store) Abort(cause error) {
	_ = s.failure.record(cause)
	_ = s.Close()
}

func (s *Store) releaseDirectory() (err error) {
	s.blockCache.Unref()
	if s.marker != nil {
		err = s.marker.Close()
	}
	if s.lock != nil {
		err = errors.Join(err, s.lock.Close())
	}
	return err
}
