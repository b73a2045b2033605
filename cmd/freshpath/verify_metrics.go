package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/httpapi"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/security"
)

const (
	maxMetricsConnections     = 64
	credentialRefreshInterval = time.Second
)

// serveMetrics serves registry until stop is called. Beyond loopback it has the rules of a node of document's cluster.
func (c *verifyCommand) serveMetrics(
	ctx context.Context, identityDirectory string, document *settings.Document, registry *prometheus.Registry,
) (stop func(), _ error) {
	env := &environment.Environment{Logger: slog.Default()}
	if node.CheckLoopback(c.MetricsAddress) != nil {
		if identityDirectory == "" {
			return nil, errors.New("an address beyond loopback needs authentication, so pass --identity-dir")
		}
		identity, err := security.LoadIdentity(identityDirectory)
		if err != nil {
			return nil, err
		}
		env.Guard = security.NewGuard(identity, nil)
		env.Guard.SetCredentials(document.Credentials)
	}
	listener, err := net.Listen("tcp", c.MetricsAddress)
	if err != nil {
		return nil, err
	}
	ctx, stop = context.WithCancel(ctx)
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	go func() { _ = httpapi.ServeStreamingRoutes(ctx, env, listener, routes, maxMetricsConnections) }()
	go func() {
		for env.Guard != nil && watch.Sleep(ctx, credentialRefreshInterval) {
			document = fleet.FetchLaterDocument(ctx, document)
			env.Guard.SetCredentials(document.Credentials)
		}
	}()
	return stop, nil
}
