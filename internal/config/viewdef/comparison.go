package viewdef

import (
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/config/keyformat"
)

// Comparison is one equality of a join between SQL columns. Source is zero if the view computes the value.
type Comparison struct {
	Source, Joined keyformat.Origin
	// IsTextual says that the join finds no other spelling of the value.
	IsTextual bool
	// IsGrouped says that the joined row combines several rows by the text of Joined.
	IsGrouped bool
}

// ListComparisons returns the equalities of the join at joinIndex. It must follow ApplyKeyLayouts.
func (d *Definition) ListComparisons(joinIndex int) (comparisons []Comparison) {
	join, from, joined := &d.Joins[joinIndex], d.inputLayouts[0], d.inputLayouts[1+joinIndex]
	sources, parts := join.key.sources, join.key.parts
	isColumnwise := join.Mapping != nil && len(from.Parts) > 0 && slices.Equal(listSeparators(from), listSeparators(joined))
	if isColumnwise {
		// The keys correspond column by column, even if one placeholder spans several.
		sources, parts = from.Parts, joined.Parts
	}
	hasPartitionedTag := strings.HasSuffix(join.key.literals[0], "{") && d.PreservesHashTag(join.Table)
	for i, part := range parts {
		for _, source := range sources[i].ListOrigins() {
			for _, target := range part.ListOrigins() {
				comparisons = append(comparisons, Comparison{Source: source, Joined: target, IsTextual: !join.convertsSpelling || i == 0 && hasPartitionedTag, IsGrouped: part.IsGrouped})
			}
		}
	}
	for _, part := range joined.Parts {
		if !slices.ContainsFunc(parts, func(aligned keyformat.Part) bool { return aligned.Origin == part.Origin }) {
			comparisons = append(comparisons, Comparison{Joined: part.Origin})
		}
	}
	return comparisons
}

// listSeparators returns the literals of layout without the name of the table.
func listSeparators(layout keyformat.Layout) []string {
	literals := slices.Clone(layout.Literals)
	if len(literals) > 0 {
		_, literals[0], _ = strings.Cut(literals[0], ":")
	}
	return literals
}
