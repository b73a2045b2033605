package viewlang

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
)

// Most conditions and sums apply a few operators to short scalars. A program of only those also has a plainProgram,
// which allocates nothing, and whose steps are too few to count. If that meets any other value, or an error, its
// result is unknown and the program runs (TestViewsMatchReferenceEvaluator).

const (
	maxPlainTextBytes  = 256
	maxPlainMillionths = 1e18
)

// plainValue is null, a boolean, a short string or a number that is whole millionths. It is unknown if it is zero.
// Two known ones are equal if areEqual says so.
type plainValue struct {
	valueType typeSet
	// millionths is 1 for true.
	millionths int64
	text       string
}

type (
	plainProgram func(e *Evaluator) plainValue
	// plainOperator takes known values.
	plainOperator func(a, b plainValue) plainValue
)

func newPlainBoolean(isTrue bool) plainValue {
	if isTrue {
		return plainValue{valueType: typeBoolean, millionths: 1}
	}
	return plainValue{valueType: typeBoolean}
}

func convertToPlain(value jsonValue) plainValue {
	switch value.kind {
	case jsonNull:
		return plainValue{valueType: typeNull}
	case jsonTrue, jsonFalse:
		return newPlainBoolean(value.kind == jsonTrue)
	case jsonNumber:
		if millionths, isSmall := value.parseMillionths(); isSmall {
			return plainValue{valueType: typeNumber, millionths: millionths}
		}
	case jsonString:
		if len(value.text) > maxPlainTextBytes {
			break
		} else if value.isDecoded {
			return plainValue{valueType: typeString, text: value.text}
		} else if strings.IndexByte(value.text, '\\') < 0 {
			return plainValue{valueType: typeString, text: value.text[1 : len(value.text)-1]}
		}
	case jsonContainer:
	}
	return plainValue{}
}

func convertOperandToPlain(operand any) plainValue {
	switch typed := operand.(type) {
	case string:
		return convertToPlain(newStringValue(typed))
	case exactNumber:
		if _, isFinite := typed.ratio.FloatPrec(); !isFinite {
			return plainValue{}
		}
	}
	return convertToPlain(classifyValue(string(appendOperand(nil, operand))))
}

// convertFromPlain returns a value that is valid until the next use of e.text.
func (e *Evaluator) convertFromPlain(value plainValue) jsonValue {
	switch value.valueType {
	case typeBoolean:
		return newBooleanValue(value.millionths != 0)
	case typeNumber:
		e.text = appendMillionths(e.text[:0], value.millionths)
		return jsonValue{kind: jsonNumber, text: aliasString(e.text)}
	case typeString:
		return newStringValue(value.text)
	default:
		return jsonValue{text: "null"}
	}
}

func newPlainConstant(operand any) plainProgram {
	if value := convertOperandToPlain(operand); value.valueType != 0 {
		return func(*Evaluator) plainValue { return value }
	}
	return nil
}

func newPlainVariable(target *variable) plainProgram {
	return func(e *Evaluator) plainValue {
		if value, err := e.resolveReference(target); err == nil {
			return convertToPlain(value)
		}
		return plainValue{}
	}
}

// newPlainCall returns nil unless operator is set, and has one or two plain operands. A missing one is null.
func newPlainCall(operator plainOperator, operands []*program) plainProgram {
	if operator == nil || slices.ContainsFunc(operands, func(p *program) bool { return p.runPlain == nil }) {
		return nil
	}
	left, right := operands[0].runPlain, func(*Evaluator) plainValue { return plainValue{valueType: typeNull} }
	if len(operands) > 1 {
		right = operands[1].runPlain
	}
	return func(e *Evaluator) plainValue {
		if e.plainCallCount++; e.plainCallCount > maxExpressionNodeCount {
			return plainValue{}
		}
		if a, b := left(e), right(e); a.valueType != 0 && b.valueType != 0 {
			return operator(a, b)
		}
		return plainValue{}
	}
}

// newPlainMembership returns nil unless list is a constant array of plain values.
func newPlainMembership(element, list *program) plainProgram {
	if !list.isConstant {
		return nil
	}
	constant, _ := list.run(nil)
	array, isArray := constant.([]any)
	values := make([]plainValue, len(array))
	for i := range array {
		values[i] = convertOperandToPlain(array[i])
	}
	if !isArray || slices.Contains(values, plainValue{}) {
		return nil
	}
	isMember := func(a, _ plainValue) plainValue { return newPlainBoolean(slices.Contains(values, a)) }
	return newPlainCall(isMember, []*program{element})
}

// newPlainChoice returns the value of ifEqual if condition gives expected, and otherwise that of ifUnequal. A branch
// that is condition itself reuses its value.
func newPlainChoice(condition *program, expected any, ifEqual, ifUnequal *program) plainProgram {
	if condition.runPlain == nil || ifEqual.runPlain == nil || ifUnequal.runPlain == nil {
		return nil
	}
	expectedValue := convertOperandToPlain(expected)
	return func(e *Evaluator) plainValue {
		value, branch := condition.runPlain(e), ifUnequal
		if value == expectedValue {
			branch = ifEqual
		}
		if value.valueType == 0 || branch == condition {
			return value
		}
		return branch.runPlain(e)
	}
}

func (p plainProgram) checkTypes(accepted typeSet) plainProgram {
	if p == nil {
		return nil
	}
	return func(e *Evaluator) plainValue {
		if value := p(e); value.valueType&accepted != 0 {
			return value
		}
		return plainValue{}
	}
}

func newPlainOrdering(accepts func(order int) bool) plainOperator {
	return func(a, b plainValue) plainValue {
		if a.valueType&b.valueType != typeNumber {
			return plainValue{}
		}
		return newPlainBoolean(accepts(cmp.Compare(a.millionths, b.millionths)))
	}
}

func addPlain(a, b plainValue) plainValue {
	if a.millionths += b.millionths; a.valueType&b.valueType != typeNumber ||
		max(a.millionths, -a.millionths) >= maxPlainMillionths {
		return plainValue{}
	}
	return a
}

func subtractPlain(a, b plainValue) plainValue {
	b.millionths = -b.millionths
	return addPlain(a, b)
}

func multiplyPlain(a, b plainValue) plainValue {
	high, low := bits.Mul64(uint64(max(a.millionths, -a.millionths)), uint64(max(b.millionths, -b.millionths)))
	if a.valueType&b.valueType != typeNumber || high >= million {
		return plainValue{}
	}
	product, remainder := bits.Div64(high, low, million)
	if remainder != 0 || product >= maxPlainMillionths {
		return plainValue{}
	}
	if a.millionths < 0 != (b.millionths < 0) {
		return plainValue{valueType: typeNumber, millionths: -int64(product)}
	}
	return plainValue{valueType: typeNumber, millionths: int64(product)}
}

func checkPlainEquality(a, b plainValue) plainValue { return newPlainBoolean(a == b) }

func checkPlainInequality(a, b plainValue) plainValue { return newPlainBoolean(a != b) }

func negatePlain(a, _ plainValue) plainValue { return newPlainBoolean(a == newPlainBoolean(false)) }
