package catalog

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Comparison has the form `Column Operator operand`. Operator is >=, < or OPERATOR(schema.name).
type Comparison struct {
	Column, Operator string
	// ComparesText casts the column to text.
	ComparesText bool
}

// Condition selects the rows that meet all Comparisons with one of the lists of Operands.
type Condition struct {
	Comparisons []Comparison
	Operands    [][]string
}

// FormatQuery returns statements whose last result has the Columns of shape and then the OID of the leaf, for each row
// that meets condition.
func (r *Reader) FormatQuery(shape *Shape, condition Condition) string {
	columns := append(slices.Clone(shape.Columns), Column{Name: "tableoid"})
	if r.Role == "" {
		return formatDirectQuery(shape, columns, condition)
	}
	return fmt.Sprintf("SELECT %s(%d::oid, %d::oid::regclass, ARRAY[%s], ARRAY[%s], ARRAY[%s], ARRAY[%s], ARRAY[%s]); "+
		"SET LOCAL "+readerMemorySQL+"; FETCH ALL table_rows",
		r.Function, r.RoleOID, shape.OID,
		joinSQL(columns, ", ", func(column Column) string { return QuoteText(column.Name) }),
		joinSQL(condition.Comparisons, ", ", func(c Comparison) string { return QuoteText(c.Column) }),
		joinSQL(condition.Comparisons, ", ", func(c Comparison) string { return strconv.FormatBool(c.ComparesText) }),
		joinSQL(condition.Comparisons, ", ", func(c Comparison) string { return QuoteText(c.Operator) }),
		joinSQL(condition.Operands, ", ", func(operands []string) string { return "[" + joinSQL(operands, ", ", QuoteText) + "]" }))
}

func formatDirectQuery(shape *Shape, columns []Column, condition Condition) string {
	from := "ONLY " + shape.From
	if shape.IsPartitioned {
		from = shape.From
	}
	formatAlternative := func(operands []string) string {
		var terms []string
		for i, comparison := range condition.Comparisons {
			column := comparison.Column
			if column != "ctid" {
				column = QuoteName(column)
			}
			if comparison.ComparesText {
				column += "::text"
			}
			terms = append(terms, column+" "+comparison.Operator+" "+QuoteText(operands[i]))
		}
		return strings.Join(terms, " AND ")
	}
	return "SELECT " + joinSQL(columns, ", ", func(column Column) string { return QuoteName(column.Name) }) +
		" FROM " + from + " WHERE " + joinSQL(condition.Operands, " OR ", formatAlternative)
}

func joinSQL[T any](elements []T, separator string, format func(T) string) string {
	texts := make([]string, len(elements))
	for i, element := range elements {
		texts[i] = format(element)
	}
	return strings.Join(texts, separator)
}
