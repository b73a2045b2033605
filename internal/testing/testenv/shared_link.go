package testenv

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const linkChunkBytes = 4 << 10

// SharedLink limits the input of dialed connections, which get equal shares of its rate.
type SharedLink struct {
	limiter *rate.Limiter
	// ByteCount is the size of all input so far.
	ByteCount atomic.Int64
}

// NewSharedLink returns a SharedLink without connections.
func NewSharedLink(bytesPerSecond int) *SharedLink {
	return &SharedLink{limiter: rate.NewLimiter(rate.Limit(bytesPerSecond), linkChunkBytes)}
}

// LimitInput puts l between senders and the later dials of env.
func (l *SharedLink) LimitInput(env *environment.Environment, senders ...topology.Node) {
	env.Endpoint.Network = limitedNetwork{Network: env.Endpoint.Network, link: l, senders: senders}
}

// StallInput holds all input back for duration.
func (l *SharedLink) StallInput(duration time.Duration) {
	for range int(duration.Seconds() * float64(l.limiter.Limit()) / linkChunkBytes) {
		l.limiter.ReserveN(time.Now(), linkChunkBytes)
	}
}

type limitedNetwork struct {
	wire.Network
	link    *SharedLink
	senders []topology.Node
}

func (n limitedNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	socket, err := n.Network.Dial(ctx, address)
	if err != nil || !slices.ContainsFunc(n.senders, func(node topology.Node) bool { return node.NodeAddress == address }) {
		return socket, err
	}
	conn := limitedConn{Conn: socket, link: n.link}
	conn.ctx, conn.cancel = context.WithCancel(context.Background())
	return conn, nil
}

type limitedConn struct {
	net.Conn
	link *SharedLink
	// ctx ends with the connection.
	ctx    context.Context
	cancel context.CancelFunc
}

func (c limitedConn) Close() error {
	c.cancel()
	return c.Conn.Close()
}

func (c limitedConn) Read(buffer []byte) (int, error) {
	byteCount, err := c.Conn.Read(buffer[:min(len(buffer), linkChunkBytes)])
	watch.Sleep(c.ctx, c.link.limiter.ReserveN(time.Now(), byteCount).Delay())
	c.link.ByteCount.Add(int64(byteCount))
	return byteCount, err
}
