package viewlang

import (
	"cmp"

	"github.com/expr-lang/expr/ast"
)

// program is a compiled node of an expression.
type program struct {
	valueType *valueType
	// types holds each JSON type that the value can have, even in a row that contradicts its schema.
	types typeSet
	run   func(m *machine) (any, error)
	// runPlain is nil unless the node is one that plain.go implements, as are those below it.
	runPlain plainProgram
	// isConstant says that run needs no machine. variable is set if run only loads that.
	isConstant bool
	variable   *variable
}

// getResultType returns the static type of a result that has one of types.
func getResultType(types typeSet) *valueType {
	switch types &^ typeNull {
	case 0:
		return nullType
	case typeNumber:
		return numberType
	case typeBoolean:
		return booleanType
	case typeString:
		return textType
	default:
		return jsonType
	}
}

// deriveTextType returns the type of text that is computed from operands, and so has their collation.
func deriveTextType(operands ...*program) *valueType {
	derived := textType.clone()
	for _, operand := range operands {
		derived.collation = cmp.Or(derived.collation, operand.valueType.collation)
		if operand.valueType.hasNondeterministicCollation() {
			derived.kind = kindInexactText
		}
	}
	return derived
}

func newConstant(value any) *program {
	constant := &program{types: getType(value), isConstant: true, run: func(*machine) (any, error) { return value, nil }}
	constant.valueType, constant.runPlain = getResultType(constant.types), newPlainConstant(value)
	if text, isString := value.(string); isString {
		constant.valueType = &valueType{kind: kindLiteral, literals: []string{text}}
	}
	return constant
}

func newCall(node ast.Node, callee *function, operands ...*program) *program {
	result := getResultType(callee.result)
	if result == textType {
		result = deriveTextType(operands...)
	}
	runPlain := newPlainCall(callee.callPlain, operands)
	return &program{valueType: result, types: callee.result, runPlain: runPlain, run: func(m *machine) (any, error) {
		start := len(m.stack)
		for _, operand := range operands {
			value, err := operand.run(m)
			if err != nil {
				return nil, err
			}
			m.stack = append(m.stack, value)
		}
		result, err := m.callFunction(callee, m.stack[start:]...)
		m.stack = m.stack[:start]
		return result, locateError(err, node)
	}}
}

// newShortCircuit returns the value of right if left gives continuation, and otherwise that of left. For `&&` and `||`,
// left is a boolean.
func newShortCircuit(result *valueType, left, right *program, continuation any) *program {
	types, runPlain := left.types|right.types, newPlainChoice(left, continuation, right, left)
	return &program{valueType: result, types: types, runPlain: runPlain, run: func(m *machine) (any, error) {
		m.stepCount++
		if value, err := left.run(m); err != nil || value != continuation {
			return value, err
		}
		return right.run(m)
	}}
}

func newConditional(condition, ifTrue, ifFalse *program) *program {
	types, runPlain := ifTrue.types|ifFalse.types, newPlainChoice(condition, true, ifTrue, ifFalse)
	return &program{valueType: ifTrue.valueType, types: types, runPlain: runPlain, run: func(m *machine) (any, error) {
		m.stepCount++
		switch value, err := condition.run(m); {
		case err != nil:
			return nil, err
		case value == true:
			return ifTrue.run(m)
		default:
			return ifFalse.run(m)
		}
	}}
}

func (p *program) cloneWithType(t *valueType) *program {
	typed := *p
	typed.valueType = t
	return &typed
}

// checkTypes returns a program that fails unless its value has one of the accepted types.
func (p *program) checkTypes(node ast.Node, accepted typeSet) *program {
	if p.types&^accepted == 0 {
		return p
	}
	runPlain := p.runPlain.checkTypes(accepted)
	return &program{valueType: p.valueType, types: accepted, runPlain: runPlain, run: func(m *machine) (any, error) {
		value, err := p.run(m)
		if err != nil {
			return nil, err
		}
		return value, locateError(checkType(value, accepted), node)
	}}
}

// convert leaves the valueType to its caller. A constant is converted only once.
func (p *program) convert(node ast.Node, convert converter) *program {
	if convert == nil {
		return p
	}
	if p.isConstant {
		value, _ := p.run(nil)
		if converted, err := convert.apply(value); err == nil {
			return newConstant(converted).cloneWithType(p.valueType)
		}
	}
	return &program{valueType: p.valueType, types: typeAny, run: func(m *machine) (any, error) {
		value, err := p.run(m)
		if err == nil {
			err = m.chargeCreation(value)
		}
		if err != nil {
			return nil, err
		}
		value, err = convert.apply(value)
		return value, locateError(err, node)
	}}
}

func (p *program) decode(node ast.Node) *program {
	return p.convert(node, p.valueType.newDecoder()).cloneWithType(p.valueType.getDecodedType())
}

// convertToText gives a value that is stored as a string as that text, without escapes, and any other as it is.
func (p *program) convertToText(node ast.Node) *program {
	t := p.valueType
	switch {
	case t.getJSONTypes() != typeString:
		return p
	case t.isText():
		return p.decode(node)
	default:
		return p.convert(node, t.newTextDecoder()).cloneWithType(textType)
	}
}
