package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/diagnosis"
	"github.com/betterfield/freshpath/internal/control/localcluster"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/testing/workload"
)

const (
	// membershipVariable enables TestMembershipUnderLoad, which needs about 12 cores for two minutes. The value
	// "fleet" runs it on 841 nodes, with about 24 cores for five minutes.
	membershipVariable = "FRESHPATH_MEMBERSHIP_TEST"
	// maxUnfreshShare bounds the reads of any one second that are refused or degraded.
	maxUnfreshShare = 0.001
	// settleDelay lets the requests of one step end before the next step begins.
	settleDelay = 2 * time.Second
)

// loadRun offers the Betterfield mix, and measures it step by step.
type loadRun struct {
	t           testing.TB
	driver      *workload.Driver
	historyFile *os.File
	stop        func()

	mutex     sync.Mutex
	intervals []*workload.Interval
}

func startLoad(t testing.TB, manifest localcluster.Manifest, rates workload.Rates) *loadRun {
	historyFile, err := os.Create(filepath.Join(t.TempDir(), "history"))
	require.NoError(t, err)
	run := &loadRun{t: t, historyFile: historyFile}
	options := workload.Options{
		Config: config.Default(), Catalog: workload.NewCatalog(100_000, 100), Seed: 1, History: historyFile,
		Rates: rates,
		OnInterval: func(interval *workload.Interval) {
			run.mutex.Lock()
			defer run.mutex.Unlock()
			run.intervals = append(run.intervals, interval)
		},
	}
	disconnect, err := workload.NewLocalTarget(manifest).Connect(t.Context(), &options, 0)
	require.NoError(t, err)
	t.Cleanup(disconnect)
	run.driver, err = workload.New(options)
	require.NoError(t, err)
	require.NoError(t, run.driver.LoadCatalog(t.Context()))
	ctx, cancel := context.WithCancel(t.Context())
	var generator sync.WaitGroup
	generator.Go(func() { run.driver.Run(ctx, time.Hour) })
	run.stop = func() {
		cancel()
		generator.Wait()
	}
	t.Cleanup(run.stop)
	return run
}

// runStep requires that no second of step has a spike of refusals, and that no write fails.
func (r *loadRun) runStep(name string, step func()) {
	startedAt := time.Now()
	step()
	duration := time.Since(startedAt)
	time.Sleep(settleDelay)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	var readCount, unfreshCount int64
	var readP99, writeLatency time.Duration
	for _, interval := range r.intervals {
		reads, writes := &interval.Reads, &interval.Writes
		readCount, unfreshCount = readCount+reads.CountRequests(), unfreshCount+reads.CountRequests()-reads.FreshCount
		readP99, writeLatency = max(readP99, reads.P99), max(writeLatency, writes.MaxLatency)
		assert.LessOrEqual(r.t, reads.ComputeShare(reads.CountRequests()-reads.FreshCount), maxUnfreshShare, "%s: %s", name, reads.Refusal)
		assert.Zero(r.t, writes.RefusedCount, "%s: %s", name, writes.Refusal)
	}
	assert.Positive(r.t, readCount, name)
	r.t.Logf("%-32s took=%-7v reads=%-7d unfresh=%-4d worst_second_read_p99=%-9v slowest_write=%v", name, duration.Round(100*time.Millisecond),
		readCount, unfreshCount, readP99.Round(10*time.Microsecond), writeLatency.Round(time.Millisecond))
	r.intervals = nil
}

func (r *loadRun) checkHistory() {
	require.NoError(r.t, r.driver.SetRates(workload.Rates{}))
	time.Sleep(settleDelay)
	r.stop()
	require.NoError(r.t, r.driver.ReadBack(r.t.Context()))
	require.NoError(r.t, r.driver.Close())
	require.NoError(r.t, r.historyFile.Close())
	report, err := history.CheckFiles(r.t.Context(), history.Options{ReturnDelay: history.DefaultReturnDelay}, r.historyFile.Name())
	require.NoError(r.t, err)
	r.t.Logf("\n%s", report)
	require.NoError(r.t, report.Err())
}

func (c *testCluster) findLeader() (name string) {
	poller.WaitUntil(c.t, "the source had a leader", func() bool {
		return slices.ContainsFunc(c.fetchTopology().ListHolders(topology.RoleSource, keyspace.AllSlots), func(member topology.Node) bool {
			name = member.Name
			return c.fetchStatus(name).IsLeader()
		})
	})
	return name
}

func TestMembershipUnderLoad(t *testing.T) {
	if os.Getenv(membershipVariable) == "" {
		t.Skipf("set %s=1 to run it", membershipVariable)
	}
	if os.Getenv(membershipVariable) == "fleet" {
		changeMembership(t, localcluster.FleetShape(), workload.Rates{Reads: 2000, Writes: 300})
		return
	}
	for _, gatewayCount := range []int{0, 2} {
		t.Run(fmt.Sprint("gateways=", gatewayCount), func(t *testing.T) {
			t.Parallel()
			shape := localcluster.Shape{Sources: 3, Regions: 2, Gateways: gatewayCount, Shards: 1, Replicas: 4, Views: 1, Caches: 2}
			shape.KeepsHeads = gatewayCount > 0
			changeMembership(t, shape, workload.Rates{Reads: 5000, Writes: 1000})
		})
	}
}

// replaceAndDropHeads leaves a cluster with gateways and one shard without heads, as a new one is.
func (c *testCluster) replaceAndDropHeads(run *loadRun) {
	run.runStep("kill and replace a head", func() {
		c.requireSuccess("fault kill replica-r2-1")
		joined, _ := c.joinNode(topology.RoleReplica, "r2", "replica-r2-1")
		require.True(c.t, joined.IsHead)
	})
	run.runStep("drop the heads", func() {
		placement := c.fetchTopology()
		for i := range placement.Nodes {
			placement.Nodes[i].IsHead = false
		}
		c.requireSuccess("topology apply " + writeFile(c.t, string(config.FormatTopology(placement))))
	})
}

func changeMembership(t *testing.T, shape localcluster.Shape, rates workload.Rates) {
	cluster := startCluster(t, localcluster.Options{Shape: shape})
	run := startLoad(t, cluster.GetManifest(), rates)
	run.runStep("no change", func() { time.Sleep(settleDelay) })
	if shape.KeepsHeads {
		cluster.replaceAndDropHeads(run)
	}

	for _, role := range diagnosis.Roles {
		if role == topology.RoleGateway && shape.Gateways == 0 {
			continue
		}
		var joined topology.Node
		var stop func()
		run.runStep(fmt.Sprint("add a ", role), func() { joined, stop = cluster.joinNode(role, "r1", "") })
		if role != topology.RoleSource {
			name := fmt.Sprint(role, "-r1-0")
			run.runStep(fmt.Sprint("drain and activate a ", role), func() {
				cluster.requireSuccess("topology drain " + name)
				cluster.requireSuccess("fault restart " + name)
				poller.WaitUntil(t, name+" was ready", func() bool { return cluster.fetchStatus(name).IsReady })
				require.EqualValues(t, topology.StateDrained, cluster.fetchStatus(name).State)
				cluster.requireSuccess("topology activate " + name)
			})
		}
		run.runStep(fmt.Sprint("remove a ", role), func() {
			cluster.requireSuccess("topology remove " + joined.Name)
			stop()
		})
		run.runStep(fmt.Sprint("replace a ", role), func() {
			name := fmt.Sprint(role, "-r2-0")
			if role == topology.RoleSource {
				name = cluster.findLeader()
			}
			joined, _ := cluster.joinNode(role, "r2", name)
			poller.WaitUntil(t, name+" did not vote", func() bool {
				voters, _ := cluster.fetchStatus(joined.Name).Details["voters"].([]any)
				return !slices.Contains(voters, any(name))
			})
			cluster.requireSuccess("fault kill " + name)
		})
	}

	upstreamRole := topology.RoleReplica
	if shape.Gateways > 0 {
		upstreamRole = topology.RoleGateway
	}
	run.runStep("kill and replace an upstream", func() {
		killed := cluster.fetchStatus("replica-r1-2").Details["upstream"].(string)
		cluster.requireSuccess("fault kill " + killed)
		poller.WaitUntil(t, "the replica followed another upstream", func() bool {
			upstream, _ := cluster.fetchStatus("replica-r1-2").Details["upstream"].(string)
			return upstream != "" && upstream != killed
		})
		joined, _ := cluster.joinNode(upstreamRole, "r1", killed)
		require.Equal(t, upstreamRole == topology.RoleReplica, joined.IsHead)
	})
	if shape.Gateways > 0 {
		run.runStep("kill and replace a replica", func() {
			cluster.requireSuccess("fault kill replica-r1-0")
			joined, _ := cluster.joinNode(topology.RoleReplica, "r1", "replica-r1-0")
			require.False(t, joined.IsHead)
		})
	}
	run.runStep("split the shard", func() {
		shard := keyspace.AllSlots.GetPart(shape.Shards-1, shape.Shards)
		cluster.requireSuccess(fmt.Sprintf("topology split %s --timeout 1m", shard))
		for _, role := range []topology.Role{topology.RoleCache, topology.RoleReplica} {
			require.Equal(t, []keyspace.SlotRange{shard.GetPart(0, 2), shard.GetPart(1, 2)}, cluster.fetchTopology().ListShards(role, "")[shape.Shards-1:])
		}
	})
	run.runStep("change the cap and the memory", func() {
		cluster.requireSuccess("config apply " + writeFile(t, "escalation: {max_rate: 20000}\ncache: {max_memory: 256MiB}\n"))
	})
	run.runStep("restart every node", func() {
		var addresses []string
		for _, member := range cluster.fetchTopology().Nodes {
			addresses = append(addresses, member.HTTPAddress)
		}
		fetchStatuses := func() []node.Status {
			statuses, failures := node.FetchStatuses(t.Context(), addresses)
			require.NoError(t, errors.Join(failures...))
			return statuses
		}
		before := fetchStatuses()
		cluster.requireSuccess(fmt.Sprint("cluster restart --pause 500ms --parallel ", shape.Shards))
		for i, status := range fetchStatuses() {
			require.NotEqual(t, before[i].StartID, status.StartID, status.Name)
		}
	})
	run.checkHistory()
}
