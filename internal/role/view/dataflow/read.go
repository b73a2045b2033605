package dataflow

import (
	"iter"
	"maps"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/view/rowtable"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// stageTables is the part of a stage that reads and snapshots need.
type stageTables struct {
	view       *config.View
	number     keyspace.Slot
	baseTables []string
	// rows maps input keys to JSON values if the view has joins, and otherwise to contributions.
	rows *tiered.Rows
	// outputs maps output keys to groups. It is nil if output rows are derived from rows on each read.
	outputs *tiered.Rows
	// ordered is set in an ordered view, whose outputs only find the groups that fail. It holds each row, and the
	// failure of a group at its prefix. A value follows its version.
	ordered *tiered.Sorted
	// failedScopes and tableStatuses are nil below the last stage.
	failedScopes  failedScopes
	tableStatuses map[string]change.Change
	// A delete leaves no row to carry its index. So every output version is at least minVersion, the
	// index of the load or of the last change of failedScopes, and
	// that of a row with an absent input is at least lastDeleteIndex.
	minVersion, lastDeleteIndex freshness.CommitIndex
}

func (t *stageTables) readsBaseTable(key []byte) bool {
	for _, name := range t.baseTables {
		if len(key) > len(name) && key[len(name)] == ':' && string(key[:len(name)]) == name {
			return true
		}
	}
	return false
}

func (t *stageTables) listTables() []*tiered.Rows {
	if t.outputs == nil {
		return []*tiered.Rows{t.rows}
	}
	return []*tiered.Rows{t.rows, t.outputs}
}

func (t *stageTables) getInput(key []byte) viewlang.Input {
	row := t.rows.Get(key)
	return viewlang.Input{Value: row.Value, Version: row.Version}
}

func (t *stageTables) readRow(buffer *[]byte, outputKey []byte) (value []byte, version freshness.CommitIndex) {
	if isStatusKey(outputKey) {
		status := t.tableStatuses[string(outputKey)]
		return status.Value, status.Index
	}
	if t.ordered != nil {
		return t.readOrderedRow(outputKey)
	}
	if t.failedScopes.containsKey(outputKey) {
		return t.encodeScopeFailure(), t.minVersion
	}
	var isMapped bool
	if t.outputs != nil {
		_, value, version = t.convertRow(buffer, t.outputs.Get(outputKey))
	} else if *buffer, isMapped = t.view.OutputMapping.AppendFromKey((*buffer)[:0], outputKey); isMapped {
		_, value, version = t.convertRow(buffer, t.rows.Get(*buffer))
	}
	return value, version
}

// convertRow returns the output row for a row of outputs or, where that is nil, of rows.
func (t *stageTables) convertRow(buffer *[]byte, row rowtable.Row) (outputKey, value []byte, version freshness.CommitIndex) {
	version = max(row.Version, t.minVersion)
	switch {
	case row.Version == 0:
	case t.outputs != nil:
		outputKey, value = row.Key, decodeOutput(row.Value)
	case len(t.view.Joins) == 0:
		outputKey, value = splitProjection(row.Value)
	default:
		evaluator := t.view.AcquireEvaluator()
		defer t.view.ReleaseEvaluator(evaluator)
		input := viewlang.Input{Value: row.Value, Version: row.Version}
		*buffer, _ = evaluator.Evaluate((*buffer)[:0], row.Key, input, func(_ int, key []byte) viewlang.Input {
			joined := t.getInput(key)
			version = max(version, joined.Version)
			if joined.Version == 0 {
				version = max(version, t.lastDeleteIndex)
			}
			return joined
		})
		outputKey, value = splitProjection(*buffer)
	}
	if len(outputKey) == 0 || len(value) == 0 {
		return nil, nil, 0
	}
	return outputKey, value, version
}

// Snapshot is a Pipeline's content between two transactions. It may be read during later writes, until a spill.
type Snapshot struct {
	stages       []stageTables
	memberStates []byte
}

// TakeSnapshot takes constant time. It counts as a write.
func (p *Pipeline) TakeSnapshot() *Snapshot {
	snapshot := &Snapshot{memberStates: p.memberPresence.EncodeStates()}
	for _, s := range p.stages {
		snapshot.stages = append(snapshot.stages, s.cloneTables())
	}
	return snapshot
}

func (t *stageTables) cloneTables() stageTables {
	clone := *t
	clone.rows, clone.failedScopes, clone.tableStatuses = t.rows.Clone(), maps.Clone(t.failedScopes), maps.Clone(t.tableStatuses)
	if t.outputs != nil {
		clone.outputs = t.outputs.Clone()
	}
	if t.ordered != nil {
		clone.ordered = t.ordered.Clone()
	}
	return clone
}

// ListState yields the input of LoadState. It requires a Pipeline without a disk.
func (s *Snapshot) ListState() iter.Seq[change.Change] {
	return func(yield func(change.Change) bool) {
		if len(s.memberStates) > 0 && !yield(encodeMemberPresence(s.stages[0].minVersion, s.memberStates)) {
			return
		}
		for _, tables := range s.stages {
			for _, status := range tables.tableStatuses {
				if !yield(status) {
					return
				}
			}
			for row := range tables.rows.All() {
				if tables.readsBaseTable(row.Key) && !yield(change.Change{Index: row.Version, Slot: tables.number, Key: row.Key, Value: row.Value}) {
					return
				}
			}
		}
	}
}

// ListKeys yields the keys of the view's rows in no particular order. Each is valid during its iteration.
func (s *Snapshot) ListKeys() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		last := &s.stages[len(s.stages)-1]
		for _, status := range last.tableStatuses {
			if !yield(status.Key) {
				return
			}
		}
		if last.ordered != nil {
			last.ordered.ScanAll(yield)
			return
		}
		tables := last.listTables()
		var buffer []byte
		for row := range tables[len(tables)-1].All() {
			if outputKey, _, version := last.convertRow(&buffer, row); version != 0 && !yield(outputKey) {
				return
			}
		}
	}
}

// ReadRow is as Pipeline.ReadRow.
func (s *Snapshot) ReadRow(buffer *[]byte, key []byte) (value []byte, version freshness.CommitIndex) {
	return s.stages[len(s.stages)-1].readRow(buffer, key)
}
