package delivery

import (
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

// minStallDuration is the least gap in a connection's output, or wait of its input, that counts as a stall.
const minStallDuration = 100 * time.Millisecond

// outputLog dates the output of a Conn. Only its writer changes it.
type outputLog struct {
	// lastAt and gapStartedAt are clock.Time values. The last stall of the output ended at the offset gapEndOffset.
	lastAt, gapStartedAt atomic.Int64
	gapEndOffset         atomic.Uint64
}

func (l *outputLog) recordOutput(offset uint64, now clock.Time) {
	if lastAt := clock.Time(l.lastAt.Load()); now.Sub(lastAt) >= minStallDuration {
		l.gapStartedAt.Store(int64(lastAt))
		l.gapEndOffset.Store(offset)
	}
	l.lastAt.Store(int64(now))
}

// MayHideClose implements commit.Connection. A FIN waits in the client behind the input that does not fit the socket,
// and only output reveals it: a closed socket answers that with a reset in place of an acknowledgement.
func (c *Conn) MayHideClose(since clock.Time) bool {
	if c.socket == nil {
		return false
	}
	if clock.Time(c.output.lastAt.Load()) >= since {
		if clock.Time(c.output.gapStartedAt.Load()) >= since {
			return false
		}
		if _, acknowledgedBytes := c.socket.readProgress(c.writtenBytes.Load()); acknowledgedBytes > c.output.gapEndOffset.Load() {
			return c.HasPeerClosed()
		}
	}
	return c.clock.Now() < clock.Time(c.backlogEndsAt.Load()) || c.observeUnreadBytes() >= minBacklogBytes
}
