package postgres

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"time"

	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

// fenceFile is what the data directory holds of a fence. A restart must not forget a promoted server that has become unreachable.
type fenceFile struct {
	Servers, Connectors map[string]timelineReport
}

func (c *Connector) getFenceFileName() string {
	return c.env.FileSystem.PathJoin(c.env.DataDirectory, "postgres-timelines.json")
}

// loadFence must precede the probes.
func (c *Connector) loadFence() error {
	file, err := c.env.FileSystem.Open(c.getFenceFileName())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var stored fenceFile
	encoded, err := io.ReadAll(file)
	if err = errors.Join(err, file.Close(), json.Unmarshal(encoded, &stored)); err != nil {
		return fmt.Errorf("read file=%s: %w", c.getFenceFileName(), err)
	}
	maps.Copy(c.fence.connectors, stored.Connectors)
	for address, report := range stored.Servers {
		report.ReplacesPrevious, report.answeredAt = true, time.Now()
		c.fence.servers[address] = report
	}
	return nil
}

// saveFence writes the reports if they are unsaved. After a failure they stay so, and the next call tries again.
func (c *Connector) saveFence() {
	f := c.fence
	f.saveMutex.Lock()
	defer f.saveMutex.Unlock()
	f.mutex.Lock()
	isUnsaved, content := f.isUnsaved, fenceFile{Servers: maps.Clone(f.servers), Connectors: maps.Clone(f.connectors)}
	f.isUnsaved = false
	f.mutex.Unlock()
	if !isUnsaved && !f.hasSaveFailed {
		return
	}
	err := atomicfile.WriteJSON(c.env.FileSystem, c.getFenceFileName(), content)
	if err != nil && !f.hasSaveFailed {
		c.env.Logger.Error("the connector cannot save the timelines of the servers", "error", err)
	}
	f.hasSaveFailed = err != nil
}
