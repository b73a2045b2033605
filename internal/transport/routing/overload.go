package routing

import (
	"context"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// A ping waits behind the requests of its connection, and for the processor at both ends, but never for
// an upstream. So its delay beyond the round trip tells an overload from reads that are slow by nature.
const (
	overloadPingInterval = 20 * time.Millisecond
	// An overload is a delay above overloadDelay for overloadDuration. A pause delays only one ping.
	overloadDelay     = 50 * time.Millisecond
	overloadDuration  = 800 * time.Millisecond
	overloadPingCount = 2
	// A fixed set of callers slows down by itself, and is better served by waiting. So an overload also
	// needs minOverloadReads open reads, whose number grows or has reached severeReadCount, or whose delay
	// has reached severeDelay. A backlog that has shrunk by a quarter is that of a stall, and ends by itself.
	minOverloadReads = 128
	severeReadCount  = 4096
	severeDelay      = time.Second
	// The limit of open reads then follows targetDelay, until none has been refused for recoveryDuration.
	targetDelay      = 30 * time.Millisecond
	recoveryDuration = 400 * time.Millisecond
	minReadLimit     = 64
	maxReadLimit     = 1 << 20
	// ejectionSilence ejects a peer that sends nothing at all while a ping is open.
	ejectionSilence = time.Second
)

// ReportOverdue starts a check for an overload or a dead connection, unless one is running.
func (p *Peer) ReportOverdue() {
	if len(p.overdueSignals) == 0 {
		select {
		case p.overdueSignals <- struct{}{}:
		default:
		}
	}
}

// shedLoad limits the open reads of caller whenever it is overloaded, until it closes. The excess is
// refused at once, so the others keep a short delay and the queue cannot grow.
func (p *Peer) shedLoad(ctx context.Context, caller *wire.Caller) {
	for {
		select {
		case <-caller.Closed():
			return
		case <-p.overdueSignals:
		}
		startedAt, replyCount := time.Now(), caller.CountReplies()
		if p.detectOverload(ctx, caller) {
			// By Little's law, this many open reads give targetDelay at the measured rate of replies.
			replyRate := float64(caller.CountReplies()-replyCount) / time.Since(startedAt).Seconds()
			p.limitReads(ctx, caller, int(replyRate*(targetDelay+p.GetRoundTrip()).Seconds()))
		}
	}
}

// measureDelay waits overloadPingInterval and then for a ping. It reports false if the connection ends.
func (p *Peer) measureDelay(ctx context.Context, caller *wire.Caller) (delay time.Duration, ok bool) {
	if !watch.Sleep(ctx, overloadPingInterval) {
		return 0, false
	}
	sentAt, replyCount := time.Now(), caller.CountReplies()
	// A cache that gets only commits loses no read, so nothing else would eject it.
	defer time.AfterFunc(ejectionSilence+p.GetRoundTrip(), func() {
		if caller.CountReplies() == replyCount {
			p.Eject()
		}
	}).Stop()
	_, err := caller.Call(ctx, wire.MethodPing, nil)
	return time.Since(sentAt) - p.GetRoundTrip(), err == nil
}

func (p *Peer) detectOverload(ctx context.Context, caller *wire.Caller) bool {
	firstCount, _ := caller.LimitReads(0)
	var delay time.Duration
	openCount, peakCount := firstCount, firstCount
	for startedAt, pingCount := time.Now(), 0; pingCount < overloadPingCount || time.Since(startedAt) < overloadDuration; pingCount++ {
		var ok bool
		if delay, ok = p.measureDelay(ctx, caller); !ok || delay < overloadDelay {
			return false
		}
		openCount, _ = caller.LimitReads(0)
		peakCount = max(peakCount, openCount)
	}
	return openCount >= max(minOverloadReads, peakCount-peakCount/4) && (openCount > min(firstCount+firstCount/4, severeReadCount) || delay >= severeDelay)
}

func (p *Peer) limitReads(ctx context.Context, caller *wire.Caller, limit int) {
	defer caller.LimitReads(0)
	for refusedAt := time.Now(); ; {
		limit = min(max(limit, minReadLimit), maxReadLimit)
		openCount, hasRefused := caller.LimitReads(limit)
		if hasRefused {
			refusedAt = time.Now()
		}
		if time.Since(refusedAt) > recoveryDuration {
			return
		}
		switch delay, ok := p.measureDelay(ctx, caller); {
		case !ok:
			return
		case openCount > limit:
			// The delay is that of the backlog from before the limit.
		case delay > targetDelay:
			limit -= limit / 8
		default:
			limit += limit / 4
		}
	}
}
