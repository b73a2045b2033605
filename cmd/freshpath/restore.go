package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/control/bulk"
	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/node"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/transport/wire"
)

const settingsPollInterval = 50 * time.Millisecond

var errAlreadyRestored = errors.New("the cluster has already been restored from this backup")

type restoreCommand struct {
	File string `arg:"" help:"The backup file; - for standard input."`
	fleetFlags
	rateFlag
	standaloneFlag
	DryRun     bool          `help:"Verify the file, without a cluster."`
	KeepConfig bool          `help:"Keep the new cluster's configuration, which must have the backup's tables."`
	FirstIndex uint64        `help:"A commit index above all that the original cluster has given (default: the microseconds since 1970). The nodes' clocks can raise it." placeholder:"N"`
	Timeout    time.Duration `default:"30s" help:"How long to wait for the source, and for the nodes to confirm the configuration."`
}

// restoreRun is one attempt to restore a verified file.
type restoreRun struct {
	*restoreCommand
	input    inputFile
	header   backup.Header
	rowCount int
	state    backup.RestoreState
}

func (c *restoreCommand) findClusterID(ctx context.Context) (string, error) {
	if c.DryRun {
		return "", nil
	}
	return startingFleetFlags{c.fleetFlags, c.Timeout}.findClusterID(ctx)
}

func (c *restoreCommand) wrapRefusal(cause error) error {
	return fmt.Errorf("nothing was restored from %s: %w", c.File, cause)
}

func (c *restoreCommand) Run(ctx context.Context) (err error) {
	var document *settings.Document
	var cfg *config.Config
	if !c.DryRun {
		if document, err = c.fetchDocument(ctx); err != nil {
			return err
		}
		if cfg, err = document.ParseConfig(); err != nil {
			return err
		}
	}
	run, err := c.verifyBackup(ctx, cfg)
	if err != nil {
		return err
	}
	defer func() { _ = run.input.Close() }()
	if c.DryRun {
		return nil
	}
	if err := run.raiseFirstIndex(ctx, document.Topology); err != nil {
		return c.wrapRefusal(err)
	}
	httpAddress, err := run.initializeSource(ctx, document.Topology)
	if err != nil {
		return c.wrapRefusal(err)
	}
	return run.finishRestore(ctx, httpAddress)
}

// verifyBackup reads the whole file. cfg is that of the new cluster, or nil in a dry run. The caller closes the input.
func (c *restoreCommand) verifyBackup(ctx context.Context, cfg *config.Config) (_ *restoreRun, err error) {
	if cfg != nil && cfg.Postgres != nil {
		return nil, c.wrapRefusal(backup.ErrPostgresRestore)
	}
	r := &restoreRun{restoreCommand: c}
	if r.input, err = openInput(ctx, c.File); err != nil {
		return nil, err
	}
	if err = r.verifyRows(ctx, cfg); err == nil {
		r.state = backup.RestoreState{
			ClusterID: r.header.ClusterID, AsOf: r.header.AsOf, RunID: rand.Text(),
			FirstIndex: freshness.CommitIndex(cmp.Or(c.FirstIndex, uint64(time.Now().UnixMicro()))),
		}
		err = r.state.Validate()
	}
	if err != nil {
		return nil, errors.Join(c.wrapRefusal(err), r.input.Close())
	}
	return r, nil
}

// verifyRows requires that the configuration of the restored cluster has each table that the backup's has.
func (r *restoreRun) verifyRows(ctx context.Context, cfg *config.Config) error {
	reader, err := backup.NewReader(r.input.newReader())
	if err != nil {
		return err
	}
	saved, err := parseSnapshotConfig(reader.Header)
	if err != nil {
		return err
	}
	if cfg == nil || !r.KeepConfig {
		cfg = saved
	}
	restoreID, verified := commit.NewRestoreID("verification"), progress{verb: "verified"}
	if err := reader.VisitRows(func(row change.Change) error {
		verified.addRows(1)
		request := &commit.Request{Writes: []commit.Write{{Key: row.Key, Value: row.Value}}}
		if !isInBaseTable(saved, row.Key) {
			request.ID = restoreID
		}
		return cmp.Or(context.Cause(ctx), cfg.ValidateCommit(request))
	}); err != nil {
		return err
	}
	r.header, r.rowCount = reader.Header, verified.rowCount
	printSnapshotSummary(&verified, r.header)
	return nil
}

// raiseFirstIndex takes the median of the nodes' wall clocks into account, so that one machine's slow clock cannot repeat
// the indexes of the original cluster.
func (r *restoreRun) raiseFirstIndex(ctx context.Context, placement *topology.Map) error {
	var addresses []string
	for _, listed := range placement.ListAllNodes() {
		addresses = append(addresses, listed.HTTPAddress)
	}
	statuses, failures := node.FetchStatuses(ctx, addresses)
	var indexes []freshness.CommitIndex
	for i, status := range statuses {
		if failures[i] == nil {
			indexes = append(indexes, freshness.CommitIndex(max(0, status.WallTime.UnixMicro())))
		}
	}
	if len(indexes) == 0 {
		return fmt.Errorf("no node has reported its clock: %w", errors.Join(failures...))
	}
	slices.Sort(indexes)
	r.state.FirstIndex = max(r.state.FirstIndex, indexes[len(indexes)/2])
	return r.state.Validate()
}

// initializeSource returns the HTTP address of a member that has the cluster's settings. It accepts a source that is
// initialized already, because only its leader can tell whether that was for this backup.
func (r *restoreRun) initializeSource(ctx context.Context, placement *topology.Map) (httpAddress string, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, r.Timeout, fmt.Errorf("the source has not started after %v", r.Timeout))
	defer cancel()
	request := node.InitRequest{IsStandalone: r.Standalone, SystemRows: r.state.ListSystemRows()}
	err := node.InitializeSource(ctx, placement.ListAllNodes(), request)
	if _, isInitialized := errors.AsType[*node.InitializedError](err); err != nil && !isInitialized {
		return "", err
	}
	for {
		for _, member := range listSourceMembers(placement) {
			if document, err := node.FetchSettings(ctx, member.HTTPAddress); err == nil && !document.IsProvisional() {
				return member.HTTPAddress, nil
			}
		}
		if !watch.Sleep(ctx, settingsPollInterval) {
			return "", context.Cause(ctx)
		}
	}
}

// finishOnce is finishRestore for a command that is repeated at each start of the cluster.
func (r *restoreRun) finishOnce(ctx context.Context, httpAddress string) error {
	err := r.finishRestore(ctx, httpAddress)
	if errors.Is(err, errAlreadyRestored) {
		_, err = fmt.Printf("%v, and keeps its current rows\n", errAlreadyRestored)
	}
	return err
}

// finishRestore takes over from any earlier run, in the cluster of the node at httpAddress.
func (r *restoreRun) finishRestore(ctx context.Context, httpAddress string) error {
	flags := fleetFlags{Address: httpAddress}
	clusterID, err := flags.findClusterID(ctx)
	if err != nil {
		return err
	}
	ctx = wire.WithClusterID(ctx, clusterID)
	cluster, err := flags.connect(ctx, r.Timeout)
	if err != nil {
		return err
	}
	storeState := func() (backup.RestoreReply, error) {
		return backup.StoreRestoreState(ctx, listSourceMembers(cluster.Document.Topology), r.state, r.Timeout)
	}
	stored, err := storeState()
	if stored.IsServing {
		err = errAlreadyRestored
	}
	if err := cmp.Or(err, r.checkCredentials(cluster.Document)); err != nil {
		return r.wrapRefusal(err)
	}
	restored := progress{verb: "restored", totalCount: r.rowCount}
	if stored.IsComplete {
		restored.rowCount = r.rowCount
	} else if err = r.writeRows(ctx, cluster, &restored); err == nil {
		stored, err = storeState()
	}
	if err == nil {
		err = cluster.Apply(ctx, settings.Change{Restore: &config.Restore{Floor: stored.Index, Gaps: r.header.ListGaps(stored.Gap)}})
		if errors.Is(err, fleet.ErrUnconfirmed) {
			return fmt.Errorf("all %d rows are restored, but %w", r.rowCount, err)
		}
	}
	if err != nil {
		return fmt.Errorf("the restore has stopped after %d of %d rows; run it again: %w",
			restored.rowCount, r.rowCount, trimmedError{err})
	}
	_, err = fmt.Printf("restored %d rows; commit indexes continue above %d\n", r.rowCount, r.state.FirstIndex)
	return err
}

// checkCredentials follows the initialization, because only an initialized source can revoke a token.
func (r *restoreRun) checkCredentials(document *settings.Document) error {
	for _, credential := range document.Credentials {
		if slices.Contains(r.header.RevokedHashes, credential.TokenHash) {
			return fmt.Errorf("the original cluster had revoked the token of credential %s or never accepted it, and this "+
				"one accepts it; run `credential add NAME --admin` and `credential revoke %[1]s` first", credential.Name)
		}
	}
	return nil
}

// writeRows writes every row, also those of an earlier run, and completes r.state.
func (r *restoreRun) writeRows(ctx context.Context, cluster *fleet.Fleet, restored *progress) error {
	// Restore makes the source refuse the configuration if another run has finished meanwhile.
	start := settings.Change{Restore: &config.Restore{IsRunning: true}, IsForced: true}
	if !r.KeepConfig {
		start.ConfigText, start.UntypedViews = &r.header.ConfigText, r.header.ListUntypedViews()
	}
	if err := cluster.Apply(ctx, start); err != nil {
		return err
	}
	client, err := dialCaches(ctx, cluster.Document.Topology)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	writer := bulk.NewWriter(ctx, client.NewSession(), bulk.Options{
		RowsPerSecond: int(r.Rate), Markers: bulk.NewMarkers("restore"), // A restore may write any table.
		GetRequestID: func(bulk.Marker) []byte { return commit.NewRestoreID(r.state.RunID) },
		OnCommit: func(rowCount int) error {
			restored.addRows(rowCount)
			return nil
		},
	})
	defer writer.Stop()
	addRow := func(row change.Change) error { return writer.AddRow(ctx, row.Key, row.Value) }
	if _, err := visitBackup(r.input.newReader(), addRow); err != nil {
		return err
	}
	if err := writer.Flush(ctx); err != nil {
		return err
	}
	marker, err := writer.JoinChains(ctx)
	if err != nil {
		return err
	}
	if r.state.IsComplete = true; marker.Sequence > 0 {
		r.state.MarkerKey, r.state.MarkerVersion = marker.GetKey(), freshness.CommitIndex(marker.Version)
	}
	return nil
}
