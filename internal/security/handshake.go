package security

import (
	"context"
	"crypto/tls"
	"net"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
)

// The estimates of the memory that a connection holds before it has authenticated.
const (
	// socketBytes covers its goroutine and the state of crypto/tls.
	socketBytes = 16 << 10
	// requestBufferBytes covers the buffers of an incomplete record and an incomplete request.
	requestBufferBytes = 80 << 10
	// A byte of input is copied between growing buffers. One of a request can also be a parsed header.
	helloInputFactor   = 4
	requestInputFactor = 16
)

// ChargeSocket starts to count the memory of the connection of ctx, until it has authenticated. g may be nil.
func (g *Guard) ChargeSocket(ctx context.Context) {
	if g != nil {
		descriptors.GetSlot(ctx).ChargeMemory(socketBytes)
	}
}

// AcceptTLS performs the handshake of socket, from which prefix was read, and closes it on failure. It follows
// ChargeSocket. The returned context is for GetPrincipal.
func (g *Guard) AcceptTLS(ctx context.Context, socket net.Conn, prefix []byte) (context.Context, *tlsconn.Conn, error) {
	slot := descriptors.GetSlot(ctx)
	conn, err := tlsconn.Accept(ctx, &meteredSocket{Conn: socket, slot: slot}, prefix, g.identity.serverConfig)
	if err != nil {
		g.failures.WithLabelValues("handshake").Inc()
		return ctx, nil, err
	}
	conn.Conn = socket
	bufferBytes := requestBufferBytes
	conn.ObserveInput(func(byteCount int) bool {
		defer func() { bufferBytes = 0 }()
		return slot.ChargeMemory(bufferBytes + requestInputFactor*byteCount)
	})
	return context.WithValue(ctx, principalKey{}, identifyPeer(new(conn.GetState()))), conn, nil
}

// waitForHandshakeTurn is the tls.Config.GetConfigForClient of every listener: it follows the complete ClientHello,
// and precedes all cryptography.
func waitForHandshakeTurn(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	ctx, cancel := context.WithTimeout(hello.Context(), tlsconn.HandshakeTimeout)
	defer cancel()
	return nil, descriptors.GetSlot(ctx).WaitForHandshakeTurn(ctx)
}

// meteredSocket is below a server's TLS session. It charges the input to slot.
type meteredSocket struct {
	net.Conn
	slot       *descriptors.Slot
	hasWritten atomic.Bool
}

func (s *meteredSocket) Read(buffer []byte) (int, error) {
	byteCount, err := s.Conn.Read(buffer)
	factor := helloInputFactor
	if s.hasWritten.Load() {
		factor = requestInputFactor
	}
	s.slot.ChargeMemory(factor * byteCount)
	return byteCount, err
}

func (s *meteredSocket) Write(data []byte) (int, error) {
	s.hasWritten.Store(true)
	return s.Conn.Write(data)
}

// WrapListener returns listener with TLS, unless g is nil. It offers no HTTP/2, whose streams could not
// expire one by one. AdmitHTTPConnection must precede the use of each connection.
func (g *Guard) WrapListener(listener net.Listener) net.Listener {
	if g == nil {
		return listener
	}
	return tls.NewListener(meteredListener{listener}, g.identity.serverConfig)
}

type meteredListener struct{ net.Listener }

func (l meteredListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &meteredSocket{Conn: socket}, nil
}

// AdmitHTTPConnection gives conn, which is from WrapListener, a slot of limit. It returns the context of its handshake,
// and its socket, because closing the session could block. g may be nil.
func (g *Guard) AdmitHTTPConnection(ctx context.Context, limit *descriptors.ConnectionLimit, conn net.Conn) (context.Context, net.Conn) {
	if g == nil {
		return limit.AdmitSocket(ctx, conn), conn
	}
	metered := conn.(*tls.Conn).NetConn().(*meteredSocket)
	ctx = limit.AdmitSocket(ctx, metered.Conn)
	metered.slot = descriptors.GetSlot(ctx)
	g.ChargeSocket(ctx)
	return ctx, metered.Conn
}
