package viewlang

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/bits"
	"strconv"
	"unsafe"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// ValueHashBytes is the length of the hash by which the values of a projection are compared.
const ValueHashBytes = 16

// Evaluator evaluates one Definition on one goroutine, and reuses its memory between rows.
type Evaluator struct {
	Consumer Consumer

	definition *Definition
	parts      []string
	// matchFailure is the result of findMatchFailure for the last key of MatchKey. parts is valid only without it.
	matchFailure error
	// partEnds holds the offset at which each part of the last rendered key ends. boundaries holds the index and the
	// offset of those that keyLayout.splitKey does not find.
	partEnds   []int
	boundaries []byte
	rows       []Input
	// fields holds, by variable.fieldIndex, the field in the last two rows. An entry counts only in its generation.
	fields           [][2]extractedField
	generation       uint64
	areRowsImmutable bool
	// scans holds the last of each of rows that had a field read.
	scans []scannedRow

	// plainCallCount bounds the work of a plainProgram, which evaluates x in `a < x < b` twice.
	plainCallCount int

	machine machine
	number  Decimal
	ranker  ranker
	// text backs the result of the last evaluateExpression.
	text, key, fromKey, rank, value []byte
}

type extractedField struct {
	row        *byte
	generation uint64
	value      jsonValue
}

type scannedRow struct {
	row        *byte
	generation uint64
	// members holds the values of Definition.memberNames, if isScanned.
	members   []jsonValue
	isScanned bool
}

func (s *scannedRow) holdsRow(row []byte, generation uint64) bool {
	return s.row == unsafe.SliceData(row) && s.generation == generation
}

func newEvaluator(d *Definition) *Evaluator {
	e := &Evaluator{definition: d, rows: make([]Input, 1+len(d.Joins))}
	e.fields, e.machine.evaluator = make([][2]extractedField, len(d.references)), e
	e.machine.stepLimit = maxStepCount
	for _, names := range d.memberNames[:len(e.rows)] {
		e.scans = append(e.scans, scannedRow{members: make([]jsonValue, len(names))})
	}
	return e
}

// scanRow returns the members of row, which is e.rows[index], or nil if scanMembers declines it.
func (e *Evaluator) scanRow(index int, row []byte) []jsonValue {
	scan := &e.scans[index]
	if !scan.holdsRow(row, e.generation) {
		scan.row, scan.generation = unsafe.SliceData(row), e.generation
		scan.isScanned = scanMembers(row, e.definition.memberNames[index], scan.members)
	}
	if !scan.isScanned {
		return nil
	}
	return scan.members
}

// convertBaseValue is Definition.ConvertBaseValue for the row at index, whose members it finds in the same pass.
func (e *Evaluator) convertBaseValue(index int, value []byte) []byte {
	if len(value) > 0 && e.scanRow(index, value) != nil {
		return value
	}
	return e.definition.ConvertBaseValue(value)
}

// ConvertFromRow is Definition.ConvertBaseValue for the row of the last key that MatchKey accepted. value must not
// change until EvaluateMatch has returned.
func (e *Evaluator) ConvertFromRow(value []byte) []byte { return e.convertBaseValue(0, value) }

// SetRowsImmutable says whether the memory of every input stays as it is until the next call, so that evaluations can
// share its extracted fields.
func (e *Evaluator) SetRowsImmutable(areImmutable bool) {
	e.areRowsImmutable = areImmutable
	e.generation++
}

// ReleaseInputs drops every reference to earlier rows and keys, which would keep their whole buffers alive.
func (e *Evaluator) ReleaseInputs() {
	e.generation++
	clear(e.fields)
	clear(e.parts[:cap(e.parts)])
	for i := range e.scans {
		e.scans[i].row = nil
		clear(e.scans[i].members)
	}
}

// GetTotalStepCount returns a sum that each evaluation raises by its steps.
func (e *Evaluator) GetTotalStepCount() int { return e.machine.totalStepCount }

// MatchKey reports whether key matches the `from` template.
func (e *Evaluator) MatchKey(key []byte) (isMatch bool) {
	if !e.areRowsImmutable {
		e.generation++
	}
	if e.matchFailure = e.definition.findMatchFailure(key); e.matchFailure != nil {
		return string(keyspace.GetTable(key)) == e.definition.FromTable
	}
	e.parts, isMatch = e.definition.from.matchKey(e.parts[:0], aliasString(key))
	e.machine.stepCount = 0
	return isMatch
}

// PredictOutputKey returns the output key of the last key that MatchKey accepted, if that does not
// depend on any row. The result is valid until the next call of any method.
func (e *Evaluator) PredictOutputKey() (outputKey []byte, isKnown bool) {
	if e.matchFailure != nil || !e.definition.key.usesOnlyKeyParts() {
		return nil, false
	}
	err := e.renderOutputKey()
	return e.key, err == nil
}

// PredictOutputKeyOfRow is PredictOutputKey for a key that can also depend on row, which is the `from` row.
func (e *Evaluator) PredictOutputKeyOfRow(row Input) (outputKey []byte, isKnown bool) {
	if e.matchFailure != nil || e.definition.key.readsJoinedRows() {
		return nil, false
	}
	defer clear(e.rows)
	e.rows[0], e.machine.stepCount = row, 0
	_, e.rows[0].Value = cutBoundaries(row.Value)
	err := e.renderOutputKey()
	return e.key, err == nil
}

// renderOutputKey sets e.key and e.boundaries.
func (e *Evaluator) renderOutputKey() error {
	key, missed, err := e.definition.key.render(e.key[:0], e)
	if e.key = key; missed&e.Consumer.requiredBoundaries == 0 {
		return err
	}
	// The known part of the key precedes the first value whose end is missed.
	index, layout := bits.TrailingZeros64(uint64(missed)), e.definition.key.layout
	if e.key = key[:len(layout.literals[0])]; index > 0 {
		e.key = key[:e.partEnds[index-1]+len(layout.literals[index])]
	}
	return errAmbiguousPart
}

// Evaluate appends to buffer the Contribution of the row at key. Every value must be JSON or a failure.
// findJoinedRow's key is valid only during the call.
func (e *Evaluator) Evaluate(buffer, key []byte, row Input, findJoinedRow func(joinIndex int, key []byte) Input) ([]byte, *RowError) {
	if !e.MatchKey(key) {
		return buffer, nil
	}
	return e.EvaluateMatch(buffer, key, row, findJoinedRow)
}

// EvaluateMatch is Evaluate for the key that the last call of MatchKey has accepted. It can follow that only once.
func (e *Evaluator) EvaluateMatch(
	buffer, key []byte, row Input, findJoinedRow func(joinIndex int, key []byte) Input,
) ([]byte, *RowError) {
	if d := e.definition; e.matchFailure != nil {
		buffer = appendFailedContribution(buffer, ExtentPrefix, []byte(d.Name+":"), d.EncodeFailure(key, e.matchFailure))
		return buffer, newRowError(ReasonExpression, e.matchFailure)
	}
	defer clear(e.rows)
	e.machine.stepCount = 0
	rowError := e.bindRows(key, row, findJoinedRow)
	isSelected, err := e.evaluateFilter()
	if err == nil && !isSelected {
		return buffer, nil
	}
	rowError = cmp.Or(rowError, newRowError(ReasonExpression, err))
	// The output key gets the same steps as in PredictOutputKey.
	extent := ExtentKey
	e.machine.stepCount = 0
	switch err = e.renderOutputKey(); {
	case err == nil:
	case errors.Is(err, errNullKeyPart):
		return buffer, newRowError(ReasonKey, err)
	default:
		extent, rowError = ExtentPrefix, cmp.Or(rowError, newRowError(ReasonKey, err))
		e.key = e.key[:min(len(e.key), keyspace.MaxKeyBytes+1)]
	}
	if rowError == nil {
		output, err := e.appendTerms(codec.AppendBytes(codec.AppendBytes(buffer, e.key), e.boundaries))
		if rowError = cmp.Or(newRowError(ReasonExpression, err), e.checkOrderedKey(key)); rowError == nil {
			return output, nil
		}
	}
	failure := e.definition.EncodeFailure(key, rowError.Cause)
	if e.Consumer.isView && e.definition.Kind == KindProjection {
		failure = e.appendKnownFields(failure, isSelected)
	}
	return appendFailedContribution(buffer, extent, e.key, failure), rowError
}

// bindRows sets e.rows, and returns the first failure among them.
func (e *Evaluator) bindRows(key []byte, row Input, findJoinedRow func(joinIndex int, key []byte) Input) (rowError *RowError) {
	e.rows[0] = row
	_, e.rows[0].Value = cutBoundaries(row.Value)
	for i, join := range e.definition.Joins {
		var err error
		if e.key, _, err = join.key.render(e.key[:0], e); err == nil {
			e.rows[1+i] = e.selectJoinedRow(join.key, findJoinedRow(i, e.key))
		}
		switch {
		case err == nil:
			// A field of an absent row is null, so no field of a row that may be absent is known.
			if mayBeAbsent(e.rows[1+i].Value) {
				e.rows[1+i].Value = StripKnownFields(e.rows[1+i].Value)
			}
		case errors.Is(err, errNullKeyPart):
		case errors.Is(err, errKeyLength) && !e.definition.CanBaseRowsFail:
			// Only a PostgreSQL table can have such a row.
		default:
			e.rows[1+i] = Input{Value: e.definition.EncodeFailure(key, err), Version: row.Version}
			rowError = cmp.Or(rowError, newRowError(ReasonKey, err))
		}
	}
	for i := range e.rows {
		if rowError == nil && IsFailure(e.rows[i].Value) {
			rowError = newRowError(ReasonInput, decodeFailedRow(e.rows[i].Value))
		}
	}
	return rowError
}

// selectJoinedRow returns an absent row if the key of row, which key has just rendered, holds other values.
func (e *Evaluator) selectJoinedRow(key *keyTemplate, row Input) Input {
	var boundaries []byte
	boundaries, row.Value = cutBoundaries(row.Value)
	if key.layout.isAmbiguous && !bytes.Equal(boundaries, e.boundaries) && !IsFailure(row.Value) {
		return Input{}
	}
	return row
}

func (e *Evaluator) evaluateFilter() (bool, error) {
	if e.definition.where == nil {
		return true, nil
	}
	value, err := e.evaluateExpression(e.definition.where)
	if err == nil && value.kind != jsonTrue && value.kind != jsonFalse && value.kind != jsonNull {
		err = fmt.Errorf("where is %.40s, expected a boolean", appendValue(nil, value))
	}
	return value.kind == jsonTrue, err
}

func (e *Evaluator) appendTerms(buffer []byte) ([]byte, error) {
	if e.definition.Kind != KindAggregate {
		err := e.evaluateProjection()
		return appendTerm(buffer, e.rank, e.value), err
	}
	start := len(buffer)
	for i := range e.definition.Aggregates {
		if err := e.evaluateAggregate(&e.definition.Aggregates[i]); err != nil {
			return buffer, err
		}
		// A string is in both the rank and the value.
		if buffer = appendTerm(buffer, e.rank, e.value); len(buffer)-start > 2*MaxRowBytes {
			return buffer, ErrRowSize
		}
	}
	return buffer, nil
}

// evaluateProjection sets e.rank and e.value.
func (e *Evaluator) evaluateProjection() error {
	d := e.definition
	e.rank, e.value = e.rank[:0], e.value[:0]
	for i := range d.sortFields {
		if err := e.extendRank(&d.sortFields[i]); err != nil {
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
	hasBoundaries := len(e.boundaries) > 0 && e.Consumer.isView && d.Kind == KindProjection
	if d.Kind == KindProjection && d.OutputMapping == nil {
		e.text = appendCanonicalJSON(e.text[:0], parseValue(aliasString(e.value)), maxCanonicalDepth)
		if hasBoundaries {
			e.text = append(e.text, e.boundaries...)
		}
		hash := sha256.Sum256(e.text)
		e.rank = append(e.rank, hash[:ValueHashBytes]...)
	}
	if hasBoundaries {
		e.value = AttachBoundaries(e.value, e.boundaries)
	}
	return nil
}

// extendRank appends the rank of field to e.rank. In an ordered view, null is above every value, as in SQL.
func (e *Evaluator) extendRank(field *sortField) error {
	value, err := e.evaluateExpression(field.value)
	if err != nil {
		return err
	}
	if e.definition.IsOrdered() {
		if e.rank = codec.AppendBool(e.rank, value.isNull() != field.isDescending); value.isNull() {
			return nil
		}
	}
	order := rankOrder{valueType: field.value.valueType, collation: field.collation, isDescending: field.isDescending}
	e.rank, err = e.ranker.appendRank(e.rank, value, order)
	return err
}

// checkOrderedKey fails if e.key and e.rank give the row at fromKey a stored key that is too long.
func (e *Evaluator) checkOrderedKey(fromKey []byte) *RowError {
	if !e.definition.IsOrdered() {
		return nil
	}
	if e.text = keyspace.AppendOrderedKey(e.text[:0], e.key, e.rank, fromKey); len(e.text) > keyspace.MaxKeyBytes {
		return newRowError(ReasonKey, fmt.Errorf("%w: the group, the sort fields and the input key have length=%d; "+
			"order by a slice of long text, such as row.name[:100]", errKeyLength, len(e.text)))
	}
	return nil
}

// appendColumn appends the JSON text of column. A whole row is copied byte for byte.
func (e *Evaluator) appendColumn(buffer []byte, column *expression) ([]byte, error) {
	if column.copiesWholeRow() {
		if row := &e.rows[column.variables[0].index]; row.Version != 0 && !IsFailure(row.Value) {
			return append(buffer, trimQuotedTextMarker(row.Value)...), nil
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
	if err != nil || value.kind == jsonNull {
		return err
	}
	if aggregate.Function == FunctionSum {
		if value.kind != jsonNumber {
			return fmt.Errorf("cannot sum %.40s, expected a number", appendValue(nil, value))
		}
		err = e.number.setNumber(value)
		e.rank = e.number.AppendBinary(e.rank)
		return err
	}
	order := rankOrder{valueType: aggregate.argument.valueType, collation: e.definition.collation}
	order.isDescending = aggregate.Function == FunctionMax
	if e.rank, err = e.ranker.appendRank(e.rank, value, order); err == nil {
		e.value = appendCanonicalJSON(e.value, value, 0)
	}
	return err
}

// evaluateExpression returns a value that is valid until its next call.
func (e *Evaluator) evaluateExpression(compiled *expression) (jsonValue, error) {
	if compiled.program == nil {
		return e.resolveReference(compiled.variables[0])
	}
	if e.plainCallCount = 0; compiled.program.runPlain != nil {
		if value := compiled.program.runPlain(e); value.valueType != 0 {
			return e.convertFromPlain(value), nil
		}
	}
	result, err := e.machine.runExpression(compiled)
	if err != nil {
		return jsonValue{}, err
	}
	switch typed := result.(type) {
	case bool:
		return newBooleanValue(typed), nil
	case int:
		return e.formatInteger(int64(typed)), nil
	case exactNumber:
		return jsonValue{kind: jsonNumber, text: typed.String(), ratio: typed.ratio}, nil
	case string:
		return newStringValue(typed), nil
	default:
		e.text = appendOperand(e.text[:0], result)
		return parseValue(aliasString(e.text)), nil
	}
}

func (e *Evaluator) resolveReference(target *variable) (jsonValue, error) {
	if target.kind == referenceKeyPart {
		text, err := e.readKeyPart(target.index)
		return newStringValue(text), err
	}
	row, scan := &e.rows[target.index], &e.scans[target.index]
	if target.plainKinds != 0 && scan.isScanned && scan.holdsRow(row.Value, e.generation) {
		if member := &scan.members[target.memberIndex]; target.plainKinds>>member.kind&1 != 0 {
			return jsonValue{text: member.text, kind: member.kind}, nil
		}
	}
	switch {
	case IsFailure(row.Value):
		return decodeFailedRow(row.Value).resolveReference(&target.reference)
	case target.kind == referenceVersion:
		return e.formatInteger(int64(row.Version)), nil
	case row.Version == 0:
		return jsonValue{}, nil
	case target.valueType.isWholeText:
		return readWholeText(row.Value), nil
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
	var members []jsonValue
	if target.field != "" {
		members = e.scanRow(target.index, row)
	}
	value, err := target.extractValue(aliasString(row), members)
	if err != nil {
		return value, err
	}
	if value.text == "" && target.field != "" {
		return value, e.definition.checkColumn(&target.reference, row)
	}
	recent[0], recent[1] = extractedField{row: unsafe.SliceData(row), generation: e.generation, value: value}, recent[0]
	return value, nil
}

func (e *Evaluator) formatInteger(integer int64) jsonValue {
	e.text = strconv.AppendInt(e.text[:0], integer, 10)
	return jsonValue{kind: jsonNumber, text: aliasString(e.text)}
}
