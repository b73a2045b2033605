package viewdef

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"
	"unsafe"

	"github.com/expr-lang/expr/vm"
	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

// Evaluator evaluates one Definition on one goroutine, and reuses its memory between rows.
type Evaluator struct {
	// KeepsKnownFields is for output that another view reads. See StripKnownFields.
	KeepsKnownFields bool
	// AreRowsImmutable says that the memory of an input never changes, so evaluations can share its extracted fields.
	AreRowsImmutable bool

	definition *Definition
	parts      []string
	rows       []Input
	// fields holds, by variable.fieldIndex, the field in the last two rows. An entry counts only in its generation.
	fields     [][2]extractedField
	generation uint64

	machine   vm.VM
	variables map[string]any
	number    Decimal
	// text backs the result of the last evaluateExpression.
	text, key, fromKey, rank, value []byte
}

type extractedField struct {
	row        *byte
	generation uint64
	value      jsonValue
}

func newEvaluator(definition *Definition) *Evaluator {
	return &Evaluator{
		definition: definition, rows: make([]Input, 1+len(definition.Joins)), fields: make([][2]extractedField, len(definition.references)),
		machine: vm.VM{MemoryBudget: 10 * maxElementCount}, variables: map[string]any{},
	}
}

// MatchKey reports whether key matches the `from` template.
func (e *Evaluator) MatchKey(key []byte) (isMatch bool) {
	e.parts, isMatch = e.definition.from.match(e.parts[:0], aliasString(key))
	return isMatch
}

// PredictOutputKey returns the output key of the last key that MatchKey accepted, if that does not
// depend on any row. The result is valid until the next call of any method.
func (e *Evaluator) PredictOutputKey() (outputKey []byte, isKnown bool) {
	if !e.definition.key.usesOnlyKeyParts() {
		return nil, false
	}
	var err error
	e.key, err = e.definition.key.render(e.key[:0], e)
	return e.key, err == nil
}

// Evaluate appends to buffer the Contribution of the row at key. Every value must be JSON or a failure.
// findJoinedRow's key is valid only during the call.
func (e *Evaluator) Evaluate(buffer, key []byte, row Input, findJoinedRow func(joinIndex int, key []byte) Input) ([]byte, *RowError) {
	if !e.MatchKey(key) {
		return buffer, nil
	}
	defer clear(e.rows)
	if !e.AreRowsImmutable {
		e.generation++
	}
	rowError := e.bindRows(key, row, findJoinedRow)
	isSelected, err := e.evaluateFilter()
	if err == nil && !isSelected {
		return buffer, nil
	}
	rowError = cmp.Or(rowError, newRowError(ReasonExpression, err))
	extent := ExtentKey
	e.key, err = e.definition.key.render(e.key[:0], e)
	switch {
	case err == nil:
	case errors.Is(err, errNullKeyPart):
		return buffer, newRowError(ReasonKey, err)
	case isValueUnknown(err):
		extent, rowError = ExtentPrefix, cmp.Or(rowError, newRowError(ReasonInput, err))
	default:
		extent, rowError = ExtentNoKey, newRowError(ReasonKey, err)
	}
	if rowError == nil {
		output, err := e.appendTerms(codec.AppendBytes(buffer, e.key))
		if err == nil {
			return output, nil
		}
		rowError = newRowError(ReasonExpression, err)
	}
	failure := e.definition.EncodeFailure(key, rowError.Cause)
	if e.KeepsKnownFields && e.definition.Kind == KindProjection {
		failure = e.appendKnownFields(failure)
	}
	if extent == ExtentNoKey {
		e.key = e.key[:0]
	}
	return appendFailedContribution(buffer, extent, e.key, failure), rowError
}

// bindRows sets e.rows, and returns the first failure among them.
func (e *Evaluator) bindRows(key []byte, row Input, findJoinedRow func(joinIndex int, key []byte) Input) (rowError *RowError) {
	e.rows[0] = row
	for i, join := range e.definition.Joins {
		var err error
		e.key, err = join.key.render(e.key[:0], e)
		if err == nil {
			e.rows[1+i] = findJoinedRow(i, e.key)
		} else if !errors.Is(err, errNullKeyPart) && !errors.Is(err, errKeyLength) {
			failure := e.definition.EncodeFailure(key, err)
			if !isValueUnknown(err) {
				failure = append(append(failure, knownFieldsSeparator...), fieldsInvalid)
			}
			e.rows[1+i], rowError = Input{Value: failure, Version: row.Version}, cmp.Or(rowError, newRowError(ReasonKey, err))
		}
	}
	for i := range e.rows {
		if rowError == nil && IsFailure(e.rows[i].Value) {
			rowError = newRowError(ReasonInput, decodeFailedRow(e.rows[i].Value))
		}
	}
	return rowError
}

func (e *Evaluator) evaluateFilter() (bool, error) {
	if e.definition.where == nil {
		return true, nil
	}
	value, err := e.evaluateExpression(e.definition.where)
	if err == nil && value.kind != gjson.True && value.kind != gjson.False && value.kind != gjson.Null {
		err = fmt.Errorf("where is %.40s, expected a boolean", appendValue(nil, value))
	}
	return value.kind == gjson.True, err
}

func (e *Evaluator) appendTerms(buffer []byte) ([]byte, error) {
	if e.definition.Kind != KindAggregate {
		err := e.evaluateProjection()
		return appendTerm(buffer, e.rank, e.value), err
	}
	for i := range e.definition.Aggregates {
		if err := e.evaluateAggregate(&e.definition.Aggregates[i]); err != nil {
			return buffer, err
		}
		buffer = appendTerm(buffer, e.rank, e.value)
	}
	return buffer, nil
}

// evaluateProjection sets e.rank and e.value.
func (e *Evaluator) evaluateProjection() error {
	d := e.definition
	e.rank, e.value = e.rank[:0], e.value[:0]
	if d.rank != nil {
		value, err := e.evaluateExpression(d.rank)
		if err != nil {
			return err
		}
		if e.rank, err = e.number.appendRank(e.rank, value, d.isDescending); err != nil {
			return err
		}
	}
	for _, column := range d.columns {
		var err error
		if e.value, err = e.appendColumn(append(e.value, column.prefix...), column.value); err != nil {
			return err
		}
		if len(e.value) >= MaxRowBytes {
			e.value = nil
			return ErrRowSize
		}
	}
	if d.columns[0].prefix != "" {
		e.value = append(e.value, '}')
	}
	return nil
}

// appendColumn appends the JSON text of column. A whole row is copied byte for byte.
func (e *Evaluator) appendColumn(buffer []byte, column *expression) ([]byte, error) {
	if column.program == nil {
		if v := &column.variables[0]; v.kind == referenceRow && v.path == "" && e.rows[v.index].Version != 0 && !IsFailure(e.rows[v.index].Value) {
			return append(buffer, e.rows[v.index].Value...), nil
		}
	}
	value, err := e.evaluateExpression(column)
	return appendValue(buffer, value), err
}

// evaluateAggregate sets e.rank and e.value.
func (e *Evaluator) evaluateAggregate(aggregate *Aggregate) error {
	e.rank, e.value = e.rank[:0], e.value[:0]
	if aggregate.Function == FunctionCount {
		return nil
	}
	value, err := e.evaluateExpression(aggregate.argument)
	if err != nil || value.kind == gjson.Null {
		return err
	}
	if aggregate.Function == FunctionSum && value.kind != gjson.Number {
		return fmt.Errorf("cannot sum %.40s, expected a number", appendValue(nil, value))
	}
	if e.rank, err = e.number.appendRank(e.rank, value, aggregate.Function == FunctionMax); err != nil || aggregate.Function == FunctionSum {
		return err
	}
	if value.kind == gjson.Number {
		e.value = e.number.AppendJSON(e.value)
	} else {
		e.value = appendJSONString(e.value, value.decodeString())
	}
	return nil
}

// evaluateExpression returns a value that is valid until its next call.
func (e *Evaluator) evaluateExpression(compiled *expression) (jsonValue, error) {
	if compiled.program == nil {
		return e.resolveReference(&compiled.variables[0])
	}
	for i := range compiled.variables {
		value, err := e.resolveReference(&compiled.variables[i])
		if err != nil {
			return value, err
		}
		elementCount := 0
		operand, err := decodeOperand(value, &elementCount)
		if err != nil {
			return jsonValue{}, err
		}
		e.variables[compiled.variables[i].name] = operand
	}
	result, err := e.machine.Run(compiled.program, e.variables)
	if err != nil {
		return jsonValue{}, shortenError(err)
	}
	switch typed := result.(type) {
	case bool:
		if typed {
			return jsonValue{text: "true", kind: gjson.True}, nil
		}
		return jsonValue{text: "false", kind: gjson.False}, nil
	case int:
		return e.formatInteger(int64(typed)), nil
	case exactNumber:
		return jsonValue{kind: gjson.Number, text: typed.String()}, nil
	case string:
		return newStringValue(typed), nil
	default:
		e.text, err = appendEncodedJSON(e.text[:0], result)
		return parseValue(aliasString(e.text)), err
	}
}

func (e *Evaluator) resolveReference(target *variable) (jsonValue, error) {
	if target.kind == referenceKeyPart {
		return newStringValue(e.parts[target.index]), nil
	}
	switch row := &e.rows[target.index]; {
	case IsFailure(row.Value):
		return decodeFailedRow(row.Value).resolveReference(&target.reference)
	case target.kind == referenceVersion:
		return e.formatInteger(int64(row.Version)), nil
	case row.Version == 0:
		return jsonValue{}, nil
	default:
		return e.readField(target, row.Value)
	}
}

func (e *Evaluator) readField(target *variable, row []byte) (jsonValue, error) {
	recent := &e.fields[target.fieldIndex]
	for i := range recent {
		if recent[i].row == unsafe.SliceData(row) && recent[i].generation == e.generation {
			return recent[i].value, nil
		}
	}
	value := extractField(aliasString(row), target.path)
	if value.text == "" && target.field != "" {
		return value, e.definition.checkColumn(&target.reference, row)
	}
	recent[0], recent[1] = extractedField{row: unsafe.SliceData(row), generation: e.generation, value: value}, recent[0]
	return value, nil
}

func (e *Evaluator) formatInteger(integer int64) jsonValue {
	e.text = strconv.AppendInt(e.text[:0], integer, 10)
	return jsonValue{kind: gjson.Number, text: aliasString(e.text)}
}
