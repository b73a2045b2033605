package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

const (
	// formatVersion covers the directory layout and the encoding of rows.
	formatVersion = 1
	// The marker is an empty file whose name holds formatVersion and the current generation.
	markerName       = "current"
	markerFormat     = "v%d-%d"
	generationPrefix = "generation-"
	lockFileName     = "LOCK"
	removedSuffix    = ".removed"
)

// Remove deletes the closed Store in directory. After a crash the Store is whole or absent.
func Remove(fileSystem vfs.FS, directory string) error {
	removed := directory + removedSuffix
	if err := fileSystem.RemoveAll(removed); err != nil {
		return err
	}
	if err := fileSystem.Rename(directory, removed); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	if err := syncDirectory(fileSystem, fileSystem.PathDir(directory)); err != nil {
		return err
	}
	return fileSystem.RemoveAll(removed)
}

// openMarker returns the marker of directory with its generation, which is zero until the first one
// is complete. A marker precedes every generation, so its absence beside one is damage.
func openMarker(fileSystem vfs.FS, directory string) (marker *atomicfs.Marker, generationNumber uint64, err error) {
	names, err := fileSystem.List(directory)
	if err != nil {
		return nil, 0, err
	}
	marker, value, err := atomicfs.LocateMarkerInListing(fileSystem, directory, markerName, names)
	if err != nil {
		return nil, 0, err
	}
	if value == "" && !slices.ContainsFunc(names, isGenerationName) {
		err = marker.Move(formatMarker(0))
	} else {
		generationNumber, err = parseMarker(value)
	}
	if err != nil {
		return nil, 0, errors.Join(err, marker.Close())
	}
	return marker, generationNumber, nil
}

func formatMarker(generationNumber uint64) string {
	return fmt.Sprintf(markerFormat, formatVersion, generationNumber)
}

func parseMarker(value string) (generationNumber uint64, err error) {
	var version int
	fieldCount, err := fmt.Sscanf(value, markerFormat, &version, &generationNumber)
	if fieldCount > 0 && version != formatVersion {
		return 0, fmt.Errorf("%w: version=%d, expected %d", ErrUnsupportedVersion, version, formatVersion)
	}
	if err != nil || value != formatMarker(generationNumber) {
		return 0, fmt.Errorf("%w: marker=%q names no generation", ErrCorrupt, value)
	}
	return generationNumber, nil
}

func formatGenerationName(number uint64) string { return fmt.Sprint(generationPrefix, number) }

func isGenerationName(name string) bool { return strings.HasPrefix(name, generationPrefix) }

// removeOtherGenerations deletes what interrupted resets have left in directory.
func removeOtherGenerations(fileSystem vfs.FS, directory string, currentNumber uint64) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		if isGenerationName(name) && name != formatGenerationName(currentNumber) {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(directory, name)))
		}
	}
	return errors.Join(err, syncDirectory(fileSystem, directory))
}

// createDirectory creates directory and its missing ancestors durably.
func createDirectory(fileSystem vfs.FS, directory string) error {
	parent := fileSystem.PathDir(directory)
	if parent == directory {
		return nil
	}
	if _, err := fileSystem.Stat(parent); errors.Is(err, fs.ErrNotExist) {
		if err := createDirectory(fileSystem, parent); err != nil {
			return err
		}
	}
	if err := fileSystem.MkdirAll(directory, 0o750); err != nil {
		return err
	}
	return syncDirectory(fileSystem, parent)
}

func syncDirectory(fileSystem vfs.FS, directory string) error {
	file, err := fileSystem.OpenDir(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
