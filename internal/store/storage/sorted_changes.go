package storage

import (
	"bytes"
	"slices"
	"sort"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/store/sorter"
)

const (
	// maxRunLength keeps one sort within the processor's cache, and bounds the time of one step.
	maxRunLength = 1 << 15
	// prefetchDistance is the number of changes whose cache misses overlap. prefetchBytes covers a usual header and key.
	prefetchDistance = 8
	prefetchBytes    = 64
)

// sortedChanges yields the last change of each key in some memtables, in key order. It sorts short runs
// and merges them. Call sortNextRun until it returns false, and then read.
type sortedChanges struct {
	index      freshness.CommitIndex
	isSelected func(change.Change) bool
	// unsorted is oldest first. sortedCount entries of its first list are in runs.
	unsorted    []changeList
	sortedCount int
	// runs are not empty, and are ordered by firstKey and then newest first.
	runs []*sortedRun
	// Each run is sorted in scratchRows, whose numbers are those of the entries.
	scratchKeys []byte
	scratchRows []sorter.KeyRange
}

// sortedRun holds distinct keys in ascending order.
type sortedRun struct {
	list changeList
	// rank is higher for a run of later changes.
	rank int
	keys []byte
	rows []runRow
	// firstKey is that of rows[0].
	firstKey []byte
}

type runRow struct{ keyStart, keyEnd, entryNumber uint32 }

func (r *sortedRun) getKey(row runRow) []byte { return r.keys[row.keyStart:row.keyEnd] }

func (r *sortedRun) appendRow(key []byte, entryNumber uint32) {
	r.keys = append(r.keys, key...)
	r.rows = append(r.rows, runRow{keyStart: uint32(len(r.keys) - len(key)), keyEnd: uint32(len(r.keys)), entryNumber: entryNumber})
}

// prefetchRows starts to load a later change of the run, and the entry that locates a still later one.
func (r *sortedRun) prefetchRows() {
	if len(r.rows) > 2*prefetchDistance {
		prefetch.Load(&r.list.entries[r.rows[2*prefetchDistance].entryNumber-1])
		r.list.prefetchChange(r.rows[prefetchDistance].entryNumber)
	}
}

func (l *changeList) prefetchChange(number uint32) {
	entry := l.entries[number-1]
	encoded := l.batches[entry.batchIndex][entry.offset:]
	prefetch.LoadSlice(encoded[:min(len(encoded), prefetchBytes)])
}

// newSortedChanges takes the changes through index of memtables, which are newest first. isSelected must
// give one result for all changes of a key.
func newSortedChanges(memtables []*memtable, index freshness.CommitIndex, isSelected func(change.Change) bool) *sortedChanges {
	s := &sortedChanges{index: index, isSelected: isSelected}
	for _, m := range slices.Backward(memtables) {
		s.unsorted = append(s.unsorted, m.listChanges())
	}
	return s
}

// sortNextRun reports whether unsorted changes remain afterwards.
func (s *sortedChanges) sortNextRun() bool {
	if len(s.unsorted) == 0 {
		return false
	}
	list := s.unsorted[0]
	end := min(len(list.entries), s.sortedCount+maxRunLength)
	s.collectRows(&list, s.sortedCount, end)
	if len(s.scratchRows) > 0 {
		s.runs = slices.Insert(s.runs, 0, s.buildRun(list))
		s.moveFirstRun()
	}
	s.sortedCount = end
	if end == len(list.entries) {
		s.unsorted, s.sortedCount = s.unsorted[1:], 0
	}
	return len(s.unsorted) > 0
}

func (s *sortedChanges) sortAllRuns() {
	for hasMore := true; hasMore; {
		hasMore = s.sortNextRun()
	}
}

// collectRows fills scratchRows from list.entries[start:end]. It leaves out nearly all overwritten changes,
// so that the sort's time depends on the number of distinct keys.
func (s *sortedChanges) collectRows(list *changeList, start, end int) {
	keys, rows := s.scratchKeys[:0], s.scratchRows[:0]
	for i := start; i < end; i++ {
		list.prefetchChange(uint32(min(i+1+prefetchDistance, end)))
		next := list.getChange(uint32(i + 1))
		if next.Index > s.index || !s.isSelected(next) {
			rows = append(rows, sorter.KeyRange{})
			continue
		}
		previous := int(list.entries[i].previousNumber) - 1 - start
		if previous >= 0 && bytes.Equal(keys[rows[previous].Start:rows[previous].End], next.Key) {
			rows[previous].Number = 0
		}
		keyStart := uint32(len(keys))
		keys = append(keys, next.Key...)
		rows = append(rows, sorter.KeyRange{Start: keyStart, End: uint32(len(keys)), Number: uint32(i + 1)})
	}
	s.scratchKeys, s.scratchRows = keys, slices.DeleteFunc(rows, func(row sorter.KeyRange) bool { return row.Number == 0 })
}

// buildRun sorts scratchRows, and copies them so that the merge reads the keys in address order.
func (s *sortedChanges) buildRun(list changeList) *sortedRun {
	rows, keyBytes := sorter.SortKeys(s.scratchKeys, s.scratchRows), 0
	for _, row := range rows {
		keyBytes += int(row.End - row.Start)
	}
	run := &sortedRun{list: list, rank: len(s.runs), keys: make([]byte, 0, keyBytes), rows: make([]runRow, 0, len(rows))}
	for _, row := range rows {
		run.appendRow(s.scratchKeys[row.Start:row.End], row.Number)
	}
	return run
}

// peekKey returns the lowest remaining key, or nil.
func (s *sortedChanges) peekKey() []byte {
	if len(s.runs) == 0 {
		return nil
	}
	return s.runs[0].firstKey
}

// popChange removes and returns the change at peekKey, which must not be nil.
func (s *sortedChanges) popChange() change.Change {
	key, newest := s.peekKey(), s.runs[0].list.getChange(s.runs[0].rows[0].entryNumber)
	for isSameKey := true; isSameKey; isSameKey = bytes.Equal(s.peekKey(), key) {
		if run := s.runs[0]; len(run.rows) == 1 {
			s.runs = s.runs[1:]
		} else {
			run.rows = run.rows[1:]
			run.prefetchRows()
			s.moveFirstRun()
		}
	}
	return newest
}

// moveFirstRun restores the order of runs after a change of the first. That takes half the comparisons of a heap.
func (s *sortedChanges) moveFirstRun() {
	run, others := s.runs[0], s.runs[1:]
	run.firstKey = run.getKey(run.rows[0])
	count := sort.Search(len(others), func(i int) bool {
		order := bytes.Compare(run.firstKey, others[i].firstKey)
		return order < 0 || order == 0 && run.rank > others[i].rank
	})
	copy(s.runs, others[:count])
	s.runs[count] = run
}
