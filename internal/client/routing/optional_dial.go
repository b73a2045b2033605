package routing

import (
	"slices"
	"time"
)

const (
	// StandbyInterval separates two calls of KeepStandbyConnections.
	StandbyInterval       = idleTimeout / 2
	standbyRedialDuration = time.Second
	// A TLS handshake costs both ends as much as 15 reads. Without a limit, the dials for the hedges of one stall
	// prolong it until every client is connected to every cache.
	requestsPerOptionalDial = 100
	maxHedgeDialDebt        = 2 * requestsPerOptionalDial
	maxDiversionDialDebt    = 4 * requestsPerOptionalDial
)

// KeepStandbyConnections connects to the peers in other regions while the first one is in use. Each call dials at most
// once, and keeps an open connection for another idleTimeout.
func (o *ReadOptions) KeepStandbyConnections() {
	if !o.Peers[0].IsConnected() {
		return
	}
	for _, peer := range o.listRemotePeers() {
		peer.standbyKeptAt.Store(new(time.Now()))
		peer.startConnection()
	}
}

// requestConnection starts a dial that no read waits for. It takes no lock of a connection.
func (p *Peer) requestConnection() {
	if !p.isRunning.Load() {
		p.FindCaller()
	}
}

// requestOptionalConnection is requestConnection while later requests owe at most maxDebt for the shard's dials.
func (o *ReadOptions) requestOptionalConnection(peer *Peer, maxDebt int64) {
	if peer.isRunning.Load() {
		return
	}
	budget := peer.pool.selectBudget(o)
	cost, requestCount := budget.optionalDialCost.Load(), budget.retries.GetRequestCount()
	if next := max(cost, requestCount) + requestsPerOptionalDial; next-requestCount <= maxDebt &&
		budget.optionalDialCost.CompareAndSwap(cost, next) {
		peer.requestConnection()
	}
}

// prefersRemotePeers reports whether a client moves load to the owner in another region before the caches of its own.
// Those lack the keys, and share the first one's replicas and perhaps its machine.
func (o *ReadOptions) prefersRemotePeers() bool {
	isUsable := func(peer *Peer) bool { return peer.IsConnected() && !peer.IsEjected() }
	return o.RequiresFresh && slices.ContainsFunc(o.listRemotePeers(), isUsable)
}

func (p *Peer) isStandby() bool {
	keptAt := p.standbyKeptAt.Load()
	return keptAt != nil && time.Since(*keptAt) < idleTimeout
}

// getRedialDuration returns for how long after its last use a lost connection is redialed. A cache that returns would
// otherwise get the handshakes of every region's clients at once.
func (p *Peer) getRedialDuration() time.Duration {
	if p.isStandby() {
		return standbyRedialDuration
	}
	return idleTimeout
}
