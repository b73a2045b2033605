package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const (
	readinessPollInterval = 50 * time.Millisecond
	maxConcurrentProbes   = 32
	maxProbeKeyCount      = 1 << 16
	// firstWaitLogDelay is how long a check fails before its cause is logged. Each later log doubles the delay.
	firstWaitLogDelay = 5 * time.Second
	// minProbedBudget excludes the budgets that a healthy but busy machine can miss for good.
	minProbedBudget = 500 * time.Millisecond
)

// errFatal marks a failed check that waiting cannot repair.
var errFatal = errors.New("the cluster cannot start")

var errAwaitsReplicas = errors.New("the source has rebooted")

// listStages orders the start of a large cluster, whose waiting nodes would otherwise starve the
// source with their retries.
func listStages(placement *topology.Map) (stages [][]topology.Node) {
	if len(placement.Nodes) < manyNodes {
		return [][]topology.Node{placement.Nodes}
	}
	isUpstream := func(member *topology.Node) bool {
		return member.Role == topology.RoleSource || member.Role == topology.RoleGateway || member.IsHead
	}
	return [][]topology.Node{
		placement.SelectNodes(isUpstream),
		placement.SelectNodes(func(member *topology.Node) bool {
			return !member.IsHead && member.Role == topology.RoleReplica
		}),
		placement.SelectNodes(func(member *topology.Node) bool { return member.Role == topology.RoleView }),
		placement.SelectNodes(func(member *topology.Node) bool { return member.Role == topology.RoleCache }),
	}
}

func (c *Cluster) startUntilReady(ctx context.Context) error {
	if err := c.startStages(ctx, listStages(c.placement)); err != nil || c.options.Restore == nil {
		return err
	}
	if err := c.options.Restore.Finish(ctx, c.placement.Nodes[0].HTTPAddress); err != nil {
		return err
	}
	return c.startStages(ctx, nil)
}

// startStages starts their nodes, waits for each one's own readiness, and then uses every cache as a client would.
func (c *Cluster) startStages(ctx context.Context, stages [][]topology.Node) error {
	ctx, cancel := context.WithTimeoutCause(ctx, c.options.ReadyTimeout, fmt.Errorf("the cluster is not ready after %v", c.options.ReadyTimeout))
	defer cancel()
	for i, stage := range stages {
		if err := c.startEach(ctx, stage); err != nil {
			return err
		}
		if err := c.retryCheck(ctx, func(ctx context.Context) error {
			failure := c.checkStatuses(ctx)
			// After a reboot the source waits for the replicas, which the second stage starts.
			if i == 0 && len(stages) > 1 && errors.Is(failure, errAwaitsReplicas) && !errors.Is(failure, errFatal) {
				return nil
			}
			return failure
		}); err != nil {
			return err
		}
	}
	if err := c.retryCheck(ctx, c.checkSettings); err != nil {
		return err
	}
	if c.IsRestoring() { // `freshpath restore` needs cluster.json to finish.
		return nil
	}
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(maxConcurrentProbes)
	faults := &tableFaults{config: c.directory.config, logger: c.options.Logger}
	for _, cache := range c.placement.Nodes {
		if cache.Role == topology.RoleCache {
			probes.Go(func() error {
				return c.retryCheck(ctx, func(ctx context.Context) error { return c.probeCache(ctx, cache, faults) })
			})
		}
	}
	return probes.Wait()
}

// IsRestoring reports whether the cluster has started with an unfinished restore, and so refuses clients.
func (c *Cluster) IsRestoring() bool { return c.directory.config.Restore.IsRunning }

// retryCheck repeats check until it passes, it fails for good, a node exits, or ctx ends.
func (c *Cluster) retryCheck(ctx context.Context, check func(context.Context) error) error {
	var lastFailure error
	firstAttemptAt, logDelay := time.Now(), firstWaitLogDelay
	for {
		for _, member := range c.placement.Nodes {
			if running := c.processes[member.Name]; running != nil && running.hasExited() {
				return fmt.Errorf("%w: node %s ended with %s", errFatal, member.Name, running.describeExit())
			}
		}
		startedAt := time.Now()
		err := check(ctx)
		if err == nil || errors.Is(err, errFatal) {
			return err
		}
		if ctx.Err() == nil || lastFailure == nil {
			lastFailure = err
		}
		if waited := time.Since(firstAttemptAt); waited >= logDelay {
			c.options.Logger.Info("the cluster is not ready yet", "cause", lastFailure)
			logDelay = 2 * waited
		}
		if !watch.Sleep(ctx, max(readinessPollInterval, min(time.Second, time.Since(startedAt)))) {
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastFailure)
		}
	}
}

// checkStatuses reports the node that is furthest upstream among the started ones that are not ready. It reports
// all such source nodes, because one may only be waiting for another.
func (c *Cluster) checkStatuses(ctx context.Context) (failure error) {
	started := c.placement.SelectNodes(func(member *topology.Node) bool { return c.processes[member.Name] != nil })
	var addresses []string
	for _, member := range started {
		addresses = append(addresses, member.HTTPAddress)
	}
	statuses, failures := node.FetchStatuses(ctx, addresses)
	var joined node.Status
	var sourceFailure error
	for i, member := range started {
		status := statuses[i]
		var nodeFailure error
		switch {
		case failures[i] != nil:
			nodeFailure = fmt.Errorf("node %s: %w", member.Name, failures[i])
		case status.GetRecoveryState() == recovery.AwaitsReplicas:
			nodeFailure = fmt.Errorf("%w: node %s: %s", errAwaitsReplicas, member.Name, status.DescribeWait())
		case !status.IsReady && !status.AwaitsRestore:
			nodeFailure = fmt.Errorf("node %s: %s (log: %s)", member.Name, status.DescribeWait(), c.directory.getLogFile(member.Name))
		}
		failure = cmp.Or(nodeFailure, failure)
		if member.Role == topology.RoleSource {
			sourceFailure = errors.Join(sourceFailure, nodeFailure, c.confirmSource(ctx, member, status.GetRecoveryState()))
		}
		if status.ClusterID == "" {
			continue
		}
		if joined.ClusterID != "" && joined.ClusterID != status.ClusterID {
			return fmt.Errorf("%w: %w", errFatal, newMixedClustersError(joined.Name, joined.ClusterID, status.Name, status.ClusterID))
		}
		joined = status
	}
	if i := slices.IndexFunc(statuses, func(status node.Status) bool { return status.Topology > c.placement.Version }); i >= 0 && failure != nil {
		if document, err := node.FetchSettings(ctx, addresses[i]); err == nil {
			c.adoptTopology(document.Topology)
		}
	}
	return cmp.Or(sourceFailure, failure)
}

// adoptTopology ends the wait for the nodes that a later placement has removed, as when the joined members had that change
// and did not answer before the start.
func (c *Cluster) adoptTopology(placement *topology.Map) {
	if reduced, err := reducePlan(c.placement, placement); err == nil && placement.Version > c.placement.Version {
		c.placement = reduced
	}
}

// checkSettings applies Options.ConfigFile if the cluster has stored another configuration, and
// requires that every node serves with the leader's settings.
func (c *Cluster) checkSettings(ctx context.Context) error {
	// A member that has joined, and so is not in c.placement, can lead.
	document, err := node.FetchSettings(ctx, c.placement.Nodes[0].HTTPAddress)
	if err != nil {
		return err
	}
	placement := document.Topology
	leader, isFound := placement.FindNode(queryLeader(ctx, placement))
	if !isFound {
		return errors.New("the source has no leader")
	}
	if document, err = node.FetchSettings(ctx, leader.HTTPAddress); err != nil {
		return err
	}
	// A commit also proves that document is the latest. A new cluster needs neither.
	if c.directory.isReused {
		change := settings.Change{IsForced: true}
		if c.options.ConfigFile != "" {
			change = settings.Change{ConfigText: &c.directory.config.Text, ConfigFileName: c.options.ConfigFile, IsForced: c.options.IsForced}
		}
		ctx, cancel := context.WithTimeout(ctx, electionTimeout)
		defer cancel()
		stored, err := settings.SubmitChange(ctx, wire.TCP{}, placement, change)
		if err == nil {
			document = stored
		} else if !errors.Is(err, settings.ErrRefused) {
			return err
		} else if !document.IsProvisional() {
			return fmt.Errorf("%w: %w", errFatal, err)
		}
	}
	if document.Topology.Version < c.placement.Version {
		return fmt.Errorf("the leader %s has topology_version=%d, expected %d", leader.Name, document.Topology.Version, c.placement.Version)
	}
	c.adoptTopology(document.Topology)
	supervised := *document
	supervised.Topology = &topology.Map{Version: document.Topology.Version, Nodes: c.placement.Nodes}
	if pendingNodes := fleet.WaitForConfirmation(ctx, &supervised, electionTimeout); len(pendingNodes) > 0 {
		return fmt.Errorf("node %s: %s", pendingNodes[0].Name, pendingNodes[0].Reason)
	}
	configuration, err := document.ParseConfig()
	if err != nil {
		return fmt.Errorf("%w: %w", errFatal, err)
	}
	c.readyTopology = document.Topology
	return errors.Join(c.directory.saveConfig(configuration), c.directory.removeAppliedBase(document.Topology))
}

// probeCache commits through cache, and reads a key of each table and view from it.
func (c *Cluster) probeCache(ctx context.Context, cache topology.Node, faults *tableFaults) error {
	for _, table := range c.directory.config.Tables {
		if table.View == nil && c.directory.config.Postgres == nil {
			// Deleting a key on the condition that it is absent cannot change any row.
			key := findProbeKey(table, cache.Slots)
			body := fmt.Sprintf(`{"conditions": [{"key": %q, "version": 0}], "writes": [{"key": %[1]q, "delete": true}]}`, key)
			err := node.CallNode(ctx, http.MethodPost, cache.HTTPAddress, "/v1/commit", strings.NewReader(body), &struct{}{})
			// An earlier release's restore can have been interrupted between its fence and its change of the settings.
			failure, isReply := errors.AsType[*node.HTTPError](err)
			isExpected := isReply &&
				(failure.StatusCode == http.StatusConflict || failure.Cause == commit.CodeRestoring.String())
			if err != nil && !isExpected {
				return fmt.Errorf("write through %s: %w", cache.Name, err)
			}
			break
		}
	}
	err := c.probeTables(ctx, cache, c.directory.config, faults)
	if err == nil {
		return nil
	}
	// The source can record the types of the keys after checkSettings, and the cache then refuses keys of other types.
	if document, fetchErr := node.FetchSettings(ctx, cache.HTTPAddress); fetchErr == nil &&
		!document.Typing.Equals(c.directory.config.Typing) {
		if configuration, parseErr := document.ParseConfig(); parseErr == nil {
			return c.probeTables(ctx, cache, configuration, faults)
		}
	}
	return err
}

func (c *Cluster) probeTables(
	ctx context.Context, cache topology.Node, configuration *config.Config, faults *tableFaults,
) error {
	for _, table := range configuration.Tables {
		if table.View != nil && c.options.Shape.Views == 0 {
			continue
		}
		if err := probeTable(ctx, cache, table); err != nil && !faults.needsRepair(ctx, cache, table) {
			return fmt.Errorf("read of table %s from %s: %w", table.Name, cache.Name, err)
		}
	}
	return nil
}

func probeTable(ctx context.Context, cache topology.Node, table *config.Table) error {
	result, err := node.Probe{Table: table, Key: findProbeKey(table, cache.Slots)}.ReadFrom(ctx, cache.HTTPAddress)
	// A view that needs an operator must not stop the cluster. A base table that it waits for has a probe of its own.
	needsRepair := table.View != nil && result.RefusalCode == lookup.CodeRowFailed.String() &&
		!result.IsTableUnavailable
	if err == nil && result.Status != "fresh" && !needsRepair && table.Path.Limits.Budget >= minProbedBudget {
		return errors.New(strings.TrimSpace(result.Status + " " + result.Reason))
	}
	return err
}

// findProbeKey returns a key that table can have. It is in slots, unless the table has too few hash tags for that.
func findProbeKey(table *config.Table, slots keyspace.SlotRange) (key string) {
	for i := range maxProbeKeyCount {
		if key = fmt.Sprintf("%s:{freshpath-readiness-%d}", table.Name, i); table.CheckKey([]byte(key)) != nil {
			key = table.Schema.FormatExampleKey(i)
		}
		if slots.Contains(keyspace.ComputeSlot([]byte(key))) {
			break
		}
	}
	return key
}
