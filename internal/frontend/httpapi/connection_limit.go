package httpapi

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
)

// MaxConnections bounds the HTTP connections of a node.
const MaxConnections = 10_000

type overLimitKey struct{}

// LimitConnections makes server answer a connection past maxCount with one 503. While a tenth more wait
// for theirs, further ones are closed at once. It must follow ConfigureServer.
func LimitConnections(server *http.Server, maxCount int64) {
	var count atomic.Int64
	next, addValues := server.Handler, server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if addValues != nil {
			ctx = addValues(ctx, conn)
		}
		openCount := count.Add(1)
		if openCount > maxCount+maxCount/10+1 {
			_ = conn.Close()
		}
		if openCount > maxCount {
			return context.WithValue(ctx, overLimitKey{}, true)
		}
		return ctx
	}
	server.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed || state == http.StateHijacked {
			count.Add(-1)
		}
	}
	refuse := handler(func(w http.ResponseWriter, _ *http.Request) error {
		w.Header().Set("Connection", "close")
		return &failure{status: http.StatusServiceUnavailable, Code: codeUnavailable, Message: fmt.Sprintf("max number of HTTP connections reached: limit=%d", maxCount)}
	})
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Context().Value(overLimitKey{}) != nil {
			refuse.ServeHTTP(w, r)
		} else {
			next.ServeHTTP(w, r)
		}
	})
}
