package dataflow

import (
	"bytes"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/threads"
	"github.com/betterfield/freshpath/internal/role/view/rowtable"
	"github.com/betterfield/freshpath/internal/role/view/tiered"
	"github.com/betterfield/freshpath/internal/viewlang"
)

// Between two chances to spill, a load applies one run of rows. That has at most loadedChunkCount chunks, and adds
// about minRunBytes or the Pipeline's memory divided by runBytesDivisor.
const (
	loadedChunkCount = 16
	minRunBytes      = 4 << 20
	runBytesDivisor  = 8
)

// affectedRow is a `from` row whose contribution the current transaction can change.
type affectedRow struct {
	key               []byte
	previous, current joinedEvaluation
}

type joinedEvaluation struct {
	contribution viewlang.Contribution
	// joinedKeys lists the keys that joins without a mapping looked up, each with a length prefix.
	joinedKeys []byte
	rowError   *viewlang.RowError
	stepCount  int
}

// applyJoinedChanges evaluates each affected row without and with the pending changes. Stored contributions
// would double the memory, and a fan-out would rewrite them all.
func (s *stage) applyJoinedChanges() {
	slices.SortFunc(s.pending, func(a, b change.Change) int { return bytes.Compare(a.Key, b.Key) })
	s.collectAffectedKeys()
	s.pipeline.appliedChangeCount += len(s.affectedKeys)
	s.applyRun(s.affectedKeys)
	s.clearAffectedKeys()
	if s.pipeline.err == nil {
		s.visitPendingRows(tiered.MemoryOnly, s.writeRow)
	}
}

// visitPendingRows passes each pending change to visit, with the stored row of its key.
func (s *stage) visitPendingRows(tiers tiered.Tiers, visit func(*rowtable.Cursor, *change.Change)) {
	batchLength, loader := prefetchLength, &s.pipeline.prefetcher
	if s.pipeline.disk != nil {
		batchLength = diskPrefetchLength
	}
	for batch := range slices.Chunk(s.pending, batchLength) {
		// Pipeline.prefetchInputs has loaded the rows of a small transaction.
		for i := 0; i < len(batch) && len(s.pending) > prefetchLength; i++ {
			loader.AddKey(s.rows, batch[i].Key, tiers)
		}
		loader.Flush()
		for i := range batch {
			s.rows.Seek(&s.pendingRow, batch[i].Key, s.rows.HashKey(batch[i].Key), tiers)
			visit(&s.pendingRow, &batch[i])
		}
	}
	s.pendingRow = rowtable.Cursor{}
}

// evaluateLoadedRows adds the contribution of each stored `from` row.
func (s *stage) evaluateLoadedRows() {
	for row := range s.rows.All() {
		if !s.evaluator.MatchKey(row.Key) {
			continue
		} else if s.pipeline.disk != nil {
			// The key would retain the copy of its value.
			row.Key = slices.Clone(row.Key)
		}
		if s.affectedKeys = append(s.affectedKeys, row.Key); len(s.affectedKeys) == loadedChunkCount*s.pipeline.ChunkLength {
			if s.applyLoadedRows(); s.pipeline.err != nil {
				return
			}
		}
	}
	s.applyLoadedRows()
}

// applyLoadedRows applies the affected rows in runs, and offers a spill after each.
func (s *stage) applyLoadedRows() {
	p := s.pipeline
	for keys, runLength := s.affectedKeys, len(s.affectedKeys); len(keys) > 0 && p.err == nil; {
		s.beginRun()
		s.applyRun(keys[:min(runLength, len(keys))])
		// The evaluations after the end of a run are wasted, so the next has about the same length.
		if keys, runLength = keys[s.runRowCount:], s.runRowCount; !s.isRunComplete() {
			runLength += 1 + runLength/4
		}
		s.applyChunk()
		p.offerSpill()
	}
	s.clearAffectedKeys()
}

func (s *stage) beginRun() {
	s.runRowCount, s.remainingRunBytes = 0, max(minRunBytes, s.pipeline.GetMemoryBytes()/runBytesDivisor)
}

// isRunComplete reports whether no further row may be applied. A transaction is one run of any size.
func (s *stage) isRunComplete() bool {
	return s.pipeline.err != nil || s.pipeline.isLoading && s.remainingRunBytes <= 0
}

// applyRun applies the rows at keys in order, until isRunComplete.
func (s *stage) applyRun(keys [][]byte) {
	if len(keys) <= s.pipeline.ChunkLength {
		s.applyRows(keys)
	} else {
		s.applyChunks(keys)
	}
}

func (s *stage) clearAffectedKeys() {
	clear(s.affectedKeys)
	s.affectedKeys = resetSlice(s.affectedKeys)
}

// applyRows evaluates and applies rows on this goroutine.
func (s *stage) applyRows(keys [][]byte) {
	worker := joinWorker{stage: s, evaluator: s.evaluator, contributions: s.scratch, joinedKeys: s.joinedKeys[:0]}
	s.evaluator.SetRowsImmutable(true)
	defer s.evaluator.SetRowsImmutable(false)
	for i := 0; i < len(keys) && !s.isRunComplete(); i++ {
		row := worker.evaluateRow(keys[i])
		if s.applyEvaluations(&row); len(worker.contributions) > maxChunkBytes {
			s.finishChunk()
			worker.contributions = replaceBuffer(worker.contributions)
		}
	}
	s.scratch, s.joinedKeys = worker.contributions, worker.joinedKeys
}

// evaluatedChunk holds the first rows of a chunk, and the keys of those that would have exceeded maxChunkBytes.
type evaluatedChunk struct {
	rows          []affectedRow
	remainingKeys [][]byte
}

// applyChunks applies the rows at runKeys in order, while other goroutines evaluate the next chunks.
func (s *stage) applyChunks(runKeys [][]byte) {
	var isAbandoned atomic.Bool
	results := make(chan chan evaluatedChunk, threads.Expand()-1)
	go func() {
		defer close(results)
		for keys := range slices.Chunk(runKeys, s.pipeline.ChunkLength) {
			if isAbandoned.Load() {
				return
			}
			result := make(chan evaluatedChunk, 1)
			results <- result
			go func() { result <- s.evaluateChunk(keys) }()
		}
	}()
	for result := range results {
		chunk := <-result
		if isAbandoned.Store(s.isRunComplete()); s.isRunComplete() {
			continue
		}
		for i := 0; i < len(chunk.rows) && !s.isRunComplete(); i++ {
			s.applyEvaluations(&chunk.rows[i])
		}
		s.applyRows(chunk.remainingKeys)
		s.finishChunk()
	}
}

func (s *stage) applyEvaluations(row *affectedRow) {
	if stepCount := int64(row.current.stepCount); s.consumer == nil && s.groups == nil && stepCount > s.pipeline.GetMaxReadSteps() {
		s.pipeline.maxReadSteps.Store(stepCount)
	}
	s.runRowCount++
	s.remainingRunBytes -= len(row.current.contribution) + len(row.current.joinedKeys)
	s.reportError(row.key, row.current.rowError)
	if !bytes.Equal(row.previous.joinedKeys, row.current.joinedKeys) {
		s.dependents.replaceEntries(row.key, row.previous.joinedKeys, row.current.joinedKeys)
	}
	if previous, current := s.selectNeeded(row.previous.contribution), s.selectNeeded(row.current.contribution); !bytes.Equal(previous, current) {
		s.replaceContribution(row.key, previous, current)
	}
}

// collectAffectedKeys also removes each pending change that affects no key, if the stage has groups. Otherwise the
// version of an output row is that of its inputs.
func (s *stage) collectAffectedKeys() {
	keptCount := 0
	s.visitPendingRows(tiered.AllTiers, func(stored *rowtable.Cursor, input *change.Change) {
		if stored.Version == 0 || input.Kind != change.KindSet || !s.readsBaseTable(input.Key) ||
			s.view.DependsOnDifference(string(keyspace.GetTable(input.Key)), stored.Value, input.Value) {
			s.addKeysAffectedBy(input.Key)
		} else if s.groups != nil {
			return
		}
		s.pending[keptCount], keptCount = *input, keptCount+1
	})
	s.pending = slices.Delete(s.pending, keptCount, len(s.pending))
	slices.SortFunc(s.affectedKeys, bytes.Compare)
	s.affectedKeys = slices.CompactFunc(s.affectedKeys, bytes.Equal)
}

func (s *stage) addKeysAffectedBy(key []byte) {
	if s.evaluator.MatchKey(key) {
		s.affectedKeys = append(memory.GrowByDoubling(s.affectedKeys, 1), key)
	}
	canHaveDependents := false
	for _, join := range s.view.Joins {
		if join.Mapping == nil {
			canHaveDependents = canHaveDependents || join.Table == string(keyspace.GetTable(key))
			continue
		}
		var isMapped bool
		if s.mappedKey, isMapped = join.Mapping.AppendFromKey(s.mappedKey[:0], key); isMapped {
			s.addAffectedKey(s.mappedKey)
		}
	}
	if canHaveDependents {
		s.dependents.visitFromKeys(key, s.addAffectedKey)
	}
}

// addAffectedKey copies key.
func (s *stage) addAffectedKey(key []byte) {
	if len(s.scratch)+len(key) > maxRetainedLength {
		s.scratch = make([]byte, 0, maxRetainedLength)
	}
	s.scratch = append(s.scratch, key...)
	s.affectedKeys = append(memory.GrowByDoubling(s.affectedKeys, 1), s.scratch[len(s.scratch)-len(key):])
	if len(s.affectedKeys)%minLargeChangeCount == 0 {
		s.pipeline.checkChangeCount(len(s.affectedKeys))
	}
}

// evaluateChunk only reads s.rows and s.pending.
func (s *stage) evaluateChunk(keys [][]byte) evaluatedChunk {
	// The evaluator is not released, because reads expect those of the pool to be unmodified.
	worker, rows := joinWorker{stage: s, evaluator: s.view.AcquireEvaluator()}, make([]affectedRow, 0, len(keys))
	worker.evaluator.Consumer = s.evaluator.Consumer
	worker.evaluator.SetRowsImmutable(true)
	var loader prefetcher
	byteCount, batchLength := 0, prefetchLength
	if s.pipeline.disk != nil {
		batchLength = diskPrefetchLength
	}
	for batch := range slices.Chunk(keys, batchLength) {
		for _, key := range batch {
			loader.addFromRow(&s.stageTables, key)
		}
		loader.Flush()
		worker.contributions, worker.joinedKeys = replaceBuffer(worker.contributions), replaceBuffer(worker.joinedKeys)
		for _, key := range batch {
			if byteCount+len(worker.contributions) > maxChunkBytes {
				return evaluatedChunk{rows: rows, remainingKeys: keys[len(rows):]}
			}
			rows = append(rows, worker.evaluateRow(key))
		}
		byteCount += len(worker.contributions)
	}
	return evaluatedChunk{rows: rows}
}

// joinWorker evaluates rows on one goroutine, and appends the results to its buffers.
type joinWorker struct {
	stage                     *stage
	evaluator                 *viewlang.Evaluator
	contributions, joinedKeys []byte
	// lastRows holds the last stored row that each join has found. The next evaluation often needs it too.
	lastRows [viewlang.MaxJoinCount]rowtable.Row
}

func (w *joinWorker) evaluateRow(key []byte) affectedRow {
	stored := w.stage.getInput(key)
	if w.stage.pipeline.isLoading {
		return affectedRow{key: key, current: w.evaluateInputs(key, stored, nil)}
	}
	previous := w.evaluateInputs(key, stored, nil)
	if pending, isChanged := findPendingInput(w.stage.pending, key); isChanged {
		stored = pending
	}
	return affectedRow{key: key, previous: previous, current: w.evaluateInputs(key, stored, w.stage.pending)}
}

// evaluateInputs joins row to the stored rows as they are after pending.
func (w *joinWorker) evaluateInputs(key []byte, row viewlang.Input, pending []change.Change) (result joinedEvaluation) {
	if row.Version == 0 {
		return result
	}
	findJoinedRow := func(joinIndex int, joinedKey []byte) viewlang.Input {
		if w.stage.view.Joins[joinIndex].Mapping == nil {
			w.joinedKeys = codec.AppendBytes(w.joinedKeys, joinedKey)
		}
		if input, isChanged := findPendingInput(pending, joinedKey); isChanged {
			return input
		}
		last := &w.lastRows[joinIndex]
		if !bytes.Equal(last.Key, joinedKey) {
			*last = w.stage.rows.Get(joinedKey)
		}
		return viewlang.Input{Value: last.Value, Version: last.Version}
	}
	contributionStart, keysStart := len(w.contributions), len(w.joinedKeys)
	startStepCount := w.evaluator.GetTotalStepCount()
	w.contributions, result.rowError = w.evaluator.Evaluate(w.contributions, key, row, findJoinedRow)
	result.stepCount = w.evaluator.GetTotalStepCount() - startStepCount
	result.contribution, result.joinedKeys = w.contributions[contributionStart:], w.joinedKeys[keysStart:]
	return result
}

// findPendingInput returns the row at key if it is changed by pending, which must be sorted by key.
func findPendingInput(pending []change.Change, key []byte) (input viewlang.Input, isChanged bool) {
	i, isChanged := sort.Find(len(pending), func(i int) int { return bytes.Compare(key, pending[i].Key) })
	if isChanged && pending[i].Kind == change.KindSet {
		input = viewlang.Input{Value: pending[i].Value, Version: pending[i].Index}
	}
	return input, isChanged
}

// dependentIndex finds the `from` rows that look up a key, whether or not that key exists.
type dependentIndex struct {
	// entries has empty values. A key is a length-prefixed joined key followed by a `from` key.
	entries  *tiered.Sorted
	entryKey []byte
}

func (d *dependentIndex) replaceEntries(fromKey, previousKeys, currentKeys []byte) {
	d.visitEntries(fromKey, previousKeys, d.entries.Delete)
	d.visitEntries(fromKey, currentKeys, func(entryKey []byte) { d.entries.Put(entryKey, nil) })
}

func (d *dependentIndex) visitEntries(fromKey, joinedKeys []byte, visit func(entryKey []byte)) {
	for decoder := codec.NewDecoder(joinedKeys); len(decoder.GetRemaining()) > 0; {
		d.entryKey = append(codec.AppendBytes(d.entryKey[:0], decoder.ReadBytes()), fromKey...)
		visit(d.entryKey)
	}
}

func (d *dependentIndex) visitFromKeys(joinedKey []byte, visit func(fromKey []byte)) {
	d.entryKey = codec.AppendBytes(d.entryKey[:0], joinedKey)
	d.entries.Scan(keyspace.Bounds{Lower: d.entryKey, Upper: keyspace.ComputePrefixEnd(d.entryKey)},
		func(entryKey, _ []byte) bool {
			visit(entryKey[len(d.entryKey):])
			return true
		})
}

func getJoinedKeyPrefix(entryKey []byte) []byte {
	_, fromKey := codec.CutBytes(entryKey)
	return entryKey[:len(entryKey)-len(fromKey)]
}
