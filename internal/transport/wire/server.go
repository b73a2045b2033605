package wire

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
)

const (
	// acceptRetryDelay follows a failed accept, such as one at the file descriptor limit.
	acceptRetryDelay = 50 * time.Millisecond
	// maxClientPayloadBytes holds a read of the most and longest keys, or the largest transaction.
	maxClientPayloadBytes = 48 << 20
	// refusalTimeout is how long a refused connection is kept. Closing a socket that has unread input
	// resets it, and the peer would lose the error.
	refusalTimeout = time.Second
)

var errNotJoined = errors.New("the node has not joined a cluster yet")

// Guard authenticates the connections of a Server.
type Guard interface {
	// RequireTLS returns serve for the sockets that complete a TLS handshake.
	RequireTLS(serve func(context.Context, net.Conn)) func(context.Context, net.Conn)
	// AdmitConnection returns the context of conn's Handler, or why conn.Peer with token is refused.
	AdmitConnection(ctx context.Context, conn *Conn, token string) (context.Context, error)
}

// Handler serves one connection until it returns. ctx ends when the connection closes.
type Handler func(ctx context.Context, conn *Conn)

// Server dispatches accepted connections to the Handler of their Service.
type Server struct {
	// Guard is nil on a node without security.
	Guard Guard
	// ReplyMemory, unless it is nil, is charged for the unsent output of the connections.
	ReplyMemory *memory.Budget
	// OnObservation, if set, receives each Hello with an Observation from an authenticated node of any cluster.
	OnObservation func(peer Hello)
	// IsJoining keeps the cluster ID from all but the source members, while a single disk may have it.
	IsJoining atomic.Bool

	maxConnections int
	endpoint       *Endpoint
	handlers       map[Service]Handler
}

// NewServer returns a Server without services.
func NewServer(endpoint *Endpoint) *Server {
	return &Server{maxConnections: descriptors.ReadBudget(endpoint.Self.Role == topology.RoleCache).NodeConnections, endpoint: endpoint, handlers: map[Service]Handler{}}
}

// Handle registers handler. It must be called before the Server accepts a connection.
func (s *Server) Handle(service Service, handler Handler) { s.handlers[service] = handler }

// Serve accepts connections until ctx ends, and returns after their handlers have.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	serve := s.ServeSocket
	if s.Guard != nil {
		serve = s.Guard.RequireTLS(serve)
	}
	AcceptConnections(ctx, listener, descriptors.NewConnectionLimit(s.maxConnections), func(ctx context.Context, socket net.Conn) {
		if descriptors.GetSlot(ctx).IsRefused {
			RefuseSocket(socket, fmt.Sprintf("%smax number of connections reached: limit=%d\r\n", refusalPrefix, s.maxConnections))
		} else {
			serve(ctx, socket)
		}
	})
}

// RefuseSocket sends reply, a Redis error, and closes socket.
func RefuseSocket(socket net.Conn, reply string) {
	_ = socket.SetDeadline(time.Now().Add(refusalTimeout))
	_, _ = io.WriteString(socket, reply)
	_, _ = socket.Read(make([]byte, maxHelloBytes))
	_ = socket.Close()
}

// AcceptConnections runs serve on its own goroutine for each connection, with its descriptors.Slot. When
// ctx ends it closes listener, and it returns after every serve has.
func AcceptConnections(ctx context.Context, listener net.Listener, limit *descriptors.ConnectionLimit, serve func(context.Context, net.Conn)) {
	var connections sync.WaitGroup
	defer connections.Wait()
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	for {
		socket, err := listener.Accept()
		switch {
		case err == nil:
			socketCtx := limit.AdmitSocket(ctx, socket)
			connections.Go(func() {
				defer descriptors.GetSlot(socketCtx).Release()
				serve(socketCtx, socket)
			})
		case ctx.Err() != nil || errors.Is(err, net.ErrClosed):
			return
		default:
			time.Sleep(acceptRetryDelay)
		}
	}
}

// ServeSocket serves and closes one accepted connection, whose MagicByte is still unread.
func (s *Server) ServeSocket(ctx context.Context, socket net.Conn) { s.serveSocket(ctx, socket, false) }

// ServeAfterMagicByte is ServeSocket for a caller that has read the MagicByte to tell protocols apart.
func (s *Server) ServeAfterMagicByte(ctx context.Context, socket net.Conn) {
	s.serveSocket(ctx, socket, true)
}

func (s *Server) serveSocket(ctx context.Context, socket net.Conn, isMagicByteRead bool) {
	conn := newConn(AccelerateSocket(socket))
	ctx, cancel := context.WithCancel(ctx)
	conn.arrivals, conn.outputMemory.Budget, conn.onClosed = newArrivalEstimator(conn.transport), s.ReplyMemory, cancel
	defer conn.closeSocket()
	defer conn.Close()
	context.AfterFunc(ctx, conn.Close)
	timeout := time.AfterFunc(handshakeTimeout, conn.Close)
	defer timeout.Stop()
	if !isMagicByteRead {
		if first, err := conn.takeInput(1); err != nil || first[0] != MagicByte {
			return
		}
	}
	handlerCtx := ctx
	handler, rejection := s.acceptHello(conn)
	token := conn.Peer.Token
	conn.Peer.Token = ""
	if rejection == nil || errors.Is(rejection, errNotJoined) || errors.Is(rejection, ErrClusterMismatch) {
		s.reportObservation(ctx, conn)
	}
	if s.Guard != nil {
		var denial error
		if handlerCtx, denial = s.Guard.AdmitConnection(ctx, conn, token); errors.Is(denial, ErrUnconfirmedToken) {
			rejection = denial
		} else if denial != nil {
			rejection = UnauthorizedError(denial.Error())
		}
	}
	if conn.Peer.Service == ServiceClient {
		conn.payloadLimit = maxClientPayloadBytes
	} else if rejection == nil {
		rejection = s.acceptClusterVersion(ctx, conn)
	}
	announced := s.endpoint.ClusterVersion.GetActive()
	hello := Hello{Service: conn.Peer.Service}
	if rejection == nil && hello.Service == ServiceSettings && conn.Peer.Role == topology.RoleSource && s.endpoint.GetObservation != nil {
		hello.Observation = s.endpoint.GetObservation()
	}
	if err := s.endpoint.sendHello(conn, hello, rejection); err == nil && rejection == nil && timeout.Stop() {
		descriptors.GetSlot(ctx).MarkAuthenticated()
		if conn.nodeEndpoint != nil {
			s.endpoint.ClusterVersion.addNodeConn(conn, announced)
		}
		handler(handlerCtx, conn)
	}
}

func (s *Server) reportObservation(ctx context.Context, conn *Conn) {
	if s.OnObservation != nil && conn.Peer.Observation != nil && conn.Peer.ClusterID != "" && s.hasNodeAccess(ctx, conn) {
		s.OnObservation(conn.Peer)
	}
}

// hasNodeAccess reports whether the dialer is admitted without a token, which takes a node's certificate.
func (s *Server) hasNodeAccess(ctx context.Context, conn *Conn) bool {
	if s.Guard == nil {
		return true
	}
	_, err := s.Guard.AdmitConnection(ctx, conn, "")
	return err == nil
}

// acceptClusterVersion activates the cluster version of a node, and refuses any dialer that lacks the active one.
func (s *Server) acceptClusterVersion(ctx context.Context, conn *Conn) error {
	if conn.Peer.Name != "" && s.hasNodeAccess(ctx, conn) {
		conn.nodeEndpoint = s.endpoint
		if err := conn.activateClusterVersion(conn.Peer.ClusterVersion); err != nil {
			return err
		}
	}
	return version.CheckCluster(conn.Peer.ClusterVersions, "the cluster", s.endpoint.ClusterVersion.GetActive())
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
	case (clusterID == "" || s.IsJoining.Load()) && conn.Peer.Service != ServiceConsensus:
		return nil, errNotJoined
	}
	return handler, conn.negotiateVersion()
}
