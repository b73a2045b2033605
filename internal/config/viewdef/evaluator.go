package viewdef

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/expr-lang/expr/vm"
	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

// Reason classifies a RowError. It is a metric label.
type Reason string

// The reasons.
const (
	// ReasonExpression: an expression failed or has the wrong type. The input row is skipped.
	ReasonExpression Reason = "expression"
	// ReasonKey: an output key or a joined key cannot be formed. The input row is skipped.
	ReasonKey Reason = "key"
	// ReasonRowSize: the output exceeds MaxRowBytes, and is absent.
	ReasonRowSize Reason = "row_size"
	// ReasonDuplicateKey: two rows project to one output key. The lowest input key wins.
	ReasonDuplicateKey Reason = "duplicate_key"
)

// RowError says why an input row does not appear in the view.
type RowError struct {
	Reason Reason
	Cause  error
}

// ErrRowSize is the cause of ReasonRowSize.
var ErrRowSize = fmt.Errorf("the output row exceeds the limit of %d bytes", MaxRowBytes)

// Contribution is what one input row adds to one output row: the output key, and then one term for
// each aggregate, or a single term in other kinds of view. It is empty if the row adds nothing.
type Contribution []byte

// Split returns the output key and the terms, which alias c.
func (c Contribution) Split() (outputKey []byte, terms Terms) {
	terms.decoder = codec.NewDecoder(c)
	return terms.decoder.ReadBytes(), terms
}

// Terms iterates over the terms of a Contribution.
type Terms struct{ decoder codec.Decoder }

// ReadNext returns the next term. Lower ranks come first in the output, and value is JSON text. For a
// sum, rank is the Decimal encoding and value is empty. Both are empty for a count or a null argument.
func (t *Terms) ReadNext() (rank, value []byte) { return t.decoder.ReadBytes(), t.decoder.ReadBytes() }

// Evaluator evaluates one Definition on one goroutine, and reuses its memory between rows.
type Evaluator struct {
	definition *Definition
	parts      []string
	rows       []Input

	machine   vm.VM
	variables map[string]any
	number    Decimal
	// text backs the result of the last evaluateExpression.
	text, key, fromKey, rank, value []byte
}

func newEvaluator(definition *Definition) *Evaluator {
	return &Evaluator{
		definition: definition, rows: make([]Input, 1+len(definition.Joins)),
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

// Evaluate appends to buffer the Contribution of the row at key, which is empty after an error. Every
// value must come from ConvertToJSON. findJoinedRow's key is valid only during the call.
func (e *Evaluator) Evaluate(buffer, key []byte, row Input, findJoinedRow func(joinIndex int, key []byte) Input) ([]byte, *RowError) {
	d := e.definition
	if !e.MatchKey(key) {
		return buffer, nil
	}
	e.rows[0] = row
	defer clear(e.rows)
	var err error
	for i, join := range d.Joins {
		if e.key, err = join.key.render(e.key[:0], e); err == nil {
			e.rows[1+i] = findJoinedRow(i, e.key)
		} else if !errors.Is(err, errNullKeyPart) {
			return buffer, &RowError{Reason: ReasonKey, Cause: err}
		}
	}
	if isSelected, err := e.evaluateFilter(); err != nil {
		return buffer, &RowError{Reason: ReasonExpression, Cause: err}
	} else if !isSelected {
		return buffer, nil
	}
	if e.key, err = d.key.render(e.key[:0], e); err != nil {
		return buffer, &RowError{Reason: ReasonKey, Cause: err}
	}
	output, err := e.appendTerms(codec.AppendBytes(buffer, e.key))
	switch {
	case err == nil:
		return output, nil
	case errors.Is(err, ErrRowSize):
		return buffer, &RowError{Reason: ReasonRowSize, Cause: err}
	default:
		return buffer, &RowError{Reason: ReasonExpression, Cause: err}
	}
}

func (e *Evaluator) evaluateFilter() (bool, error) {
	if e.definition.where == nil {
		return true, nil
	}
	value, err := e.evaluateExpression(e.definition.where)
	if err == nil && !value.IsBool() && value.Type != gjson.Null {
		err = fmt.Errorf("where is %.40s, expected a boolean", appendValue(nil, value))
	}
	return value.Type == gjson.True, err
}

func (e *Evaluator) appendTerms(buffer []byte) ([]byte, error) {
	if e.definition.Kind != KindAggregate {
		err := e.evaluateProjection()
		return codec.AppendBytes(codec.AppendBytes(buffer, e.rank), e.value), err
	}
	for i := range e.definition.Aggregates {
		if err := e.evaluateAggregate(&e.definition.Aggregates[i]); err != nil {
			return buffer, err
		}
		buffer = codec.AppendBytes(codec.AppendBytes(buffer, e.rank), e.value)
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
		if v := &column.variables[0]; v.kind == referenceRow && v.path == "" && e.rows[v.index].Version != 0 {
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
	if err != nil || value.Type == gjson.Null {
		return err
	}
	if aggregate.Function == FunctionSum && value.Type != gjson.Number {
		return fmt.Errorf("cannot sum %.40s, expected a number", appendValue(nil, value))
	}
	if e.rank, err = e.number.appendRank(e.rank, value, aggregate.Function == FunctionMax); err != nil || aggregate.Function == FunctionSum {
		return err
	}
	if value.Type == gjson.Number {
		e.value = e.number.AppendJSON(e.value)
	} else {
		e.value = appendJSONString(e.value, value.Str)
	}
	return nil
}

// evaluateExpression returns a value that is valid until its next call. Num is not set reliably.
func (e *Evaluator) evaluateExpression(compiled *expression) (gjson.Result, error) {
	if compiled.program == nil {
		return e.resolveReference(&compiled.variables[0].reference), nil
	}
	for i := range compiled.variables {
		elementCount := 0
		operand, err := decodeOperand(e.resolveReference(&compiled.variables[i].reference), &elementCount)
		if err != nil {
			return gjson.Result{}, err
		}
		e.variables[compiled.variables[i].name] = operand
	}
	result, err := e.machine.Run(compiled.program, e.variables)
	if err != nil {
		return gjson.Result{}, shortenError(err)
	}
	switch typed := result.(type) {
	case bool:
		return gjson.Parse(strconv.FormatBool(typed)), nil
	case int:
		return e.formatInteger(int64(typed)), nil
	case string:
		return gjson.Result{Type: gjson.String, Str: typed}, nil
	default:
		e.text, err = appendEncodedJSON(e.text[:0], result)
		return gjson.Parse(aliasString(e.text)), err
	}
}

func (e *Evaluator) resolveReference(target *reference) gjson.Result {
	switch target.kind {
	case referenceKeyPart:
		return gjson.Result{Type: gjson.String, Str: e.parts[target.index]}
	case referenceVersion:
		return e.formatInteger(int64(e.rows[target.index].Version))
	default:
		if e.rows[target.index].Version == 0 {
			return gjson.Result{}
		}
		return extractField(aliasString(e.rows[target.index].Value), target.path)
	}
}

func (e *Evaluator) formatInteger(integer int64) gjson.Result {
	e.text = strconv.AppendInt(e.text[:0], integer, 10)
	return gjson.Result{Type: gjson.Number, Raw: aliasString(e.text)}
}
