package catalog

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"
	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// ErrRowTooLarge reports a row whose key or value exceeds its limit.
var ErrRowTooLarge = errors.New("a row is too large")

// Column is a column that a key or a value uses.
type Column struct {
	Name string
	// TypeOID is the declared type. baseOID is that of the value or its elements, without domains.
	TypeOID, baseOID uint32
	isArray          bool
	// label is the quoted name and a colon.
	label []byte
}

// Field is one column of a row, in PostgreSQL's text format.
type Field struct {
	// Text is nil for NULL.
	Text []byte
	// IsUnchanged marks a TOAST value that an update did not send.
	IsUnchanged bool
}

// Table turns the rows of one SQL table into the keys and values of one base table. It is not safe for
// concurrent use.
type Table struct {
	// Name is that of the base table, and From the quoted name of the SQL table.
	Name, From string
	OID        uint32
	// Columns gives the order of the fields of a row.
	Columns []Column

	keyLiterals              []string
	keyIndexes, valueIndexes []int
	isSingleValue            bool
	types                    *pgtype.Map
}

// IsKeyColumn reports whether the key uses Columns[index].
func (t *Table) IsKeyColumn(index int) bool { return slices.Contains(t.keyIndexes, index) }

// AppendKey appends the key of row. In each column but the last, "%" and the separator that follows
// are percent-encoded, so that two rows never share a key.
func (t *Table) AppendKey(buffer []byte, row []Field) ([]byte, error) {
	start := len(buffer)
	buffer = append(buffer, t.keyLiterals[0]...)
	for i, columnIndex := range t.keyIndexes {
		if row[columnIndex].Text == nil {
			return nil, fmt.Errorf("table=%s sent no value for key column=%q", t.From, t.Columns[columnIndex].Name)
		}
		for _, character := range row[columnIndex].Text {
			if i < len(t.keyIndexes)-1 && (character == '%' || character == t.keyLiterals[i+1][0]) {
				buffer = fmt.Appendf(buffer, "%%%02X", character)
			} else {
				buffer = append(buffer, character)
			}
		}
		buffer = append(buffer, t.keyLiterals[i+1]...)
	}
	if key := buffer[start:]; len(key) > keyspace.MaxKeyBytes {
		return nil, fmt.Errorf("%w: table=%s key=%.80q has length=%d, above the limit of %d bytes", ErrRowTooLarge, t.From, key, len(key), keyspace.MaxKeyBytes)
	}
	return buffer, nil
}

// AppendValue appends the value of row, which has key. Unchanged fields are copied from previous, the
// row's value before the update. isPresent is false if the single value column is NULL.
func (t *Table) AppendValue(buffer, key []byte, row []Field, previous []byte) (_ []byte, isPresent bool, err error) {
	start := len(buffer)
	if t.isSingleValue {
		column, field := &t.Columns[t.valueIndexes[0]], row[t.valueIndexes[0]]
		if field.Text == nil && !field.IsUnchanged {
			return buffer, false, nil
		}
		buffer, err = t.appendSingleValue(buffer, column, field, previous)
	} else {
		buffer, err = t.appendObject(buffer, row, previous)
	}
	if length := len(buffer) - start; err == nil && length > keyspace.MaxValueBytes {
		err = fmt.Errorf("%w: its value has length=%d, above the limit of %d bytes", ErrRowTooLarge, length, keyspace.MaxValueBytes)
	}
	if err != nil {
		return nil, false, fmt.Errorf("table=%s key=%.80q: %w", t.From, key, err)
	}
	return buffer, true, nil
}

func (t *Table) appendSingleValue(buffer []byte, column *Column, field Field, previous []byte) ([]byte, error) {
	switch {
	case field.IsUnchanged:
		return append(buffer, previous...), nil
	case column.isArray:
		return t.appendArray(buffer, column.baseOID, field.Text)
	case column.baseOID == pgtype.ByteaOID:
		return hex.AppendDecode(buffer, bytes.TrimPrefix(field.Text, []byte(`\x`)))
	default:
		return append(buffer, field.Text...), nil
	}
}

func (t *Table) appendObject(buffer []byte, row []Field, previous []byte) (_ []byte, err error) {
	buffer = append(buffer, '{')
	for i, columnIndex := range t.valueIndexes {
		if i > 0 {
			buffer = append(buffer, ',')
		}
		column, field := &t.Columns[columnIndex], row[columnIndex]
		buffer = append(buffer, column.label...)
		switch {
		case field.IsUnchanged:
			member := gjson.GetBytes(previous, gjson.Escape(column.Name))
			if !member.Exists() {
				return nil, fmt.Errorf("the previous value lacks the unchanged column=%q", column.Name)
			}
			buffer = append(buffer, member.Raw...)
		case column.isArray && field.Text != nil:
			if buffer, err = t.appendArray(buffer, column.baseOID, field.Text); err != nil {
				return nil, fmt.Errorf("column=%q: %w", column.Name, err)
			}
		default:
			buffer = appendScalar(buffer, column.baseOID, field.Text)
		}
	}
	return append(buffer, '}'), nil
}

func (t *Table) appendArray(buffer []byte, elementOID uint32, text []byte) ([]byte, error) {
	var array pgtype.Array[pgtype.Text]
	if err := t.types.Scan(pgtype.TextArrayOID, pgtype.TextFormatCode, text, &array); err != nil {
		return nil, err
	}
	if len(array.Elements) == 0 {
		return append(buffer, "[]"...), nil
	}
	return appendDimension(buffer, elementOID, array.Elements, array.Dims), nil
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
		if !bytes.ContainsAny(text, "NI") {
			return append(buffer, text...)
		}
	case pgtype.JSONOID, pgtype.JSONBOID:
		return append(buffer, bytes.TrimSpace(text)...)
	case pgtype.TimestampOID, pgtype.TimestamptzOID:
		// The session's time zone is UTC.
		text = []byte(strings.Replace(strings.Replace(string(text), " ", "T", 1), "+00", "+00:00", 1))
	}
	return appendString(buffer, text)
}

// appendString escapes only what JSON requires. The server has verified that text is UTF-8.
func appendString(buffer, text []byte) []byte {
	buffer = append(buffer, '"')
	for _, character := range text {
		switch {
		case character == '"' || character == '\\':
			buffer = append(buffer, '\\', character)
		case character == '\n':
			buffer = append(buffer, `\n`...)
		case character < ' ':
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		default:
			buffer = append(buffer, character)
		}
	}
	return append(buffer, '"')
}
