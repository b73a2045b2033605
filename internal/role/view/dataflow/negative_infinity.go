package dataflow

import (
	"bytes"
	"slices"
)

// PostgreSQL's number -Infinity is a JSON string, and a builder does not know the types of columns. Its entries
// therefore have the rank of that string, which is right in a text column, and beside Infinity and NaN. A text column
// has no numbers, so in a term that has one they are output as the lowest value.

// recordNegativeInfinity reports whether rank is that of PostgreSQL's -Infinity, and then sets g.hasNegativeInfinity.
func (g *groupSet) recordNegativeInfinity(termNumber int, rank []byte) bool {
	view := g.stage.view
	isMatch := view.CanBaseRowsFail && bytes.Equal(rank, view.GetRankOrder(termNumber).NegativeInfinity)
	g.hasNegativeInfinity = g.hasNegativeInfinity || isMatch
	return isMatch
}

// findNegativeInfinity returns the prefix of the entries for -Infinity that start with g.entryKey, or nil if there are none.
func (g *groupSet) findNegativeInfinity(termNumber int) []byte {
	if !g.hasNegativeInfinity {
		return nil
	}
	prefix := slices.Concat(g.entryKey, g.stage.view.GetRankOrder(termNumber).NegativeInfinity)
	for range g.entries.ListPrefix(prefix) {
		return prefix
	}
	return nil
}

// hasNumber reports whether an entry that starts with g.entryKey has the rank of a number.
func (g *groupSet) hasNumber(termNumber int) bool {
	low, high := g.stage.view.GetRankOrder(termNumber).GetNumberRange()
	for key := range g.entries.ListFrom(slices.Concat(g.entryKey, []byte{low})) {
		return bytes.HasPrefix(key, g.entryKey) && key[len(g.entryKey)] <= high
	}
	return false
}

// visitEntries calls visit, until it returns false, for the entries that start with g.entryKey in the order of the output.
func (g *groupSet) visitEntries(termNumber int, visit func(key, value []byte) bool) {
	// visitRange visits the entries with prefix from start on. It ends before those with endPrefix, unless that is nil.
	visitRange := func(prefix, start, endPrefix []byte) bool {
		for key, value := range g.entries.ListFrom(start) {
			if !bytes.HasPrefix(key, prefix) || endPrefix != nil && bytes.HasPrefix(key, endPrefix) {
				break
			} else if !visit(key, value) {
				return false
			}
		}
		return true
	}
	infinity := g.findNegativeInfinity(termNumber)
	if infinity == nil || !g.hasNumber(termNumber) {
		visitRange(g.entryKey, g.entryKey, nil)
		return
	}
	isDescending := g.stage.view.GetRankOrder(termNumber).IsDescending
	if !isDescending && !visitRange(infinity, infinity, nil) {
		return
	}
	// A `from` key follows the rank, and starts with a table name, which is ASCII.
	if visitRange(g.entryKey, g.entryKey, infinity) && visitRange(g.entryKey, slices.Concat(infinity, []byte{0xFF}), nil) && isDescending {
		visitRange(infinity, infinity, nil)
	}
}

// isStableBoundary reports whether no entry after boundary, other than one for -Infinity, can change the top list whose
// entries start with g.entryKey. In descending order the numbers are stored after -Infinity, and output before it.
func (g *groupSet) isStableBoundary(boundary []byte) bool {
	order := g.stage.view.GetRankOrder(0)
	if len(boundary) == 0 || !order.IsDescending {
		return true
	}
	low, _ := order.GetNumberRange()
	infinity := g.findNegativeInfinity(0)
	return infinity == nil || bytes.Compare(boundary, infinity) < 0 || boundary[len(g.entryKey)] >= low
}
