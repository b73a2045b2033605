//go:build !linux

package freeze

import (
	"errors"

	"golang.org/x/sys/unix"
)

func isReadable(descriptor int32) bool {
	requests := []unix.PollFd{{Fd: descriptor, Events: unix.POLLIN}}
	for {
		if _, err := unix.Poll(requests, 0); !errors.Is(err, unix.EINTR) {
			return requests[0].Revents != 0
		}
	}
}
