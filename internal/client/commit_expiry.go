package client

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

const (
	// clockSampleLifetime is the age from which the drift allowance makes a clockSample worth replacing.
	clockSampleLifetime = time.Second
	// maxClockSampleAge is the age at which that allowance takes about 0.5 s from an attempt.
	maxClockSampleAge = time.Minute
	// A request of up to maxUnqueriedBytes fits one packet, so a refusal of it costs no more than a clock query.
	maxUnqueriedBytes = 1 << 10
)

// encodedClockQuery is a request without operations, which a cache answers with its time.
var encodedClockQuery = (&commit.Request{IsFirstAttempt: true}).AppendTo(nil)

// needsClockQuery reports whether request would risk crossing a slow link only to be refused for its expiry.
func (c *Committer) needsClockQuery(peer *routing.Peer, request *commit.Request, now clock.Time) bool {
	stored, isKnown := c.clockSamples.Load(peer)
	return (!isKnown || now.Sub(stored.(clockSample).receivedAt) > maxClockSampleAge) && len(request.AppendTo(nil)) > maxUnqueriedBytes
}

// queryClock stores a sample of the cache's clock. It can write nothing, so it ends with ctx.
func (c *Committer) queryClock(ctx context.Context, peer *routing.Peer) {
	reply := c.callCommit(ctx, peer, encodedClockQuery, c.clock.Now())
	c.adoptCacheTime(peer, &reply.result)
}

// waitForExpiry returns once the client's clock, which a time daemon does not slew, has reached expiresAt.
func (c *Committer) waitForExpiry(expiresAt clock.Time) {
	for now := c.clock.Now(); now < expiresAt; now = c.clock.Now() {
		time.Sleep(expiresAt.Sub(now))
	}
}

// clockSample is a cache's time from before receivedAt.
type clockSample struct {
	commit.CacheTime
	receivedAt clock.Time
}

// convertExpiry converts expiresAt to a time on the cache's clock that is not later.
func (c *Committer) convertExpiry(peer *routing.Peer, expiresAt clock.Time) commit.CacheTime {
	stored, isKnown := c.clockSamples.Load(peer)
	if !isKnown {
		return commit.CacheTime{}
	}
	sample := stored.(clockSample)
	remaining := expiresAt.Sub(sample.receivedAt)
	remaining -= time.Duration(2 * freshness.MaxDrift * float64(remaining.Abs()))
	return commit.CacheTime{ClockID: sample.ClockID, Milliseconds: max(0, sample.Milliseconds+remaining.Milliseconds())}
}

// adoptCacheTime reports whether result refuses an expiry, so that the attempt is worth sending again.
func (c *Committer) adoptCacheTime(peer *routing.Peer, result *commit.Result) bool {
	if result.CacheTime.ClockID == 0 {
		return false
	}
	now, isRefused := c.clock.Now(), result.Code == commit.CodeExpired && result.Outcome == commit.OutcomeUnavailable
	if stored, isKnown := c.clockSamples.Load(peer); isRefused || !isKnown || now.Sub(stored.(clockSample).receivedAt) > clockSampleLifetime {
		c.clockSamples.Store(peer, clockSample{result.CacheTime, now})
	}
	return isRefused
}
