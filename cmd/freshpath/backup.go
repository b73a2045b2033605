package main

import (
	"context"
	"errors"
	"io"

	"github.com/betterfield/freshpath/internal/control/backup"
	"github.com/betterfield/freshpath/internal/protocol/change"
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
