package benchmark

import (
	"context"
	"fmt"
	"time"

	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

func init() {
	registerCase("start", "Time until a killed node is ready again, from its disk or from a snapshot, and its memory then.", &startCase{})
}

const (
	readyTimeout      = 2 * time.Minute
	readyPollInterval = 5 * time.Millisecond
)

type startCase struct {
	Keys       int `default:"2000000" help:"Number of keys."`
	ValueBytes int `default:"100" help:"Size of each value."`
}

// Run implements Case.
func (c *startCase) Run(ctx context.Context, h *Harness) error {
	h.allowsFaults = true
	cluster, _, err := h.startLoadedCache(ctx, datasetFlags{Keys: c.Keys, ValueBytes: c.ValueBytes}, ampleMemoryBytes)
	if err != nil {
		return err
	}
	h.printHeader(fmt.Sprintf("From SIGKILL until ready, with an age within the budget: %d keys of %d B; median (range)", c.Keys, c.ValueBytes),
		"node", "disk", "ms", "resident MiB")
	for _, row := range []struct {
		role    topology.Role
		isWiped bool
	}{{topology.RoleCache, false}, {topology.RoleReplica, false}, {topology.RoleReplica, true}, {topology.RoleSource, false}, {topology.RoleSource, true}} {
		var durations, sizes series
		for range h.Runs {
			restarted := cluster.GetManifest().SelectNodes(row.role, "")[0]
			duration, err := measureRestart(ctx, cluster, restarted, row.isWiped)
			if err != nil {
				return err
			}
			used, err := readUsage(cluster.GetManifest().SelectNodes(row.role, "")[0].PID)
			if err != nil {
				return err
			}
			durations, sizes = append(durations, float64(duration)), append(sizes, float64(used.residentBytes))
		}
		h.printRow(string(row.role), map[bool]string{false: "kept", true: "empty"}[row.isWiped], durations.format(1e6, 0), sizes.format(1<<20, 0))
	}
	return nil
}

func measureRestart(ctx context.Context, cluster *localcluster.Cluster, restarted localcluster.ManifestNode, isWiped bool) (time.Duration, error) {
	startedAt := time.Now()
	if _, err := cluster.InjectFault(ctx, localcluster.Action{Kind: localcluster.ActionRestart, Nodes: restarted.Name, Wipe: isWiped}); err != nil {
		return 0, err
	}
	for time.Since(startedAt) < readyTimeout && watch.Sleep(ctx, readyPollInterval) {
		status, err := node.FetchStatus(ctx, restarted.HTTPAddress)
		if err == nil && status.IsReady && status.AgeMilliseconds != nil && *status.AgeMilliseconds < budget.Milliseconds() {
			return time.Since(startedAt), nil
		}
	}
	return 0, fmt.Errorf("node=%s is not ready after %v", restarted.Name, time.Since(startedAt).Round(time.Second))
}
