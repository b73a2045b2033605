// Package members lists the source members of a topology and follows changes of that list.
package members

import (
	"context"
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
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
