package postgres

import (
	"bytes"
	"encoding/json"
	"fmt"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	// recordPrefix and the name of a base table name the system row of its record.
	recordPrefix        = "table:"
	recordFormatVersion = 3
	// minRecordFormatVersion is the earliest whose shape is usable. It only lacks later fields.
	minRecordFormatVersion = 2
)

// record is what all connectors agree on about one base table. It is a system row, so each of them applies a
// new one at the same commit of its stream. It is immutable.
type record struct {
	FormatVersion int
	// Sequence grows by one with each record of the table, which reveals one that a restore has put back.
	Sequence uint64
	// Token identifies one load of the table.
	Token string
	// Shape is nil while the table cannot be followed, or has no mapping.
	Shape *catalog.Shape
	// Cause says why Shape is nil, or why the load began.
	Cause                string
	IsUnmapped, IsLoaded bool
	// UnconfirmedLeaves are new partitions. They need no load if they are still empty once this record is committed.
	UnconfirmedLeaves  []uint32
	MaxTransactionSize int64
	// BlockedViews holds the fingerprints of the views that must not be served, in ascending order. All records of one commit have the same.
	BlockedViews []string `json:",omitempty"`

	encoded []byte
}

// decodeRecord returns a record without a shape for format version 1, and for a damaged one. That of an earlier release
// is a row failure in the Store if it was too large. The next record of the table starts a load.
func decodeRecord(encoded []byte) (*record, error) {
	r := &record{encoded: encoded}
	switch err := json.Unmarshal(encoded, r); {
	case r.FormatVersion > recordFormatVersion:
		return nil, fmt.Errorf("the record of a table in system_rows has format version=%d, expected at most %d", r.FormatVersion, recordFormatVersion)
	case err != nil || r.FormatVersion < minRecordFormatVersion:
		return &record{Token: r.Token, Cause: "its record is damaged, or from an earlier release", IsUnmapped: r.IsUnmapped, IsLoaded: r.IsLoaded, encoded: encoded}, nil
	}
	return r, nil
}

// finishRecord sets the fields of r that derive from the others.
func finishRecord(r record) *record {
	r.FormatVersion = recordFormatVersion
	// Strings and numbers always encode.
	r.encoded, _ = json.Marshal(r)
	return &r
}

// newSuccessor returns the record that follows r, which may be nil. That is r itself if next has the same content.
func (r *record) newSuccessor(next record) *record {
	if next.Sequence = r.getSequence(); r != nil && bytes.Equal(r.encoded, finishRecord(next).encoded) {
		return r
	}
	next.Sequence++
	return finishRecord(next)
}

// getSequence accepts a nil r.
func (r *record) getSequence() uint64 {
	if r == nil {
		return 0
	}
	return r.Sequence
}

// getToken accepts a nil r.
func (r *record) getToken() string {
	if r == nil {
		return ""
	}
	return r.Token
}

// isLoading is true for an unmapped table until its rows are deleted.
func (r *record) isLoading() bool { return !r.IsLoaded && (r.Shape != nil || r.IsUnmapped) }

// getBlockedViews accepts a nil r.
func (r *record) getBlockedViews() []string {
	if r == nil {
		return nil
	}
	return r.BlockedViews
}

// describeRefusal returns the cause in the table's status row. It accepts a nil r.
func (r *record) describeRefusal() string {
	switch {
	case r == nil:
		return "it is not loaded"
	case r.Shape == nil:
		return r.Cause
	case !r.IsLoaded:
		return "it is being loaded, because " + r.Cause
	}
	return ""
}

// queueRecordSwap makes batch replace the record previous, which may be nil, or fail with errRecordConflict.
func (s *session) queueRecordSwap(batch *pgx.Batch, table string, previous, next *record) {
	var expected []byte
	if previous != nil {
		expected = previous.encoded
	}
	batch.Queue(s.formatSwapSQL(), recordPrefix+table, next.encoded, expected).Exec(func(tag pgconn.CommandTag) error {
		if tag.RowsAffected() == 0 {
			return errRecordConflict
		}
		return nil
	})
}
