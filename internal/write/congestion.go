package write

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	// A link is congested when a round trip of at least minCongestedRoundTrip has grown by minRoundTripGrowth. It then
	// keeps its queue at targetQueueDelay, which leaves the attempts in it time for their deadline.
	minCongestedRoundTrip = 250 * time.Millisecond
	minRoundTripGrowth    = 250 * time.Millisecond
	targetQueueDelay      = 500 * time.Millisecond
	// Up to minCongestedBytes in flight, a delay is that of the path and not of the link's own queue.
	minCongestedBytes = 64 << 10
)

// congestionLimit bounds a link's bytes in its socket and in the network, where the leader's admission cannot see
// them. The round trip of a distant node is constant, and that after a pause falls, so neither sets a limit.
type congestionLimit struct {
	// frames have not been echoed yet. inFlightBytes is their sum.
	frames        []sentFrame
	inFlightBytes int
	// baseRoundTrip is the lowest since the round trip was below minCongestedRoundTrip. Both are zero without one.
	baseRoundTrip    time.Duration
	maxInFlightBytes int
}

type sentFrame struct {
	sentAt clock.Time
	// inFlightBytes includes byteCount.
	byteCount, inFlightBytes int
}

// admitsAttempt takes the bytes that precede the attempt in its frame.
func (c *congestionLimit) admitsAttempt(frameBytes int) bool {
	return c.maxInFlightBytes == 0 || c.inFlightBytes+frameBytes < c.maxInFlightBytes
}

func (c *congestionLimit) recordFrame(sentAt clock.Time, byteCount int) {
	c.inFlightBytes += byteCount
	c.frames = append(c.frames, sentFrame{sentAt, byteCount, c.inFlightBytes})
}

// recordEcho takes the roundTrip of the frame that was sent at echo.
func (c *congestionLimit) recordEcho(echo clock.Time, roundTrip time.Duration) {
	var last sentFrame
	for ; len(c.frames) > 0 && c.frames[0].sentAt <= echo; c.frames = c.frames[1:] {
		last = c.frames[0]
		c.inFlightBytes -= last.byteCount
	}
	switch {
	case last.sentAt != echo:
	case roundTrip < minCongestedRoundTrip:
		c.baseRoundTrip, c.maxInFlightBytes = 0, 0
	case c.baseRoundTrip == 0 || roundTrip < c.baseRoundTrip || last.inFlightBytes <= minCongestedBytes:
		c.baseRoundTrip, c.maxInFlightBytes = roundTrip, 0
	case c.maxInFlightBytes > 0 || roundTrip >= c.baseRoundTrip+minRoundTripGrowth:
		// By Little's law the link has carried last.inFlightBytes in roundTrip.
		c.maxInFlightBytes = max(minCongestedBytes, int(float64(last.inFlightBytes)*float64(c.baseRoundTrip+targetQueueDelay)/float64(roundTrip)))
	}
}
