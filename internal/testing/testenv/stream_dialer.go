package testenv

import (
	"context"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/stream"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// StreamDialer is a stream.Dialer that opens a connection for each call.
type StreamDialer struct{ Endpoint *wire.Endpoint }

// DialStream implements stream.Dialer.
func (d StreamDialer) DialStream(ctx context.Context, upstream topology.Node) (*wire.Conn, error) {
	return d.Endpoint.Dial(ctx, upstream.NodeAddress, wire.ServiceStream)
}

// GetCaller implements stream.Dialer.
func (d StreamDialer) GetCaller(upstream topology.Node) stream.Caller {
	return dialingCaller{endpoint: d.Endpoint, address: upstream.NodeAddress}
}

type dialingCaller struct {
	endpoint *wire.Endpoint
	address  string
}

func (c dialingCaller) Call(ctx context.Context, method wire.Kind, encode wire.Encoder) ([]byte, error) {
	caller, err := c.endpoint.DialCaller(ctx, c.address, wire.ServiceRead)
	if err != nil {
		return nil, err
	}
	defer caller.Close()
	return caller.Call(ctx, method, encode)
}
