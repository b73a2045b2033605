package storage

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"sort"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// seekIntervalBytes is the least distance between two seek points, and the size of a read buffer.
const seekIntervalBytes = 32 << 10

// seekPoint says that the record whose From is position starts at offset.
type seekPoint struct {
	position freshness.CommitIndex
	offset   int64
}

func (f *logFile) addSeekPoint(point seekPoint) {
	var lastOffset int64
	if len(f.seekPoints) > 0 {
		lastOffset = f.seekPoints[len(f.seekPoints)-1].offset
	}
	if point.offset >= lastOffset+seekIntervalBytes {
		f.seekPoints = append(f.seekPoints, point)
	}
}

// findSeekPoint returns the last known point at or before position.
func (f *logFile) findSeekPoint(position freshness.CommitIndex) seekPoint {
	if count := sort.Search(len(f.seekPoints), func(i int) bool { return f.seekPoints[i].position > position }); count > 0 {
		return f.seekPoints[count-1]
	}
	return seekPoint{position: f.from}
}

// locate returns the file that covers after+1, where to start in it, and the position at its end.
// The file is nil if the log does not cover that index.
func (l *changeLog) locate(after freshness.CommitIndex) (file *logFile, start seekPoint, end freshness.CommitIndex) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	count := sort.Search(len(l.files), func(i int) bool { return l.files[i].from > after })
	if count == 0 || after >= l.writtenPosition {
		return nil, seekPoint{}, 0
	}
	file, end = l.files[count-1], l.writtenPosition
	if count < len(l.files) {
		end = l.files[count].from
	}
	return file, file.findSeekPoint(after), end
}

// readFile passes to visit the segments of one file, from the one that covers after+1, until visit
// returns false. It passes at least one, or returns an error.
func (l *changeLog) readFile(after freshness.CommitIndex, visit func(change.Segment) bool) error {
	file, cursor, end := l.locate(after)
	if file == nil {
		return fmt.Errorf("%w: index=%d", change.ErrTruncated, after)
	}
	input, err := l.fileSystem.Open(file.path)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w: index=%d", change.ErrTruncated, after)
	} else if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	reader := bufio.NewReaderSize(io.NewSectionReader(input, cursor.offset, math.MaxInt64-cursor.offset), seekIntervalBytes)
	for cursor.position < end {
		segment, err := readRecord(reader)
		if err == nil && (segment.From != cursor.position || segment.Through <= segment.From || segment.Through > end) {
			err = fmt.Errorf("%w: from=%d through=%d, expected from=%d", errInvalidRecord, segment.From, segment.Through, cursor.position)
		}
		if err != nil {
			return fmt.Errorf("file=%s offset=%d: %w", file.path, cursor.offset, err)
		}
		cursor = seekPoint{position: segment.Through, offset: cursor.offset + recordHeaderBytes + int64(len(segment.Changes))}
		l.mutex.Lock()
		file.addSeekPoint(cursor)
		l.mutex.Unlock()
		if segment.Through > after && !visit(segment) {
			break
		}
	}
	return nil
}
