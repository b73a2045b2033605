package wire

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// Network opens byte streams. Fault injection wraps it, and the simulation replaces it.
type Network interface {
	Dial(ctx context.Context, address string) (net.Conn, error)
	Listen(ctx context.Context, address string) (net.Listener, error)
}

// TCPSocket is a net.TCPConn or an equivalent.
type TCPSocket interface {
	net.Conn
	syscall.Conn
	CloseWrite() error
	SetLinger(seconds int) error
	SetReadBuffer(byteCount int) error
}

// TCP is the operating system's Network.
type TCP struct {
	// ConnectsOnce leaves the repetition of a SYN to the kernel. The attempts of connectRepeatedly, from thousands of
	// dialers, would keep a host's network saturated.
	ConnectsOnce bool
	// KeepAliveIdle is the silence before a dialed socket's first keepalive probe. Zero is the default of package net.
	KeepAliveIdle time.Duration
}

// Dial implements Network.
func (t TCP) Dial(ctx context.Context, address string) (socket net.Conn, err error) {
	dialer := net.Dialer{KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: t.KeepAliveIdle}}
	connect := func(ctx context.Context) (net.Conn, error) { return dialer.DialContext(ctx, "tcp", address) }
	if t.ConnectsOnce {
		socket, err = connect(ctx)
	} else {
		socket, err = connectRepeatedly(ctx, connect)
	}
	if wrap, isSet := ctx.Value(socketWrapperKey{}).(SocketWrapper); isSet && err == nil {
		return wrap(socket.(*net.TCPConn))
	}
	return AccelerateSocket(socket), err
}

// SocketWrapper returns the replacement of a dialed socket.
type SocketWrapper func(*net.TCPConn) (net.Conn, error)

type socketWrapperKey struct{}

// WithSocketWrapper returns a context with which TCP.Dial applies wrap, below fault injection and encryption.
func WithSocketWrapper(ctx context.Context, wrap SocketWrapper) context.Context {
	return context.WithValue(ctx, socketWrapperKey{}, wrap)
}

// reconnectInterval is above the round trip between two regions.
const reconnectInterval = 250 * time.Millisecond

// connectRepeatedly returns the first outcome of connect. The kernel repeats a lost SYN only after 1 s and 3 s,
// so a short attempt starts in each reconnectInterval, while the first one continues for a slow link.
func connectRepeatedly(ctx context.Context, connect func(context.Context) (net.Conn, error)) (net.Conn, error) {
	ctx, cancel := context.WithCancel(ctx)
	var repeated net.Conn
	var repeater sync.WaitGroup
	repeater.Go(func() {
		for delay := reconnectInterval; repeated == nil && watch.Sleep(ctx, delay); {
			deadline := time.Now().Add(reconnectInterval)
			attemptCtx, cancelAttempt := context.WithDeadline(ctx, deadline)
			repeated, _ = connect(attemptCtx) // The first attempt reports a failure.
			cancelAttempt()
			delay = time.Until(deadline)
		}
		cancel()
	})
	socket, err := connect(ctx)
	cancel()
	if repeater.Wait(); repeated == nil {
		return socket, err
	}
	if err == nil {
		_ = socket.Close()
	}
	return repeated, nil
}

// Listen implements Network.
func (TCP) Listen(ctx context.Context, address string) (net.Listener, error) {
	// A Multipath TCP socket has no TCP_USER_TIMEOUT, with which package delivery expires replies. Such a client falls back to TCP.
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	return config.Listen(ctx, "tcp", address)
}
