package cache

import (
	"fmt"
	"math"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/negativecontrol"
	"github.com/betterfield/freshpath/internal/rowcache/entrytable"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const (
	// The work of a row is rowWorkBytes, and the most of its inputs, its value and its steps. maxInlineWorkBytes bounds
	// the work of one read on a goroutine that other reads wait for.
	rowWorkBytes       = 64
	maxInlineWorkBytes = 256 << 10
	// residentRowCount rows at a time keep the copies of their inputs small.
	residentRowCount = entrytable.PrefetchCount / 2
)

// rowComputation computes rows of one view from their inputs, which it reads as any other batch. It is reusable.
type rowComputation struct {
	rows   []*lookup.Item
	inputs lookup.Batch
	// references has 1+len(view.Joins) elements for each row.
	references []inputReference
	// inputIndexes, unless it is nil, lets rows share their common inputs.
	inputIndexes map[inputIdentity]int
	// computedCount is the number of rows that computeRows has visited.
	computedCount int
	// postponed holds the rows that are not added yet, and those whose inputs did not fit into the batch.
	postponed []*lookup.Item
	// memoryRefusal is that of a row for which no memory was left. Later rows get it without being computed.
	memoryRefusal failure
	buffer        []byte
	values        []viewlang.Input
}

type inputReference struct {
	itemIndex int
	// isSubstitute marks an input whose key cannot exist. Another key of its slot supplies the as-of of that absence.
	isSubstitute bool
}

type inputIdentity struct {
	key   string
	floor freshness.CommitIndex
}

// release frees the inputs. It must follow every use.
func (r *rowComputation) release() {
	r.clearRows()
	clear(r.postponed)
	r.postponed, r.memoryRefusal = r.postponed[:0], failure{}
	if cap(r.buffer) > maxPooledBytes {
		r.buffer = nil
	}
}

func (r *rowComputation) clearRows() {
	clear(r.rows)
	clear(r.values[:cap(r.values)])
	r.rows, r.references, r.inputIndexes, r.computedCount = r.rows[:0], r.references[:0], nil, 0
	r.inputs.Reset()
}

// reset starts a batch of inputs for rows of batch.
func (r *rowComputation) reset(view *config.View, batch *lookup.Batch) {
	r.clearRows()
	r.inputs.RequestHeader, r.inputs.NextRequest = batch.RequestHeader, batch.NextRequest
	// An input without a hash tag can be on another shard than its row.
	r.inputs.Scope, r.inputs.InputsOf, r.inputs.IsForwarded = lookup.ScopeBatch, view.Name, false
}

func (r *rowComputation) addRow(view *config.View, row *lookup.Item) {
	for i := range 1 + len(view.Joins) {
		var exists bool
		if r.buffer, exists = view.AppendInputKey(r.buffer[:0], row.Key, i); !exists {
			r.buffer = fmt.Appendf(r.buffer, "%s:{%.256s}", view.FromTable, keyspace.GetHashTag(row.Key))
		}
		r.references = append(r.references, inputReference{itemIndex: r.addInput(r.buffer, row.Floor), isSubstitute: !exists})
	}
	r.rows = append(r.rows, row)
}

func (r *rowComputation) addInput(key []byte, floor freshness.CommitIndex) (itemIndex int) {
	if r.inputIndexes != nil {
		identity := inputIdentity{string(key), floor}
		if itemIndex, isAdded := r.inputIndexes[identity]; isAdded {
			return itemIndex
		}
		r.inputIndexes[identity] = len(r.inputs.Items)
	}
	r.inputs.AddKey(r.inputs.Arena.CopyBytes(key), floor)
	return len(r.inputs.Items) - 1
}

// addPostponedRows starts a batch of inputs that another node accepts, for up to maxRowCount postponed rows.
func (r *rowComputation) addPostponedRows(view *config.View, batch *lookup.Batch, maxRowCount int) {
	r.reset(view, batch)
	r.inputs.Arena.Memory.Budget = batch.Arena.Memory.Budget
	if len(r.postponed) > 2*residentRowCount && !negativecontrol.IsEnabled(negativecontrol.MixedSnapshots) {
		r.inputIndexes = map[inputIdentity]int{}
	}
	for len(r.rows) < min(maxRowCount, len(r.postponed)) && len(r.inputs.Items)+1+len(view.Joins) <= keyspace.MaxBatchKeys {
		r.addRow(view, r.postponed[len(r.rows)])
	}
	r.postponed = slices.Delete(r.postponed, 0, len(r.rows))
}

// computeRows continues to answer each row whose inputs have a common index, in arena. It stops
// before the row that would exceed maxWorkBytes, unless that is its first and needsProgress.
func (r *rowComputation) computeRows(
	view *config.View, arena *lookup.Arena, maxWorkBytes int, needsProgress bool,
) (workBytes int) {
	for inputCount := 1 + len(view.Joins); r.computedCount < len(r.rows); r.computedCount++ {
		row, references := r.rows[r.computedCount], r.references[r.computedCount*inputCount:][:inputCount]
		if r.memoryRefusal.reason != "" {
			row.RefuseWithCode(r.memoryRefusal.code, r.memoryRefusal.reason)
			continue
		}
		inputBytes := r.combineInputs(row, references)
		if row.State != lookup.StateAnswered {
			continue
		}
		if workBytes+inputBytes > maxWorkBytes && (workBytes > 0 || !needsProgress) {
			row.Answer = lookup.Answer{}
			break
		}
		stepLimit, stepCount := max(0, maxWorkBytes-workBytes), 0
		if needsProgress {
			stepLimit = math.MaxInt
		}
		r.buffer, row.Found, stepCount = view.AppendRowWithin(r.buffer[:0], row.Key, r.values, stepLimit)
		if stepCount > stepLimit {
			row.Answer = lookup.Answer{}
			break
		}
		workBytes += rowWorkBytes + max(inputBytes, len(r.buffer), stepCount)
		switch {
		case !row.Found:
		case arena.ReserveValue(&row.Answer, len(r.buffer)):
			row.Value, row.Version = arena.CopyBytes(r.buffer), row.ValidFrom
		default:
			r.memoryRefusal = failure{row.Code, row.Reason}
		}
	}
	return workBytes
}

// combineInputs makes row an absence over the intersection of the inputs' intervals, and sets r.values.
func (r *rowComputation) combineInputs(row *lookup.Item, references []inputReference) (inputBytes int) {
	row.Answer, r.values = lookup.Answer{}, r.values[:0]
	common, validFrom, moment := lookup.NewIntersection(), freshness.CommitIndex(0), freshness.UnknownMoment
	for _, reference := range references {
		switch input := &r.inputs.Items[reference.itemIndex]; {
		case input.State == lookup.StateAnswered:
			value := viewlang.Input{Value: input.Value, Version: input.Version}
			if reference.isSubstitute {
				value = viewlang.Input{}
			}
			common.AddInterval(input)
			validFrom, moment, inputBytes, r.values = max(validFrom, input.ValidFrom), max(moment, input.Moment), inputBytes+len(value.Value), append(r.values, value)
		case input.State == lookup.StatePending:
			return 0
		case input.Code == lookup.CodeTooLarge:
			r.postponed = append(r.postponed, row)
			return 0
		default:
			row.RefuseWithCode(input.Code, input.Reason)
			return 0
		}
	}
	if common.HighestAsOf <= common.Through {
		row.State, row.Limits = lookup.StateAnswered, r.inputs.Items[references[0].itemIndex].Limits
		row.ValidFrom, row.AsOf, row.ValidThrough, row.Moment = validFrom, common.HighestAsOf, common.Through, moment
	}
	return inputBytes
}

// computeResidentRows answers the rows of route whose inputs need no waiting, within maxInlineWorkBytes, and reports
// whether that was all of them.
func (c *Cache) computeResidentRows(r *readState, route *tableRoute) (isComplete bool) {
	defer r.rows.release()
	isComplete = true
	remainingBytes := maxInlineWorkBytes
	for items := range slices.Chunk(r.batch.Items, residentRowCount) {
		r.rows.reset(route.View, r.batch)
		r.rows.inputs.Arena.MaxValueBytes = maxInlineWorkBytes
		for i := range items {
			if item := &items[i]; item.State == lookup.StatePending && route.hasKey(item.Key) {
				r.rows.addRow(route.View, item)
			}
		}
		c.readEntries(r.layout, &r.rows.inputs, r.now)
		remainingBytes -= r.rows.computeRows(route.View, &r.batch.Arena, remainingBytes, false)
		// The batch can hold several requests, and the rows of the next may fit.
		r.rows.memoryRefusal = failure{}
		for _, row := range r.rows.rows {
			route.refuseFailedRow(row)
			isComplete = isComplete && row.State != lookup.StatePending
		}
		if r.rows.computedCount < len(r.rows.rows) || len(r.rows.postponed) > 0 {
			return false
		}
	}
	return isComplete
}
