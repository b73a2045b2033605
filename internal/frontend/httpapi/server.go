package httpapi

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/delivery"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// The limits of every role's HTTP server.
const (
	headerTimeout  = 10 * time.Second
	bodyTimeout    = 30 * time.Second
	idleTimeout    = 2 * time.Minute
	maxHeaderBytes = 64 << 10
)

// StartTimeout is how long a request waits for a cache that is starting. With a read, that stays below
// service.RequestTimeout.
const StartTimeout = 750 * time.Millisecond

// Server is the HTTP server of a cache. fasthttp parses the requests. The replies are written here,
// because each has an expiry (journal/http-speed.md).
type Server struct {
	env         *environment.Environment
	otherRoutes http.Handler
	// keyRoutes is nil while the node starts.
	keyRoutes      *watch.Value[*api]
	createdAt      clock.Time
	maxConnections int
	// clockID identifies the clock that counts from createdAt.
	clockID    string
	watchCount atomic.Int64

	shedRequests, expiredReplies prometheus.Counter
}

// NewServer returns a Server that passes every request to otherRoutes, behind security.Guard.WrapHandler,
// unless it is for a key route. Their bodies and replies are buffered.
func NewServer(env *environment.Environment, otherRoutes http.Handler) *Server {
	factory := promauto.With(env.Metrics)
	s := &Server{
		env: env, createdAt: env.Clock.Now(), maxConnections: descriptors.ReadBudget(true).HTTPConnections,
		keyRoutes: watch.NewValue[*api](nil), clockID: rand.Text(),
		shedRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "freshpath_http_shed_requests_total", Help: "Pipelined HTTP reads refused without a lookup, because the node was overloaded.",
		}),
		expiredReplies: factory.NewCounter(prometheus.CounterOpts{
			Name: "freshpath_http_expired_replies_total", Help: "HTTP connections that were reset because a reply was not delivered in time.",
		}),
	}
	s.otherRoutes = env.Guard.WrapHandler(s.withSlowLog(otherRoutes))
	return s
}

// EnableKeyRoutes starts to serve the key, batch read and commit routes.
func (s *Server) EnableKeyRoutes(requests *service.Service) {
	s.keyRoutes.Store(&api{env: s.env, service: requests, keyCounters: requests.NewKeyCounters(prometheus.CounterOpts{
		Name: "freshpath_http_keys_total", Help: "Keys read over HTTP, by the status of their reply.",
	})})
}

// waitForKeyRoutes returns nil if the node is still starting after StartTimeout.
func (s *Server) waitForKeyRoutes(ctx context.Context) *api {
	routes, enabled := s.keyRoutes.Watch()
	if routes == nil {
		select {
		case <-enabled:
		case <-time.After(StartTimeout):
		case <-ctx.Done():
		}
	}
	return s.keyRoutes.Load()
}

// Serve accepts connections until ctx ends, and returns after they are closed. listener must have been
// opened after NewServer.
func (s *Server) Serve(ctx context.Context, listener net.Listener) {
	swept := delivery.NewListener(listener, s.env.Clock, s.createdAt, &s.env.ReplyMemory, func(string) {
		s.expiredReplies.Inc()
	})
	swept.NodeName = s.env.Self.Name
	limit := descriptors.NewConnectionLimit(s.maxConnections)
	wire.AcceptConnections(ctx, swept, limit, func(ctx context.Context, socket net.Conn) {
		(&connection{server: s, ctx: ctx, socket: socket.(*delivery.Conn), slot: descriptors.GetSlot(ctx)}).serve()
	})
}

func newConnectionLimitFailure(maxConnections int) *service.Failure {
	return newUnavailableError(fmt.Sprintf("max number of HTTP connections reached: limit=%d", maxConnections))
}
