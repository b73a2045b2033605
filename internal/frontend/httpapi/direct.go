package httpapi

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/betterfield/freshpath/internal/config/environment"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

// deadlineSlack is how much of the idle timeout a connection may lose, so that few requests move its timer.
const deadlineSlack = time.Second

const shedBody = `{"code":"` + codeStale + `","error":"overloaded: reads arrive faster than this node can answer them"}` + "\n"

var shedReply = fmt.Sprintf("HTTP/1.1 503 Service Unavailable\r\nRetry-After: 1\r\nCache-Control: no-store\r\n"+
	"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", len(shedBody), shedBody)

// ServeDirectly returns the listener to serve in place of that of ConfigureServer, or of TLS on top of
// it. Its connections pass the usual requests of the key routes to server.Handler themselves, at a third
// of the cost (journal/http-speed.md). From any other request on, net/http serves the connection.
// ServeDirectly must be the last to change server, which needs a ReadHeaderTimeout and an IdleTimeout.
func ServeDirectly(env *environment.Environment, server *http.Server, listener net.Listener) net.Listener {
	addValues := server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		c := conn.(interface{ getDirectConn() *directConn }).getDirectConn()
		ctx = addValues(ctx, c.Conn)
		c.socket = ctx.Value(connContextKey{}).(*replyConn)
		template := &http.Request{Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{}, RemoteAddr: c.RemoteAddr().String()}
		c.parser.template = *template.WithContext(ctx)
		return ctx
	}
	shedRequests := promauto.With(env.Metrics).NewCounter(prometheus.CounterOpts{
		Name: "freshpath_http_shed_requests_total", Help: "Pipelined HTTP reads refused without a lookup, because the node was overloaded.",
	})
	return &directListener{Listener: listener, env: env, server: server, shedRequests: shedRequests}
}

type directListener struct {
	net.Listener
	env          *environment.Environment
	server       *http.Server
	shedRequests prometheus.Counter
}

func (l *directListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &directConn{Conn: conn, listener: l}
	c.reply = directReply{conn: c, header: http.Header{}, expiresAt: delivery.NoExpiry}
	if _, isEncrypted := conn.(*tls.Conn); isEncrypted {
		return encryptedDirectConn{c}, nil
	}
	return c, nil
}

// directConn serves requests inside the first Read of net/http, which returns only when it is needed.
type directConn struct {
	net.Conn
	listener *directListener
	socket   *replyConn
	parser   requestParser
	reply    directReply
	// input is the unhandled part of buffer.
	buffer, input []byte
	isDelegated   bool
	err           error
	// turnBytes is the pipelined input of the current turn, which isShedding applies to.
	turnBytes  int
	isShedding bool
}

func (c *directConn) getDirectConn() *directConn { return c }

// encryptedDirectConn hides its tls.Conn from net/http, and so performs the handshake in its place.
type encryptedDirectConn struct{ *directConn }

// ConnectionState is called by net/http before its first Read.
func (c encryptedDirectConn) ConnectionState() tls.ConnectionState {
	session := c.Conn.(*tls.Conn)
	ctx, cancel := context.WithTimeout(c.parser.template.Context(), c.listener.server.ReadHeaderTimeout)
	defer cancel()
	if err := session.HandshakeContext(ctx); err != nil {
		if headerErr, isPlaintext := errors.AsType[tls.RecordHeaderError](err); isPlaintext && headerErr.Conn != nil {
			_, _ = io.WriteString(headerErr.Conn, "HTTP/1.0 400 Bad Request\r\n\r\nClient sent an HTTP request to an HTTPS server.\n")
		}
		c.listener.env.Logger.Warn("HTTPS handshake failed", "client", c.RemoteAddr(), "error", err)
		c.err = io.EOF
	}
	c.parser.template.TLS = new(session.ConnectionState())
	return *c.parser.template.TLS
}

// CloseWrite lets net/http end its output before it closes a connection with unread input.
func (c *directConn) CloseWrite() error {
	return c.Conn.(interface{ CloseWrite() error }).CloseWrite()
}

func (c *directConn) Read(data []byte) (int, error) {
	if !c.isDelegated && c.err == nil {
		if c.isDelegated = c.serveRequests(); !c.isDelegated {
			c.err = io.EOF // net/http would reply to most other errors.
		}
	}
	switch {
	case c.err != nil:
		return 0, c.err
	case len(c.input) == 0:
		c.buffer, c.input = nil, nil
		return c.Conn.Read(data)
	}
	byteCount := copy(data, c.input)
	c.input = c.input[byteCount:]
	return byteCount, nil
}

// serveRequests returns true at an unusual request, and false if the connection must be closed.
func (c *directConn) serveRequests() (isDelegated bool) {
	server := c.listener.server
	c.buffer = make([]byte, maxDirectHeadBytes)
	// timeout is what the read deadline was set to at deadlineSetAt. net/http has set the first.
	timeout, deadlineSetAt := server.ReadHeaderTimeout, time.Now()
	for neededBytes := 1; c.readInput(neededBytes) == nil; {
		now, inputBytes := time.Now(), len(c.input)
		c.reply.setDate(now)
		outcome, length := c.serveInput()
		if c.reply.flushOutput(); c.reply.err != nil {
			return false
		}
		nextTimeout := server.ReadHeaderTimeout
		if neededBytes = len(c.input) + 1; outcome == outcomeIncompleteBody {
			nextTimeout, neededBytes = bodyTimeout, length
		} else if len(c.input) == 0 {
			nextTimeout = server.IdleTimeout
		}
		// Only a complete request extends a deadline. Its handler may have taken long.
		if hasServed := len(c.input) < inputBytes; nextTimeout != timeout || hasServed && time.Since(deadlineSetAt) > min(deadlineSlack, timeout/16) {
			timeout, deadlineSetAt = nextTimeout, time.Now()
			_ = c.SetReadDeadline(deadlineSetAt.Add(timeout))
		}
		if outcome == outcomeUnusual {
			return true
		}
	}
	return false
}

// readInput extends input to at least neededBytes.
func (c *directConn) readInput(neededBytes int) error {
	if c.turnBytes > 0 {
		c.buffer = slices.Grow(c.buffer[:0], delivery.ReadBufferBytes)
	}
	c.buffer = append(slices.Grow(c.buffer[:0], neededBytes), c.input...)
	byteCount, err := io.ReadAtLeast(c.Conn, c.buffer[len(c.buffer):cap(c.buffer)], neededBytes-len(c.buffer))
	c.input = c.buffer[:len(c.buffer)+byteCount]
	return err
}

// serveInput serves the complete requests of input, and returns the result of parsing the next.
func (c *directConn) serveInput() (outcome parseOutcome, length int) {
	for len(c.input) > 0 && c.reply.err == nil {
		if outcome, length = c.parser.parseRequest(c.input); outcome != outcomeComplete {
			return outcome, length
		}
		c.input = c.input[length:]
		// A client that waits for each reply has no turns, and is never shed.
		if len(c.input) > 0 {
			c.turnBytes += length
		} else {
			c.isShedding = false
		}
		c.serveRequest(&c.parser.request)
		if c.turnBytes >= delivery.ReadBufferBytes {
			c.reply.flushOutput()
			c.turnBytes, c.isShedding = 0, c.socket.EndTurn()
		}
	}
	return outcomeIncompleteHead, 0
}

func (c *directConn) serveRequest(request *http.Request) {
	if request.Method != http.MethodGet && request.RequestURI != readRoute {
		c.reply.flushOutput() // Earlier answers must not age during a commit.
	} else if c.isShedding {
		output := c.reply.acquireOutput()
		*output = append(*output, shedReply...)
		c.listener.shedRequests.Inc()
		return
	}
	c.reply.beginReply()
	c.listener.server.Handler.ServeHTTP(&c.reply, request)
	if c.reply.endReply(); len(c.reply.header) > 0 && c.reply.header.Get("Connection") == "close" {
		c.reply.flushOutput()
		c.reply.err = net.ErrClosed
	}
}
