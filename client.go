package freshpath

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/client"
	"github.com/betterfield/freshpath/internal/protocol/clock"
)

const (
	defaultReadTimeout   = 2500 * time.Millisecond
	defaultCommitTimeout = 5 * time.Second
	defaultHedgeDelay    = 20 * time.Millisecond
	defaultReplicaBytes  = 256 << 20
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
	// SendImmediately keeps a busy client from delaying requests, by up to 8 ms, so that they share packets. That
	// cuts the median latency of its reads to a quarter. It is off by default because the caches and the client then
	// need up to twice the processor time. Turn it on if they have that to spare (journal/adaptive-batching.md).
	SendImmediately bool
	// LocalCacheBytes, if positive, keeps that much of fresh answers in this process, each for the rest of
	// its budget. That saves the round trip of a repeated read. It is off by default because answers are
	// then up to a whole budget old, not about 100 ms. Turn it on for hot keys on paths with long
	// budgets, read by sessions that are new or pause between reads (journal/client-local-cache.md).
	LocalCacheBytes int64
	// ReplicaBytes bounds the rows that Client.Replicate keeps. The default is 256 MiB.
	ReplicaBytes int64
	// TLSConfig is required by a secured cluster. Its RootCAs hold the cluster's ca.crt.
	TLSConfig *tls.Config
	// Token is that of a credential. It needs TLSConfig.
	Token string
	// DialContext opens connections. The default is TCP.
	DialContext func(ctx context.Context, address string) (net.Conn, error)
	// OnRead is called at the end of each Get, GetMany, GetManyInto and GetRange, on its goroutine and with its context.
	// If an answer expires before it returns, the read is repeated without another call. The module otelfreshpath
	// has one for OpenTelemetry.
	OnRead func(context.Context, ReadTrace)
}

// Client is a connection to a cluster. It is safe for concurrent use, and a process needs only one.
type Client struct {
	options   Options
	clock     clock.Clock
	router    *client.Router
	committer *client.Committer
	// onRead is Options.OnRead, beside the other fields that each read loads.
	onRead func(context.Context, ReadTrace)
	// localCache is nil without Options.LocalCacheBytes.
	localCache *client.LocalCache
	openReads  client.OpenReads
	replicas   client.Replicas
	// isClosed ends the answers from the local cache and from replicas.
	isClosed atomic.Bool

	secondRoundCount, noSnapshotCount atomic.Int64
}

// Dial connects to a cluster. ctx bounds only the connection attempt.
func Dial(ctx context.Context, options Options) (*Client, error) {
	if len(options.Addresses) == 0 {
		return nil, fmt.Errorf("%w: Options.Addresses is empty", ErrInvalid)
	}
	if min(options.ReadTimeout, options.CommitTimeout, options.HedgeDelay) < 0 ||
		options.CommitTimeout > client.MaxCommitTimeout {
		return nil, fmt.Errorf("%w: ReadTimeout=%v CommitTimeout=%v HedgeDelay=%v: expected no negative duration and CommitTimeout <= %v",
			ErrInvalid, options.ReadTimeout, options.CommitTimeout, options.HedgeDelay, client.MaxCommitTimeout)
	}
	if min(options.LocalCacheBytes, options.ReplicaBytes) < 0 {
		return nil, fmt.Errorf("%w: LocalCacheBytes=%d and ReplicaBytes=%d must not be negative",
			ErrInvalid, options.LocalCacheBytes, options.ReplicaBytes)
	}
	if options.Token != "" && options.TLSConfig == nil {
		return nil, fmt.Errorf("%w: Options.Token needs Options.TLSConfig, because a token is sent only over TLS", ErrInvalid)
	}
	options.ReadTimeout = cmp.Or(options.ReadTimeout, defaultReadTimeout)
	options.CommitTimeout = cmp.Or(options.CommitTimeout, defaultCommitTimeout)
	options.HedgeDelay = cmp.Or(options.HedgeDelay, defaultHedgeDelay)
	router, err := client.DialRouter(ctx, client.RouterOptions{
		Addresses: options.Addresses, Region: options.Region, ReadTimeout: options.ReadTimeout,
		HedgeDelay: options.HedgeDelay, TLSConfig: options.TLSConfig, Token: options.Token,
		DialContext: options.DialContext, HasLocalCache: options.LocalCacheBytes > 0,
		SendImmediately: options.SendImmediately,
	})
	if err != nil {
		return nil, err
	}
	c := &Client{
		options: options, clock: clock.FromContext(ctx), onRead: options.OnRead,
		router: router, committer: client.NewCommitter(router, options.CommitTimeout),
	}
	c.replicas.Initialize(router, cmp.Or(options.ReplicaBytes, defaultReplicaBytes))
	if options.LocalCacheBytes > 0 {
		c.localCache = client.NewLocalCache(options.LocalCacheBytes)
	}
	return c, nil
}

// Close ends every connection. Later reads are refused and later commits are unavailable.
func (c *Client) Close() error {
	c.isClosed.Store(true)
	c.replicas.Close()
	c.router.Close()
	return nil
}

func (c *Client) hasReplicas() bool { return c.replicas.HasPrefixes() && !c.isClosed.Load() }

// Statistics are counts since Dial.
type Statistics struct {
	// RequestCount counts the first attempts of commits, and of reads on each cache.
	RequestCount int64
	// RetryCount counts the hedges and retries that the retry budget has admitted.
	RetryCount int64
	// SecondRoundCount counts the batches that read some keys again to reach one as-of.
	SecondRoundCount int64
	// NoSnapshotCount counts those of them that still had keys refused with RefusalNoSnapshot.
	NoSnapshotCount int64
	// ReplicatedPrefixCount and ReplicatedBytes describe what Replicate keeps now. ReplicaReadCount counts the reads
	// that have needed no network for it.
	ReplicatedPrefixCount, ReplicatedBytes, ReplicaReadCount int64
}

// GetStatistics returns the client's counters.
func (c *Client) GetStatistics() Statistics {
	prefixCount, byteCount, readCount := c.replicas.GetStatistics()
	return Statistics{
		ReplicatedPrefixCount: prefixCount, ReplicatedBytes: byteCount, ReplicaReadCount: readCount,
		RequestCount: c.router.Pool.RetryBudget.GetRequestCount(), RetryCount: c.router.Pool.RetryBudget.GetRetryCount(),
		SecondRoundCount: c.secondRoundCount.Load(), NoSnapshotCount: c.noSnapshotCount.Load(),
	}
}
