package node

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"reflect"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/memoryfile"
	"github.com/betterfield/freshpath/internal/stream"
)

const (
	// momentFileName holds stream.SavedWatermarks. It is in the volatile directory, because the host's clock
	// starts again at a reboot. A lost or wrong file never lowers an age, so no failure is reported.
	momentFileName = "verified-watermarks.json"
	// momentSaveInterval is what a restart at the start of a source outage can add to ages.
	momentSaveInterval = 200 * time.Millisecond
)

func (n *node) getMomentPath() string {
	return n.env.VolatileFileSystem.PathJoin(n.env.VolatileDirectory, momentFileName)
}

// loadMoments must precede the role's first subscription.
func (n *node) loadMoments() {
	file, err := n.env.VolatileFileSystem.Open(n.getMomentPath())
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	var saved map[string]stream.SavedHistory
	if content, err := io.ReadAll(file); err == nil && json.Unmarshal(content, &saved) == nil {
		n.env.SavedWatermarks.RestoreAll(saved)
	}
}

// saveMoments overwrites the file with one system call, which the death of the process does not interrupt.
func (n *node) saveMoments(ctx context.Context) {
	file, err := n.env.VolatileFileSystem.OpenReadWrite(n.getMomentPath(), vfs.WriteCategoryUnspecified)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	fileBytes := 0
	if info, err := file.Stat(); err == nil {
		fileBytes = int(info.Size())
	}
	for saved := n.env.SavedWatermarks.LoadAll(); watch.WaitForTick(ctx, n.env.Self.Name, momentSaveInterval); {
		if newest := n.env.SavedWatermarks.LoadAll(); !reflect.DeepEqual(newest, saved) {
			content, _ := json.Marshal(newest) // Strings and numbers cannot fail.
			// Spaces replace the end of a longer content.
			fileBytes = max(fileBytes, len(content))
			content = append(content, bytes.Repeat([]byte(" "), fileBytes-len(content))...)
			_, saved = memoryfile.WriteAt(file, content, 0), newest
		}
	}
}
