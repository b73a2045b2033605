package descriptors

import "golang.org/x/sys/unix"

// IsReadable reports whether a read or an accept on descriptor would not block.
func IsReadable(descriptor int32) bool { return HasEvents(descriptor, unix.POLLIN) }

// HasEvents polls descriptor without waiting. An error counts as an event.
func HasEvents(descriptor int32, events int16) bool {
	requests := [...]unix.PollFd{{Fd: descriptor, Events: events}}
	return Poll(requests[:]) != nil || requests[0].Revents != 0
}

// Poll sets the Revents of requests, without waiting.
func Poll(requests []unix.PollFd) error {
	for {
		if err := pollOnce(requests); err != unix.EINTR { //nolint:errorlint // It is an Errno or nil.
			return err
		}
	}
}
