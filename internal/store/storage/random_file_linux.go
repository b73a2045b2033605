package storage

import (
	"errors"
	"runtime"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// randomFile lets the point reads of a table overlap. A goroutine that blocks in a system call keeps its scheduler
// thread until the runtime notices, which allows only 12,000 disk reads a second for each (journal/storage-reads.md).
type randomFile struct {
	vfs.File
	descriptor int
}

// newRandomFile returns file itself unless its file system supports reads that do not wait.
func newRandomFile(file vfs.File) vfs.File {
	if file.Fd() == vfs.InvalidFd {
		return file
	}
	random := &randomFile{File: file, descriptor: int(file.Fd())}
	if _, err := random.readCached(make([]byte, 1), 0); err != nil && !errors.Is(err, unix.EAGAIN) {
		return file
	}
	return random
}

// readCached returns what the page cache has, and starts the disk read of the rest.
func (f *randomFile) readCached(output []byte, offset int64) (int, error) {
	return unix.Preadv2(f.descriptor, [][]byte{output}, offset, unix.RWF_NOWAIT)
}

// ReadAt waits for the disk only after the other goroutines have started their reads.
func (f *randomFile) ReadAt(output []byte, offset int64) (int, error) {
	if byteCount, _ := f.readCached(output, offset); byteCount == len(output) {
		return byteCount, nil
	}
	runtime.Gosched()
	return f.File.ReadAt(output, offset)
}
