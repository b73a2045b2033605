package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/rowwatch"
	"github.com/betterfield/freshpath/internal/stream/fanout"
)

// A load that a read has refused is repeated after a delay that doubles between these.
const minLoadRetryDelay, maxLoadRetryDelay = 50 * time.Millisecond, 2 * time.Second

// rowWatch implements rowwatch.Watch. It subscribes to the changes of its targets, reads their rows, and then passes
// the changes on. Whatever it cannot follow, such as a gap or a table's new status, makes it start again with a reset
// (journal/watches.md).
type rowWatch struct {
	cache     *Cache
	request   rowwatch.Request
	authorize func(*config.Table) error
	openedAt  clock.Time
	// plan is nil until the cache has the cluster's settings.
	plan *watchPlan
	// queue is nil unless the watch is subscribed. It then has or loads its rows.
	queue   *fanout.Queue
	signals chan struct{}
	// hasBacklog says that the queue has events above the position of another feed, for which no signal follows.
	hasBacklog bool
	load       watchLoad
	// readKeyCount adapts the reads of keys to the size of their values.
	readKeyCount int
	// releaseLoadSlot is nil except during a large load.
	releaseLoadSlot func()
	awaitsLoadSlot  bool
	// loadRefusal ended the last load, and the next starts at retryAt.
	loadRefusal lookup.Answer
	retryAt     clock.Time
	retryDelay  time.Duration
	// failedTargetIndex is that of the last read that had no answer.
	failedTargetIndex int
	// minAsOf is the lowest index at which the rows so far can be a state. It never decreases.
	minAsOf freshness.CommitIndex
	// sessionFloor is the floor of the request, or the as-of of the last watermark.
	sessionFloor freshness.CommitIndex

	// update is the next result, and rows belong to its next step.
	update                  rowwatch.Update
	rows                    []rowwatch.Row
	hasSentRows, needsReset bool
	// addedBytes counts the rows since the last update.
	addedBytes int
	// Until the rows are sent, the queues' budget is charged eventBytes for those from events, and reservation holds
	// readBytes for the others.
	eventBytes, readBytes int
	reservation           memory.Reservation
	// status is that of the last watermark, or refused while the watcher lacks one for its rows.
	status   freshness.Status
	hasBegun bool
	timer    *time.Timer
}

// OpenWatch takes a request with at least one target, and keeps its keys. authorize precedes every update, for each
// table under the current configuration.
func (c *Cache) OpenWatch(request rowwatch.Request, authorize func(*config.Table) error) (rowwatch.Watch, error) {
	if err := c.watches.admitWatch(request.Targets, c.layout.Load().store.spareBytes.Load()); err != nil {
		return nil, err
	}
	return &rowWatch{
		cache: c, request: request, authorize: authorize, openedAt: c.env.Clock.Now(), signals: make(chan struct{}, 1),
		minAsOf: request.Floor, sessionFloor: request.Floor, hasSentRows: request.IsResumed, status: freshness.StatusRefused,
		timer: time.NewTimer(rowwatch.MaxInterval), readKeyCount: maxWatchReadKeys,
		reservation: memory.Reservation{Budget: &c.watches.rowBudget},
	}, nil
}

// Close implements rowwatch.Watch.
func (w *rowWatch) Close() {
	w.discardState()
	w.endLargeLoad()
	w.ReleaseUpdate()
	if w.plan != nil {
		w.plan.releaseFeeds()
	}
	w.timer.Stop()
	w.cache.watches.releaseWatch(w.request.Targets)
}

// ReadUpdate implements rowwatch.Watch.
func (w *rowWatch) ReadUpdate(ctx context.Context, interval time.Duration) (rowwatch.Update, error) {
	w.ReleaseUpdate()
	dueAt := w.cache.env.Clock.Now().Add(interval)
	// A watch that is up to date has nothing to do before its next signal.
	for isIdle := w.status == freshness.StatusFresh && !w.hasBacklog; ; isIdle = false {
		var progressChanged <-chan struct{}
		if !isIdle {
			var err error
			if progressChanged, err = w.appendSteps(ctx, dueAt); err != nil || len(w.update.Steps) > 0 {
				update := w.update
				w.update = rowwatch.Update{}
				return update, err
			}
		}
		now, signals, wakeAt := w.cache.env.Clock.Now(), w.signals, dueAt
		var loadSlots chan struct{}
		if w.awaitsLoadSlot {
			loadSlots = w.cache.watches.loadSlots
		} else if w.retryAt > now {
			wakeAt = min(wakeAt, w.retryAt)
		}
		if w.request.IsMerged && w.status == freshness.StatusFresh {
			signals = nil
		}
		w.timer.Reset(wakeAt.Sub(now))
		select {
		case <-ctx.Done():
			return rowwatch.Update{}, ctx.Err()
		case <-w.timer.C:
		case <-signals:
		case <-progressChanged:
		case loadSlots <- struct{}{}:
			w.beginLargeLoad()
		}
	}
}

// followLayout checks the access under the settings from which the next watermark derives.
func (w *rowWatch) followLayout(current *layout) error {
	if w.plan != nil && w.plan.layout == current {
		for _, route := range w.plan.routes {
			if err := w.authorize(route.Table); err != nil {
				return err
			}
		}
		return nil
	}
	next, err := w.cache.planWatch(current, &w.request, w.authorize)
	if err != nil {
		return err
	}
	if w.plan != nil {
		if !next.continuesFrom(w.plan) || !w.load.isComplete() || w.load.isOutdated() {
			w.discardState()
		}
		w.plan.releaseFeeds()
	}
	w.plan = next
	return nil
}

// appendSteps adds steps to the update, as it must from dueAt on. Otherwise it may return a channel to wait for.
func (w *rowWatch) appendSteps(ctx context.Context, dueAt clock.Time) (<-chan struct{}, error) {
	c := w.cache
	if c.env.AwaitsSettings.Load() || c.awaitsSettings.Load() {
		w.waitForSettings(dueAt, awaitedSettingsReason)
		return nil, nil
	}
	current := c.layout.Load()
	if err := w.followLayout(current); err != nil {
		if reason := w.describeUnconfirmedTable(current, err); reason != "" {
			w.waitForSettings(dueAt, reason)
			return nil, nil
		}
		return nil, err
	}
	if w.plan.refusal.code == lookup.CodeOtherDefinition {
		dueAt = w.openedAt
	}
	if w.plan.refusal.reason != "" {
		w.refuseIfDue(dueAt, w.plan.refusal)
		return nil, nil
	}
	observed := w.observeFeeds()
	if cause := w.findRefusal(&observed, dueAt); cause.reason != "" {
		w.refuseIfDue(dueAt, cause)
		return observed.progressChanged, nil
	}
	lastValid, outdatedReason := w.describeOutdatedTable()
	if w.load.lastValid != lastValid {
		w.discardState()
	}
	if w.queue != nil && w.load.isComplete() {
		if w.load.isOutdated() {
			return w.passOutdatedState(ctx, outdatedReason, dueAt)
		}
		return w.passChanges(ctx, &observed, dueAt)
	}
	if w.awaitsLoadSlot || observed.now < w.retryAt {
		w.refuseIfDue(dueAt, failure{w.loadRefusal.Code, w.loadRefusal.Reason})
		return nil, nil
	}
	if w.queue == nil {
		w.beginLoad(lastValid)
	} else if !w.load.isOutdated() && w.queue.IsBroken() {
		return w.handleBrokenQueue(ctx, dueAt)
	}
	for _, feed := range w.plan.feeds {
		// A read would wait for its floor without a watermark.
		if position, floor := feed.GetPosition(), w.load.floors[feed.dataset]; position < floor {
			feed.Tracker.RequestPosition(floor)
			w.refuseIfDue(dueAt, describeLag(position, floor))
			return observed.progressChanged, nil
		}
	}
	if refusal := w.continueLoad(ctx); refusal != nil {
		// The cache of another shard can lag too, and would never reach the floors of ever new loads.
		if refusal.Code != lookup.CodeFloorNotReached && refusal.Code != lookup.CodeDeadlineExceeded {
			w.discardState()
		}
		return w.handleRefusal(ctx, refusal, dueAt)
	}
	if !w.load.isComplete() {
		w.endStep(lookup.Answer{})
		return nil, nil
	}
	return w.appendSteps(ctx, dueAt)
}

// describeUnconfirmedTable returns the reason for a refusal that replaces err, or "". A watch can come from a cache
// with later settings, so an unknown table ends it only once a watermark from after its opening confirms current.
func (w *rowWatch) describeUnconfirmedTable(current *layout, err error) string {
	env := w.cache.env
	if reason := env.DescribeUnconfirmedTable(err); reason != "" || w.plan != nil || !errors.Is(err, config.ErrUnknownTable) {
		return reason
	}
	tracker := current.getBaseDataset().rows.Tracker
	tracker.RequestPace(freshness.PaceWatch, env.Clock.Now(), paceDurations[freshness.PaceWatch])
	progress, _ := tracker.Watch()
	if progress.IsUsableUnder(current.settings) && progress.Newest.Moment.IsAfter(w.openedAt) {
		return ""
	}
	return "settings not confirmed since the watch began, and under the cache's own: " + err.Error()
}

func (w *rowWatch) waitForSettings(dueAt clock.Time, reason string) {
	w.retryAt = w.cache.env.Clock.Now().Add(minLoadRetryDelay)
	w.loadRefusal.Refuse(reason)
	w.refuseIfDue(dueAt, failure{reason: reason})
}

func (w *rowWatch) handleRefusal(
	ctx context.Context,
	refusal *lookup.Answer,
	dueAt clock.Time,
) (<-chan struct{}, error) {
	if refusal.State == lookup.StateInvalid {
		return nil, &rowwatch.TargetError{Index: w.failedTargetIndex, Err: errors.New(refusal.Reason)}
	}
	if w.loadRefusal = *refusal; !w.awaitsLoadSlot {
		w.retryDelay = min(max(2*w.retryDelay, minLoadRetryDelay), maxLoadRetryDelay)
		w.retryAt = w.cache.env.Clock.Now().Add(w.retryDelay)
	}
	w.refuseIfDue(dueAt, failure{refusal.Code, refusal.Reason})
	return nil, ctx.Err()
}

// handleBrokenQueue loads the rows again: at once after a state, and otherwise after a delay.
func (w *rowWatch) handleBrokenQueue(ctx context.Context, dueAt clock.Time) (<-chan struct{}, error) {
	hadState := w.status != freshness.StatusRefused
	w.cache.watches.reloadCount.Add(1)
	if w.discardState(); hadState {
		return w.appendSteps(ctx, dueAt)
	}
	var refusal lookup.Answer
	refusal.Refuse("the watch has lost changes, and loads its rows again")
	return w.handleRefusal(ctx, &refusal, dueAt)
}

// passChanges follows a complete load.
func (w *rowWatch) passChanges(
	ctx context.Context, observed *watchObservation, dueAt clock.Time,
) (<-chan struct{}, error) {
	// Changed rows that took several updates get their watermark first, because the later events may take as many.
	if w.load.through >= max(1, w.minAsOf) {
		w.rewindObservation(observed, w.load.through)
	}
	taken := w.queue.TakeEvents(observed.position)
	if w.load.through, w.eventBytes = 0, w.eventBytes+taken.ByteCount; taken.IsBroken {
		return w.handleBrokenQueue(ctx, dueAt)
	}
	w.rewindObservation(observed, taken.Through)
	w.minAsOf = max(w.minAsOf, taken.MergedThrough)
	if refusal := w.addEvents(ctx, taken.Events, observed); refusal != nil {
		w.discardState()
		return w.handleRefusal(ctx, refusal, dueAt)
	}
	if taken.NextIndex != 0 || w.minAsOf > observed.position {
		w.requestPosition(max(taken.NextIndex, w.minAsOf))
	}
	switch {
	case !w.load.isComplete():
		w.load.through, w.status = observed.position, freshness.StatusRefused
		w.endStep(lookup.Answer{})
	case w.minAsOf > observed.position:
		w.status = freshness.StatusRefused
		w.refuseIfDue(dueAt, describeLag(observed.position, w.minAsOf))
	case observed.status == freshness.StatusRefused:
		// The events have no later state yet, so their rows must not accumulate.
		if w.status = freshness.StatusRefused; len(w.rows) > 0 {
			w.endStep(lookup.Answer{})
		}
		w.refuseIfDue(dueAt, w.describeAge(observed))
	case len(w.rows)+len(w.update.Steps) > 0 || w.needsReset || observed.status != w.status || observed.now >= dueAt:
		asOf, moment, _ := observed.progress.ComputeStamp(observed.base, w.minAsOf, 0)
		watermark := w.buildWatermark(asOf, observed.position, moment)
		w.minAsOf, w.status, w.hasBegun, w.retryDelay = asOf, observed.status, true, 0
		w.sessionFloor = asOf
		w.endStep(watermark)
	}
	if w.hasBacklog = taken.NextIndex != 0 && !w.request.IsMerged; !w.hasBacklog && w.status == freshness.StatusFresh {
		return nil, nil
	}
	return observed.progressChanged, nil
}

func (w *rowWatch) buildWatermark(asOf, validThrough freshness.CommitIndex, moment freshness.Moment) lookup.Answer {
	limits := w.plan.limits
	if moment.IsUnverified() {
		// A label could omit a freeze of an upstream.
		limits.MaxStale = 0
	}
	return lookup.Answer{
		State: lookup.StateAnswered, ValidFrom: w.minAsOf, AsOf: asOf, ValidThrough: validThrough,
		Moment: moment, Limits: limits,
	}
}

// endStep adds the rows so far to the update.
func (w *rowWatch) endStep(watermark lookup.Answer) {
	w.update.Steps = append(w.update.Steps, rowwatch.Step{Rows: slices.Clip(w.rows), Watermark: watermark})
	w.update.IsReset = w.update.IsReset || w.needsReset
	w.hasSentRows, w.needsReset, w.rows = w.hasSentRows || len(w.rows) > 0, false, nil
}

// refuseIfDue keeps the rows that have no watermark yet.
func (w *rowWatch) refuseIfDue(dueAt clock.Time, cause failure) {
	if w.cache.env.Clock.Now() >= dueAt {
		refusal := lookup.Answer{State: lookup.StateRefused, Code: cause.code, Reason: cause.reason}
		w.update.Steps, w.status = append(w.update.Steps, rowwatch.Step{Watermark: refusal}), freshness.StatusRefused
	}
}

func (w *rowWatch) requestPosition(index freshness.CommitIndex) {
	for _, feed := range w.plan.feeds {
		if feed.GetPosition() < index {
			feed.Tracker.RequestPosition(index)
		}
	}
}

// watchObservation is what a watch knows at one instant, from the feed that is furthest behind.
type watchObservation struct {
	// position is the index through which the queue has every event. No watermark of progress is above it.
	position        freshness.CommitIndex
	tracker         *freshness.Tracker
	progress        *freshness.Progress
	progressChanged <-chan struct{}
	base            freshness.Watermark
	now             clock.Time
	// status and age are those of the state at position.
	status freshness.Status
	age    time.Duration
}

func (w *rowWatch) observeFeeds() (o watchObservation) {
	env, p := w.cache.env, w.plan
	env.Freezes.WaitForHeartbeats()
	o.now, o.position = env.Clock.Now(), freshness.MaxCommitIndex
	pace := max(freshness.SelectPace(p.limits.Budget), freshness.PaceWatch)
	for _, feed := range p.feeds {
		feed.Tracker.RequestPace(pace, o.now, paceDurations[pace])
		progress, changed := feed.Tracker.Watch()
		if progress = env.FilterProgress(progress); !progress.IsUsableUnder(p.layout.settings) {
			progress = &freshness.Progress{Position: progress.Position}
		}
		position := feed.WaitForDispatch(progress.Position)
		if o.progress == nil || position < o.position ||
			position == o.position && progress.Newest.Moment > o.progress.Newest.Moment {
			o.position, o.tracker, o.progress, o.progressChanged = position, feed.Tracker, progress, changed
		}
	}
	w.minAsOf, o.base = max(w.minAsOf, p.computeMinAsOf()), o.progress.SelectBase(o.now, p.limits.Budget)
	w.classifyObservation(&o)
	return o
}

func (w *rowWatch) classifyObservation(o *watchObservation) {
	newest := w.buildWatermark(0, 0, o.progress.Newest.Moment)
	o.now = w.cache.env.Clock.Now()
	o.status, o.age = newest.Classify(o.now, w.request.Reserve)
}

// findRefusal returns why no rows may be read or sent now, or the zero value.
func (w *rowWatch) findRefusal(observed *watchObservation, dueAt clock.Time) failure {
	// A new stream has a verified age within milliseconds, which a new watch waits for.
	awaitsFresh := !w.hasBegun && (w.request.RequiresFreshStart || w.queue == nil && observed.now < dueAt)
	epochs := w.cache.getEpochs(w.plan.layout)
	floorCode, floorReason := epochs.FindRefusal(w.sessionFloor)
	switch {
	case w.cache.layout.Load() != w.plan.layout:
		// The position can include the rows of a restore, which the new layout hides.
		observed.progressChanged = closedChannel
		return failure{reason: "the cache is changing its settings"}
	case w.plan.layout.config.Restore.Gaps.Contains(w.request.Floor):
		return failure{lookup.CodeInvalidFloor, lostFloorReason}
	case floorReason != "" && (!w.request.IsMerged || floorCode != lookup.CodeInvalidFloor):
		// A merged watch feeds a client's replica, which is no session.
		return failure{floorCode, floorReason}
	case epochs.Gaps.Contains(observed.position):
		return describeLag(observed.position, epochs.Gaps.GetLimit())
	case observed.status == freshness.StatusRefused || observed.status != freshness.StatusFresh && awaitsFresh:
		return w.describeAge(observed)
	case observed.position >= max(1, w.minAsOf) || !w.load.isComplete():
		return failure{}
	case w.request.Floor > observed.position && observed.progress.Newest.Moment.IsAfter(w.openedAt):
		return failure{
			lookup.CodeInvalidFloor,
			"the floor is invalid: the source had not reached it when the watch began",
		}
	default:
		w.requestPosition(w.minAsOf)
		return describeLag(observed.position, w.minAsOf)
	}
}

func (w *rowWatch) describeAge(observed *watchObservation) failure {
	newest := w.buildWatermark(0, 0, observed.progress.Newest.Moment)
	return failure{lookup.CodeBudgetExceeded, newest.DescribeRefusal(observed.age)}
}

func describeLag(position, floor freshness.CommitIndex) failure {
	reason := fmt.Sprintf("session floor not reached: position=%d floor=%d", position, floor)
	return failure{lookup.CodeFloorNotReached, reason}
}

var closedChannel = func() chan struct{} {
	closed := make(chan struct{})
	close(closed)
	return closed
}()
