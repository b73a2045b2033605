package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/bulk"
	"github.com/betterfield/freshpath/internal/control/rowfile"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/store/sorter"
)

const (
	maxReportedRows = 20
	// progressRowCount rows share one reading of the clock and of the context.
	progressRowCount = 1024
)

type importCommand struct {
	File string `arg:"" help:"CSV or JSON Lines; - for standard input."`
	fleetFlags
	formatFlag
	rateFlag
	Key           string            `default:"$key" help:"The key, with $name for a column, such as 'price:{$store}:$sku'." placeholder:"TEMPLATE"`
	Value         string            `default:"value" help:"The column of the value." placeholder:"COLUMN"`
	Encoding      string            `help:"Such as windows-1252 (default: UTF-8, or what a byte order mark says)."`
	Spaces        rowfile.SpaceRule `enum:"keep,trim," default:"" help:"keep or trim the white space around a CSV value (default: report the row)."`
	Quotes        rowfile.QuoteRule `enum:"enclose,literal," default:"" help:"Whether quotes enclose CSV fields or are literal (default: as the file shows)."`
	TitleLines    int               `help:"The first N lines of a CSV file are titles (default: report one that can be a row)." placeholder:"N"`
	OneHeader     bool              `help:"A later CSV line that has the name of a column is a row (default: report it)."`
	DryRun        bool              `help:"Check every row, and write nothing."`
	Resume        bool              `help:"Skip the rows that an interrupted import of the same content has committed."`
	CheckpointDir string            `help:"Where an import records its progress (default: freshpath in the user's cache directory)." placeholder:"DIRECTORY"`
}

// importPlan is the result of checking a file.
type importPlan struct {
	options     rowfile.Options
	rowCount    int
	tables      map[string]bool
	contentHash []byte
	// sorted has the rows, unless the import is a dry run.
	sorted *sorter.Sorter
}

func (p *importPlan) getFirstTable() string { return slices.Min(slices.Collect(maps.Keys(p.tables))) }

func (c *importCommand) Run(ctx context.Context) (err error) {
	plan := &importPlan{options: rowfile.Options{Encoding: c.Encoding, KeyTemplate: c.Key, ValueColumn: c.Value, Spaces: c.Spaces}, tables: map[string]bool{}}
	if plan.options.Format, err = c.getFormat(c.File); err != nil {
		return err
	}
	document, err := c.fetchDocument(ctx)
	if err != nil {
		return err
	}
	cfg, err := document.ParseConfig()
	if err != nil {
		return err
	} else if cfg.Postgres != nil {
		return errors.New("the cluster's source is PostgreSQL; load the rows with SQL")
	}
	input, err := openInput(ctx, c.File)
	if err != nil {
		return err
	}
	defer func() { _ = input.Close() }()
	if !c.DryRun {
		plan.sorted = sorter.New(vfs.Default, os.TempDir())
		defer plan.sorted.DiscardRows()
	}
	plan.options.Quotes, plan.options.HasOneHeader, plan.options.TitleLineCount = c.Quotes, c.OneHeader, c.TitleLines
	plan.options.IsValidKey = func(key []byte) bool { return cfg.FindTable(keyspace.GetTable(key)) != nil }
	plan.options.OnTitle = func(line int, text string) {
		fmt.Fprintf(os.Stderr, "line %d is skipped as a title: %.80q\n", line, text)
	}
	if plan.options.Quotes, err = rowfile.DetectQuotes(input.newReader(), plan.options); err == nil {
		err = plan.checkRows(ctx, input, cfg)
	}
	if err != nil {
		return fmt.Errorf("nothing was imported from %s:\n%w", c.File, err)
	}
	if c.DryRun {
		_, err := fmt.Printf("%d rows are valid, in the tables %v\n", plan.rowCount, slices.Sorted(maps.Keys(plan.tables)))
		return err
	}
	if plan.rowCount == 0 {
		return printImportSummary(0, 0, 0)
	}
	client, err := dialCaches(ctx, document.Topology)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	if err := plan.checkAccess(ctx, client); err != nil {
		return fmt.Errorf("nothing was imported from %s: %w", c.File, trimmedError{err})
	}
	checkpoint, err := c.openCheckpoint(ctx, client, plan)
	if err != nil {
		err = fmt.Errorf("nothing was imported from %s: %w", c.File, trimmedError{err})
	} else {
		err = c.writeRows(ctx, client.NewSession(), plan, checkpoint)
	}
	if errors.Is(err, bulk.ErrChainBroken) {
		return fmt.Errorf("%w; imported rows can be lost, so repeat the import without --resume", err)
	}
	return err
}

// checkRows adds the rows to p.sorted, until one is invalid.
func (p *importPlan) checkRows(ctx context.Context, input inputFile, cfg *config.Config) error {
	var failures []error
	var writer *sorter.Writer
	if p.sorted != nil {
		writer = p.sorted.NewWriter()
	}
	hash, checked, request := sha256.New(), progress{verb: "checked"}, &commit.Request{Writes: make([]commit.Write, 1)}
	err := rowfile.ReadRows(io.TeeReader(input.newReader(), hash), p.options, func(row rowfile.Row) (err error) {
		if _, isMarker := commit.CutMarkerKey(row.Key); isMarker {
			row.Err = fmt.Errorf("key=%.80q is in the reserved table %q", row.Key, commit.MarkerTable)
		} else if row.Err == nil {
			request.Writes[0] = commit.Write{Key: row.Key, Value: row.Value}
			row.Err = cfg.ValidateCommit(request)
		}
		if row.Err != nil && len(failures) == maxReportedRows {
			return errors.New("and more")
		} else if row.Err != nil {
			failures = append(failures, fmt.Errorf("line %d: %w", row.Line, row.Err))
		} else if table := keyspace.GetTable(row.Key); !p.tables[string(table)] {
			p.tables[string(table)] = true
		}
		if writer != nil && len(failures) == 0 {
			err = wrapSortFailure(writer.AddRow(row.Key, row.Value))
		}
		if p.rowCount++; err == nil && p.rowCount%progressRowCount == 0 {
			checked.addRows(progressRowCount)
			err = context.Cause(ctx)
		}
		return err
	})
	if err == nil && writer != nil {
		err = wrapSortFailure(writer.FlushRows())
	}
	p.contentHash = hash.Sum(nil)
	return errors.Join(append(failures, err)...)
}

func wrapSortFailure(err error) error {
	if err != nil {
		return fmt.Errorf("sort the rows in directory=%s ($TMPDIR moves it): %w", os.TempDir(), err)
	}
	return nil
}

// addRows passes the sorted rows after the first skippedCount to writer.
func (p *importPlan) addRows(ctx context.Context, writer *bulk.Writer, skippedCount int) error {
	for rowIndex := 0; ; rowIndex++ {
		key, value, err := p.sorted.PopRow()
		switch {
		case errors.Is(err, io.EOF):
			if rowIndex < p.rowCount {
				fmt.Fprintf(os.Stderr, "%d of %d rows are replaced by a later row with the same key\n", p.rowCount-rowIndex, p.rowCount)
			}
			return writer.Finish(ctx)
		case err != nil:
			return wrapSortFailure(err)
		case rowIndex < skippedCount:
			err = context.Cause(ctx)
		default:
			err = writer.AddRow(ctx, key, value)
		}
		if err != nil {
			return err
		}
	}
}

// checkAccess finds a table that the credential cannot write before any row is written. With several
// tables, it commits a transaction that deletes one new random key of each.
func (p *importPlan) checkAccess(ctx context.Context, client *freshpath.Client) error {
	if len(p.tables) < 2 || security.GetAccess(ctx).Token == "" {
		return nil
	}
	var operations []freshpath.Operation
	for table := range p.tables {
		operations = append(operations, freshpath.Delete(table+":"+rand.Text()))
	}
	_, err := client.NewSession().Commit(ctx, operations...)
	return err
}

func (c *importCommand) writeRows(
	ctx context.Context, session *freshpath.Session, plan *importPlan, checkpoint *importCheckpoint,
) error {
	skippedCount := checkpoint.RowCount
	imported := progress{verb: "imported", rowCount: skippedCount, totalCount: plan.rowCount}
	writer := bulk.NewWriter(ctx, session, bulk.Options{
		RowsPerSecond: int(c.Rate), Markers: checkpoint.Markers, GetRequestID: checkpoint.formatRequestID,
		OnCommit: func(rowCount int) error {
			imported.addRows(rowCount)
			checkpoint.RowCount = imported.rowCount
			return checkpoint.saveFile()
		},
	})
	defer writer.Stop()
	err := plan.addRows(ctx, writer, skippedCount)
	if errors.Is(err, bulk.ErrChainBroken) {
		return err
	} else if err != nil {
		return fmt.Errorf("the import has stopped after %d of %d rows; continue it with --resume: %w",
			imported.rowCount, plan.rowCount, trimmedError{err})
	}
	// A checkpoint must not outlive its markers, whose absence means a loss.
	if err := os.RemoveAll(checkpoint.fileName); err != nil {
		return wrapCheckpointFailure(err)
	}
	if err := bulk.DeleteMarkers(ctx, session, checkpoint.Markers...); errors.Is(err, bulk.ErrChainBroken) {
		return err
	} else if err != nil {
		return errors.Join(fmt.Errorf("the source has not confirmed that it still has the imported rows; "+
			"check them with --resume: %w", trimmedError{err}), checkpoint.saveFile())
	}
	return printImportSummary(plan.rowCount-skippedCount, skippedCount, writer.LastIndex)
}

func printImportSummary(rowCount, skippedCount int, lastIndex uint64) error {
	_, err := fmt.Printf("imported %d rows, skipped %d; last commit index %d\n", rowCount, skippedCount, lastIndex)
	return err
}
