package viewlang

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/expr-lang/expr/ast"
)

var errTypeSteps = errors.New("the operands have too many members to compare; compare single fields")

// findComparedType returns the type as which two values are compared, if at most one is a container.
func findComparedType(left, right *valueType) (*valueType, error) {
	a, b := sortByKind(left, right)
	isValue := func(text string) bool { _, err := b.parseText(text); return err == nil }
	switch {
	case a.kind == kindUnchecked:
		return a, nil
	case b.kind == kindCopyOnly:
		return nil, b.describeCopyOnly()
	case b.kind == kindMixed:
		return nil, fmt.Errorf("an operand is %s; give its branches one type, or apply string()", b)
	case b.hasNondeterministicCollation():
		return nil, fmt.Errorf("%s cannot be compared as in SQL; apply string() to compare its bytes", b)
	case b.kind == kindInexactText:
		return nil, fmt.Errorf("%s cannot be compared as in SQL; apply lower() to both operands", b)
	case b.kind == kindOpaque && (!a.isSameType(b) || !b.hasOneSpelling()):
		return nil, fmt.Errorf("a value of the type %s cannot be compared with %s; apply string() to compare its text", b, a)
	case a.kind == kindJSON &&
		(b.isQuoted || b.parsesLiterals() && b.isJSONType() && slices.ContainsFunc(a.literals, isValue)):
		return nil, fmt.Errorf("a JSON value of any type can hold a %s as text too; declare its type, or apply string()", b)
	case a.kind == kindJSON && a.sqlName != "" && slices.ContainsFunc(b.literals, isJSONText):
		return nil, fmt.Errorf("a string literal is not parsed as %s; write the value, such as {} or 1, without quotes", a)
	case a.kind == kindJSON && b.isJSONType():
		return a, nil
	case a.kind == kindLiteral && b.parsesLiterals():
		return b, b.checkLiterals(a)
	case a.kind <= kindJSON, a.isSameType(b), a.isText() && b.isText(),
		b.kind == kindScalar && b.scalar.IsComparableWith(a.scalar):
		return b, b.checkEnumLabels(a)
	default:
		return nil, fmt.Errorf("%s cannot be compared with %s; convert one operand with string() or float()", left, right)
	}
}

func isJSONText(text string) bool { return IsValidJSON([]byte(text)) }

// newComparisonConverter converts a value of t, which is compared with one of other as the type compared, to an
// operand of areEqual and of newComparator.
func (t *valueType) newComparisonConverter(other, compared *valueType) converter {
	switch {
	case compared.kind == kindScalar:
		if t.kind == kindScalar {
			compared = t
		}
		return newStringConverter(func(text string) (any, error) {
			value, err := compared.parseScalar(t.decodeText(text))
			return string(value.AppendSortKey(make([]byte, 0, 16))), err
		})
	case t.kind == kindLiteral && compared.parsesLiterals():
		return newStringConverter(compared.parseText)
	case other.ignoresPaddingOf(t):
		return newStringConverter(func(text string) (any, error) { return strings.TrimRight(t.decodeText(text), " "), nil })
	default:
		return t.newDecoder()
	}
}

// newEqualityConverter is newComparisonConverter for areEqual alone. JSON text that is no value of the type compared
// equals only the same text.
func (c *checker) newEqualityConverter(t, other, compared *valueType) converter {
	convert := t.newComparisonConverter(other, compared)
	if compared.kind != kindScalar || t.kind != kindJSON && !t.isDeclared {
		return convert
	}
	c.usesRevisedSemantics = true
	return newStringConverter(func(text string) (any, error) {
		if sortKey, err := convert(text); err == nil {
			return sortKey, nil
		}
		// The text itself can have the bytes of a sort key.
		return map[string]any{"text": text}, nil
	})
}

// ignoresPaddingOf reports whether t is char(n), to which SQL converts other for a comparison.
func (t *valueType) ignoresPaddingOf(other *valueType) bool {
	return t.sqlName == "character" && (other.kind == kindLiteral || other.sqlName == varcharName)
}

// prepareEquality returns the converters after which areEqual compares values of two types.
func (c *checker) prepareEquality(a, b *valueType) (convertA, convertB converter, err error) {
	switch {
	case a.kind == kindNull || b.kind == kindNull:
		return nil, nil, nil
	case !a.isContainer() || !b.isContainer() || a.kind != b.kind && min(a.kind, b.kind) != kindJSON:
		compared, err := findComparedType(a, b)
		if err != nil {
			return nil, nil, err
		}
		return c.newEqualityConverter(a, b, compared), c.newEqualityConverter(b, a, compared), nil
	case !c.takeTypeStep():
		return nil, nil, errTypeSteps
	case a.kind == kindArray || b.kind == kindArray:
		elementA, unifyA := a.unifyElements()
		elementB, unifyB := b.unifyElements()
		convertA, convertB, err = c.prepareEquality(elementA, elementB)
		convertA, convertB = newElementConverter(convertA), newElementConverter(convertB)
		return chainConverters(unifyA, convertA), chainConverters(unifyB, convertB), err
	default:
		return c.prepareMemberEquality(a, b)
	}
}

// otherMembers stands for each name that neither of two compared objects declares.
const otherMembers = anyMember + "other"

// listComparedMembers returns the names of the members that can have a type.
func (t *valueType) listComparedMembers() []string {
	names := listSortedKeys(t.members)
	if t.kind == kindJSON && t.element != nil {
		names = append(names, otherMembers)
	}
	for _, alternative := range t.alternatives {
		names = append(names, alternative.listComparedMembers()...)
	}
	return names
}

func (c *checker) prepareMemberEquality(a, b *valueType) (convertA, convertB converter, err error) {
	converters := map[string][2]converter{}
	for _, name := range slices.Concat(a.listComparedMembers(), b.listComparedMembers()) {
		memberA, memberB := a.findMember(name), b.findMember(name)
		if _, isPrepared := converters[name]; isPrepared || memberA.valueType == nil || memberB.valueType == nil {
			continue
		}
		if convertA, convertB, err = c.prepareEquality(memberA.valueType, memberB.valueType); err != nil {
			return nil, nil, err
		}
		c.usesRevisedSemantics = true
		converters[name] = [2]converter{
			chainConverters(newMemberCheck(memberA).getConverter(), convertA),
			chainConverters(newMemberCheck(memberB).getConverter(), convertB),
		}
	}
	newConverter := func(side int) converter {
		if len(converters) == 0 {
			return nil
		}
		return func(value any) (any, error) {
			return convertMembers(value, func(name string) converter {
				if pair, isNamed := converters[name]; isNamed {
					return pair[side]
				}
				return converters[otherMembers][side]
			})
		}
	}
	return newConverter(0), newConverter(1), nil
}

func (c *compiler) compileEquality(n *ast.BinaryNode) *program {
	left, right := c.compileComparedOperands(n)
	convertLeft, convertRight, err := c.prepareEquality(left.valueType, right.valueType)
	c.reportOperands(n, err, n.Left, n.Right)
	c.recordRealComparison(n.Left, n.Right)
	return newCall(n, binaryOperators[n.Operator], left.convert(n, convertLeft), right.convert(n, convertRight))
}

// compileMembership compiles `in`.
func (c *compiler) compileMembership(n *ast.BinaryNode) *program {
	left, right := c.compileNode(n.Left), c.compileOperand(n, n.Right, typeArray|typeObject|typeNull)
	collection, callee := right.valueType, binaryOperators[n.Operator]
	if name, isNamed := n.Left.(*ast.StringNode); isNamed && collection.path != nil && len(collection.members) > 0 {
		c.findMemberType(n, collection, name.Value)
	}
	c.recordRealComparison(n.Left, n.Right)
	switch collection.kind {
	case kindArray:
		// A list of several types has elements of any type, which would hide one that never matches.
		for i := range collection.items {
			_, _, err := c.prepareEquality(left.valueType, collection.findMember(strconv.Itoa(i)).valueType)
			c.reportOperands(n, err, n.Left)
		}
		element, unify := collection.unifyElements()
		convertLeft, convertElement, err := c.prepareEquality(left.valueType, element)
		c.reportOperands(n, err, n.Left)
		left = left.convert(n, convertLeft)
		right = right.convert(n, chainConverters(unify, newElementConverter(convertElement)))
		if !element.isContainer() {
			// Only in a SQL array of several dimensions can such an element be an array.
			callee = nestedMembership
		}
	case kindObject:
		left = c.compileMemberName(n, n.Left)
	default:
		// Only the row tells whether the collection is an array or an object.
		if collection.kind != kindUnchecked {
			_, _, err := c.prepareEquality(left.valueType, jsonType)
			c.reportOperands(n, err, n.Left)
		}
		left = left.decode(n)
	}
	call := newCall(n, callee, left, right)
	call.runPlain = newPlainMembership(left, right)
	return call
}

// checkOrder fails unless values of t have an order.
func (c *checker) checkOrder(t *valueType, order *collation) error {
	switch t.kind {
	case kindEnum:
		return errors.New("an enum cannot be ordered as in SQL; map it to a number with `?:`, or apply string()")
	case kindOpaque:
		return fmt.Errorf("a value of the type %s cannot be ordered; apply string() to order its text", t)
	case kindArray, kindObject:
		return fmt.Errorf("an %s cannot be ordered", t)
	default:
	}
	if _, err := findComparedType(t, t); err != nil && t.kind != kindJSON {
		return err
	}
	if t.collation != "" && order == nil {
		return fmt.Errorf("the text has the collation %q, %w", t.collation, errNeedsCollation)
	}
	if order.isLinguistic() && c.definition.HasCanonicalText && t.kind <= kindText {
		order.ordersNewSymbols, c.ordersNewSymbols = true, true
	}
	return nil
}

// newComparator orders two results of newComparisonConverter.
func newComparator(compared *valueType, order *collation) func(operands ...any) (int, error) {
	return func(operands ...any) (int, error) {
		a, isTextA := operands[0].(string)
		b, isTextB := operands[1].(string)
		switch {
		case compared.kind == kindNumber && (isTextA || isTextB) && operands[0] != nil && operands[1] != nil:
			return cmp.Compare(getNonFiniteOrder(a), getNonFiniteOrder(b)), nil
		case isTextA && isTextB && compared.kind == kindScalar:
			return cmp.Compare(a, b), nil
		case isTextA && isTextB:
			return order.compareText(a, b), nil
		case compared.kind == kindBoolean:
			err := cmp.Or(checkType(operands[0], typeBoolean), checkType(operands[1], typeBoolean))
			return cmp.Compare(fmt.Sprint(operands[0]), fmt.Sprint(operands[1])), err
		default:
			return compareNumbers(operands...)
		}
	}
}

// newOrderFunction returns a function that orders values of the type compared, and the JSON types of those.
func (c *compiler) newOrderFunction(result typeSet, call exactFunction, compared *valueType) (*function, typeSet) {
	callee := newFunction(result, call)
	if c.definition.collation.isLinguistic() && compared.kind <= kindText {
		callee.extraStepFactor = collationStepFactor
	}
	switch compared.kind {
	case kindBoolean:
		return callee, typeBoolean | typeString
	case kindScalar:
		return callee, typeString
	default:
		return callee, typeOrdered
	}
}

// compileOrdering compiles <, <=, > and >=.
func (c *compiler) compileOrdering(n *ast.BinaryNode, accepts func(order int) bool) *program {
	left, right := c.compileComparedOperands(n)
	a, b, order := left.valueType, right.valueType, c.definition.collation
	compared, err := findComparedType(a, b)
	if min(a.kind, b.kind) == kindNull {
		err = errors.New("an operand is null, which has no order")
	}
	if err = cmp.Or(err, c.checkOrder(a, order), c.checkOrder(b, order)); err != nil {
		c.reportOperands(n, err, n.Left, n.Right)
		return newConstant(false)
	}
	c.recordColumnOrder(c.expression, order, n.Left, n.Right)
	c.recordRealComparison(n.Left, n.Right)
	compare := newComparator(compared, order)
	callee, accepted := c.newOrderFunction(typeBoolean, func(operands ...any) (any, error) {
		result, err := compare(operands...)
		return accepts(result), err
	}, compared)
	return newCall(n, callee.makePlain(newPlainOrdering(accepts)),
		left.checkTypes(n, accepted).convert(n, a.newComparisonConverter(b, compared)),
		right.checkTypes(n, accepted).convert(n, b.newComparisonConverter(a, compared)))
}

// compileExtremum compiles max for direction 1, and min for -1. Both take values and arrays of any depth.
func (c *compiler) compileExtremum(n *ast.BuiltinNode, direction int) *program {
	operands, leaves := make([]*program, len(n.Arguments)), make([]*valueType, len(n.Arguments))
	for i, argument := range n.Arguments {
		var unify converter
		leaves[i], unify = unifyLeaves(c.compileNode(argument).valueType)
		operands[i] = c.compileNode(argument).convert(n, unify)
	}
	common, converters := unifyTypes(leaves...)
	c.recordRealChoice(n.Arguments...)
	c.reportOperands(n, c.checkOrder(common, c.definition.collation), n.Arguments...)
	c.recordColumnOrder(c.expression, c.definition.collation, n.Arguments...)
	compare, convert := newComparator(common, c.definition.collation), common.newComparisonConverter(common, common)
	callee, accepted := c.newOrderFunction(typeAny, func(operands ...any) (any, error) {
		return foldNumbers(nil, operands, func(pair ...any) (any, error) {
			next, nextErr := convert.apply(pair[1])
			best, _ := convert.apply(cmp.Or(pair[0], pair[1])) // It has been converted before.
			order, err := compare(next, best)
			if order == -direction {
				return pair[0], cmp.Or(nextErr, err)
			}
			return pair[1], cmp.Or(nextErr, err)
		})
	}, common)
	for i, operand := range operands {
		operands[i] = operand.checkTypes(n, accepted|typeArray).convert(n, converters[i])
	}
	return newCall(n, callee, operands...).cloneWithType(common)
}

// unifyLeaves is unifyElements at every depth of nested arrays.
func unifyLeaves(t *valueType) (*valueType, converter) {
	if t.kind != kindArray {
		return t, nil
	}
	element, unify := t.unifyElements()
	leaf, unifyElement := unifyLeaves(element)
	return leaf, chainConverters(unify, newElementConverter(unifyElement))
}
