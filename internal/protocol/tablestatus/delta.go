package tablestatus

import (
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

// AppendDelta appends value as the lengths of the prefix and the suffix that it shares with base, and the bytes
// between. A bulk change usually alters one field of each row.
func AppendDelta(buffer, base, value []byte) []byte {
	prefixLength, suffixLength, maxLength := 0, 0, min(len(base), len(value))
	for prefixLength < maxLength && base[prefixLength] == value[prefixLength] {
		prefixLength++
	}
	for prefixLength+suffixLength < maxLength && base[len(base)-1-suffixLength] == value[len(value)-1-suffixLength] {
		suffixLength++
	}
	buffer = codec.AppendUint(codec.AppendUint(buffer, prefixLength), suffixLength)
	return append(buffer, value[prefixLength:len(value)-suffixLength]...)
}

// ApplyDelta appends the value of a result of AppendDelta to buffer. It returns nil only if delta does not fit base.
func ApplyDelta(buffer, base, delta []byte) []byte {
	decoder := codec.NewDecoder(delta)
	prefix := base[:decoder.ReadBoundedUint(uint64(len(base)))]
	suffix := base[len(base)-int(decoder.ReadBoundedUint(uint64(len(base)))):]
	middle := decoder.ReadRemaining()
	if decoder.IsMalformed() {
		return nil
	}
	buffer = slices.Grow(buffer, 1+len(prefix)+len(middle)+len(suffix))
	return append(append(append(buffer, prefix...), middle...), suffix...)
}
