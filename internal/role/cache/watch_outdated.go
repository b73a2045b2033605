package cache

import (
	"context"

	"github.com/betterfield/freshpath/internal/protocol/clock"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// describeOutdatedTable returns the reason of an outdated table of the watch, or "". It returns "" also for a watcher
// that has no use for an aging state: a client's replica, and one that has another cache.
func (w *rowWatch) describeOutdatedTable() string {
	if w.request.IsMerged || w.request.RequiresFreshStart && !w.hasBegun {
		return ""
	}
	for _, route := range w.plan.routes {
		if statuses := route.dataset.rows.LoadStatuses(); statuses != nil {
			if status := statuses.CombineTables(route.BaseTables); status.LastValid.IsSet() {
				return status.Reason
			}
		}
	}
	return ""
}

// passOutdatedState replaces passChanges while a table is outdated. The state is that of the load's answers, if their
// validity intervals intersect, and ages with them. The table's next status breaks the queue.
func (w *rowWatch) passOutdatedState(ctx context.Context, reason string, dueAt clock.Time) (<-chan struct{}, error) {
	taken := w.queue.TakeEvents(freshness.MaxCommitIndex)
	w.cache.watches.queueBudget.UsedBytes.Add(-int64(taken.ByteCount))
	if w.hasBacklog = false; taken.IsBroken {
		return w.handleBrokenQueue(ctx, dueAt)
	}
	earliest, now := &w.load.earliest, w.cache.env.Clock.Now()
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
