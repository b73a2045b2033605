package dataflow

import (
	"bytes"
	"runtime"
	"slices"
	"sort"

	"github.com/betterfield/freshpath/internal/config/viewdef"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/role/view/sortedmap"
)

// affectedRow is a `from` row whose contribution the current transaction can change.
type affectedRow struct {
	key               []byte
	previous, current joinedEvaluation
}

type joinedEvaluation struct {
	contribution viewdef.Contribution
	// joinedKeys lists the keys that joins without a mapping looked up, each with a length prefix.
	joinedKeys []byte
	rowError   *viewdef.RowError
}

// applyJoinedChanges evaluates each affected row without and with the pending changes. Stored contributions
// would double the memory, and a fan-out would rewrite them all.
func (s *stage) applyJoinedChanges() {
	slices.SortFunc(s.pending, func(a, b change.Change) int { return bytes.Compare(a.Key, b.Key) })
	s.collectAffectedKeys()
	if len(s.affectedKeys) <= s.pipeline.ChunkLength {
		worker := joinWorker{stage: s, evaluator: s.evaluator, contributions: s.scratch, joinedKeys: s.joinedKeys[:0]}
		for _, key := range s.affectedKeys {
			row := worker.evaluateRow(key)
			s.applyEvaluations(&row)
		}
		s.scratch, s.joinedKeys = worker.contributions, worker.joinedKeys
	} else {
		s.applyChunks()
	}
	for i := range s.pending {
		s.writeRow(&s.pending[i])
	}
	clear(s.affectedKeys)
	s.affectedKeys = resetSlice(s.affectedKeys)
}

// applyChunks applies the affected rows in order, while other goroutines evaluate the next chunks.
func (s *stage) applyChunks() {
	results := make(chan chan []affectedRow, runtime.GOMAXPROCS(0)-1)
	go func() {
		defer close(results)
		for keys := range slices.Chunk(s.affectedKeys, s.pipeline.ChunkLength) {
			result := make(chan []affectedRow, 1)
			results <- result
			go func() { result <- s.evaluateChunk(keys) }()
		}
	}()
	for result := range results {
		rows := <-result
		for i := range rows {
			s.applyEvaluations(&rows[i])
		}
		if s.groups != nil {
			s.groups.applyDeltas(false)
		}
	}
}

func (s *stage) applyEvaluations(row *affectedRow) {
	s.reportError(row.key, row.current.rowError)
	if !bytes.Equal(row.previous.joinedKeys, row.current.joinedKeys) {
		s.dependents.replaceEntries(row.key, row.previous.joinedKeys, row.current.joinedKeys)
	}
	if previous, current := s.selectNeeded(row.previous.contribution), s.selectNeeded(row.current.contribution); !bytes.Equal(previous, current) {
		s.replaceContribution(row.key, previous, current)
	}
}

func (s *stage) collectAffectedKeys() {
	for i := range s.pending {
		key := s.pending[i].Key
		if s.evaluator.MatchKey(key) {
			s.affectedKeys = append(s.affectedKeys, key)
		}
		for _, join := range s.view.Joins {
			if join.Mapping == nil {
				continue
			}
			var isMapped bool
			if s.mappedKey, isMapped = join.Mapping.AppendFromKey(s.mappedKey[:0], key); isMapped {
				s.addAffectedKey(s.mappedKey)
			}
		}
		if s.dependents != nil {
			s.dependents.visitFromKeys(key, s.addAffectedKey)
		}
	}
	slices.SortFunc(s.affectedKeys, bytes.Compare)
	s.affectedKeys = slices.CompactFunc(s.affectedKeys, bytes.Equal)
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
func (s *stage) evaluateChunk(keys [][]byte) []affectedRow {
	// The evaluator is not released, because reads expect those of the pool to be unmodified.
	worker, rows := joinWorker{stage: s, evaluator: s.view.AcquireEvaluator()}, make([]affectedRow, 0, len(keys))
	worker.evaluator.KeepsKnownFields, worker.evaluator.AreRowsImmutable = s.evaluator.KeepsKnownFields, true
	var loader prefetcher
	for batch := range slices.Chunk(keys, prefetchLength) {
		for _, key := range batch {
			loader.addFromRow(&s.stageTables, key)
		}
		loader.Flush()
		worker.contributions, worker.joinedKeys = replaceBuffer(worker.contributions), replaceBuffer(worker.joinedKeys)
		for _, key := range batch {
			rows = append(rows, worker.evaluateRow(key))
		}
	}
	return rows
}

// joinWorker evaluates rows on one goroutine, and appends the results to its buffers.
type joinWorker struct {
	stage                     *stage
	evaluator                 *viewdef.Evaluator
	contributions, joinedKeys []byte
}

func (w *joinWorker) evaluateRow(key []byte) affectedRow {
	return affectedRow{key: key, previous: w.evaluateInputs(key, w.stage.getInput), current: w.evaluateInputs(key, w.stage.getPendingInput)}
}

func (w *joinWorker) evaluateInputs(key []byte, getInput func(key []byte) viewdef.Input) (evaluation joinedEvaluation) {
	row := getInput(key)
	if row.Version == 0 {
		return evaluation
	}
	contributionStart, keysStart := len(w.contributions), len(w.joinedKeys)
	w.contributions, evaluation.rowError = w.evaluator.Evaluate(w.contributions, key, row, func(joinIndex int, joinedKey []byte) viewdef.Input {
		if w.stage.view.Joins[joinIndex].Mapping == nil {
			w.joinedKeys = codec.AppendBytes(w.joinedKeys, joinedKey)
		}
		return getInput(joinedKey)
	})
	evaluation.contribution, evaluation.joinedKeys = w.contributions[contributionStart:], w.joinedKeys[keysStart:]
	return evaluation
}

// getPendingInput returns the row at key after the pending changes, which must be sorted by key.
func (s *stage) getPendingInput(key []byte) viewdef.Input {
	switch i, isChanged := sort.Find(len(s.pending), func(i int) int { return bytes.Compare(key, s.pending[i].Key) }); {
	case !isChanged:
		return s.getInput(key)
	case s.pending[i].Kind == change.KindSet:
		return viewdef.Input{Value: s.pending[i].Value, Version: s.pending[i].Index}
	default:
		return viewdef.Input{}
	}
}

// dependentIndex finds the `from` rows that look up a key, whether or not that key exists.
type dependentIndex struct {
	// entries has empty values. A key is a length-prefixed joined key followed by a `from` key.
	entries  sortedmap.Map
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
	for entryKey := range d.entries.ListPrefix(d.entryKey) {
		visit(entryKey[len(d.entryKey):])
	}
}
