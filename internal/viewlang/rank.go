package viewlang

import (
	"fmt"
	"math/big"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

// infinityTag is above the first byte of any integer. It ends a number, and starts a string.
const infinityTag = 0xFF

// The ranks of the string -Infinity.
var (
	ascendingNegativeInfinity, _  = new(ranker).appendRank(nil, newStringValue("-Infinity"), false)
	descendingNegativeInfinity, _ = new(ranker).appendRank(nil, newStringValue("-Infinity"), true)
)

// RankOrder describes the ranks of one term. Its slices must not be modified.
type RankOrder struct {
	IsDescending bool
	// NegativeInfinity is the rank of the string -Infinity.
	NegativeInfinity []byte
}

// GetRankOrder returns that of the term at termNumber, which is a min, a max or the term of a KindTop.
func (d *Definition) GetRankOrder(termNumber int) RankOrder {
	if d.isDescending || d.Kind == KindAggregate && d.Aggregates[termNumber].Function == FunctionMax {
		return RankOrder{IsDescending: true, NegativeInfinity: descendingNegativeInfinity}
	}
	return RankOrder{NegativeInfinity: ascendingNegativeInfinity}
}

// GetNumberRange returns the bounds, both inclusive, of the first byte of the rank of a number.
func (o RankOrder) GetNumberRange() (low, high byte) {
	if o.IsDescending {
		return 1, infinityTag
	}
	return 0, infinityTag - 1
}

// ranker holds the scratch memory of appendRank.
type ranker struct{ numerator, denominator, quotient, remainder big.Int }

// appendRank appends a prefix-free encoding of a number or a string whose byte order is the order
// of the values, or its reverse if isDescending. Numbers sort before strings.
func (r *ranker) appendRank(buffer []byte, value jsonValue, isDescending bool) ([]byte, error) {
	start := len(buffer)
	switch value.kind {
	case gjson.Number:
		if err := value.decodeFraction(&r.numerator, &r.denominator); err != nil {
			return buffer, err
		}
		buffer = r.appendContinuedFraction(buffer)
	case gjson.String:
		text, err := value.decodeString()
		if err != nil {
			return buffer, err
		}
		buffer = append(append(append(buffer, infinityTag), strings.ReplaceAll(text, "\x00", "\x00\xFF")...), 0, 0)
	default:
		return buffer, fmt.Errorf("cannot order by %.40s, expected a number or a string", appendValue(nil, value))
	}
	if isDescending {
		invertBytes(buffer[start:])
	}
	return buffer, nil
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
