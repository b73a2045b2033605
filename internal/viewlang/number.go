package viewlang

import (
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"strings"
)

const (
	// maxRatioBits bounds the work of an operator.
	maxRatioBits = 8192
	// maxNumberBytes and maxExponent bound the work of parsing. The first admits the expansion of every result, so
	// that a view can read the numbers of another.
	maxNumberBytes = maxRatioBits + 3
	maxExponent    = 400
)

var errNumberRange = fmt.Errorf("a numerator or a denominator exceeds the limit of %d bits", maxRatioBits)

var errDivisionByZero = errors.New("division by zero")

// exactNumber is a number in an expression that is no int. It is immutable.
type exactNumber struct{ ratio *big.Rat }

// String returns the decimal expansion, rounded to fractionDigitCount digits if it is infinite.
func (n exactNumber) String() string {
	digitCount, isFinite := n.ratio.FloatPrec()
	if !isFinite {
		return exactNumber{roundRatio(n.ratio, fractionDigitCount)}.String()
	}
	return n.ratio.FloatString(digitCount)
}

// countSteps returns the cost of an operation on n. Reducing a fraction takes quadratic time.
func (n exactNumber) countSteps() int {
	wordCount := len(n.ratio.Num().Bits()) + len(n.ratio.Denom().Bits())
	return ratioStepCount + wordCount*wordCount/16
}

// roundRatio rounds halves away from zero.
func roundRatio(ratio *big.Rat, digitCount int) *big.Rat {
	rounded, _ := new(big.Rat).SetString(ratio.FloatString(digitCount))
	return rounded
}

// parseRatio parses a decimal number with an optional exponent.
func parseRatio(text string) (*big.Rat, error) {
	isBounded := len(text) <= maxNumberBytes && strings.Trim(text, "+-.0123456789eE") == ""
	if index := strings.IndexAny(text, "eE"); index >= 0 {
		exponent, err := strconv.Atoi(text[index+1:])
		isBounded = isBounded && err == nil && -maxExponent <= exponent && exponent <= maxExponent
	}
	if isBounded {
		if ratio, ok := new(big.Rat).SetString(text); ok {
			return ratio, nil
		}
	}
	return nil, fmt.Errorf("%.40q is not a number of at most %d characters with an exponent of at most %d", text, maxNumberBytes, maxExponent)
}

// appendNumber appends the shortest form of a JSON number without an exponent.
func appendNumber(buffer []byte, text string) ([]byte, error) {
	if strings.ContainsAny(text, "eE") {
		ratio, err := parseRatio(text)
		if err != nil {
			return buffer, err
		}
		text = exactNumber{ratio}.String()
	} else if strings.Contains(text, ".") {
		text = strings.TrimSuffix(strings.TrimRight(text, "0"), ".")
	}
	if text == "-0" {
		text = "0"
	}
	return append(buffer, text...), nil
}

// isShortestNumber reports whether text is a result of appendNumber.
func isShortestNumber(text string) bool {
	integer, fraction, hasFraction := strings.Cut(strings.TrimPrefix(text, "-"), ".")
	return areDigits(integer) && (integer[0] != '0' || len(integer) == 1) && text != "-0" &&
		(!hasFraction || areDigits(fraction) && !strings.HasSuffix(fraction, "0"))
}

func areDigits(text string) bool {
	for i := range len(text) {
		if text[i]-'0' > 9 {
			return false
		}
	}
	return text != ""
}

// getNonFiniteOrder returns the position, relative to zero for all finite numbers, of a SQL number that is a string.
func getNonFiniteOrder(text string) int {
	switch text {
	case "-Infinity":
		return -1
	case "Infinity":
		return 1
	case "NaN":
		return 2
	default:
		return 0
	}
}

// parseOperand returns the int or the exactNumber that text denotes.
func parseOperand(text string) (any, error) {
	if !strings.Contains(text, ".") {
		if integer, err := strconv.Atoi(text); err == nil {
			return integer, nil
		}
	}
	ratio, err := parseRatio(text)
	if err != nil {
		return nil, err
	}
	return convertToOperand(ratio)
}

// convertToOperand gives each number one representation, so an int never equals an exactNumber.
func convertToOperand(ratio *big.Rat) (any, error) {
	switch {
	case ratio.IsInt() && ratio.Num().IsInt64():
		return int(ratio.Num().Int64()), nil
	case max(ratio.Num().BitLen(), ratio.Denom().BitLen()) > maxRatioBits:
		return nil, errNumberRange
	default:
		return exactNumber{ratio}, nil
	}
}

// convertToRatio returns a value that must not be modified.
func convertToRatio(operand any) (*big.Rat, error) {
	switch typed := operand.(type) {
	case int:
		return new(big.Rat).SetInt64(int64(typed)), nil
	case exactNumber:
		return typed.ratio, nil
	default:
		return nil, checkType(operand, typeNumber)
	}
}
