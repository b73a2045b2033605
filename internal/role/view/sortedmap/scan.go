package sortedmap

import (
	"bytes"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// RangeIterator visits the entries within bounds, in their order. It and they are valid until the next write.
type RangeIterator struct {
	bounds    keyspace.Bounds
	ascending Iterator
	// A descending one has yet to visit suffixes, each of which is a leaf from an entry on, and the leaves of blocks
	// through leafIndex of the last.
	suffixes  [][]byte
	blocks    []block
	leafIndex int
}

// Iterate may run concurrently with itself. A nil bounds.Upper is unbounded, unless bounds.IsReverse.
func (m *Map) Iterate(bounds keyspace.Bounds) RangeIterator {
	i := RangeIterator{bounds: bounds}
	switch {
	case m.blocks == nil:
	case bounds.IsReverse:
		blockIndex, leafIndex := m.locateLeaf(bounds.Upper)
		i.blocks, i.leafIndex = m.blocks[:blockIndex+1], leafIndex
	default:
		blockIndex, leafIndex := m.locateLeaf(bounds.Lower)
		i.ascending = m.seekInLeaf(blockIndex, leafIndex, bounds.Lower)
	}
	return i
}

// ReadNext returns the next entry, or a nil key at the end.
func (i *RangeIterator) ReadNext() (key, value []byte) {
	if !i.bounds.IsReverse {
		if key, value = i.ascending.ReadNext(nil); i.bounds.Upper != nil && bytes.Compare(key, i.bounds.Upper) >= 0 {
			return nil, nil
		}
		return key, value
	}
	for len(i.suffixes) == 0 {
		if len(i.blocks) == 0 {
			return nil, nil
		}
		i.readPreviousLeaf()
	}
	key, value, _ = cutEntry(i.suffixes[len(i.suffixes)-1])
	if i.suffixes = i.suffixes[:len(i.suffixes)-1]; bytes.Compare(key, i.bounds.Lower) < 0 {
		return nil, nil
	}
	return key, value
}

func (i *RangeIterator) readPreviousLeaf() {
	entries := i.blocks[len(i.blocks)-1].content[i.leafIndex].content
	end, _ := findEntry(entries, i.bounds.Upper)
	for entries = entries[:end]; len(entries) > 0; _, _, entries = cutEntry(entries) {
		i.suffixes = append(i.suffixes, entries)
	}
	if i.leafIndex--; i.leafIndex >= 0 {
		return
	}
	if i.blocks = i.blocks[:len(i.blocks)-1]; len(i.blocks) > 0 {
		i.leafIndex = len(i.blocks[len(i.blocks)-1].content) - 1
	}
}
