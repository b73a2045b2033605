package viewlang

import (
	"slices"
	"strings"

	"github.com/expr-lang/expr/ast"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// maxFollowedMapCount bounds the work for a chain of calls of map, each of which can double the values.
const maxFollowedMapCount = 100

// comparedValue lists what one side of a comparison can be.
type comparedValue struct {
	// types are those of the values that are neither references nor strings.
	types      typeSet
	references []reference
	// variableIndexes holds the variable of each of references.
	variableIndexes  []int
	strings          []*stringConstant
	numbers          []float64
	operator         string
	followedMapCount int
}

// operandSwapper turns a comparison operator into the one for swapped operands.
var operandSwapper = strings.NewReplacer("<", ">", ">", "<")

// listStaticTypes omits null, which is equal to itself whatever the other types are.
func (v *comparedValue) listStaticTypes() typeSet {
	types := v.types
	if len(v.strings) > 0 {
		types |= typeString
	}
	for _, target := range v.references {
		types |= referenceTypes[target.kind]
	}
	return types &^ typeNull
}

func (v *comparedValue) isKeyPart() bool {
	return len(v.references) > 0 && v.listStaticTypes() == typeString
}

// addComparedValue adds to value what can be at path within the value of node.
func (c *compiler) addComparedValue(value *comparedValue, node ast.Node, path []string) {
	if target, isReference := c.findReference(node); isReference {
		target.path = slices.Concat(target.path, path)
		value.references, value.variableIndexes = append(value.references, target), append(value.variableIndexes, c.variableIndexes[node])
		return
	}
	if number, isConstant := parseNumberConstant(node); isConstant && len(path) == 0 {
		value.numbers = append(value.numbers, number)
	}
	children, childPath := listSelectedChildren(node, path)
	switch n := node.(type) {
	case *ast.StringNode:
		if len(path) == 0 {
			// The pattern of `matches` is not compiled as a constant.
			constant := &stringConstant{value: n.Value}
			if indexes := c.sources[n].constantIndexes; len(indexes) > 0 {
				constant = c.constants[indexes[0]]
			}
			value.strings = append(value.strings, constant)
			return
		}
	case *ast.PointerNode:
		if n.Name == "" {
			children, childPath = []ast.Node{c.loopArray}, slices.Concat([]string{keyformat.AnyElement}, path)
		}
	case *ast.BinaryNode:
		if n.Operator == ".." && len(path) == 1 {
			value.types |= typeNumber
			return
		}
	case *ast.BuiltinNode:
		switch isExtremum := n.Name == "min" || n.Name == "max"; {
		case len(n.Arguments) > 0 && c.programs[n.Arguments[0]] == nil:
			// compileMistake has left the arguments without variables, and their predicates can be nested.
			children = nil
		case isExtremum && len(n.Arguments) == 1:
			children, childPath = n.Arguments, slices.Concat([]string{keyformat.AnyElement}, path)
		case isExtremum:
			children, childPath = n.Arguments, path
		case n.Name == "map" && len(n.Arguments) == 2 && len(path) > 0 && value.followedMapCount < maxFollowedMapCount:
			value.followedMapCount++
			outerArray := c.loopArray
			c.loopArray = n.Arguments[0]
			c.addComparedValue(value, n.Arguments[1].(*ast.PredicateNode).Node, path[1:])
			c.loopArray = outerArray
			return
		}
	case *ast.ConditionalNode:
		if n.Cond == n.Exp1 {
			value.types |= typeBoolean
		}
	}
	for _, child := range children {
		c.addComparedValue(value, child, childPath)
	}
	if compiled := c.programs[node]; len(children) == 0 && len(path) == 0 && compiled != nil {
		value.types |= compiled.types
	} else if len(children) == 0 {
		value.types = typeAny
	}
}

// parseNumberConstant returns the value of node if it is a number literal with an optional minus sign.
func parseNumberConstant(node ast.Node) (number float64, isConstant bool) {
	switch n := node.(type) {
	case *ast.IntegerNode:
		return float64(n.Value), true
	case *ast.FloatNode:
		return n.Value, true
	case *ast.UnaryNode:
		number, isConstant = parseNumberConstant(n.Node)
		return -number, isConstant && n.Operator == "-"
	}
	return 0, false
}

// recordComparison adds n, whose operands are compiled, to expression.comparisons if it is a comparison.
func (c *compiler) recordComparison(n *ast.BinaryNode) {
	others, path := []ast.Node{n.Right}, []string(nil)
	if array, isLiteral := n.Right.(*ast.ArrayNode); n.Operator == "in" && isLiteral {
		others = array.Nodes
	} else if object, isLiteral := n.Right.(*ast.MapNode); n.Operator == "in" && isLiteral {
		others = nil
		for _, pair := range object.Pairs {
			others = append(others, pair.(*ast.PairNode).Key)
		}
	} else if n.Operator == "in" && c.programs[n.Right].types != typeObject {
		path = []string{keyformat.AnyElement}
	} else if !slices.Contains([]string{"==", "!=", "<", "<=", ">", ">="}, n.Operator) && !IsTextSearch(n.Operator) {
		return
	}
	for _, other := range others {
		sides := [2]comparedValue{{operator: n.Operator}, {operator: operandSwapper.Replace(n.Operator)}}
		c.addComparedValue(&sides[0], n.Left, nil)
		c.addComparedValue(&sides[1], other, path)
		if _, isObject := n.Right.(*ast.MapNode); isObject && n.Operator == "in" {
			// A number finds the key with its text.
			sides[1].types |= typeNumber
		}
		for i := range sides {
			if types := sides[1-i].listStaticTypes(); sides[i].isKeyPart() && types != 0 && types&^(typeNumber|typeBoolean) == 0 {
				c.reportTypeError(n, "a key part is a string, which never equals %s", types)
			}
		}
		c.comparisons = append(c.comparisons, sides)
	}
}

// recordFunction is recordComparison for a call.
func (c *compiler) recordFunction(n *ast.BuiltinNode) {
	switch operator := map[string]string{"hasPrefix": "startsWith", "hasSuffix": "endsWith"}[n.Name]; {
	case IsSearchFunction(n.Name) && len(n.Arguments) >= 2 && c.programs[n.Arguments[0]] != nil:
		c.recordComparison(&ast.BinaryNode{Operator: n.Name, Left: n.Arguments[0], Right: n.Arguments[1]})
	case n.Name == "min" || n.Name == "max":
		c.recordExtremumOperands(n.Arguments, len(n.Arguments) == 1)
	case operator != "" && len(n.Arguments) == 2:
		c.recordComparison(&ast.BinaryNode{Operator: operator, Left: n.Arguments[0], Right: n.Arguments[1]})
	}
}

// recordExtremumOperands adds the elements of nodes to expression.extremumOperands, and nodes themselves unless isSoleArgument.
func (c *compiler) recordExtremumOperands(nodes []ast.Node, isSoleArgument bool) {
	for _, node := range nodes {
		if !isSoleArgument {
			c.addComparedValue(&c.extremumOperands, node, nil)
		}
		c.addComparedValue(&c.extremumOperands, node, []string{keyformat.AnyElement})
		if n, isBuiltin := node.(*ast.BuiltinNode); isBuiltin && n.Name == "map" && len(n.Arguments) == 2 {
			outerArray := c.loopArray
			c.loopArray = n.Arguments[0]
			c.recordExtremumOperands([]ast.Node{n.Arguments[1].(*ast.PredicateNode).Node}, false)
			c.loopArray = outerArray
		}
	}
}

// ComparedValue is what one side of a comparison in an expression can be, apart from null.
type ComparedValue struct {
	// Operator is that of the comparison with this side on its left.
	Operator string
	// Columns has a zero Origin for a value of an unknown type.
	Columns []keyformat.Origin
	// Formats holds, for each of Columns, the escapes with which the comparison gets it.
	Formats []keyformat.Format
	// Affixes is zero unless the side is one key part, whose column is the only one of Columns.
	Affixes keyformat.Affixes
	// Separator is empty, or the literal at whose first occurrence such a key part ends, although the key does not escape it.
	Separator string
	// Strings and Numbers are constants.
	Strings []string
	Numbers []float64
	// These are of computed values.
	CanBeString, CanBeNumber, CanBeBoolean bool
}

// IsOrdering reports whether operator is one of <, <=, > and >=.
func IsOrdering(operator string) bool { return strings.ContainsAny(operator, "<>") }

// IsTextSearch reports whether operator looks for a string or a regular expression within a string.
func IsTextSearch(operator string) bool {
	return operator == "contains" || operator == "startsWith" || operator == "endsWith" || operator == "matches" || IsSearchFunction(operator)
}

// IsSearchFunction reports whether the function called name looks for the offsets of its second argument within its first.
func IsSearchFunction(name string) bool {
	return name == "indexOf" || name == "lastIndexOf" || name == "split"
}

// ListComparedValues returns the sides of each comparison in an expression. It must follow ApplyKeyLayouts.
func (d *Definition) ListComparedValues() (pairs [][2]ComparedValue) {
	for _, e := range d.expressions {
		for _, sides := range e.comparisons {
			pairs = append(pairs, [2]ComparedValue{d.describeComparedValue(e, sides[0]), d.describeComparedValue(e, sides[1])})
		}
	}
	return pairs
}

func (d *Definition) describeComparedValue(e *expression, value comparedValue) ComparedValue {
	described, types := ComparedValue{Operator: value.operator, Numbers: value.numbers}, value.types
	for _, constant := range value.strings {
		described.Strings = append(described.Strings, constant.value.(string))
	}
	for i, target := range value.references {
		part, isCharacter := d.describeComparedPart(target), target.kind == referenceKeyPart && len(target.path) > 0
		if isCharacter || e.variables[value.variableIndexes[i]].encoding.HasEscapes() {
			part.Format = keyformat.Plain
		}
		for _, origin := range part.ListOrigins() {
			if origin.Column != "" {
				origin.IsSubstring = origin.IsSubstring || isCharacter
				format := part.Format
				if format == keyformat.Opaque && !origin.IsSubstring {
					format = origin.AssumedFormat
				}
				described.Columns, described.Formats = append(described.Columns, origin), append(described.Formats, format)
			} else {
				types |= referenceTypes[target.kind]
			}
		}
	}
	if types&(typeArray|typeObject) != 0 {
		described.Columns, described.Formats = append(described.Columns, keyformat.Origin{}), append(described.Formats, keyformat.Plain)
	}
	if types == 0 && len(value.strings) == 0 && len(value.references) == 1 && len(described.Columns) == 1 {
		if target := value.references[0]; target.kind == referenceKeyPart && len(target.path) == 0 {
			described.Affixes = d.from.affixes[target.index]
			described.Separator = d.findUnescapedSeparator(target)
		}
	}
	described.CanBeString, described.CanBeNumber, described.CanBeBoolean = types&typeString != 0, types&typeNumber != 0, types&typeBoolean != 0
	return described
}

// describeComparedPart extends describeReference to a key part whose column only the leading literals of `from` identify.
func (d *Definition) describeComparedPart(target reference) keyformat.Part {
	part := d.describeReference(target).Part
	if target.kind == referenceKeyPart && part.Format == keyformat.Opaque && part.Origin.Table == "" {
		if leadingPart, isFound := d.inputLayouts[0].FindLeadingPart(d.from.literals, target.index); isFound {
			return leadingPart
		}
	}
	return part
}

// findUnescapedSeparator returns ComparedValue.Separator for the key part target.
func (d *Definition) findUnescapedSeparator(target reference) string {
	separator, format := d.from.literals[target.index+1], d.describeComparedPart(target).Format
	// The last placeholder can run to the last occurrence of its literal.
	isLast := target.index+2 == len(d.from.literals)
	if isLast || format == keyformat.Opaque || strings.Contains(separator, "%") || !format.IsEncoded(separator) {
		return ""
	}
	return separator
}
