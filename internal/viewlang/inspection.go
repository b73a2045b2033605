package viewlang

import (
	"slices"
	"strings"

	"github.com/expr-lang/expr/ast"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
	"github.com/betterfield/freshpath/internal/viewlang/scalar"
)

// TypedExpression is an expression of a compiled Definition, for a tool that edits its source.
type TypedExpression struct {
	// Source starts at the byte Offset of the text of Field.
	Field  yamlfile.Field
	Offset int
	Source string
	Tree   ast.Node
	// IsJoinedValue says that the expression is a placeholder of a join that stands for one value, or for some of its
	// text. The join encodes it with JoinedEscape.
	IsJoinedValue bool
	JoinedEscape  keyformat.Format
	// PrecedesSpan says that a later placeholder of the join stands for several parts, and that this one could instead.
	PrecedesSpan bool

	programs map[ast.Node]*program
}

// NodeType describes the value of one node of a TypedExpression.
type NodeType struct {
	// SQLName and Collation are those of the column from which the value derives, or empty.
	SQLName, Collation string
	Scalar             scalar.Type
	Escape             keyformat.Format
	// IsVariable says that the node reads a key part or a row.
	IsVariable bool
	// HoldsStrings says that the value is stored as a string, or can contain one. IsText says that it is text.
	HoldsStrings, IsText bool
	// IsQuoted marks a number or a boolean that is stored as a string, and IsSpan a placeholder of several key parts.
	IsQuoted, IsSpan bool
	// IsAnyJSON says that only the row tells the JSON type.
	IsAnyJSON bool
}

// DescribeNode reports whether node is a compiled node of e. One within a variable is not.
func (e *TypedExpression) DescribeNode(node ast.Node) (_ NodeType, isCompiled bool) {
	compiled := e.programs[node]
	if compiled == nil {
		return NodeType{}, false
	}
	t := compiled.valueType
	return NodeType{
		SQLName: t.sqlName, Collation: t.collation, Scalar: t.scalar, Escape: t.escape, IsVariable: compiled.variable != nil,
		HoldsStrings: t.getJSONTypes()&(typeString|typeArray|typeObject) != 0, IsText: t.isText(),
		IsQuoted: t.isQuoted, IsSpan: t.span != nil, IsAnyJSON: t.kind == kindJSON,
	}, true
}

// CanBindText is false only if node, of e, is a placeholder of `from` that has text in no key.
func (d *Definition) CanBindText(e *TypedExpression, node *ast.IdentifierNode, text string) bool {
	from, compiled := d.from, e.programs[node]
	index := slices.Index(from.placeholders, node.Value)
	if index < 0 || compiled == nil {
		return true
	}
	t := compiled.valueType
	if from.tagEnds == nil {
		return t.span == nil ||
			strings.HasPrefix(text, t.span.literals[0]) && strings.HasSuffix(text, t.span.literals[len(t.span.parts)])
	}
	separator := from.literals[index+1]
	return index == len(from.placeholders)-1 || from.tagEnds[index] != "" || !t.isText() && t.span == nil ||
		!t.canContain(separator[0]) || !strings.Contains(text, separator)
}

// ListExpressions must follow Compile.
func (d *Definition) ListExpressions() (listed []*TypedExpression) {
	// The expression follows the first delimiter from offset on.
	addExpression := func(e *expression, offset int, delimiter string) *TypedExpression {
		if e == nil || !e.field.IsSet() {
			return nil
		}
		text := e.field.Node.Value
		offset += strings.Index(text[offset:], delimiter) + len(delimiter)
		offset += strings.Index(text[offset:], e.source)
		listed = append(
			listed,
			&TypedExpression{Field: e.field, Offset: offset, Source: e.source, Tree: e.tree, programs: e.programs},
		)
		return listed[len(listed)-1]
	}
	addPlaceholders := func(key *keyTemplate) {
		offset := 0
		for _, e := range key.expressions {
			typed := addExpression(e, offset, "<")
			offset = typed.Offset + len(e.source)
			index := slices.IndexFunc(key.parts, func(part keyPart) bool { return slices.Contains(part.values, e) })
			// A placeholder for several parts has the shared textType.
			if typed.IsJoinedValue = key != d.key && index >= 0 && key.layout.parts[index] != textType; typed.IsJoinedValue {
				typed.JoinedEscape, typed.PrecedesSpan = key.layout.parts[index].escape, key.parts[index].precedesSpan
			}
		}
	}
	for _, join := range d.Joins {
		addPlaceholders(join.key)
	}
	addPlaceholders(d.key)
	addExpression(d.where, 0, "")
	for _, field := range d.sortFields {
		addExpression(field.value, 0, "")
	}
	for _, column := range d.columns {
		addExpression(column.value, 0, "")
	}
	for _, aggregate := range d.Aggregates {
		addExpression(aggregate.argument, 0, "(")
	}
	return listed
}
