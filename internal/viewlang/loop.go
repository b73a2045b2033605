package viewlang

import (
	"cmp"

	"github.com/expr-lang/expr/ast"
)

// loop is a function that evaluates a predicate for the elements of an array.
type loop struct {
	// predicate and result hold the types of the predicate's values and of the function's.
	predicate, result typeSet
	// stopValue, if set, is the value of the predicate after which no element is visited.
	stopValue any
	// combine takes the predicate's value for each visited element.
	combine func(m *machine, elements, values []any) (any, error)
}

var loops = map[string]*loop{
	"all":   newCounter(typeBoolean, false, func(trueCount, visitedCount int) any { return trueCount == visitedCount }),
	"any":   newCounter(typeBoolean, true, func(trueCount, _ int) any { return trueCount > 0 }),
	"none":  newCounter(typeBoolean, true, func(trueCount, _ int) any { return trueCount == 0 }),
	"one":   newCounter(typeBoolean, nil, func(trueCount, _ int) any { return trueCount == 1 }),
	"count": newCounter(typeNumber, nil, func(trueCount, _ int) any { return trueCount }),
	"find":  newSearch(typeAny, func(elements []any, index int) any { return elements[index] }),

	"findIndex": newSearch(typeNumber|typeNull, func(_ []any, index int) any { return index }),
	"filter":    {predicate: typeBoolean, result: typeArray, combine: filterElements},
	"map":       {predicate: typeAny, result: typeArray, combine: func(_ *machine, _, values []any) (any, error) { return values, nil }},
	"sum":       {predicate: typeNumber | typeArray, result: typeNumber, combine: sumValues},
}

func newCounter(result typeSet, stopValue any, getResult func(trueCount, visitedCount int) any) *loop {
	return &loop{predicate: typeBoolean, result: result, stopValue: stopValue, combine: func(_ *machine, _, values []any) (any, error) {
		trueCount := 0
		for _, value := range values {
			if value == true {
				trueCount++
			}
		}
		return getResult(trueCount, len(values)), nil
	}}
}

func newSearch(result typeSet, getResult func(elements []any, index int) any) *loop {
	return &loop{predicate: typeBoolean, result: result, stopValue: true, combine: func(_ *machine, elements, values []any) (any, error) {
		if index := len(values) - 1; index >= 0 && values[index] == true {
			return getResult(elements, index), nil
		}
		return nil, nil
	}}
}

func filterElements(_ *machine, elements, values []any) (any, error) {
	selected := []any{}
	for i, value := range values {
		if value == true {
			selected = append(selected, elements[i])
		}
	}
	return selected, nil
}

// sumValues charges each addition, because a sum of fractions can be much larger than its terms.
func sumValues(m *machine, _, values []any) (any, error) {
	if err := m.chargeValue(values); err != nil {
		return nil, err
	}
	return foldNumbers(0, values, func(pair ...any) (any, error) { return m.callFunction(addition, pair...) })
}

func (c *compiler) compileLoop(n *ast.BuiltinNode, l *loop) *program {
	arrayNode := n.Arguments[0]
	if n.Name == "sum" && len(n.Arguments) == 1 && c.compileNode(arrayNode).valueType.kind != kindArray {
		// It takes a single number too.
		return newCall(n, arrayLiteral, c.compileOperand(n, arrayNode, l.predicate)).runLoop(n, l, elementProgram)
	}
	array, element := c.convertOperand(n, arrayNode, typeArray), uncheckedType
	if array.valueType.getJSONTypes()&typeArray != 0 {
		array, element = c.compileCollection(n, arrayNode)
	}
	predicate := c.compilePredicate(n, element, l.predicate)
	compiled := array.checkTypes(n, typeArray).runLoop(n, l, predicate)
	switch n.Name {
	case "sum":
		c.recordFloatArithmetic(c.expression, predicate.valueType)
	case "find":
		compiled.valueType = element
	case "filter":
		compiled.valueType = newArrayType(element)
	case "map":
		compiled.valueType = newArrayType(predicate.valueType.getCopiedType())
	}
	return compiled
}

// runLoop returns a program that applies l to the array that p gives.
func (p *program) runLoop(n ast.Node, l *loop, predicate *program) *program {
	return &program{valueType: getResultType(l.result), types: l.result, run: func(m *machine) (any, error) {
		operand, err := p.run(m)
		if err != nil {
			return nil, err
		}
		// A loop without a predicate can be inside another.
		outerElement, outerIndex := m.element, m.elementIndex
		elements, values := operand.([]any), []any{}
		for i, element := range elements {
			m.element, m.elementIndex = element, i
			value, err := predicate.run(m)
			if err = cmp.Or(err, m.chargeSteps(allocationStepCount)); err != nil {
				return nil, err
			}
			if values = append(values, value); l.stopValue != nil && value == l.stopValue {
				break
			}
		}
		m.element, m.elementIndex = outerElement, outerIndex
		result, err := l.combine(m, elements, values)
		return result, locateError(err, n)
	}}
}

// compilePredicate compiles the second argument of n, or `#` if there is none.
func (c *compiler) compilePredicate(n *ast.BuiltinNode, element *valueType, accepted typeSet) *program {
	defer func(outer *valueType) { c.elementType = outer }(c.elementType)
	if c.elementType = element; len(n.Arguments) == 1 {
		return c.compileOperand(n, &ast.PointerNode{}, accepted)
	}
	if c.isInPredicate {
		return c.fail("predicates cannot be nested")
	}
	c.isInPredicate = true
	defer func() { c.isInPredicate = false }()
	return c.compileOperand(n, n.Arguments[1].(*ast.PredicateNode).Node, accepted)
}

var elementProgram = &program{types: typeAny, run: func(m *machine) (any, error) { return m.element, nil }}

func (c *compiler) compilePointer(n *ast.PointerNode) *program {
	switch n.Name {
	case "":
		return elementProgram.cloneWithType(c.elementType)
	case "index":
		return &program{valueType: numberType, types: typeNumber, run: func(m *machine) (any, error) {
			return m.elementIndex, nil
		}}
	default:
		return c.compileMistake(n, "unknown name #%.80s; expected # or #index", n.Name)
	}
}
