package httpapi

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"sync"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
)

// ServeStreamingRoutes is the HTTP server of every role but the cache, whose routes may stream a backup.
// It serves routes behind security.Guard.WrapHandler until ctx ends.
func ServeStreamingRoutes(ctx context.Context, env *environment.Environment, listener net.Listener, routes http.Handler, maxConnections int) error {
	limit, guarded := descriptors.NewConnectionLimit(maxConnections), env.Guard.WrapHandler(routes)
	// releases maps each open connection to the function that follows its end.
	var releases sync.Map
	server := &http.Server{
		// A route that streams its reply extends the write deadline.
		ReadHeaderTimeout: headerTimeout, ReadTimeout: headerTimeout + bodyTimeout, WriteTimeout: idleTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: maxHeaderBytes,
		ErrorLog: slog.NewLogLogger(env.Logger.Handler(), slog.LevelWarn),
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			ctx, socket := env.Guard.AdmitHTTPConnection(ctx, limit, conn)
			revocation, ctx := security.NewRevocationWatcher(ctx, func() { abortSocket(socket) })
			releases.Store(conn, func() {
				revocation.Close()
				descriptors.GetSlot(ctx).Release()
			})
			return ctx
		},
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateClosed || state == http.StateHijacked {
				release, _ := releases.LoadAndDelete(conn)
				release.(func())()
			}
		},
		Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !descriptors.GetSlot(r.Context()).IsRefused {
				guarded.ServeHTTP(w, r)
				return
			}
			if w.Header().Set("Connection", "close"); r.RequestURI == livenessRoute && r.Method == http.MethodGet {
				guarded.ServeHTTP(w, r)
				return
			}
			maps.Copy(w.Header(), http.Header{"Content-Type": {"application/json"}, "Retry-After": {"1"}})
			w.WriteHeader(http.StatusServiceUnavailable)
			_, _ = w.Write(encodeFailure(newConnectionLimitFailure(maxConnections), encodingText))
		}),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(env.Guard.WrapListener(listener)); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve HTTP: %w", err)
	}
	return nil
}

// abortSocket also discards the output that the kernel has yet to send.
func abortSocket(socket net.Conn) {
	if tcp, isTCP := socket.(interface{ SetLinger(int) error }); isTCP {
		_ = tcp.SetLinger(0)
	}
	_ = socket.Close()
}
