package viewlang

import (
	"slices"
	"strconv"

	"github.com/expr-lang/expr/ast"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// A row that is valid JSON is taken as JSON, so the text 4.10 of a SQL column becomes a number. That is right only
// where the expression shows that it expects no string. Every other use of a value makes it a text operand.

// markNonText records that node, and so each of its branches, is not meant to be a string.
func (c *compiler) markNonText(node ast.Node) {
	c.isNonText[node] = true
	for _, branch := range listBranches(node) {
		c.markNonText(branch)
	}
}

// listBranches returns the children of which one is the value of node.
func listBranches(node ast.Node) (branches []ast.Node) {
	switch node.(type) {
	case *ast.BinaryNode, *ast.ConditionalNode, *ast.ChainNode:
		branches, _ = listSelectedChildren(node, nil)
	}
	return branches
}

// markNonTextOperands adds to compileOperand the operations that accept strings too.
func (c *compiler) markNonTextOperands(node ast.Node) {
	switch n := node.(type) {
	case *ast.MemberNode:
		if name, isNamed := n.Property.(*ast.StringNode); isNamed && !isIndex(name.Value) {
			c.markNonText(n.Node)
		}
		// The container of a constant path has no program.
		if container := c.programs[n.Node]; container != nil && container.types&typeObject == 0 {
			c.markNonText(n.Property)
		}
	case *ast.BuiltinNode:
		if (n.Name == "float" || n.Name == "int") && len(n.Arguments) == 1 {
			c.markNonText(n.Arguments[0])
		}
	case *ast.BinaryNode:
		if slices.Contains([]string{"+", "==", "!=", "<", "<=", ">", ">="}, n.Operator) && c.programs[n.Left].types&c.programs[n.Right].types&typeString == 0 {
			c.markNonText(n.Left)
			c.markNonText(n.Right)
		}
	}
}

func isIndex(name string) bool {
	_, err := strconv.Atoi(name)
	return err == nil
}

// listTextOperands returns expression.textOperands. It follows the compilation of root.
func (c *compiler) listTextOperands(root ast.Node) (operands []reference) {
	// A plain reference is copied, and a default such as that of `x ?? 0` gives the type of the result.
	if c.program == nil || slices.ContainsFunc(listBranches(root), func(branch ast.Node) bool { return c.programs[branch].types&(typeString|typeNull) == 0 }) {
		c.markNonText(root)
	}
	for _, node := range c.nodes {
		c.markNonTextOperands(node)
	}
	takesElementAsText := slices.ContainsFunc(c.nodes, func(node ast.Node) bool {
		_, isElement := node.(*ast.PointerNode)
		return isElement && !c.isNonText[node]
	})
	for _, node := range c.nodes {
		if !c.isNonText[node] {
			operands = append(operands, c.listAlternatives(node, nil)...)
		}
		if n, isBinary := node.(*ast.BinaryNode); isBinary && n.Operator == "in" {
			operands = append(operands, c.listAlternatives(n.Right, []string{keyformat.AnyElement})...)
		} else if n, isCall := node.(*ast.BuiltinNode); isCall && loops[n.Name] != nil && len(n.Arguments) > 0 && takesElementAsText {
			operands = append(operands, c.listAlternatives(n.Arguments[0], []string{keyformat.AnyElement})...)
		}
	}
	// An index also selects a character of a string.
	for _, v := range c.variables {
		for i, name := range v.path {
			if isIndex(name) {
				operands = append(operands, reference{kind: v.kind, index: v.index, path: v.path[:i]})
			}
		}
	}
	return operands
}
