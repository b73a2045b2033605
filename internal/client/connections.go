package client

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

const (
	// maxInitialConnections is the most caches of a region to which a client connects before its first read. In a
	// larger region it may never need most of them.
	maxInitialConnections = 16
	// A handshake is waited for during handshakeWaitFactor times as long as the first took, and at least describeStagger.
	handshakeWaitFactor = 4
	// A client keeps standby connections from standbyDelay on, while it sends a request for each route in every
	// maxBusyRouteGap.
	standbyDelay    = routing.StandbyInterval / 2
	maxBusyRouteGap = 2 * time.Second
)

// connectToRegion connects to one cache at a time. Clients that start together then have one handshake each in
// flight, and their reads wait for none. It reports no failure, because a read can do without any one cache.
func (r *Router) connectToRegion(ctx context.Context, firstDuration time.Duration) {
	routes := r.routes.Load().routes
	if len(routes) > maxInitialConnections {
		return
	}
	for _, i := range rand.Perm(len(routes)) {
		waitCtx, cancel := context.WithTimeout(ctx, max(describeStagger, handshakeWaitFactor*firstDuration))
		_, _ = routes[i].readOptions.Peers[0].GetCaller(waitCtx)
		cancel()
	}
}

// keepStandbyConnections connects a busy client to the other regions, one route at a time. At the loss of their region,
// the handshakes of all clients would otherwise take seconds of their processors and of the remaining caches'.
func (r *Router) keepStandbyConnections(ctx context.Context) {
	// The random phase spreads the handshakes of clients that start together.
	delay := standbyDelay + rand.N(routing.StandbyInterval/time.Duration(len(r.routes.Load().routes)))
	for checkedAt, checkedCount := time.Now(), int64(0); watch.Sleep(ctx, delay); {
		routes, requestCount := r.routes.Load().routes, r.Pool.RetryBudget.GetRequestCount()
		isBusy := requestCount-checkedCount >= int64(len(routes))*int64(time.Since(checkedAt)/maxBusyRouteGap)
		checkedAt, checkedCount, delay = time.Now(), requestCount, standbyDelay
		if !isBusy || routes[0].readOptions.RemotePeerCount == 0 {
			continue
		}
		for _, i := range rand.Perm(len(routes)) {
			routes[i].readOptions.KeepStandbyConnections()
			watch.Sleep(ctx, routing.StandbyInterval/time.Duration(len(routes)))
		}
		delay = 0
	}
}
