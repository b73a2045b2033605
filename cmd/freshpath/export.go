package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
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
	"github.com/betterfield/freshpath/internal/store/consensus/recovery"
)

const storePollInterval = 200 * time.Millisecond

var (
	errStoreClosed     = errors.New("its store is not open")
	errHistoryConflict = errors.New("the source members hold different histories, so the highest index can be that of outdated rows")
)

// snapshotFlags are those of export and backup.
type snapshotFlags struct {
	fleetFlags
	// AllowStale saves the data of a cluster whose source is down or lost. It is off because the result
	// can lack acknowledged writes; turn it on only then (journal/backup.md).
	AllowStale bool          `help:"Take the most recent data that the replicas or a source member have, without the source's confirmation."`
	Timeout    time.Duration `default:"10s" help:"How long to look for a node that is current."`
}

// listSnapshotNodes puts replicas first, to spare the source. For AllowStale, it returns only those with the highest
// index, and a warning for each node that has not told its index.
func (f snapshotFlags) listSnapshotNodes(ctx context.Context, placement *topology.Map) (nodes []topology.Node, warnings []string, _ error) {
	// Without a head, a replica with the settings row merges the shards.
	hasHead := placement.HasHead()
	nodes = append(placement.SelectNodes(func(member *topology.Node) bool {
		return member.IsHead ||
			!hasHead && member.Role == topology.RoleReplica && member.Slots.Covers(backup.GetSettingsSlots())
	}), listSourceMembers(placement)...)
	for _, member := range placement.Standby {
		// A drained or joining head follows the source too.
		if member.Role == topology.RoleReplica && member.Slots == keyspace.AllSlots && f.AllowStale {
			nodes = append(nodes, member)
		}
	}
	var addresses []string
	for _, member := range nodes {
		addresses = append(addresses, member.HTTPAddress)
	}
	statuses, failures := node.FetchStatuses(ctx, addresses)
	ranks := map[string]uint64{}
	isOutage := !slices.ContainsFunc(statuses, hasCurrentRows)
	if f.AllowStale && isOutage && slices.ContainsFunc(statuses, isWaitingForOneHistory) {
		return nil, nil, fmt.Errorf("%w: %s; stop each member and head replica whose history is not to be saved", errHistoryConflict, describeAppliedIndexes(statuses))
	}
	if f.AllowStale && !hasHead {
		warnings = limitToLowestShard(ctx, placement, nodes, statuses)
	}
	var highestIndex uint64
	for _, status := range statuses {
		highestIndex = max(highestIndex, status.AppliedIndex)
	}
	for i, status := range statuses {
		// A node without a cluster ID has no rows.
		switch withheld := node.FindUnverifiedTokenError(failures[i]); {
		case f.AllowStale && isOutage && withheld != nil && withheld.ClusterID != "":
			return nil, nil, fmt.Errorf("%s may have the most recent data: %w", nodes[i].Name, failures[i])
		case f.AllowStale && isOutage && status.IsStoreClosed && status.ClusterID != "":
			return nil, nil, fmt.Errorf("%s may have the most recent data: %w; to take older data from another node, stop it", nodes[i].Name, errStoreClosed)
		case f.AllowStale && failures[i] != nil:
			warnings = append(warnings, describeSilentNode(nodes[i], failures[i]))
		case f.AllowStale && status.UnservedIndex > highestIndex:
			// A head's store of an earlier release can lack a transaction, so any other store of that index is preferred.
			ranks[nodes[i].HTTPAddress] = status.UnservedIndex
		case f.AllowStale:
			ranks[nodes[i].HTTPAddress] = status.AppliedIndex
		case hasCurrentRows(status):
			ranks[nodes[i].HTTPAddress] = 1
		}
	}
	slices.SortStableFunc(nodes, func(a, b topology.Node) int { return cmp.Compare(ranks[b.HTTPAddress], ranks[a.HTTPAddress]) })
	if i := slices.IndexFunc(nodes, func(member topology.Node) bool { return ranks[member.HTTPAddress] < ranks[nodes[0].HTTPAddress] }); f.AllowStale && i >= 0 {
		nodes = nodes[:i]
	}
	return nodes, warnings, nil
}

// limitToLowestShard lowers the index in the statuses of those of nodes that merge shards to the one that every shard
// has reached. It returns a warning for each other replica that has not told its index.
func limitToLowestShard(
	ctx context.Context, placement *topology.Map, nodes []topology.Node, statuses []node.Status,
) (warnings []string) {
	replicas := placement.SelectNodes(func(member *topology.Node) bool { return member.Role == topology.RoleReplica })
	var addresses []string
	for _, replica := range replicas {
		addresses = append(addresses, replica.HTTPAddress)
	}
	replicaStatuses, failures := node.FetchStatuses(ctx, addresses)
	for _, part := range placement.DivideByReplicas(keyspace.AllSlots) {
		var highestIndex uint64
		for i, replica := range replicas {
			if replica.Slots.Covers(part) {
				highestIndex = max(highestIndex, replicaStatuses[i].AppliedIndex)
			}
		}
		for i, member := range nodes {
			if member.Slots != keyspace.AllSlots {
				statuses[i].AppliedIndex = min(statuses[i].AppliedIndex, highestIndex)
			}
		}
	}
	for i, replica := range replicas {
		if failures[i] != nil && !slices.Contains(nodes, replica) {
			warnings = append(warnings, describeSilentNode(replica, failures[i]))
		}
	}
	return warnings
}

func describeSilentNode(member topology.Node, failure error) string {
	return fmt.Sprintf("%s has not answered, and may have more recent data: %v", member.Name, failure)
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

func isWaitingForOneHistory(status node.Status) bool {
	return status.GetRecoveryState() == recovery.AwaitsOneHistory
}

// describeAppliedIndexes omits the nodes that have not answered.
func describeAppliedIndexes(statuses []node.Status) string {
	var descriptions []string
	for _, status := range statuses {
		if status.Name != "" {
			descriptions = append(descriptions, fmt.Sprintf("%s has applied_index=%d", status.Name, status.AppliedIndex))
		}
	}
	return strings.Join(descriptions, ", ")
}

func (f snapshotFlags) fetchSnapshot(ctx context.Context, placement *topology.Map, tables []string) (io.ReadCloser, error) {
	deadline := time.Now().Add(f.Timeout)
	nodes, warnings, err := f.listSnapshotNodes(ctx, placement)
	// The other members report a conflict for a few seconds after its cause has been stopped.
	for (errors.Is(err, errStoreClosed) || errors.Is(err, errHistoryConflict)) && time.Now().Before(deadline) && watch.Sleep(ctx, storePollInterval) {
		nodes, warnings, err = f.listSnapshotNodes(ctx, placement)
	}
	if err != nil {
		return nil, err
	}
	for _, warning := range warnings {
		fmt.Fprintln(os.Stderr, "warning:", warning)
	}
	snapshot, err := backup.FetchSnapshot(ctx, nodes, tables, f.AllowStale, f.Timeout)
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
