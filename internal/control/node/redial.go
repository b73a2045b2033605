package node

import (
	"context"
	"net"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// redialInterval is multiplied by stream.ComputeIntervalFactor.
const redialInterval = 200 * time.Millisecond

// redialPacer is the Network of a node below the heads. In a large cluster it holds each dial of an
// address that has failed until the node's next redialInterval, so that hundreds of nodes neither spin on a
// dead upstream nor reconnect to it at the same moment.
type redialPacer struct {
	wire.Network
	env             *environment.Environment
	failedAddresses sync.Map
}

func (p *redialPacer) Dial(ctx context.Context, address string) (net.Conn, error) {
	_, hasFailed := p.failedAddresses.Load(address)
	if factor := stream.ComputeIntervalFactor(p.env.Topology.Load()); hasFailed && factor > 1 &&
		!watch.Sleep(ctx, watch.ComputeTickDelay(p.env.Self.Name, factor.Multiply(redialInterval))) {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: ctx.Err()}
	}
	socket, err := p.Network.Dial(ctx, address)
	if err != nil {
		p.failedAddresses.Store(address, nil)
	} else {
		p.failedAddresses.Delete(address)
	}
	return socket, err
}
