package dataflow

import (
	"bytes"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/config/viewdef"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/view/sortedmap"
)

// parallelChunkLength is how many affected rows one goroutine evaluates at a time.
const parallelChunkLength = 8192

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

// applyJoinedChanges evaluates each affected row before and after the writes. That costs less than
// storing contributions beside the rows, which for a card would double the memory.
func (s *stage) applyJoinedChanges(index freshness.CommitIndex) {
	s.collectAffectedRows()
	s.evaluateAffectedRows()
	for i := range s.pending {
		s.writeRow(&s.pending[i])
	}
	s.evaluateAffectedRows()
	if s.consumer != nil {
		s.consumer.pending = slices.Grow(s.consumer.pending, len(s.affected))
	}
	for i := range s.affected {
		key, previous, current := s.affected[i].key, &s.affected[i].previous, &s.affected[i].current
		previous.contribution, current.contribution = s.selectNeeded(previous.contribution), s.selectNeeded(current.contribution)
		s.reportError(key, current.rowError)
		if !bytes.Equal(previous.joinedKeys, current.joinedKeys) {
			s.dependents.replaceEntries(key, previous.joinedKeys, current.joinedKeys)
		}
		if !bytes.Equal(previous.contribution, current.contribution) {
			s.replaceContribution(index, key, previous.contribution, current.contribution)
		}
	}
	clear(s.affected)
	s.affected = resetSlice(s.affected)
}

func (s *stage) collectAffectedRows() {
	for i := range s.pending {
		key := s.pending[i].Key
		if s.evaluator.MatchKey(key) {
			s.affected = append(s.affected, affectedRow{key: key})
		}
		for _, join := range s.view.Joins {
			if join.Mapping == nil {
				continue
			}
			if extended, isMapped := join.Mapping.AppendFromKey(s.scratch, key); isMapped {
				s.affected = append(s.affected, affectedRow{key: extended[len(s.scratch):]})
				s.scratch = extended
			}
		}
		if s.dependents != nil {
			s.dependents.visitFromKeys(key, func(fromKey []byte) {
				s.scratch = append(s.scratch, fromKey...)
				s.affected = append(s.affected, affectedRow{key: s.scratch[len(s.scratch)-len(fromKey):]})
				if len(s.affected)%minLargeChangeCount == 0 {
					s.pipeline.checkChangeCount(len(s.affected))
					if cap(s.affected)-len(s.affected) < minLargeChangeCount {
						// append grows a large slice by only a quarter.
						s.affected = slices.Grow(s.affected, 2*len(s.affected))
					}
				}
			})
		}
	}
	slices.SortFunc(s.affected, func(a, b affectedRow) int { return bytes.Compare(a.key, b.key) })
	s.affected = slices.CompactFunc(s.affected, func(a, b affectedRow) bool { return bytes.Equal(a.key, b.key) })
}

// evaluateAffectedRows moves each current evaluation to previous, and replaces it. It only reads the
// tables, so a large fan-out uses every processor but one.
func (s *stage) evaluateAffectedRows() {
	if len(s.affected) <= parallelChunkLength {
		s.scratch = s.evaluateJoinedRows(s.scratch, s.evaluator, s.affected)
		return
	}
	var chunks errgroup.Group
	chunks.SetLimit(max(1, runtime.GOMAXPROCS(0)-1))
	for rows := range slices.Chunk(s.affected, parallelChunkLength) {
		chunks.Go(func() error {
			// The evaluator is not released, because reads expect those of the pool to be unmodified.
			evaluator := s.view.AcquireEvaluator()
			evaluator.KeepsKnownFields = s.evaluator.KeepsKnownFields
			var loader prefetcher
			var buffer []byte
			for batch := range slices.Chunk(rows, prefetchLength) {
				for i := range batch {
					loader.addFromRow(&s.stageTables, batch[i].key)
				}
				loader.Flush()
				buffer = s.evaluateJoinedRows(make([]byte, 0, len(buffer)+len(buffer)/8), evaluator, batch)
			}
			return nil
		})
	}
	_ = chunks.Wait()
}

// evaluateJoinedRows appends the contributions to buffer.
func (s *stage) evaluateJoinedRows(buffer []byte, evaluator *viewdef.Evaluator, rows []affectedRow) []byte {
	for i := range rows {
		var evaluation joinedEvaluation
		if row := s.getInput(rows[i].key); row.Version != 0 {
			start := len(buffer)
			buffer, evaluation.rowError = evaluator.Evaluate(buffer, rows[i].key, row, func(joinIndex int, joinedKey []byte) viewdef.Input {
				if s.view.Joins[joinIndex].Mapping == nil {
					evaluation.joinedKeys = codec.AppendBytes(evaluation.joinedKeys, joinedKey)
				}
				return s.getInput(joinedKey)
			})
			evaluation.contribution = buffer[start:]
		}
		rows[i].previous, rows[i].current = rows[i].current, evaluation
	}
	return buffer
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
