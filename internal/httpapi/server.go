package httpapi

import (
	"context"
	"net"
	"net/http"
	"net/url"
	"strings"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/clock"
	"github.com/betterfield/freshpath/internal/delivery"
	"github.com/betterfield/freshpath/internal/environment"
)

type connContextKey struct{}

// ConfigureServer prepares server, whose Handler is set, for the routes of RegisterKeyRoutes. It
// returns the listener to serve, whose connections drop expired replies.
func ConfigureServer(env *environment.Environment, server *http.Server, listener net.Listener) net.Listener {
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { next.ServeHTTP(w, escapeKey(r)) })
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connContextKey{}, conn)
	}
	expiredReplies := promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "freshpath_http_expired_replies_total", Help: "HTTP connections that were reset because a reply expired before its delivery.",
	})
	return &guardedListener{Listener: listener, clock: env.Clock, onExpired: expiredReplies.Inc}
}

// escapeKey makes a key one path segment. ServeMux would redirect one with "//" or "/.." to another key.
func escapeKey(r *http.Request) *http.Request {
	key, isKeyPath := strings.CutPrefix(r.URL.Path, keysPrefix)
	if !isKeyPath || !strings.Contains(key, "/") {
		return r
	}
	escaped := r.Clone(r.Context())
	escaped.URL.RawPath = keysPrefix + url.PathEscape(key)
	return escaped
}

type guardedListener struct {
	net.Listener
	clock     clock.Clock
	onExpired func()
}

func (l *guardedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return delivery.NewConn(conn, l.clock, l.onExpired), nil
}

// writeExpiringReply runs write, and drops the connection if its output is not delivered by expiresAt.
func writeExpiringReply(w http.ResponseWriter, r *http.Request, expiresAt clock.Time, write func()) {
	if conn, ok := r.Context().Value(connContextKey{}).(*delivery.Conn); ok {
		conn.SetExpiry(expiresAt)
		defer conn.SetExpiry(delivery.NoExpiry)
	}
	write()
	_ = http.NewResponseController(w).Flush()
}
