package replica

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/store/storage"
)

const (
	probeFileName = "space-probe"
	probeBytes    = 1 << 20
)

// probeDisk fails if the disk of directory has no space to open a store. Pebble would retry its first
// flush forever. Other errors are left for the store to report.
func probeDisk(fileSystem vfs.FS, directory string) error {
	name := fileSystem.PathJoin(directory, probeFileName)
	file, err := fileSystem.Create(name, vfs.WriteCategoryUnspecified)
	if err == nil {
		_, err = file.Write(make([]byte, probeBytes))
		err = errors.Join(err, file.Close(), fileSystem.Remove(name))
	}
	if storage.IsDiskFull(err) {
		return err
	}
	return nil
}
