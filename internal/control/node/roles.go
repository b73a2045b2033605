package node

import (
	"context"
	"fmt"
	"net/http"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/frontend/clientapi"
	"github.com/betterfield/freshpath/internal/frontend/httpapi"
	"github.com/betterfield/freshpath/internal/frontend/resp"
	"github.com/betterfield/freshpath/internal/frontend/service"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/replication/liveness"
	"github.com/betterfield/freshpath/internal/role/cache"
	"github.com/betterfield/freshpath/internal/role/gateway"
	"github.com/betterfield/freshpath/internal/role/replica"
	"github.com/betterfield/freshpath/internal/role/source"
	"github.com/betterfield/freshpath/internal/role/view"
	"github.com/betterfield/freshpath/internal/write"
)

// startedRole is a running role with its HTTP routes.
type startedRole struct {
	role   environment.Role
	routes *http.ServeMux
}

func (n *node) startRole() (err error) {
	started := &startedRole{routes: n.newCommonRoutes()}
	switch n.env.Self.Role {
	case topology.RoleSource:
		started.role, err = n.newSource()
	case topology.RoleGateway:
		started.role = gateway.New(n.env)
	case topology.RoleReplica:
		started.role, err = replica.New(n.env)
	case topology.RoleView:
		started.role, err = view.New(n.env)
	case topology.RoleCache:
		started.role, err = cache.New(n.env)
	default:
		err = fmt.Errorf("unknown role %q", n.env.Self.Role)
	}
	if err != nil {
		return fmt.Errorf("start role %s: %w", n.env.Self.Role, err)
	}
	n.tasks.Go(func() error { return started.role.Run(n.ctx) })
	switch role := started.role.(type) {
	case *cache.Cache:
		err = n.startFrontEnds(role)
	case *source.Source:
		n.registerSourceRoutes(started.routes, role.GetEmbeddedDatabase())
	}
	n.registerBackupRoutes(started)
	n.started.Store(started)
	return err
}

// handOver precedes a planned stop, while every task still runs.
func (n *node) handOver() {
	if started := n.started.Load(); started != nil {
		if member, isSource := started.role.(*source.Source); isSource {
			member.HandOver(n.ctx)
		} else if n.env.Self.Role == topology.RoleCache && n.options.ShutdownDelay > 0 {
			n.env.IsStopping.Store(true)
			watch.Sleep(n.ctx, n.options.ShutdownDelay)
		}
	}
}

// startFrontEnds serves the Redis protocol, the Go client and the HTTP key routes of a cache.
func (n *node) startFrontEnds(reader *cache.Cache) error {
	forwarder := write.New(n.env)
	n.forwarder.Store(forwarder)
	forwarder.GetStreamAge = reader.GetBaseAge
	n.tasks.Go(func() error { return forwarder.Run(n.ctx) })
	detector := liveness.New(n.env, reader)
	n.startTask(detector.Run)
	requests := service.New(n.env, reader, forwarder)
	server := resp.NewServer(requests, detector.Assignments, clientapi.NewServer(requests).ServeAfterMagicByte)
	n.respServer.Store(server)
	listener, err := n.listen("resp_address", n.env.Self.RESPAddress)
	if err != nil {
		return err
	}
	n.startTask(func(ctx context.Context) {
		// Connections wait in the listener's queue meanwhile.
		reader.WaitForSettings(ctx, httpapi.StartTimeout)
		n.cacheHTTP.EnableKeyRoutes(requests)
		server.Serve(ctx, listener)
	})
	return nil
}
