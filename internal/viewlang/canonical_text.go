package viewlang

import (
	"github.com/expr-lang/expr/ast"

	"github.com/betterfield/freshpath/internal/viewlang/scalar"
)

// hasWriterSpelling reports whether a value of t is a date or a time in whichever spelling its JSON has. A UUID is
// left out: its text identifies other text of the same writer, and no part of it depends on the spelling.
func (t *valueType) hasWriterSpelling() bool {
	return t.kind == kindScalar && t.isDeclared && t.scalar != scalar.UUID
}

// canonicalizeText gives an operand of node, which takes away its type, the text that a SQL column of that type has.
func (c *compiler) canonicalizeText(node ast.Node, operand *program) *program {
	t := operand.valueType
	if !t.hasWriterSpelling() || !c.definition.HasCanonicalText || c.joinsWrittenKeys && c.copiesWholeText(node) {
		return operand
	}
	c.canonicalTextCount++
	return operand.convert(node, newStringConverter(func(text string) (any, error) {
		if canonical, err := t.parseText(text); err == nil {
			return canonical, nil
		}
		// A branch of any JSON type can hold other text.
		return text, nil
	}))
}

// copiesWholeText reports whether the result of the expression has the whole text of the operands of node.
func (c *compiler) copiesWholeText(node ast.Node) bool {
	for pending := []ast.Node{c.expression.tree}; len(pending) > 0; pending = pending[1:] {
		var operands []ast.Node
		switch n := pending[0].(type) {
		case *ast.BuiltinNode:
			if n.Name == "string" {
				operands = n.Arguments
			}
		case *ast.BinaryNode:
			if n.Operator == "??" || n.Operator == "+" {
				operands = []ast.Node{n.Left, n.Right}
			}
		case *ast.ConditionalNode:
			operands = []ast.Node{n.Exp1, n.Exp2}
		}
		if operands != nil && pending[0] == node {
			return true
		}
		pending = append(pending, operands...)
	}
	return false
}
