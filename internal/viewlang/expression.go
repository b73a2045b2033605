package viewlang

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/conf"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

const (
	maxExpressionBytes     = 4 << 10
	maxExpressionNodeCount = 500
)

type referenceKind uint8

const (
	referenceKeyPart referenceKind = iota
	referenceRow
	referenceVersion
)

var referenceTypes = map[referenceKind]typeSet{referenceKeyPart: typeString, referenceRow: typeAny, referenceVersion: typeNumber}

// reference is a key part, a row's version, or a row or one of its nested fields.
type reference struct {
	kind referenceKind
	// index is that of the key part, or of the row: 0 for `from`, then the joins.
	index int
	// path holds the member names and array indexes of the field. It is empty for the whole row.
	path []string
	// field is the first element of path, unless that is an array index.
	field string
}

func (r reference) equals(other reference) bool {
	return r.kind == other.kind && r.index == other.index && r.field == other.field && slices.Equal(r.path, other.path)
}

// variable is a reference of one expression.
type variable struct {
	reference
	// fieldIndex is that of reference in Definition.references.
	fieldIndex int
	usage
	// encoding describes the value if the expression takes it without its escapes, and is otherwise zero.
	encoding keyformat.Part
}

// usage says where a variable occurs in its expression.
type usage struct {
	// group is equal for the variables whose texts are compared or are alternatives, and so need one encoding.
	group int
	// isInCondition says that the text cannot reach the result.
	isInCondition bool
}

// expression is compiled source. Without a program it is its only variable, copied without decoding.
type expression struct {
	program   *program
	variables []variable
	// alternatives are the references that program can return unchanged, as through `??`, `?:` or `first`.
	alternatives []reference
	// textOperands are the references that it uses where they can be meant as strings.
	textOperands []reference
	comparisons  [][2]comparedValue
	// result is what the expression can return. Unlike alternatives, it follows map, and only the check reads it.
	result comparedValue
	// extremumOperands are the values that the functions min and max order.
	extremumOperands comparedValue
	// With either of these, the result can depend on the escapes of a key part.
	hasPercentConstant, hasSlice bool
	constants                    []*stringConstant
	resultSources                textSources
	textOperations               []textOperation
	valueComparisons             []*valueComparison
	// resultFormat is that of all of resultSources, or Opaque.
	resultFormat keyformat.Format
	// placeholderFormat is set for a joined placeholder that works on encoded text. The join decodes its result with it.
	placeholderFormat keyformat.Format
	// typeError describes an operation that no row can make valid.
	typeError error
}

func (e *expression) usesOnlyKeyParts() bool {
	return !slices.ContainsFunc(e.variables, func(v variable) bool { return v.kind != referenceKeyPart })
}

func (e *expression) isFromRow() bool {
	return e.program == nil && len(e.variables) == 1 && e.variables[0].equals(reference{kind: referenceRow})
}

// getKeyPart returns the index of the key part that is the whole expression.
func (e *expression) getKeyPart() (index int, isKeyPart bool) {
	if e.program != nil || len(e.variables) != 1 {
		return 0, false
	}
	return e.variables[0].index, e.variables[0].kind == referenceKeyPart
}

// compileExpression compiles source, whose names are those in scope. The library only parses it: its machine
// rounds numbers, slices bytes, asserts the types that it has inferred, and does not bound its work.
func compileExpression(source string, scope map[string]reference) (*expression, error) {
	if len(source) > maxExpressionBytes {
		return nil, fmt.Errorf("expression length=%d exceeds the limit of %d bytes", len(source), maxExpressionBytes)
	}
	options := conf.CreateNew()
	options.MaxNodes = maxExpressionNodeCount
	tree, err := parser.ParseWithConfig(source, options)
	if err != nil {
		return nil, fmt.Errorf("expression %.80q: %w", source, shortenError(err))
	}
	c := &compiler{source: []rune(source), scope: scope, programs: map[ast.Node]*program{}, isNonText: map[ast.Node]bool{}, variableIndexes: map[ast.Node]int{}, sources: map[ast.Node]textSources{}}
	c.program = c.compileNode(tree.Node)
	c.resultSources = c.sources[tree.Node]
	if _, isReference := c.findReference(tree.Node); isReference {
		c.program = nil
	} else if c.err == nil {
		c.alternatives = c.listAlternatives(tree.Node, nil)
	}
	if c.err == nil {
		c.addComparedValue(&c.result, tree.Node, nil)
		c.textOperands = c.listTextOperands(tree.Node)
	}
	if c.typeError != nil {
		c.typeError = fmt.Errorf("expression %.80q: %w", source, c.typeError)
	}
	return &c.expression, c.err
}

// shortenError drops the multi-line source excerpt from an error of the expression library.
func shortenError(err error) error {
	if located := (*file.Error)(nil); errors.As(err, &located) {
		return fmt.Errorf("%.200s at column %d", located.Message, located.Column+1)
	}
	return err
}

func locateError(err error, node ast.Node) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w at column %d", err, node.Location().From+1)
}

// compiler turns a syntax tree into a program. Each chain of constant member accesses becomes one variable, so
// that evaluation extracts single fields and never decodes a whole row.
type compiler struct {
	expression
	source []rune
	scope  map[string]reference
	// programs holds the compiled nodes, because `a < x < b` and `x ?: y` have x in the tree twice.
	programs map[ast.Node]*program
	// nodes are the keys of programs, in order. isNonText holds those of markNonText.
	nodes         []ast.Node
	isNonText     map[ast.Node]bool
	isInPredicate bool
	// variableIndexes holds the variable of each compiled node that is a reference.
	variableIndexes map[ast.Node]int
	// sources holds those of each compiled node.
	sources map[ast.Node]textSources
	// loopArray is that of the predicate that is being compiled.
	loopArray ast.Node
	// usage is that of the node that is being compiled. isInChoice says that this is in a branch of `??` or `?:`.
	usage      usage
	isInChoice bool
	groupCount int
	err        error
}

// compileInNewGroup must precede any other compilation of nodes. A predicate stays in the group of its array, for `#`.
func (c *compiler) compileInNewGroup(isCondition bool, nodes ...ast.Node) {
	outer, isInChoice := c.usage, c.isInChoice
	for _, node := range nodes {
		if c.groupCount++; !c.isInPredicate {
			c.usage, c.isInChoice = usage{group: c.groupCount, isInCondition: isCondition || outer.isInCondition}, false
		}
		c.compileNode(node)
	}
	c.usage, c.isInChoice = outer, isInChoice
}

// compileChoice must precede any other compilation of branches.
func (c *compiler) compileChoice(branches ...ast.Node) {
	isInChoice := c.isInChoice
	for _, branch := range branches {
		c.isInChoice = true
		c.compileNode(branch)
	}
	c.isInChoice = isInChoice
}

func (c *compiler) compileNode(node ast.Node) *program {
	if c.programs[node] == nil {
		c.programs[node] = c.buildProgram(node)
		c.nodes = append(c.nodes, node)
		c.sources[node] = c.findSources(node)
		c.recordTextOperation(node)
		if n, isBinary := node.(*ast.BinaryNode); isBinary && c.err == nil {
			c.recordComparison(n)
		}
		if n, isBuiltin := node.(*ast.BuiltinNode); isBuiltin && c.err == nil {
			c.recordFunction(n)
		}
	}
	return c.programs[node]
}

func (c *compiler) buildProgram(node ast.Node) *program {
	if target, isReference := c.findReference(node); isReference {
		return c.compileReference(node, target)
	}
	switch n := node.(type) {
	case *ast.NilNode:
		return newConstant(nil)
	case *ast.BoolNode:
		return newConstant(n.Value)
	case *ast.IntegerNode:
		return newConstant(n.Value)
	case *ast.StringNode:
		c.hasPercentConstant = c.hasPercentConstant || strings.Contains(n.Value, "%")
		return c.compileString(n)
	case *ast.FloatNode:
		// The parser has rounded the value.
		number, err := parseOperand(strings.ReplaceAll(string(c.source[n.Location().From:n.Location().To]), "_", ""))
		c.err = cmp.Or(c.err, err)
		return newConstant(number)
	case *ast.IdentifierNode:
		if n.Value == "null" {
			return newConstant(nil)
		}
		return c.fail("unknown name %.80q; %s", n.Value, yamlfile.SuggestName(n.Value, slices.Sorted(maps.Keys(c.scope))))
	case *ast.PointerNode:
		return c.compilePointer(n)
	case *ast.ChainNode:
		return c.compileNode(n.Node)
	case *ast.MemberNode:
		return c.compileCall(n, memberAccess, n.Node, n.Property)
	case *ast.SliceNode:
		c.hasSlice = true
		return c.compileSlice(n)
	case *ast.ArrayNode:
		return c.compileCall(n, arrayLiteral, n.Nodes...)
	case *ast.MapNode:
		return c.compileObject(n)
	case *ast.UnaryNode:
		return c.compileCall(n, unaryOperators[n.Operator], n.Node)
	case *ast.BinaryNode:
		return c.compileBinary(n)
	case *ast.ConditionalNode:
		return c.compileConditional(n)
	case *ast.BuiltinNode:
		return c.compileFunction(n)
	case *ast.CallNode:
		if name, isNamed := n.Callee.(*ast.IdentifierNode); isNamed {
			return c.rejectFunction(name.Value)
		}
	}
	return c.fail("method calls, `let`, `;` and byte strings are not available in views")
}

func (c *compiler) findReference(node ast.Node) (target reference, isReference bool) {
	switch n := node.(type) {
	case *ast.IdentifierNode:
		target, isReference = c.scope[n.Value]
	case *ast.ChainNode:
		return c.findReference(n.Node)
	case *ast.MemberNode:
		if target, isReference = c.findReference(n.Node); !isReference || target.kind != referenceRow {
			return target, false
		}
		switch property := n.Property.(type) {
		case *ast.StringNode:
			if len(target.path) == 0 {
				target.field = property.Value
			}
			target.path = append(target.path, property.Value)
		case *ast.IntegerNode:
			target.path = append(target.path, strconv.Itoa(property.Value))
		default:
			return target, false
		}
	}
	return target, isReference
}

func (c *compiler) compileReference(node ast.Node, target reference) *program {
	index := slices.IndexFunc(c.variables, func(v variable) bool { return v.equals(target) && v.usage == c.usage })
	if index < 0 {
		index, c.variables = len(c.variables), append(c.variables, variable{reference: target, usage: c.usage})
	}
	c.variableIndexes[node] = index
	return &program{types: referenceTypes[target.kind], run: func(m *machine) (any, error) { return m.loadVariable(index) }}
}

// compileOperand returns a program that fails unless its value has one of the accepted types.
func (c *compiler) compileOperand(parent, node ast.Node, accepted typeSet) *program {
	operand := c.compileNode(node)
	if accepted&typeString == 0 {
		c.markNonText(node)
	}
	if operand.types&^accepted == 0 {
		return operand
	}
	if operand.types&accepted == 0 {
		c.reportTypeError(parent, "an operand is %s, expected %s", operand.types, accepted)
	}
	return &program{types: cmp.Or(operand.types&accepted, accepted), run: func(m *machine) (any, error) {
		value, err := operand.run(m)
		if err != nil {
			return nil, err
		}
		return value, locateError(checkType(value, accepted), parent)
	}}
}

func (c *compiler) compileCall(node ast.Node, callee *function, arguments ...ast.Node) *program {
	operands := make([]*program, len(arguments))
	for i, argument := range arguments {
		operands[i] = c.compileOperand(node, argument, callee.parameters[min(i, len(callee.parameters)-1)])
	}
	return newCall(node, callee, operands...)
}

func (c *compiler) compileSlice(n *ast.SliceNode) *program {
	from, to := cmp.Or[ast.Node](n.From, &ast.IntegerNode{}), cmp.Or[ast.Node](n.To, &ast.IntegerNode{Value: math.MaxInt})
	return c.compileCall(n, sliceAccess, n.Node, from, to)
}

func (c *compiler) compileObject(n *ast.MapNode) *program {
	var operands []*program
	for _, node := range n.Pairs {
		pair := node.(*ast.PairNode)
		operands = append(operands, c.compileOperand(n, pair.Key, typeString), c.compileNode(pair.Value))
	}
	return newCall(n, objectLiteral, operands...)
}

func (c *compiler) compileBinary(n *ast.BinaryNode) *program {
	switch n.Operator {
	case "+":
		// A concatenation can build a key from the text of its parts.
		if !c.isInChoice {
			c.compileInNewGroup(false, n.Left, n.Right)
		}
	case "and", "&&", "or", "||":
		c.compileInNewGroup(true, n.Left, n.Right)
		left, right := c.compileOperand(n, n.Left, typeBoolean), c.compileNode(n.Right)
		if right.types&(typeBoolean|typeNull) == 0 {
			c.reportTypeError(n, "an operand is %s, expected %s", right.types, typeBoolean)
		}
		isOr := n.Operator == "or" || n.Operator == "||"
		return newShortCircuit(left, right, func(value any) bool { return value == isOr })
	case "??":
		c.compileChoice(n.Left, n.Right)
		return newShortCircuit(c.compileNode(n.Left), c.compileNode(n.Right), func(value any) bool { return value != nil })
	case "matches":
		pattern, isLiteral := n.Right.(*ast.StringNode)
		if !isLiteral {
			return c.fail("the pattern of `matches` must be a string literal")
		}
		matcher, err := newMatcher(pattern.Value)
		if err != nil {
			return c.fail("%w", locateError(err, n))
		}
		return c.compileValueComparison(n, *matcher, func(v *valueComparison, match exactFunction) exactFunction {
			return v.wrapMatcher(match, pattern.Value)
		}, n.Left)
	case "contains", "startsWith", "endsWith":
		return c.compileValueComparison(n, *binaryOperators[n.Operator], (*valueComparison).wrapSearch, n.Left, n.Right)
	case "<", "<=", ">", ">=":
		return c.compileValueComparison(n, *binaryOperators[n.Operator], (*valueComparison).wrapOrdering, n.Left, n.Right)
	case "==", "!=":
		if left, right := c.compileNode(n.Left).types, c.compileNode(n.Right).types; left&right == 0 && left != typeNull && right != typeNull {
			c.reportTypeError(n, "%s never equals %s", left, right)
		}
	}
	return c.compileCall(n, binaryOperators[n.Operator], n.Left, n.Right)
}

func (c *compiler) compileConditional(n *ast.ConditionalNode) *program {
	c.compileInNewGroup(true, n.Cond)
	c.compileChoice(n.Exp1, n.Exp2)
	condition := c.compileOperand(n, n.Cond, typeBoolean)
	if n.Cond == n.Exp1 {
		return newShortCircuit(condition, c.compileNode(n.Exp2), func(value any) bool { return value == true })
	}
	return newConditional(condition, c.compileNode(n.Exp1), c.compileNode(n.Exp2))
}

func (c *compiler) compileFunction(n *ast.BuiltinNode) *program {
	if loop := loops[n.Name]; loop != nil {
		return c.compileLoop(n, loop)
	}
	callee := functions[n.Name]
	if callee == nil {
		return c.rejectFunction(n.Name)
	}
	if count := len(n.Arguments); count < len(callee.parameters)-callee.optionalCount || count > len(callee.parameters) && !callee.isVariadic {
		return c.compileMistake(n, "function %s does not take %d arguments", n.Name, count)
	}
	if direction, isExtremum := extremumDirections[n.Name]; isExtremum {
		return c.compileValueComparison(n, *callee, func(v *valueComparison, _ exactFunction) exactFunction { return newExtremum(direction, v) }, n.Arguments...)
	}
	if n.Name == "hasPrefix" || n.Name == "hasSuffix" {
		return c.compileValueComparison(n, *callee, (*valueComparison).wrapSearch, n.Arguments...)
	}
	return c.compileCall(n, callee, n.Arguments...)
}

func (c *compiler) rejectFunction(name string) *program {
	names := slices.AppendSeq(slices.Collect(maps.Keys(functions)), maps.Keys(loops))
	slices.Sort(names)
	return c.fail("function %.80s is not available in views; expected one of %s", name, strings.Join(names, ", "))
}

func (c *compiler) reportTypeError(node ast.Node, format string, arguments ...any) {
	c.typeError = cmp.Or(c.typeError, locateError(fmt.Errorf(format, arguments...), node))
}

// compileMistake returns a program that fails each row that reaches it, so that a stored configuration still loads.
func (c *compiler) compileMistake(node ast.Node, format string, arguments ...any) *program {
	c.reportTypeError(node, format, arguments...)
	err := locateError(fmt.Errorf(format, arguments...), node)
	return &program{types: typeAny, run: func(*machine) (any, error) { return nil, err }}
}

// fail records the first error, and returns a placeholder for the node.
func (c *compiler) fail(format string, arguments ...any) *program {
	c.err = cmp.Or(c.err, fmt.Errorf(format, arguments...))
	return &program{types: typeAny}
}
