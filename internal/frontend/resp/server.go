package resp

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/delivery"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/eventloop"
	"github.com/betterfield/freshpath/internal/transport/tlsconn"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// Server is the Redis front end of one cache.
type Server struct {
	env       *environment.Environment
	service   *service.Service
	serveWire func(context.Context, net.Conn)
	// assignments are what the CLUSTER commands advertise.
	assignments   *watch.Value[[]topology.Assignment]
	slotMigration atomic.Pointer[slotMigration]
	metrics       metrics
	startedAt     clock.Time
	// clockID identifies the clock that counts from startedAt. It is exact as a float64.
	clockID uint64

	connections      *descriptors.ConnectionLimit
	lastConnectionID atomic.Int64
	// notifiedClientActiveUntil is a clock.Time.
	notifiedClientActiveUntil atomic.Int64
}

type metrics struct {
	keys                   *service.KeyCounters
	repeatedKeys, shedKeys prometheus.Counter
	droppedConnections     *prometheus.CounterVec
}

// NewServer returns a Server. A connection whose first byte is wire.MagicByte goes to serveWire,
// after that byte.
func NewServer(
	requests *service.Service, assignments *watch.Value[[]topology.Assignment],
	serveWire func(context.Context, net.Conn),
) *Server {
	env := requests.Env
	s := &Server{env: env, service: requests, assignments: assignments, serveWire: serveWire, startedAt: env.Clock.Now()}
	s.connections = descriptors.NewConnectionLimit(descriptors.ReadBudget(true).ClientConnections)
	s.connections.HasBacklog = env.Admission.HasStandingQueue
	s.clockID = rand.Uint64N(1 << 53)
	s.slotMigration.Store(newSlotMigration())
	s.notifiedClientActiveUntil.Store(int64(s.startedAt))
	factory := promauto.With(env.Metrics)
	s.metrics = metrics{
		keys: requests.NewKeyCounters(prometheus.CounterOpts{
			Name: "freshpath_resp_keys_total", Help: "Keys read over the Redis protocol, by the status of their reply.",
		}),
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
	}, func() float64 { return float64(s.connections.CountConnections()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "freshpath_unsent_reply_bytes", Help: "Memory of large replies that clients have yet to read, over all protocols.",
	}, func() float64 { return float64(env.ReplyMemory.GetUsedBytes()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "freshpath_large_request_bytes", Help: "Memory of large requests that are arriving or being served, over all protocols.",
	}, func() float64 { return float64(env.InputMemory.GetUsedBytes()) })
	return s
}

// Serve accepts connections until ctx ends, and returns after they are closed. listener must have been
// opened after NewServer.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	var watching sync.WaitGroup
	defer watching.Wait()
	watching.Go(func() { s.watchAssignments(ctx) })
	swept := delivery.NewListener(listener, s.env.Clock, s.startedAt, &s.env.ReplyMemory, s.countDrop)
	swept.NodeName, swept.Loops = s.env.Self.Name, &eventloop.Group{
		GetMaxDelay: func() time.Duration { return s.env.Config.Load().Cache.GetCoalescingDelay() },
		GetMinDelay: func() time.Duration { return s.env.Config.Load().Cache.GetMinCoalescingDelay() },
	}
	wire.AcceptConnections(ctx, swept, s.connections, s.serveSocket)
}

func (s *Server) serveSocket(ctx context.Context, accepted net.Conn) {
	socket := accepted.(*delivery.Conn)
	if descriptors.GetSlot(ctx).IsRefused {
		s.refuseSocket(socket, "connection_limit", fmt.Errorf("max number of clients reached: limit=%d", s.connections.GetMaxCount()))
		return
	}
	switch ctx, plaintext, firstByte, err := s.negotiateProtocol(ctx, socket); {
	case err != nil:
	case firstByte == wire.MagicByte:
		if session, isEncrypted := plaintext.(*tlsconn.Conn); isEncrypted {
			session.Conn = socket.DetachInput()
		} else {
			plaintext = socket.DetachInput()
		}
		s.serveWire(ctx, plaintext)
	default:
		if session, isEncrypted := plaintext.(*tlsconn.Conn); isEncrypted {
			socket.EnableEncryption(session)
		}
		newConnection(ctx, s, socket).serve(firstByte)
	}
}

func (s *Server) refuseSocket(socket net.Conn, reason string, err error) {
	s.countDrop(reason)
	wire.RefuseSocket(socket, formatError(err))
}

func (s *Server) countDrop(reason string) { s.metrics.droppedConnections.WithLabelValues(reason).Inc() }
