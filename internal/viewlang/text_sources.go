package viewlang

import (
	"slices"

	"github.com/expr-lang/expr/ast"
)

// stringConstant is a string literal. value is text, or its decoded form in a joined placeholder.
type stringConstant struct {
	text  string
	value any
}

// textSources holds the indexes of the variables and the constants whose text a value can contain.
type textSources struct {
	variableIndexes, constantIndexes []int
	// nameIndexes are those of the constants that name the members of an object.
	nameIndexes []int
}

// textOperation is a slice, a comparison, a search or a lookup of a member, with the sources of its operands.
type textOperation struct {
	textSources
	isSlice, isInCondition bool
}

func mergeIndexes(first, second []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(first, second))))
}

func (c *compiler) compileString(n *ast.StringNode) *program {
	constant := &stringConstant{text: n.Value, value: n.Value}
	c.sources[n] = textSources{constantIndexes: []int{len(c.constants)}}
	c.constants = append(c.constants, constant)
	return &program{types: typeString, run: func(*machine) (any, error) { return constant.value, nil }}
}

// mergeSources returns the union of the sources of nodes, which are compiled.
func (c *compiler) mergeSources(nodes ...ast.Node) (merged textSources) {
	for _, node := range nodes {
		next := c.sources[node]
		merged.variableIndexes = mergeIndexes(merged.variableIndexes, next.variableIndexes)
		merged.constantIndexes = mergeIndexes(merged.constantIndexes, next.constantIndexes)
		merged.nameIndexes = mergeIndexes(merged.nameIndexes, next.nameIndexes)
	}
	return merged
}

// findSources returns the sources of node, which is compiled. A boolean or a number has none, so neither has a condition.
func (c *compiler) findSources(node ast.Node) textSources {
	if c.programs[node].types&(typeString|typeArray|typeObject) == 0 {
		return textSources{}
	}
	if index, isReference := c.variableIndexes[node]; isReference {
		return textSources{variableIndexes: []int{index}}
	}
	switch n := node.(type) {
	case *ast.PointerNode:
		return c.sources[c.loopArray]
	case *ast.ChainNode:
		return c.sources[n.Node]
	case *ast.MemberNode:
		return c.sources[n.Node]
	case *ast.SliceNode:
		return c.sources[n.Node]
	case *ast.ArrayNode:
		return c.mergeSources(n.Nodes...)
	case *ast.BinaryNode:
		return c.mergeSources(n.Left, n.Right)
	case *ast.ConditionalNode:
		return c.mergeSources(n.Exp1, n.Exp2)
	case *ast.MapNode:
		var names, values []ast.Node
		for _, pair := range n.Pairs {
			names, values = append(names, pair.(*ast.PairNode).Key), append(values, pair.(*ast.PairNode).Value)
		}
		sources := c.mergeSources(values...)
		sources.nameIndexes = mergeIndexes(sources.nameIndexes, c.mergeSources(names...).constantIndexes)
		return sources
	case *ast.BuiltinNode:
		switch {
		case n.Name == "map" && len(n.Arguments) == 2:
			return c.sources[n.Arguments[1].(*ast.PredicateNode).Node]
		case n.Name == "min" || n.Name == "max":
			return c.mergeSources(n.Arguments...)
		case n.Name != "type" && len(n.Arguments) > 0:
			return c.sources[n.Arguments[0]]
		}
	}
	return c.sources[node]
}

// recordTextOperation adds node, which is compiled, to expression.textOperations if it is one.
func (c *compiler) recordTextOperation(node ast.Node) {
	operation := textOperation{isInCondition: c.usage.isInCondition}
	setLookup := func(object, name ast.Node) {
		operation.textSources = c.sources[name]
		operation.constantIndexes = mergeIndexes(operation.constantIndexes, c.sources[object].nameIndexes)
	}
	switch n := node.(type) {
	case *ast.SliceNode:
		operation.variableIndexes, operation.isSlice = c.sources[n.Node].variableIndexes, true
	case *ast.MemberNode:
		setLookup(n.Node, n.Property)
	case *ast.BinaryNode:
		if right := c.programs[n.Right]; n.Operator == "in" && right.types == typeObject {
			setLookup(n.Right, n.Left)
		} else if n.Operator != "+" && n.Operator != "??" {
			operation.textSources = c.mergeSources(n.Left, n.Right)
		}
	case *ast.BuiltinNode:
		if len(n.Arguments) > 1 && loops[n.Name] == nil {
			operation.textSources = c.mergeSources(n.Arguments...)
		}
	}
	if len(operation.variableIndexes) > 0 {
		c.textOperations = append(c.textOperations, operation)
	}
}
