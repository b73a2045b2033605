package resp

import (
	"context"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/transport/delivery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	// defaultMaxConnections counts Redis clients and Go clients together.
	defaultMaxConnections = 50_000
	// lingerTimeout is how long input is discarded after a final error. Closing a socket that has
	// unread input resets it, and the client would lose the error.
	lingerTimeout = time.Second
)

// Server is the Redis front end of one cache.
type Server struct {
	env       *environment.Environment
	reader    lookup.Reader
	committer commit.Committer
	serveWire func(context.Context, net.Conn)
	poller    delivery.Poller
	metrics   metrics
	startedAt clock.Time
	catalog   atomic.Pointer[catalog]

	maxConnections   int64
	connectionCount  atomic.Int64
	lastConnectionID atomic.Int64
	// largeInputBytes is the size of all input buffers that have outgrown inputBufferBytes.
	largeInputBytes atomic.Int64
}

type metrics struct {
	keys                   *prometheus.CounterVec
	repeatedKeys, shedKeys prometheus.Counter
	droppedConnections     *prometheus.CounterVec
}

// NewServer returns a Server. A connection whose first byte is wire.MagicByte goes to serveWire,
// with that byte unread.
func NewServer(env *environment.Environment, reader lookup.Reader, committer commit.Committer, serveWire func(context.Context, net.Conn)) *Server {
	s := &Server{env: env, reader: reader, committer: committer, serveWire: serveWire, startedAt: env.Clock.Now(), maxConnections: defaultMaxConnections}
	s.catalog.Store(&catalog{})
	if prefetcher, canPrefetch := reader.(keyPrefetcher); canPrefetch {
		s.poller.PrepareRound = func(receivers []delivery.Receiver) { prefetchRound(prefetcher, receivers) }
	}
	factory := promauto.With(env.Metrics)
	s.metrics = metrics{
		keys: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "freshpath_resp_keys_total", Help: "Keys read over the Redis protocol, by the status of their reply.",
		}, []string{"path", "status"}),
		repeatedKeys: factory.NewCounter(prometheus.CounterOpts{
			Name: "freshpath_resp_repeated_keys_total", Help: "Keys read again because their first answer aged or fell below the connection's floor.",
		}),
		shedKeys: factory.NewCounter(prometheus.CounterOpts{
			Name: "freshpath_resp_shed_keys_total", Help: "Keys refused without a lookup, because the node was overloaded.",
		}),
		droppedConnections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "freshpath_resp_dropped_connections_total", Help: "Connections that the server ended, by reason.",
		}, []string{"reason"}),
	}
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "freshpath_resp_connections", Help: "Open connections of Redis clients and Go clients.",
	}, func() float64 { return float64(s.connectionCount.Load()) })
	return s
}

// Serve accepts connections until ctx ends, and returns after they are closed.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	wire.AcceptConnections(ctx, listener, s.serveSocket)
}

func (s *Server) serveSocket(ctx context.Context, socket net.Conn) {
	defer s.connectionCount.Add(-1)
	if s.connectionCount.Add(1) > s.maxConnections {
		s.refuseSocket(socket, "connection_limit", fmt.Errorf("max number of clients reached: limit=%d", s.maxConnections))
		return
	}
	switch ctx, socket, firstByte, err := s.negotiateProtocol(ctx, socket); {
	case err != nil:
	case firstByte == wire.MagicByte:
		s.serveWire(ctx, &prefixedConn{Conn: wire.AccelerateSocket(socket), prefix: []byte{firstByte}})
	default:
		newConnection(ctx, s, socket).serve(firstByte)
	}
}

func (s *Server) refuseSocket(socket net.Conn, reason string, err error) {
	s.countDrop(reason)
	wire.RefuseSocket(socket, formatError(err))
}

func (s *Server) countDrop(reason string) { s.metrics.droppedConnections.WithLabelValues(reason).Inc() }

// prefixedConn returns bytes that were already read before the rest of the input.
type prefixedConn struct {
	net.Conn
	prefix []byte
}

func (c *prefixedConn) Read(buffer []byte) (int, error) {
	if len(c.prefix) == 0 {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.prefix)
	c.prefix = c.prefix[byteCount:]
	return byteCount, nil
}
