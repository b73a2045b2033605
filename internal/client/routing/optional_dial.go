package routing

import (
	"math/rand/v2"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// An optional dial follows dialCheckCount timers of up to maxDialCheckDelay each.
const (
	dialCheckCount    = 3
	maxDialCheckDelay = 30 * time.Millisecond
)

// requestConnection starts a dial that no read waits for, unless this process is short of processor time. Its reads
// are then late on every node, and handshakes would make them later still. It takes no lock of a connection.
func (p *Peer) requestConnection() {
	if p.isRunning.Load() || p.isDialRequested.Swap(true) {
		return
	}
	p.pool.startGoroutine(func() {
		defer p.isDialRequested.Store(false)
		for range dialCheckCount {
			startedAt, delay := time.Now(), rand.N(maxDialCheckDelay)
			if !watch.Sleep(p.pool.ctx, delay) || time.Since(startedAt) > delay+wire.StallDuration {
				return
			}
		}
		p.FindCaller()
	})
}

// requestRemoteConnections connects to every other region, because only their round trips tell which is the nearest.
func (o *ReadOptions) requestRemoteConnections() {
	for _, peer := range o.listRemotePeers() {
		peer.requestConnection()
	}
}
