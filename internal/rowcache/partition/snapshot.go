package partition

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Snapshot is an immutable copy of Rows.
type Snapshot struct {
	// AbsentFrom is an index since which each key without a value or a tombstone has been absent.
	AbsentFrom freshness.CommitIndex
	records    []byte
}

// CopySnapshot takes one copy of memory, so the caller holds its lock briefly.
func (r *Rows) CopySnapshot() Snapshot {
	return Snapshot{AbsentFrom: r.absentFrom, records: slices.Clone(r.getRecords())}
}

// IterateRows yields the values and the tombstones in any order. The Row is reused.
func (s Snapshot) IterateRows(yield func(*Row) bool) {
	for _, row := range iterateRecords(s.records) {
		if !yield(row) {
			return
		}
	}
}
