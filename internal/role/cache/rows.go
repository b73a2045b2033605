package cache

import (
	"fmt"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/config/viewdef"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/store/entrytable"
)

// rowComputation computes rows of one view from their inputs, which it reads as any other batch. It is reusable.
type rowComputation struct {
	rows   []*lookup.Item
	inputs lookup.Batch
	// isSubstitute marks each input whose key cannot exist. Another key of its slot supplies the as-of of that absence.
	isSubstitute []bool
	buffer       []byte
	values       []viewdef.Input
}

func (r *rowComputation) reset(view *config.View, batch *lookup.Batch) {
	clear(r.rows)
	r.rows, r.isSubstitute = r.rows[:0], r.isSubstitute[:0]
	r.inputs.Reset()
	r.inputs.SetHeader(batch.GetHeader())
	// An input without a hash tag can be on another shard than its row.
	r.inputs.Scope, r.inputs.InputsOf, r.inputs.IsForwarded = lookup.ScopeBatch, view.Name, false
}

func (r *rowComputation) addRow(view *config.View, row *lookup.Item) {
	for i := range 1 + len(view.Joins) {
		var exists bool
		if r.buffer, exists = view.AppendInputKey(r.buffer[:0], row.Key, i); !exists {
			r.buffer = fmt.Appendf(r.buffer, "%s:{%.256s}", view.FromTable, keyspace.GetHashTag(row.Key))
		}
		r.inputs.AddKey(r.inputs.CopyBytes(r.buffer), row.Floor)
		r.isSubstitute = append(r.isSubstitute, !exists)
	}
	r.rows = append(r.rows, row)
}

// computeRows answers each row whose inputs have a common index, in the memory of batch, and reports whether
// every row has an outcome.
func (r *rowComputation) computeRows(view *config.View, batch *lookup.Batch) (isComplete bool) {
	isComplete = true
	for i, row := range r.rows {
		r.combineInputs(row, i*(1+len(view.Joins)), 1+len(view.Joins))
		if row.State != lookup.StateAnswered {
			isComplete = isComplete && row.State != lookup.StatePending
		} else if r.buffer, row.Found = view.AppendRow(r.buffer[:0], row.Key, r.values); row.Found && batch.ReserveValue(&row.Answer, len(r.buffer)) {
			row.Value, row.Version = batch.CopyBytes(r.buffer), row.ValidFrom
		}
	}
	return isComplete
}

// combineInputs makes row an absence over the intersection of the inputs' intervals, and sets r.values.
func (r *rowComputation) combineInputs(row *lookup.Item, start, count int) {
	inputs := r.inputs.Items[start : start+count]
	row.Answer, r.values = lookup.Answer{}, r.values[:0]
	var validFrom freshness.CommitIndex
	for i := range inputs {
		switch input := &inputs[i]; input.State {
		case lookup.StateAnswered:
			validFrom, r.values = max(validFrom, input.ValidFrom), append(r.values, viewdef.Input{Value: input.Value, Version: input.Version})
			if r.isSubstitute[start+i] {
				r.values[i] = viewdef.Input{}
			}
		case lookup.StatePending:
			return
		default:
			row.RefuseWithCode(input.Code, input.Reason)
			return
		}
	}
	if common := lookup.ComputeIntersection(inputs, 0); common.HighestAsOf <= common.Through {
		row.State, row.Limits = lookup.StateAnswered, inputs[0].Limits
		row.ValidFrom, row.AsOf, row.ValidThrough, row.Moment = validFrom, common.HighestAsOf, common.Through, common.Moment
	}
}

// computeResidentRows answers the rows of route whose inputs need no waiting, and reports whether all did.
func (c *Cache) computeResidentRows(r *readState, route *tableRoute) (isComplete bool) {
	isComplete = true
	// A few rows at a time keep the copies of their inputs small.
	for items := range slices.Chunk(r.batch.Items, entrytable.PrefetchCount/2) {
		r.rows.reset(route.View, r.batch)
		for i := range items {
			if item := &items[i]; item.State == lookup.StatePending && route.hasKey(item.Key) {
				r.rows.addRow(route.View, item)
			}
		}
		c.readEntries(r.layout, &r.rows.inputs, r.now)
		isComplete = r.rows.computeRows(route.View, r.batch) && isComplete
		for _, row := range r.rows.rows {
			route.refuseFailedRow(row)
		}
	}
	return isComplete
}

// startComputation answers the tasks, which are rows of a computed view.
func (t *tableRead) startComputation() {
	p, view := t.parent, t.route.View
	t.load(t.route, p.batch, p.startedAt)
	t.rows.reset(view, p.batch)
	// Inputs that have to be escalated are all read at one index.
	isEscalated := !t.isOnTarget(t.progress.Newest.Moment) && !negativecontrol.IsEnabled(negativecontrol.MixedSnapshots)
	for i := range t.tasks {
		if item := t.tasks[i].item; item.State == lookup.StatePending || isEscalated {
			t.rows.addRow(view, item)
		}
	}
	p.cache.startRead(p.layout, &t.rows.inputs, p.startedAt, p.deadline, p.output, func() {
		t.rows.computeRows(view, &t.memory)
		t.finish()
	})
}
