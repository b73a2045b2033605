package storage

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

var (
	// ErrCorrupt reports files that are damaged or missing. The content must be fetched again.
	ErrCorrupt = errors.New("store is corrupt")
	// ErrUnsupportedVersion reports files in a format that this build cannot read.
	ErrUnsupportedVersion = errors.New("unsupported storage format version")
	// ErrClosed reports a call after Close, or on a snapshot of content that a reset has replaced.
	ErrClosed = errors.New("store is closed")
)

// failure holds the first disk error or corruption of a Store, which ends its use.
type failure struct {
	logger *slog.Logger
	once   sync.Once
	cause  atomic.Pointer[error]
	done   chan struct{}
}

func (f *failure) getCause() error {
	if cause := f.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// record keeps err if it is the first failure, and returns the first. A nil err records nothing.
func (f *failure) record(err error) error {
	if err != nil {
		f.once.Do(func() {
			cause := markCorruption(err)
			f.logger.Error("store failed", "error", cause)
			f.cause.Store(&cause)
			close(f.done)
		})
	}
	return f.getCause()
}

func markCorruption(err error) error {
	if pebble.IsCorruptionError(err) && !errors.Is(err, ErrCorrupt) {
		return fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	return err
}

// pebbleLogger sends Pebble's messages to slog.
type pebbleLogger struct{ failure *failure }

func (l pebbleLogger) Infof(format string, args ...any) {
	l.failure.logger.Debug("pebble", "message", fmt.Sprintf(format, args...))
}

func (l pebbleLogger) Errorf(format string, args ...any) {
	if l.failure.getCause() == nil {
		l.failure.logger.Warn("pebble", "message", fmt.Sprintf(format, args...))
	}
}

// Fatalf fails the Store instead of ending the process. Pebble calls it when a manifest write fails,
// as on a full disk, and goes on if it returns; guardedFileSystem keeps that from doing harm.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	err := fmt.Errorf("pebble: "+format, args...)
	for _, argument := range args {
		if cause, ok := argument.(error); ok {
			err = fmt.Errorf("pebble: %w", cause)
		}
	}
	_ = l.failure.record(err)
}

// guardedFileSystem refuses to create or remove files after a failure. Otherwise Pebble would delete
// the tables of a manifest record that it could not sync, although that record may be on the disk.
type guardedFileSystem struct {
	vfs.FS
	failure *failure
}

func (fs guardedFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.failure.getCause(); err != nil {
		return nil, err
	}
	file, err := fs.FS.Create(name, category)
	switch {
	case err != nil:
		return nil, err
	case strings.HasSuffix(name, ".sst"):
		return newTableFile(guardedFile{File: file, failure: fs.failure}), nil
	case strings.HasPrefix(fs.PathBase(name), "MANIFEST"):
		// Pebble syncs the directory only after it has also created the marker that names the manifest,
		// so a power loss could keep the marker alone.
		if err := syncDirectory(fs.FS, fs.PathDir(name)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	return guardedFile{File: file, failure: fs.failure}, nil
}

func (fs guardedFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.FS.Open(name, options...)
	if err == nil && slices.Contains(options, vfs.SequentialReadsOption) {
		file = &sequentialFile{File: file}
	} else if err == nil && slices.Contains(options, vfs.RandomReadsOption) {
		file = newRandomFile(file)
	}
	return file, err
}

func (fs guardedFileSystem) OpenDir(name string) (vfs.File, error) {
	file, err := fs.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return guardedDirectory{File: file, failure: fs.failure}, nil
}

// guardedDirectory fails the Store in place of returning the error of a sync, at which Pebble would panic.
type guardedDirectory struct {
	vfs.File
	failure *failure
}

func (d guardedDirectory) Sync() error {
	_ = d.failure.record(d.File.Sync())
	return nil
}

func (fs guardedFileSystem) Remove(name string) error {
	if err := fs.failure.getCause(); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

// guardedFile refuses to write and to sync after a failure, so that closing a failed Store waits for no disk.
type guardedFile struct {
	vfs.File
	failure *failure
}

func (f guardedFile) Write(data []byte) (int, error) {
	if err := f.failure.getCause(); err != nil {
		return 0, err
	}
	return f.File.Write(data)
}

func (f guardedFile) Sync() error { return f.runUnlessFailed(f.File.Sync) }

func (f guardedFile) SyncData() error { return f.runUnlessFailed(f.File.SyncData) }

func (f guardedFile) runUnlessFailed(operation func() error) error {
	if err := f.failure.getCause(); err != nil {
		return err
	}
	return operation()
}
