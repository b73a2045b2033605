package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
	"time"
)

// Tag identifies an optional field within one field list. Tags start at 1, and a released tag is never reused.
type Tag uint32

// endTag terminates a field list.
const endTag = 0

// Fields is a list of optional fields without its terminator. Each field is a Tag and a length-prefixed value, so a
// receiver skips the tags that it does not know. A field with the zero value is omitted, and an empty list is one byte.
//
//	buffer = codec.EndFields(codec.AppendUintField(buffer, tagDelay, delay))
//	delay = decoder.ReadFields().GetDuration(tagDelay)
//
// A sender may add a field at any time if a receiver that ignores it stays correct. Any other field may be sent only
// once the receiver is known to support it, from the negotiated service version or from the cluster version.
type Fields []byte

// AppendBytesField appends a field, unless value is empty.
func AppendBytesField[T ~[]byte | ~string](buffer []byte, tag Tag, value T) []byte {
	if len(value) == 0 {
		return buffer
	}
	return AppendBytes(AppendUint(buffer, tag), value)
}

// AppendUintField appends a field with the significant bytes of value in little-endian order, unless value is zero.
func AppendUintField[T Integer](buffer []byte, tag Tag, value T) []byte {
	if value == 0 {
		return buffer
	}
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(value))
	return AppendBytesField(buffer, tag, encoded[:(bits.Len64(uint64(value))+7)/8])
}

// AppendBoolField appends a field, unless value is false.
func AppendBoolField(buffer []byte, tag Tag, value bool) []byte {
	if !value {
		return buffer
	}
	return AppendUintField(buffer, tag, 1)
}

// EndFields terminates a field list, which may be empty.
func EndFields(buffer []byte) []byte { return append(buffer, endTag) }

// ReadFields reads a field list. The result aliases the input, and is nil for an empty or malformed list.
func (d *Decoder) ReadFields() Fields {
	if len(d.remaining) > 0 && d.remaining[0] == endTag {
		d.remaining = d.remaining[1:]
		return nil
	}
	for input := d.remaining; ; d.ReadBytes() {
		size := len(input) - len(d.remaining)
		if tag := d.ReadBoundedUint(math.MaxUint32); d.isMalformed {
			return nil
		} else if tag == endTag {
			return Fields(input[:size:size])
		}
	}
}

// SkipFields reads a field list in which the caller knows no tag.
func (d *Decoder) SkipFields() { d.ReadFields() }

// GetBytes returns the value of the first field with tag, or nil. It aliases f.
func (f Fields) GetBytes(tag Tag) []byte {
	for decoder := NewDecoder(f); len(decoder.remaining) > 0; {
		if fieldTag, value := Tag(decoder.ReadUint()), decoder.ReadBytes(); fieldTag == tag {
			return value
		}
	}
	return nil
}

// GetString returns a copy of the value of the field with tag, or "".
func (f Fields) GetString(tag Tag) string { return string(f.GetBytes(tag)) }

// GetUint returns the value of the field with tag, or 0. A value of more than 64 bits saturates.
func (f Fields) GetUint(tag Tag) uint64 {
	var encoded [8]byte
	value := f.GetBytes(tag)
	if copy(encoded[:], value) < len(value) {
		return math.MaxUint64
	}
	return binary.LittleEndian.Uint64(encoded[:])
}

// GetDuration returns the non-negative duration, in nanoseconds, of the field with tag, or 0. It saturates.
func (f Fields) GetDuration(tag Tag) time.Duration {
	return time.Duration(min(f.GetUint(tag), math.MaxInt64))
}

// GetBool reports whether the field with tag is present and true.
func (f Fields) GetBool(tag Tag) bool { return f.GetUint(tag) != 0 }
