// Package sortedmap is an ordered in-memory map of byte strings for view state.
//
// Entries are packed into leaves of about a kilobyte, and a B-tree indexes only the leaves. So an entry
// costs no allocation and no pointer, and neighboring entries share their cache misses.
// TestMapMatchesSortedSlice checks it against a slice.
package sortedmap

import (
	"bytes"
	"iter"
	"slices"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/betterfield/freshpath/internal/codec"
)

const (
	// A leaf above maxLeafBytes is split unless it has one entry. One below minLeafBytes is merged.
	maxLeafBytes = 1 << 10
	minLeafBytes = maxLeafBytes / 4
	// spareLeafBytes is the capacity that a leaf gets beyond its entries.
	spareLeafBytes = maxLeafBytes / 8
)

// Map is used by one goroutine, also for reads. The zero value is empty.
type Map struct {
	// leaves maps each leaf's lowerBound to it. That of the first is empty.
	leaves btree.Map[string, *leaf]
	// recent is the last leaf found, which the next call often needs too.
	recent  *leaf
	encoded []byte
}

// leaf holds the keys from lowerBound up to, but not including, that of next.
type leaf struct {
	lowerBound string
	next       *leaf
	// entries are length-prefixed keys and values, in ascending key order.
	entries []byte
}

func (m *Map) findLeaf(key []byte) *leaf {
	if m.recent == nil {
		m.recent = &leaf{}
		m.leaves.Set("", m.recent)
	}
	pivot := unsafe.String(unsafe.SliceData(key), len(key))
	if pivot < m.recent.lowerBound || m.recent.next != nil && pivot >= m.recent.next.lowerBound {
		m.leaves.Descend(pivot, func(_ string, found *leaf) bool {
			m.recent = found
			return false
		})
	}
	return m.recent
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
	upper := &leaf{lowerBound: string(key), next: l.next, entries: copyEntries(l.entries[boundary:], 0)}
	l.next, l.entries = upper, copyEntries(l.entries[:boundary], 0)
	m.leaves.Set(upper.lowerBound, upper)
	m.splitLeaf(l)
	m.splitLeaf(upper)
}

// Delete removes the entry at key, if there is one.
func (m *Map) Delete(key []byte) {
	l := m.findLeaf(key)
	start, end := l.findEntry(key)
	l.entries = slices.Delete(l.entries, start, end)
	switch next := l.next; {
	case next != nil && len(l.entries) == 0:
		l.next, l.entries = next.next, next.entries
		m.leaves.Delete(next.lowerBound)
	case next != nil && len(l.entries) < minLeafBytes && len(l.entries)+len(next.entries) <= maxLeafBytes:
		l.next, l.entries = next.next, append(copyEntries(l.entries, len(next.entries)), next.entries...)
		m.leaves.Delete(next.lowerBound)
	case cap(l.entries) > 2*(len(l.entries)+maxLeafBytes):
		l.entries = copyEntries(l.entries, 0)
	}
}

// ListPrefix yields the entries whose key starts with prefix, in ascending order. They are valid
// until the next write.
func (m *Map) ListPrefix(prefix []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		l := m.findLeaf(prefix)
		for offset, _ := l.findEntry(prefix); l != nil; l, offset = l.next, 0 {
			for offset < len(l.entries) {
				var key, value []byte
				if key, value, offset = l.decodeEntry(offset); !bytes.HasPrefix(key, prefix) || !yield(key, value) {
					return
				}
			}
		}
	}
}
