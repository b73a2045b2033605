package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"runtime/debug"

	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

const (
	keysPrefix   = "/v1/keys/"
	rangesPrefix = "/v1/ranges/"
	readRoute    = "/v1/read"
	commitRoute  = "/v1/commit"
	// livenessRoute is answered beyond the limit of connections too, because a supervisor kills a node that fails it.
	livenessRoute = "/healthz"
)

// StartingReason is the text of every refusal before the node's role runs.
const StartingReason = "the node is starting"

// serveRequest writes a reply, or returns an error before it has written anything.
func (c *connection) serveRequest() error {
	if c.slot.IsRefused {
		c.isClosing = true
		if string(c.request.Header.RequestURI()) == livenessRoute && c.request.Header.IsGet() {
			return c.serveOtherRoute(livenessRoute)
		}
		return newConnectionLimitFailure(c.server.maxConnections)
	}
	target := c.request.Header.RequestURI()
	if !bytes.HasPrefix(target, []byte("/")) {
		absolute, err := url.ParseRequestURI(string(target))
		if err != nil {
			return err
		}
		target = []byte(absolute.RequestURI())
	}
	path, query, hasQuery := bytes.Cut(target, []byte("?"))
	key, isKeyRoute := bytes.CutPrefix(path, []byte(keysPrefix))
	prefix, isRangeRoute := bytes.CutPrefix(path, []byte(rangesPrefix))
	isWatchRoute := string(path) == watchRoute || string(path) == watchClockRoute
	if !isKeyRoute && !isRangeRoute && !isWatchRoute && string(path) != readRoute && string(path) != commitRoute {
		return c.serveOtherRoute(string(target))
	}
	header := &c.request.Header
	isGet := (isKeyRoute || isRangeRoute) && (header.IsGet() || c.isHead)
	isRead := isGet || isWatchRoute || string(path) == readRoute
	a := c.server.keyRoutes.Load()
	if a == nil {
		// The wait precedes the authentication, because the credentials can change during it.
		c.flushOutput()
		a = c.server.waitForKeyRoutes(c.ctx)
	}
	if err := c.authenticateRequest(isRead); err != nil {
		return err
	}
	switch {
	case a == nil && isRead:
		return service.NewRefusal(lookup.CodeUnavailable, StartingReason)
	case a == nil:
		return newUnavailableError(StartingReason)
	case isWatchRoute:
		return a.serveWatchRoute(c, path, query)
	case isRangeRoute:
		return a.serveRange(c, prefix, query)
	case hasQuery && !isGet:
		// A misplaced floor or condition must not be ignored.
		return fmt.Errorf("query=%.80q: this request takes no parameters; write a ? in a key as %%3F", query)
	case isKeyRoute:
		return a.serveKey(c, key, query)
	case !header.IsPost():
		return c.rejectMethod("POST")
	case isRead:
		return a.serveBatchRead(c)
	default:
		return a.serveCommit(c)
	}
}

func unescapeKey(key []byte) ([]byte, error) {
	if bytes.IndexByte(key, '%') < 0 {
		return key, nil
	}
	decoded, err := url.PathUnescape(string(key))
	if err != nil {
		return nil, fmt.Errorf("key=%.80q: %w", key, err)
	}
	return []byte(decoded), nil
}

func (a *api) serveKey(c *connection, key, query []byte) error {
	key, err := unescapeKey(key)
	if err != nil {
		return err
	}
	switch string(c.request.Header.Method()) {
	case http.MethodGet, http.MethodHead:
		return a.serveGet(c, key, query)
	case http.MethodPut:
		return a.servePut(c, key)
	case http.MethodDelete:
		return a.writeKey(c, commit.Write{Key: key, IsDelete: true})
	default:
		return c.rejectMethod("GET, HEAD, PUT, DELETE")
	}
}

func (c *connection) rejectMethod(allowedMethods string) error {
	c.addHeader("Allow", allowedMethods)
	return newInvalidError(http.StatusMethodNotAllowed,
		"method=%.20q: expected %s", c.request.Header.Method(), allowedMethods)
}

func (c *connection) getHeader(name string) string { return string(c.request.Header.Peek(name)) }

// joinHeaders returns every value of a header as one list.
func (c *connection) joinHeaders(name string) (list string, isPresent bool) {
	values := c.request.Header.PeekAll(name)
	return string(bytes.Join(values, []byte(","))), len(values) > 0
}

// authenticateRequest sets c.principal. The handlers check each key.
func (c *connection) authenticateRequest(isRead bool) (err error) {
	guard := c.server.env.Guard
	if host := c.request.Header.Host(); !isRead || string(host) != c.acceptedHost {
		_, hasOrigin := c.joinHeaders("Origin")
		if err := guard.CheckBrowser(isRead, hasOrigin, c.getHeader("Sec-Fetch-Site"), string(host)); err != nil {
			return newStatusError(http.StatusForbidden, service.CodeInvalid, err.Error())
		}
		c.acceptedHost = string(host)
	}
	if guard != nil {
		if c.principal, err = guard.AuthenticateHTTP(c.tlsState, c.getHeader("Authorization")); err != nil {
			return err
		}
		c.revocation.WatchPrincipal(c.principal)
	}
	if !c.hasAuthenticated {
		c.hasAuthenticated = true
		c.slot.MarkAuthenticated()
	}
	return nil
}

// bufferedResponse is the http.ResponseWriter of Server.otherRoutes.
type bufferedResponse struct {
	bytes.Buffer
	header http.Header
	status int
}

func (r *bufferedResponse) Header() http.Header    { return r.header }
func (r *bufferedResponse) WriteHeader(status int) { r.status = status }

func (c *connection) serveOtherRoute(target string) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			c.server.env.Logger.Error("an HTTP handler panicked", "target", target, "cause", cause, "stack", string(debug.Stack()))
			err = newStatusError(http.StatusInternalServerError, service.CodeUnknown,
				"the handler failed: the node's log has the cause")
		}
	}()
	request := (&http.Request{
		Method: string(c.request.Header.Method()), RequestURI: target, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1,
		Header: http.Header{}, Host: string(c.request.Header.Host()), RemoteAddr: c.socket.RemoteAddr().String(), TLS: c.tlsState,
	}).WithContext(c.ctx)
	for name, value := range c.request.Header.All() {
		request.Header.Add(string(name), string(value))
	}
	if request.URL, err = url.ParseRequestURI(target); err != nil {
		return err
	}
	body, err := c.readBody(maxSmallBodyBytes)
	if err != nil {
		return err
	}
	request.Body, request.ContentLength = io.NopCloser(bytes.NewReader(body)), int64(len(body))
	c.flushOutput()
	response := &bufferedResponse{header: http.Header{}, status: http.StatusOK}
	c.server.otherRoutes.ServeHTTP(response, request)
	lines := bytes.NewBuffer(c.headerLines)
	_ = response.header.WriteSubset(lines, map[string]bool{"Content-Length": true})
	c.headerLines = lines.Bytes()
	c.writeReply(response.status, response.Bytes())
	// The handler may have begun to stop the node.
	c.flushOutput()
	return nil
}
