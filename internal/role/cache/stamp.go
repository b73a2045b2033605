package cache

import (
	"cmp"
	"math"
	"time"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/rowcache"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
)

// maxAgeMargin is how long before its budget ends an answer starts to be renewed, so that it is still
// fresh when the front end or the client classifies it. It is at most a sixteenth of the budget.
const maxAgeMargin = 100 * time.Millisecond

// tableState is what a read knows about one table at one instant.
type tableState struct {
	route *tableRoute
	// An entry of generation that is looked up after they were loaded is valid through progress.Position.
	progress   *freshness.Progress
	generation uint32
	base       freshness.Watermark
	now        clock.Time
	limits     freshness.Limits
	settings   freshness.SettingsVersion
	// targetAge is the largest age of an answer that needs no further work.
	targetAge time.Duration
	// No moment from onTargetMoment on exceeds targetAge. It saves computing the age of each hit.
	onTargetMoment    freshness.Moment
	group             uint16
	isRange           bool
	forbidsEscalation bool
	// isStreamUnverified says that the stream's youngest watermark may omit a freeze of an upstream.
	isStreamUnverified  bool
	hitCount, missCount uint64
	// refusal is the one that was last formatted, which most keys of a lagging table share.
	refusal refusal
	// status combines those of the base tables of route in statuses.
	statuses *rowcache.TableStatuses
	status   rowcache.TableStatus
	// statusCode is that of a refusal for status.Reason.
	statusCode lookup.Code
	// initialStatuses were loaded before any entry was looked up.
	initialStatuses *rowcache.TableStatuses
}

// loadProgress returns the progress from which the ages of answers may derive.
func (d *dataset) loadProgress() *freshness.Progress {
	return d.cache.env.FilterProgress(d.rows.Tracker.Load())
}

func (s *tableState) load(current *layout, route *tableRoute, batch *lookup.Batch, now clock.Time) {
	state := route.dataset.rows.LoadState()
	*s = tableState{route: route, now: now, limits: route.Path.Limits.TightenBudget(batch.Budget)}
	s.initialStatuses = route.dataset.rows.LoadStatuses()
	s.isRange, s.forbidsEscalation = batch.Range.IsSet(), batch.ForbidsEscalation
	route.dataset.requestPace(s.limits.Budget, now)
	s.progress, s.generation = route.dataset.cache.env.FilterProgress(state.Progress), state.Generation
	s.status.Index, s.group = state.MinValidFrom, batch.Scope.SelectGroup(route.Index, route.View != nil)
	s.settings, s.isStreamUnverified = current.selectSettings(batch), s.progress.Unverified.Moment != freshness.UnknownMoment
	if !s.progress.IsUsableUnder(s.settings) || s.isStreamUnverified && !s.progress.Newest.Moment.IsVerified() {
		s.progress = &freshness.Progress{Position: s.progress.Position}
	}
	if batch.IsPinned {
		// The first round has established the age.
		s.targetAge = freshness.UnknownAge
		return
	}
	s.targetAge = s.limits.Budget - s.limits.ComputeReserve(batch.Reserve) - min(s.limits.Budget/16, maxAgeMargin)
	if s.base, s.onTargetMoment = s.progress.SelectBase(now, s.limits.Budget), math.MaxUint64; s.isOnTarget(s.base.Moment) {
		s.onTargetMoment = s.base.Moment
	}
}

// mayUseMoment allows an unverified moment only while the stream's youngest watermark is verified. Otherwise nothing
// shows that the upstreams have heard from the source since a freeze.
func (s *tableState) mayUseMoment(moment freshness.Moment) bool {
	return s.route.dataset.cache.env.FilterMoment(moment) != freshness.UnknownMoment &&
		(moment.IsVerified() || !s.isStreamUnverified && s.progress.Newest.Moment.IsVerified())
}

func (s *tableState) isOnTarget(moment freshness.Moment) bool {
	return moment >= s.onTargetMoment || moment.IsVerified() && moment.ComputeAge(s.now) <= s.targetAge
}

// mayUseStamp reports whether an answer may have the Moment of the fill or the escalation that returned entry.
func (s *tableState) mayUseStamp(entry *entrytable.Entry) bool {
	c := s.route.dataset.cache
	// A stored entry was escalated by another read, possibly under later settings.
	if isStored := entry.Generation != 0; isStored && !s.settings.Covers(c.layout.Load().settings) {
		return false
	}
	return s.mayUseMoment(entry.Moment)
}

// answerItem answers item from an entry that is valid through the stream's position and knownIndex. The
// entry's own stamp comes last, because its as-of would raise the session's floor beyond what the streams can
// serve. Under a floor above both indexes, the item's AsOf exceeds its ValidThrough, and it must not be returned.
func (s *tableState) answerItem(item *lookup.Item, entry *entrytable.Entry, knownIndex freshness.CommitIndex) {
	// The first test saves a call for each hit.
	switch {
	case s.route.dataset.rows.LoadStatuses() != nil && s.refuseIfUnavailable(item):
	case s.status.NeedsRow:
		s.answerThroughStatus(item, entry, knownIndex)
	default:
		s.stampEntry(item, entry, knownIndex)
	}
}

// answerWithoutLock is answerItem for an entry that was looked up without the store's lock. It leaves item pending and
// returns false if the statuses have changed since load: a later status can resolve entry to a replaced value, and a
// new generation has none.
func (s *tableState) answerWithoutLock(item *lookup.Item, entry *entrytable.Entry) bool {
	if s.answerItem(item, entry, entry.AsOf); s.route.dataset.rows.HasStatuses(s.initialStatuses, s.generation) {
		return true
	}
	item.Answer = lookup.Answer{}
	return false
}

func (s *tableState) stampEntry(item *lookup.Item, entry *entrytable.Entry, knownIndex freshness.CommitIndex) {
	validFrom := max(entry.ValidFrom, s.status.Index)
	asOf, moment, _ := s.progress.ComputeStamp(s.base, validFrom, item.Floor)
	if entry.Moment > moment && !s.isOnTarget(moment) && s.mayUseStamp(entry) {
		asOf, moment = max(asOf, entry.AsOf), entry.Moment
	}
	item.State, item.Found, item.Limits = lookup.StateAnswered, entry.Found, s.limits
	item.ValidFrom, item.AsOf, item.ValidThrough, item.Moment = validFrom, asOf, max(knownIndex, entry.ValidFrom, s.progress.Position), moment
	item.Value, item.Version = nil, 0
	if entry.Found {
		item.Value, item.Version = entry.Value, entry.ValidFrom
	}
}

func convertAnswer(answer *lookup.Answer) entrytable.Entry {
	return entrytable.Entry{Value: answer.Value, ValidFrom: cmp.Or(answer.Version, answer.ValidFrom), AsOf: answer.AsOf, Moment: answer.Moment, Found: answer.Found}
}
