package main

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync/atomic"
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
	// tokenCheckNodeCount is the number of nodes that see the token of a request.
	tokenCheckNodeCount = 8
)

// serveMetrics serves registry until stop is called. Beyond loopback it has the rules of a node of document's cluster.
func (c *verifyCommand) serveMetrics(
	ctx context.Context, identityDirectory string, document *settings.Document, registry *prometheus.Registry,
) (stop func(), _ error) {
	env := &environment.Environment{Logger: slog.Default()}
	handler := promhttp.HandlerFor(registry, promhttp.HandlerOpts{})
	var latest atomic.Pointer[settings.Document]
	latest.Store(document)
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
		handler = requireAcceptedToken(identity.GetAccess(), &latest, handler)
	}
	listener, err := net.Listen("tcp", c.MetricsAddress)
	if err != nil {
		return nil, err
	}
	ctx, stop = context.WithCancel(ctx)
	routes := http.NewServeMux()
	routes.Handle("GET /metrics", handler)
	go func() { _ = httpapi.ServeStreamingRoutes(ctx, env, listener, routes, maxMetricsConnections) }()
	go func() {
		for env.Guard != nil && watch.Sleep(ctx, credentialRefreshInterval) {
			latest.Store(fleet.FetchLaterDocument(ctx, latest.Load()))
			env.Guard.SetCredentials(latest.Load().Credentials)
		}
	}()
	return stop, nil
}

// requireAcceptedToken serves a token only if some node accepts it and none rejects it. The settings lack a revocation
// that the source has not stored, and can be old.
func requireAcceptedToken(access security.Access, latest *atomic.Pointer[settings.Document], next http.Handler) http.Handler {
	return http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, token, hasToken := security.ParseAuthorization(request.Header.Get("Authorization"))
		if !hasToken {
			next.ServeHTTP(response, request)
			return
		}
		var addresses []string
		nodes := latest.Load().Topology.ListAllNodes()
		for i := range min(len(nodes), tokenCheckNodeCount) {
			addresses = append(addresses, nodes[max(i, i*len(nodes)/tokenCheckNodeCount)].HTTPAddress)
		}
		ctx := security.WithAccess(request.Context(), security.Access{TLSConfig: access.TLSConfig, Token: token})
		_, failures := node.FetchStatuses(ctx, addresses)
		isRejected := false
		for i, err := range failures {
			isRejected = isRejected || isUnauthorizedReply(err) &&
				!predatesToken(security.WithAccess(request.Context(), access), addresses[i], token, latest.Load().CredentialsVersion)
		}
		switch {
		case isRejected:
			response.Header()["Www-Authenticate"] = security.HTTPChallenges
			http.Error(response, "a node rejects the token", http.StatusUnauthorized)
		case !slices.Contains(failures, nil):
			http.Error(response, "no node has confirmed the token", http.StatusServiceUnavailable)
		default:
			next.ServeHTTP(response, request)
		}
	})
}

// predatesToken reports whether the node at address lacks token because its credentials precede credentialsVersion.
func predatesToken(ctx context.Context, address, token string, credentialsVersion uint64) bool {
	document, err := node.FetchSettings(ctx, address)
	return err == nil && document.CredentialsVersion < credentialsVersion &&
		!slices.ContainsFunc(document.Credentials, func(credential security.Credential) bool { return credential.MatchesToken(token) })
}

func isUnauthorizedReply(err error) bool {
	reply, hasReplied := errors.AsType[*node.HTTPError](err)
	return hasReplied && reply.StatusCode == http.StatusUnauthorized
}
