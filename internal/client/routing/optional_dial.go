package routing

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
