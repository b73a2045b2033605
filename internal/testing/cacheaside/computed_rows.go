package cacheaside

import (
	"fmt"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/testing/history"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// addInputKeys adds the base keys of the row at rowKey to batch. No builder has a view that is computed on
// read, so the application joins its inputs and caches the result.
func addInputKeys(batch *lookup.Batch, view *config.View, rowKey string) error {
	for i := range 1 + len(view.Joins) {
		inputKey, exists := view.AppendInputKey(make([]byte, 0, 2*len(rowKey)), []byte(rowKey), i)
		if !exists {
			return fmt.Errorf("key=%q has no input key at index=%d", rowKey, i)
		}
		batch.AddKey(inputKey, 0)
	}
	return nil
}

// computeRows returns the row of each of misses from inputs, which are in the order of addInputKeys.
func computeRows(view *config.View, misses []*history.Answer, inputs []lookup.Item) []lookup.Item {
	rows, values := make([]lookup.Item, len(misses)), make([]viewlang.Input, 1+len(view.Joins))
	for i, miss := range misses {
		rows[i].Answer = computeRow(view, miss.Key, inputs[i*len(values):][:len(values)], values)
	}
	return rows
}

// computeRow uses values, which has the length of inputs, as scratch memory.
func computeRow(view *config.View, rowKey string, inputs []lookup.Item, values []viewlang.Input) (row lookup.Answer) {
	for i := range inputs {
		if inputs[i].State != lookup.StateAnswered {
			return inputs[i].Answer
		}
		values[i] = viewlang.Input{Value: inputs[i].Value, Version: inputs[i].Version}
	}
	common := lookup.ComputeIntersection(inputs, 0)
	if common.IsEmpty() {
		row.Refuse(fmt.Sprintf("the inputs of key=%q have no common as-of", rowKey))
		return row
	}
	row.State, row.AsOf = lookup.StateAnswered, common.GetAsOf()
	if row.Value, row.Found = view.AppendRow(nil, []byte(rowKey), values); row.Found {
		row.Version = common.From
	}
	return row
}
