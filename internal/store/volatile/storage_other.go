//go:build !linux

package volatile

import "errors"

func findMemoryStorage() (mountPoint, bootID string, err error) {
	return "", "", errors.New("memory-backed storage is supported only on Linux")
}
