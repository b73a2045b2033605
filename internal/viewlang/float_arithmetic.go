package viewlang

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/expr-lang/expr/ast"
)

const doubleName = "double precision"

// floatUse says what SQL's counterpart of a function does with a float. Zero needs no check.
type floatUse uint8

const (
	// floatUseExact returns a float of the same type, which has the decimal text of the view's result.
	floatUseExact floatUse = iota + 1
	// floatUseRounded computes with the binary value.
	floatUseRounded
)

const floatRepair = "apply float() to it, as in `float(row.share)` or `float(row.share ?? 0)`, which accepts the difference; " +
	"or give the column the type numeric"

var (
	errFloatArithmetic = errors.New("SQL computes with the binary value of a float, and a view with its decimal text; " + floatRepair)
	errRealChoice      = errors.New("SQL converts a real and another number to one binary type when it chooses between them, " +
		"and a view keeps the real's decimal text; " + floatRepair)
)

// getFloatName returns realName or doubleName if the value can be a float of that SQL type, and otherwise "".
func (t *valueType) getFloatName() string {
	if t.floatName == "" && (t.sqlName == realName || t.sqlName == doubleName) {
		return t.sqlName
	}
	return t.floatName
}

// mergeFloatNames prefers realName, which has the stricter checks.
func mergeFloatNames(a, b *valueType) string {
	if a.getFloatName() == realName {
		return realName
	}
	return cmp.Or(b.getFloatName(), a.getFloatName())
}

func (c *checker) recordDifferenceFromSQL(e *expression, cause error) {
	located := e.field.LocateError(cause)
	if !slices.ContainsFunc(c.definition.RealComparisons, func(err error) bool { return err.Error() == located.Error() }) {
		c.definition.RealComparisons = append(c.definition.RealComparisons, located)
	}
}

// recordFloatArithmetic adds to RealComparisons if an operand of arithmetic in e can be a float.
func (c *checker) recordFloatArithmetic(e *expression, operand *valueType) {
	if leaf, _ := unifyLeaves(operand); leaf.getFloatName() != "" {
		c.recordDifferenceFromSQL(e, errFloatArithmetic)
	}
}

// recordRealChoice adds to RealComparisons if SQL changes one of nodes when it gives them a common type.
func (c *compiler) recordRealChoice(nodes ...ast.Node) {
	if slices.ContainsFunc(nodes, c.hasRealLeaves) && slices.ContainsFunc(nodes, c.changesBesideReal) {
		c.recordDifferenceFromSQL(c.expression, errRealChoice)
	}
}

// changesBesideReal differs from comparesAsReal, because SQL rounds a literal to a real when it chooses one.
func (c *compiler) changesBesideReal(node ast.Node) bool {
	switch n := node.(type) {
	case *ast.ArrayNode:
		return slices.ContainsFunc(n.Nodes, c.changesBesideReal)
	case *ast.UnaryNode:
		return c.changesBesideReal(n.Node)
	case *ast.IntegerNode, *ast.FloatNode:
		value, err := c.compileNode(node).run(nil)
		isRealText, _ := classifyRealLiteral(fmt.Sprint(value))
		return err != nil || !isRealText
	}
	return !c.comparesAsReal(node)
}
