package viewlang

import (
	"slices"

	"github.com/expr-lang/expr/ast"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// listAlternatives returns the references whose value can be that at path within the value of node.
func (c *compiler) listAlternatives(node ast.Node, path []string) (alternatives []reference) {
	if target, isReference := c.findReference(node); isReference {
		target.path = slices.Concat(target.path, path)
		return []reference{target}
	}
	children, path := listSelectedChildren(node, path)
	for _, child := range children {
		alternatives = append(alternatives, c.listAlternatives(child, path)...)
	}
	return alternatives
}

// listSelectedChildren returns the children whose value at childPath can be the value of node at path.
func listSelectedChildren(node ast.Node, path []string) (children []ast.Node, childPath []string) {
	elementPath := slices.Concat([]string{keyformat.AnyElement}, path)
	switch n := node.(type) {
	case *ast.BinaryNode:
		if n.Operator == "??" {
			return []ast.Node{n.Left, n.Right}, path
		}
	case *ast.ConditionalNode:
		// `x ?: y` returns x only if that is true.
		if n.Cond == n.Exp1 {
			return []ast.Node{n.Exp2}, path
		}
		return []ast.Node{n.Exp1, n.Exp2}, path
	case *ast.ChainNode:
		return []ast.Node{n.Node}, path
	case *ast.MemberNode:
		if name, isNamed := n.Property.(*ast.StringNode); isNamed {
			elementPath[0] = name.Value
		}
		return []ast.Node{n.Node}, elementPath
	case *ast.BuiltinNode:
		if slices.Contains([]string{"first", "last", "find"}, n.Name) {
			return n.Arguments[:min(1, len(n.Arguments))], elementPath
		}
	}
	if len(path) == 0 {
		return nil, nil
	}
	switch n := node.(type) {
	case *ast.SliceNode:
		return []ast.Node{n.Node}, path
	case *ast.BuiltinNode:
		if n.Name == "filter" {
			return n.Arguments[:1], path
		}
	case *ast.ArrayNode:
		return n.Nodes, path[1:]
	case *ast.MapNode:
		for _, pair := range n.Pairs {
			if name, isNamed := pair.(*ast.PairNode).Key.(*ast.StringNode); !isNamed || name.Value == path[0] || path[0] == keyformat.AnyElement {
				children = append(children, pair.(*ast.PairNode).Value)
			}
		}
	}
	return children, path[1:]
}
