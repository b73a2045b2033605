package migration

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/expr-lang/expr/ast"

	"github.com/betterfield/freshpath/internal/viewlang"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// Without types, a key part was its percent-encoded text unless it met a field, so the literals beside it had its
// escapes. Today it is its value. Such literals are decoded. Where an expression depends on the encoded text itself,
// its key parts are wrapped in keyText() instead.

const keyTextFunction = "keyText"

// textFlow holds the sources of the text in the value of a node.
type textFlow struct {
	// variables are those whose escapes the text had, unless it has met other text.
	variables []ast.Node
	// literals, and the memberNames of object literals, have not met the operator that decides their encoding.
	literals, memberNames []*ast.StringNode
	// hasPlainText says that some of the text had no escapes, so that all of it was decoded.
	hasPlainText bool
	// isSliced says that the text depends on the number of characters in an escape, and isDecoded that a literal
	// has been decoded for the variables.
	isSliced, isDecoded bool
}

func mergeFlows(flows ...textFlow) (merged textFlow) {
	for _, flow := range flows {
		merged = textFlow{
			variables: slices.Concat(merged.variables, flow.variables),
			literals:  slices.Concat(merged.literals, flow.literals),
			memberNames: slices.Concat(
				merged.memberNames,
				flow.memberNames,
			),
			hasPlainText: merged.hasPlainText || flow.hasPlainText,
			isSliced:     merged.isSliced || flow.isSliced,
			isDecoded:    merged.isDecoded || flow.isDecoded,
		}
	}
	return merged
}

func (f *textFlow) hasLiteral(isMatch func(text string) bool) bool {
	return slices.ContainsFunc(f.literals, func(literal *ast.StringNode) bool { return isMatch(literal.Value) })
}

func hasPercent(text string) bool { return strings.Contains(text, "%") }

// escapeRewriter rewrites one expression.
type escapeRewriter struct {
	*editor
	expression *viewlang.TypedExpression
	// flows holds the visited nodes, because `a < x < b` has x in the tree twice.
	flows map[ast.Node]textFlow
	err   error
}

func rewriteEscapes(edits *editor, e *viewlang.TypedExpression) error {
	r := &escapeRewriter{editor: edits, expression: e, flows: map[ast.Node]textFlow{}}
	result := r.traceText(e.Tree, false)
	resultType, _ := e.DescribeNode(e.Tree)
	switch escape := e.JoinedEscape; {
	case !e.IsJoinedValue:
		r.resolveFlow(result)
	case slices.ContainsFunc(result.variables, r.isSpan):
		// Text from a placeholder that spans key parts was copied into the joined key.
		if len(listOperands(e.Tree)) > 0 {
			r.wrapInCall(e, e.Tree, keyTextFunction)
		}
	case e.PrecedesSpan && resultType.HoldsStrings && resultType.Scalar == 0 && !resultType.IsQuoted &&
		r.findEscape(result) == keyformat.Plain && getOperator(e.Tree) != keyTextFunction:
		// A placeholder that could span columns was not encoded. string() passes a JSON number on.
		r.wrapInCall(e, e.Tree, keyTextFunction, "string")
	case result.isSliced && !result.isDecoded && escape != keyformat.Plain && r.findEscape(result) == escape &&
		result.hasLiteral(hasPercent) && !result.hasLiteral(func(text string) bool { return !escape.IsEncoded(text) }):
		r.keepEscapes(result)
		r.wrapInCall(e, e.Tree, keyTextFunction)
	default:
		r.decodeLiterals(result.literals, escape)
	}
	return r.err
}

// traceText takes whether node is in a branch of `??` or `?:`.
func (r *escapeRewriter) traceText(node ast.Node, isInChoice bool) textFlow {
	flow, isVisited := r.flows[node]
	if !isVisited {
		flow = r.computeFlow(node, isInChoice)
		r.flows[node] = flow
	}
	return flow
}

func (r *escapeRewriter) computeFlow(node ast.Node, isInChoice bool) textFlow {
	nodeType, isCompiled := r.expression.DescribeNode(node)
	if _, isElement := node.(*ast.PointerNode); isElement || nodeType.IsVariable {
		return textFlow{variables: []ast.Node{node}}
	}
	if literal, isLiteral := node.(*ast.StringNode); isLiteral {
		return textFlow{literals: []*ast.StringNode{literal}}
	}
	operator := getOperator(node)
	var operands []textFlow
	for i, operand := range listOperands(node) {
		isCondition := operator == "?:" && i == 0
		operands = append(
			operands,
			r.traceText(operand, !isCondition && (isInChoice || operator == "??" || operator == "?:")),
		)
	}
	flow := r.applyOperator(operator, operands, isInChoice)
	if isCompiled && !nodeType.HoldsStrings {
		flow.literals = append(flow.literals, flow.memberNames...)
		r.resolveFlow(flow)
		return textFlow{}
	}
	return flow
}

func (r *escapeRewriter) applyOperator(operator string, operands []textFlow, isInChoice bool) textFlow {
	flow := mergeFlows(operands...)
	switch operator {
	case "+":
		// A concatenation kept the escapes of each operand, so that it could build a key.
		if !isInChoice && !r.expression.IsJoinedValue {
			for _, operand := range operands {
				if r.findEscape(operand) != keyformat.Plain && !operand.isDecoded {
					r.keepEscapes(operand)
				}
			}
			return textFlow{hasPlainText: len(flow.variables) > 0}
		}
	case keyTextFunction:
		return textFlow{hasPlainText: true}
	case "matches":
		r.rewriteMatch(operands[0], operands[1].literals[0].Value)
		return textFlow{}
	case "[:]":
		flow.isSliced = true
	case ":":
		flow = operands[0]
		flow.memberNames = slices.Concat(flow.memberNames, operands[1].literals)
	case "[]":
		r.resolveFlow(mergeFlows(operands[1], textFlow{literals: operands[0].memberNames}))
		flow = operands[0]
		flow.memberNames = nil
	case "split", "trim", "trimPrefix", "trimSuffix":
		if arguments := mergeFlows(operands[min(1, len(operands)):]...); arguments.hasLiteral(hasPercent) {
			flow = r.resolveFlow(flow)
		}
	}
	return flow
}

// getOperator returns the operator or the function of node, or "".
func getOperator(node ast.Node) string {
	switch n := node.(type) {
	case *ast.BinaryNode:
		return n.Operator
	case *ast.BuiltinNode:
		return n.Name
	case *ast.CallNode:
		return n.Callee.String()
	case *ast.ConditionalNode:
		return "?:"
	case *ast.SliceNode:
		return "[:]"
	case *ast.MemberNode:
		return "[]"
	case *ast.PairNode:
		return ":"
	}
	return ""
}

// findEscape returns the format in which all the text of flow was encoded.
func (r *escapeRewriter) findEscape(flow textFlow) (escape keyformat.Format) {
	for i, variable := range flow.variables {
		variableType, _ := r.expression.DescribeNode(variable)
		if flow.hasPlainText || i > 0 && variableType.Escape != escape {
			return keyformat.Plain
		}
		escape = variableType.Escape
	}
	return escape
}

func (r *escapeRewriter) isSpan(variable ast.Node) bool {
	variableType, _ := r.expression.DescribeNode(variable)
	return variableType.IsSpan
}

// isTemporal reports whether the variables of flow are times or dates. Each value then has the same escapes, and no
// other "%".
func (r *escapeRewriter) isTemporal(flow textFlow) bool {
	return !slices.ContainsFunc(flow.variables, func(variable ast.Node) bool {
		variableType, _ := r.expression.DescribeNode(variable)
		return variableType.Scalar == 0
	})
}

// resolveFlow gives the variables and the literals of flow one encoding, and returns the flow that remains.
func (r *escapeRewriter) resolveFlow(flow textFlow) textFlow {
	escape := r.findEscape(flow)
	hasPartialEscape := flow.hasLiteral(func(text string) bool { return hasPercent(escape.DecodeEscapes(text)) })
	if escape != keyformat.Plain && !flow.isDecoded &&
		(flow.isSliced && flow.hasLiteral(hasPercent) || r.isTemporal(flow) && (hasPartialEscape || r.isSlicedAsEncoded(flow))) {
		r.keepEscapes(flow)
		return textFlow{hasPlainText: true}
	}
	r.decodeLiterals(flow.literals, escape)
	flow.literals, flow.isDecoded = nil, true
	return flow
}

// isSlicedAsEncoded is false in a join, which decoded its key parts first.
func (r *escapeRewriter) isSlicedAsEncoded(flow textFlow) bool {
	return flow.isSliced && !r.expression.IsJoinedValue
}

// rewriteMatch gives a pattern with an escape the encoded text.
func (r *escapeRewriter) rewriteMatch(text textFlow, pattern string) {
	switch escape, upperPattern := r.findEscape(text), strings.ToUpper(pattern); {
	case escape == keyformat.Plain || !hasPercent(pattern):
		r.resolveFlow(text)
	case !text.isDecoded && (r.isTemporal(text) || escape.DecodeEscapes(upperPattern) != upperPattern):
		r.keepEscapes(text)
	default:
		r.err = cmp.Or(r.err, fmt.Errorf("the %% in pattern %.80q can be meant for the value "+
			"of a key part or for its escapes; apply string() to the part for the first, or keyText() for the second", pattern))
	}
}

func (r *escapeRewriter) keepEscapes(flow textFlow) {
	for _, variable := range flow.variables {
		r.wrapInCall(r.expression, variable, keyTextFunction)
	}
}

func (r *escapeRewriter) decodeLiterals(literals []*ast.StringNode, escape keyformat.Format) {
	for _, literal := range literals {
		r.replaceLiteral(r.expression, literal, escape.DecodeEscapes(literal.Value))
	}
}
