package main

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/topology"
)

// defaultHTTPAddress is that of the first cache of `cluster up` with the default base port.
const defaultHTTPAddress = "127.0.0.1:7002"

// fleetFlags find every node of a cluster.
type fleetFlags struct {
	Dir     string `help:"Directory of a local cluster." placeholder:"D" xor:"cluster"`
	Address string `help:"http_address of any node (default: 127.0.0.1:7002)." placeholder:"HOST:PORT" xor:"cluster"`
}

func trimSchemes(addresses []string) (trimmed []string) {
	for _, address := range addresses {
		trimmed = append(trimmed, strings.TrimSuffix(strings.TrimPrefix(strings.TrimPrefix(address, "https://"), "http://"), "/"))
	}
	return trimmed
}

// listManifestNodes returns the name, role, region and HTTP address of each node that --dir lists.
func (f fleetFlags) listManifestNodes() (nodes []topology.Node, err error) {
	manifest, err := localcluster.ReadWaitingManifest(f.Dir)
	for _, member := range manifest.Nodes {
		nodes = append(nodes, topology.Node{Name: member.Name, Role: member.Role, Region: member.Region, HTTPAddress: member.HTTPAddress})
	}
	return sortByRole(nodes), err
}

func sortByRole(nodes []topology.Node) []topology.Node {
	slices.SortStableFunc(nodes, func(a, b topology.Node) int {
		return slices.Index(diagnosis.Roles, a.Role) - slices.Index(diagnosis.Roles, b.Role)
	})
	return nodes
}

func (f fleetFlags) getAddress() string {
	return trimSchemes([]string{cmp.Or(f.Address, defaultHTTPAddress)})[0]
}

func wrapSeedFailure(cause error) error {
	return fmt.Errorf("pass --dir, or --address with the http_address of a running node: %w", cause)
}

func (f fleetFlags) findClusterID(ctx context.Context) (string, error) {
	if f.Dir != "" {
		return readClusterID(f.Dir)
	}
	status, err := node.FetchStatus(ctx, f.getAddress())
	if reply := node.FindUnverifiedTokenError(err); reply != nil {
		return reply.ClusterID, nil
	} else if err != nil {
		return "", wrapSeedFailure(err)
	}
	return status.ClusterID, nil
}

func (f fleetFlags) fetchDocument(ctx context.Context) (*settings.Document, error) {
	document, err := f.fetchSeedDocument(ctx)
	if err != nil {
		return nil, err
	}
	return fleet.FetchLaterDocument(ctx, document), nil
}

func (f fleetFlags) fetchSeedDocument(ctx context.Context) (*settings.Document, error) {
	addresses := []string{f.getAddress()}
	if f.Dir != "" {
		nodes, err := f.listManifestNodes()
		if err != nil {
			return nil, err
		}
		addresses = nil
		for _, member := range nodes {
			addresses = append(addresses, member.HTTPAddress)
		}
	}
	document, err := fleet.FetchSeedDocument(ctx, addresses)
	if err != nil {
		return nil, wrapSeedFailure(err)
	}
	return document, nil
}

// listNodes returns at least the name, role, region and HTTP address of each node, upstream roles first.
func (f fleetFlags) listNodes(ctx context.Context) ([]topology.Node, error) {
	document, err := f.fetchDocument(ctx)
	switch {
	case err == nil:
		return sortByRole(document.Topology.ListAllNodes()), nil
	case f.Dir != "":
		return f.listManifestNodes()
	}
	return nil, err
}

func (f fleetFlags) connect(ctx context.Context, timeout time.Duration) (*fleet.Fleet, error) {
	document, err := f.fetchDocument(ctx)
	return &fleet.Fleet{Document: document, Timeout: timeout, Output: os.Stdout}, err
}

// changeFlags are those of every command that changes the settings in one step.
type changeFlags struct {
	fleetFlags
	Timeout time.Duration `default:"10s" help:"How long to wait for the source, and then for the nodes to confirm."`
	Force   bool          `help:"Accept the effects that a refusal has named."`
}

func (f changeFlags) applyChange(ctx context.Context, change settings.Change) error {
	cluster, err := f.connect(ctx, f.Timeout)
	if err != nil {
		return err
	}
	// The leader accepts absent names, so that a retry is harmless.
	for _, name := range change.Remove {
		if _, err := cluster.Document.FindListedOrRemovedNode(name); err != nil {
			return err
		}
	}
	change.IsForced = f.Force
	return cluster.Apply(ctx, change)
}
