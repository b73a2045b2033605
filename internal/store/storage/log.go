package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// logFileNameFormat holds the record format's version and the From of the file's first record.
	logFileNameFormat = "v1-%020d.log"
	// syncedFileName holds one record without changes, whose Through is the position of the last sync.
	syncedFileName  = "SYNCED"
	maxLogFileBytes = 32 << 20
	// minLogFileCount keeps the retention accurate when it is small.
	minLogFileCount = 8
	// Segments without changes share one record up to maxUnwrittenCount, and for maxUnwrittenDuration after the last
	// record. These bound how far the position of an idle store falls back in a crash.
	maxUnwrittenCount    = 256
	maxUnwrittenDuration = 50 * time.Millisecond
	// maxWriteBytes bounds the changes in one write, and so the buffer.
	maxWriteBytes = 1 << 20
)

// logFile holds the records from its own from to the next file's. Any bytes after those are the
// remains of a crash, and are never read.
type logFile struct {
	path      string
	from      freshness.CommitIndex
	byteCount int64
	isSynced  bool
	// seekPoints are ascending. They are kept in memory only, and grow as records are written or read.
	seekPoints []seekPoint
}

// changeLog is a sequence of files of consecutive segments. It is safe for concurrent use.
type changeLog struct {
	fileSystem     vfs.FS
	directory      string
	retentionBytes int64

	// syncMutex serializes sync, and is locked before mutex.
	syncMutex      sync.Mutex
	syncedPosition freshness.CommitIndex

	mutex sync.Mutex
	files []*logFile
	// output is the last file, or nil if the next record starts a new one.
	output vfs.File
	// completedOutputs stay open until their sync, because Linux can forget the write-back error of a closed file.
	completedOutputs []vfs.File
	buffer           []byte
	// The records end at writtenPosition. No change lies between it and position.
	writtenPosition, position freshness.CommitIndex
	unwrittenCount            int
	writtenAt                 time.Time
	// writeErr is that of a failed record, which no other may follow or replace.
	writeErr error
}

// append adds segment, without syncing it, and reports whether it completed a file.
func (l *changeLog) append(segment change.Segment) (isFileComplete bool, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.position = segment.Through
	if l.unwrittenCount++; len(segment.Changes) == 0 && l.unwrittenCount < maxUnwrittenCount &&
		time.Since(l.writtenAt) < maxUnwrittenDuration {
		return false, nil
	}
	if err := l.writeRecord(segment.Changes); err != nil {
		return false, err
	}
	if l.files[len(l.files)-1].byteCount < min(maxLogFileBytes, l.retentionBytes/minLogFileCount) {
		return false, nil
	}
	l.completedOutputs, l.output = append(l.completedOutputs, l.output), nil
	return true, nil
}

// writeRecord writes the record from writtenPosition through position.
func (l *changeLog) writeRecord(changes change.Batch) (err error) {
	if l.writeErr != nil {
		return l.writeErr
	}
	defer func() { l.writeErr = err }()
	if l.output == nil {
		path := l.fileSystem.PathJoin(l.directory, fmt.Sprintf(logFileNameFormat, l.writtenPosition))
		output, err := l.fileSystem.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.output, l.files = output, append(l.files, &logFile{path: path, from: l.writtenPosition})
	}
	l.buffer = appendRecordHeader(l.buffer[:0], change.Segment{From: l.writtenPosition, Through: l.position, Changes: changes})
	// vfs.File.Write may modify its argument, so the changes are copied.
	for remaining := changes; len(l.buffer)+len(remaining) > 0; l.buffer = l.buffer[:0] {
		count := min(len(remaining), maxWriteBytes)
		l.buffer, remaining = append(l.buffer, remaining[:count]...), remaining[count:]
		if _, err := l.output.Write(l.buffer); err != nil {
			return err
		}
	}
	file := l.files[len(l.files)-1]
	file.byteCount += int64(recordHeaderBytes + len(changes))
	file.isSynced = false
	file.addSeekPoint(seekPoint{position: l.position, offset: file.byteCount})
	l.writtenPosition, l.unwrittenCount, l.writtenAt = l.position, 0, time.Now()
	return nil
}

func closeFiles(files []vfs.File) (err error) {
	for _, file := range files {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}

func (l *changeLog) close() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	outputs := append(l.completedOutputs, l.output)
	l.completedOutputs, l.output = nil, nil
	return closeFiles(outputs)
}

// sync makes everything appended so far durable. It does not delay append.
func (l *changeLog) sync() (err error) {
	l.syncMutex.Lock()
	defer l.syncMutex.Unlock()
	paths, outputs, position, err := l.takeUnsyncedFiles()
	defer func() { err = errors.Join(err, closeFiles(outputs)) }()
	if err != nil || position == l.syncedPosition {
		return err
	}
	for _, path := range paths {
		file, err := l.fileSystem.Open(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue // trim has removed it, so its changes are in durable tables.
		} else if err != nil {
			return err
		}
		if err := errors.Join(file.SyncData(), file.Close()); err != nil {
			return err
		}
	}
	if err := syncDirectory(l.fileSystem, l.directory); err != nil {
		return err
	}
	l.syncedPosition = position
	return l.writeSyncedPosition(position)
}

func (l *changeLog) takeUnsyncedFiles() (paths []string, completedOutputs []vfs.File, position freshness.CommitIndex, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.position > l.writtenPosition {
		if err := l.writeRecord(nil); err != nil {
			return nil, nil, 0, err
		}
	}
	for _, file := range l.files {
		if !file.isSynced {
			paths, file.isSynced = append(paths, file.path), true
		}
	}
	completedOutputs, l.completedOutputs = l.completedOutputs, nil
	return paths, completedOutputs, l.position, nil
}

// writeSyncedPosition records the evidence by which recovery tells corruption from a torn write.
// Every value that it ever wrote stays a true lower bound, so it needs no sync of its own.
func (l *changeLog) writeSyncedPosition(position freshness.CommitIndex) error {
	file, err := l.fileSystem.OpenReadWrite(l.fileSystem.PathJoin(l.directory, syncedFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(appendRecord(nil, change.Segment{Through: position}), 0)
	return errors.Join(err, file.Close())
}

// trim drops the oldest files beyond retentionBytes, except those with changes after flushedPosition,
// which recovery needs. It reports whether such a file remains. The caller passes removed to removeFiles.
func (l *changeLog) trim(flushedPosition freshness.CommitIndex, retentionBytes int64) (removed []*logFile, needsFlush bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var totalBytes int64
	for _, file := range l.files {
		totalBytes += file.byteCount
	}
	removedCount := 0
	for ; removedCount+1 < len(l.files) && totalBytes-l.files[removedCount].byteCount >= retentionBytes; removedCount++ {
		if needsFlush = l.files[removedCount+1].from > flushedPosition; needsFlush {
			break
		}
		totalBytes -= l.files[removedCount].byteCount
	}
	removed = l.files[:removedCount]
	l.files = slices.Clone(l.files[removedCount:])
	return removed, needsFlush
}

func (l *changeLog) removeFiles(files []*logFile) (err error) {
	for _, file := range files {
		err = errors.Join(err, l.fileSystem.Remove(file.path))
	}
	return err
}
