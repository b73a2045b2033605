// Package routing keeps connections to interchangeable nodes, ejects those that fail or stall, and
// hedges reads across them. Ejection is only a hint: the caller still checks every answer.
package routing

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// StartDialTimeout outlasts the queue of handshakes of a fleet that starts. Later it would delay the replacement of a
// handshake whose node has lost power.
const StartDialTimeout = 10 * time.Second

// Pool holds one Peer for each address of one service.
type Pool struct {
	// RetryBudget is shared by every request without a ShardBudget of its own.
	RetryBudget RetryBudget
	// IsStarting gives new dials StartDialTimeout instead of wire.DialTimeout.
	IsStarting atomic.Bool
	// ReadTimeout is that of a client's reads, or zero. It is set before the first GetPeer.
	ReadTimeout time.Duration

	endpoint *wire.Endpoint
	service  wire.Service
	clock    clock.Clock

	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex        sync.Mutex
	peers        map[string]*Peer
	shardBudgets map[keyspace.SlotRange]*ShardBudget

	// idleReads holds *Read values.
	idleReads sync.Pool
	// defaultBudget uses RetryBudget.
	defaultBudget ShardBudget
	// redialCount is the number of a client's peers that are being redialed.
	redialCount atomic.Int32
	// reconnections is replaced whenever a silent peer answers again.
	reconnections *watch.Value[struct{}]
}

// NewPool returns a Pool that connects on demand.
func NewPool(endpoint *wire.Endpoint, service wire.Service, nodeClock clock.Clock) *Pool {
	ctx, cancel := context.WithCancel(context.Background())
	pool := &Pool{
		RetryBudget: RetryBudget{windowStart: time.Now()},
		endpoint:    endpoint, service: service, clock: nodeClock, ctx: ctx, cancel: cancel, peers: map[string]*Peer{},
		shardBudgets: map[keyspace.SlotRange]*ShardBudget{}, reconnections: watch.NewValue(struct{}{}),
	}
	pool.defaultBudget.retries = &pool.RetryBudget
	return pool
}

// WatchReconnections returns a channel that is closed when a silent Peer next answers again.
func (p *Pool) WatchReconnections() <-chan struct{} {
	_, reconnected := p.reconnections.Watch()
	return reconnected
}

// GetPeer returns the Peer of address without connecting to it.
func (p *Pool) GetPeer(address string) *Peer {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	peer := p.peers[address]
	if peer == nil {
		peer = newPeer(p, address)
		p.peers[address] = peer
	}
	return peer
}

// discountStalls returns the part of the last duration for which a peer can be blamed.
func (p *Pool) discountStalls(duration time.Duration) time.Duration {
	return p.endpoint.Stalls.DiscountStalls(duration)
}

// Close closes every connection and waits for the Pool's goroutines.
func (p *Pool) Close() {
	p.mutex.Lock()
	p.cancel()
	p.mutex.Unlock()
	p.goroutines.Wait()
}

// startGoroutine runs work unless the Pool is closed.
func (p *Pool) startGoroutine(work func()) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ctx.Err() == nil {
		p.goroutines.Go(work)
	}
}
