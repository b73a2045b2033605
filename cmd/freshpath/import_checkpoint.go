package main

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/bulk"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

// checkpointVersion 1 has no marker, so nothing shows that the source still has its rows.
const checkpointVersion = 2

// importCheckpoint is the content of a checkpoint file.
type importCheckpoint struct {
	FormatVersion int `json:"format_version"`
	RowCount      int `json:"row_count"`
	// NextRequestID is that of the transaction after RowCount, which may be in flight.
	NextRequestID string      `json:"next_request_id"`
	Marker        bulk.Marker `json:"marker"`
	fileName      string
}

func (c *importCheckpoint) saveFile() error {
	c.FormatVersion, c.NextRequestID = checkpointVersion, rand.Text()
	return wrapCheckpointFailure(atomicfile.WriteJSON(vfs.Default, c.fileName, c))
}

func wrapCheckpointFailure(err error) error {
	if err != nil {
		return fmt.Errorf("checkpoint (--checkpoint-dir moves it): %w", err)
	}
	return nil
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
	token := client.NewSession().EncodeToken()
	identity := sha256.Sum256(fmt.Appendf(nil, "%q %x %q", token, plan.contentHash, plan.options))
	return filepath.Join(directory, fmt.Sprintf("import-%x.json", identity[:16])), os.MkdirAll(directory, 0o700)
}

// readCheckpoint returns the checkpoint of an earlier run, whose RowCount is zero unless this run continues it.
func (c *importCommand) readCheckpoint(fileName string) (*importCheckpoint, error) {
	checkpoint := &importCheckpoint{fileName: fileName}
	content, err := os.ReadFile(fileName)
	isValid := json.Unmarshal(content, checkpoint) == nil && checkpoint.FormatVersion == checkpointVersion
	switch {
	case !c.Resume:
		checkpoint.RowCount = 0
	case errors.Is(err, fs.ErrNotExist):
		fmt.Fprintln(os.Stderr, "no checkpoint matches this content, cluster and mapping; starting at the first row")
	case err != nil:
		return nil, wrapCheckpointFailure(err)
	case !isValid || checkpoint.RowCount < 0:
		return nil, fmt.Errorf("file=%s is not a checkpoint with format_version=%d; repeat the import without --resume",
			fileName, checkpointVersion)
	}
	if checkpoint.Marker.Sequence == 0 {
		checkpoint.RowCount = 0
	}
	return checkpoint, nil
}

// openCheckpoint ends an earlier run of the import, and saves the checkpoint from which this one starts.
func (c *importCommand) openCheckpoint(
	ctx context.Context, client *freshpath.Client, plan *importPlan,
) (*importCheckpoint, error) {
	fileName, err := c.getCheckpointName(client, plan)
	if err != nil {
		return nil, wrapCheckpointFailure(err)
	}
	checkpoint, err := c.readCheckpoint(fileName)
	if err != nil {
		return nil, err
	}
	session := client.NewSession()
	// The last transaction of a run that was killed could otherwise overwrite the rows that follow it.
	if checkpoint.NextRequestID != "" {
		if err := bulk.FenceRequestID(ctx, session, checkpoint.NextRequestID, plan.getFirstTable()); err != nil {
			return nil, fmt.Errorf("end the last transaction of the earlier import: %w", err)
		}
	}
	if checkpoint.Marker.ChainID != "" {
		checkpoint.Marker, err = checkpoint.Marker.FindLatest(ctx, session)
	}
	if checkpoint.RowCount == 0 {
		_ = checkpoint.Marker.DeleteRow(ctx, session) // The source prunes a row that remains.
		checkpoint.Marker = bulk.NewMarker(plan.getFirstTable())
	} else if err != nil {
		return nil, fmt.Errorf("verify the checkpoint of the earlier import: %w", err)
	}
	return checkpoint, checkpoint.saveFile()
}
