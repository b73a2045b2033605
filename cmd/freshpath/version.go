package main

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/version"
)

// maxNamedNodeCount is the number of nodes up to which `status` names those that run one of several binaries.
const maxNamedNodeCount = 10

// binaryVersion is the output of `version --json`.
type binaryVersion struct {
	Version   string                         `json:"version"`
	Supported version.Range[version.Cluster] `json:"supported_cluster_versions"`
}

type versionCommand struct {
	JSON bool `name:"json" help:"Print the version, and the cluster versions that the binary supports, as JSON."`
}

func (c versionCommand) Run() error {
	if c.JSON {
		return printJSON(binaryVersion{node.GetVersion(), version.Supported})
	}
	_, err := fmt.Printf("freshpath %s %s %s/%s\n", node.GetVersion(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
	return err
}

// checkExecutable returns why the executable at path could not run a node at the cluster version active, or nil.
func checkExecutable(ctx context.Context, path string, active version.Cluster) error {
	var described binaryVersion
	output, err := exec.CommandContext(ctx, path, "version", "--json").Output()
	if err == nil {
		err = json.Unmarshal(output, &described)
	}
	if err != nil {
		return fmt.Errorf("executable=%s is too old or damaged, because `version --json` fails: %w", path, err)
	}
	if err := version.CheckCluster(described.Supported, "the cluster", active); err != nil {
		return fmt.Errorf("executable=%s: %w", path, err)
	}
	return nil
}

type clusterFinalizeCommand struct {
	fleetFlags
	Timeout time.Duration `default:"20s" help:"How long to wait for the source, and then for the nodes to confirm."`
}

func (c *clusterFinalizeCommand) Run(ctx context.Context) error {
	cluster, err := c.connect(ctx, c.Timeout)
	if err != nil {
		return err
	}
	return cluster.FinalizeVersion(ctx)
}

// printVersions lists the binaries of the nodes that have answered.
func (t textTable) printVersions(statuses []node.Status) {
	var active version.Cluster
	var newestVersions []version.Cluster
	namesByBinary := map[string][]string{}
	for _, status := range statuses {
		supported := status.SupportedClusterVersions
		active, newestVersions = max(active, status.ClusterVersion), append(newestVersions, supported.Max)
		if status.Version != "" {
			binary := fmt.Sprintf("%s, which supports %v,", status.Version, supported)
			namesByBinary[binary] = append(namesByBinary[binary], status.Name)
		}
	}
	if active == 0 {
		return
	}
	var advice string
	if newest := slices.Max(newestVersions); newest > active && slices.Min(newestVersions) == newest {
		advice = fmt.Sprintf(" `freshpath cluster finalize` turns on version %d.", newest)
	}
	t.printLine("\nCluster version: %d.%s", active, advice)
	for _, binary := range slices.Sorted(maps.Keys(namesByBinary)) {
		names, list := namesByBinary[binary], ""
		if len(namesByBinary) > 1 && len(names) <= maxNamedNodeCount {
			list = ": " + strings.Join(names, ", ")
		}
		t.printLine("Binary %s runs on %d of %d nodes%s.", binary, len(names), len(statuses), list)
	}
}
