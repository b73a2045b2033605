package view

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/role/view/tiered"
	"github.com/betterfield/freshpath/internal/store/storage"
)

// The directory of a disk has the version of the format of its tables and header, and a sequence number.
const (
	diskNamePrefix = "tables-"
	diskNameFormat = diskNamePrefix + "v1-%08d"
)

// diskSet owns the disks of one view: that of its rows, and that of a backfill. It is safe for concurrent use.
type diskSet struct {
	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger

	mutex      sync.Mutex
	paths      map[*tiered.Disk]string
	lastNumber int
}

func newDiskSet(fileSystem vfs.FS, directory string, logger *slog.Logger) *diskSet {
	return &diskSet{fileSystem: fileSystem, directory: directory, logger: logger, paths: map[*tiered.Disk]string{}}
}

// openDisk requires the mutex.
func (s *diskSet) openDisk(path string, memoryBytes int) (*tiered.Disk, error) {
	disk, err := tiered.OpenDisk(s.fileSystem, path, memoryBytes, s.logger)
	if err != nil {
		s.removeDirectory(path)
		return nil, err
	}
	s.paths[disk] = path
	return disk, nil
}

func (s *diskSet) createDisk(memoryBytes int) (*tiered.Disk, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.lastNumber++
	path := s.fileSystem.PathJoin(s.directory, fmt.Sprintf(diskNameFormat, s.lastNumber))
	if err := storage.Remove(s.fileSystem, path); err != nil {
		return nil, err
	}
	return s.openDisk(path, memoryBytes)
}

// recoverDisk removes every stored disk, except the newest one with a header if isNeeded. It returns that or nil.
func (s *diskSet) recoverDisk(isNeeded bool, memoryBytes int) (recovered *tiered.Disk, _ error) {
	names, err := s.fileSystem.List(s.directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		path, number := s.fileSystem.PathJoin(s.directory, name), 0
		_, _ = fmt.Sscanf(name, diskNameFormat, &number) // The comparison below covers an error.
		if !isNeeded || recovered != nil || name != fmt.Sprintf(diskNameFormat, number) {
			if strings.HasPrefix(name, diskNamePrefix) {
				s.removeDirectory(path)
			}
			continue
		}
		s.mutex.Lock()
		disk, openErr := s.openDisk(path, memoryBytes)
		s.lastNumber = max(s.lastNumber, number)
		s.mutex.Unlock()
		if err = errors.Join(err, openErr); disk != nil && disk.ReadHeader() != nil {
			recovered = disk
		} else {
			s.removeDisk(disk)
		}
	}
	if recovered != nil {
		return recovered, nil
	}
	return nil, err
}

// removeDisk does nothing for a nil disk.
func (s *diskSet) removeDisk(disk *tiered.Disk) {
	if disk == nil {
		return
	}
	s.mutex.Lock()
	path, isOpen := s.paths[disk]
	delete(s.paths, disk)
	s.mutex.Unlock()
	if isOpen {
		_ = disk.Close() // Its content is not needed.
		s.removeDirectory(path)
	}
}

func (s *diskSet) removeDirectory(path string) {
	if err := storage.Remove(s.fileSystem, path); err != nil {
		s.logger.Warn("cannot remove obsolete tables of the view", "error", err)
	}
}

// closeAll removes the disks that the next start could not use.
func (s *diskSet) closeAll() {
	s.mutex.Lock()
	disks := slices.Collect(maps.Keys(s.paths))
	s.mutex.Unlock()
	for _, disk := range disks {
		if disk.ReadHeader() == nil || disk.GetError() != nil {
			s.removeDisk(disk)
		} else if err := disk.Close(); err != nil {
			s.logger.Warn("cannot write the view state", "error", err)
		}
	}
}
