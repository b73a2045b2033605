package workload

import (
	"context"
	"net"
	"slices"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// ClientNetwork places each region's client in its region: the caches of other regions are a round
// trip away, and a partition applies to it. The cluster's own faults spare outside clients.
type ClientNetwork struct {
	ctx       context.Context
	cancel    context.CancelFunc
	placement *watch.Value[*topology.Map]
	state     *watch.Value[*fault.State]
	dialCount atomic.Int64
}

// FormatClientName returns the name of the clients of region in ClientNetwork.Partition.
func FormatClientName(region string) string { return "client-" + region }

// NewClientNetwork returns a network with the round trips of manifest. Its connections end with ctx, or at Close.
func NewClientNetwork(ctx context.Context, manifest localcluster.Manifest) *ClientNetwork {
	placement := &topology.Map{}
	for _, cache := range manifest.SelectNodes(topology.RoleCache, "") {
		placement.Nodes = append(placement.Nodes, topology.Node{Name: cache.Name, Region: cache.Region, RESPAddress: cache.RESPAddress},
			topology.Node{Name: FormatClientName(cache.Region), Region: cache.Region})
	}
	state := fault.State{}.WithRoundTrips(placement, manifest.RoundTrips)
	n := &ClientNetwork{placement: watch.NewValue(placement), state: watch.NewValue(state)}
	n.ctx, n.cancel = context.WithCancel(ctx)
	return n
}

// Close ends every connection.
func (n *ClientNetwork) Close() { n.cancel() }

// WrapTarget returns target with clients that dial through n.
func (n *ClientNetwork) WrapTarget(target Target) Target {
	target.Regions = slices.Clone(target.Regions)
	for i := range target.Regions {
		injector := fault.NewInjector(FormatClientName(target.Regions[i].Region), n.state, clock.NewRuntime())
		go injector.Run(n.ctx)
		network := injector.WrapNetwork(wire.TCP{}, n.placement)
		target.Regions[i].DialContext = func(ctx context.Context, address string) (net.Conn, error) {
			n.dialCount.Add(1)
			return network.Dial(ctx, address)
		}
	}
	return target
}

// CountDials returns the number of connections that the clients have tried to open.
func (n *ClientNetwork) CountDials() int64 { return n.dialCount.Load() }

// Partition cuts the named caches and clients off from the others.
func (n *ClientNetwork) Partition(names []string) { n.state.Store(n.state.Load().WithPartition(names)) }

// Heal ends every partition.
func (n *ClientNetwork) Heal() { n.state.Store(n.state.Load().WithoutFaults()) }
