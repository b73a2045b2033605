// Package scalar parses, orders and formats the SQL types whose values have a fixed size and several spellings.
//
// Invariant: Parse accepts both spellings of AppendText, and sort keys compare as PostgreSQL compares their values
// (TestSpellingsParseToOneValue, TestSortKeysHaveOrderOfValues).
package scalar

import (
	"encoding/binary"
	"encoding/hex"
	"math"
	"strconv"
	"strings"
)

// Type is the type of a Value. Its zero value is no type.
type Type uint8

// The types.
const (
	Boolean Type = iota + 1
	UUID
	Time
	TimeTZ
	Date
	Timestamp
	TimestampTZ
)

var descriptions = [...]struct{ name, example string }{
	Boolean:     {"boolean", "true"},
	UUID:        {"uuid", "123e4567-e89b-12d3-a456-426614174000"},
	Time:        {"time", "18:00:00"},
	TimeTZ:      {"timetz", "18:00:00+01"},
	Date:        {"date", "2027-01-09"},
	Timestamp:   {"timestamp", "2027-01-09T18:00:00"},
	TimestampTZ: {"timestamptz", "2027-01-09T18:00:00Z"},
}

// String implements fmt.Stringer.
func (t Type) String() string { return descriptions[t].name }

// GetExample returns the text of one value.
func (t Type) GetExample() string { return descriptions[t].example }

// IsComparableWith reports whether sort keys of the two types can be compared. A date is its midnight, in UTC.
func (t Type) IsComparableWith(other Type) bool { return t == other || t >= Date && other >= Date }

// Value is a parsed value. Values are ordered by high, and then by low.
type Value struct {
	dataType Type
	// These are days since 1970 and microseconds of the day for a date or a timestamp. For a time they are
	// microseconds in UTC and seconds west of it.
	high, low int64
}

// Parse accepts PostgreSQL's text of a value, its JSON text, and ISO 8601 with or without seconds.
func (t Type) Parse(text string) (value Value, isValid bool) {
	switch t {
	case Boolean:
		return parseBoolean(text)
	case UUID:
		return parseUUID(text)
	case Time, TimeTZ:
		return parseTime(t, text)
	default:
		return parseTimestamp(t, text)
	}
}

// IsTrue requires a Boolean.
func (v Value) IsTrue() bool { return v.low != 0 }

// AppendText appends PostgreSQL's text of v in the time zone UTC if isColumnText, and otherwise that of to_json.
func (v Value) AppendText(buffer []byte, isColumnText bool) []byte {
	switch v.dataType {
	case Boolean:
		if isColumnText {
			return append(buffer, "ft"[v.low])
		}
		return strconv.AppendBool(buffer, v.IsTrue())
	case UUID:
		return v.appendUUID(buffer)
	case Time, TimeTZ:
		return v.appendTime(buffer)
	default:
		return v.appendTimestamp(buffer, isColumnText)
	}
}

// AppendSortKey appends 16 bytes whose order is that of the values.
func (v Value) AppendSortKey(buffer []byte) []byte {
	buffer = binary.BigEndian.AppendUint64(buffer, uint64(v.high^math.MinInt64))
	return binary.BigEndian.AppendUint64(buffer, uint64(v.low^math.MinInt64))
}

func parseBoolean(text string) (Value, bool) {
	switch strings.ToLower(text) {
	case "t", "true":
		return Value{dataType: Boolean, low: 1}, true
	case "f", "false":
		return Value{dataType: Boolean}, true
	default:
		return Value{}, false
	}
}

func parseUUID(text string) (Value, bool) {
	digits := make([]byte, 0, 32)
	for i := range len(text) {
		if text[i] != '-' {
			digits = append(digits, text[i])
		}
	}
	decoded, err := hex.AppendDecode(make([]byte, 0, 16), digits)
	if err != nil || len(decoded) != 16 {
		return Value{}, false
	}
	high, low := int64(binary.BigEndian.Uint64(decoded)), int64(binary.BigEndian.Uint64(decoded[8:]))
	return Value{dataType: UUID, high: high ^ math.MinInt64, low: low ^ math.MinInt64}, true
}

func (v Value) appendUUID(buffer []byte) []byte {
	remaining := v.AppendSortKey(make([]byte, 0, 16))
	for _, length := range [...]int{4, 2, 2, 2} {
		buffer, remaining = append(hex.AppendEncode(buffer, remaining[:length]), '-'), remaining[length:]
	}
	return hex.AppendEncode(buffer, remaining)
}
