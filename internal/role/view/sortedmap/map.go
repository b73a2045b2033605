// Package sortedmap is an ordered in-memory map of byte strings for view state.
//
// Entries are packed into leaves, so an entry costs no allocation and no pointer. The leaves form a sorted
// list of blocks. Unlike a library's B-tree, that can be searched for many keys at once with overlapping
// cache misses (journal/view-speed.md). TestMapMatchesSortedSlice checks it against a slice.
package sortedmap

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"unsafe"
)

const (
	// A leaf above maxLeafBytes is split unless it has one entry. One below minLeafBytes is merged.
	maxLeafBytes = 1 << 10
	minLeafBytes = maxLeafBytes / 4
	// spareLeafBytes is the capacity that a leaf gets beyond its entries.
	spareLeafBytes = maxLeafBytes / 8
	maxBlockLength = 128
)

// Map is used by one goroutine, except for Iterate. The zero value is empty.
type Map struct {
	// blocks each have the lower bound of their first leaf. That of the first block is empty.
	blocks []block
	// blockIndex and leafIndex locate the last leaf found, which the next call often needs too.
	blockIndex, leafIndex int
	entryBytes            int
	prefetcher            prefetcher
}

// node holds the keys from its lowerBound up to, but not including, that of the next node.
type node[T any] struct {
	lowerBound separator
	content    []T
	// isShared says that a clone reads the content of a leaf, so it must be copied before a write.
	isShared bool
}

type (
	// The content of a leaf is a Leaf.
	leaf  = node[byte]
	block = node[leaf]
)

// separator is a key with its first 16 bytes inline, so that most comparisons follow no pointer.
type separator struct {
	high, low uint64
	key       string
}

// newSeparator aliases key.
func newSeparator(key []byte) separator {
	var prefix [16]byte
	copy(prefix[:], key)
	return separator{high: binary.BigEndian.Uint64(prefix[:]), low: binary.BigEndian.Uint64(prefix[8:]), key: unsafe.String(unsafe.SliceData(key), len(key))}
}

func (s *separator) isBefore(other *separator) bool {
	if s.high != other.high {
		return s.high < other.high
	}
	return s.low < other.low || s.low == other.low && s.key < other.key
}

// findNode returns the index of the node that covers pivot.
func findNode[T any](nodes []node[T], pivot *separator) (index int) {
	for length := len(nodes); length > 1; length -= length / 2 {
		if !pivot.isBefore(&nodes[index+length/2].lowerBound) {
			index += length / 2
		}
	}
	return index
}

func (m *Map) locateLeaf(key []byte) (blockIndex, leafIndex int) {
	pivot := newSeparator(key)
	blockIndex = findNode(m.blocks, &pivot)
	return blockIndex, findNode(m.blocks[blockIndex].content, &pivot)
}

// coversKey takes any indexes. It is false for the last leaf of a block.
func (m *Map) coversKey(blockIndex, leafIndex int, pivot *separator) bool {
	if blockIndex >= len(m.blocks) || leafIndex+1 >= len(m.blocks[blockIndex].content) {
		return false
	}
	leaves := m.blocks[blockIndex].content[leafIndex:]
	return !pivot.isBefore(&leaves[0].lowerBound) && pivot.isBefore(&leaves[1].lowerBound)
}

// findLeaf sets blockIndex and leafIndex.
func (m *Map) findLeaf(key []byte) *leaf {
	if m.blocks == nil {
		m.blocks = []block{{content: []leaf{{}}}}
	}
	pivot := newSeparator(key)
	if m.prefetcher.hints != nil {
		if hint := m.prefetcher.getHint(&pivot); m.coversKey(int(hint.blockIndex), int(hint.leafIndex), &pivot) {
			m.blockIndex, m.leafIndex = int(hint.blockIndex), int(hint.leafIndex)
			return &m.blocks[m.blockIndex].content[m.leafIndex]
		}
	}
	if !m.coversKey(m.blockIndex, m.leafIndex, &pivot) {
		m.blockIndex, m.leafIndex = m.locateLeaf(key)
	}
	return &m.blocks[m.blockIndex].content[m.leafIndex]
}

func (m *Map) findWritableLeaf(key []byte) *leaf {
	l := m.findLeaf(key)
	if l.isShared {
		l.content, l.isShared = copyEntries(l.content, 0), false
	}
	return l
}

// Clone returns a copy for Iterate, which may be read while m is written. The two share their leaves.
func (m *Map) Clone() *Map {
	clone := &Map{blocks: slices.Clone(m.blocks)}
	for i, b := range m.blocks {
		clone.blocks[i].content = slices.Clone(b.content)
		for j := range b.content {
			b.content[j].isShared = true
		}
	}
	return clone
}

// Put stores copies of key and value.
func (m *Map) Put(key, value []byte) {
	l := m.findWritableLeaf(key)
	m.entryBytes -= len(l.content)
	l.content = Leaf(l.content).Put(key, value)
	m.entryBytes += len(l.content)
	if len(l.content) <= maxLeafBytes {
		return
	}
	leaves := splitLeaf(m.blocks[m.blockIndex].content, m.leafIndex)
	middle := len(leaves) / 2
	if len(leaves) > maxBlockLength {
		m.blocks = slices.Insert(m.blocks, m.blockIndex+1, block{lowerBound: leaves[middle].lowerBound, content: slices.Clone(leaves[middle:])})
		leaves, m.leafIndex = slices.Clone(leaves[:middle]), 0
	}
	m.blocks[m.blockIndex].content = leaves
}

// splitLeaf halves the leaf at index, at an entry boundary, until each part is small enough.
func splitLeaf(leaves []leaf, index int) []leaf {
	entries, boundary := leaves[index].content, 0
	for len(entries) > maxLeafBytes && boundary < len(entries)/2 {
		_, _, rest := cutEntry(entries[boundary:])
		if len(rest) == 0 {
			break
		}
		boundary = len(entries) - len(rest)
	}
	if boundary == 0 {
		return leaves
	}
	key, _, _ := cutEntry(entries[boundary:])
	leaves[index].content = copyEntries(entries[:boundary], 0)
	leaves = slices.Insert(leaves, index+1, leaf{lowerBound: newSeparator(slices.Clone(key)), content: copyEntries(entries[boundary:], 0)})
	return splitLeaf(splitLeaf(leaves, index+1), index)
}

// Delete removes the entry at key, if there is one.
func (m *Map) Delete(key []byte) {
	l := m.findWritableLeaf(key)
	m.entryBytes -= len(l.content)
	l.content = Leaf(l.content).Delete(key)
	m.entryBytes += len(l.content)
	b, next := &m.blocks[m.blockIndex], m.leafIndex+1
	switch {
	case next < len(b.content) && (len(l.content) == 0 || len(l.content) < minLeafBytes && len(l.content)+len(b.content[next].content) <= maxLeafBytes):
		l.content = append(copyEntries(l.content, len(b.content[next].content)), b.content[next].content...)
		if b.content = slices.Delete(b.content, next, next+1); len(b.content) < cap(b.content)/4 {
			b.content = slices.Clone(b.content)
		}
	case cap(l.content) > 2*(len(l.content)+minLeafBytes):
		l.content = copyEntries(l.content, 0)
	}
	if m.blockIndex > 0 && len(b.content) == 1 && len(b.content[0].content) == 0 {
		m.blocks, m.blockIndex = slices.Delete(m.blocks, m.blockIndex, m.blockIndex+1), 0
	}
}

// GetMemoryBytes estimates the map's memory. Spare capacity and the blocks add about half to the entries.
func (m *Map) GetMemoryBytes() int { return m.entryBytes + m.entryBytes/2 }

// Iterator visits entries in ascending order. It and they are valid until the next write.
type Iterator struct {
	// These remain of the current leaf, of the current block, and of the map.
	entries []byte
	leaves  []leaf
	blocks  []block
}

// Seek returns an Iterator over the entries whose key is at least start.
func (m *Map) Seek(start []byte) Iterator {
	m.findLeaf(start)
	return m.seekInLeaf(m.blockIndex, m.leafIndex, start)
}

func (m *Map) seekInLeaf(blockIndex, leafIndex int, start []byte) Iterator {
	leaves := m.blocks[blockIndex].content[leafIndex:]
	i := Leaf(leaves[0].content).Seek(start)
	i.leaves, i.blocks = leaves[1:], m.blocks[blockIndex+1:]
	return i
}

// ReadNext returns the next entry, or a nil key if there is none or its key does not start with prefix.
func (i *Iterator) ReadNext(prefix []byte) (key, value []byte) {
	for len(i.entries) == 0 {
		switch {
		case len(i.leaves) > 0:
			i.entries, i.leaves = i.leaves[0].content, i.leaves[1:]
		case len(i.blocks) > 0:
			i.leaves, i.blocks = i.blocks[0].content, i.blocks[1:]
		default:
			return nil, nil
		}
	}
	if key, value, i.entries = cutEntry(i.entries); !bytes.HasPrefix(key, prefix) {
		return nil, nil
	}
	return key, value
}

// ListPrefix yields the entries whose key starts with prefix, as an Iterator does.
func (m *Map) ListPrefix(prefix []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for entries := m.Seek(prefix); ; {
			if key, value := entries.ReadNext(prefix); key == nil || !yield(key, value) {
				return
			}
		}
	}
}
