package cache

import (
	"cmp"
	"context"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
)

// describeOutdatedTable returns the interval in which the watch's outdated tables were last valid, and the reason of
// one, or zero values. It returns those also for a watcher that has no use for an aging state: a client's replica, and
// one that has another cache.
func (w *rowWatch) describeOutdatedTable() (lastValid tablestatus.Interval, reason string) {
	if w.request.IsMerged || w.request.RequiresFreshStart && !w.hasBegun {
		return lastValid, ""
	}
	isIntact := true
	for _, route := range w.plan.routes {
		if statuses := route.dataset.rows.LoadStatuses(); statuses != nil {
			if status := statuses.CombineTables(route.BaseTables); status.LastValid.IsSet() {
				lastValid, reason = lastValid.Intersect(status.LastValid), cmp.Or(reason, status.Reason)
				isIntact = isIntact && status.LastValid.IsIntact
			}
		}
	}
	lastValid.IsIntact = isIntact && lastValid.IsSet()
	return lastValid, reason
}

// passOutdatedState replaces passChanges while a table is outdated. The state is that of the load's answers, if their
// validity intervals intersect, and ages with them. It needs no event, so the queue only signals the next status.
func (w *rowWatch) passOutdatedState(ctx context.Context, reason string, dueAt clock.Time) (<-chan struct{}, error) {
	taken := w.queue.TakeEvents(freshness.MaxCommitIndex)
	w.cache.watches.queueBudget.UsedBytes.Add(-int64(taken.ByteCount))
	earliest := &w.load.earliest
	if w.hasBacklog = false; taken.IsBroken {
		if earliest.ValidThrough != w.load.lastValid.Through || earliest.Moment == freshness.UnknownMoment {
			return w.handleBrokenQueue(ctx, dueAt)
		}
		// The source repeats the status, and another load would give the same state.
		w.closeQueue()
		w.queue = w.newQueue()
		for _, feed := range w.plan.feeds {
			feed.Subscribe(w.queue, feed.selectors)
		}
		return w.appendSteps(ctx, dueAt)
	}
	now := w.cache.env.Clock.Now()
	asOf := max(earliest.AsOf, w.minAsOf)
	watermark := w.buildWatermark(asOf, earliest.ValidThrough, w.cache.env.FilterMoment(earliest.Moment))
	switch status, _ := watermark.Classify(now, w.request.Reserve); {
	case asOf > earliest.ValidThrough:
		w.refuseIfDue(dueAt, failure{lookup.CodeFloorNotReached, reason})
	case status == freshness.StatusRefused:
		w.refuseIfDue(dueAt, failure{lookup.CodeTableUnavailable, reason})
	case status != w.status || now >= dueAt:
		w.minAsOf, w.sessionFloor, w.status, w.hasBegun, w.retryDelay = asOf, asOf, status, true, 0
		w.endStep(watermark)
	}
	return nil, nil
}
