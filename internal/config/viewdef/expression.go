package viewdef

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/expr-lang/expr"
	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/vm"
	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

const (
	maxExpressionBytes     = 4 << 10
	maxExpressionNodeCount = 500
	// exactPrefix keeps the names of exactOperators and exactFunctions apart from the library's.
	exactPrefix = "exact "
)

// allowedFunctions are deterministic, and their output is not much larger than their input. That
// excludes now, date, keys, values, repeat, replace and reduce, among others.
var allowedFunctions = strings.Fields(`abs all any ceil count filter find findIndex first float floor hasPrefix
	hasSuffix indexOf int last lastIndexOf len lower map max min none one round split string sum trim trimPrefix
	trimSuffix type upper`)

type referenceKind uint8

const (
	referenceKeyPart referenceKind = iota
	referenceRow
	referenceVersion
)

// reference is a key part, a row's version, or a row or one of its nested fields.
type reference struct {
	kind referenceKind
	// index is that of the key part, or of the row: 0 for `from`, then the joins.
	index int
	// path is the gjson path of the field. It is empty for the whole row.
	path string
	// field is the first component of path without escapes, unless that is an array index.
	field string
}

// variable is a reference under the name by which a program loads it.
type variable struct {
	name string
	reference
	// fieldIndex is that of reference in Definition.references.
	fieldIndex int
}

// expression is compiled source. Without a program it is its only variable, copied without decoding.
type expression struct {
	program   *vm.Program
	variables []variable
}

func (e *expression) usesOnlyKeyParts() bool {
	return !slices.ContainsFunc(e.variables, func(v variable) bool { return v.kind != referenceKeyPart })
}

// compileExpression compiles source, whose names are those in scope.
func compileExpression(source string, scope map[string]reference) (*expression, error) {
	if len(source) > maxExpressionBytes {
		return nil, fmt.Errorf("expression length=%d exceeds the limit of %d bytes", len(source), maxExpressionBytes)
	}
	patcher := &expressionPatcher{source: []rune(source), scope: scope, references: map[string]reference{}}
	// The optimizer is off because it changes `in` to a typed lookup that fails on mixed types.
	options := []expr.Option{
		expr.Env(map[string]any{}), expr.AllowUndefinedVariables(), expr.Optimize(false),
		expr.MaxNodes(maxExpressionNodeCount), expr.Patch(patcher),
	}
	for operator, function := range exactOperators {
		options = append(options, expr.Function(exactPrefix+operator, function))
	}
	for name, function := range exactFunctions {
		options = append(options, expr.Function(exactPrefix+name, function.call))
	}
	program, err := expr.Compile(source, options...)
	if patcher.err != nil {
		return nil, patcher.err
	}
	if err != nil {
		return nil, fmt.Errorf("expression %.80q: %w", source, shortenError(err))
	}
	compiled := &expression{program: program}
	ast.Find(program.Node(), func(node ast.Node) bool {
		if v, ok := patcher.findVariable(node); ok && !slices.Contains(compiled.variables, v) {
			compiled.variables = append(compiled.variables, v)
		}
		return false
	})
	if _, isReference := patcher.findVariable(program.Node()); isReference {
		compiled.program = nil
	}
	return compiled, nil
}

// shortenError drops the multi-line source excerpt from an error of the expression library.
func shortenError(err error) error {
	if located := (*file.Error)(nil); errors.As(err, &located) {
		return fmt.Errorf("%.200s at column %d", located.Message, located.Column+1)
	}
	return err
}

// expressionPatcher rejects unsupported syntax, and turns each chain of constant member accesses into
// one variable, so that evaluation extracts single fields and never decodes a whole row.
type expressionPatcher struct {
	source     []rune
	scope      map[string]reference
	references map[string]reference
	err        error
}

// Visit implements ast.Visitor, which visits children first.
func (p *expressionPatcher) Visit(node *ast.Node) {
	switch n := (*node).(type) {
	case *ast.IdentifierNode:
		if target, isKnown := p.scope[n.Value]; isKnown {
			p.replaceByVariable(node, target)
		} else if n.Value == "null" {
			ast.Patch(node, &ast.NilNode{})
		} else {
			p.fail("unknown name %.80q; %s", n.Value, yamlfile.SuggestName(n.Value, slices.Sorted(maps.Keys(p.scope))))
		}
	case *ast.MemberNode:
		p.patchMember(node, n)
	case *ast.ChainNode:
		if _, isVariable := p.findVariable(n.Node); isVariable {
			*node = n.Node
		}
	case *ast.BinaryNode:
		if exactOperators[n.Operator] != nil {
			replaceByCall(node, n.Operator, n.Left, n.Right)
		} else if _, isLiteral := n.Right.(*ast.StringNode); n.Operator == "matches" && !isLiteral {
			p.fail("the pattern of `matches` must be a string literal")
		}
	case *ast.UnaryNode:
		if exactOperators[n.Operator] != nil {
			replaceByCall(node, n.Operator, &ast.IntegerNode{}, n.Node)
		}
	case *ast.FloatNode:
		p.patchLiteral(node)
	case *ast.BuiltinNode:
		p.patchFunction(node, n)
	case *ast.PredicateNode:
		if ast.Find(n.Node, func(inner ast.Node) bool { _, isNested := inner.(*ast.PredicateNode); return isNested }) != nil {
			p.fail("predicates cannot be nested, because their cost would not be bounded")
		}
	case *ast.CallNode, *ast.VariableDeclaratorNode, *ast.SequenceNode, *ast.BytesNode:
		p.fail("method calls, `let`, `;` and byte strings are not available in views")
	}
}

func replaceByCall(node *ast.Node, name string, arguments ...ast.Node) {
	ast.Patch(node, &ast.CallNode{Callee: &ast.IdentifierNode{Value: exactPrefix + name}, Arguments: arguments})
}

// patchLiteral reads a number from the source again, because the parser has rounded it. The call hides
// its type from the library's checker.
func (p *expressionPatcher) patchLiteral(node *ast.Node) {
	location := (*node).Location()
	number, err := parseOperand(strings.ReplaceAll(string(p.source[location.From:location.To]), "_", ""))
	if err != nil {
		p.fail("%w", err)
		return
	}
	replaceByCall(node, "float", &ast.ConstantNode{Value: number})
}

func (p *expressionPatcher) patchFunction(node *ast.Node, call *ast.BuiltinNode) {
	arguments := call.Arguments
	if call.Name == "sum" && len(arguments) == 2 {
		arguments = []ast.Node{&ast.BuiltinNode{Name: "map", Arguments: arguments}}
	}
	switch function, isReplaced := exactFunctions[call.Name]; {
	case !slices.Contains(allowedFunctions, call.Name):
		p.fail("function %s is not available in views; expected one of %s", call.Name, strings.Join(allowedFunctions, ", "))
	case !isReplaced:
	case len(arguments) == 0 || len(arguments) > function.maxArgumentCount:
		p.fail("function %s does not take %d arguments", call.Name, len(arguments))
	default:
		replaceByCall(node, call.Name, arguments...)
	}
}

func (p *expressionPatcher) patchMember(node *ast.Node, member *ast.MemberNode) {
	parent, isVariable := p.findVariable(member.Node)
	if !isVariable || parent.kind != referenceRow {
		return
	}
	var component string
	switch property := member.Property.(type) {
	case *ast.StringNode:
		component = gjson.Escape(property.Value)
		if parent.path == "" {
			parent.field = property.Value
		}
	case *ast.IntegerNode:
		component = strconv.Itoa(property.Value)
	}
	if component != "" {
		parent.path = strings.TrimPrefix(parent.path+"."+component, ".")
		p.replaceByVariable(node, parent.reference)
	}
}

func (p *expressionPatcher) replaceByVariable(node *ast.Node, target reference) {
	name := fmt.Sprintf("%d/%d/%s", target.kind, target.index, target.path)
	p.references[name] = target
	ast.Patch(node, &ast.IdentifierNode{Value: name})
}

func (p *expressionPatcher) findVariable(node ast.Node) (variable, bool) {
	identifier, isIdentifier := node.(*ast.IdentifierNode)
	if !isIdentifier {
		return variable{}, false
	}
	target, isFound := p.references[identifier.Value]
	return variable{name: identifier.Value, reference: target}, isFound
}

func (p *expressionPatcher) fail(format string, arguments ...any) {
	if p.err == nil {
		p.err = fmt.Errorf(format, arguments...)
	}
}
