// Package memoryfile accesses files that are in memory: those of a volatile directory, and those of /proc.
package memoryfile

import "github.com/cockroachdb/pebble/v2/vfs"

// WriteAt is file.WriteAt, without telling the Go scheduler of a system call that does not block. That would wake its
// monitor thread, which then polls every 20 µs for 50 times (journal/idle-cost.md).
func WriteAt(file vfs.File, data []byte, offset int64) error {
	if descriptor := file.Fd(); descriptor != vfs.InvalidFd && tryWriteAt(descriptor, data, offset) {
		return nil
	}
	_, err := file.WriteAt(data, offset)
	return err
}
