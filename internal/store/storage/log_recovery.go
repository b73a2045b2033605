package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

// openChangeLog passes to replay every intact segment that follows flushedPosition without a gap,
// and returns a log that ends with the last of them.
func openChangeLog(options *Options, directory string, flushedPosition freshness.CommitIndex, replay func(change.Segment) error) (*changeLog, error) {
	l := &changeLog{
		fileSystem: options.FileSystem, directory: directory, retentionBytes: options.LogRetentionBytes,
		position: flushedPosition, writtenPosition: freshness.MaxCommitIndex,
	}
	if err := l.listFiles(); err != nil {
		return nil, err
	}
	syncedPosition, err := l.readSyncedPosition()
	if err != nil {
		return nil, err
	}
	if err := l.rewriteFilesAfter(max(syncedPosition, flushedPosition)); err != nil {
		return nil, err
	}
	endCause, err := l.replaySegments(replay)
	if err != nil {
		return nil, err
	}
	if l.position < syncedPosition {
		return nil, fmt.Errorf("%w: the change log ends at index=%d but was synced through index=%d: %s", ErrCorrupt, l.position, syncedPosition, endCause)
	}
	l.writtenPosition = l.position
	// Files beyond a gap must be gone for good before other records take their indexes.
	if i := slices.IndexFunc(l.files, func(file *logFile) bool { return file.from >= l.position }); i >= 0 {
		if err := errors.Join(l.removeFiles(l.files[i:]), syncDirectory(l.fileSystem, directory)); err != nil {
			return nil, err
		}
		l.files = l.files[:i]
	}
	return l, nil
}

// rewriteFilesAfter makes the records after durablePosition durable. Their sync may have failed, in which
// case no later one writes them.
func (l *changeLog) rewriteFilesAfter(durablePosition freshness.CommitIndex) error {
	for i, file := range l.files {
		if i+1 < len(l.files) && l.files[i+1].from <= durablePosition {
			continue
		}
		err := l.readFile(max(file.from, durablePosition), func(change.Segment) bool { return false })
		if err == nil {
			err = atomicfile.Rewrite(l.fileSystem, file.path)
		}
		if err != nil && !errors.Is(err, errInvalidRecord) {
			return err
		}
	}
	return nil
}

// replaySegments advances position to the first missing or invalid record, and describes that record.
func (l *changeLog) replaySegments(replay func(change.Segment) error) (endCause string, err error) {
	for {
		readErr := l.readFile(l.position, func(segment change.Segment) bool {
			err, l.position = replay(segment), segment.Through
			return err == nil
		})
		switch {
		case err != nil:
			return "", err
		case errors.Is(readErr, errInvalidRecord) || errors.Is(readErr, change.ErrTruncated):
			return readErr.Error(), nil
		case readErr != nil:
			return "", readErr
		}
	}
}

func (l *changeLog) listFiles() error {
	if err := createDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	names, err := l.fileSystem.List(l.directory)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		file := &logFile{path: l.fileSystem.PathJoin(l.directory, name)}
		if _, err := fmt.Sscanf(name, logFileNameFormat, &file.from); err != nil || name != fmt.Sprintf(logFileNameFormat, file.from) {
			continue
		}
		var info vfs.FileInfo
		if info, err = l.fileSystem.Stat(file.path); err != nil {
			return err
		}
		file.byteCount = info.Size()
		l.files = append(l.files, file)
	}
	return nil
}

// readSyncedPosition returns a lower bound of the position of the last sync.
func (l *changeLog) readSyncedPosition() (freshness.CommitIndex, error) {
	file, err := l.fileSystem.Open(l.fileSystem.PathJoin(l.directory, syncedFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	defer func() { _ = file.Close() }()
	segment, err := readRecord(file)
	if errors.Is(err, errInvalidRecord) {
		return 0, nil
	}
	return segment.Through, err
}
