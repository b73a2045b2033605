package viewdef

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/tidwall/gjson"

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
	// ReasonDuplicateKey: two rows project to one output key. The lowest input key wins.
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

// On its way to another view, a failed projection continues with knownFieldsSeparator, one of the states
// below, and the JSON of the fields that could be computed. They tell which row above must fail too.
const (
	knownFieldsSeparator = "\x00"

	fieldsComplete = 'c'
	// fieldsInvalid: the omitted fields have no value.
	fieldsInvalid = 'i'
	// fieldsUnknown: the omitted fields can have any value.
	fieldsUnknown = 'u'
)

// StripKnownFields returns failure with only its cause.
func StripKnownFields(failure []byte) []byte {
	cause, _, _ := bytes.Cut(failure[len(failureMarker):], []byte(knownFieldsSeparator))
	return failure[:len(failureMarker)+len(cause)]
}

// failedRow is an input that has failed, and the error of reading it.
type failedRow struct {
	cause, knownFields string
	state              byte
}

func (r *failedRow) Error() string { return r.cause }

func decodeFailedRow(failure []byte) *failedRow {
	text, _ := lookup.DecodeRowFailure(failure)
	cause, suffix, _ := strings.Cut(text, knownFieldsSeparator)
	if suffix == "" {
		return &failedRow{cause: cause, state: fieldsUnknown}
	}
	return &failedRow{cause: cause, state: suffix[0], knownFields: suffix[1:]}
}

func (r *failedRow) resolveReference(target *reference) (jsonValue, error) {
	switch {
	case r.state == fieldsComplete, target.field != "" && hasField(r.knownFields, target.field):
		return extractField(r.knownFields, target.path), nil
	case target.field == "" && r.knownFields != "":
		// The expression might have used only the fields that have a value.
		return jsonValue{}, &failedRow{cause: r.cause, state: fieldsUnknown}
	default:
		return jsonValue{}, r
	}
}

// checkColumn fails if row is of one of the ColumnTables, and lacks the field of target.
func (d *Definition) checkColumn(target *reference, row []byte) error {
	table := d.FromTable
	if target.index > 0 {
		table = d.Joins[target.index-1].Table
	}
	if !slices.Contains(d.ColumnTables, table) || hasField(aliasString(row), target.field) {
		return nil
	}
	return &failedRow{cause: d.DescribeMissingColumn(target.field, table), state: fieldsUnknown}
}

// DescribeMissingColumn returns the cause of a failure to read field from table.
func (d *Definition) DescribeMissingColumn(field, table string) string {
	return fmt.Sprintf("view %s reads the field %q, which is no mapped column of table %s", d.Name, field, table)
}

func hasField(document, field string) bool {
	return extractField(document, gjson.Escape(field)).text != ""
}

// isValueUnknown reports whether an expression that failed with err has a value that is not available.
func isValueUnknown(err error) bool {
	input, isInput := errors.AsType[*failedRow](err)
	return isInput && input.state == fieldsUnknown
}

// appendKnownFields completes the failure of a projection.
func (e *Evaluator) appendKnownFields(failure []byte) []byte {
	state, fields := byte(fieldsComplete), [][]byte(nil)
	for _, column := range e.definition.columns {
		switch field, err := e.appendColumn([]byte(strings.TrimLeft(column.prefix, "{,")), column.value); {
		case isValueUnknown(err) || len(field) > maxOperandBytes:
			state = fieldsUnknown
		case err == nil:
			fields = append(fields, field)
		case state == fieldsComplete:
			state = fieldsInvalid
		}
	}
	format := "%s%c{%s}"
	if e.definition.columns[0].prefix == "" {
		format = "%s%c%s"
	}
	return fmt.Appendf(failure, format, knownFieldsSeparator, state, bytes.Join(fields, []byte{','}))
}
