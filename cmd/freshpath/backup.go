package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/control/bulk"
	"github.com/betterfield/freshpath/internal/control/fleet"
	"github.com/betterfield/freshpath/internal/control/settings"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

type backupCommand struct {
	File string `arg:"" help:"The backup file; - for standard output."`
	snapshotFlags
}

// visitBackup returns nil only if all of input is intact.
func visitBackup(input io.Reader, visit func(change.Change) error) (backup.Header, error) {
	reader, err := backup.NewReader(input)
	if err != nil {
		return backup.Header{}, err
	}
	return reader.Header, reader.VisitRows(visit)
}

func (c *backupCommand) Run(ctx context.Context) error {
	document, err := c.fetchDocument(ctx)
	if err != nil {
		return err
	}
	if cfg, err := document.ParseConfig(); err != nil {
		return err
	} else if cfg.Postgres != nil {
		return errors.New("the cluster's source is PostgreSQL; back up that database with its own tools")
	}
	snapshot, err := c.fetchSnapshot(ctx, c.addOmittedNodes(ctx, document.Topology), nil)
	if err != nil {
		return err
	}
	defer func() { _ = snapshot.Close() }()
	var header backup.Header
	saved := progress{verb: "saved"}
	if err := writeOutput(c.File, func(output io.Writer) (err error) {
		header, err = visitBackup(io.TeeReader(snapshot, output), func(change.Change) error {
			saved.addRows(1)
			return nil
		})
		return err
	}); err != nil {
		return err
	}
	printSnapshotSummary(&saved, header)
	return nil
}

type restoreCommand struct {
	File string `arg:"" help:"The backup file; - for standard input."`
	fleetFlags
	rateFlag
	DryRun     bool          `help:"Verify the file, without a cluster."`
	KeepConfig bool          `help:"Keep the new cluster's configuration, which must have the backup's tables."`
	FirstIndex uint64        `help:"A commit index above all that the original cluster has given (default: the microseconds since 1970)." placeholder:"N"`
	Timeout    time.Duration `default:"30s" help:"How long to wait for the source, and for the nodes to confirm the configuration."`
}

func (c *restoreCommand) findClusterID(ctx context.Context) (string, error) {
	if c.DryRun {
		return "", nil
	}
	return c.fleetFlags.findClusterID(ctx)
}

func (c *restoreCommand) Run(ctx context.Context) error {
	input, err := openInput(ctx, c.File)
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	reader, err := backup.NewReader(input.newReader())
	if err != nil {
		return fmt.Errorf("%s: %w", c.File, err)
	}
	var cluster *fleet.Fleet
	if !c.DryRun {
		if cluster, err = c.connect(ctx, c.Timeout); err != nil {
			return err
		}
		for _, credential := range cluster.Document.Credentials {
			if slices.Contains(reader.Header.RevokedHashes, credential.TokenHash) {
				return fmt.Errorf("nothing was restored from %s: the original cluster had revoked the token of credential %s or never accepted it, and this one accepts it; "+
					"run `credential add NAME --admin` and `credential revoke %[2]s` first", c.File, credential.Name)
			}
		}
	}
	verified := progress{verb: "verified"}
	if err := c.verifyRows(ctx, reader, cluster, &verified); err != nil {
		return fmt.Errorf("nothing was restored from %s: %w", c.File, err)
	}
	printSnapshotSummary(&verified, reader.Header)
	if c.DryRun {
		return nil
	}
	state := backup.RestoreState{
		ClusterID: reader.Header.ClusterID, AsOf: reader.Header.AsOf, RunID: rand.Text(),
		FirstIndex: freshness.CommitIndex(cmp.Or(c.FirstIndex, uint64(time.Now().UnixMicro()))),
	}
	stored, err := backup.StoreRestoreState(ctx, listSourceMembers(cluster.Document.Topology), state, c.Timeout)
	if err != nil {
		return fmt.Errorf("nothing was restored from %s: %w", c.File, err)
	}
	restored := progress{verb: "restored", totalCount: verified.rowCount}
	start := settings.Change{Restore: &config.Restore{IsRunning: true}, IsForced: true}
	if !c.KeepConfig {
		start.ConfigText = &reader.Header.ConfigText
	}
	if stored.IsComplete {
		restored.rowCount = restored.totalCount
	} else if err = cluster.Apply(ctx, start); err == nil {
		// No row is written before every node has confirmed that it refuses reads.
		err = c.writeRows(ctx, cluster, input, &state, &restored)
	}
	state.IsComplete = true
	if err == nil {
		stored, err = backup.StoreRestoreState(ctx, listSourceMembers(cluster.Document.Topology), state, c.Timeout)
	}
	if err == nil {
		if err = cluster.Apply(ctx, settings.Change{Restore: &config.Restore{Floor: stored.Index}}); errors.Is(err, fleet.ErrUnconfirmed) {
			return fmt.Errorf("all %d rows are restored, but %w", restored.rowCount, err)
		}
	}
	if err != nil {
		return fmt.Errorf("the restore has stopped after %d of %d rows; run it again: %w", restored.rowCount, restored.totalCount, trimmedError{err})
	}
	_, err = fmt.Printf("restored %d rows; commit indexes continue above %d\n", restored.rowCount, state.FirstIndex)
	return err
}

// verifyRows requires that the configuration of the restored cluster has each table that the backup's has. cluster is nil in a dry run.
func (c *restoreCommand) verifyRows(ctx context.Context, reader *backup.Reader, cluster *fleet.Fleet, verified *progress) error {
	saved, err := parseSnapshotConfig(reader.Header)
	cfg := saved
	if err == nil && c.KeepConfig && cluster != nil {
		cfg, err = cluster.Document.ParseConfig()
	}
	if err != nil {
		return err
	}
	restoreID := commit.NewRestoreID("verification")
	return reader.VisitRows(func(row change.Change) error {
		verified.addRows(1)
		request := &commit.Request{Writes: []commit.Write{{Key: row.Key, Value: row.Value}}}
		if !isInBaseTable(saved, row.Key) {
			request.ID = restoreID
		}
		return cmp.Or(context.Cause(ctx), cfg.ValidateCommit(request))
	})
}

// writeRows overwrites no key, so another run can repeat it. It records its last commit in state.
func (c *restoreCommand) writeRows(ctx context.Context, cluster *fleet.Fleet, input inputFile, state *backup.RestoreState, restored *progress) error {
	client, err := dialCaches(ctx, cluster.Document.Topology)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	writer := bulk.NewWriter(client.NewSession(), bulk.Options{RowsPerSecond: int(c.Rate), RestoreRunID: state.RunID, OnCommit: func(rowCount int) error {
		restored.addRows(rowCount)
		return nil
	}})
	if _, err := visitBackup(input.newReader(), func(row change.Change) error { return writer.AddRow(ctx, row.Key, row.Value) }); err != nil {
		return err
	}
	err = writer.Flush(ctx)
	state.LastKey, state.LastIndex = []byte(writer.LastKey), freshness.CommitIndex(writer.LastIndex)
	return err
}
