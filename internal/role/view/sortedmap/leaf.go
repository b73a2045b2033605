package sortedmap

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

// Leaf is length-prefixed keys and values, in ascending key order. By itself it is an ordered map for a few entries.
type Leaf []byte

func cutEntry(entries []byte) (key, value, rest []byte) {
	key, rest = codec.CutBytes(entries)
	value, rest = codec.CutBytes(rest)
	return key, value, rest
}

// loadHead returns the first eight bytes of key, or zero if it has fewer.
func loadHead(key []byte) uint64 {
	if len(key) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(key)
}

// findEntry returns the byte range of the entry at key, or else the empty range where it belongs.
func findEntry(entries, key []byte) (start, end int) {
	keyHead := loadHead(key)
	for ; start < len(entries); start = end {
		entryKey, rest := codec.CutBytes(entries[start:])
		_, rest = codec.CutBytes(rest)
		end = len(entries) - len(rest)
		if len(entryKey) >= 8 && loadHead(entryKey) < keyHead {
			continue
		}
		switch order := bytes.Compare(entryKey, key); {
		case order == 0:
			return start, end
		case order > 0:
			return start, start
		}
	}
	return start, start
}

func copyEntries(entries []byte, extraBytes int) []byte {
	return append(slices.Grow([]byte(nil), len(entries)+extraBytes+spareLeafBytes), entries...)
}

// Put stores copies of key and value, in the memory of l if that has room.
func (l Leaf) Put(key, value []byte) Leaf {
	start, end := findEntry(l, key)
	entryBytes := codec.CountUintBytes(len(key)) + len(key) + codec.CountUintBytes(len(value)) + len(value)
	growth := entryBytes - (end - start)
	if growth > cap(l)-len(l) {
		l = copyEntries(l, growth)
	}
	result := l[:len(l)+growth]
	copy(result[start+entryBytes:], l[end:])
	codec.AppendBytes(codec.AppendBytes(result[:start], key), value)
	return result
}

// Delete removes the entry at key, if there is one.
func (l Leaf) Delete(key []byte) Leaf {
	start, end := findEntry(l, key)
	return append(l[:start], l[end:]...)
}

// Seek returns an Iterator over the entries whose key is at least start.
func (l Leaf) Seek(start []byte) Iterator {
	offset, _ := findEntry(l, start)
	return Iterator{entries: l[offset:]}
}
