package viewlang

import (
	"math/big"
	"strings"
)

// function is an operator or a function that evaluates all its operands.
type function struct {
	// parameters holds the types that each operand can have. The last repeats.
	parameters    []typeSet
	optionalCount int
	isVariadic    bool
	result        typeSet
	// call must not retain its slice of operands.
	call exactFunction
	// callPlain is nil, or gives the result of call or an unknown one.
	callPlain plainOperator
	// countSteps replaces the default cost, which is a visit of all operands and of the result.
	countSteps func(operands []any) int
	// extraStepFactor adds that many visits of the operands to the default cost.
	extraStepFactor int
	// isSearch says that the function compares text by its bytes.
	isSearch bool
	floatUse floatUse
}

func newFunction(result typeSet, call exactFunction, parameters ...typeSet) *function {
	return &function{parameters: parameters, result: result, call: call}
}

func (f *function) makeLastOptional() *function {
	f.optionalCount = 1
	return f
}

func (f *function) makePlain(operator plainOperator) *function {
	f.callPlain = operator
	return f
}

func (f *function) makeVariadic() *function {
	f.isVariadic = true
	return f
}

func (f *function) makeSearch() *function {
	f.isSearch = true
	return f
}

func (f *function) setFloatUse(use floatUse) *function {
	f.floatUse = use
	return f
}

// makeShallow is for a function that visits no element of its operands, and allocates fixedStepCount.
func (f *function) makeShallow(fixedStepCount int) *function {
	f.countSteps = func(operands []any) int {
		stepCount := (1 + fixedStepCount + len(operands)) * allocationStepCount
		for _, operand := range operands {
			switch typed := operand.(type) {
			case string:
				stepCount += len(typed) / bytesPerStep
			case exactNumber:
				stepCount += typed.countSteps()
			}
		}
		return stepCount
	}
	return f
}

const typeOrdered = typeNumber | typeString

var (
	memberAccess  = newFunction(typeAny, accessMember, typeAny, typeOrdered|typeNull).makeShallow(0)
	sliceAccess   = newFunction(typeString|typeArray|typeNull, sliceOperand, typeString|typeArray|typeNull, typeNumber).makeShallow(0)
	arrayLiteral  = newFunction(typeArray, func(operands ...any) (any, error) { return append([]any{}, operands...), nil }, typeAny).makeShallow(0)
	objectLiteral = newFunction(typeObject, buildObject, typeAny).makeShallow(objectStepCount)
	addition      = newFunction(typeNumber, addNumbers, typeNumber).makePlain(addPlain).setFloatUse(floatUseRounded)
	concatenation = newFunction(typeString, addOperands, typeString)
	negation      = newFunction(typeBoolean, func(operands ...any) (any, error) { return operands[0] == false, nil }, typeBoolean).
			makePlain(negatePlain)
)

var unaryOperators = map[string]*function{
	"!":   negation,
	"not": negation,
	"+":   newFunction(typeNumber, func(operands ...any) (any, error) { return operands[0], nil }, typeNumber).setFloatUse(floatUseExact),
	"-":   newFunction(typeNumber, func(operands ...any) (any, error) { return subtractNumbers(0, operands[0]) }, typeNumber).setFloatUse(floatUseExact),
}

var binaryOperators = map[string]*function{
	"+":  newFunction(typeOrdered, addOperands, typeOrdered).makePlain(addPlain).setFloatUse(floatUseRounded),
	"-":  newFunction(typeNumber, subtractNumbers, typeNumber).makePlain(subtractPlain).setFloatUse(floatUseRounded),
	"*":  newFunction(typeNumber, multiplyNumbers, typeNumber).makePlain(multiplyPlain).setFloatUse(floatUseRounded),
	"/":  newFunction(typeNumber, newDivision(func(a, b *big.Rat) *big.Rat { return new(big.Rat).Quo(a, b) }), typeNumber).setFloatUse(floatUseRounded),
	"%":  newFunction(typeNumber, newDivision(computeRemainder), typeNumber).setFloatUse(floatUseRounded),
	"**": newFunction(typeNumber, computePower, typeNumber).setFloatUse(floatUseRounded),
	"^":  newFunction(typeNumber, computePower, typeNumber).setFloatUse(floatUseRounded),
	"==": newFunction(typeBoolean, func(operands ...any) (any, error) { return areEqual(operands[0], operands[1]), nil }, typeAny).
		makePlain(checkPlainEquality),
	"!=": newFunction(typeBoolean, func(operands ...any) (any, error) { return !areEqual(operands[0], operands[1]), nil }, typeAny).
		makePlain(checkPlainInequality),
	"in": newFunction(typeBoolean, checkMembership, typeAny, typeArray|typeObject|typeNull),
	"..": newFunction(typeArray, buildRange, typeNumber),

	"contains":   newTextTest(strings.Contains).makeSearch(),
	"startsWith": newTextTest(strings.HasPrefix).makeSearch(),
	"endsWith":   newTextTest(strings.HasSuffix).makeSearch(),
}

var orderingOperators = map[string]func(order int) bool{
	"<":  func(order int) bool { return order < 0 },
	"<=": func(order int) bool { return order <= 0 },
	">":  func(order int) bool { return order > 0 },
	">=": func(order int) bool { return order >= 0 },
}

// functions and loops are deterministic, and their output is not much larger than their input. That
// excludes now, date, keys, values, repeat, replace and reduce, among others.
var functions = map[string]*function{
	"abs":   newFunction(typeNumber, newUnary(func(x *big.Rat) *big.Rat { return new(big.Rat).Abs(x) }), typeNumber).setFloatUse(floatUseExact),
	"ceil":  newFunction(typeNumber, newUnary(func(x *big.Rat) *big.Rat { return new(big.Rat).Neg(computeFloor(new(big.Rat).Neg(x))) }), typeNumber).setFloatUse(floatUseExact),
	"floor": newFunction(typeNumber, newUnary(computeFloor), typeNumber).setFloatUse(floatUseExact),
	"float": newFunction(typeNumber, newConversion(func(x *big.Rat) *big.Rat { return x }), typeOrdered),
	"int":   newFunction(typeNumber, newConversion(truncateRatio), typeOrdered),
	"max":   newFunction(typeOrdered|typeNull, nil, typeOrdered|typeArray).makeVariadic(),
	"min":   newFunction(typeOrdered|typeNull, nil, typeOrdered|typeArray).makeVariadic(),
	"round": newFunction(typeNumber, roundOperand, typeNumber, typeNumber).makeLastOptional().setFloatUse(floatUseRounded),

	"type":   newFunction(typeString, getTypeName, typeAny).makeShallow(0),
	"string": newFunction(typeString|typeNull, convertToString, typeAny),
	"first":  newFunction(typeAny, func(operands ...any) (any, error) { return findEnd(operands[0], "0"), nil }, typeAny).makeShallow(0),
	"last":   newFunction(typeAny, func(operands ...any) (any, error) { return findEnd(operands[0], "-1"), nil }, typeAny).makeShallow(0),
	"len":    newFunction(typeNumber, func(operands ...any) (any, error) { return computeLength(operands[0]), nil }, typeString|typeArray|typeObject).makeShallow(0),

	"hasPrefix":   newTextFunction(typeBoolean, strings.HasPrefix).makeSearch(),
	"hasSuffix":   newTextFunction(typeBoolean, strings.HasSuffix).makeSearch(),
	"indexOf":     newIndexFunction(strings.Index).makeSearch(),
	"lastIndexOf": newIndexFunction(strings.LastIndex).makeSearch(),
	"lower":       newCaseFunction(strings.ToLower),
	"upper":       newCaseFunction(strings.ToUpper),
	"split":       newFunction(typeArray, splitText, typeString, typeString, typeNumber).makeLastOptional().makeSearch(),
	"trim":        newTrimFunction(),
	"trimPrefix":  newTextFunction(typeString, strings.TrimPrefix).makeLastOptional(),
	"trimSuffix":  newTextFunction(typeString, strings.TrimSuffix).makeLastOptional(),
}

// findEnd implements first and last, which give null for an object.
func findEnd(operand any, index string) any {
	if getType(operand) == typeObject {
		return nil
	}
	return findMember(operand, index)
}
