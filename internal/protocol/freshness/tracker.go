package freshness

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/watch"
)

// Tracker publishes the Progress of one dataset to concurrent readers.
type Tracker struct {
	// FindSettings returns Watermark.Settings for IssueWatermark, and must be set before that is called. It is nil for
	// a dataset that stores no settings.
	FindSettings func(Moment) (SettingsVersion, error)
	// IssuerClock, unless it is nil, gives each of those watermarks its WallTime.
	IssuerClock clock.Clock

	mutex    sync.Mutex
	history  History
	progress *watch.Value[*Progress]
	position *watch.Value[CommitIndex]
	demand   *watch.Value[Demand]
	lineage  atomic.Pointer[Lineage]
	// moment is the Progress.GetNominalMoment.
	moment       *watch.Value[Moment]
	paceEnds     paceRequests
	paceRaisedAt *watch.Value[Moment]
}

// NewTracker returns a Tracker at position, with an unknown age.
func NewTracker(position CommitIndex) *Tracker {
	t := &Tracker{
		progress: watch.NewValue(&Progress{}), position: watch.NewValue(CommitIndex(0)), demand: watch.NewValue(Demand{}),
		moment: watch.NewValue(UnknownMoment), paceRaisedAt: watch.NewValue(UnknownMoment),
	}
	t.Advance(position, Watermark{})
	return t
}

// Load returns the current Progress without locking. Load it before looking up a key.
func (t *Tracker) Load() *Progress { return t.progress.Load() }

// Watch returns the current Progress and a channel that is closed when it changes.
func (t *Tracker) Watch() (*Progress, <-chan struct{}) { return t.progress.Watch() }

// WatchWatermarks returns a channel that is closed when the Progress has a new watermark.
func (t *Tracker) WatchWatermarks() <-chan struct{} {
	_, changed := t.moment.Watch()
	return changed
}

// Advance records that every change through position is applied and readable, and adds watermark.
// Either may be zero. A watermark above the position takes effect when the position reaches it.
func (t *Tracker) Advance(position CommitIndex, watermark Watermark) {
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
	if moment := progress.GetNominalMoment(); moment != t.moment.Load() {
		t.moment.Store(moment)
	}
}

// IssueWatermark is Advance for the source, with a new watermark: every write acknowledged before moment has a commit
// index of at most position. It issues none for UnknownMoment, or if FindSettings fails.
func (t *Tracker) IssueWatermark(position CommitIndex, moment Moment) {
	watermark := Watermark{Index: position, Moment: moment, ID: rand.Uint64()}
	if moment != UnknownMoment && t.IssuerClock != nil {
		watermark.WallTime = t.IssuerClock.ReadWallTime().UnixNano() - int64(NewMoment(t.IssuerClock.Now())-moment)
	}
	if moment != UnknownMoment && t.FindSettings != nil {
		var err error
		if watermark.Settings, err = t.FindSettings(moment); err != nil {
			watermark = Watermark{}
		}
	}
	t.Advance(position, watermark)
}

// SetLineage must precede every change that lineage alone covers.
func (t *Tracker) SetLineage(lineage Lineage) { t.lineage.Store(&lineage) }

// GetLineage returns a Lineage that covers every position, change and snapshot that was read before the call.
func (t *Tracker) GetLineage() Lineage {
	if lineage := t.lineage.Load(); lineage != nil {
		return *lineage
	}
	return nil
}

// DiscardWatermarks makes the age unknown until the next watermark.
func (t *Tracker) DiscardWatermarks() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.history = History{progress: Progress{Position: t.history.progress.Position}}
	t.progress.Store(new(t.history.GetProgress()))
	t.moment.Store(UnknownMoment)
}

// GetOldestIndex returns that of the oldest recent watermark, which is some seconds old, or zero.
func (t *Tracker) GetOldestIndex() CommitIndex {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.history.recent) == 0 {
		return 0
	}
	return t.history.recent[0].Index
}

// FindWatermark is History.FindWatermark.
func (t *Tracker) FindWatermark(position CommitIndex) Watermark {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.history.FindWatermark(position)
}

// WaitForPosition reports whether the position reached index before ctx ended.
func (t *Tracker) WaitForPosition(ctx context.Context, index CommitIndex) bool {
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
