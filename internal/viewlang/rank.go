package viewlang

import (
	"fmt"
	"math/big"
	"strconv"
)

// infinityTag is above the first byte of any integer. It ends a number, and starts a string.
const infinityTag = 0xFF

// rankOrder is an order of the values of one type.
type rankOrder struct {
	valueType    *valueType
	collation    *collation
	isDescending bool
}

// ranker holds the scratch memory of appendRank.
type ranker struct{ numerator, denominator, quotient, remainder big.Int }

// appendRank appends a prefix-free encoding of value whose byte order is order. Among JSON values of any type,
// numbers are below strings.
func (r *ranker) appendRank(buffer []byte, value jsonValue, order rankOrder) (_ []byte, err error) {
	start, t := len(buffer), order.valueType
	if t.kind == kindNumber && t.isQuoted && value.kind == jsonString {
		// The text of a number has no JSON escapes.
		if text, _ := value.decodeString(); getNonFiniteOrder(t.decodeText(text)) == 0 {
			value = jsonValue{kind: jsonNumber, text: t.decodeText(text)}
		}
	}
	switch {
	case value.kind == jsonNumber:
		if millionths, isSmall := value.parseMillionths(); isSmall {
			buffer = appendSmallContinuedFraction(buffer, millionths)
		} else if err = value.decodeFraction(&r.numerator, &r.denominator); err == nil {
			buffer = r.appendContinuedFraction(buffer)
		}
	case value.kind == jsonString:
		var text string
		if text, err = value.decodeString(); err == nil {
			buffer, err = order.appendTextRank(buffer, t.decodeText(text))
		}
	case t.kind == kindBoolean && !value.isNull():
		buffer, err = order.appendTextRank(buffer, value.text)
	default:
		err = fmt.Errorf("cannot order by %.40s, expected a number or a string", appendValue(nil, value))
	}
	if order.isDescending {
		invertBytes(buffer[start:])
	}
	return buffer, err
}

func (o rankOrder) appendTextRank(buffer []byte, text string) ([]byte, error) {
	if o.valueType.scalar != 0 {
		value, err := o.valueType.parseScalar(text)
		return value.AppendSortKey(buffer), err
	}
	if position := getNonFiniteOrder(text); position != 0 && o.valueType.canBeNonFinite() {
		// The first byte of a finite number is within longLength of zeroLengthTag.
		return append(buffer, byte(zeroLengthTag+min(position, 1)*longLength+position)), nil
	}
	return o.collation.appendSortKey(append(buffer, infinityTag), text), nil
}

// appendContinuedFraction appends the terms of a0 + 1/(a1 + 1/(a2 + ...)), of which the last is infinity. That is
// exact for every rational number. The number grows with each even term, and shrinks with each odd one.
func (r *ranker) appendContinuedFraction(buffer []byte) []byte {
	numerator, denominator, remainder := &r.numerator, &r.denominator, &r.remainder
	for isOdd, isLast := false, false; !isLast; isOdd = !isOdd {
		start := len(buffer)
		if isLast = denominator.Sign() == 0; isLast {
			buffer = append(buffer, infinityTag)
		} else {
			r.quotient.DivMod(numerator, denominator, remainder)
			buffer = appendInteger(buffer, &r.quotient)
			numerator, denominator, remainder = denominator, remainder, numerator
		}
		if isOdd {
			invertBytes(buffer[start:])
		}
	}
	return buffer
}

// appendSmallContinuedFraction is appendContinuedFraction for an int64 of millionths.
func appendSmallContinuedFraction(buffer []byte, millionths int64) []byte {
	quotient, remainder, divisor := millionths/million, millionths%million, int64(million)
	if remainder < 0 {
		quotient, remainder = quotient-1, remainder+million
	}
	for mask := byte(0); ; mask = ^mask {
		start := len(buffer)
		if buffer = appendSmallInteger(buffer, quotient); mask != 0 {
			invertBytes(buffer[start:])
		}
		if remainder == 0 {
			return append(buffer, infinityTag^^mask)
		}
		quotient, remainder, divisor = divisor/remainder, divisor%remainder, remainder
	}
}

// decodeFraction sets numerator and a positive denominator to a number. It does not allocate for an integer.
func (v jsonValue) decodeFraction(numerator, denominator *big.Int) (err error) {
	ratio := v.ratio
	if ratio == nil {
		if integer, err := strconv.ParseInt(v.text, 10, 64); err == nil {
			numerator.SetInt64(integer)
			denominator.SetInt64(1)
			return nil
		}
		if ratio, err = parseRatio(v.text); err != nil {
			return err
		}
	}
	numerator.Set(ratio.Num())
	denominator.Set(ratio.Denom())
	return nil
}
