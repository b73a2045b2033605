package viewlang

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/expr-lang/expr/ast"
	"github.com/expr-lang/expr/conf"
	"github.com/expr-lang/expr/file"
	"github.com/expr-lang/expr/parser"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

const (
	maxExpressionBytes     = 4 << 10
	maxExpressionNodeCount = 500
	keyTextFunction        = "keyText"
)

// expression is parsed source. Definition.Compile sets its remaining fields.
type expression struct {
	field  yamlfile.Field
	source string
	tree   ast.Node
	scope  map[string]reference

	valueType *valueType
	// Without a program, the expression is its only variable, copied without decoding.
	program   *program
	variables []*variable
	// programs holds that of each compiled node.
	programs map[ast.Node]*program
}

func (e *expression) usesOnlyKeyParts() bool {
	return !slices.ContainsFunc(e.variables, func(v *variable) bool { return v.kind != referenceKeyPart })
}

// getKeyPart returns the index of the key part that is the whole expression.
func (e *expression) getKeyPart() (index int, isKeyPart bool) {
	if e.program != nil || len(e.variables) != 1 {
		return 0, false
	}
	return e.variables[0].index, e.variables[0].kind == referenceKeyPart
}

// copiesWholeRow is false for a row with a declared type, which needs a check.
func (e *expression) copiesWholeRow() bool {
	return e.program == nil && e.variables[0].kind == referenceRow && len(e.variables[0].path) == 0 &&
		e.variables[0].checks[0].rejected == 0
}

// parseSource is the only use of the expression library. Its machine rounds numbers, slices bytes, asserts the types
// that it has inferred, and does not bound its work.
func parseSource(source string) (ast.Node, error) {
	if len(source) > maxExpressionBytes {
		return nil, fmt.Errorf("expression length=%d exceeds the limit of %d bytes", len(source), maxExpressionBytes)
	}
	options := conf.CreateNew()
	options.MaxNodes = maxExpressionNodeCount
	tree, err := parser.ParseWithConfig(source, options)
	if err != nil {
		return nil, fmt.Errorf("expression %.80q: %w", source, shortenError(err))
	}
	return tree.Node, nil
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

// compiler type-checks a syntax tree, and turns it into a program.
type compiler struct {
	*checker
	expression *expression
	// programs holds the compiled nodes, because `a < x < b` and `x ?: y` have x in the tree twice.
	programs map[ast.Node]*program
	// elementType is that of `#`.
	elementType   *valueType
	isInPredicate bool
	// err is the first error that does not depend on types.
	err error
}

// compileExpression completes e, whose result must be able to have one of the accepted types.
func (c *checker) compileExpression(e *expression, accepted typeSet) {
	e.variables = nil
	nodes := &compiler{checker: c, expression: e, programs: map[ast.Node]*program{}, elementType: uncheckedType}
	e.programs = nodes.programs
	e.program = nodes.convertOperand(e.tree, e.tree, accepted)
	if e.valueType = e.program.valueType; e.program.variable != nil {
		e.program, e.variables = nil, []*variable{e.program.variable}
	}
	if nodes.err != nil {
		c.syntaxErrors = append(c.syntaxErrors, Mistake{Field: e.field, Err: nodes.err})
	}
}

func (c *compiler) compileNode(node ast.Node) *program {
	if c.programs[node] == nil {
		c.programs[node] = c.buildProgram(node)
		c.usedTypes = append(c.usedTypes, c.programs[node].valueType)
	}
	return c.programs[node]
}

func (c *compiler) buildProgram(node ast.Node) *program {
	if target := c.findVariable(node); target != nil {
		return c.compileVariable(target)
	}
	switch n := node.(type) {
	case *ast.NilNode:
		return newConstant(nil)
	case *ast.BoolNode:
		return newConstant(n.Value)
	case *ast.IntegerNode:
		return newConstant(n.Value)
	case *ast.StringNode:
		return newConstant(n.Value)
	case *ast.FloatNode:
		// The parser has rounded the value.
		text := string([]rune(c.expression.source)[n.Location().From:n.Location().To])
		number, err := parseOperand(strings.ReplaceAll(text, "_", ""))
		c.err = cmp.Or(c.err, err)
		return newConstant(number)
	case *ast.IdentifierNode:
		if n.Value == "null" {
			return newConstant(nil)
		}
		return c.fail("unknown name %.80q; %s", n.Value, yamlfile.SuggestName(n.Value, listSortedKeys(c.expression.scope)))
	case *ast.PointerNode:
		return c.compilePointer(n)
	case *ast.ChainNode:
		return c.compileNode(n.Node)
	case *ast.MemberNode:
		return c.compileMember(n)
	case *ast.SliceNode:
		return c.compileSlice(n)
	case *ast.ArrayNode:
		return c.compileArray(n)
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
		if isKeyTextCall(n) {
			return c.compileKeyText(n)
		} else if name, isNamed := n.Callee.(*ast.IdentifierNode); isNamed {
			return c.rejectFunction(name.Value)
		}
	}
	return c.fail("method calls, `let`, `;` and byte strings are not available in views")
}

// convertOperand decodes a value for an operator that takes the accepted types. An operator on text takes any value
// that is stored as a string.
func (c *compiler) convertOperand(parent, node ast.Node, accepted typeSet) *program {
	operand := c.compileNode(node)
	switch t := operand.valueType; {
	case accepted == typeAny:
	case t.kind == kindCopyOnly:
		c.reportOperands(parent, t.describeCopyOnly(), node)
	case (t.getJSONTypes()|t.getDecodedType().getJSONTypes())&accepted == 0:
		c.reportOperands(parent, fmt.Errorf("an operand has the type %s, expected %s", t, accepted), node)
	case t.isContainer() && accepted&typeNumber == 0:
		// Only a sum reads the values within its operand.
	case t.isContainer() || t.isQuoted && t.getDecodedType().getJSONTypes()&accepted != 0:
		return operand.decode(parent)
	default:
		return c.canonicalizeText(parent, operand).convertToText(parent)
	}
	return operand
}

// compileOperand returns a program that fails unless its value has one of the accepted types.
func (c *compiler) compileOperand(parent, node ast.Node, accepted typeSet) *program {
	return c.convertOperand(parent, node, accepted).checkTypes(parent, accepted)
}

func (c *compiler) compileCall(node ast.Node, callee *function, arguments ...ast.Node) *program {
	operands := make([]*program, len(arguments))
	for i, argument := range arguments {
		operands[i] = c.compileOperand(node, argument, callee.parameters[min(i, len(callee.parameters)-1)])
		if t := operands[i].valueType; callee.isSearch && t.kind == kindInexactText {
			_, err := findComparedType(t, t)
			c.reportOperands(node, err, argument)
		}
		if callee.floatUse == floatUseRounded {
			c.recordFloatArithmetic(c.expression, operands[i].valueType)
		}
	}
	call := newCall(node, callee, operands...)
	if callee.floatUse == floatUseExact && operands[0].valueType.getFloatName() != "" {
		call.valueType = &valueType{kind: kindNumber, floatName: operands[0].valueType.getFloatName()}
	}
	return call
}

func (c *compiler) compileBinary(n *ast.BinaryNode) *program {
	switch n.Operator {
	case "+":
		return c.compileAddition(n)
	case "and", "&&", "or", "||":
		left, right := c.compileOperand(n, n.Left, typeBoolean), c.convertOperand(n, n.Right, typeBoolean|typeNull)
		isOr := n.Operator == "or" || n.Operator == "||"
		return newShortCircuit(mergeTypes(booleanType, right.valueType), left, right, !isOr)
	case "??":
		left, right := c.unifyBranches(n, n.Left, n.Right)
		return newShortCircuit(left.valueType, left, right, nil)
	case "matches":
		return c.compileMatch(n)
	case "contains", "startsWith", "endsWith":
		return c.compileSearch(n)
	case "<", "<=", ">", ">=":
		return c.compileOrdering(n, orderingOperators[n.Operator])
	case "==", "!=":
		return c.compileEquality(n)
	case "in":
		return c.compileMembership(n)
	case "..":
		return c.compileCall(n, binaryOperators[n.Operator], n.Left, n.Right).cloneWithType(newArrayType(numberType))
	default:
		return c.compileCall(n, binaryOperators[n.Operator], n.Left, n.Right)
	}
}

// compileAddition compiles `+`, which adds numbers and concatenates text.
func (c *compiler) compileAddition(n *ast.BinaryNode) *program {
	a, b := sortByKind(c.compileNode(n.Left).valueType, c.compileNode(n.Right).valueType)
	isDynamic := a.getJSONTypes()&b.getJSONTypes() == typeAny
	canBeNumbers := a.getDecodedType().getJSONTypes()&b.getDecodedType().getJSONTypes()&typeNumber != 0
	switch {
	case a.getJSONTypes() == typeNumber || b.getJSONTypes() == typeNumber:
		return c.compileCall(n, addition, n.Left, n.Right)
	case isDynamic || canBeNumbers && a.kind == kindUnchecked:
		result := &valueType{kind: min(a.kind, kindJSON), collation: cmp.Or(a.collation, b.collation)}
		return c.compileCall(n, binaryOperators["+"], n.Left, n.Right).cloneWithType(result)
	case canBeNumbers:
		err := errors.New("`+` can add or concatenate a key part that is a number; apply float() or string() to it")
		c.reportOperands(n, err, n.Left, n.Right)
	}
	return c.compileCall(n, concatenation, n.Left, n.Right)
}

// compileSearch searches citext only for a number or a scalar.Value, whose text is ASCII.
func (c *compiler) compileSearch(n *ast.BinaryNode) *program {
	search, part := binaryOperators[n.Operator], c.compileNode(n.Right).valueType
	if c.compileNode(n.Left).valueType.sqlName != citextName || part.kind != kindNumber && part.scalar == 0 {
		return c.compileCall(n, search, n.Left, n.Right)
	}
	foldCase := newStringConverter(func(text string) (any, error) { return strings.ToLower(text), nil })
	return newCall(n, search,
		c.compileOperand(n, n.Left, typeString|typeNull).convert(n, foldCase),
		c.compileOperand(n, n.Right, typeString|typeNull).convert(n, foldCase))
}

func (c *compiler) compileMatch(n *ast.BinaryNode) *program {
	pattern, isLiteral := n.Right.(*ast.StringNode)
	if !isLiteral {
		return c.fail("the pattern of `matches` must be a string literal")
	}
	matcher, err := newMatcher(pattern.Value)
	if err != nil {
		return c.fail("%w", locateError(err, n))
	}
	matcher.isSearch = !strings.HasPrefix(pattern.Value, "(?i)")
	return c.compileCall(n, matcher, n.Left)
}

// unifyBranches gives one type to two nodes of which parent returns one.
func (c *compiler) unifyBranches(parent, firstNode, secondNode ast.Node) (first, second *program) {
	first, second = c.compileNode(firstNode), c.compileNode(secondNode)
	common, converters := unifyTypes(first.valueType, second.valueType)
	c.recordRealChoice(firstNode, secondNode)
	for _, node := range []ast.Node{firstNode, secondNode} {
		if t := c.compileNode(node).valueType; t.kind == kindCopyOnly && common != t {
			c.reportOperands(parent, t.describeCopyOnly(), node)
		} else if t.isWholeText && common.kind == kindMixed {
			c.reportOperands(parent, fmt.Errorf("the result is %s", common), node)
		}
	}
	if common.kind == kindMixed {
		first, second = c.canonicalizeText(parent, first), c.canonicalizeText(parent, second)
	}
	return first.convert(parent, converters[0]).cloneWithType(common),
		second.convert(parent, converters[1]).cloneWithType(common)
}

func (c *compiler) compileConditional(n *ast.ConditionalNode) *program {
	ifTrueNode := n.Exp1
	if n.Cond == n.Exp1 {
		// `x ?: y` must evaluate x only once.
		ifTrueNode = &ast.BoolNode{Value: true}
	}
	condition := c.compileOperand(n, n.Cond, typeBoolean)
	ifTrue, ifFalse := c.unifyBranches(n, ifTrueNode, n.Exp2)
	return newConditional(condition, ifTrue, ifFalse)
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
	switch n.Name {
	case "min":
		return c.compileExtremum(n, -1)
	case "max":
		return c.compileExtremum(n, 1)
	case "first", "last":
		collection, element := c.compileCollection(n, n.Arguments[0])
		return newCall(n, callee, collection).cloneWithType(element)
	case "string":
		c.usesRevisedSemantics = true
		return newCall(n, callee, c.compileAsText(n, n.Arguments[0])).cloneWithType(c.getTextType(n.Arguments[0]))
	case "split":
		return c.compileCall(n, callee, n.Arguments...).cloneWithType(newArrayType(c.getTextType(n.Arguments[0])))
	case "type":
		return c.compileCall(n, callee, n.Arguments...).cloneWithType(textType)
	default:
		return c.compileCall(n, callee, n.Arguments...)
	}
}

// getTextType returns the type of text that is compared by its bytes, and is ordered as that of node is.
func (c *compiler) getTextType(node ast.Node) *valueType {
	return &valueType{kind: kindText, collation: c.compileNode(node).valueType.collation}
}

// compileAsText is convertToText for a node that must hold one value.
func (c *compiler) compileAsText(parent, node ast.Node) *program {
	operand := c.compileNode(node)
	if operand.valueType.kind == kindCopyOnly {
		c.reportOperands(parent, operand.valueType.describeCopyOnly(), node)
	}
	return c.canonicalizeText(parent, operand).convertToText(parent)
}

func isKeyTextCall(node ast.Node) bool {
	call, isCall := node.(*ast.CallNode)
	return isCall && isIdentifier(call.Callee, keyTextFunction)
}

// compileKeyText takes a string as it is stored, with its escapes.
func (c *compiler) compileKeyText(n *ast.CallNode) *program {
	if len(n.Arguments) != 1 {
		return c.compileMistake(n, "function %s does not take %d arguments", keyTextFunction, len(n.Arguments))
	}
	operand := c.compileNode(n.Arguments[0])
	if operand.valueType.getJSONTypes()&typeString == 0 {
		return c.compileMistake(n, "an operand has the type %s, expected a key part or a string", operand.valueType)
	}
	return operand.checkTypes(n, typeString|typeNull).cloneWithType(c.getTextType(n.Arguments[0]))
}

func (c *compiler) rejectFunction(name string) *program {
	names := slices.AppendSeq(slices.AppendSeq([]string{keyTextFunction}, maps.Keys(functions)), maps.Keys(loops))
	slices.Sort(names)
	return c.fail("function %.80s is not available in views; expected one of %s", name, strings.Join(names, ", "))
}

// compileMistake reports a type error, and returns a program for node that causes no further one.
func (c *compiler) compileMistake(node ast.Node, format string, arguments ...any) *program {
	c.reportOperands(node, fmt.Errorf(format, arguments...))
	return newConstant(nil).cloneWithType(uncheckedType)
}

// fail is compileMistake for an error that does not depend on types.
func (c *compiler) fail(format string, arguments ...any) *program {
	c.err = cmp.Or(c.err, fmt.Errorf(format, arguments...))
	return newConstant(nil).cloneWithType(uncheckedType)
}
