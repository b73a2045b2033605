package scratch

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// punchHole frees the disk space of a part of file, and reports whether the file system could.
func punchHole(file vfs.File, offset, length uint64) bool {
	descriptor := file.Fd()
	return descriptor != vfs.InvalidFd &&
		unix.Fallocate(int(descriptor), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(length)) == nil
}
