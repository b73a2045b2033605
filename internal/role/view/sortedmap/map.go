// Package sortedmap is an ordered in-memory map of byte strings for view state.
//
// Entries are packed into leaves of about a kilobyte, and a B-tree indexes only the leaves. So an entry
// costs no allocation and no pointer, and neighboring entries share their cache misses.
// TestMapMatchesSortedSlice checks it against a slice.
package sortedmap

import (
	"bytes"
	"encoding/binary"
	"iter"
	"runtime"
	"slices"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

const (
	// A leaf above maxLeafBytes is split unless it has one entry. One below minLeafBytes is merged.
	maxLeafBytes = 1 << 10
	minLeafBytes = maxLeafBytes / 4
	// spareLeafBytes is the capacity that a leaf gets beyond its entries.
	spareLeafBytes = maxLeafBytes / 8
	cacheLineBytes = 64
)

// Map is used by one goroutine, also for reads. The zero value is empty.
type Map struct {
	// leaves holds the lower bound of each leaf. That of the first is empty.
	leaves *btree.BTreeG[separator]
	// recent is the last leaf found, which the next call often needs too.
	recent      *leaf
	recentBound separator
	encoded     []byte
	entryBytes  int
}

// leaf holds the keys from its separator up to, but not including, upperBound.
type leaf struct {
	// upperBound is the separator of the next leaf, or zero.
	upperBound separator
	// entries are length-prefixed keys and values, in ascending key order.
	entries []byte
}

// separator is a key with its first 16 bytes inline, so that most comparisons follow no pointer.
type separator struct {
	high, low uint64
	key       string
	leaf      *leaf
}

func newSeparator(key string, l *leaf) separator {
	var prefix [16]byte
	copy(prefix[:], key)
	return separator{high: binary.BigEndian.Uint64(prefix[:]), low: binary.BigEndian.Uint64(prefix[8:]), key: key, leaf: l}
}

func isBefore(a, b separator) bool {
	if a.high != b.high {
		return a.high < b.high
	}
	return a.low < b.low || a.low == b.low && a.key < b.key
}

func (m *Map) findLeaf(key []byte) *leaf {
	if m.recent == nil {
		m.recent, m.leaves = &leaf{}, btree.NewBTreeGOptions(isBefore, btree.Options{NoLocks: true})
		m.leaves.Set(newSeparator("", m.recent))
	}
	pivot := newSeparator(unsafe.String(unsafe.SliceData(key), len(key)), nil)
	if isBefore(pivot, m.recentBound) || m.recent.upperBound.leaf != nil && !isBefore(pivot, m.recent.upperBound) {
		m.leaves.Descend(pivot, func(found separator) bool {
			m.recent, m.recentBound = found.leaf, found
			return false
		})
		m.recent.prefetchEntries()
	}
	return m.recent
}

// prefetchEntries overlaps the cache misses that a scan would take one after another.
func (l *leaf) prefetchEntries() {
	var checksum byte
	for offset := 0; offset < len(l.entries); offset += cacheLineBytes {
		checksum += l.entries[offset]
	}
	runtime.KeepAlive(checksum)
}

func (l *leaf) decodeEntry(offset int) (key, value []byte, end int) {
	decoder := codec.NewDecoder(l.entries[offset:])
	key, value = decoder.ReadBytes(), decoder.ReadBytes()
	return key, value, len(l.entries) - len(decoder.GetRemaining())
}

// findEntry returns the byte range of the entry at key, or else the empty range where it belongs.
func (l *leaf) findEntry(key []byte) (start, end int) {
	for start < len(l.entries) {
		entryKey, _, end := l.decodeEntry(start)
		switch order := bytes.Compare(entryKey, key); {
		case order == 0:
			return start, end
		case order > 0:
			return start, start
		}
		start = end
	}
	return start, start
}

func copyEntries(entries []byte, extraBytes int) []byte {
	return append(slices.Grow([]byte(nil), len(entries)+extraBytes+spareLeafBytes), entries...)
}

// Put stores copies of key and value.
func (m *Map) Put(key, value []byte) {
	l := m.findLeaf(key)
	start, end := l.findEntry(key)
	m.encoded = codec.AppendBytes(codec.AppendBytes(m.encoded[:0], key), value)
	if growth := len(m.encoded) - (end - start); growth > cap(l.entries)-len(l.entries) {
		l.entries = copyEntries(l.entries, growth)
	}
	m.entryBytes += len(m.encoded) - (end - start)
	l.entries = slices.Replace(l.entries, start, end, m.encoded...)
	m.splitLeaf(l)
}

// splitLeaf halves l at an entry boundary until each part is small enough.
func (m *Map) splitLeaf(l *leaf) {
	if len(l.entries) <= maxLeafBytes {
		return
	}
	boundary := 0
	for boundary < len(l.entries)/2 {
		_, _, end := l.decodeEntry(boundary)
		if end == len(l.entries) {
			break
		}
		boundary = end
	}
	if boundary == 0 {
		return
	}
	key, _, _ := l.decodeEntry(boundary)
	upper := &leaf{upperBound: l.upperBound, entries: copyEntries(l.entries[boundary:], 0)}
	l.upperBound, l.entries = newSeparator(string(key), upper), copyEntries(l.entries[:boundary], 0)
	m.leaves.Set(l.upperBound)
	m.splitLeaf(l)
	m.splitLeaf(upper)
}

// Delete removes the entry at key, if there is one.
func (m *Map) Delete(key []byte) {
	l := m.findLeaf(key)
	start, end := l.findEntry(key)
	m.entryBytes -= end - start
	l.entries = slices.Delete(l.entries, start, end)
	switch bound, next := l.upperBound, l.upperBound.leaf; {
	case next != nil && len(l.entries) == 0:
		l.upperBound, l.entries = next.upperBound, next.entries
		m.leaves.Delete(bound)
	case next != nil && len(l.entries) < minLeafBytes && len(l.entries)+len(next.entries) <= maxLeafBytes:
		l.upperBound, l.entries = next.upperBound, append(copyEntries(l.entries, len(next.entries)), next.entries...)
		m.leaves.Delete(bound)
	case cap(l.entries) > 2*(len(l.entries)+maxLeafBytes):
		l.entries = copyEntries(l.entries, 0)
	}
}

// GetMemoryBytes estimates the map's memory. Spare capacity and the tree add about half to the entries.
func (m *Map) GetMemoryBytes() int { return m.entryBytes + m.entryBytes/2 }

// ListPrefix yields the entries whose key starts with prefix, in ascending order. They are valid
// until the next write.
func (m *Map) ListPrefix(prefix []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		l := m.findLeaf(prefix)
		for offset, _ := l.findEntry(prefix); l != nil; l, offset = l.upperBound.leaf, 0 {
			for offset < len(l.entries) {
				var key, value []byte
				if key, value, offset = l.decodeEntry(offset); !bytes.HasPrefix(key, prefix) || !yield(key, value) {
					return
				}
			}
		}
	}
}
