package rowcache

import (
	"bytes"
	"encoding/binary"
	"math/bits"

	"github.com/zeebo/xxh3"
)

// maxShortPrefixBytes is the length of the longest prefix that a prefixID holds whole.
const maxShortPrefixBytes = 16

// prefixID stands for the start of a key through its first "}", so that finding a partition takes a few instructions.
// It is zero for a key without one. It holds the bytes of a short prefix, and the hash of a longer one.
type prefixID struct {
	low, high uint64
	length    int
}

// maskThroughBrace selects the bytes of word through its first "}". It is zero if there is none.
func maskThroughBrace(word uint64) uint64 {
	const lowBits, highBits = 0x0101010101010101, 0x8080808080808080
	differences := word ^ '}'*lowBits
	if matches := (differences - lowBits) &^ differences & highBits; matches != 0 {
		return matches ^ (matches - 1)
	}
	return 0
}

func identifyPrefix(key []byte) prefixID {
	var low, high uint64
	switch {
	case len(key) >= maxShortPrefixBytes:
		low, high = binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[8:])
	case len(key) >= 8:
		low, high = binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[len(key)-8:])>>(8*(16-len(key)))
	default:
		for i, b := range key {
			low |= uint64(b) << (8 * i)
		}
	}
	if mask := maskThroughBrace(low); mask != 0 {
		return prefixID{low: low & mask, length: bits.Len64(mask) / 8}
	}
	if mask := maskThroughBrace(high); mask != 0 {
		return prefixID{low: low, high: high & mask, length: 8 + bits.Len64(mask)/8}
	}
	if length := bytes.IndexByte(key, '}') + 1; length > 0 {
		return prefixID{low: xxh3.Hash(key[:length]), length: length}
	}
	return prefixID{}
}

func (id prefixID) computeHash(seed uint64) uint64 {
	high, low := bits.Mul64(id.low^seed, id.high^bits.RotateLeft64(seed, 32))
	return high ^ low
}
