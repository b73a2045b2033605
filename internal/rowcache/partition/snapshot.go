package partition

import (
	"bytes"
	"iter"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
)

// Snapshot is an immutable copy of Rows.
type Snapshot struct {
	records    []byte
	absentFrom freshness.CommitIndex
}

// CopySnapshot takes one copy of memory, so the caller holds its lock briefly.
func (r *Rows) CopySnapshot() Snapshot {
	return Snapshot{records: slices.Clone(r.getRecords()), absentFrom: r.absentFrom}
}

// SortRows returns the rows in ascending key order, and an index since which every other key has been absent. The Row
// is reused.
func (s Snapshot) SortRows() (_ iter.Seq[*Row], absentFrom freshness.CommitIndex) {
	type recordKey struct{ offset, suffixEnd uint32 }
	var keys []recordKey
	absentFrom = s.absentFrom
	for offset, row := range iterateRecords(s.records) {
		if row.IsDeleted {
			absentFrom = max(absentFrom, row.Version)
		} else {
			keys = append(keys, recordKey{uint32(offset), uint32(offset + headerBytes + len(row.Suffix))})
		}
	}
	slices.SortFunc(keys, func(a, b recordKey) int {
		return bytes.Compare(s.records[a.offset+headerBytes:a.suffixEnd], s.records[b.offset+headerBytes:b.suffixEnd])
	})
	return func(yield func(*Row) bool) {
		var row Row
		for _, key := range keys {
			if row.decodeRecord(s.records, int(key.offset)); !yield(&row) {
				return
			}
		}
	}, absentFrom
}
