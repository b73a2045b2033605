package postgres

import (
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

// getPublishedFileName returns the volatile file that holds Connector.published across a process restart.
func (c *Connector) getPublishedFileName() string {
	return c.env.VolatileFileSystem.PathJoin(c.env.VolatileDirectory, "postgres-published")
}

// loadPublished must follow loadCheckpoint. It deletes a file that is invalid, or behind the data
// directory, or left from a data directory that was emptied.
func (c *Connector) loadPublished() error {
	if c.env.VolatileDirectory == "" {
		return nil
	}
	file, err := c.env.VolatileFileSystem.Open(c.getPublishedFileName())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	encoded, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close()); err != nil {
		return fmt.Errorf("read file=%s: %w", c.getPublishedFileName(), err)
	}
	published, err := decodeCheckpoint(encoded)
	if stored := c.checkpoint.Load(); err != nil || stored == nil || stored.isAfter(published) {
		return c.env.VolatileFileSystem.Remove(c.getPublishedFileName())
	}
	c.published.Store(published)
	return nil
}

// advancePublished must precede the publication of the commits through state.
func (c *Connector) advancePublished(state *checkpoint) error {
	if published := c.published.Load(); published != nil && published.isAfter(state) {
		return nil
	}
	if err := c.savePublished(state); err != nil {
		return err
	}
	c.published.Store(state)
	return nil
}

// savePublished deletes the file if it cannot replace it, so that the next start cannot report, as after a reboot. The
// volatile directory may be full, or another node with this name may have withdrawn it.
func (c *Connector) savePublished(state *checkpoint) error {
	if c.env.VolatileDirectory == "" {
		return nil
	}
	writeErr := atomicfile.Write(c.env.VolatileFileSystem, c.getPublishedFileName(), state.appendTo(nil))
	if writeErr == nil {
		return nil
	}
	if err := c.env.VolatileFileSystem.Remove(c.getPublishedFileName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(writeErr, err)
	}
	c.volatileWarning.Do(func() {
		c.env.Logger.Warn("the connector cannot save its last published commit, so its restart can cause a snapshot", "error", writeErr)
	})
	return nil
}

// getReport returns the newest checkpoint of this node, or nil. isComplete says that the node has
// published no commit after it.
func (c *Connector) getReport() (report *checkpoint, isComplete bool) {
	published, stored := c.published.Load(), c.checkpoint.Load()
	if published != nil && published.isAfter(stored) {
		return published, true
	}
	return stored, published != nil
}
