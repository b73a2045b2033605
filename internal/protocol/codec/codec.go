// Package codec has the primitives of the binary wire and disk formats: unsigned varints,
// length-prefixed byte strings and lists of optional fields.
package codec

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"time"
)

// ErrMalformed reports input that ends early, has trailing bytes or holds an impossible value.
var ErrMalformed = errors.New("malformed binary encoding")

// Integer is a type whose non-negative values are encoded as unsigned integers.
type Integer interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64
}

// AppendUint appends an unsigned varint.
func AppendUint[T Integer](buffer []byte, value T) []byte {
	return binary.AppendUvarint(buffer, uint64(value))
}

// CountUintBytes returns the length of what AppendUint appends.
func CountUintBytes[T Integer](value T) int { return (bits.Len64(uint64(value)|1) + 6) / 7 }

// AppendBytes appends a length-prefixed byte string.
func AppendBytes[T ~[]byte | ~string](buffer []byte, value T) []byte {
	return append(AppendUint(buffer, len(value)), value...)
}

// AppendBool appends one byte, 0 or 1.
func AppendBool(buffer []byte, value bool) []byte {
	if value {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}

// CutUint returns the varint that starts input, and the rest. It is inlined and checks nothing, so input
// must have been encoded by this process.
func CutUint(input []byte) (value uint64, rest []byte) {
	for i := 0; ; i++ {
		value |= uint64(input[i]&0x7f) << (7 * i & 63)
		if input[i] < 0x80 {
			return value, input[i+1:]
		}
	}
}

// CutBytes is as CutUint, for a length-prefixed byte string.
func CutBytes(input []byte) (value, rest []byte) {
	length, rest := CutUint(input)
	return rest[:length:length], rest[length:]
}

// Decoder reads fields in order. After the first malformed field it returns zero values, so a
// caller checks Finish once. Byte strings alias the input.
type Decoder struct {
	remaining   []byte
	isMalformed bool
}

// NewDecoder returns a Decoder of input.
func NewDecoder(input []byte) Decoder { return Decoder{remaining: input} }

// ReadUint reads an unsigned varint.
func (d *Decoder) ReadUint() uint64 {
	if len(d.remaining) > 1 && d.remaining[0] < 0x80 {
		value := d.remaining[0]
		d.remaining = d.remaining[1:]
		return uint64(value)
	}
	return d.readLongUint()
}

func (d *Decoder) readLongUint() uint64 {
	value, size := binary.Uvarint(d.remaining)
	if size <= 0 {
		d.MarkMalformed()
		return 0
	}
	d.remaining = d.remaining[size:]
	return value
}

// ReadBoundedUint reads an unsigned varint that must not exceed limit.
func (d *Decoder) ReadBoundedUint(limit uint64) uint64 {
	value := d.ReadUint()
	if value > limit {
		d.MarkMalformed()
		return 0
	}
	return value
}

// ReadCount reads the length of a list whose elements each take at least one byte.
func (d *Decoder) ReadCount() int { return int(d.ReadBoundedUint(uint64(len(d.remaining)))) }

// ReadDuration reads a non-negative duration in nanoseconds.
func (d *Decoder) ReadDuration() time.Duration { return time.Duration(d.ReadBoundedUint(1<<63 - 1)) }

// ReadBool reads one byte, 0 or 1.
func (d *Decoder) ReadBool() bool { return d.ReadBoundedUint(1) == 1 }

// ReadBytes reads a length-prefixed byte string.
func (d *Decoder) ReadBytes() []byte {
	length := d.ReadUint()
	if length > uint64(len(d.remaining)) {
		d.MarkMalformed()
		return nil
	}
	value := d.remaining[:length:length]
	d.remaining = d.remaining[length:]
	return value
}

// ReadString reads a length-prefixed byte string and copies it.
func (d *Decoder) ReadString() string { return string(d.ReadBytes()) }

// SkipZeroPair consumes two zero integers, if they are next, and reports whether it did.
func (d *Decoder) SkipZeroPair() bool {
	if len(d.remaining) <= 2 || binary.LittleEndian.Uint16(d.remaining) != 0 {
		return false
	}
	d.remaining = d.remaining[2:]
	return true
}

// GetRemaining returns the unread input without consuming it.
func (d *Decoder) GetRemaining() []byte { return d.remaining }

// ReadRemaining consumes and returns the unread input.
func (d *Decoder) ReadRemaining() []byte {
	remaining := d.remaining
	d.remaining = nil
	return remaining
}

// MarkMalformed rejects the input.
func (d *Decoder) MarkMalformed() { d.remaining, d.isMalformed = nil, true }

// IsMalformed reports whether a field has been rejected.
func (d *Decoder) IsMalformed() bool { return d.isMalformed }

// Finish returns ErrMalformed unless every field was valid and the input is consumed.
func (d *Decoder) Finish() error {
	if d.isMalformed || len(d.remaining) > 0 {
		return ErrMalformed
	}
	return nil
}
