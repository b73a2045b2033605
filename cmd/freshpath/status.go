package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/betterfield/freshpath/internal/localcluster"
	"github.com/betterfield/freshpath/internal/node"
	"github.com/betterfield/freshpath/internal/topology"
)

// defaultHTTPAddress is that of the first cache of `cluster up` with the default base port.
const defaultHTTPAddress = "127.0.0.1:7002"

var rolesInStreamOrder = []topology.Role{topology.RoleSource, topology.RoleReplica, topology.RoleView, topology.RoleCache}

// fleetFlags find every node of a cluster.
type fleetFlags struct {
	Dir     string `help:"Directory of a local cluster." placeholder:"D" xor:"cluster"`
	Address string `help:"http_address of any node (default: 127.0.0.1:7002)." placeholder:"HOST:PORT" xor:"cluster"`
}

// listNodes returns at least the name, role, region and HTTP address of each node, upstream roles first.
func (f fleetFlags) listNodes(ctx context.Context) (nodes []topology.Node, err error) {
	if f.Dir != "" {
		manifest, err := localcluster.ReadManifest(f.Dir)
		if err != nil {
			return nil, err
		}
		for _, member := range manifest.Nodes {
			nodes = append(nodes, topology.Node{Name: member.Name, Role: member.Role, Region: member.Region, HTTPAddress: member.HTTPAddress})
		}
	} else {
		placement, err := node.FetchTopology(ctx, strings.TrimPrefix(cmp.Or(f.Address, defaultHTTPAddress), "http://"))
		if err != nil {
			return nil, fmt.Errorf("pass --dir, or --address with the http_address of a running node: %w", err)
		}
		nodes = placement.Nodes
	}
	slices.SortStableFunc(nodes, func(a, b topology.Node) int {
		return slices.Index(rolesInStreamOrder, a.Role) - slices.Index(rolesInStreamOrder, b.Role)
	})
	return nodes, nil
}

type statusCommand struct {
	fleetFlags
	JSON bool `name:"json" help:"Print every node's whole status document."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	nodes, err := c.listNodes(ctx)
	if err != nil {
		return err
	}
	var addresses []string
	for _, member := range nodes {
		addresses = append(addresses, member.HTTPAddress)
	}
	statuses, failures := node.FetchStatuses(ctx, addresses)
	for i, member := range nodes {
		if failures[i] != nil {
			statuses[i] = node.Status{Name: member.Name, Role: member.Role, Region: member.Region, Details: map[string]any{"error": describeFailure(failures[i])}}
		}
	}
	if c.JSON {
		err = printJSON(map[string]any{"nodes": statuses})
	} else {
		err = printStatuses(statuses, failures)
	}
	if err == nil && !slices.Contains(failures, nil) {
		return errors.New("no node answers")
	}
	return err
}

func describeFailure(err error) string {
	if errors.Is(err, syscall.ECONNREFUSED) {
		return "down: connection refused"
	}
	if failure, isNetwork := errors.AsType[net.Error](err); isNetwork && failure.Timeout() {
		return "unresponsive: the status request timed out"
	}
	return "unreachable: " + err.Error()
}

func printStatuses(statuses []node.Status, failures []error) error {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	_, _ = fmt.Fprintln(table, "NAME\tROLE\tREGION\tSLOTS\tINDEX\tAGE\tSTATE")
	readyCount := 0
	for i, status := range statuses {
		progress := fmt.Sprintf("%s\t%d\t%s\t%s", status.Slots, status.AppliedIndex, formatAge(status.AgeMilliseconds), describeState(status))
		if failures[i] != nil {
			progress = "-\t-\t-\t" + describeFailure(failures[i])
		}
		_, _ = fmt.Fprintf(table, "%s\t%s\t%s\t%s\n", status.Name, status.Role, status.Region, progress)
		if status.IsReady {
			readyCount++
		}
	}
	_, _ = fmt.Fprintf(table, "\n%d of %d nodes are ready.\n", readyCount, len(statuses))
	return table.Flush()
}

func formatAge(milliseconds *int64) string {
	if milliseconds == nil {
		return "unknown"
	}
	return (time.Duration(*milliseconds) * time.Millisecond).String()
}

func describeState(status node.Status) string {
	state := "ready"
	if !status.IsReady {
		state = "not ready: " + status.DescribeWait()
	}
	if status.IsLeader() {
		state += ", leader"
	}
	if upstream, _ := status.Details["upstream"].(string); upstream != "" {
		state += ", follows " + upstream
	}
	return state
}
