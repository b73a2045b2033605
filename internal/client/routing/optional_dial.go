package routing

// StandbyInterval separates two calls of KeepStandbyConnections.
const StandbyInterval = idleTimeout / 2

// KeepStandbyConnections connects to the peers in other regions while the first one is in use. Each call dials at most
// once, and keeps an open connection for another idleTimeout.
func (o *ReadOptions) KeepStandbyConnections() {
	if !o.Peers[0].isConnected() {
		return
	}
	for _, peer := range o.listRemotePeers() {
		peer.isStandby.Store(true)
		peer.startConnection()
	}
}

// requestConnection starts a dial that no read waits for. It takes no lock of a connection.
func (p *Peer) requestConnection() {
	if !p.isRunning.Load() {
		p.FindCaller()
	}
}

// requestRemoteConnections connects to every other region, because only their round trips tell which is the nearest.
func (o *ReadOptions) requestRemoteConnections() {
	for _, peer := range o.listRemotePeers() {
		peer.requestConnection()
	}
}
