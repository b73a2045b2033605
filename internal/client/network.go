package client

import (
	"context"
	"errors"
	"net"
	"time"

	"github.com/betterfield/freshpath/internal/client/routing"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// keepAliveIdle is below the idle timeouts of address translators. Pings detect the failures of connections in use, so
// the probes serve only standby connections, of which a cache has thousands.
const keepAliveIdle = time.Minute

func newNetwork(dial dialerNetwork) wire.Network {
	if dial != nil {
		return resettingNetwork{dial}
	}
	return resettingNetwork{wire.TCP{ConnectsOnce: true, KeepAliveIdle: keepAliveIdle}}
}

// resettingNetwork makes the kernel discard the unsent output of a socket that is closed. It would otherwise go on
// sending the commits of a killed process, which has not waited for their expiry.
type resettingNetwork struct{ wire.Network }

func (n resettingNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	startedAt := time.Now()
	socket, err := n.Network.Dial(ctx, address)
	if err == nil {
		routing.ReportConnectDuration(ctx, time.Since(startedAt))
	}
	if tcp, isTCP := socket.(interface{ SetLinger(int) error }); isTCP && err == nil {
		_ = tcp.SetLinger(0) // It fails only if the socket is closed, which the handshake reports.
	}
	return socket, err
}

// dialerNetwork is a wire.Network that can only dial.
type dialerNetwork func(ctx context.Context, address string) (net.Conn, error)

func (dial dialerNetwork) Dial(ctx context.Context, address string) (net.Conn, error) {
	return dial(ctx, address)
}

func (dialerNetwork) Listen(context.Context, string) (net.Listener, error) {
	return nil, errors.ErrUnsupported
}
