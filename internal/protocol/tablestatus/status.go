// Package tablestatus defines the status row of a PostgreSQL table (keyspace.AppendTableStatusKey), which says what the
// stored rows of that table mean at the same index. With it, one small change alters any number of rows atomically.
//
// A reader that ignores this package refuses, and gives no wrong answer: a staged row is a row failure, and a status
// that needs Status.ResolveRow has a cause for keyspace.ParseTableStatus.
package tablestatus

import (
	"bytes"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// extendedPrefix starts a status in the format of version.Partitions. No cause starts with it.
const extendedPrefix = "\x01"

// Status is the value of a status row.
type Status struct {
	// Cause is empty if the rows are the source's state.
	Cause string
	// BlockedViews must not be served. They are the same for all tables.
	BlockedViews *keyspace.ViewSet
	// LastValid is zero unless the table is outdated: it has a Cause, and may still be read at earlier indexes.
	LastValid Interval
	// The rows that were staged before SwitchIndex have their next value from there on. It is zero if none remains.
	SwitchIndex freshness.CommitIndex
	// IsStaging says that rows wait for a switch although the table may have no Cause.
	IsStaging bool
	// AddedFields are in the order of their columns.
	AddedFields []AddedField
}

// Interval holds the indexes at which an outdated table was last the source's state. A row that has not changed after
// Through is valid within it.
type Interval struct {
	From, Through freshness.CommitIndex
	// IsIntact says that no row has changed after Through, whatever its version.
	IsIntact bool
}

// AddedField is a column that each row has from Index on. A row with an earlier version may lack it.
type AddedField struct {
	Index freshness.CommitIndex
	Name  string
	// Member is the JSON of its name, a colon, and the JSON of its value in such a row.
	Member string
}

// IsSet is false for the zero value.
func (v Interval) IsSet() bool { return v.Through != 0 }

// Intersect returns the interval of a row that depends on two tables. Either may be zero.
func (v Interval) Intersect(other Interval) Interval {
	if !v.IsSet() || other.IsSet() && other.Through < v.Through {
		v.Through = other.Through
	}
	return Interval{From: max(v.From, other.From), Through: v.Through}
}

// IsRefused reports whether no row of the table may be read.
func (s *Status) IsRefused() bool { return s.Cause != "" && !s.LastValid.IsSet() }

// Encode uses the format of version.Initial unless s needs the later one.
func (s *Status) Encode() []byte {
	initial := keyspace.FormatTableStatus(s.Cause, s.BlockedViews.ListFingerprints())
	if !s.LastValid.IsSet() && !s.AltersRows() {
		return []byte(initial)
	}
	encoded := codec.AppendUint(codec.AppendUint([]byte(extendedPrefix), s.LastValid.From), s.LastValid.Through)
	encoded = codec.AppendUint(codec.AppendBool(encoded, s.LastValid.IsIntact), s.SwitchIndex)
	encoded = codec.AppendUint(codec.AppendBool(encoded, s.IsStaging), len(s.AddedFields))
	for _, field := range s.AddedFields {
		encoded = codec.AppendBytes(codec.AppendBytes(codec.AppendUint(encoded, field.Index), field.Name), field.Member)
	}
	return append(encoded, initial...)
}

// Decode returns a Status that refuses the table if encoded is malformed.
func Decode(encoded []byte) (s Status) {
	if extension, isExtended := bytes.CutPrefix(encoded, []byte(extendedPrefix)); isExtended {
		decoder := codec.NewDecoder(extension)
		s.LastValid.From, s.LastValid.Through = freshness.ReadIndex(&decoder), freshness.ReadIndex(&decoder)
		s.LastValid.IsIntact, s.SwitchIndex = decoder.ReadBool(), freshness.ReadIndex(&decoder)
		s.IsStaging = decoder.ReadBool()
		for range decoder.ReadCount() {
			field := AddedField{Index: freshness.ReadIndex(&decoder), Name: decoder.ReadString(),
				Member: decoder.ReadString()}
			s.AddedFields = append(s.AddedFields, field)
		}
		if encoded = decoder.ReadRemaining(); decoder.Finish() != nil {
			return Status{Cause: "its status row is malformed"}
		}
	}
	s.Cause, s.BlockedViews = keyspace.ParseTableStatus(string(encoded))
	return s
}
