package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

type topologyCommand struct {
	Generate topologyGenerateCommand `cmd:"" help:"Print a topology file for a list of hosts."`
	Show     topologyShowCommand     `cmd:"" help:"Print the topology of a running cluster as a file."`
	Apply    topologyApplyCommand    `cmd:"" help:"Replace the topology of a running cluster."`
	Drain    topologyDrainCommand    `cmd:"" help:"Stop routing to nodes, which stay in the topology."`
	Activate topologyActivateCommand `cmd:"" help:"Route to drained nodes again."`
	Remove   topologyRemoveCommand   `cmd:"" help:"Remove nodes, and wait until they can be stopped."`
	Forget   topologyForgetCommand   `cmd:"" help:"Declare that removed nodes no longer run, so that no change waits for them."`
	Split    topologySplitCommand    `cmd:"" help:"Halve a shard among its caches and replicas."`
}

type topologyGenerateCommand struct {
	Hosts []string `arg:"" sep:"none" help:"REGION=HOST,HOST,... or, for hosts that are reserved for a role, REGION:ROLE=HOST,..."`
	countFlags
	BasePort int `default:"7001" help:"First port on each host."`
}

func (c *topologyGenerateCommand) Run() error {
	var machines []localcluster.Machine
	for _, argument := range c.Hosts {
		group, hosts, _ := strings.Cut(argument, "=")
		region, role, hasRole := strings.Cut(group, ":")
		for host := range strings.SplitSeq(hosts, ",") {
			machine := localcluster.Machine{Host: strings.TrimSpace(host), Region: region, Role: topology.Role(strings.ToLower(role))}
			if machine.Host == "" || hasRole && !slices.Contains(diagnosis.Roles, machine.Role) {
				return exitError{fmt.Errorf("%.80q: expected REGION=HOST,HOST,... or REGION:ROLE=HOST,... with a role of %v", argument, diagnosis.Roles), exitUsage}
			}
			machines = append(machines, machine)
		}
	}
	placement, err := localcluster.PlanMachines(c.buildShape(0), machines, c.BasePort)
	if err != nil {
		return err
	}
	for _, region := range placement.ListRegions() {
		if c.Shards*c.Caches == 1 {
			fmt.Fprintf(os.Stderr, "warning: region %s has one cache. A Redis cluster client learns only the "+
				"caches of one region, and fails while that cache is down; pass --caches 2 or more\n", region)
		}
	}
	_, err = os.Stdout.Write(config.FormatTopology(placement))
	return err
}

type topologyShowCommand struct{ fleetFlags }

func (c *topologyShowCommand) Run(ctx context.Context) error {
	document, err := c.fetchDocument(ctx)
	if err == nil {
		_, err = os.Stdout.Write(config.FormatTopology(document.Topology))
	}
	return err
}

type topologyApplyCommand struct {
	File string `arg:"" help:"Topology file. If it has a version, that must be the cluster's current one."`
	changeFlags
}

func (c *topologyApplyCommand) Run(ctx context.Context) error {
	placement, err := config.LoadTopology(c.File)
	if err != nil {
		return err
	}
	return c.applyChange(ctx, settings.Change{Topology: placement})
}

// nodeChangeFlags name the nodes that a command changes.
type nodeChangeFlags struct {
	Names []string `arg:"" name:"node" help:"Names of nodes."`
	changeFlags
}

type (
	topologyDrainCommand    struct{ nodeChangeFlags }
	topologyActivateCommand struct{ nodeChangeFlags }
	topologyRemoveCommand   struct{ nodeChangeFlags }
	topologyForgetCommand   struct{ nodeChangeFlags }
)

func (c *topologyDrainCommand) Run(ctx context.Context) error {
	return c.applyChange(ctx, settings.Change{Drain: c.Names})
}

func (c *topologyActivateCommand) Run(ctx context.Context) error {
	return c.applyChange(ctx, settings.Change{Activate: c.Names})
}

func (c *topologyRemoveCommand) Run(ctx context.Context) error {
	return c.applyChange(ctx, settings.Change{Remove: c.Names})
}

func (c *topologyForgetCommand) Run(ctx context.Context) error {
	cluster, err := c.connect(ctx, c.Timeout)
	if err != nil {
		return err
	}
	for _, name := range c.Names {
		if !slices.ContainsFunc(cluster.Document.RemovedNodes, func(removed topology.Node) bool { return removed.Name == name }) {
			return fmt.Errorf("node=%.80q is not among the removed nodes; run `freshpath topology remove` first", name)
		}
	}
	return cluster.Apply(ctx, settings.Change{Stopped: c.Names})
}

type topologySplitCommand struct {
	Slots string `arg:"" help:"Slot range of the shard, such as 0-8191."`
	fleetFlags
	Timeout time.Duration `default:"10m" help:"How long each step may take, which includes a replica's copy of its half."`
}

func (c *topologySplitCommand) Run(ctx context.Context) error {
	shard, err := config.ParseSlotRange(c.Slots)
	if err != nil {
		return exitError{err, exitUsage}
	}
	cluster, err := c.connect(ctx, c.Timeout)
	if err != nil {
		return err
	}
	return cluster.SplitShard(ctx, shard)
}
