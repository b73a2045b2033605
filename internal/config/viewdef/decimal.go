package viewdef

import (
	"bytes"
	"fmt"
	"math/big"
	"slices"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"
)

const (
	fractionDigitCount = 18
	// maxNumberBits admits 100 integer digits, and leaves space for any sum within the 127 bytes that the
	// encoding can hold.
	maxNumberBits = 400

	// An encoded number starts with zeroLengthTag plus or minus its length. Strings sort after numbers.
	zeroLengthTag = 0x80
	stringTag     = 0xFF
)

var decimalScale = big.NewInt(1e18)

// Decimal is a fixed-point number with 18 fraction digits and any number of integer digits, so
// addition is exact. The zero value is 0. It holds scratch memory and is not safe for concurrent use.
type Decimal struct {
	scaled, quotient, remainder big.Int
	magnitude                   []byte
}

// parse sets d to a JSON number, truncated after 18 fraction digits.
func (d *Decimal) parse(text string) error {
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		d.scaled.Mul(d.quotient.SetInt64(integer), decimalScale)
		return nil
	}
	ratio, err := parseRatio(text)
	if err != nil || d.scaled.Quo(d.quotient.Mul(ratio.Num(), decimalScale), ratio.Denom()).BitLen() <= maxNumberBits {
		return err
	}
	return fmt.Errorf("number %.40s is out of range, expected at most 100 integer digits", text)
}

// Add adds term to d, or subtracts it if isNegated.
func (d *Decimal) Add(term *Decimal, isNegated bool) {
	if isNegated {
		d.scaled.Sub(&d.scaled, &term.scaled)
	} else {
		d.scaled.Add(&d.scaled, &term.scaled)
	}
}

// AppendJSON appends the shortest form of d without an exponent.
func (d *Decimal) AppendJSON(buffer []byte) []byte {
	d.quotient.QuoRem(&d.scaled, decimalScale, &d.remainder)
	if d.scaled.Sign() < 0 {
		buffer = append(buffer, '-')
	}
	if d.quotient.Abs(&d.quotient).IsUint64() {
		buffer = strconv.AppendUint(buffer, d.quotient.Uint64(), 10)
	} else {
		buffer = d.quotient.Append(buffer, 10)
	}
	if d.remainder.Sign() == 0 {
		return buffer
	}
	return bytes.TrimRight(fmt.Appendf(buffer, ".%0*d", fractionDigitCount, d.remainder.Abs(&d.remainder).Uint64()), "0")
}

// AppendBinary appends a prefix-free encoding of d whose byte order is the numeric order.
func (d *Decimal) AppendBinary(buffer []byte) []byte {
	length := (d.scaled.BitLen() + 7) / 8
	buffer = append(buffer, byte(zeroLengthTag+d.scaled.Sign()*length))
	start := len(buffer)
	buffer = slices.Grow(buffer, length)[:start+length]
	d.scaled.FillBytes(buffer[start:])
	if d.scaled.Sign() < 0 {
		invertBytes(buffer[start:])
	}
	return buffer
}

// DecodeBinary sets d to the output of AppendBinary. Empty input is 0.
func (d *Decimal) DecodeBinary(encoded []byte) {
	switch {
	case len(encoded) == 0:
		d.scaled.SetInt64(0)
	case encoded[0] >= zeroLengthTag:
		d.scaled.SetBytes(encoded[1:])
	default:
		d.magnitude = append(d.magnitude[:0], encoded[1:]...)
		invertBytes(d.magnitude)
		d.scaled.Neg(d.scaled.SetBytes(d.magnitude))
	}
}

// appendRank appends a prefix-free encoding of a number or a string whose byte order is the order
// of the values, or its reverse if isDescending. It leaves a number in d.
func (d *Decimal) appendRank(buffer []byte, value jsonValue, isDescending bool) ([]byte, error) {
	start := len(buffer)
	switch value.kind {
	case gjson.Number:
		if err := d.parse(value.text); err != nil {
			return buffer, err
		}
		buffer = d.AppendBinary(buffer)
	case gjson.String:
		buffer = append(append(buffer, stringTag), strings.ReplaceAll(value.decodeString(), "\x00", "\x00\xFF")...)
		buffer = append(buffer, 0, 0)
	default:
		return buffer, fmt.Errorf("cannot order by %.40s, expected a number or a string", appendValue(nil, value))
	}
	if isDescending {
		invertBytes(buffer[start:])
	}
	return buffer, nil
}

func invertBytes(data []byte) {
	for i := range data {
		data[i] = ^data[i]
	}
}
