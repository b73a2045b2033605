package stream

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
)

// spoolRecordBytes is the size from which a spool moves its newest changes from memory to its file.
const spoolRecordBytes = 1 << 20

// maxSpoolMemoryBytes bounds the records that stay in memory because the file cannot be written. Tests lower it.
var maxSpoolMemoryBytes = 256 << 20

// spool is a FIFO queue of the segments that arrive while a snapshot loads. Upstream's log then need not
// exceed the snapshot.
type spool struct {
	createFile func() (SpoolFile, error)
	file       SpoolFile
	// stored has the index range of each record, and the changes of those that are not in file. newest follows them.
	stored []change.Segment
	newest change.Segment
	// writeError is the first failure to write file. From then on records stay in memory, where they take memoryBytes.
	writeError  error
	memoryBytes int
}

// push adds segment, which must start where the previous one ended.
func (s *spool) push(segment change.Segment) error {
	if s.newest.Through, s.newest.Changes = segment.Through, append(s.newest.Changes, segment.Changes...); len(s.newest.Changes) < spoolRecordBytes {
		return nil
	}
	record := change.Segment{From: s.newest.From, Through: segment.Through}
	if s.writeError == nil {
		s.writeError = s.writeRecord(s.newest.Changes)
	}
	if s.writeError != nil {
		record.Changes = slices.Clone(s.newest.Changes)
	}
	s.stored = append(s.stored, record)
	if s.newest.From, s.newest.Changes = segment.Through, s.newest.Changes[:0]; cap(s.newest.Changes) > 4*spoolRecordBytes {
		s.newest.Changes = nil
	}
	if s.memoryBytes += len(record.Changes); s.memoryBytes > maxSpoolMemoryBytes {
		return s.writeError
	}
	return nil
}

func (s *spool) writeRecord(changes change.Batch) (err error) {
	if s.file == nil {
		s.file, err = s.createFile()
	}
	if err != nil {
		return err
	}
	return s.file.AppendRecord(changes)
}

// pop removes the oldest segment. After the last one or an error, the spool may only be closed.
func (s *spool) pop() (segment change.Segment, isLast bool, err error) {
	if len(s.stored) == 0 {
		return s.newest, true, nil
	}
	segment, s.stored[0], s.stored = s.stored[0], change.Segment{}, s.stored[1:]
	if s.memoryBytes -= len(segment.Changes); segment.Changes == nil {
		segment.Changes, err = s.file.ReadRecord()
	}
	return segment, false, err
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close()
	}
}
