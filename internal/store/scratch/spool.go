package scratch

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/zeebo/xxh3"
)

// ErrQuotaExceeded reports temporary data beyond ComputeQuota.
var ErrQuotaExceeded = errors.New("the snapshot needs more disk space than is available")

// holeBytes is the unit in which a Spool frees the records that were read. Their reader needs the space to apply them.
const holeBytes = 1 << 20

// Spool is a queue of records in a temporary file. It holds the log that arrives while a snapshot loads.
// One goroutine may append while another reads.
type Spool struct {
	fileSystem vfs.FS
	path       string
	file       vfs.File
	byteCount  uint64
	// freedBytes is the length of the hole at the start of the file.
	freedBytes atomic.Uint64

	mutex  sync.Mutex
	unread []recordLocation
}

type recordLocation struct{ offset, length, checksum uint64 }

// CreateSpool replaces the file at path. A crash leaves that file, so its owner removes it at each start.
func CreateSpool(fileSystem vfs.FS, path string) (*Spool, error) {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	return &Spool{fileSystem: fileSystem, path: path, file: file}, nil
}

// CreateUnlinkedSpool returns a file in directory that a crash does not leave behind.
func CreateUnlinkedSpool(fileSystem vfs.FS, directory string) (*Spool, error) {
	path := fileSystem.PathJoin(directory, ".spool-"+rand.Text())
	file, err := CreateSpool(fileSystem, path)
	if err == nil {
		if err = fileSystem.Remove(path); err != nil {
			_ = file.Close()
		}
	}
	return file, err
}

// AppendRecord copies record. After an error it must not be called again, but earlier records can be read.
func (s *Spool) AppendRecord(record []byte) error {
	location := recordLocation{offset: s.byteCount, length: uint64(len(record)), checksum: xxh3.Hash(record)}
	usedBytes := s.byteCount - s.freedBytes.Load()
	quota := ComputeQuota(s.fileSystem, s.fileSystem.PathDir(s.path), usedBytes)
	if s.byteCount += location.length; usedBytes+location.length > quota {
		return fmt.Errorf("%w: file=%s has reached its quota of %d bytes", ErrQuotaExceeded, s.path, quota)
	}
	if _, err := s.file.Write(record); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.unread = append(s.unread, location)
	return nil
}

// ReadRecord returns the oldest unread record in new memory, or nil if there is none.
func (s *Spool) ReadRecord() ([]byte, error) {
	s.mutex.Lock()
	if len(s.unread) == 0 {
		s.mutex.Unlock()
		return nil, nil
	}
	location := s.unread[0]
	s.unread = s.unread[1:]
	s.mutex.Unlock()

	record := make([]byte, location.length)
	if byteCount, err := s.file.ReadAt(record, int64(location.offset)); byteCount < len(record) {
		return nil, fmt.Errorf("read file=%s offset=%d: %w", s.path, location.offset, err)
	}
	if xxh3.Hash(record) != location.checksum {
		return nil, fmt.Errorf("checksum mismatch in file=%s offset=%d", s.path, location.offset)
	}
	if start, end := s.freedBytes.Load(), (location.offset+location.length)/holeBytes*holeBytes; end > start && punchHole(s.file, start, end-start) {
		s.freedBytes.Store(end)
	}
	return record, nil
}

// Close removes the file.
func (s *Spool) Close() error { return errors.Join(s.file.Close(), s.fileSystem.Remove(s.path)) }
