package routing

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// A rejected dial is repeated after redialDelay, or after minRedialDelay if a read waits for that.
	redialDelay, minRedialDelay = 100 * time.Millisecond, 5 * time.Millisecond
	// While no call needs the node, and after repeated timeouts, that grows to 1/redialDivisor of its silence, up to maxRedialDelay.
	redialDivisor  = 8
	maxRedialDelay = time.Second
	// After a rejection, a client multiplies that by half of Pool.redialCount, up to maxRedialFactor. The dials to a lost
	// region would otherwise take more processor time than its reads.
	maxRedialFactor = 5
	// maxRejectionLatency is above the round trip between two regions, and maxPromptDialDuration above three.
	maxRejectionLatency   = 250 * time.Millisecond
	maxPromptDialDuration = 3 * maxRejectionLatency
)

// redialState decides when a Peer dials again.
type redialState struct {
	// After a rejection, redialRequests shorten the wait to minRedialDelay, and failedCalls to redialDelay.
	// regionRecoveries also end the wait after a timeout.
	redialRequests, failedCalls, regionRecoveries chan struct{}
	// region is that of the last handshake, or empty. Pool.mutex guards it.
	region string
	// isRedialed says that Pool.redialCount includes the Peer. It belongs to the goroutine of maintainConnection.
	isRedialed bool
	// hasFailedExtension says that an extended dial has failed since the last connection. Later ones get their whole
	// extension, because a queue can let single connects pass. It belongs to the same goroutine.
	hasFailedExtension bool
}

func newRedialState() redialState {
	return redialState{redialRequests: make(chan struct{}, 1), failedCalls: make(chan struct{}, 1), regionRecoveries: make(chan struct{}, 1)}
}

func (p *Peer) setRedialed(isRedialed bool) {
	switch {
	case isRedialed == p.isRedialed:
	case isRedialed:
		p.pool.redialCount.Add(1)
	default:
		p.pool.redialCount.Add(-1)
	}
	p.isRedialed = isRedialed
}

// waitForNextDial reports false if ctx has ended. After repeated timeouts no call shortens the wait, because the dials of all
// callers may be what fills the node's network.
func (p *Peer) waitForNextDial(ctx context.Context, hasTimedOut bool) bool {
	p.setRedialed(true)
	backoff := min(time.Since(p.silentAt)/redialDivisor, maxRedialDelay)
	if p.pool.service == wire.ServiceClient {
		backoff *= time.Duration(min(max(1, p.pool.redialCount.Load()/2), maxRedialFactor))
	}
	redialRequests, failedCalls := p.redialRequests, p.failedCalls
	if hasTimedOut {
		// Nothing ends this wait if every peer has timed out, so it bounds the outage after a partition.
		backoff = min(backoff, maxRedialDelay)
		backoff, redialRequests, failedCalls = backoff/2+rand.N(backoff/2+1), nil, nil
	}
	backoffEnded := time.After(backoff)
	watch.Sleep(ctx, minRedialDelay)
	select {
	case <-redialRequests:
	case <-ctx.Done():
	case <-time.After(redialDelay - minRedialDelay):
		select {
		case <-redialRequests:
		case <-failedCalls:
		case <-p.regionRecoveries:
		case <-backoffEnded:
		case <-ctx.Done():
		}
	}
	return ctx.Err() == nil
}

// recordConnection follows a dial that has taken duration. If the node has returned, and its network has no long queue,
// the others of its region have probably returned too.
func (p *Peer) recordConnection(region string, duration time.Duration) {
	hasRecovered := p.isRedialed && p.pool.discountStalls(duration) < maxPromptDialDuration
	p.setRedialed(false)
	p.pool.mutex.Lock()
	defer p.pool.mutex.Unlock()
	if p.region = region; !hasRecovered {
		return
	}
	for _, other := range p.pool.peers {
		if other.link.Load().err != nil && (other.region == region || other.region == "") {
			watch.SendSignal(other.regionRecoveries)
		}
	}
}

// requestRedial reports whether the node has rejected only dials from before startedAt. It may have started since,
// and is dialed again.
func (p *Peer) requestRedial(current link, startedAt time.Time) bool {
	isOutdated := !current.rejectedAt.IsZero() && current.rejectedAt.Before(startedAt)
	if isOutdated {
		watch.SendSignal(p.redialRequests)
	}
	return isOutdated
}

// waitForRedial reports whether the node is connected, after any dial that requestRedial starts.
func (p *Peer) waitForRedial(ctx context.Context, startedAt time.Time) bool {
	for {
		current, changed := p.link.Watch()
		if !p.requestRedial(current, startedAt) {
			return current.caller != nil && !current.isSilent
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
