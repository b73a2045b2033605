package cache

import (
	"math"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

// maxAgeMargin is how long before its budget ends an answer starts to be renewed, so that it is still
// fresh when the front end or the client classifies it. It is at most a sixteenth of the budget.
const maxAgeMargin = 100 * time.Millisecond

// coverage says through which indexes the entries that are looked up after it are valid.
type coverage struct {
	generation uint32
	progress   *freshness.Progress
	// window is nil unless a bypass stream covers the table.
	window         *window
	windowProgress *freshness.Progress
}

// loadCoverage loads the progress before the generation. In the other order, an entry from before a
// gap could get a position from after it.
func (d *dataset) loadCoverage(table []byte) coverage {
	loaded := coverage{progress: d.tracker.Load(), window: d.findWindow(table)}
	if loaded.window != nil {
		loaded.windowProgress = loaded.window.tracker.Load()
	}
	loaded.generation = d.generation.Load()
	return loaded
}

// tableState is what one pass over a batch knows about one table.
type tableState struct {
	route     *tableRoute
	keyPrefix keyspace.TablePrefix
	coverage
	base, windowBase freshness.Watermark
	now              clock.Time
	limits           freshness.Limits
	// targetAge is the largest age of an answer that needs no further work.
	targetAge time.Duration
	// No moment from onTargetMoment on exceeds targetAge. It saves computing the age of each hit.
	onTargetMoment      freshness.Moment
	hitCount, missCount uint64
	// refusal is the reason that was last formatted, which most keys of a lagging table share.
	refusal refusal
}

func (s *tableState) load(route *tableRoute, batch *lookup.Batch, now clock.Time) {
	*s = tableState{route: route, now: now, limits: route.Path.Limits.TightenBudget(batch.Budget)}
	s.keyPrefix = keyspace.NewTablePrefix(route.keyPrefix)
	s.targetAge = s.limits.Budget - s.limits.ComputeReserve(batch.Reserve) - min(s.limits.Budget/16, maxAgeMargin)
	s.setCoverage(route.dataset.loadCoverage(route.name))
}

func (s *tableState) setCoverage(loaded coverage) {
	s.coverage, s.base = loaded, loaded.progress.SelectBase(s.now, s.limits.Budget)
	if s.onTargetMoment = math.MaxUint64; s.isOnTarget(s.base.Moment) {
		s.onTargetMoment = s.base.Moment
	}
	if loaded.window != nil {
		s.windowBase = loaded.windowProgress.SelectBase(s.now, s.limits.Budget)
	}
}

func (s *tableState) isOnTarget(moment freshness.Moment) bool {
	return moment.ComputeAge(s.now) <= s.targetAge
}

// getLeadingProgress returns that of the stream or the window, whichever is younger.
func (s *tableState) getLeadingProgress() *freshness.Progress {
	if s.window != nil && s.windowProgress.Newest.Moment > s.progress.Newest.Moment {
		return s.windowProgress
	}
	return s.progress
}

// answerItem answers item with the best true stamp of entry, unless the entry is below the item's floor
// or the item has a younger answer. The entry's own stamp comes last, because its as-of would raise the
// session's floor beyond what the streams can serve.
func (s *tableState) answerItem(item *lookup.Item, entry *entrytable.Entry) {
	validThrough := max(entry.GetKnownIndex(), s.progress.Position)
	asOf, moment, _ := s.progress.ComputeStamp(s.base, entry.ValidFrom, item.Floor)
	// An entry that was stored after the window closed has not been checked against it.
	if s.window != nil && !entry.IsSuperseded && !s.window.isClosed.Load() {
		validThrough = max(validThrough, s.windowProgress.Position)
		// Without values, a floor beyond the stream costs a token for each changed key, so it is raised only if needed.
		windowAsOf, windowMoment, _ := s.windowProgress.ComputeStamp(s.windowBase, entry.ValidFrom, item.Floor)
		if windowMoment > moment && (!s.window.isHashesOnly.Load() || !s.isOnTarget(moment)) {
			asOf, moment = windowAsOf, windowMoment
		}
	}
	if entry.Moment > moment && !s.isOnTarget(moment) {
		asOf, moment = max(asOf, entry.AsOf), entry.Moment
	}
	if asOf > validThrough || item.State == lookup.StateAnswered && moment < item.Moment {
		return
	}
	item.State, item.Found, item.Limits = lookup.StateAnswered, entry.Found, s.limits
	item.AsOf, item.ValidThrough, item.Moment = asOf, validThrough, moment
	item.Value, item.Version = nil, 0
	if entry.Found {
		item.Value, item.Version = entry.Value, entry.ValidFrom
	}
}

func (s *tableState) isComplete(item *lookup.Item) bool {
	return item.State == lookup.StateAnswered && s.isOnTarget(item.Moment)
}
