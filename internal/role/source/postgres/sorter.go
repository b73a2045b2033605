package postgres

import (
	"bytes"
	"cmp"
	"container/heap"
	"crypto/rand"
	"io"
	"slices"
	"sync"

	"github.com/betterfield/freshpath/internal/environment"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/store/scratch"
)

const (
	// defaultRunBytes bounds the rows that one runWriter holds in memory.
	defaultRunBytes = 16 << 20
	// runRecordBytes is what a merge holds in memory of each run.
	runRecordBytes = 64 << 10
)

// sorter orders the rows of a load by an external merge sort, which spares the database that work. A nil value is a
// delete. Of the rows that one runWriter has with one key, only the last is kept.
type sorter struct {
	env      *environment.Environment
	runBytes int

	mutex sync.Mutex
	runs  []*sortedRun
	// merged holds the runs that have a row, from the first popRow on.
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

// runWriter adds rows to a sorter from one goroutine.
type runWriter struct {
	*sorter
	content []byte
	rows    []rowRange
}

// rowRange locates an encoded row, and its key, in runWriter.content.
type rowRange struct{ start, keyStart, keyEnd, end uint32 }

func (c *Connector) newSorter() *sorter { return &sorter{env: c.env, runBytes: defaultRunBytes} }

func (s *sorter) newWriter() *runWriter { return &runWriter{sorter: s} }

// createUnlinkedSpool returns a file that a crash does not leave behind.
func createUnlinkedSpool(env *environment.Environment) (*scratch.Spool, error) {
	path := env.FileSystem.PathJoin(env.DataDirectory, ".spool-"+rand.Text())
	file, err := scratch.CreateSpool(env.FileSystem, path)
	if err == nil {
		if err = env.FileSystem.Remove(path); err != nil {
			_ = file.Close()
		}
	}
	return file, err
}

func (w *runWriter) addRow(key, value []byte) error {
	start := len(w.content)
	w.content = codec.AppendBytes(memory.GrowByDoubling(w.content, len(key)+len(value)+changeOverheadBytes), key)
	row := rowRange{start: uint32(start), keyStart: uint32(len(w.content) - len(key)), keyEnd: uint32(len(w.content))}
	w.content = appendOptional(w.content, value)
	row.end = uint32(len(w.content))
	if w.rows = append(memory.GrowByDoubling(w.rows, 1), row); len(w.content) < w.runBytes {
		return nil
	}
	return w.flushRows()
}

// flushRows ends a run. It must follow the last addRow.
func (w *runWriter) flushRows() (err error) {
	slices.SortFunc(w.rows, func(a, b rowRange) int {
		if order := bytes.Compare(w.content[a.keyStart:a.keyEnd], w.content[b.keyStart:b.keyEnd]); order != 0 {
			return order
		}
		return cmp.Compare(b.start, a.start)
	})
	run := &sortedRun{}
	if len(w.content) > runRecordBytes {
		if run.file, err = createUnlinkedSpool(w.env); err != nil {
			return err
		}
	}
	w.mutex.Lock()
	run.rank, w.runs = len(w.runs), append(w.runs, run)
	w.mutex.Unlock()
	var record []byte
	for i, row := range w.rows {
		record = append(record, w.content[row.start:row.end]...)
		if run.file != nil && (len(record) >= runRecordBytes || i == len(w.rows)-1) {
			if err := run.file.AppendRecord(record); err != nil {
				return err
			}
			record = record[:0]
		}
	}
	if w.content, w.rows = w.content[:0], w.rows[:0]; run.file == nil {
		run.record = record
	}
	return nil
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
	r.key, r.value = decoder.ReadBytes(), readOptional(&decoder)
	r.record = decoder.GetRemaining()
	return true, nil
}

// popRow returns the row with the lowest remaining key, or io.EOF. The results stay valid.
func (s *sorter) popRow() (key, value []byte, err error) {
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

// discard frees the rows that have been flushed.
func (s *sorter) discard() {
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
