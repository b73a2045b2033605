package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/control/bulk"
	"github.com/betterfield/freshpath/internal/control/rowfile"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/topology"
	"github.com/betterfield/freshpath/internal/security"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

const (
	maxReportedRows   = 20
	checkpointVersion = 1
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
	DryRun        bool              `help:"Check every row, and write nothing."`
	Resume        bool              `help:"Skip the rows that an interrupted import of the same content has committed."`
	CheckpointDir string            `help:"Where an import records its progress (default: freshpath in the user's cache directory)." placeholder:"DIRECTORY"`
}

// importPlan is the result of checking a file.
type importPlan struct {
	options       rowfile.Options
	rowCount      int
	tables        map[string]bool
	contentHash   []byte
	sourceMembers []topology.Node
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
	plan.options.Quotes = c.Quotes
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
	client, err := dialCaches(ctx, document.Topology)
	if err != nil {
		return err
	}
	defer func() { _ = client.Close() }()
	if err := plan.checkAccess(ctx, client); err != nil {
		return fmt.Errorf("nothing was imported from %s: %w", c.File, trimmedError{err})
	}
	plan.sourceMembers = listSourceMembers(document.Topology)
	return c.writeRows(ctx, client, input, plan)
}

func (p *importPlan) checkRows(ctx context.Context, input inputFile, cfg *config.Config) error {
	var failures []error
	hash, checked := sha256.New(), progress{verb: "checked"}
	err := rowfile.ReadRows(io.TeeReader(input.newReader(), hash), p.options, func(row rowfile.Row) error {
		if row.Err == nil {
			row.Err = cfg.ValidateCommit(&commit.Request{Writes: []commit.Write{{Key: row.Key, Value: row.Value}}})
		}
		if row.Err != nil && len(failures) == maxReportedRows {
			return errors.New("and more")
		} else if row.Err != nil {
			failures = append(failures, fmt.Errorf("line %d: %w", row.Line, row.Err))
		} else if table := keyspace.GetTable(row.Key); !p.tables[string(table)] {
			p.tables[string(table)] = true
		}
		checked.addRows(1)
		return context.Cause(ctx)
	})
	p.rowCount, p.contentHash = checked.rowCount, hash.Sum(nil)
	return errors.Join(append(failures, err)...)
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

// importCheckpoint is the content of a checkpoint file.
type importCheckpoint struct {
	FormatVersion int `json:"format_version"`
	RowCount      int `json:"row_count"`
	// NextRequestID is that of the transaction after RowCount, which may be in flight.
	NextRequestID string        `json:"next_request_id"`
	History       importHistory `json:"history,omitzero"`
}

// getCheckpointName returns a name that differs for another cluster, content or mapping.
func (c *importCommand) getCheckpointName(client *freshpath.Client, plan *importPlan) (string, error) {
	directory := c.CheckpointDir
	if directory == "" {
		cacheDirectory, err := os.UserCacheDir()
		if err != nil {
			return "", err
		}
		directory = filepath.Join(cacheDirectory, "freshpath")
	}
	// The token of a new session holds only the cluster ID.
	identity := sha256.Sum256(fmt.Appendf(nil, "%q %x %q", client.NewSession().EncodeToken(), plan.contentHash, plan.options))
	return filepath.Join(directory, fmt.Sprintf("import-%x.json", identity[:16])), os.MkdirAll(directory, 0o700)
}

// readCheckpoint returns the checkpoint of an earlier run, whose RowCount is zero without --resume.
func (c *importCommand) readCheckpoint(fileName string) (checkpoint importCheckpoint, _ error) {
	content, err := os.ReadFile(fileName)
	isValid := json.Unmarshal(content, &checkpoint) == nil && checkpoint.FormatVersion == checkpointVersion && checkpoint.RowCount >= 0
	switch {
	case !c.Resume:
		checkpoint.RowCount, checkpoint.History = 0, importHistory{}
	case errors.Is(err, fs.ErrNotExist):
		fmt.Fprintln(os.Stderr, "no checkpoint matches this content, cluster and mapping; starting at the first row")
	case err != nil:
		return checkpoint, err
	case !isValid:
		return checkpoint, fmt.Errorf("file=%s is not a checkpoint with format_version=%d; import without --resume", fileName, checkpointVersion)
	}
	return checkpoint, nil
}

func (c *importCommand) writeRows(ctx context.Context, client *freshpath.Client, input inputFile, plan *importPlan) error {
	imported := progress{verb: "imported", totalCount: plan.rowCount}
	checkpointName, err := c.getCheckpointName(client, plan)
	var checkpoint importCheckpoint
	saveCheckpoint := func(addedCount int) error {
		imported.addRows(addedCount)
		checkpoint = importCheckpoint{FormatVersion: checkpointVersion, RowCount: imported.rowCount, NextRequestID: rand.Text(), History: checkpoint.History}
		return atomicfile.WriteJSON(vfs.Default, checkpointName, checkpoint)
	}
	if err == nil {
		checkpoint, err = c.readCheckpoint(checkpointName)
	}
	// The last transaction of a run that was killed could otherwise overwrite the rows that follow it.
	if err == nil && checkpoint.NextRequestID != "" && plan.rowCount > 0 {
		if err := bulk.FenceRequestID(ctx, client.NewSession(), checkpoint.NextRequestID, plan.getFirstTable()); err != nil {
			return fmt.Errorf("nothing was imported from %s: end the last transaction of the earlier import: %w", c.File, trimmedError{err})
		}
	}
	if err == nil && checkpoint.History.LastIndex != 0 && plan.rowCount > 0 {
		if err := plan.verifyCheckpoint(ctx, client.NewSession(), input, checkpoint); err != nil {
			return fmt.Errorf("nothing was imported from %s: verify the checkpoint of the earlier import: %w", c.File, trimmedError{err})
		}
	}
	if err == nil {
		imported.rowCount = checkpoint.RowCount
		err = saveCheckpoint(0)
	}
	if err != nil {
		return fmt.Errorf("checkpoint (--checkpoint-dir moves it): %w", err)
	}
	skippedCount, visitedCount := imported.rowCount, 0
	var writer *bulk.Writer
	var nextLineageTime time.Time
	recordCommit := func(rowCount int) error {
		history := &checkpoint.History
		if err := history.checkNextIndex(writer.LastIndex); err != nil {
			return err
		}
		if startedAt := time.Now(); startedAt.After(nextLineageTime) {
			source := fetchSourceHistory(ctx, plan.sourceMembers, writer.LastIndex)
			if err := history.checkSource(source); err != nil {
				return err
			}
			if id := source.findLineageID(writer.LastIndex); id != 0 {
				history.LineageID, history.LineageIndex = id, writer.LastIndex
			}
			nextLineageTime = startedAt.Add(max(minLineageInterval, lineageIntervalFactor*time.Since(startedAt)))
		}
		history.FirstIndex, history.LastIndex, history.LastRowCount = cmp.Or(history.FirstIndex, writer.LastIndex), writer.LastIndex, rowCount
		return saveCheckpoint(rowCount)
	}
	writer = bulk.NewWriter(client.NewSession(), bulk.Options{RowsPerSecond: int(c.Rate), GetRequestID: func() string { return checkpoint.NextRequestID }, OnCommit: recordCommit})
	err = rowfile.ReadRows(input.newReader(), plan.options, func(row rowfile.Row) error {
		visitedCount++
		if row.Err != nil {
			return fmt.Errorf("the file has changed: line %d: %w", row.Line, row.Err)
		} else if visitedCount <= skippedCount {
			return context.Cause(ctx)
		}
		return writer.AddRow(ctx, row.Key, row.Value)
	})
	if err == nil && visitedCount != plan.rowCount {
		err = fmt.Errorf("the file has changed: it has %d rows, expected %d", visitedCount, plan.rowCount)
	}
	if err == nil {
		err = writer.Flush(ctx)
	}
	if err == nil {
		err = checkpoint.History.checkSource(fetchSourceHistory(ctx, plan.sourceMembers, checkpoint.History.LastIndex))
	}
	if errors.Is(err, errImportedRowsLost) {
		return err
	} else if err != nil {
		return fmt.Errorf("the import has stopped after %d of %d rows; continue it with --resume: %w", imported.rowCount, plan.rowCount, trimmedError{err})
	}
	fmt.Printf("imported %d rows, skipped %d; last commit index %d\n", imported.rowCount-skippedCount, skippedCount, writer.LastIndex)
	return os.Remove(checkpointName)
}
