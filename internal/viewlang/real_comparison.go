package viewlang

import (
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strconv"

	"github.com/expr-lang/expr/ast"
)

const realName = "real"

var errRealComparison = errors.New("SQL compares a real by its binary value, and a view by its decimal text; " +
	"quote a literal of at most 6 digits, as in `> '0.1'`, which is then a real in both; " +
	"or apply float() to the real, which accepts the difference; or give the column the type numeric")

// recordRealComparison adds to RealComparisons if the comparison of left and right can have another result in SQL.
func (c *compiler) recordRealComparison(left, right ast.Node) {
	if c.canRealComparisonDiffer(left, right) {
		c.recordDifferenceFromSQL(c.expression, errRealComparison)
	}
}

func (c *compiler) canRealComparisonDiffer(left, right ast.Node) bool {
	return c.hasRealLeaves(left) && !c.comparesAsReal(right) || c.hasRealLeaves(right) && !c.comparesAsReal(left)
}

func (c *compiler) hasRealLeaves(node ast.Node) bool {
	if list, isList := node.(*ast.ArrayNode); isList {
		return slices.ContainsFunc(list.Nodes, c.hasRealLeaves)
	}
	t, _ := unifyLeaves(c.compileNode(node).valueType)
	return t.getFloatName() == realName
}

// comparesAsReal reports whether each value of node has the same order beside the text of a real as it has in SQL
// beside the binary value.
func (c *compiler) comparesAsReal(node ast.Node) bool {
	switch n := node.(type) {
	case *ast.ArrayNode:
		return !slices.ContainsFunc(n.Nodes, func(element ast.Node) bool { return !c.comparesAsReal(element) })
	case *ast.UnaryNode:
		return c.comparesAsReal(n.Node)
	case *ast.IntegerNode, *ast.FloatNode:
		// SQL does not round an unquoted literal to a real.
		value, err := c.compileNode(node).run(nil)
		isRealText, isExact := classifyRealLiteral(fmt.Sprint(value))
		return err == nil && isRealText && isExact
	}
	t, _ := unifyLeaves(c.compileNode(node).valueType)
	if t.kind == kindLiteral {
		return !slices.ContainsFunc(t.literals, func(text string) bool {
			isRealText, _ := classifyRealLiteral(text)
			return !isRealText
		})
	}
	return t.getFloatName() == realName || t.kind != kindNumber && t.kind != kindJSON
}

// classifyRealLiteral reports whether text has the value of the nearest real's text, and whether it has that real's
// binary value. Both hold for text that is no finite number, such as NaN.
func classifyRealLiteral(text string) (isRealText, isExact bool) {
	literal, err := parseRatio(text)
	if err != nil {
		return true, true
	}
	nearest, isExact := literal.Float32()
	shortest, isFinite := new(big.Rat).SetString(strconv.FormatFloat(float64(nearest), 'g', -1, 32))
	return isFinite && shortest.Cmp(literal) == 0, isExact
}
