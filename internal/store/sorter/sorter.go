// Package sorter orders the rows of a load by an external merge sort, so that a store receives them in key order
// and need not rewrite them (journal/sorted-loads.md).
package sorter

import (
	"bytes"
	"container/heap"
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/store/scratch"
)

const (
	// defaultRunBytes bounds the rows of one run. A Writer holds two runs in memory.
	defaultRunBytes = 16 << 20
	// runRecordBytes is what a merge holds in memory of each run.
	runRecordBytes = 64 << 10
)

// Sorter keeps a nil value apart from an empty one. Of the rows that one Writer has with one key, only the last is
// kept.
type Sorter struct {
	fileSystem vfs.FS
	directory  string
	runBytes   int

	background sync.WaitGroup
	mutex      sync.Mutex
	runs       []*sortedRun
	// merged holds the runs that have a row, from the first PopRow on.
	merged  *runHeap
	lastKey []byte
}

// sortedRun holds rows in key order, in record and then in file, which is nil for a short run.
type sortedRun struct {
	// rank is higher for a run of later rows.
	rank       int
	file       *scratch.Spool
	record     []byte
	key, value []byte
}

// New returns a Sorter whose temporary files are in directory, without a name.
func New(fileSystem vfs.FS, directory string) *Sorter {
	return &Sorter{fileSystem: fileSystem, directory: directory, runBytes: defaultRunBytes}
}

// readRow sets r.key and r.value, and reports whether there was a further row.
func (r *sortedRun) readRow() (hasRow bool, err error) {
	if len(r.record) == 0 && r.file != nil {
		r.record, err = r.file.ReadRecord()
	}
	if len(r.record) == 0 {
		return false, err
	}
	decoder := codec.NewDecoder(r.record)
	r.key, r.value = decoder.ReadBytes(), decoder.ReadOptional()
	r.record = decoder.GetRemaining()
	return true, nil
}

// PopRow returns the row with the lowest remaining key, or io.EOF. The results stay valid.
func (s *Sorter) PopRow() (key, value []byte, err error) {
	if s.merged == nil {
		s.merged = &runHeap{}
		for _, run := range s.runs {
			if hasRow, err := run.readRow(); err != nil {
				return nil, nil, err
			} else if hasRow {
				heap.Push(s.merged, run)
			}
		}
	}
	for s.merged.Len() > 0 {
		first := (*s.merged)[0]
		key, value = first.key, first.value
		if hasRow, err := first.readRow(); err != nil {
			return nil, nil, err
		} else if hasRow {
			heap.Fix(s.merged, 0)
		} else {
			heap.Pop(s.merged)
		}
		if !bytes.Equal(key, s.lastKey) {
			s.lastKey = key
			return key, value, nil
		}
	}
	return nil, nil, io.EOF
}

// DiscardRows frees the rows that have been flushed.
func (s *Sorter) DiscardRows() {
	s.background.Wait()
	for _, run := range s.runs {
		if run.file != nil {
			_ = run.file.Close() // It fails to remove the file again.
		}
	}
	s.runs = nil
}

// runHeap is a heap.Interface of runs, by their key and then the latest first.
type runHeap []*sortedRun

func (h *runHeap) Len() int { return len(*h) }

func (h *runHeap) Less(i, j int) bool {
	order := bytes.Compare((*h)[i].key, (*h)[j].key)
	return order < 0 || order == 0 && (*h)[i].rank > (*h)[j].rank
}

func (h *runHeap) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }

func (h *runHeap) Push(run any) { *h = append(*h, run.(*sortedRun)) }

func (h *runHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}
