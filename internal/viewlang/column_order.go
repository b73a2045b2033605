package viewlang

import (
	"github.com/expr-lang/expr/ast"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

// ColumnOrder says that a view orders the text of a collated SQL column by a language, or that of any SQL column
// without `collate`, and so expects the order of SQL.
type ColumnOrder struct {
	Field yamlfile.Field
	// Collation is Column.Collation, and Language the value of `collate`. Both are empty in the second case.
	Collation, Language string
	// DiffersFromICU says that ICU is known to order letters of Language in another way.
	DiffersFromICU bool
}

// recordColumnOrder takes the ordered nodes of e. One that is a call of string() asks only for the order of the language.
func (c *checker) recordColumnOrder(e *expression, order *collation, nodes ...ast.Node) {
	for _, node := range nodes {
		if call, isCall := node.(*ast.BuiltinNode); isCall && call.Name == "string" {
			continue
		}
		if t, _ := unifyLeaves(e.programs[node].valueType); order == nil && t.kind == kindText && t.sqlName != "" {
			c.definition.ColumnOrders = append(c.definition.ColumnOrders, ColumnOrder{Field: e.field})
		} else if order.isLinguistic() && t.collation != "" {
			c.definition.ColumnOrders = append(c.definition.ColumnOrders, ColumnOrder{
				Field: e.field, Collation: t.collation, Language: order.name, DiffersFromICU: order.rules.differsFromICU,
			})
		}
	}
}
