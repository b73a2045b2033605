package sorter

import (
	"cmp"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/protocol/prefetch"
	"github.com/betterfield/freshpath/internal/store/scratch"
)

const (
	// rowOverheadBytes bounds the encoding of a row's lengths.
	rowOverheadBytes = 16
	prefetchDistance = 8
)

// Writer adds rows to a Sorter from one goroutine. It sorts a full run in the background.
type Writer struct {
	sorter *Sorter
	active *runBuffer
	// spare has the buffer of the previous run once that is written.
	spare chan *runBuffer
}

// runBuffer holds the rows of one run.
type runBuffer struct {
	content []byte
	// rows have the offset of the encoded row as their Number.
	rows []KeyRange
	// err is that of writing its previous rows.
	err error
}

// NewWriter is safe for concurrent use.
func (s *Sorter) NewWriter() *Writer {
	w := &Writer{sorter: s, active: &runBuffer{}, spare: make(chan *runBuffer, 1)}
	w.spare <- &runBuffer{}
	return w
}

// AddRow copies key, which is not empty, and value.
func (w *Writer) AddRow(key, value []byte) error {
	b := w.active
	start := len(b.content)
	b.content = codec.AppendBytes(memory.GrowByDoubling(b.content, len(key)+len(value)+rowOverheadBytes), key)
	row := KeyRange{Number: uint32(start), Start: uint32(len(b.content) - len(key)), End: uint32(len(b.content))}
	b.content = codec.AppendOptional(b.content, value)
	if b.rows = append(memory.GrowByDoubling(b.rows, 1), row); len(b.content) < w.sorter.runBytes {
		return nil
	}
	return w.startRun()
}

// startRun waits for the previous run, so that the ranks follow the order of the rows, and returns its error.
func (w *Writer) startRun() error {
	full := w.active
	w.active = <-w.spare
	w.sorter.background.Go(func() {
		full.err = cmp.Or(full.err, w.sorter.writeRun(full))
		full.content, full.rows = full.content[:0], full.rows[:0]
		w.spare <- full
	})
	return w.active.err
}

// FlushRows must follow the last AddRow.
func (w *Writer) FlushRows() error {
	err := w.startRun()
	written := <-w.spare
	w.spare <- written
	return cmp.Or(err, written.err)
}

func (s *Sorter) writeRun(b *runBuffer) (err error) {
	b.rows = SortKeys(b.content, b.rows)
	run := &sortedRun{}
	if len(b.content) > runRecordBytes {
		if run.file, err = scratch.CreateUnlinkedSpool(s.fileSystem, s.directory); err != nil {
			return err
		}
	}
	s.mutex.Lock()
	run.rank, s.runs = len(s.runs), append(s.runs, run)
	s.mutex.Unlock()
	var record []byte
	for i, row := range b.rows {
		if ahead := i + prefetchDistance; ahead < len(b.rows) {
			prefetch.LoadSlice(b.content[b.rows[ahead].Number : b.rows[ahead].End+1])
		}
		decoder := codec.NewDecoder(b.content[row.End:])
		decoder.ReadOptional()
		record = append(record, b.content[row.Number:len(b.content)-len(decoder.GetRemaining())]...)
		if run.file != nil && (len(record) >= runRecordBytes || i == len(b.rows)-1) {
			if err := run.file.AppendRecord(record); err != nil {
				return err
			}
			record = record[:0]
		}
	}
	if run.file == nil {
		run.record = record
	}
	return nil
}
