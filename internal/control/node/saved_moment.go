package node

import (
	"context"
	"encoding/json"
	"io"
	"maps"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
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
	var saved map[string]freshness.Watermark
	if content, err := io.ReadAll(file); err == nil && json.Unmarshal(content, &saved) == nil {
		for dataset, watermark := range saved {
			n.env.SavedWatermarks.Store(dataset, watermark)
		}
	}
}

func (n *node) saveMoments(ctx context.Context) {
	for saved := n.env.SavedWatermarks.LoadAll(); watch.Sleep(ctx, momentSaveInterval); {
		if newest := n.env.SavedWatermarks.LoadAll(); !maps.Equal(newest, saved) {
			_, saved = atomicfile.WriteJSON(n.env.VolatileFileSystem, n.getMomentPath(), newest), newest
		}
	}
}
