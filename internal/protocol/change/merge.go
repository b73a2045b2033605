package change

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"slices"
)

// RowReader is as Snapshot.ReadRows. An empty Batch says that the next rows are not ready.
type RowReader func(maxBytes int) (Batch, error)

// rowCursor is at the first of the unread rows of one RowReader.
type rowCursor struct {
	readRows RowReader
	priority int
	first    Change
	// remaining follows first.
	remaining Batch
}

func compareCursors(a, b *rowCursor) int {
	return cmp.Or(bytes.Compare(a.first.Key, b.first.Key), a.priority-b.priority)
}

// rowMerge has each reader that has not ended in sorted, or in drained if it needs its next Batch.
type rowMerge struct {
	sorted, drained []*rowCursor
	lastKey         []byte
}

// MergeRows returns the rows of all readers in ascending key order. A key has the row of the first reader that
// has it, and is omitted if that is a delete.
func MergeRows(readers ...RowReader) RowReader {
	m := &rowMerge{}
	for priority, readRows := range readers {
		m.drained = append(m.drained, &rowCursor{readRows: readRows, priority: priority})
	}
	return m.readRows
}

func (m *rowMerge) readRows(maxBytes int) (rows Batch, _ error) {
	for len(rows) < maxBytes {
		if err := m.refillCursors(maxBytes); err != nil {
			return nil, err
		} else if len(m.drained) > 0 || len(m.sorted) == 0 {
			break
		}
		rows = m.appendRun(rows, maxBytes)
	}
	if len(rows) == 0 && len(m.sorted)+len(m.drained) == 0 {
		return nil, io.EOF
	}
	return rows, nil
}

// refillCursors stops at a reader that is not ready.
func (m *rowMerge) refillCursors(maxBytes int) error {
	for ; len(m.drained) > 0; m.drained = m.drained[1:] {
		cursor := m.drained[0]
		rows, err := cursor.readRows(maxBytes)
		if errors.Is(err, io.EOF) {
			continue
		} else if err != nil || len(rows) == 0 {
			return err
		}
		cursor.first, cursor.remaining = rows.CutFirst()
		m.insertCursor(cursor)
	}
	return nil
}

func (m *rowMerge) insertCursor(cursor *rowCursor) {
	index, _ := slices.BinarySearchFunc(m.sorted, cursor, compareCursors)
	m.sorted = slices.Insert(m.sorted, index, cursor)
}

// appendRun appends the rows of the first cursor that precede those of the others.
func (m *rowMerge) appendRun(rows Batch, maxBytes int) Batch {
	cursor := m.sorted[0]
	m.sorted = slices.Delete(m.sorted, 0, 1)
	for {
		if row := &cursor.first; !bytes.Equal(row.Key, m.lastKey) {
			if m.lastKey = append(m.lastKey[:0], row.Key...); row.Kind != KindDelete {
				rows = rows.Append(*row)
			}
		}
		if len(cursor.remaining) == 0 {
			m.drained = append(m.drained, cursor)
			return rows
		}
		cursor.first, cursor.remaining = cursor.remaining.CutFirst()
		if len(rows) >= maxBytes || len(m.sorted) > 0 && compareCursors(cursor, m.sorted[0]) > 0 {
			m.insertCursor(cursor)
			return rows
		}
	}
}
