package client

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	// maxInitialConnections is the most caches of a region to which a client connects before its first read. In a
	// larger region it may never need most of them.
	maxInitialConnections = 16
	// A handshake is waited for during handshakeWaitFactor times as long as the first took, and at least describeStagger.
	handshakeWaitFactor = 4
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
