package stream

import (
	"crypto/rand"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// spoolRecordBytes is the size from which a spool moves its newest changes from memory to its file.
const spoolRecordBytes = 1 << 20

// spool is a FIFO queue of the segments that arrive while a snapshot loads. Upstream's log then need not
// outlast the snapshot. The file is unlinked, so a crash leaves nothing behind.
type spool struct {
	fileSystem vfs.FS
	directory  string
	file       vfs.File
	fileBytes  int64
	records    []spoolRecord
	// newest follows the records.
	newest change.Segment
}

type spoolRecord struct {
	from, through freshness.CommitIndex
	offset        int64
	length        int
	checksum      uint64
}

// push adds segment, which must start where the previous one ended.
func (s *spool) push(segment change.Segment) error {
	s.newest.Through, s.newest.Changes = segment.Through, append(s.newest.Changes, segment.Changes...)
	changes := s.newest.Changes
	if len(changes) < spoolRecordBytes {
		return nil
	}
	record := spoolRecord{from: s.newest.From, through: segment.Through, offset: s.fileBytes, length: len(changes), checksum: xxh3.Hash(changes)}
	if err := s.appendToFile(changes); err != nil {
		return fmt.Errorf("spool changes in directory=%s: %w", s.directory, err)
	}
	s.records, s.newest = append(s.records, record), change.Segment{From: segment.Through, Through: segment.Through, Changes: changes[:0]}
	return nil
}

func (s *spool) appendToFile(content []byte) (err error) {
	if s.file == nil {
		name := s.fileSystem.PathJoin(s.directory, ".spool-"+rand.Text())
		if s.file, err = s.fileSystem.Create(name, vfs.WriteCategoryUnspecified); err == nil {
			err = s.fileSystem.Remove(name)
		}
		if err != nil {
			return err
		}
	}
	s.fileBytes += int64(len(content))
	if usage, err := s.fileSystem.GetDiskUsage(s.directory); err == nil && uint64(s.fileBytes) > usage.AvailBytes {
		return fmt.Errorf("size=%d exceeds the %d bytes that remain free", s.fileBytes, usage.AvailBytes)
	}
	_, err = s.file.Write(content)
	return err
}

// pop removes the oldest segment. After the last one, the spool may only be closed.
func (s *spool) pop() (segment change.Segment, isLast bool, err error) {
	if len(s.records) == 0 {
		return s.newest, true, nil
	}
	record := s.records[0]
	s.records, segment = s.records[1:], change.Segment{From: record.from, Through: record.through, Changes: make(change.Batch, record.length)}
	if _, err := s.file.ReadAt(segment.Changes, record.offset); xxh3.Hash(segment.Changes) != record.checksum {
		return segment, false, errors.Join(fmt.Errorf("spooled changes at offset=%d have a wrong checksum", record.offset), err)
	}
	return segment, false, nil
}

func (s *spool) close() {
	if s.file != nil {
		_ = s.file.Close()
	}
}
