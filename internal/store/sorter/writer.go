package sorter

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/memory"
	"github.com/betterfield/freshpath/internal/store/scratch"
)

const (
	// rowOverheadBytes bounds the encoding of a row's lengths.
	rowOverheadBytes = 16
	// digitBytes of a key fit a rowRange.digit, beside their count.
	digitBytes = 7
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
	rows    []rowRange
	// err is that of writing its previous rows.
	err error
}

// rowRange locates an encoded row, and its key, in runBuffer.content.
type rowRange struct {
	// digit is the part of the key by which the row is being sorted.
	digit                        uint64
	start, keyStart, keyEnd, end uint32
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
	row := rowRange{start: uint32(start), keyStart: uint32(len(b.content) - len(key)), keyEnd: uint32(len(b.content))}
	b.content = codec.AppendOptional(b.content, value)
	row.end = uint32(len(b.content))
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

// sortRows orders rows whose keys share their first depth bytes, and equal keys by the latest first. It reads each key
// once for each digit, where a comparison of whole keys would take two cache misses.
func (b *runBuffer) sortRows(rows []rowRange, depth uint32) {
	for i := range rows {
		var digit [digitBytes + 1]byte
		suffix := b.content[rows[i].keyStart+depth : rows[i].keyEnd]
		copy(digit[:], suffix)
		digit[digitBytes] = byte(min(len(suffix), digitBytes+1))
		rows[i].digit = binary.BigEndian.Uint64(digit[:])
	}
	slices.SortFunc(rows, func(a, b rowRange) int { return cmp.Compare(a.digit, b.digit) })
	for len(rows) > 0 {
		count := 1
		for count < len(rows) && rows[count].digit == rows[0].digit {
			count++
		}
		if count > 1 && byte(rows[0].digit) > digitBytes {
			b.sortRows(rows[:count], depth+digitBytes)
		} else if count > 1 {
			slices.SortFunc(rows[:count], func(a, b rowRange) int { return cmp.Compare(b.start, a.start) })
		}
		rows = rows[count:]
	}
}

func (s *Sorter) writeRun(b *runBuffer) (err error) {
	b.sortRows(b.rows, 0)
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
		record = append(record, b.content[row.start:row.end]...)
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
