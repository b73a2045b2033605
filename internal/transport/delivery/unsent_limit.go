package delivery

import "time"

const (
	minUnsentBytes = 128 << 10
	maxUnsentBytes = 8 << 20
	// maxUnsentWait is how long output may wait in the kernel at its connection's recent rate.
	maxUnsentWait = 100 * time.Millisecond
	// minRateInterval exceeds maxUnsentWait, so output that was only buffered cannot raise the limit by itself.
	minRateInterval = 2 * maxUnsentWait
)

// unsentLimit bounds what waits in the kernel behind a slow reader, where it would age. The rest of a
// pipeline is labeled only when the socket has space for it. A fast reader gets more space, because every
// partial write costs a goroutine and further system calls (journal/event-loop.md).
type unsentLimit struct {
	byteCount int
	// writtenBytes counts from updatedAt.
	writtenBytes int
	updatedAt    time.Time
}

// updateLimit follows a partial write, and reports whether byteCount has changed.
func (l *unsentLimit) updateLimit(now time.Time) bool {
	previousCount, interval := l.byteCount, now.Sub(l.updatedAt)
	if interval >= minRateInterval {
		byteCount := float64(l.writtenBytes) * float64(maxUnsentWait) / float64(interval)
		*l = unsentLimit{byteCount: int(min(max(byteCount, minUnsentBytes), maxUnsentBytes)), updatedAt: now}
	}
	return l.byteCount != previousCount
}
