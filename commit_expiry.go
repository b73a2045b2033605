package freshpath

import (
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/transport/routing"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// expiryMargin is how long after Options.CommitTimeout a cache still accepts an attempt. It is below commit.MaxCacheDelay.
const expiryMargin = 5 * time.Second

// clockSample is a cache's time from before receivedAt. A cache sends one when it refuses an expiry,
// as it does for a client's first commit.
type clockSample struct {
	commit.CacheTime
	receivedAt clock.Time
}

// commitCall is the framing of one attempt.
type commitCall struct {
	method wire.Kind
	expiry commit.CacheTime
}

// prepareCommitCall converts expiresAt to a time on the cache's clock that is not later.
func (c *Client) prepareCommitCall(peer *routing.Peer, caller *wire.Caller, expiresAt clock.Time) commitCall {
	if caller.Peer.Revision < wire.RevisionCommitExpiry {
		return commitCall{method: wire.MethodCommit}
	}
	call := commitCall{method: wire.MethodExpiringCommit}
	if stored, isKnown := c.clockSamples.Load(peer); isKnown {
		sample := stored.(clockSample)
		remaining := expiresAt.Sub(sample.receivedAt)
		remaining -= time.Duration(2 * freshness.MaxDrift * float64(remaining.Abs()))
		call.expiry = commit.CacheTime{ClockID: sample.ClockID, Milliseconds: max(0, sample.Milliseconds+remaining.Milliseconds())}
	}
	return call
}

// appendPrefix appends what precedes the request.
func (call commitCall) appendPrefix(buffer []byte) []byte {
	if call.method == wire.MethodCommit {
		return buffer
	}
	return call.expiry.AppendTo(buffer)
}

// adoptCacheTime reports whether result refuses an expiry, so that the attempt is worth sending again.
func (c *Client) adoptCacheTime(peer *routing.Peer, result *commit.Result) bool {
	if result.CacheTime.ClockID != 0 {
		c.clockSamples.Store(peer, clockSample{result.CacheTime, c.clock.Now()})
	}
	return result.CacheTime.ClockID != 0
}
