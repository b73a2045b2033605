package client

import (
	"context"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// RouterOptions are the fields of freshpath.Options with the same names, after validation and defaults.
type RouterOptions struct {
	Addresses               []string
	Region                  string
	ReadTimeout, HedgeDelay time.Duration
	SendImmediately         bool
	TLSConfig               *tls.Config
	Token                   string
	DialContext             func(ctx context.Context, address string) (net.Conn, error)
	// HasLocalCache makes the Router renew the discovery.LocalCacheLease.
	HasLocalCache bool
}

// Router holds the connections to a cluster's caches, and keeps the RouteTable current.
type Router struct {
	Pool *routing.Pool
	// watchPool has connections of its own, so that no read waits behind the rows of a watch.
	watchPool *routing.Pool
	// reloadLimits maps each *routing.Peer of watchPool to its semaphore of maxReloadBytes.
	reloadLimits sync.Map
	lastWatchID  atomic.Uint64
	isClosed     atomic.Bool

	options  RouterOptions
	clock    clock.Clock
	endpoint *wire.Endpoint
	routes   atomic.Pointer[RouteTable]
	// settingsMoment is the freshness.Moment at which routes last counted as current.
	settingsMoment atomic.Uint64
	// probedAt is the clock.Time at which ProbeCaches last got an answer.
	probedAt atomic.Int64
	hotSlots hotSlots

	// refreshLock is a mutex that a waiter can abandon. It guards the other refresh fields and seedAddresses.
	refreshLock chan struct{}
	// refreshStartedAt is the start of the latest refresh. refreshedAt and refreshErr are the start and the
	// result of the latest one that its caller did not abandon.
	refreshStartedAt, refreshedAt time.Time
	refreshErr                    error
	// seedAddresses maps a cache's name to the address in Options that reached it, which then
	// replaces its advertised address.
	seedAddresses map[string]string

	stopRefresh context.CancelFunc
	refresher   sync.WaitGroup
}

// DialRouter returns once a cache has described the cluster, and those of the region are connected.
// ctx bounds only that, and gives the clock.
func DialRouter(ctx context.Context, options RouterOptions) (*Router, error) {
	var stalls *watch.StallMonitor
	if !clock.IsReplaced(ctx) {
		stalls = watch.ProcessStalls
	}
	r := &Router{
		options: options, clock: clock.FromContext(ctx),
		endpoint: &wire.Endpoint{
			Network: newNetwork(options.DialContext), TLSConfig: options.TLSConfig, Token: options.Token,
			SendsImmediately: options.SendImmediately, Stalls: stalls,
		},
		refreshLock: make(chan struct{}, 1), seedAddresses: map[string]string{},
	}
	if err := r.endpoint.AdoptExpectedClusterID(ctx); err != nil {
		return nil, err
	}
	r.Pool = routing.NewPool(r.endpoint, wire.ServiceClient, r.clock)
	r.Pool.ReadTimeout = options.ReadTimeout
	r.Pool.IsStarting.Store(true)
	defer r.Pool.IsStarting.Store(false)
	startedAt := time.Now()
	if err := r.RefreshRoutes(ctx); err != nil {
		r.Pool.Close()
		return nil, err
	}
	r.watchPool = routing.NewPool(r.endpoint, wire.ServiceClient, r.clock)
	r.connectToRegion(ctx, time.Since(startedAt))
	refreshCtx, cancel := context.WithCancel(context.Background())
	r.stopRefresh = cancel
	r.refresher.Go(func() { r.refreshPeriodically(refreshCtx) })
	r.refresher.Go(func() { r.keepStandbyConnections(refreshCtx) })
	return r, nil
}

// Close ends every connection.
func (r *Router) Close() {
	r.isClosed.Store(true)
	r.stopRefresh()
	r.watchPool.Close()
	r.Pool.Close()
	r.refresher.Wait()
}

// GetRoutes returns the current routes.
func (r *Router) GetRoutes() *RouteTable { return r.routes.Load() }

// GetClusterID returns the ID of the cluster of the routes.
func (r *Router) GetClusterID() string { return r.endpoint.GetClusterID() }
