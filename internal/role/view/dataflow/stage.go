package dataflow

import (
	"bytes"
	"slices"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/role/view/rowtable"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// stage evaluates one view definition.
type stage struct {
	stageTables
	pipeline  *Pipeline
	evaluator *viewlang.Evaluator
	// consumer reads this stage's output. It is nil in the last stage.
	consumer *stage
	// isNeeded selects the output keys. It is nil if all are needed.
	isNeeded func(outputKey []byte) bool
	// emit receives each output change. Its value stays valid until the next transaction, and its key
	// until every stage has applied its pending changes.
	emit func(*change.Change)
	// emitted is the argument of emit. A copy of a Change waits for all earlier stores, which often miss the cache.
	emitted change.Change
	// dependents is nil if every joined key maps to its `from` key.
	dependents *dependentIndex
	// groups is nil if every output key maps to its `from` key.
	groups *groupSet

	// pending holds the changes to apply, with values as they are stored. They are of one transaction,
	// unless no stage has joins.
	pending []change.Change
	// pendingBytes is the size of pending in a stage with joins.
	pendingBytes int
	// pendingRow is the argument of visitPendingRows's function, which would otherwise be allocated.
	pendingRow rowtable.Cursor
	// index is that of the transaction that the stage applies, or applied last.
	index freshness.CommitIndex
	// scratch backs the contributions and keys of the pending changes.
	scratch               []byte
	affectedKeys          [][]byte
	mappedKey, joinedKeys []byte
	orderedKeys           []byte
	orderedWrites         orderedWriter
	// runRowCount rows of the current run of a load are applied, and remainingRunBytes more may be added.
	runRowCount, remainingRunBytes int
	// lastDeletes is set in an ordered view.
	lastDeletes *DeleteIndex
}

func newStage(pipeline *Pipeline, view *config.View, isNeeded func([]byte) bool, emit func(*change.Change)) *stage {
	s := &stage{
		stageTables: stageTables{view: view, minVersion: pipeline.Index},
		pipeline:    pipeline, index: pipeline.Index, evaluator: view.AcquireEvaluator(), isNeeded: isNeeded, emit: emit,
	}
	s.rows = addTable(pipeline, rowsTable, tiered.NewRows)
	for _, table := range view.Inputs {
		if !slices.ContainsFunc(view.InputViews, func(input *config.View) bool { return input.Name == table }) {
			s.baseTables = append(s.baseTables, table)
		}
	}
	if slices.ContainsFunc(view.Joins, func(join viewlang.Join) bool { return join.Mapping == nil }) {
		s.dependents = &dependentIndex{entries: addSortedTable(pipeline, dependentsTable, getJoinedKeyPrefix)}
	}
	if view.IsOrdered() {
		s.ordered, s.lastDeletes = addSortedTable(pipeline, orderedTable, nil), &DeleteIndex{}
		s.lastDeletes.recordAll(pipeline.Index)
	}
	if view.OutputMapping == nil {
		s.outputs = addTable(pipeline, outputsTable, tiered.NewRows)
		s.groups = newGroupSet(s)
	}
	pipeline.stageCount++
	return s
}

// needsInput reports whether the row at key can affect a needed output row.
func (s *stage) needsInput(key []byte) bool {
	if s.needsFromRow(key) {
		return true
	}
	for _, join := range s.view.Joins {
		if join.Mapping == nil && join.Table == string(keyspace.GetTable(key)) {
			return true
		}
		if join.Mapping != nil {
			var isMapped bool
			if s.mappedKey, isMapped = join.Mapping.AppendFromKey(s.mappedKey[:0], key); isMapped && s.needsFromRow(s.mappedKey) {
				return true
			}
		}
	}
	return false
}

func (s *stage) needsFromRow(key []byte) bool {
	if isMatch := s.evaluator.MatchKey(key); !isMatch || s.isNeeded == nil {
		return isMatch
	}
	outputKey, isKnown := s.evaluator.PredictOutputKey()
	return !isKnown || s.isNeeded(outputKey)
}

// receiveChange converts a change of an input to its stored form, and adds it to the transaction.
func (s *stage) receiveChange(input *change.Change) {
	if s.pipeline.err != nil || !s.needsInput(input.Key) {
		return
	}
	kind, value := input.Kind, input.Value
	switch {
	case kind != change.KindSet || !s.readsBaseTable(input.Key):
	case len(s.view.Joins) == 0:
		value = s.evaluator.ConvertFromRow(value)
	default:
		value = s.view.ConvertBaseValue(value)
	}
	if kind == change.KindSet && s.consumer == nil && s.pipeline.memberPresence.RecordRow(input.Key, value) {
		s.pipeline.hasPresenceChanged = true
	}
	if kind == change.KindSet && len(s.view.Joins) == 0 {
		// needsInput has matched the key.
		row := viewlang.Input{Value: value, Version: input.Index}
		extended, rowError := s.evaluator.EvaluateMatch(s.scratch, input.Key, row, nil)
		s.reportError(input.Key, rowError)
		if value, s.scratch = s.selectNeeded(extended[len(s.scratch):]), extended; len(value) == 0 {
			kind = change.KindDelete
		}
	} else if kind == change.KindSet && s.isOtherBuildersRow(input, value) {
		kind, value = change.KindDelete, nil
	}
	if kind == change.KindSet || !s.pipeline.isLoading {
		s.addPending(input, kind, value)
	}
}

// isOtherBuildersRow reports whether the value of input makes it a `from` row that no needed output row depends on.
// needsInput must have accepted its key last.
func (s *stage) isOtherBuildersRow(input *change.Change, value []byte) bool {
	table := keyspace.GetTable(input.Key)
	if s.isNeeded == nil || s.view.OutputMapping != nil || string(table) != s.view.FromTable ||
		slices.ContainsFunc(s.view.Joins, func(join viewlang.Join) bool { return join.Table == string(table) }) {
		return false
	}
	outputKey, isKnown := s.evaluator.PredictOutputKeyOfRow(viewlang.Input{Value: value, Version: input.Index})
	return isKnown && !s.isNeeded(outputKey)
}

// addPending adds input with another kind and value. It first applies a full chunk, unless the stage has joins, which
// need the whole transaction.
func (s *stage) addPending(input *change.Change, kind change.Kind, value []byte) {
	switch {
	case len(s.view.Joins) == 0:
		if len(s.pending) >= s.pipeline.ChunkLength || len(s.scratch) > maxChunkBytes {
			s.applyChunk()
		}
	case s.pipeline.isLoading:
		s.writeInput(&change.Change{Index: input.Index, Kind: kind, Key: input.Key, Value: value})
		return
	default:
		s.pendingBytes += len(input.Key) + len(value)
	}
	s.pending = memory.GrowByDoubling(s.pending, 1)[:len(s.pending)+1]
	added := &s.pending[len(s.pending)-1]
	added.Index, added.Kind, added.Key, added.Value = input.Index, kind, input.Key, value
}

// applyChunk applies the pending changes of a stage without joins, and leaves their last transaction unfinished.
func (s *stage) applyChunk() {
	s.applyContributions()
	s.finishChunk()
	clear(s.pending)
	s.pending, s.scratch = s.pending[:0], replaceBuffer(s.scratch)
}

func (s *stage) finishChunk() {
	if s.groups != nil {
		s.groups.applyChunk()
	}
	s.pipeline.checkProgress()
}

// selectNeeded returns contribution, or nil if it has an output key that is not needed.
func (s *stage) selectNeeded(contribution viewlang.Contribution) viewlang.Contribution {
	if len(contribution) > 0 && s.isNeeded != nil && contribution.GetExtent() <= viewlang.ExtentKey {
		if outputKey, _ := contribution.Split(); !s.isNeeded(outputKey) {
			return nil
		}
	}
	return contribution
}

func (s *stage) reportError(key []byte, rowError *viewlang.RowError) {
	if rowError != nil && !s.pipeline.isRestoring && s.pipeline.ReportError != nil {
		s.pipeline.ReportError(key, rowError)
	}
}

// applyPending applies the pending transactions, of which the last has index. It emits at most one
// change for each transaction and output key.
func (s *stage) applyPending(index freshness.CommitIndex) {
	if len(s.view.Joins) > 0 {
		s.index = index
		s.applyJoinedChanges()
	} else {
		s.applyContributions()
	}
	s.finishTransaction()
	clear(s.pending)
	s.pending, s.pendingBytes = resetSlice(s.pending), 0
}

// applyContributions leaves the last of the pending transactions unfinished.
func (s *stage) applyContributions() {
	var hashes [prefetchLength]rowtable.Hash
	var row rowtable.Cursor
	// A load has each key once, so it need not search the disk.
	tier := tiered.AllTiers
	if s.pipeline.isLoading {
		tier = tiered.MemoryOnly
	} else if s.pipeline.disk != nil {
		// The disk finds many keys faster than a few at a time.
		for i := range s.pending {
			s.pipeline.prefetcher.AddKey(s.rows, s.pending[i].Key, tiered.AllTiers)
		}
		s.pipeline.prefetcher.Flush()
	}
	for batch := range slices.Chunk(s.pending, prefetchLength) {
		for i := range batch {
			hashes[i] = s.pipeline.prefetcher.AddKey(s.rows, batch[i].Key, tiered.MemoryOnly)
		}
		s.pipeline.prefetcher.Flush()
		for i := range batch {
			input := &batch[i]
			if input.Index != s.index && !s.pipeline.isLoading {
				if s.groups != nil {
					s.groups.endTransaction()
				}
				s.index = input.Index
			}
			if s.rows.Seek(&row, input.Key, hashes[i], tier); !bytes.Equal(row.Value, input.Value) {
				s.scratch = append(s.scratch, row.Value...)
				s.writeRow(&row, input)
				s.replaceContribution(input.Key, s.scratch[len(s.scratch)-len(row.Value):], input.Value)
			}
		}
		if s.groups != nil {
			s.groups.applyEndedTransactions()
		}
	}
}

func (s *stage) finishTransaction() {
	if s.groups != nil {
		s.groups.endTransaction()
		s.groups.applyEndedTransactions()
	}
	if s.ordered != nil {
		s.orderedWrites.flushWrites(s.ordered)
	}
}

func (s *stage) writeInput(input *change.Change) {
	var row rowtable.Cursor
	s.rows.Seek(&row, input.Key, s.rows.HashKey(input.Key), tiered.MemoryOnly)
	s.writeRow(&row, input)
}

// writeRow applies input to row, which is at its key.
func (s *stage) writeRow(row *rowtable.Cursor, input *change.Change) {
	if input.Kind == change.KindSet {
		row.Put(input.Value, input.Index)
	} else {
		s.rows.Delete(row)
		s.lastDeleteIndex = input.Index
	}
	if p := s.pipeline; !p.isLoading && !p.isRestoring && p.disk == nil && s.readsBaseTable(input.Key) {
		p.result.StateChanges = appendChange(p.result.StateChanges, input, s.number)
	}
}

// replaceContribution records that the contribution of the row at fromKey has changed.
func (s *stage) replaceContribution(fromKey []byte, previous, current viewlang.Contribution) {
	// The addition comes first, so that a scope of both does not end in between.
	current = s.countFailure(current, 1)
	previous = s.countFailure(previous, -1)
	switch {
	case len(previous) == 0 && len(current) == 0:
	case s.ordered != nil:
		s.replaceOrderedRow(fromKey, previous, current)
	case s.groups != nil:
		s.groups.addDelta(fromKey, previous, true)
		s.groups.addDelta(fromKey, current, false)
	case len(current) == 0:
		outputKey, _ := previous.Split()
		s.emitRow(s.index, outputKey, nil)
	default:
		outputKey, value := splitProjection(current)
		s.emitRow(s.index, outputKey, value)
	}
}

// emitRow emits a delete if value is empty.
func (s *stage) emitRow(index freshness.CommitIndex, outputKey, value []byte) {
	output := &s.emitted
	if output.Index, output.Kind, output.Key, output.Value = index, change.KindSet, outputKey, value; len(value) == 0 {
		output.Kind = change.KindDelete
	}
	s.emit(output)
	output.Key, output.Value = nil, nil
}

func splitProjection(contribution viewlang.Contribution) (outputKey, value []byte) {
	outputKey, terms := contribution.Split()
	_, value = terms.ReadNext()
	return outputKey, value
}
