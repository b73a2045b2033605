package viewlang

import (
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// Comparison is one equality of a join between SQL columns. Source is zero if the view computes the value.
type Comparison struct {
	Source, Joined keyformat.Origin
	// IsTextual says that the join finds no other spelling of the value.
	IsTextual bool
	// RespellsTimestamps says that the join finds the other spelling of a timestamp, even if IsTextual.
	RespellsTimestamps bool
	// CanBeOtherRow says that equal columns do not make the joined row the SQL row of Source.
	CanBeOtherRow bool
	// HasOneSubstring says that exactly one side is a substring of its column, such as the date of a timestamp.
	HasOneSubstring bool
	// SourceSeparator is the UnescapedSeparator that Source omits.
	SourceSeparator byte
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
	mixesRows := d.canMixRows(join.key)
	for i, part := range parts {
		isKeyPart := isColumnwise
		if !isColumnwise {
			_, isKeyPart = join.key.expressions[i].getKeyPart()
		}
		convertsSpelling := join.convertsSpelling && (i > 0 || !hasPartitionedTag)
		comparison := Comparison{
			RespellsTimestamps: convertsSpelling && (part.Column != "" || isKeyPart && sources[i].Column != ""), CanBeOtherRow: part.IsGrouped || mixesRows,
		}
		for _, source := range sources[i].ListOrigins() {
			// Only the `from` row tells whether a string stands for a number or a boolean, and only for its own key.
			comparison.IsTextual = !convertsSpelling || !isKeyPart && source.Spelling != keyformat.SpellingField
			for _, target := range part.ListOrigins() {
				comparison.Source, comparison.Joined = source.GetWholeValue(), target.GetWholeValue()
				comparison.HasOneSubstring, comparison.SourceSeparator = source.IsSubstring != target.IsSubstring, source.UnescapedSeparator
				comparisons = append(comparisons, comparison)
			}
		}
	}
	for _, part := range joined.Parts {
		if !slices.ContainsFunc(parts, func(aligned keyformat.Part) bool {
			return aligned.Origin.GetWholeValue() == part.Origin.GetWholeValue()
		}) {
			comparisons = append(comparisons, Comparison{Joined: part.Origin.GetWholeValue()})
		}
	}
	return comparisons
}

// canMixRows reports whether two placeholders of a joined key can come from different SQL rows.
func (d *Definition) canMixRows(key *template) bool {
	if len(key.expressions) < 2 || key.usesOnlyKeyParts() && !slices.ContainsFunc(key.sources, isComputed) {
		return false
	}
	inputs := map[int]bool{}
	for _, placeholder := range key.expressions {
		for _, v := range placeholder.variables {
			input := v.index
			if v.kind == referenceKeyPart {
				input = 0
			}
			if inputs[input] = true; len(inputs) > 1 || d.inputLayouts[input].CombinesRows {
				return true
			}
		}
	}
	return false
}

// ListWholeValues returns the columns that are a whole row, and that a placeholder or a rank can return or an expression
// can take as text. It must follow ApplyKeyLayouts.
func (d *Definition) ListWholeValues() (columns []keyformat.Origin) {
	placeholders := slices.Clone(d.key.expressions)
	for _, join := range d.Joins {
		placeholders = append(placeholders, join.key.expressions...)
	}
	for _, placeholder := range append(placeholders, d.listRanks()...) {
		columns = append(columns, d.describeExpression(placeholder).ListOrigins()...)
	}
	for _, e := range d.expressions {
		for _, operand := range e.textOperands {
			columns = append(columns, d.describeReference(operand).ListOrigins()...)
		}
	}
	return slices.DeleteFunc(columns, func(column keyformat.Origin) bool { return column.Spelling != keyformat.SpellingValue })
}

// listRanks returns the expressions by which top, min and max order the rows.
func (d *Definition) listRanks() (ranks []*expression) {
	if d.rank != nil {
		ranks = append(ranks, d.rank)
	}
	for _, aggregate := range d.Aggregates {
		if aggregate.Function == FunctionMin || aggregate.Function == FunctionMax {
			ranks = append(ranks, aggregate.argument)
		}
	}
	return ranks
}

// ListOrderedColumns returns the columns whose whole value a rank, min, max or an ordering comparison can take.
// It must follow ApplyKeyLayouts.
func (d *Definition) ListOrderedColumns() (columns []keyformat.Origin) {
	for _, rank := range d.listRanks() {
		columns = append(columns, d.describeComparedValue(rank, rank.result).Columns...)
	}
	for _, e := range d.expressions {
		columns = append(columns, d.describeComparedValue(e, e.extremumOperands).Columns...)
	}
	for _, sides := range d.ListComparedValues() {
		if IsOrdering(sides[0].Operator) {
			columns = slices.Concat(columns, sides[0].Columns, sides[1].Columns)
		}
	}
	return slices.DeleteFunc(columns, func(column keyformat.Origin) bool { return column.IsSubstring })
}

// MemberRead is the access of a member by its name within the value of a SQL column.
type MemberRead struct {
	Column keyformat.Origin
	Name   string
}

// ListMemberReads returns those on constant paths. It must follow ApplyKeyLayouts.
func (d *Definition) ListMemberReads() (reads []MemberRead) {
	for _, target := range d.references {
		for i, name := range target.path {
			parent := d.describeReference(reference{kind: target.kind, index: target.index, path: target.path[:i]}).Origin
			if !isIndex(name) && parent.Column != "" {
				reads = append(reads, MemberRead{Column: parent, Name: name})
			}
		}
	}
	return reads
}

// ListOutputFields returns the fields of each of the view's rows, or nil if those are not objects with fixed names.
func (d *Definition) ListOutputFields() (names []string) {
	for _, aggregate := range d.Aggregates {
		names = append(names, parseFieldName(aggregate.Prefix))
	}
	for _, column := range d.columns {
		if column.prefix != "" && d.Kind == KindProjection {
			names = append(names, parseFieldName(column.prefix))
		}
	}
	return names
}

// listSeparators returns the literals of layout without the name of the table.
func listSeparators(layout keyformat.Layout) []string {
	literals := slices.Clone(layout.Literals)
	if len(literals) > 0 {
		_, literals[0], _ = strings.Cut(literals[0], ":")
	}
	return literals
}
