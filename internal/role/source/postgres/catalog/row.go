package catalog

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// hstoreOID stands for the type of the hstore extension, whose own OID differs between databases.
const hstoreOID = 1

// IncompleteValue is the value of a row whose update omitted a TOAST value that the previous value lacks too.
var IncompleteValue = lookup.EncodeRowFailure("an update omitted an unchanged TOAST value, so the row is being read again")

var errUnknownField = errors.New("the previous value lacks an unchanged field")

var typeMaps = sync.Pool{New: func() any { return pgtype.NewMap() }}

// Column is a column that a key or a value uses.
type Column struct {
	Name string
	// TypeOID is the NormalizeType of the declared type. BaseOID is that of the value or its elements, without domains.
	TypeOID, BaseOID uint32
	IsArray, IsEnum  bool
}

// HasResultType takes the type of c in the result of a query, which names no domain. BaseOID is not that of an array or of
// hstore, whose text changes only with a rewrite.
func (c *Column) HasResultType(typeOID uint32) bool {
	return c.IsArray || c.BaseOID == hstoreOID || c.BaseOID == NormalizeType(typeOID)
}

// NormalizeType returns one OID for the types between which a column changes without a rewrite or another text.
func NormalizeType(typeOID uint32) uint32 {
	if typeOID == pgtype.VarcharOID {
		return pgtype.TextOID
	}
	return typeOID
}

// Field is one column of a row, in PostgreSQL's text format.
type Field struct {
	// Text is nil for NULL.
	Text []byte
	// IsUnchanged marks a TOAST value that an update did not send.
	IsUnchanged bool
	// IsInvalid says that Text stands for bytes that have no character in the database's encoding.
	IsInvalid bool
}

// RowFormat turns the rows of one SQL table into the keys and values of one base table.
type RowFormat struct {
	// From is the quoted name of the SQL table.
	From string
	// Columns gives the order of the fields of a row.
	Columns                  []Column
	KeyLiterals              []string
	KeyIndexes, ValueIndexes []int
	IsSingleValue            bool
}

// AppendKey appends the key of row. In each column but the last, "%" and the separator that follows
// are percent-encoded, so that two rows never share a key. A key above keyspace.MaxKeyBytes is replaced
// by a shorter one, whose value is a row failure, so that a view cannot omit the row silently.
func (f *RowFormat) AppendKey(buffer []byte, row []Field) ([]byte, error) {
	start := len(buffer)
	buffer = append(buffer, f.KeyLiterals[0]...)
	for i, columnIndex := range f.KeyIndexes {
		if row[columnIndex].Text == nil {
			return nil, fmt.Errorf("a row of table %s had no value for key column %q", f.From, f.Columns[columnIndex].Name)
		}
		buffer = keyformat.FindMappingFormat(f.KeyLiterals, i).EncodeSuffix(append(buffer, row[columnIndex].Text...), len(buffer))
		buffer = append(buffer, f.KeyLiterals[i+1]...)
	}
	if key := buffer[start:]; len(key) > keyspace.MaxKeyBytes {
		return f.shortenKey(buffer[:start], row, sha256.Sum256(key))
	}
	return buffer, nil
}

// shortenKey cuts each long column, so that the key still matches the patterns of views.
func (f *RowFormat) shortenKey(buffer []byte, row []Field, hash [sha256.Size]byte) ([]byte, error) {
	suffix := hex.AppendEncode([]byte{keyformat.StandInSeparator}, hash[:keyformat.StandInHashBytes])
	maxLength, keptLength := keyformat.ComputeStandInLengths(f.KeyLiterals)
	if keptLength < 0 {
		return nil, fmt.Errorf("a key of table %s exceeds the limit of %d bytes", f.From, keyspace.MaxKeyBytes)
	}
	row = slices.Clone(row)
	for _, index := range f.KeyIndexes {
		if text := row[index].Text; len(text) > maxLength {
			row[index].Text = slices.Concat(text[:keptLength], suffix)
		}
	}
	return f.AppendKey(buffer, row)
}

// SplitKey returns the text of each key column in a key from AppendKey.
func (f *RowFormat) SplitKey(key string) (texts []string) {
	last := len(f.KeyIndexes)
	rest := strings.TrimSuffix(strings.TrimPrefix(key, f.KeyLiterals[0]), f.KeyLiterals[last])
	for i, separator := range f.KeyLiterals[1:last] {
		var escaped string
		escaped, rest, _ = strings.Cut(rest, separator)
		texts = append(texts, keyformat.FindMappingFormat(f.KeyLiterals, i).DecodePart(escaped))
	}
	return append(texts, rest)
}

// EncodeValue returns the value of row, which has key, or a row failure. Unchanged fields are copied from previous, the
// row's value before the update, which is nil if it is unknown. The result is nil if the single value column is NULL.
func (f *RowFormat) EncodeValue(key []byte, row []Field, previous []byte) []byte {
	capacity, isStandIn := 2, bytes.IndexByte(key, keyformat.StandInSeparator) >= 0
	for _, index := range f.ValueIndexes {
		capacity += len(f.Columns[index].Name) + len(row[index].Text) + len(`"":":00",`)
		if _, isFailure := lookup.DecodeRowFailure(previous); row[index].IsUnchanged && (previous == nil || isFailure) && !isStandIn {
			return IncompleteValue
		}
	}
	value, err := make([]byte, 0, capacity), error(nil)
	switch first := f.ValueIndexes[0]; {
	case f.IsSingleValue && row[first].Text == nil && !row[first].IsUnchanged:
		return nil
	case isStandIn:
		err = fmt.Errorf("its key exceeds the limit of %d bytes", keyspace.MaxKeyBytes)
	case f.IsSingleValue:
		value, err = appendSingleValue(value, &f.Columns[first], row[first], previous)
	default:
		value, err = f.appendObject(value, row, previous)
	}
	if errors.Is(err, errUnknownField) {
		return IncompleteValue
	} else if len(value) > keyspace.MaxValueBytes {
		err = fmt.Errorf("its value has length=%d, above the limit of %d bytes", len(value), keyspace.MaxValueBytes)
	} else if _, isFailure := lookup.DecodeRowFailure(value); isFailure {
		err = errors.New("its value starts with the bytes that mark a failed row")
	}
	if err != nil {
		return lookup.EncodeRowFailure(fmt.Sprintf("a row of table %s cannot be converted: %v", f.From, err))
	}
	return value
}

func appendSingleValue(buffer []byte, column *Column, field Field, previous []byte) ([]byte, error) {
	switch {
	case field.IsUnchanged:
		return append(buffer, previous...), nil
	case column.IsArray || field.IsInvalid:
		return appendField(buffer, column, field.Text)
	case column.BaseOID == pgtype.ByteaOID:
		return hex.AppendDecode(buffer, bytes.TrimPrefix(field.Text, []byte(`\x`)))
	default:
		return append(buffer, field.Text...), nil
	}
}

func (f *RowFormat) appendObject(buffer []byte, row []Field, previous []byte) (_ []byte, err error) {
	buffer = append(buffer, '{')
	for i, columnIndex := range f.ValueIndexes {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		column, field := &f.Columns[columnIndex], row[columnIndex]
		buffer = append(appendString(buffer, []byte(column.Name)), ':')
		if field.IsUnchanged {
			member := gjson.GetBytes(previous, gjson.Escape(column.Name))
			if !member.Exists() {
				return nil, errUnknownField
			}
			buffer = append(buffer, member.Raw...)
		} else if buffer, err = appendField(buffer, column, field.Text); err != nil {
			return nil, err
		}
	}
	return append(buffer, '}'), nil
}

func appendField(buffer []byte, column *Column, text []byte) ([]byte, error) {
	if !utf8.Valid(text) {
		return nil, fmt.Errorf("column %q is not valid UTF-8", column.Name)
	}
	if !column.IsArray || text == nil {
		return appendScalar(buffer, column.BaseOID, text), nil
	}
	array, err := parseArray(text)
	if err != nil {
		return nil, fmt.Errorf("column %q holds a malformed array", column.Name)
	} else if len(array.Elements) == 0 {
		return append(buffer, "[]"...), nil
	}
	return appendDimension(buffer, column.BaseOID, array.Elements, array.Dims), nil
}

func parseArray(text []byte) (array pgtype.Array[pgtype.Text], err error) {
	types := typeMaps.Get().(*pgtype.Map)
	defer typeMaps.Put(types)
	err = types.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, text, &array)
	return array, err
}

// VisitLabels passes each enum label in row to visit.
func (f *RowFormat) VisitLabels(row []Field, visit func(Fact)) {
	for i := range f.Columns {
		switch column := &f.Columns[i]; {
		case !column.IsEnum || row[i].Text == nil:
		case column.IsArray:
			array, _ := parseArray(row[i].Text) // EncodeValue reports the error.
			for _, element := range array.Elements {
				if element.Valid {
					visit(newLabelFact(column.BaseOID, element.String))
				}
			}
		default:
			visit(newLabelFact(column.BaseOID, string(row[i].Text)))
		}
	}
}

func appendDimension(buffer []byte, elementOID uint32, elements []pgtype.Text, dimensions []pgtype.ArrayDimension) []byte {
	if len(dimensions) == 0 {
		if !elements[0].Valid {
			return append(buffer, "null"...)
		}
		return appendScalar(buffer, elementOID, append([]byte{}, elements[0].String...))
	}
	buffer = append(buffer, '[')
	stride := len(elements) / int(dimensions[0].Length)
	for start := 0; start < len(elements); start += stride {
		if start > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendDimension(buffer, elementOID, elements[start:start+stride], dimensions[1:])
	}
	return append(buffer, ']')
}

// appendScalar follows PostgreSQL's to_json. A number keeps its digits, since it is never parsed.
func appendScalar(buffer []byte, typeOID uint32, text []byte) []byte {
	if text == nil {
		return append(buffer, "null"...)
	}
	switch typeOID {
	case pgtype.BoolOID:
		if string(text) == "t" {
			return append(buffer, "true"...)
		}
		return append(buffer, "false"...)
	case pgtype.Int2OID, pgtype.Int4OID, pgtype.Int8OID, pgtype.Float4OID, pgtype.Float8OID, pgtype.NumericOID:
		// NaN and the infinities are strings.
		if last := text[max(0, len(text)-1):]; string(last) != "N" && string(last) != "y" {
			return append(buffer, text...)
		}
	case hstoreOID:
		return appendHstore(buffer, text)
	case pgtype.JSONOID, pgtype.JSONBOID:
		return append(buffer, bytes.TrimSpace(text)...)
	case pgtype.TimestampOID, pgtype.TimestamptzOID:
		// The session's time zone is UTC.
		if date, rest, isFinite := bytes.Cut(text, []byte(" ")); isFinite {
			clock, era, hasZone := bytes.Cut(rest, []byte("+00"))
			if buffer = append(append(append(append(buffer, '"'), date...), 'T'), clock...); hasZone {
				buffer = append(buffer, "+00:00"...)
			}
			return append(append(buffer, era...), '"')
		}
	}
	return appendString(buffer, text)
}

func appendHstore(buffer, text []byte) []byte {
	var pairs pgtype.Hstore
	_ = pairs.Scan(string(text)) // The server has formatted text.
	buffer = append(buffer, '{')
	for i, name := range slices.Sorted(maps.Keys(pairs)) {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		buffer = append(appendString(buffer, []byte(name)), ':')
		if pairs[name] == nil {
			buffer = append(buffer, "null"...)
		} else {
			buffer = appendString(buffer, []byte(*pairs[name]))
		}
	}
	return append(buffer, '}')
}

// appendString escapes only what JSON requires.
func appendString(buffer, text []byte) []byte {
	buffer = append(buffer, '"')
	copiedLength := 0
	for i, character := range text {
		if character >= ' ' && character != '"' && character != '\\' {
			continue
		}
		buffer, copiedLength = append(buffer, text[copiedLength:i]...), i+1
		switch {
		case character == '\n':
			buffer = append(buffer, `\n`...)
		case character < ' ':
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		default:
			buffer = append(buffer, '\\', character)
		}
	}
	return append(append(buffer, text[copiedLength:]...), '"')
}
