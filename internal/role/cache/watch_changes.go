package cache

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/stream/fanout"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// maxUnmergedEvents is the backlog up to which each transaction gets its own watermark.
const maxUnmergedEvents = 1024

// addEvents adds the rows of events to the update, with a watermark between two transactions. It returns a refused
// answer, or nil. The rows that it has not read by maxUpdateBytes remain in w.load.
func (w *rowWatch) addEvents(ctx context.Context, events []fanout.Event, observed *watchObservation) *lookup.Answer {
	for len(events) > 0 {
		if w.request.IsMerged || len(events) > maxUnmergedEvents || w.addedBytes >= maxUpdateBytes {
			w.minAsOf = max(w.minAsOf, events[len(events)-1].Index)
		}
		// No watermark precedes w.minAsOf, so the transactions through it are as one.
		index := max(w.minAsOf, events[0].Index)
		count := sort.Search(len(events), func(i int) bool { return events[i].Index > index })
		group := events[:count]
		if group[0].Index != group[count-1].Index {
			group = fanout.MergeEvents(group)
		}
		w.minAsOf, events = index, events[count:]
		if refusal := w.addChangedRows(ctx, group, min(index, observed.position)); refusal != nil {
			return refusal
		}
		if len(events) > 0 && w.minAsOf < events[0].Index && w.load.isComplete() {
			w.addEarlierWatermark(observed)
		}
	}
	return nil
}

// addChangedRows adds the rows that events have changed, as they were at index.
func (w *rowWatch) addChangedRows(
	ctx context.Context,
	events []fanout.Event,
	index freshness.CommitIndex,
) *lookup.Answer {
	unresolved := w.load.rows
	w.rows = slices.Grow(w.rows, len(events))
	for _, event := range events {
		if negativecontrol.IsEnabled(negativecontrol.DroppedWatchEvents) && event.Index%64 == 0 {
			continue
		}
		input := &w.plan.inputs[event.Tag]
		route, key := input.target.route, event.Key
		if route.isComputed || route.IsOrdered() {
			key = slices.Concat(input.target.key, key[input.length:])
		}
		switch row, kind := tablestatus.DecodeRow(tablestatus.Row{Value: event.Value}, route.holdsJSON); {
		case route.isComputed && route.View.CanBaseRowsFail && event.Kind != change.KindDelete &&
			bytes.IndexByte(event.Key, keyformat.StandInSeparator) >= 0:
			return new(standInRefusal)
		case route.isComputed || kind == tablestatus.KindUnresolved:
			unresolved = append(unresolved, input.target.selectRow(key))
		case kind == tablestatus.KindFailed:
			return &lookup.Answer{State: lookup.StateRefused, Code: lookup.CodeRowFailed, Reason: string(row.Value)}
		case event.Kind == change.KindDelete:
			w.addRow(input.target.selectRow(key), nil, 0)
		default:
			w.addRow(input.target.selectRow(key), event.Value, event.Index)
		}
	}
	// Several inputs of one row can change together.
	compareRows := func(a, b watchTarget) int { return cmp.Or(a.index-b.index, bytes.Compare(a.key, b.key)) }
	slices.SortFunc(unresolved, compareRows)
	unresolved = slices.CompactFunc(unresolved, func(a, b watchTarget) bool { return compareRows(a, b) == 0 })
	w.load = watchLoad{changedAt: index}
	w.load.setRows(unresolved, readChangedRows)
	return w.continueLoad(ctx)
}

// addEarlierWatermark ends a step at w.minAsOf, unless the age of that index has another label than the position.
func (w *rowWatch) addEarlierWatermark(observed *watchObservation) {
	watermark := w.buildWatermark(w.minAsOf, w.minAsOf, w.findCoveringWatermark(observed, w.minAsOf).Moment)
	if status, _ := watermark.Classify(observed.now, w.request.Reserve); status == observed.status {
		w.endStep(watermark)
	}
}

// findCoveringWatermark returns one that gives the age of the state at index.
func (w *rowWatch) findCoveringWatermark(observed *watchObservation, index freshness.CommitIndex) freshness.Watermark {
	covering := observed.base
	if covering.Index > index {
		covering = observed.tracker.FindWatermark(index)
		covering.Moment = w.cache.env.FilterMoment(covering.Moment)
	}
	return covering
}

// rewindObservation makes observed that of the state at index, if that is earlier.
func (w *rowWatch) rewindObservation(observed *watchObservation, index freshness.CommitIndex) {
	if observed.position = min(observed.position, index); observed.progress.Newest.Index <= index {
		return
	}
	observed.base = w.findCoveringWatermark(observed, index)
	observed.progress = &freshness.Progress{Position: index, Newest: observed.base, HeldBack: observed.base}
	w.classifyObservation(observed)
}
