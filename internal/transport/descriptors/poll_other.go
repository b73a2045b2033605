//go:build !linux

package descriptors

import "golang.org/x/sys/unix"

func pollOnce(requests []unix.PollFd) error {
	_, err := unix.Poll(requests, 0)
	return err
}
