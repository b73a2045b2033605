package viewlang

import (
	"cmp"
	"fmt"
	"math"
	"math/big"
	"strconv"

	"github.com/expr-lang/expr/builtin"
)

type exactFunction = func(operands ...any) (any, error)

var (
	addNumbers      = newArithmetic((*big.Rat).Add, func(a, b int) (int, bool) { return a + b, (a+b > a) == (b > 0) })
	subtractNumbers = newArithmetic((*big.Rat).Sub, func(a, b int) (int, bool) { return a - b, (a-b < a) == (b > 0) })
	multiplyNumbers = newArithmetic((*big.Rat).Mul, func(a, b int) (int, bool) { return a * b, a == int(int32(a)) && b == int(int32(b)) })
)

func assertPair[T any](operands []any) (a, b T, ok bool) {
	a, isA := operands[0].(T)
	b, isB := operands[1].(T)
	return a, b, isA && isB
}

func convertPair(operands []any) (a, b *big.Rat, err error) {
	a, errA := convertToRatio(operands[0])
	b, errB := convertToRatio(operands[1])
	return a, b, cmp.Or(errA, errB)
}

func newArithmetic(apply func(result, a, b *big.Rat) *big.Rat, applyToIntegers func(a, b int) (result int, isExact bool)) exactFunction {
	return func(operands ...any) (any, error) {
		if a, b, ok := assertPair[int](operands); ok {
			if result, isExact := applyToIntegers(a, b); isExact {
				return result, nil
			}
		}
		a, b, err := convertPair(operands)
		if err != nil {
			return nil, err
		}
		return convertToOperand(apply(new(big.Rat), a, b))
	}
}

func addOperands(operands ...any) (any, error) {
	if a, b, ok := assertPair[string](operands); ok {
		return a + b, nil
	}
	return addNumbers(operands...)
}

func newDivision(apply func(a, b *big.Rat) *big.Rat) exactFunction {
	return func(operands ...any) (any, error) {
		a, b, err := convertPair(operands)
		if err != nil || b.Sign() == 0 {
			return nil, cmp.Or(err, errDivisionByZero)
		}
		return convertToOperand(apply(a, b))
	}
}

func computeRemainder(a, b *big.Rat) *big.Rat {
	quotient := truncateRatio(new(big.Rat).Quo(a, b))
	return quotient.Sub(a, quotient.Mul(quotient, b))
}

// computePower is exact for an integer exponent. Other powers are irrational in general, and have the
// precision of float64.
func computePower(operands ...any) (any, error) {
	base, exponent, err := convertPair(operands)
	if err != nil {
		return nil, err
	}
	floatBase, _ := base.Float64()
	floatExponent, _ := exponent.Float64()
	switch {
	case !exponent.IsInt():
		return parseOperand(strconv.FormatFloat(math.Pow(floatBase, floatExponent), 'g', -1, 64))
	case math.Abs(floatExponent)*float64(max(base.Num().BitLen(), base.Denom().BitLen())-1) > maxRatioBits:
		return nil, errNumberRange
	case exponent.Sign() < 0 && base.Sign() == 0:
		return nil, errDivisionByZero
	case exponent.Sign() < 0:
		base = new(big.Rat).Inv(base)
	}
	count := new(big.Int).Abs(exponent.Num())
	return convertToOperand(new(big.Rat).SetFrac(new(big.Int).Exp(base.Num(), count, nil), new(big.Int).Exp(base.Denom(), count, nil)))
}

func compareNumbers(operands ...any) (order int, err error) {
	if a, b, ok := assertPair[int](operands); ok {
		return cmp.Compare(a, b), nil
	}
	a, b, err := convertPair(operands)
	if err != nil {
		return 0, err
	}
	return a.Cmp(b), nil
}

func newUnary(apply func(*big.Rat) *big.Rat) exactFunction {
	return func(operands ...any) (any, error) {
		ratio, err := convertToRatio(operands[0])
		if err != nil {
			return nil, err
		}
		return convertToOperand(apply(ratio))
	}
}

// newConversion is as newUnary, and also takes a string that holds a number.
func newConversion(apply func(*big.Rat) *big.Rat) exactFunction {
	convert := newUnary(apply)
	return func(operands ...any) (any, error) {
		text, isString := operands[0].(string)
		if !isString {
			return convert(operands...)
		}
		number, err := parseOperand(text)
		if err != nil {
			return nil, err
		}
		return convert(number)
	}
}

func computeFloor(x *big.Rat) *big.Rat {
	return new(big.Rat).SetInt(new(big.Int).Div(x.Num(), x.Denom()))
}

func truncateRatio(x *big.Rat) *big.Rat {
	return new(big.Rat).SetInt(new(big.Int).Quo(x.Num(), x.Denom()))
}

func roundOperand(operands ...any) (any, error) {
	digitCount, isInteger := 0, true
	if len(operands) > 1 {
		digitCount, isInteger = operands[1].(int)
	}
	if !isInteger || digitCount < 0 || digitCount > fractionDigitCount {
		return nil, fmt.Errorf("cannot round to %.40s digits, expected 0 to %d", fmt.Sprint(operands[1]), fractionDigitCount)
	}
	return newUnary(func(x *big.Rat) *big.Rat { return roundRatio(x, digitCount) })(operands[0])
}

// foldNumbers combines result with operand or, if that is an array, with its elements at any depth.
func foldNumbers(result, operand any, combine exactFunction) (_ any, err error) {
	array, isArray := operand.([]any)
	if !isArray {
		return combine(result, operand)
	}
	for i := 0; i < len(array) && err == nil; i++ {
		result, err = foldNumbers(result, array[i], combine)
	}
	return result, err
}

func getTypeName(operands ...any) (any, error) {
	if _, isNumber := operands[0].(exactNumber); isNumber {
		return "float", nil
	}
	return builtin.Type(operands[0]), nil
}
