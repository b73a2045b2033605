package viewlang

import (
	"errors"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/protocol/codec"
)

// A view's key adds no escapes, so a:b with c gives the same key as a with b:c. The view that renders a key therefore
// checks whether keyLayout.splitKey returns its values. If not, it records their boundaries, so that no group, no join
// and no pattern above takes the key for that of other values.

// boundariesMarker starts a row on its way to another view, if its boundaries precede its JSON.
const boundariesMarker = 2

var errAmbiguousPart = errors.New("a value in the output key contains the separator after it, so the view above " +
	"would split the key elsewhere; make it the last placeholder, or use another separator")

// BoundarySet has bit i for the end of part i of a key.
type BoundarySet uint64

// listBoundaries returns the boundaries around and between partCount parts from partIndex on.
func listBoundaries(partIndex, partCount int) (outer, inner BoundarySet) {
	start, end := BoundarySet(1)<<partIndex, BoundarySet(1)<<(partIndex+partCount)
	outer = (start | end) >> 1
	return outer, (end - start) &^ outer
}

// Consumer describes the view that reads the output of an Evaluator. Its zero value is none.
type Consumer struct {
	// isView says that failures keep their known fields, and rows their boundaries. See StripKnownFields.
	isView bool
	// comparesBoundaries says that it joins on the parts of the keys.
	comparesBoundaries bool
	// requiredBoundaries are those that it must find in each key.
	requiredBoundaries BoundarySet
}

// DescribeUse returns the view, which has the consumer above, as the consumer of the view called table.
func (d *Definition) DescribeUse(table string, above Consumer) Consumer {
	consumer := Consumer{isView: true}
	consumer.comparesBoundaries = slices.ContainsFunc(d.Joins, func(join Join) bool {
		return join.Table == table && join.key.layout.isAmbiguous
	})
	if table == d.FromTable {
		if consumer.requiredBoundaries = d.readBoundaries; above.comparesBoundaries || above.requiredBoundaries != 0 {
			consumer.requiredBoundaries |= d.copiedBoundaries
		}
	}
	return consumer
}

// findBoundaries sets e.boundaries for key, whose parts end at e.partEnds. It returns those that splitKey misses.
func (e *Evaluator) findBoundaries(layout *keyLayout, key string) (missed BoundarySet) {
	start, hasSeparator := len(layout.literals[0]), false
	for i, end := range e.partEnds[:len(e.partEnds)-1] {
		hasSeparator = hasSeparator || strings.Index(key[start:], layout.literals[i+1]) < end-start
		start = end + len(layout.literals[i+1])
	}
	if !hasSeparator {
		return 0
	}
	parts, _ := layout.splitKey(make([]string, 0, maxPlaceholderCount), key) // key has all literals.
	for i, end := range e.partEnds {
		if sumLengths(layout.literals[:i+1])+sumLengths(parts[:i+1]) != end {
			missed |= 1 << i
			e.boundaries = codec.AppendUint(codec.AppendUint(e.boundaries, i), end)
		}
	}
	return missed
}

// AttachBoundaries returns the output row value as another view must receive it.
func AttachBoundaries(value, boundaries []byte) []byte {
	_, value = cutBoundaries(value)
	return slices.Concat(codec.AppendBytes([]byte{boundariesMarker}, boundaries), value)
}

func cutBoundaries(value []byte) (boundaries, row []byte) {
	if len(value) == 0 || value[0] != boundariesMarker {
		return nil, value
	}
	return codec.CutBytes(value[1:])
}
