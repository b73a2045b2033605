package partition

import "github.com/betterfield/freshpath/internal/protocol/freshness"

// Snapshot is a copy of Rows.
type Snapshot struct {
	// AbsentFrom is an index since which each key without a value or a tombstone has been absent.
	AbsentFrom freshness.CommitIndex
	records    []byte
	template   template
	byteCount  int
}

// CopyFrom reuses the memory of s. It takes one copy of memory, so the caller holds its lock briefly.
func (s *Snapshot) CopyFrom(rows *Rows) {
	s.AbsentFrom, s.records = rows.absentFrom, append(s.records[:0], rows.getRecords()...)
	s.template, s.byteCount = rows.template, len(s.records)+rows.recordCount*rows.template.textBytes
}

// GetBytes is about the size of the rows in a Transfer.
func (s Snapshot) GetBytes() int { return s.byteCount }

// IterateRows yields the values and the tombstones in any order. The Row and its Value are reused.
func (s Snapshot) IterateRows(yield func(*Row) bool) {
	var buffer []byte
	for _, row := range iterateRecords(s.records) {
		if s.template.expandRow(row, &buffer); !yield(row) {
			return
		}
	}
}
