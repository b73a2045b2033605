package sortedmap

import (
	"bytes"
	"slices"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// typicalLeafLength is the number of entries up to which a reverse scan allocates nothing.
const typicalLeafLength = 64

// Scan passes the entries within bounds to visit, in their order, until it returns false. A nil bounds.Upper is
// unbounded in an ascending scan. It reports whether it has reached the end of bounds.
func (m *Map) Scan(bounds keyspace.Bounds, visit func(key, value []byte) bool) (isComplete bool) {
	if m.blocks == nil {
		return true
	}
	if bounds.IsReverse {
		return m.scanReverse(bounds, visit)
	}
	blockIndex, leafIndex := m.locateLeaf(bounds.Lower)
	for entries := m.seekInLeaf(blockIndex, leafIndex, bounds.Lower); ; {
		key, value := entries.ReadNext(nil)
		if key == nil || bounds.Upper != nil && bytes.Compare(key, bounds.Upper) >= 0 {
			return true
		} else if !visit(key, value) {
			return false
		}
	}
}

func (m *Map) scanReverse(bounds keyspace.Bounds, visit func(key, value []byte) bool) (isComplete bool) {
	blockIndex, leafIndex := m.locateLeaf(bounds.Upper)
	// suffixes holds the rest of a leaf from each of its entries on.
	suffixes := make([][]byte, 0, typicalLeafLength)
	for {
		entries := m.blocks[blockIndex].content[leafIndex].content
		end, _ := findEntry(entries, bounds.Upper)
		for entries, suffixes = entries[:end], suffixes[:0]; len(entries) > 0; _, _, entries = cutEntry(entries) {
			suffixes = append(suffixes, entries)
		}
		for _, suffix := range slices.Backward(suffixes) {
			if key, value, _ := cutEntry(suffix); bytes.Compare(key, bounds.Lower) < 0 {
				return true
			} else if !visit(key, value) {
				return false
			}
		}
		if leafIndex--; leafIndex >= 0 {
			continue
		}
		if blockIndex--; blockIndex < 0 {
			return true
		}
		leafIndex = len(m.blocks[blockIndex].content) - 1
	}
}
