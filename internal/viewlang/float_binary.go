package viewlang

import (
	"errors"
	"math/big"
	"slices"

	"github.com/expr-lang/expr/ast"
)

var errFloatOverflow = errors.New("a number exceeds the range of its float type")

// sqlNumber is a number that is computed as in SQL. The value of a float is exactly its binary value.
type sqlNumber struct {
	*program
	// bitCount is 32 for a real, 64 for a double precision, and 0 for an exact number.
	bitCount           int
	hasFloatArithmetic bool
}

// compileComparedOperands gives the operands of a comparison their binary values if the decimal texts can have another
// result than SQL, and SQL's type of each node is known. Only a stored view has such a comparison.
func (c *compiler) compileComparedOperands(n *ast.BinaryNode) (left, right *program) {
	left, right = c.compileNode(n.Left), c.compileNode(n.Right)
	if !c.definition.HasCanonicalText || len(c.definition.RealComparisons) == 0 && !c.canRealComparisonDiffer(n.Left, n.Right) {
		return left, right
	}
	a, b := c.compileSQLNumber(n.Left), c.compileSQLNumber(n.Right)
	if a == nil || b == nil || !a.hasFloatArithmetic && !b.hasFloatArithmetic && !c.canRealComparisonDiffer(n.Left, n.Right) {
		return left, right
	}
	c.comparesBinaryValues = true
	return roundToFloat(n, a.program, 64), roundToFloat(n, b.program, 64)
}

// compileSQLNumber returns nil unless node consists of number columns, literals, signs, +, -, *, / and `??` with a literal.
func (c *compiler) compileSQLNumber(node ast.Node) *sqlNumber {
	compiled := c.compileNode(node)
	switch n := node.(type) {
	case *ast.IntegerNode, *ast.FloatNode:
		return &sqlNumber{program: compiled}
	case *ast.UnaryNode:
		operand := c.compileSQLNumber(n.Node)
		if operand == nil || n.Operator != "-" {
			return nil
		}
		operand.program = newCall(n, unaryOperators[n.Operator], operand.checkTypes(n, typeNumber))
		return operand
	case *ast.BinaryNode:
		if !slices.Contains([]string{"+", "-", "*", "/", "??"}, n.Operator) {
			return nil
		}
		if a, b := c.compileSQLNumber(n.Left), c.compileSQLNumber(n.Right); a != nil && b != nil {
			return combineSQLNumbers(n, a, b)
		}
		return nil
	}
	// A floatName marks a choice or a result of a view below, whose type in SQL is unknown.
	t := compiled.valueType
	if compiled.variable == nil || t.kind != kindNumber || t.sqlName == "" || t.floatName != "" {
		return nil
	}
	bitCount := map[string]int{realName: 32, doubleName: 64}[t.sqlName]
	return &sqlNumber{program: roundToFloat(node, compiled.decode(node), bitCount), bitCount: bitCount}
}

func combineSQLNumbers(n *ast.BinaryNode, a, b *sqlNumber) *sqlNumber {
	if n.Operator == "??" {
		if !b.isConstant {
			return nil
		}
		a.program = newShortCircuit(numberType, a.program, roundToFloat(n, b.program, a.bitCount), nil)
		return a
	}
	// SQL computes in real only if both operands are reals.
	bitCount := a.bitCount
	if b.bitCount != bitCount {
		bitCount = 64
	}
	exact := newCall(n, binaryOperators[n.Operator],
		roundToFloat(n, a.program, bitCount).checkTypes(n, typeNumber), roundToFloat(n, b.program, bitCount).checkTypes(n, typeNumber))
	return &sqlNumber{program: roundToFloat(n, exact, bitCount).cloneWithType(numberType), bitCount: bitCount, hasFloatArithmetic: bitCount > 0}
}

// roundToFloat rounds a finite number to the nearest float of bitCount bits, unless bitCount is 0.
func roundToFloat(node ast.Node, number *program, bitCount int) *program {
	if bitCount == 0 {
		return number
	}
	return number.convert(node, func(value any) (any, error) {
		if getType(value) != typeNumber {
			return value, nil
		}
		ratio, _ := convertToRatio(value)
		nearest, _ := ratio.Float64()
		if bitCount == 32 {
			single, _ := ratio.Float32()
			nearest = float64(single)
		}
		if ratio = new(big.Rat).SetFloat64(nearest); ratio == nil {
			return nil, errFloatOverflow
		}
		return convertToOperand(ratio)
	})
}
