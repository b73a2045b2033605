package scenario

import (
	"context"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/workload"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

// clientNetwork places each region's client in its region: the caches of other regions are a round
// trip away, and a partition applies to it. The cluster's own faults spare outside clients.
type clientNetwork struct {
	ctx       context.Context
	close     context.CancelFunc
	placement *watch.Value[*topology.Map]
	state     *watch.Value[*fault.State]
}

func formatClientName(region string) string { return "client-" + region }

func newClientNetwork(ctx context.Context, manifest localcluster.Manifest, roundTrips []time.Duration) *clientNetwork {
	placement := &topology.Map{}
	for _, cache := range manifest.SelectNodes(topology.RoleCache, "") {
		placement.Nodes = append(placement.Nodes, topology.Node{Name: cache.Name, Region: cache.Region, RESPAddress: cache.RESPAddress},
			topology.Node{Name: formatClientName(cache.Region), Region: cache.Region})
	}
	n := &clientNetwork{placement: watch.NewValue(placement), state: watch.NewValue(fault.State{}.WithRoundTrips(placement, roundTrips))}
	n.ctx, n.close = context.WithCancel(ctx)
	return n
}

func (n *clientNetwork) wrapTarget(target workload.Target) workload.Target {
	target.Regions = slices.Clone(target.Regions)
	for i := range target.Regions {
		injector := fault.NewInjector(formatClientName(target.Regions[i].Region), n.state, clock.NewRuntime())
		go injector.Run(n.ctx)
		target.Regions[i].DialContext = injector.WrapNetwork(wire.TCP{}, n.placement).Dial
	}
	return target
}

// partition cuts the named caches and clients off from the others.
func (n *clientNetwork) partition(names []string) { n.state.Store(n.state.Load().WithPartition(names)) }

func (n *clientNetwork) heal() { n.state.Store(n.state.Load().WithoutFaults()) }
