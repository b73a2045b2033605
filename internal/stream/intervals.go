package stream

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// At freshness.PaceTight, two watermarks are the stream's budget over idleIntervalDivisor apart, within these limits.
	idleIntervalDivisor = 100
	minIdleInterval     = 10 * time.Millisecond
	maxIdleInterval     = freshness.WatermarkInterval
	// keepAliveInterval separates the frames of a stream that has no new watermark.
	keepAliveInterval = 150 * time.Millisecond
	// After stallTimeout without a frame a Follower looks for another upstream, and after idleTimeout it
	// closes the connection even without one.
	stallTimeout = 230 * time.Millisecond
	idleTimeout  = 3 * time.Second
	// After slowHandshakeDelay without a connection, a Follower looks for a young upstream. Once it has left a
	// handshake, it leaves no other for handshakeBackoff, because distance or load can make all of them that slow.
	slowHandshakeDelay = time.Second
	handshakeBackoff   = time.Minute
	// A frame can wait longer for bandwidth, so its timeout doubles with each attempt, up to maxThrottleTimeout.
	maxThrottleTimeout = 32 * idleTimeout
)

// ComputeLagThreshold returns the age above which a stream with this budget is lagging. It leaves
// time to switch before the budget runs out, and lies above the age that three regions cause.
func ComputeLagThreshold(budget time.Duration) time.Duration {
	return min(max(budget/4, 400*time.Millisecond), 10*time.Second)
}
