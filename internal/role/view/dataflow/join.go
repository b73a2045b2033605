package dataflow

import (
	"bytes"
	"slices"

	"github.com/betterfield/freshpath/internal/config/viewdef"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/view/sortedmap"
)

// affectedRow is a `from` row whose contribution the current transaction can change.
type affectedRow struct {
	key      []byte
	previous joinedEvaluation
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
	for i := range s.affected {
		s.affected[i].previous = s.evaluateJoinedRow(s.affected[i].key)
	}
	for i := range s.pending {
		s.writeRow(&s.pending[i])
	}
	for i := range s.affected {
		key, previous := s.affected[i].key, &s.affected[i].previous
		current := s.evaluateJoinedRow(key)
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
			})
		}
	}
	slices.SortFunc(s.affected, func(a, b affectedRow) int { return bytes.Compare(a.key, b.key) })
	s.affected = slices.CompactFunc(s.affected, func(a, b affectedRow) bool { return bytes.Equal(a.key, b.key) })
}

func (s *stage) evaluateJoinedRow(key []byte) (evaluation joinedEvaluation) {
	row := s.getInput(key)
	if row.Version == 0 {
		return evaluation
	}
	evaluation.contribution, evaluation.rowError = s.evaluateRow(key, row, func(joinIndex int, joinedKey []byte) viewdef.Input {
		if s.view.Joins[joinIndex].Mapping == nil {
			evaluation.joinedKeys = codec.AppendBytes(evaluation.joinedKeys, joinedKey)
		}
		return s.getInput(joinedKey)
	})
	return evaluation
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
