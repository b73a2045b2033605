// Package members lists the source members of a topology and follows changes of that list.
package members

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// List returns the source members of placement, in map order.
func List(placement *topology.Map) []topology.Node {
	return placement.SelectNodes(func(node *topology.Node) bool { return node.Role == topology.RoleSource })
}

// RunForEach calls run on its own goroutine for each node that listNodes returns, with a context that ends when
// the node leaves the topology or changes. It returns after ctx has ended and every run has returned.
func RunForEach(ctx context.Context, placements *watch.Value[*topology.Map], listNodes func(*topology.Map) []topology.Node, run func(context.Context, topology.Node)) {
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	cancels := map[topology.Node]context.CancelFunc{}
	for ctx.Err() == nil {
		placement, changed := placements.Watch()
		nodes := listNodes(placement)
		for node, cancel := range cancels {
			if !slices.Contains(nodes, node) {
				cancel()
				delete(cancels, node)
			}
		}
		for _, node := range nodes {
			if cancels[node] == nil {
				memberCtx, cancel := context.WithCancel(ctx)
				cancels[node] = cancel
				goroutines.Go(func() { run(memberCtx, node) })
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// ComputeShare returns the part of total that the member called name owns. The parts sum to total.
func ComputeShare(total int64, placement *topology.Map, name string) int64 {
	nodes := List(placement)
	if !slices.ContainsFunc(nodes, func(node topology.Node) bool { return node.Name == name }) {
		return 0
	}
	memberCount, rank := int64(len(nodes)), int64(0)
	for _, node := range nodes {
		if node.Name < name {
			rank++
		}
	}
	if rank < total%memberCount {
		return total/memberCount + 1
	}
	return total / memberCount
}

// ListUpstreams returns the nodes to which a node of role sends its commits and escalations.
func ListUpstreams(placement *topology.Map, role topology.Role) []topology.Node {
	if role == topology.RoleGateway {
		return List(placement)
	}
	return placement.ListGateways()
}

const (
	// redialDelay is shorter than an election, so a restarted member is known before it acknowledges a write.
	redialDelay = 100 * time.Millisecond
)

// ConnectUpstreams keeps a connection for service to each node of ListUpstreams until ctx ends. serve uses one until it fails.
func ConnectUpstreams(ctx context.Context, env *environment.Environment, service wire.Service, serve func(topology.Node, *wire.Conn)) {
	listNodes := func(placement *topology.Map) []topology.Node { return ListUpstreams(placement, env.Self.Role) }
	RunForEach(ctx, env.Topology, listNodes, func(ctx context.Context, node topology.Node) {
		for isRunning := true; isRunning; isRunning = watch.Sleep(ctx, watch.ComputeTickDelay(env.Self.Name, redialDelay)) {
			dialCtx, cancel := context.WithTimeout(ctx, wire.DialTimeout)
			conn, err := env.Endpoint.Dial(dialCtx, node.NodeAddress, service)
			cancel()
			if err == nil {
				stopClosing := context.AfterFunc(ctx, conn.Close)
				serve(node, conn)
				stopClosing()
				conn.Close()
			}
		}
	})
}
