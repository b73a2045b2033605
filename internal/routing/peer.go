package routing

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/watch"
	"github.com/betterfield/freshpath/internal/wire"
)

const (
	dialTimeout = 3 * time.Second
	redialDelay = 100 * time.Millisecond
	// pingTimeout ends a silent connection, whose retransmission timer may have backed off for minutes.
	pingTimeout = 3 * time.Second
	// idleTimeout closes the connection of a Peer that nobody uses.
	idleTimeout = 2 * time.Minute
	// maxLossCount is how many consecutive reads another peer may win before this one is ejected.
	maxLossCount = 3
	// An ejection lasts minEjection, doubled up to maxEjection while ejections recur.
	minEjection = 200 * time.Millisecond
	maxEjection = 3200 * time.Millisecond
)

// Peer is a connection to one node that is redialed while it is in use.
type Peer struct {
	// Address is the node's address for the Pool's service.
	Address string

	pool      *Pool
	link      *watch.Value[link]
	isRunning atomic.Bool
	isInUse   atomic.Bool
	isEjected atomic.Bool
	ejections chan struct{}
	lossCount atomic.Int32
	roundTrip atomic.Int64
}

// link is a connection or the cause of its absence. Both are nil until a dial has ended.
type link struct {
	caller *wire.Caller
	err    error
}

func newPeer(pool *Pool, address string) *Peer {
	return &Peer{Address: address, pool: pool, link: watch.NewValue(link{}), ejections: make(chan struct{}, 1)}
}

// IsEjected reports whether the node recently failed, stalled or lost to other nodes.
func (p *Peer) IsEjected() bool { return p.isEjected.Load() }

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
	if p.lossCount.Load() != 0 {
		p.lossCount.Store(0)
	}
}

func (p *Peer) recordLoss() {
	if p.lossCount.Add(1) >= maxLossCount {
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
		p.link.Store(link{err: err})
		if !watch.Sleep(ctx, redialDelay) {
			return
		}
		if p.isInUse.Swap(false) {
			lastUse = time.Now()
		}
	}
	p.isEjected.Store(false)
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
	ejection := minEjection
	for {
		if err := p.pingAndAdmit(ctx, caller); err != nil {
			return err
		}
		admittedAt := time.Now()
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-caller.Closed():
			return caller.GetCloseCause()
		case <-idleCheck.C:
			if !p.isInUse.Swap(false) {
				return errIdle
			}
		case <-p.ejections:
			if time.Since(admittedAt) > maxEjection {
				ejection = minEjection
			}
			watch.Sleep(ctx, ejection)
			ejection = min(2*ejection, maxEjection)
		}
	}
}

func (p *Peer) pingAndAdmit(ctx context.Context, caller *wire.Caller) error {
	ctx, cancel := context.WithTimeout(ctx, pingTimeout)
	defer cancel()
	sentAt := time.Now()
	if _, err := caller.Call(ctx, wire.MethodPing, nil); err != nil {
		return fmt.Errorf("ping: %w", err)
	}
	if roundTrip := max(1, time.Since(sentAt)); p.GetRoundTrip() == 0 || roundTrip < p.GetRoundTrip() {
		p.roundTrip.Store(int64(roundTrip))
	}
	p.lossCount.Store(0)
	p.isEjected.Store(false)
	return nil
}
