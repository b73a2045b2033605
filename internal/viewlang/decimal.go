package viewlang

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/big"
	"math/bits"
	"slices"
	"strconv"
	"strings"
)

const (
	fractionDigitCount = 18

	// An encoded integer starts with zeroLengthTag plus or minus its length. From longLength on, the length follows
	// in two bytes.
	zeroLengthTag = 0x80
	longLength    = 120
	// millionthsTag starts no encoded integer. It starts a Decimal that is a varint of millionths.
	millionthsTag = 0

	// A number of up to maxSmallIntegerDigitCount and smallFractionDigitCount digits fits an int64 of millionths.
	maxSmallIntegerDigitCount = 12
	smallFractionDigitCount   = 6
	million                   = 1_000_000
)

var (
	outputScale     = big.NewInt(1e18)
	halfOutputScale = big.NewInt(5e17)
	decimalScale    = new(big.Int).Mul(outputScale, outputScale)
	millionthScale  = new(big.Int).Quo(decimalScale, big.NewInt(million))
)

// Decimal is a fixed-point number with any number of integer digits, so addition is exact. It has twice the fraction
// digits of its output, so the truncation of terms does not show in their sum. The zero value is 0. It holds scratch
// memory and is not safe for concurrent use.
type Decimal struct {
	// The value is the sum of millionths and scaled. Counts and prices need only the first.
	millionths                  int64
	scaled, quotient, remainder big.Int
	magnitude                   []byte
}

// parseMillionths fails for a number that is computed as a ratio, has an exponent, or has too many digits.
func (v jsonValue) parseMillionths() (millionths int64, isSmall bool) {
	text, isNegative := strings.CutPrefix(v.text, "-")
	i := 0
	for ; i < len(text) && text[i]-'0' <= 9; i++ {
		millionths = 10*millionths + int64(text[i]-'0')
	}
	if v.ratio != nil || i == 0 || i > maxSmallIntegerDigitCount || len(text)-i > 1+smallFractionDigitCount {
		return 0, false
	}
	if millionths *= million; i < len(text) {
		if text[i] != '.' || !areDigits(text[i+1:]) {
			return 0, false
		}
		for unit := int64(million / 10); i+1 < len(text); i, unit = i+1, unit/10 {
			millionths += unit * int64(text[i+1]-'0')
		}
	}
	if isNegative {
		return -millionths, true
	}
	return millionths, true
}

// moveToScaled makes d.millionths zero.
func (d *Decimal) moveToScaled() {
	if d.millionths != 0 {
		d.scaled.Add(&d.scaled, d.quotient.Mul(d.remainder.SetInt64(d.millionths), millionthScale))
		d.millionths = 0
	}
}

// setNumber sets d to a number, truncated after 2*fractionDigitCount fraction digits.
func (d *Decimal) setNumber(number jsonValue) error {
	var isSmall bool
	if d.millionths, isSmall = number.parseMillionths(); isSmall {
		d.scaled.SetUint64(0)
		return nil
	}
	if err := number.decodeFraction(&d.quotient, &d.remainder); err != nil {
		return err
	}
	if d.scaled.Mul(&d.quotient, decimalScale); d.remainder.BitLen() > 1 {
		d.scaled.Quo(&d.scaled, &d.remainder)
	}
	return nil
}

// Add adds term to d, or subtracts it if isNegated.
func (d *Decimal) Add(term *Decimal, isNegated bool) {
	if isNegated {
		d.millionths -= term.millionths
	} else {
		d.millionths += term.millionths
	}
	// Below this bound, the next addition cannot overflow.
	if max(d.millionths, -d.millionths) >= math.MaxInt64/2 {
		d.moveToScaled()
	}
	switch {
	case term.scaled.Sign() == 0:
	case isNegated:
		d.scaled.Sub(&d.scaled, &term.scaled)
	default:
		d.scaled.Add(&d.scaled, &term.scaled)
	}
}

// AppendJSON appends the shortest form of d without an exponent, rounded to fractionDigitCount digits.
func (d *Decimal) AppendJSON(buffer []byte) []byte {
	if d.scaled.Sign() == 0 {
		return appendMillionths(buffer, d.millionths)
	}
	d.moveToScaled()
	d.quotient.Add(d.quotient.Abs(&d.scaled), halfOutputScale)
	if d.quotient.QuoRem(&d.quotient, outputScale, &d.remainder); d.scaled.Sign() < 0 && d.quotient.Sign() > 0 {
		buffer = append(buffer, '-')
	}
	if d.quotient.QuoRem(&d.quotient, outputScale, &d.remainder); d.quotient.IsUint64() {
		buffer = strconv.AppendUint(buffer, d.quotient.Uint64(), 10)
	} else {
		buffer = d.quotient.Append(buffer, 10)
	}
	if d.remainder.Sign() == 0 {
		return buffer
	}
	return bytes.TrimRight(fmt.Appendf(buffer, ".%0*d", fractionDigitCount, d.remainder.Uint64()), "0")
}

func appendMillionths(buffer []byte, millionths int64) []byte {
	if millionths < 0 {
		buffer, millionths = append(buffer, '-'), -millionths
	}
	if buffer = strconv.AppendInt(buffer, millionths/million, 10); millionths%million == 0 {
		return buffer
	}
	// The leading 1 keeps the zeros after it.
	point := len(buffer)
	buffer = strconv.AppendInt(buffer, million+millionths%million, 10)
	buffer[point] = '.'
	return bytes.TrimRight(buffer, "0")
}

// AppendBinary appends the encoding of d, which is not empty.
func (d *Decimal) AppendBinary(buffer []byte) []byte {
	if d.scaled.Sign() == 0 {
		return binary.AppendVarint(append(buffer, millionthsTag), d.millionths)
	}
	d.moveToScaled()
	return appendInteger(buffer, &d.scaled)
}

// DecodeBinary sets d to the output of AppendBinary. Empty input is 0.
func (d *Decimal) DecodeBinary(encoded []byte) {
	if d.millionths = 0; len(encoded) == 0 || encoded[0] == millionthsTag {
		d.millionths, _ = binary.Varint(encoded[min(1, len(encoded)):])
		d.scaled.SetUint64(0)
		return
	}
	magnitude := encoded[1:]
	if len(magnitude) >= longLength {
		magnitude = magnitude[2:]
	}
	if encoded[0] >= zeroLengthTag {
		d.scaled.SetBytes(magnitude)
		return
	}
	d.magnitude = append(d.magnitude[:0], magnitude...)
	invertBytes(d.magnitude)
	d.scaled.Neg(d.scaled.SetBytes(d.magnitude))
}

// appendInteger appends a prefix-free encoding whose byte order is the numeric order.
func appendInteger(buffer []byte, integer *big.Int) []byte {
	length := (integer.BitLen() + 7) / 8
	buffer = append(buffer, byte(zeroLengthTag+integer.Sign()*min(length, longLength)))
	start := len(buffer)
	if length >= longLength {
		buffer = binary.BigEndian.AppendUint16(buffer, uint16(length))
	}
	buffer = slices.Grow(buffer, length)[:len(buffer)+length]
	integer.FillBytes(buffer[len(buffer)-length:])
	if integer.Sign() < 0 {
		invertBytes(buffer[start:])
	}
	return buffer
}

// appendSmallInteger is appendInteger for an int64.
func appendSmallInteger(buffer []byte, integer int64) []byte {
	magnitude := uint64(max(integer, -integer))
	length := (bits.Len64(magnitude) + 7) / 8
	if integer < 0 {
		buffer, magnitude = append(buffer, byte(zeroLengthTag-length)), ^magnitude
	} else {
		buffer = append(buffer, byte(zeroLengthTag+length))
	}
	return binary.BigEndian.AppendUint64(buffer, magnitude<<(64-8*length))[:len(buffer)+length]
}

func invertBytes(data []byte) {
	for i := range data {
		data[i] = ^data[i]
	}
}
