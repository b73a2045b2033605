package keyspace

import (
	"bytes"
	"slices"
)

// Bounds selects the keys from Lower up to, but not including, Upper, in ascending or descending byte order.
type Bounds struct {
	Lower, Upper []byte
	IsReverse    bool
}

// Contains reports whether key is within b.
func (b *Bounds) Contains(key []byte) bool {
	return bytes.Compare(b.Lower, key) <= 0 && bytes.Compare(key, b.Upper) < 0
}

// ComputePrefixEnd returns the lowest key above all that start with prefix, or nil if prefix has only 0xff bytes.
func ComputePrefixEnd(prefix []byte) []byte {
	for i, b := range slices.Backward(prefix) {
		if b != 0xff {
			return append(slices.Clip(prefix[:i]), b+1)
		}
	}
	return nil
}
