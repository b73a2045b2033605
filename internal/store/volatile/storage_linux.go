package volatile

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

func findMemoryStorage() (mountPoint, bootID string, err error) {
	mountPoint = "/dev/shm"
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(mountPoint, &fileSystem); err != nil {
		return "", "", fmt.Errorf("inspect %s: %w", mountPoint, err)
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return "", "", fmt.Errorf("%s has file system type=%#x, expected tmpfs", mountPoint, fileSystem.Type)
	}
	content, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return mountPoint, string(content), err
}
