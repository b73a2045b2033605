package routing

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	dialTimeout = 3 * time.Second
	redialDelay = 100 * time.Millisecond
	// pingTimeout ends a silent connection, whose retransmission timer may have backed off for minutes.
	pingTimeout = 3 * time.Second
	// maxSilence, plus the round trip, is how long an ejected node may send nothing before it counts as silent.
	maxSilence = 15 * time.Millisecond
	// idleTimeout closes the connection of a Peer that nobody uses.
	idleTimeout = 2 * time.Minute
	// keepaliveInterval separates the pings on a client's connection that has no other replies. Without
	// them, the first reads after the cache's host has rebooted would fail on the half-open connection.
	// Such a connection is replaced within two intervals and redialDelay.
	keepaliveInterval = 750 * time.Millisecond
	// A read that another peer wins adds lossScore, and one that this peer wins subtracts one. So a peer
	// is ejected after three losses in a row, or if it keeps losing more than one read in nine.
	lossScore    = 8
	maxLossScore = 3 * lossScore
	// A cache that is alive often refuses or holds only the reads of one path or one session's floor.
	// That ejects it only if it loses over a third of the reads.
	refusalScore = 2
	// An ejection lasts minEjection, doubled up to maxEjection while the next one follows within
	// probationPeriod. The first is short, because the other peers do not hold this one's keys.
	minEjection     = 25 * time.Millisecond
	maxEjection     = 3200 * time.Millisecond
	probationPeriod = 500 * time.Millisecond
)

// Peer is a connection to one node that is redialed while it is in use.
type Peer struct {
	// Address is the node's address for the Pool's service.
	Address string

	pool                    *Pool
	link                    *watch.Value[link]
	isRunning               atomic.Bool
	isInUse                 atomic.Bool
	isEjected               atomic.Bool
	isSilent, isOnProbation atomic.Bool
	ejections               chan struct{}
	overdueSignals          chan struct{}
	lossScore               atomic.Int32
	roundTrip               atomic.Int64
	retries                 retryGate
	// noTokenAt is the freshness.Moment of the last refusal for lack of an escalation token.
	noTokenAt atomic.Uint64
}

// link is a connection or the cause of its absence. Both are nil until a dial has ended.
type link struct {
	caller *wire.Caller
	err    error
}

func newPeer(pool *Pool, address string) *Peer {
	return &Peer{Address: address, pool: pool, link: watch.NewValue(link{}), ejections: make(chan struct{}, 1), overdueSignals: make(chan struct{}, 1)}
}

// IsEjected reports whether the node recently failed, stalled or lost to other nodes.
func (p *Peer) IsEjected() bool { return p.isEjected.Load() }

// IsSilent reports whether the node is unreachable, or is ejected and has stopped replying altogether.
// When that begins, the alarms of its open calls are raised.
func (p *Peer) IsSilent() bool { return p.isSilent.Load() }

// IsSuspect reports whether the node is silent, or keeps being ejected within probationPeriod.
func (p *Peer) IsSuspect() bool { return p.IsSilent() || p.isOnProbation.Load() }

// GetRoundTrip returns the lowest round trip measured on the current connection, or zero before any.
func (p *Peer) GetRoundTrip() time.Duration { return time.Duration(p.roundTrip.Load()) }

// Eject ranks the node last until it answers a ping after a delay.
func (p *Peer) Eject() {
	if !p.isEjected.Swap(true) {
		select {
		case p.ejections <- struct{}{}:
		default:
		}
	}
}

// FindCaller returns the open connection without waiting, or nil while the Peer connects.
func (p *Peer) FindCaller() *wire.Caller {
	if !p.isInUse.Load() {
		p.isInUse.Store(true)
	}
	if !p.isRunning.Load() && !p.isRunning.Swap(true) {
		p.pool.startGoroutine(p.maintainConnection)
	}
	return p.link.Load().caller
}

// GetCaller returns the open connection. It waits for a first dial, but fails at once, with
// wire.ErrNotSent, while the latest dial has failed.
func (p *Peer) GetCaller(ctx context.Context) (*wire.Caller, error) {
	for {
		current, changed := p.link.Watch()
		if caller := p.FindCaller(); caller != nil {
			return caller, nil
		}
		err := current.err
		if err == nil {
			select {
			case <-changed:
				continue
			case <-ctx.Done():
				err = ctx.Err()
			case <-p.pool.ctx.Done():
				err = net.ErrClosed
			}
		}
		return nil, fmt.Errorf("%w: address=%s: %w", wire.ErrNotSent, p.Address, err)
	}
}

// Call sends one request and waits for its reply.
func (p *Peer) Call(ctx context.Context, method wire.Kind, encode wire.Encoder) ([]byte, error) {
	caller, err := p.GetCaller(ctx)
	if err != nil {
		return nil, err
	}
	return caller.Call(ctx, method, encode)
}

func (p *Peer) recordWin() {
	if score := p.lossScore.Load(); score > 0 {
		p.lossScore.CompareAndSwap(score, score-1)
	}
}

func (p *Peer) recordLoss() { p.addLossScore(lossScore) }

func (p *Peer) addLossScore(score int32) {
	if p.lossScore.Add(score) >= maxLossScore {
		p.Eject()
	}
}

var errIdle = errors.New("connection is idle")

func (p *Peer) maintainConnection() {
	ctx := p.pool.ctx
	for lastUse := time.Now(); time.Since(lastUse) < idleTimeout; {
		err := p.runConnection(ctx)
		if errors.Is(err, errIdle) {
			break
		}
		p.isEjected.Store(true)
		p.isSilent.Store(true)
		p.link.Store(link{err: err})
		if !watch.Sleep(ctx, redialDelay) {
			return
		}
		if p.isInUse.Swap(false) {
			lastUse = time.Now()
		}
	}
	p.isEjected.Store(false)
	p.isSilent.Store(false)
	p.isRunning.Store(false)
	p.link.Store(link{})
}

func (p *Peer) runConnection(ctx context.Context) error {
	dialCtx, cancel := context.WithTimeout(ctx, dialTimeout)
	caller, err := p.pool.endpoint.DialCaller(dialCtx, p.Address, p.pool.service)
	cancel()
	if err != nil {
		return err
	}
	defer caller.Close()
	p.roundTrip.Store(0)
	p.link.Store(link{caller: caller})
	idleCheck := time.NewTicker(idleTimeout)
	defer idleCheck.Stop()
	if err := p.pingAndAdmit(ctx, caller, 0); err != nil {
		return err
	}
	defer p.isOnProbation.Store(false)
	// A node bounds its own calls to its upstreams. Only a client's callers can be unbounded.
	if p.pool.service == wire.ServiceClient {
		p.pool.startGoroutine(func() { p.shedLoad(ctx, caller) })
		p.pool.startGoroutine(func() { sendKeepalives(caller) })
	}
	var probationEnded <-chan time.Time
	for ejection := minEjection; ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-caller.Closed():
			return caller.GetCloseCause()
		case <-idleCheck.C:
			if !p.isInUse.Swap(false) {
				return errIdle
			}
		case <-probationEnded:
			ejection = minEjection
			p.isOnProbation.Store(false)
		case <-p.ejections:
			p.isOnProbation.Store(ejection > minEjection)
			if err := p.pingAndAdmit(ctx, caller, ejection); err != nil {
				return err
			}
			ejection, probationEnded = min(2*ejection, maxEjection), time.After(probationPeriod)
		}
	}
}

// sendKeepalives returns when caller is closed. It ignores the replies: a reset closes the connection.
func sendKeepalives(caller *wire.Caller) {
	ticker := time.NewTicker(keepaliveInterval)
	defer ticker.Stop()
	replied := make(chan struct{}, 1)
	for {
		replyCount := caller.CountReplies()
		select {
		case <-caller.Closed():
			return
		case <-ticker.C:
		}
		if caller.CountReplies() != replyCount {
			continue
		}
		if _, err := caller.StartCall(wire.MethodPing, nil, func([]byte, error) { replied <- struct{}{} }); err == nil {
			<-replied
		}
	}
}

// pingAndAdmit ends the ejection once the node has answered a ping and ejection has passed.
func (p *Peer) pingAndAdmit(ctx context.Context, caller *wire.Caller, ejection time.Duration) error {
	sentAt := time.Now()
	replied := make(chan error, 1)
	if _, err := caller.StartCall(wire.MethodPing, nil, func(_ []byte, err error) { replied <- err }); err != nil {
		return fmt.Errorf("ping: %w", err)
	}
	if err := p.waitForPing(ctx, caller, replied, ejection > 0); err != nil {
		return fmt.Errorf("ping: %w", err)
	}
	if roundTrip := max(1, time.Since(sentAt)); p.GetRoundTrip() == 0 || roundTrip < p.GetRoundTrip() {
		p.roundTrip.Store(int64(roundTrip))
	}
	p.isSilent.Store(false)
	if remaining := ejection - time.Since(sentAt); remaining > 0 {
		select {
		case <-time.After(remaining):
		case <-caller.Closed():
			return caller.GetCloseCause()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	p.lossScore.Store(0)
	p.isEjected.Store(false)
	return nil
}

// waitForPing tells a silent node from a busy one, whose replies to earlier calls keep arriving.
func (p *Peer) waitForPing(ctx context.Context, caller *wire.Caller, replied <-chan error, detectsSilence bool) error {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	for {
		replyCount := caller.CountReplies()
		var silenceEnded <-chan time.Time
		if detectsSilence && !p.IsSilent() {
			silenceEnded = time.After(maxSilence + p.GetRoundTrip())
		}
		select {
		case err := <-replied:
			return err
		case <-ctx.Done():
			return ctx.Err()
		case <-silenceEnded:
			if caller.CountReplies() == replyCount {
				p.isSilent.Store(true)
				caller.RaiseAlarms()
			}
		}
	}
}
