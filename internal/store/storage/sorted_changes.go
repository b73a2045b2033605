package storage

import (
	"bytes"
	"container/heap"
	"runtime"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/store/sorter"
)

const (
	// maxRunLength keeps one sort within the processor's cache, and bounds the time of one step.
	maxRunLength   = 1 << 15
	prefetchLength = 16
	cacheLineBytes = 64
)

// sortedChanges yields the last change of each key in some memtables, in key order. It sorts short runs
// and merges them. Call sortNextRun until it returns false, and then read.
type sortedChanges struct {
	index      freshness.CommitIndex
	isSelected func(change.Change) bool
	// unsorted is oldest first. sortedCount entries of its first list are in runs.
	unsorted    []changeList
	sortedCount int
	runs        runHeap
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
}

type runRow struct{ keyStart, keyEnd, entryNumber uint32 }

func (r *sortedRun) getKey(row runRow) []byte { return r.keys[row.keyStart:row.keyEnd] }

func (r *sortedRun) appendRow(key []byte, entryNumber uint32) {
	r.keys = append(r.keys, key...)
	r.rows = append(r.rows, runRow{keyStart: uint32(len(r.keys) - len(key)), keyEnd: uint32(len(r.keys)), entryNumber: entryNumber})
}

// prefetchRows loads the next changes of the run, at every prefetchLength rows, with overlapping cache misses.
func (r *sortedRun) prefetchRows() {
	if len(r.rows)%prefetchLength != 0 {
		return
	}
	var entries [prefetchLength]memtableEntry
	for i := range entries {
		entries[i] = r.list.entries[r.rows[i].entryNumber-1]
	}
	var checksum byte
	for _, entry := range entries {
		encoded := r.list.batches[entry.batchIndex][entry.offset:]
		checksum += encoded[0] + encoded[min(cacheLineBytes, len(encoded)-1)]
	}
	runtime.KeepAlive(checksum)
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
		heap.Push(&s.runs, s.buildRun(list))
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
	return s.runs.getFirstKey(0)
}

// popChange removes and returns the change at peekKey, which must not be nil.
func (s *sortedChanges) popChange() change.Change {
	key, newest := s.peekKey(), s.runs[0].list.getChange(s.runs[0].rows[0].entryNumber)
	for bytes.Equal(s.peekKey(), key) {
		if s.runs[0].rows = s.runs[0].rows[1:]; len(s.runs[0].rows) == 0 {
			heap.Pop(&s.runs)
		} else {
			s.runs[0].prefetchRows()
			heap.Fix(&s.runs, 0)
		}
	}
	return newest
}

// runHeap is a heap.Interface of runs that are not empty, by their first key and then newest first.
type runHeap []*sortedRun

func (h *runHeap) getFirstKey(i int) []byte { return (*h)[i].getKey((*h)[i].rows[0]) }

func (h *runHeap) Len() int { return len(*h) }

func (h *runHeap) Less(i, j int) bool {
	order := bytes.Compare(h.getFirstKey(i), h.getFirstKey(j))
	return order < 0 || order == 0 && (*h)[i].rank > (*h)[j].rank
}

func (h *runHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *runHeap) Push(run any) { *h = append(*h, run.(*sortedRun)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
