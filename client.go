package freshpath

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	defaultReadTimeout   = 2500 * time.Millisecond
	defaultCommitTimeout = 5 * time.Second
	defaultHedgeDelay    = 20 * time.Millisecond
	requestIDPrefixBytes = 12
)

// Options configure a Client. Only Addresses is required.
type Options struct {
	// Addresses are the resp_address of any caches. The client discovers the others.
	Addresses []string
	// Region is the region whose caches are preferred. The default is that of the first address to answer.
	Region string
	// ReadTimeout is when a read is refused. The default is 2.5 s.
	ReadTimeout time.Duration
	// CommitTimeout is how long a commit is retried. The default is 5 s, and the limit 30 s.
	CommitTimeout time.Duration
	// HedgeDelay, plus a cache's recent latency, is how long it may hold a read before that goes to
	// another one too. The default is 20 ms.
	HedgeDelay time.Duration
	// BatchDelay has no effect.
	//
	// Deprecated: the client adapts its batching to its load and to the cost of a packet.
	BatchDelay time.Duration
	// LocalCacheBytes, if positive, keeps that much of fresh answers in this process, each for the rest of
	// its budget. That saves the round trip of a repeated read. It is off by default because answers are
	// then up to a whole budget old, not about 100 ms. Turn it on for hot keys on paths with long
	// budgets, read by sessions that are new or pause between reads (journal/client-local-cache.md).
	LocalCacheBytes int64
	// TLSConfig is required by a secured cluster. Its RootCAs hold the cluster's ca.crt.
	TLSConfig *tls.Config
	// Token is that of a credential. It needs TLSConfig.
	Token string
	// DialContext opens connections. The default is TCP.
	DialContext func(ctx context.Context, address string) (net.Conn, error)
}

// Client is a connection to a cluster. It is safe for concurrent use, and a process needs only one.
type Client struct {
	options  Options
	clock    clock.Clock
	endpoint *wire.Endpoint
	pool     *routing.Pool
	routes   atomic.Pointer[routeTable]
	// settingsMoment is the freshness.Moment at which routes last counted as current.
	settingsMoment atomic.Uint64
	// localCache is nil without Options.LocalCacheBytes.
	localCache *localCache
	hotSlots   hotSlots

	openReads openReads

	secondRoundCount, noSnapshotCount atomic.Int64

	// refreshLock is a mutex that a waiter can abandon. It guards the other refresh fields and seedAddresses.
	refreshLock chan struct{}
	// refreshStartedAt is the start of the latest refresh. refreshedAt and refreshErr are the start and the
	// result of the latest one that its caller did not abandon.
	refreshStartedAt, refreshedAt time.Time
	refreshErr                    error
	// seedAddresses maps a cache's name to the address in Options that reached it, which then
	// replaces its advertised address.
	seedAddresses map[string]string

	// clockSamples maps a *routing.Peer to its clockSample.
	clockSamples sync.Map
	// leaderlessAt maps a *routing.Peer to the time.Time of its last commit.CodeNoLeader.
	leaderlessAt sync.Map
	// idleAttempts holds *firstAttempt values.
	idleAttempts  sync.Pool
	bulkSemaphore *semaphore.Weighted

	requestIDPrefix [requestIDPrefixBytes]byte
	requestCount    atomic.Uint64
	unresolvedIDs   unresolvedIDs
	// commitSlot selects the cache of the current run of commits.
	commitCount, commitSlot atomic.Uint32

	stopRefresh context.CancelFunc
	refresher   sync.WaitGroup
}

// Dial connects to a cluster. ctx bounds only the connection attempt.
func Dial(ctx context.Context, options Options) (*Client, error) {
	if len(options.Addresses) == 0 {
		return nil, fmt.Errorf("%w: Options.Addresses is empty", ErrInvalid)
	}
	if min(options.ReadTimeout, options.CommitTimeout, options.HedgeDelay) < 0 || options.CommitTimeout > maxCommitTimeout {
		return nil, fmt.Errorf("%w: ReadTimeout=%v CommitTimeout=%v HedgeDelay=%v: expected no negative duration and CommitTimeout <= %v",
			ErrInvalid, options.ReadTimeout, options.CommitTimeout, options.HedgeDelay, maxCommitTimeout)
	}
	if options.LocalCacheBytes < 0 {
		return nil, fmt.Errorf("%w: LocalCacheBytes=%d must not be negative", ErrInvalid, options.LocalCacheBytes)
	}
	if options.Token != "" && options.TLSConfig == nil {
		return nil, fmt.Errorf("%w: Options.Token needs Options.TLSConfig, because a token is sent only over TLS", ErrInvalid)
	}
	options.ReadTimeout = cmp.Or(options.ReadTimeout, defaultReadTimeout)
	options.CommitTimeout = cmp.Or(options.CommitTimeout, defaultCommitTimeout)
	options.HedgeDelay = cmp.Or(options.HedgeDelay, defaultHedgeDelay)
	c := &Client{
		options: options, clock: clock.FromContext(ctx),
		endpoint:    &wire.Endpoint{Network: newNetwork(&options), TLSConfig: options.TLSConfig, Token: options.Token},
		refreshLock: make(chan struct{}, 1), seedAddresses: map[string]string{},
	}
	if err := c.endpoint.AdoptExpectedClusterID(ctx); err != nil {
		return nil, err
	}
	c.bulkSemaphore = semaphore.NewWeighted(maxBulkBytesInFlight)
	c.idleAttempts.New = func() any { return newFirstAttempt() }
	if options.LocalCacheBytes > 0 {
		c.localCache = newLocalCache(options.LocalCacheBytes)
	}
	_, _ = rand.Read(c.requestIDPrefix[:])
	c.pool = routing.NewPool(c.endpoint, wire.ServiceClient, c.clock)
	if err := c.refreshRoutes(ctx); err != nil {
		c.pool.Close()
		return nil, err
	}
	refreshCtx, cancel := context.WithCancel(context.Background())
	c.stopRefresh = cancel
	c.refresher.Go(func() { c.refreshPeriodically(refreshCtx) })
	return c, nil
}

// Close ends every connection. Later reads are refused and later commits are unavailable.
func (c *Client) Close() error {
	c.stopRefresh()
	c.pool.Close()
	c.refresher.Wait()
	return nil
}

// dialerNetwork is a wire.Network that can only dial.
func newNetwork(options *Options) wire.Network {
	if options.DialContext != nil {
		return resettingNetwork{dialerNetwork(options.DialContext)}
	}
	return resettingNetwork{wire.TCP{}}
}

// resettingNetwork makes the kernel discard the unsent output of a socket that is closed. It would otherwise go on
// sending the commits of a killed process, which has not waited for their expiry.
type resettingNetwork struct{ wire.Network }

func (n resettingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.Network.Dial(ctx, address)
	if tcp, isTCP := socket.(interface{ SetLinger(int) error }); isTCP && err == nil {
		_ = tcp.SetLinger(0) // It fails only if the socket is closed, which the handshake reports.
	}
	return socket, err
}

type dialerNetwork func(ctx context.Context, address string) (net.Conn, error)

func (dial dialerNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return dial(ctx, address)
}

func (dialerNetwork) Listen(context.Context, string) (net.Listener, error) {
	return nil, errors.ErrUnsupported
}
