package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/rowfile"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/stream"
)

const storePollInterval = 200 * time.Millisecond

// snapshotFlags are those of export and backup.
type snapshotFlags struct {
	fleetFlags
	// AllowStale saves the data of a cluster whose source is down or lost. It is off because the result
	// can lack acknowledged writes; turn it on only then (journal/backup.md).
	AllowStale bool          `help:"Take the most recent data that the replicas or a source member have, without the source's confirmation."`
	Timeout    time.Duration `default:"10s" help:"How long to look for a node that is current."`
}

// snapshotPlan says where a snapshot comes from.
type snapshotPlan struct {
	// nodes are tried in their order, and parts are as in backup.Selection.
	nodes    []topology.Node
	parts    []stream.Part
	warnings []string
}

// planSnapshot puts replicas first, to spare the source.
func (f snapshotFlags) planSnapshot(ctx context.Context, placement *topology.Map) (snapshotPlan, error) {
	if f.AllowStale {
		return planStaleSnapshot(ctx, placement)
	}
	// Without a head, a replica with the settings row merges the shards.
	hasHead := placement.HasHead()
	nodes := append(placement.SelectNodes(func(member *topology.Node) bool {
		return member.IsHead ||
			!hasHead && member.Role == topology.RoleReplica && member.Slots.Covers(backup.GetSettingsSlots())
	}), listSourceMembers(placement)...)
	statuses, _ := fetchNodeStatuses(ctx, nodes) // A silent node is tried last.
	var current, others []topology.Node
	for i, member := range nodes {
		if hasCurrentRows(statuses[i]) {
			current = append(current, member)
		} else {
			others = append(others, member)
		}
	}
	return snapshotPlan{nodes: append(current, others...)}, nil
}

func fetchNodeStatuses(ctx context.Context, nodes []topology.Node) ([]node.Status, []error) {
	var addresses []string
	for _, member := range nodes {
		addresses = append(addresses, member.HTTPAddress)
	}
	return node.FetchStatuses(ctx, addresses)
}

// addOmittedNodes returns placement, or for AllowStale a copy that also has the result of findOmittedNodes.
func (f snapshotFlags) addOmittedNodes(ctx context.Context, placement *topology.Map) *topology.Map {
	if !f.AllowStale {
		return placement
	}
	extended := placement.Clone()
	extended.Nodes = append(extended.Nodes, f.findOmittedNodes(ctx, placement.ListAllNodes())...)
	return extended
}

func (f snapshotFlags) fetchSnapshot(ctx context.Context, placement *topology.Map, tables []string) (io.ReadCloser, error) {
	deadline := time.Now().Add(f.Timeout)
	plan, err := f.planSnapshot(ctx, placement)
	// The other members report a conflict for a few seconds after its cause has been stopped.
	for (errors.Is(err, errStoreClosed) || errors.Is(err, errHistoryConflict)) && time.Now().Before(deadline) && watch.Sleep(ctx, storePollInterval) {
		plan, err = f.planSnapshot(ctx, placement)
	}
	if err != nil {
		return nil, err
	}
	for _, warning := range plan.warnings {
		fmt.Fprintln(os.Stderr, "warning:", warning)
	}
	selection := backup.Selection{Tables: tables, AllowsStale: f.AllowStale, Parts: plan.parts}
	snapshot, err := backup.FetchSnapshot(ctx, plan.nodes, selection, f.Timeout)
	if errors.Is(err, backup.ErrUnavailable) && !f.AllowStale {
		return nil, fmt.Errorf("%w\nif the source is down, --allow-stale takes what a replica has", err)
	} else if errors.Is(err, backup.ErrUnavailable) {
		return nil, fmt.Errorf("%w\nto take older data from another node, stop these", err)
	}
	return snapshot, err
}

// printSnapshotSummary uses standard error, because the file can be standard output.
func printSnapshotSummary(saved *progress, header backup.Header) {
	age := "unknown"
	if header.AgeMilliseconds != nil {
		age = (time.Duration(*header.AgeMilliseconds) * time.Millisecond).String()
	}
	fmt.Fprintf(os.Stderr, "%s %d rows: cluster_id=%s as_of=%d created_at=%s age=%s\n",
		saved.verb, saved.rowCount, header.ClusterID, header.AsOf, header.CreatedAt.Format(time.RFC3339), age)
	if header.LowestAsOf != 0 {
		fmt.Fprintf(os.Stderr, "warning: a shard has only reached index=%d, so later transactions are saved in part\n",
			header.LowestAsOf)
	}
}

func parseSnapshotConfig(header backup.Header) (*config.Config, error) {
	return (&settings.Document{ConfigText: header.ConfigText}).ParseConfig()
}

// isInBaseTable is false for a stored row whose table has left the paths of cfg, or has become a view.
func isInBaseTable(cfg *config.Config, key []byte) bool {
	table := cfg.FindTable(keyspace.GetTable(key))
	return table != nil && table.View == nil
}

type exportCommand struct {
	File string `arg:"" help:"CSV or JSON Lines; - for standard output."`
	snapshotFlags
	formatFlag
	Table []string `help:"Export only these base tables."`
}

func (c *exportCommand) Run(ctx context.Context) error {
	format, err := c.getFormat(c.File)
	if err != nil {
		return err
	}
	document, err := c.fetchDocument(ctx)
	if err != nil {
		return err
	}
	snapshot, err := c.fetchSnapshot(ctx, c.addOmittedNodes(ctx, document.Topology), c.Table)
	if err != nil {
		return err
	}
	defer func() { _ = snapshot.Close() }()
	reader, err := backup.NewReader(snapshot)
	if err != nil {
		return err
	}
	cfg, err := parseSnapshotConfig(reader.Header)
	if err != nil {
		return err
	}
	exported := progress{verb: "exported"}
	if err := writeOutput(c.File, func(output io.Writer) error {
		encoder, err := rowfile.NewEncoder(output, format)
		if err != nil {
			return err
		}
		return cmp.Or(reader.VisitRows(func(row change.Change) error {
			if !isInBaseTable(cfg, row.Key) {
				return nil
			} else if cause, isFailure := lookup.DecodeRowFailure(row.Value); isFailure && cfg.Postgres != nil {
				return fmt.Errorf("key=%.80q has no value: %s; repair the row, or select other tables with --table", row.Key, cause)
			}
			exported.addRows(1)
			return encoder.WriteRow(row.Key, row.Value, uint64(row.Index))
		}), encoder.Flush())
	}); err != nil {
		return err
	}
	printSnapshotSummary(&exported, reader.Header)
	return nil
}
