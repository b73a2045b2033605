package viewlang

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"
	"strconv"
)

const (
	fractionDigitCount = 18

	// An encoded integer starts with zeroLengthTag plus or minus its length. From longLength on, the length follows
	// in two bytes.
	zeroLengthTag = 0x80
	longLength    = 120
)

var (
	outputScale     = big.NewInt(1e18)
	halfOutputScale = big.NewInt(5e17)
	decimalScale    = new(big.Int).Mul(outputScale, outputScale)
)

// Decimal is a fixed-point number with any number of integer digits, so addition is exact. It has twice the fraction
// digits of its output, so the truncation of terms does not show in their sum. The zero value is 0. It holds scratch
// memory and is not safe for concurrent use.
type Decimal struct {
	scaled, quotient, remainder big.Int
	magnitude                   []byte
}

// setNumber sets d to a number, truncated after 2*fractionDigitCount fraction digits.
func (d *Decimal) setNumber(number jsonValue) error {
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
		d.scaled.Sub(&d.scaled, &term.scaled)
	} else {
		d.scaled.Add(&d.scaled, &term.scaled)
	}
}

// AppendJSON appends the shortest form of d without an exponent, rounded to fractionDigitCount digits.
func (d *Decimal) AppendJSON(buffer []byte) []byte {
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

// AppendBinary appends the encoding of d, which is not empty.
func (d *Decimal) AppendBinary(buffer []byte) []byte { return appendInteger(buffer, &d.scaled) }

// DecodeBinary sets d to the output of AppendBinary. Empty input is 0.
func (d *Decimal) DecodeBinary(encoded []byte) {
	if len(encoded) == 0 {
		d.scaled.SetInt64(0)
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

func invertBytes(data []byte) {
	for i := range data {
		data[i] = ^data[i]
	}
}
