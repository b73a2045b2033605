package tablestatus

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

var (
	// stagedPrefix starts the stored value of a StagedRow. No other cause starts with a zero byte.
	stagedPrefix = string(lookup.EncodeRowFailure("\x00"))
	// unknownPrevious replaces a previous value that does not fit beside the next one.
	unknownPrevious = lookup.EncodeRowFailure("its large value is being replaced")
)

// maxStagedOverheadBytes bounds what a StagedRow adds to its two values.
const maxStagedOverheadBytes = 64

// Row is a value, or an absence, that a key has had since Version.
type Row struct {
	Value   []byte
	IsFound bool
	Version freshness.CommitIndex
}

// StagedRow is stored in place of a row whose next value must not be seen before Status.SwitchIndex.
type StagedRow struct {
	Previous Row
	// Next is nil for an absence.
	Next []byte
	// ReplacesPrevious says that this change has also set Previous.
	ReplacesPrevious bool
	// IsCurrent is set only in an answer. It says that Previous is the resolved row at the answer's as-of, and stays so
	// until the key or the status changes.
	IsCurrent bool
}

// AppendTo appends the stored value of r.
func (r *StagedRow) AppendTo(buffer []byte) []byte {
	previous := r.Previous
	if len(previous.Value)+len(r.Next)+maxStagedOverheadBytes > keyspace.MaxValueBytes {
		previous.Value = unknownPrevious
	}
	buffer = codec.AppendBool(codec.AppendBool(append(buffer, stagedPrefix...), r.ReplacesPrevious), r.IsCurrent)
	buffer = codec.AppendBool(codec.AppendUint(buffer, previous.Version), previous.IsFound)
	if buffer = codec.AppendBytes(buffer, previous.Value); r.Next == nil {
		return buffer
	}
	return AppendDelta(buffer, previous.Value, r.Next)
}

// IsStaged reports whether value is from StagedRow.AppendTo.
func IsStaged(value []byte) bool {
	return len(value) > len(stagedPrefix) && string(value[:len(stagedPrefix)]) == stagedPrefix
}

// DecodeStagedRow returns a row whose previous value aliases value.
func DecodeStagedRow(value []byte) (row StagedRow, isStaged bool) {
	row, delta, isStaged := decodePrevious(value)
	if len(delta) > 0 {
		row.Next = ApplyDelta(nil, row.Previous.Value, delta)
	}
	return row, isStaged
}

// decodePrevious returns the next value as a delta, which is empty for an absence.
func decodePrevious(value []byte) (row StagedRow, delta []byte, isStaged bool) {
	if !IsStaged(value) {
		return row, nil, false
	}
	decoder := codec.NewDecoder(value[len(stagedPrefix):])
	row.ReplacesPrevious, row.IsCurrent = decoder.ReadBool(), decoder.ReadBool()
	row.Previous.Version, row.Previous.IsFound = freshness.ReadIndex(&decoder), decoder.ReadBool()
	row.Previous.Value = decoder.ReadBytes()
	return row, decoder.ReadRemaining(), !decoder.IsMalformed()
}

// AltersRows reports whether ResolveRow can change a row of a table that has no Cause.
func (s *Status) AltersRows() bool {
	return s.IsStaging || s.SwitchIndex != 0 || len(s.AddedFields) > 0
}

// ResolveForCache is ResolveRow, except for a row that waits for its switch and was staged by the last valid index. No
// change would replace its previous value at the switch, so it stays staged. s is nil for a table without a status
// row, whose values can be any bytes.
func (s *Status) ResolveForCache(stored Row) Row {
	if s == nil {
		return stored
	}
	resolved := s.ResolveRow(stored)
	if !IsStaged(stored.Value) || stored.Version <= s.SwitchIndex ||
		s.Cause != "" && stored.Version > s.LastValid.Through {
		return resolved
	}
	staged, _ := DecodeStagedRow(stored.Value)
	staged.Previous, staged.IsCurrent = resolved, s.Cause == ""
	stored.Value = staged.AppendTo(nil)
	return stored
}

// RowKind says what a result of DecodeRow stands for.
type RowKind uint8

// The kinds.
const (
	// KindData is a value or an absence.
	KindData RowKind = iota
	// KindFailed is a row that cannot be computed or converted. Its Value is the cause.
	KindFailed
	// KindUnresolved is a staged row that only the status of its table can resolve. Its Value is the cause too.
	KindUnresolved
)

var unresolvedCause = []byte("the row waits for the end of a load of its table")

// DecodeRow turns a result of ResolveRow or ResolveForCache into what a reader gets. Only if hasMarkers, as in views and
// on PostgreSQL, can a value be anything but data. The result aliases row.
func DecodeRow(row Row, hasMarkers bool) (Row, RowKind) {
	if !hasMarkers {
		return row, KindData
	}
	if staged, _, isStaged := decodePrevious(row.Value); isStaged && staged.IsCurrent {
		row = staged.Previous
	} else if isStaged {
		row.Value = unresolvedCause
		return row, KindUnresolved
	}
	if cause, isFailure := lookup.DecodeRowFailure(row.Value); isFailure {
		row.Value = []byte(cause)
		return row, KindFailed
	}
	return row, KindData
}

// selectStagedValue is ResolveRow without the added fields.
func (s *Status) selectStagedValue(stored Row) Row {
	switch staged, _, isStaged := decodePrevious(stored.Value); {
	case !isStaged:
		return stored
	case stored.Version <= s.SwitchIndex:
		staged, _ = DecodeStagedRow(stored.Value)
		return Row{Value: staged.Next, IsFound: staged.Next != nil, Version: s.SwitchIndex}
	default:
		return staged.Previous
	}
}

// ResolveRow returns the row for which a stored row of the table stands. It does not change its own result.
func (s *Status) ResolveRow(stored Row) Row {
	row := s.selectStagedValue(stored)
	// A staged row that no cleanup has reached has the version of the last switch, which need not be its own.
	writtenAt := min(row.Version, stored.Version)
	for i := range s.AddedFields {
		field := &s.AddedFields[i]
		// A row failure is no object.
		if writtenAt >= field.Index || !bytes.HasPrefix(row.Value, []byte("{")) {
			continue
		}
		if !field.isPresentIn(row.Value) {
			row.Value = slices.Concat(row.Value[:len(row.Value)-1], []byte(","), []byte(field.Member), []byte("}"))
		}
		if len(row.Value) > keyspace.MaxValueBytes {
			row.Value = lookup.EncodeRowFailure(fmt.Sprintf("with column %q its value exceeds the limit of %d bytes",
				field.Name, keyspace.MaxValueBytes))
		}
		row.Version = max(row.Version, field.Index)
	}
	return row
}

// isPresentIn is true for a row that was written between the DDL and Index.
func (f *AddedField) isPresentIn(object []byte) bool {
	namePrefix := f.Member[:strings.Index(f.Member, `":`)+1]
	return bytes.Contains(object, []byte(namePrefix)) && gjson.GetBytes(object, gjson.Escape(f.Name)).Exists()
}
