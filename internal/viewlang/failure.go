package viewlang

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// Reason classifies a RowError. It is a metric label, and unlike the cause it holds no user data.
type Reason string

// The reasons.
const (
	// ReasonExpression: an expression failed or has the wrong type.
	ReasonExpression Reason = "expression"
	// ReasonKey: an output key or a joined key cannot be formed.
	ReasonKey Reason = "key"
	// ReasonRowSize: the output exceeds MaxRowBytes.
	ReasonRowSize Reason = "row_size"
	// ReasonInput: an input row has failed, or lacks a column.
	ReasonInput Reason = "input"
	// ReasonDuplicateKey: two rows project different values to one output key, or different groups have one key.
	ReasonDuplicateKey Reason = "duplicate_key"
)

// RowError says why an input row gives no value.
type RowError struct {
	Reason Reason
	Cause  error
}

// ErrRowSize is the cause of ReasonRowSize.
var ErrRowSize = fmt.Errorf("the output row exceeds the limit of %d bytes", MaxRowBytes)

// newRowError returns nil for a nil cause. reason applies unless the cause has one of its own.
func newRowError(reason Reason, cause error) *RowError {
	if cause == nil {
		return nil
	}
	if _, isInput := errors.AsType[*failedRow](cause); isInput {
		reason = ReasonInput
	} else if errors.Is(cause, ErrRowSize) {
		reason = ReasonRowSize
	}
	return &RowError{Reason: reason, Cause: cause}
}

// EncodeFailure returns the value of a row that fails because of the row at key. It can quote the view's
// inputs, which every reader of the view may read, so it must not reach a status document.
func (d *Definition) EncodeFailure(key []byte, cause error) []byte {
	if input, isInput := errors.AsType[*failedRow](cause); isInput {
		return lookup.EncodeRowFailure(input.cause)
	}
	return lookup.EncodeRowFailure(strings.Map(func(character rune) rune {
		if unicode.IsControl(character) {
			return ' '
		}
		return character
	}, fmt.Sprintf("view=%s cannot evaluate key=%.200q: %v", d.Name, key, cause)))
}

var failureMarker = lookup.EncodeRowFailure("")

// IsFailure reports whether value, of a table whose values are JSON, is from lookup.EncodeRowFailure.
func IsFailure(value []byte) bool {
	return len(value) > 0 && value[0] == failureMarker[0] && bytes.HasPrefix(value, failureMarker)
}

// On its way to another view, a failed projection continues with knownFieldsSeparator, a byte of the flags below,
// and the JSON of the fields that could be computed. They tell which row above must fail too.
const (
	knownFieldsSeparator = "\x00"

	// flagComplete: no field is omitted. An omitted one can have any value.
	flagComplete = 1 << 0
	// flagPresent: the row is known to pass every filter.
	flagPresent = 1 << 1
)

// StripKnownFields returns failure with only its cause.
func StripKnownFields(failure []byte) []byte {
	cause, _, _ := bytes.Cut(failure[len(failureMarker):], []byte(knownFieldsSeparator))
	return failure[:len(failureMarker)+len(cause)]
}

// failedRow is an input that has failed, and the error of reading it.
type failedRow struct {
	cause, knownFields string
	flags              byte
}

func (r *failedRow) Error() string { return r.cause }

func decodeFailedRow(failure []byte) *failedRow {
	text, _ := lookup.DecodeRowFailure(failure)
	cause, suffix, _ := strings.Cut(text, knownFieldsSeparator)
	if suffix == "" {
		return &failedRow{cause: cause}
	}
	return &failedRow{cause: cause, flags: suffix[0], knownFields: suffix[1:]}
}

func (r *failedRow) resolveReference(target *reference) (jsonValue, error) {
	if r.flags&flagComplete != 0 || target.field != "" && hasField(r.knownFields, target.field) {
		return extractField(r.knownFields, target.path...)
	}
	return jsonValue{}, r
}

// mayBeAbsent reports whether row is a failure that can stand for an absent row.
func mayBeAbsent(row []byte) bool {
	return IsFailure(row) && decodeFailedRow(row).flags&flagPresent == 0
}

// checkColumn fails if row is of one of the ColumnTables, and lacks the field of target.
func (d *Definition) checkColumn(target *reference, row []byte) error {
	table := d.getTable(target.index)
	if !slices.Contains(d.ColumnTables, table) || hasField(aliasString(row), target.field) {
		return nil
	}
	return &failedRow{cause: d.DescribeMissingColumn(target.field, table)}
}

// DescribeMissingColumn returns the cause of a failure to read field from table.
func (d *Definition) DescribeMissingColumn(field, table string) string {
	return fmt.Sprintf("view %s reads the field %q, which is no mapped column of table %s", d.Name, field, table)
}

func hasField(document, field string) bool {
	value, _ := extractField(document, field) // Only a field of a string can fail.
	return value.text != ""
}

// appendKnownFields completes the failure of a projection. isSelected says that its filter was true.
func (e *Evaluator) appendKnownFields(failure []byte, isSelected bool) []byte {
	flags, fields := byte(flagComplete), [][]byte(nil)
	if isSelected && !mayBeAbsent(e.rows[0].Value) {
		flags |= flagPresent
	}
	e.machine.stepCount = 0
	for _, column := range e.definition.columns {
		if field, err := e.appendColumn([]byte(strings.TrimLeft(column.prefix, "{,")), column.value); err != nil || len(field) > maxOperandBytes {
			flags &^= flagComplete
		} else {
			fields = append(fields, field)
		}
	}
	format := "%s%c{%s}"
	if e.definition.columns[0].prefix == "" {
		format = "%s%c%s"
	}
	return fmt.Appendf(failure, format, knownFieldsSeparator, flags, bytes.Join(fields, []byte{','}))
}
