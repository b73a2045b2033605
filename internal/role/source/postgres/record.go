package postgres

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
)

const (
	// recordPrefix and the name of a base table name the system row of its record.
	recordPrefix = "table:"
	// A record has the earliest version with its fields. extendedRecordFormatVersion adds recordExtension,
	// leafLoadRecordFormatVersion its LeafLoadCount, and recordFormatVersion the later ones.
	recordFormatVersion         = 6
	leafLoadRecordFormatVersion = 5
	extendedRecordFormatVersion = 4
	initialRecordFormatVersion  = 3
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
	recordExtension

	encoded []byte
}

// recordExtension holds the fields that a connector of version.Initial cannot follow.
type recordExtension struct {
	// HasLeafIndex says that each row has a key from appendLeafKey, and TakesNewColumns that a row has each column
	// which the stream sends. Both change only with Token.
	HasLeafIndex    bool `json:",omitempty"`
	TakesNewColumns bool `json:",omitempty"`
	// Mapping identifies the table's entry in the configuration. It and the later fields need version.Partitions.
	Mapping string `json:",omitempty"`
	// IsStaged says that the rows from before this load or problem stay readable until a load has replaced them all.
	IsStaged bool `json:",omitempty"`
	// Earlier is the record of the mapping that is served until this load ends. EarlierToken keeps its token afterwards.
	Earlier      *record `json:",omitempty"`
	EarlierToken string  `json:",omitempty"`
	// Revision grows with each record of one Token that follows a time in which the rows were not the source's state.
	Revision uint64 `json:",omitempty"`
	// These are from catalog.TableDetails.
	AttributeCount int      `json:",omitempty"`
	DefaultLeaves  []uint32 `json:",omitempty"`
	Suspension     string   `json:",omitempty"`
	// AddedMembers holds the tablestatus.AddedField.Member of each column that was last added without a load.
	AddedMembers []string `json:",omitempty"`
	// LeafLoadCount grows with each record of one Token that begins a backlog for the rows of the UnconfirmedLeaves of
	// the record before it. It needs version.LeafLoads.
	LeafLoadCount uint64 `json:",omitempty"`
	// UsesBindingsRules selects the decoding of version.Bindings, in decoder.applyLog and tableState.needsLeafEntries.
	UsesBindingsRules bool `json:",omitempty"`
	// KeepsUndefinedBytes is that of the table's textEncoding. It changes only with Token, since keys depend on it.
	KeepsUndefinedBytes bool `json:",omitempty"`
	// NameVersions is from catalog.TableDetails. It needs UsesBindingsRules.
	NameVersions catalog.NameVersions `json:",omitzero"`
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
	switch {
	case r.UsesBindingsRules || r.KeepsUndefinedBytes:
		r.FormatVersion = recordFormatVersion
	case r.LeafLoadCount != 0:
		r.FormatVersion = leafLoadRecordFormatVersion
	case !reflect.ValueOf(r.recordExtension).IsZero():
		r.FormatVersion = extendedRecordFormatVersion
	default:
		r.FormatVersion = initialRecordFormatVersion
	}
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

// describeRefusal returns the cause in the table's status row.
func (r *record) describeRefusal() string {
	switch {
	case r.Shape == nil:
		return r.Cause
	case !r.IsLoaded:
		return "it is being loaded, because " + r.Cause
	}
	return r.Suspension
}

// keepsRows reports whether the table's rows are of mapping, and were complete at some index. It accepts a nil r.
func (r *record) keepsRows(mapping string) bool {
	return r != nil && mapping != "" && r.Mapping == mapping && (r.IsStaged || r.IsLoaded && r.Shape != nil)
}

// keepsNames is false if the mapping may have named another table or column at some time between r and next. To
// lend its name to another column, a column and that other one must both be altered.
func (r *record) keepsNames(next *record) bool {
	if r.Shape == nil || next.Shape == nil {
		return true
	}
	before, after := cmp.Or(r.NameVersions, next.NameVersions), next.NameVersions
	alteredCount := r.Shape.CountAlteredColumns(next.Shape)
	return before.Table == after.Table && (alteredCount == 0 || alteredCount == 1 && before == after)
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
