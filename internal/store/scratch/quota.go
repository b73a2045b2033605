// Package scratch bounds the disk space that a snapshot transfer uses on either side.
package scratch

import (
	"math"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reserveDivisor gives the share of a disk that temporary data leaves to the logs and the tables.
const reserveDivisor = 8

// ComputeQuota returns how many bytes of temporary data the disk of directory may hold, of which usedBytes
// exist. They leave an eighth of the disk available, or half of the space if less than a quarter is.
func ComputeQuota(fileSystem vfs.FS, directory string, usedBytes uint64) uint64 {
	usage, err := fileSystem.GetDiskUsage(directory)
	if err != nil || usage.TotalBytes == 0 {
		return math.MaxUint64
	}
	spaceBytes := usage.AvailBytes + usedBytes
	return spaceBytes - min(spaceBytes/2, usage.TotalBytes/reserveDivisor)
}
