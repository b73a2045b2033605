package httpapi

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

type connContextKey struct{}

// ConfigureServer prepares server, whose Handler is set, for the routes of RegisterKeyRoutes. It
// returns the listener to serve, whose connections drop expired replies. TLS goes on top of it.
func ConfigureServer(env *environment.Environment, server *http.Server, listener net.Listener) net.Listener {
	next := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { next.ServeHTTP(w, escapeKey(r)) })
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if encrypted, isEncrypted := conn.(*tls.Conn); isEncrypted {
			conn = encrypted.NetConn()
		}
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
	return &replyConn{Conn: delivery.NewConn(conn, l.clock, l.onExpired)}, nil
}

// maxJoinedBytes bounds the output that a replyConn copies to save a system call.
const maxJoinedBytes = 64 << 10

var outputPool = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// replyConn can join the writes of one reply, which net/http splits after 4 KiB.
type replyConn struct {
	*delivery.Conn
	// mutex guards the writes, because crypto/tls also writes while net/http reads in the background.
	mutex sync.Mutex
	// output is nil outside writeExpiringReply.
	output *bytes.Buffer
}

func (c *replyConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.output != nil && c.output.Len()+len(data) <= maxJoinedBytes {
		return c.output.Write(data)
	}
	if err := c.flushOutput(); err != nil {
		return 0, err
	}
	return c.Conn.Write(data)
}

func (c *replyConn) setExpiry(expiresAt clock.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.SetExpiry(expiresAt)
}

// flushOutput resets the connection if it fails, because net/http counts the output as written.
func (c *replyConn) flushOutput() (err error) {
	if c.output != nil && c.output.Len() > 0 {
		if _, err = c.output.WriteTo(c.Conn); err != nil {
			c.Abort()
		}
		c.output.Reset()
	}
	return err
}

// writeExpiringReply runs write, and drops the connection if its output is not delivered by expiresAt.
func writeExpiringReply(w http.ResponseWriter, r *http.Request, expiresAt clock.Time, write func()) {
	if direct, isDirect := w.(*directReply); isDirect {
		direct.expiresAt = min(direct.expiresAt, expiresAt)
		write()
		return
	}
	if conn, ok := r.Context().Value(connContextKey{}).(*replyConn); ok {
		conn.mutex.Lock()
		conn.SetExpiry(expiresAt)
		conn.output = outputPool.Get().(*bytes.Buffer)
		conn.mutex.Unlock()
		defer func() {
			conn.mutex.Lock()
			defer conn.mutex.Unlock()
			_ = conn.flushOutput()
			outputPool.Put(conn.output)
			conn.output = nil
			conn.SetExpiry(delivery.NoExpiry)
		}()
	}
	write()
	_ = http.NewResponseController(w).Flush()
}
