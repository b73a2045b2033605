package testenv

import (
	"context"
	"testing"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/fault"
	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/testing/simnet"
)

// Cluster is what the nodes of a test share: an in-memory network, its faults, and the settings with which
// a node starts. Each package starts its own roles on it, and fakes of the others.
type Cluster struct {
	T         *testing.T
	Network   *simnet.Network
	Placement *topology.Map
	Config    *config.Config
	// Faults applies to the nodes of NewEnvironmentWithFaults.
	Faults *watch.Value[*fault.State]
}

// NewCluster returns a Cluster of nodes with the default configuration and no fault. It starts no node.
func NewCluster(t *testing.T, nodes ...topology.Node) *Cluster {
	return &Cluster{T: t, Network: simnet.New(), Placement: &topology.Map{Nodes: nodes}, Config: config.Default(), Faults: watch.NewValue(&fault.State{})}
}

// AddNode appends the result of NewNode, in region, to c.Placement.
func (c *Cluster) AddNode(name string, role topology.Role, region string) {
	node := NewNode(name, role)
	node.Region = region
	c.Placement.Nodes = append(c.Placement.Nodes, node)
}

// NewEnvironment returns the environment of the node called name.
func (c *Cluster) NewEnvironment(name string) *environment.Environment {
	c.T.Helper()
	return New(c.T, c.Network, c.Placement, name, c.Config)
}

// NewEnvironmentWithFaults returns an environment whose clock and network follow c.Faults. Pass runInjector to Serve.
func (c *Cluster) NewEnvironmentWithFaults(name string) (env *environment.Environment, runInjector func(context.Context) error) {
	c.T.Helper()
	env = c.NewEnvironment(name)
	injector := fault.NewInjector(name, c.Faults, env.Clock)
	env.Clock, env.Endpoint.Network = injector, injector.WrapNetwork(c.Network, env.Topology)
	return env, func(ctx context.Context) error {
		injector.Run(ctx)
		return nil
	}
}

// SetRoundTrips delays the traffic between the regions of c.Placement, as fault.State.WithRoundTrips does.
func (c *Cluster) SetRoundTrips(roundTrips ...time.Duration) {
	c.Faults.Store(c.Faults.Load().WithRoundTrips(c.Placement, roundTrips))
}

// PartitionNodes drops the traffic between names and the other nodes.
func (c *Cluster) PartitionNodes(names ...string) {
	c.Faults.Store(c.Faults.Load().WithPartition(names))
}

// DelayLinks delays the traffic from senders to receivers.
func (c *Cluster) DelayLinks(senders, receivers []string, delay fault.Delay) {
	c.Faults.Store(c.Faults.Load().WithDelay(senders, receivers, delay))
}

// SkewClocks changes the offset and the rate of the clocks of names.
func (c *Cluster) SkewClocks(names []string, skew fault.ClockSkew) {
	c.Faults.Store(c.Faults.Load().WithClock(names, skew))
}

// HealFaults ends every fault, and keeps the round trips.
func (c *Cluster) HealFaults() { c.Faults.Store(c.Faults.Load().WithoutFaults()) }
