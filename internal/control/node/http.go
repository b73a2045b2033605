package node

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/pprof"

	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/statuspage"
	"github.com/betterfield/freshpath/internal/frontend/httpapi"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/transport/descriptors"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// These headers accompany the refusal of an unverified token, whose body is text.
const (
	causeHeader         = "Freshpath-Cause"
	recoveryStateHeader = "Freshpath-Recovery-State"
)

func (n *node) startHTTP() error {
	n.registerMetrics()
	n.startTask(n.sampleRates)
	startingRoutes := n.newCommonRoutes()
	startingRoutes.HandleFunc("/", func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Retry-After", "1")
		writeText(response, http.StatusServiceUnavailable, httpapi.StartingReason)
	})
	routes := http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if err := n.env.Endpoint.CheckClusterID(request.Header.Get(wire.ClusterIDHeader)); err != nil {
			writeText(response, http.StatusMisdirectedRequest, "a node of another cluster has this address")
		} else if started := n.started.Load(); started != nil {
			started.routes.ServeHTTP(response, request)
		} else {
			startingRoutes.ServeHTTP(response, request)
		}
	})
	if n.env.Self.Role == topology.RoleCache {
		n.cacheHTTP = httpapi.NewServer(n.env, routes)
	}
	listener, err := n.listen("http_address", n.env.Self.HTTPAddress)
	switch {
	case err != nil:
	case n.cacheHTTP != nil:
		n.startTask(func(ctx context.Context) { n.cacheHTTP.Serve(ctx, listener) })
	default:
		n.tasks.Go(func() error {
			return httpapi.ServeStreamingRoutes(n.ctx, n.env, listener, routes, descriptors.ReadBudget(false).HTTPConnections)
		})
	}
	return err
}

// newCommonRoutes returns the routes that every role has.
func (n *node) newCommonRoutes() *http.ServeMux {
	routes := http.NewServeMux()
	routes.HandleFunc("GET /metrics", n.requireCurrentToken(n.serveMetrics))
	routes.HandleFunc("GET /healthz", func(response http.ResponseWriter, _ *http.Request) {
		writeText(response, http.StatusOK, "ok")
	})
	routes.HandleFunc("GET /readyz", func(response http.ResponseWriter, _ *http.Request) {
		if status := n.getStatus(); n.env.IsStopping.Load() {
			writeText(response, http.StatusServiceUnavailable, "not ready: this cache is stopping")
		} else if status.IsReady && status.IsCutOff {
			writeText(response, http.StatusServiceUnavailable, "not ready: this cache is stale, and others may not be")
		} else if status.IsReady && status.Role == topology.RoleReplica && n.env.ApplyQueues.MeasureWait() > CurrentAge {
			// Its age would fail every replica in a source outage.
			writeText(response, http.StatusServiceUnavailable, "not ready: this replica has not applied what it has received")
		} else if status.IsReady {
			writeText(response, http.StatusOK, "ready")
		} else if n.env.Guard != nil {
			// This route needs no credential, and the cause names other hosts.
			writeText(response, http.StatusServiceUnavailable, "not ready: /v1/status has the cause")
		} else {
			writeText(response, http.StatusServiceUnavailable, "not ready: "+status.DescribeWait())
		}
	})
	routes.HandleFunc("GET /v1/status", n.requireCurrentToken(func(response http.ResponseWriter, _ *http.Request) { writeJSON(response, n.getStatus()) }))
	routes.HandleFunc("GET /v1/topology", n.guardSettings(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Get("format") == "prometheus" {
			writeJSON(response, listScrapeTargets(n.env.Topology.Load()))
		} else {
			writeJSON(response, n.env.Topology.Load())
		}
	}))
	routes.HandleFunc("GET /{$}", n.requireCurrentToken(statuspage.NewHandler(n.env.Self.Name, func() *diagnosis.Fleet {
		fleet, _ := SurveyFleet(wire.WithClusterID(n.ctx, n.env.Endpoint.GetClusterID()), n.env.Config.Load(), n.env.Topology.Load().ListAllNodes())
		return fleet
	}).ServeHTTP))
	routes.HandleFunc("GET /v1/settings", n.guardSettings(func(response http.ResponseWriter, request *http.Request) {
		document := *n.settings.GetDocument()
		document.Credentials = document.GetCredentials(n.env.Guard)
		if caller := n.env.Guard.GetPrincipal(request.Context()); caller.CheckAdmin() != nil || n.env.Guard.CheckAdminIsCurrent(caller) != nil {
			document.HideCredentials()
		}
		writeJSON(response, &document)
	}))
	if n.options.ServesProfiles || n.env.Guard != nil {
		routes.HandleFunc("GET /debug/pprof/", pprof.Index)
		routes.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
		routes.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	}
	return routes
}

// requireCurrentToken gives a token that may have been revoked only the reason for which the node waits, and the
// cluster ID, with which a command goes on to other nodes.
func (n *node) requireCurrentToken(next http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if err := n.env.Guard.CheckTokenIsCurrent(n.env.Guard.GetPrincipal(request.Context())); err != nil {
			if status := n.getStatus(); !status.IsReady {
				err = fmt.Errorf("%s (%w)", status.DescribeWait(), err)
				response.Header().Set(recoveryStateHeader, string(status.GetRecoveryState()))
			}
			response.Header().Set(wire.ClusterIDHeader, n.env.Endpoint.GetClusterID())
			response.Header().Set(causeHeader, security.UnverifiedTokenCause)
			writeText(response, http.StatusServiceUnavailable, err.Error())
			return
		}
		next(response, request)
	}
}

// guardSettings is requireCurrentToken while the node has only its own files, which can be later than a revocation.
// The cluster's settings are not: those that accept a token are from a time at which it could read them.
func (n *node) guardSettings(next http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if n.settings.GetDocument().IsProvisional() {
			n.requireCurrentToken(next)(response, request)
		} else {
			next(response, request)
		}
	}
}

func writeText(response http.ResponseWriter, statusCode int, text string) {
	response.Header().Set("Cache-Control", "no-store")
	response.Header().Set("Content-Type", "text/plain; charset=utf-8")
	response.WriteHeader(statusCode)
	_, _ = fmt.Fprintln(response, text)
}

func writeJSON(response http.ResponseWriter, value any) {
	content, err := json.Marshal(value)
	if err != nil {
		writeText(response, http.StatusInternalServerError, err.Error())
		return
	}
	response.Header().Set("Cache-Control", "no-store")
	response.Header().Set("Content-Type", "application/json")
	_, _ = response.Write(append(content, '\n'))
}
