package partition

import "github.com/betterfield/freshpath/internal/protocol/freshness"

// Snapshot is a copy of Rows.
type Snapshot struct {
	// AbsentFrom is an index since which each key without a value or a tombstone has been absent.
	AbsentFrom freshness.CommitIndex
	records    []byte
}

// CopyFrom reuses the memory of s. It takes one copy of memory, so the caller holds its lock briefly.
func (s *Snapshot) CopyFrom(rows *Rows) {
	s.AbsentFrom, s.records = rows.absentFrom, append(s.records[:0], rows.getRecords()...)
}

// GetBytes is about the size of the rows in a Transfer.
func (s Snapshot) GetBytes() int { return len(s.records) }

// IterateRows yields the values and the tombstones in any order. The Row is reused.
func (s Snapshot) IterateRows(yield func(*Row) bool) {
	for _, row := range iterateRecords(s.records) {
		if !yield(row) {
			return
		}
	}
}
