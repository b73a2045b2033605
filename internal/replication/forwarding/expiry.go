package forwarding

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	pauseCheckInterval = 4 * time.Second
	// drainDuration is how long after a pause the cache may still read input from before it.
	drainDuration = 3 * time.Second

	reasonPaused = "the request may have waited through a pause of this cache for longer than its ID is remembered"
	// Clients find the cache's time after this text.
	reasonExpired = "the attempt has expired, or its expiry is for another cache: cache_time="
)

// localTime is the clock of commit.Request.Expiry, and detects pauses of the process or the machine.
type localTime struct {
	startedAt, observedAt clock.Time
	// drainedAt is drainDuration after the end of the last pause.
	drainedAt clock.Time
}

// observeClock returns the current time. After a pause it expires every batch, because their timeouts
// do not count a suspend. The caller holds the mutex.
func (f *Forwarder) observeClock() clock.Time {
	now := f.env.Clock.Now()
	if now.Sub(f.observedAt) > commit.MaxCacheDelay {
		f.drainedAt, f.nextExpiryAt = now.Add(drainDuration), time.Time{}
		for _, batches := range [][]*pendingBatch{f.inFlight, f.interactive.batches, f.bulk.batches} {
			for _, batch := range batches {
				batch.createdAt = batch.createdAt.Add(-resultTimeout)
			}
		}
	}
	f.observedAt = now
	return now
}

func (f *Forwarder) watchClock(ctx context.Context) {
	for watch.Sleep(ctx, watch.ComputeTickDelay(f.env.Self.Name, pauseCheckInterval)) {
		f.mutex.Lock()
		f.observeClock()
		f.mutex.Unlock()
	}
}

// checkExpiry returns the refusal of a request that may be too old, or one without a Reason. The caller holds the mutex.
func (f *Forwarder) checkExpiry(request *commit.Request) (refusal commit.Result) {
	if !request.HasExpiry && len(request.ID) == 0 {
		return refusal
	}
	now := f.observeClock()
	current := commit.CacheTime{ClockID: f.session | 1, Milliseconds: now.Sub(f.startedAt).Milliseconds()}
	switch {
	case request.HasExpiry && (request.Expiry.ClockID != current.ClockID || request.Expiry.Milliseconds <= current.Milliseconds):
		refusal.Reason, refusal.CacheTime = reasonExpired+current.String(), current
	case !request.HasExpiry && now < f.drainedAt:
		refusal.Reason = reasonPaused
	}
	return refusal
}

// transitBound bounds, on a source member, how long ago a batch on one connection was sent. A Forwarder
// sends each methodWatchLeadership call after the reply to the previous one, so every batch behind that
// call was sent after that reply.
type transitBound struct {
	clock clock.Clock
	// repliedAt is a clock.Time.
	repliedAt atomic.Int64
	sentAfter clock.Time
}

func newTransitBound(nodeClock clock.Clock) *transitBound {
	b := &transitBound{clock: nodeClock}
	b.recordWatchReply()
	b.recordWatchCall()
	return b
}

func (b *transitBound) recordWatchReply() { b.repliedAt.Store(int64(b.clock.Now())) }
func (b *transitBound) recordWatchCall()  { b.sentAfter = clock.Time(b.repliedAt.Load()) }
func (b *transitBound) isExceeded() bool {
	return b.clock.Now().Sub(b.sentAfter) > commit.MaxSourceDelay
}
