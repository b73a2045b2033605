package wire

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"
)

// acceptRetryDelay follows a failed accept, such as one at the file descriptor limit.
const acceptRetryDelay = 50 * time.Millisecond

// Handler serves one connection until it returns. ctx ends when the connection closes.
type Handler func(ctx context.Context, conn *Conn)

// Server dispatches accepted connections to the Handler of their Service.
type Server struct {
	endpoint *Endpoint
	handlers map[Service]Handler
}

// NewServer returns a Server without services.
func NewServer(endpoint *Endpoint) *Server {
	return &Server{endpoint: endpoint, handlers: map[Service]Handler{}}
}

// Handle registers handler. It must be called before the Server accepts a connection.
func (s *Server) Handle(service Service, handler Handler) { s.handlers[service] = handler }

// Serve accepts connections until ctx ends, and returns after their handlers have.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	AcceptConnections(ctx, listener, s.ServeSocket)
}

// AcceptConnections runs serve on its own goroutine for each connection. When ctx ends it closes
// listener, and it returns after every serve has.
func AcceptConnections(ctx context.Context, listener net.Listener, serve func(context.Context, net.Conn)) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			connections.Go(func() { serve(ctx, socket) })
		case ctx.Err() != nil || errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

// ServeSocket serves and closes one accepted connection, whose MagicByte is still unread.
func (s *Server) ServeSocket(ctx context.Context, socket net.Conn) {
	conn := newConn(AccelerateSocket(socket))
	defer conn.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		select {
		case <-ctx.Done():
			conn.Close()
		case <-conn.closed:
			cancel()
		}
	}()
	timeout := time.AfterFunc(handshakeTimeout, conn.Close)
	defer timeout.Stop()
	if first, err := conn.reader.ReadByte(); err != nil || first != MagicByte {
		return
	}
	handler, rejection := s.acceptHello(conn)
	if err := s.endpoint.sendHello(conn, conn.Peer.Service, rejection); err == nil && rejection == nil && timeout.Stop() {
		handler(ctx, conn)
	}
}

func (s *Server) acceptHello(conn *Conn) (Handler, error) {
	clusterID := s.endpoint.GetClusterID()
	if err := s.endpoint.receiveHello(conn); err != nil {
		return nil, err
	}
	handler := s.handlers[conn.Peer.Service]
	switch {
	case handler == nil:
		return nil, fmt.Errorf("service=%q is not offered on this address", conn.Peer.Service)
	case clusterID == "" && conn.Peer.Service != ServiceConsensus:
		return nil, errors.New("the node has not joined a cluster yet")
	}
	return handler, nil
}
