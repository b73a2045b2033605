// Package stream is the Subscribe call that every layer offers: whole transactions in commit order,
// with watermarks in band, and snapshots for subscribers that the log no longer reaches.
//
// A Publisher serves a Feed. A Follower selects an upstream by its measured age, applies its stream to
// a Sink, and publishes the result in a Tracker. Each segment names the index range that it covers, so
// a gap ends the subscription and is never skipped silently.
package stream

import (
	"context"
	"sync"

	"github.com/betterfield/freshpath/internal/freshness"
	"github.com/betterfield/freshpath/internal/watch"
)

// Tracker publishes the Progress of one dataset to concurrent readers.
type Tracker struct {
	mutex    sync.Mutex
	history  freshness.History
	progress *watch.Value[*freshness.Progress]
	position *watch.Value[freshness.CommitIndex]
	demand   *watch.Value[demand]
}

// NewTracker returns a Tracker at position, with an unknown age.
func NewTracker(position freshness.CommitIndex) *Tracker {
	t := &Tracker{progress: watch.NewValue(&freshness.Progress{}), position: watch.NewValue(freshness.CommitIndex(0)), demand: watch.NewValue(demand{})}
	t.Advance(position, freshness.Watermark{})
	return t
}

// Load returns the current Progress without locking. Load it before looking up a key.
func (t *Tracker) Load() *freshness.Progress { return t.progress.Load() }

// Watch returns the current Progress and a channel that is closed when it changes.
func (t *Tracker) Watch() (*freshness.Progress, <-chan struct{}) { return t.progress.Watch() }

// Advance records that every change through position is applied and readable, and adds watermark.
// Either may be zero. A watermark above the position takes effect when the position reaches it.
func (t *Tracker) Advance(position freshness.CommitIndex, watermark freshness.Watermark) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.history.AdvancePosition(position)
	t.history.AddWatermark(watermark)
	progress := t.history.GetProgress()
	if progress != *t.progress.Load() {
		t.progress.Store(&progress)
	}
	if progress.Position != t.position.Load() {
		t.position.Store(progress.Position)
	}
}

// WaitForPosition reports whether the position reached index before ctx ended.
func (t *Tracker) WaitForPosition(ctx context.Context, index freshness.CommitIndex) bool {
	for {
		position, changed := t.position.Watch()
		if position >= index {
			return true
		}
		t.RequestPosition(index)
		select {
		case <-changed:
		case <-ctx.Done():
			return false
		}
	}
}
