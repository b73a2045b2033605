package httpapi

import (
	"crypto/sha256"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/transport/delivery"
)

const (
	watchRoute = "/v1/watch"
	// watchClockRoute lets a client date a long stream from a later request than its first.
	watchClockRoute = "/v1/watch/clock"
	// The clock of a cache's process, and its reading in milliseconds when a request arrived.
	headerClockID = "Freshpath-Clock-Id"
	headerClock   = "Freshpath-Clock-Ms"
	// headerClusterHash lets a client end a watch that has reconnected to another cluster.
	headerClusterHash = "Freshpath-Cluster-Hash"
	// Watches leave one in reservedConnectionDivisor of the HTTP connections to other requests.
	reservedConnectionDivisor = 8
)

func (c *connection) addClockHeaders(milliseconds int64) {
	c.addHeader("Cache-Control", "no-store")
	c.addHeader(headerClockID, c.server.clockID)
	c.addNumberHeader(headerClock, "", milliseconds, "")
}

func (a *api) serveWatchRoute(c *connection, path, query []byte) error {
	if !c.request.Header.IsGet() {
		return c.rejectMethod("GET")
	}
	if string(path) == watchRoute {
		return a.serveWatch(c, query)
	}
	c.addClockHeaders(a.env.Clock.Now().Sub(c.server.createdAt).Milliseconds() + 1)
	c.writeReply(http.StatusNoContent, nil)
	return nil
}

// serveWatch answers an error before the first update as that of any request. It is the connection's last request.
func (a *api) serveWatch(c *connection, query []byte) error {
	arrivedAt := a.env.Clock.Now()
	request, err := parseWatchRequest(string(query), c.getHeader("Last-Event-Id"))
	if err != nil {
		return err
	}
	request.Reserve = a.env.Config.Load().Cache.DeliveryReserve
	limit := c.server.maxConnections - c.server.maxConnections/reservedConnectionDivisor
	defer c.server.watchCount.Add(-1)
	if c.server.watchCount.Add(1) > int64(limit) {
		c.isClosing = true
		return newUnavailableError(fmt.Sprintf("%v: limit=%d HTTP connections", rowwatch.ErrLimit, limit))
	}
	opened, err := a.service.OpenWatch(c.principal, request)
	if err != nil {
		return err
	}
	defer opened.Close()
	c.flushOutput()
	update, err := opened.ReadUpdate(c.ctx, rowwatch.MaxInterval)
	if c.ctx.Err() != nil {
		// An EventSource reconnects after a lost connection, and after no reply with an error.
		c.isClosing = true
		return nil
	} else if err != nil {
		return err
	}
	c.addHeader(headerClusterHash, formatWatchClusterHash(a.env.Endpoint.GetClusterID()))
	events := c.beginEvents(&request, arrivedAt)
	events.window.IsUnderPressure = opened.IsUnderPressure
	for err == nil && c.writeErr == nil {
		interval := events.writeUpdate(&update)
		if update = (rowwatch.Update{}); c.writeErr == nil {
			update, err = opened.ReadUpdate(c.ctx, interval)
		}
	}
	if c.writeErr == nil && c.ctx.Err() == nil {
		events.writeFailure(err)
	}
	return nil
}

// formatWatchClusterHash is formatClusterHash with a function that every client's standard library has.
func formatWatchClusterHash(clusterID string) string {
	if clusterID == "" {
		return "unknown"
	}
	return fmt.Sprintf("%.8x", sha256.Sum256([]byte("watch:"+clusterID)))
}

// beginEvents queues the head of the reply.
func (c *connection) beginEvents(request *rowwatch.Request, arrivedAt clock.Time) *eventWriter {
	events := &eventWriter{
		connection: c, reserve: request.Reserve, arrivedAt: arrivedAt, isChunked: c.request.Header.IsHTTP11(),
		firstID: request.Floor, window: delivery.Window{Conn: c.socket},
	}
	c.isClosing = true
	c.addContentType("text/event-stream")
	c.addClockHeaders(arrivedAt.Sub(c.server.createdAt).Milliseconds())
	c.addHeader("X-Accel-Buffering", "no")
	c.addHeader("Connection", "close")
	if events.isChunked {
		c.addHeader("Transfer-Encoding", "chunked")
	}
	c.appendOutput([]byte(replyPrefix + "200 OK\r\n")[c.sentPrefixBytes:])
	*c.output = append(append(append(*c.output, c.headerLines...), c.getDateLine()...), "\r\n"...)
	// The sweeps of the listener took 15% of the processor time (journal/watches.md).
	c.socket.StopObservingInput()
	return events
}

func parseWatchRequest(rawQuery, lastEventID string) (request rowwatch.Request, err error) {
	parameters, err := url.ParseQuery(rawQuery)
	if err != nil {
		return request, fmt.Errorf("invalid query: %w", err)
	}
	for _, name := range [...]string{"key", "prefix"} {
		for _, text := range parameters[name] {
			request.Targets = append(request.Targets, rowwatch.Target{Key: []byte(text), IsPrefix: name == "prefix"})
		}
		delete(parameters, name)
	}
	for name, values := range parameters {
		if name != "after" && name != "budget_ms" {
			return request, fmt.Errorf("unknown parameter %.40q: expected key, prefix, after or budget_ms", name)
		}
		number, err := parseWatchNumber(name, strings.Join(values, ","))
		if err == nil && name == "budget_ms" {
			request.Budget, err = convertBudget(number)
		} else if name == "after" {
			request.Floor, request.IsResumed = freshness.CommitIndex(number), number > 0
		}
		if err != nil {
			return request, err
		}
	}
	if lastEventID != "" {
		number, err := parseWatchNumber("Last-Event-ID", lastEventID)
		request.Floor, request.IsResumed = max(request.Floor, freshness.CommitIndex(number)), true
		return request, err
	}
	return request, nil
}

func parseWatchNumber(name, text string) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 63)
	if err != nil {
		return 0, fmt.Errorf("%s=%.40q: expected one integer from 0 to %d", name, text, math.MaxInt64)
	}
	return number, nil
}
