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
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath"
	"github.com/betterfield/freshpath/internal/control/bulk"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

// checkpointVersion 1 has no marker, so nothing shows that the source still has its rows.
// Version 2 counts in file order.
const checkpointVersion = 3

// importCheckpoint is the content of a checkpoint file.
type importCheckpoint struct {
	FormatVersion int `json:"format_version"`
	// RowCount counts distinct keys in ascending order.
	RowCount int `json:"row_count"`
	// RunID is random, and a part of each request ID.
	RunID string `json:"run_id"`
	// Markers cover the rows through RowCount. The successor of each may be in flight.
	Markers  []bulk.Marker `json:"markers"`
	fileName string
}

// formatRequestID returns that of the transaction after marker.
func (c *importCheckpoint) formatRequestID(marker bulk.Marker) []byte {
	return fmt.Appendf(nil, "%s:%.13s:%d", c.RunID, marker.ChainID, marker.Sequence)
}

func (c *importCheckpoint) saveFile() error {
	c.FormatVersion = checkpointVersion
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
	o := &plan.options
	identity := sha256.Sum256(fmt.Appendf(nil, "%q %x {%q %q %q %q %q %q}",
		token, plan.contentHash, o.Format, o.Encoding, o.KeyTemplate, o.ValueColumn, o.Spaces, o.Quotes))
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
	if !slices.ContainsFunc(checkpoint.Markers, func(marker bulk.Marker) bool { return marker.Sequence > 0 }) {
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
	// The last transactions of a run that was killed could otherwise commit after this one has ended.
	if err := checkpoint.visitMarkers(func(marker *bulk.Marker) error {
		return bulk.FenceRequestID(ctx, session, string(checkpoint.formatRequestID(*marker)), plan.getFirstTable())
	}); err != nil {
		return nil, fmt.Errorf("end the last transactions of the earlier import: %w", err)
	}
	err = checkpoint.visitMarkers(func(marker *bulk.Marker) (err error) {
		if *marker, err = marker.FindLatest(ctx, session); checkpoint.RowCount == 0 {
			_ = bulk.DeleteMarkers(ctx, session, *marker) // The source prunes a row that remains.
		}
		return err
	})
	if checkpoint.RunID = rand.Text(); checkpoint.RowCount == 0 {
		checkpoint.Markers = bulk.NewMarkers(plan.getFirstTable())
	} else if err != nil {
		return nil, fmt.Errorf("verify the checkpoint of the earlier import: %w", err)
	}
	return checkpoint, checkpoint.saveFile()
}

// visitMarkers makes its calls concurrently, and returns the first error.
func (c *importCheckpoint) visitMarkers(visit func(*bulk.Marker) error) error {
	var group errgroup.Group
	for i := range c.Markers {
		group.Go(func() error { return visit(&c.Markers[i]) })
	}
	return group.Wait()
}
