package node

import (
	"context"
	"encoding/json"
	"io"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/store/atomicfile"
)

const (
	// momentFileName holds freeze.Detector.NewestMoment. It is in the volatile directory, because the host's clock
	// starts again at a reboot. A lost or wrong file never lowers an age, so no failure is reported.
	momentFileName = "newest-moment.json"
	// momentSaveInterval is what a restart at the start of a source outage can add to ages.
	momentSaveInterval = 200 * time.Millisecond
)

func (n *node) getMomentPath() string {
	return n.env.VolatileFileSystem.PathJoin(n.env.VolatileDirectory, momentFileName)
}

// loadMoment must precede the role's first subscription.
func (n *node) loadMoment() {
	file, err := n.env.VolatileFileSystem.Open(n.getMomentPath())
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	var moment uint64
	if content, err := io.ReadAll(file); err == nil && json.Unmarshal(content, &moment) == nil {
		n.env.Freezes.NewestMoment.Store(moment)
	}
}

func (n *node) saveMoments(ctx context.Context) {
	for saved := n.env.Freezes.NewestMoment.Load(); watch.Sleep(ctx, momentSaveInterval); {
		if moment := n.env.Freezes.NewestMoment.Load(); moment != saved {
			_, saved = atomicfile.WriteJSON(n.env.VolatileFileSystem, n.getMomentPath(), moment), moment
		}
	}
}
