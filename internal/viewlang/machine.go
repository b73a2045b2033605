package viewlang

import (
	"fmt"
	"slices"
)

const (
	// maxStepCount bounds the time and the memory of a row. A step is the visit of an element, or of bytesPerStep
	// bytes of a string. Creating either takes allocationStepCount. The limit admits a visit of one operand of the
	// largest size for each element of another.
	maxStepCount        = 64_000_000
	bytesPerStep        = 16
	allocationStepCount = 8
	// scannedBytesPerStep applies to the search for a field in a row.
	scannedBytesPerStep = 64
	// An object and a number that is no int take several allocations.
	objectStepCount = 16
	ratioStepCount  = 8
)

var errStepCount = fmt.Errorf("the evaluation exceeds the limit of %d steps", maxStepCount)

// machine holds the state of the programs of one Evaluator.
type machine struct {
	evaluator *Evaluator
	stepCount int
	// stepLimit is maxStepCount, or less during AppendRowWithin. totalStepCount sums the steps of all expressions.
	stepLimit, totalStepCount int
	// variables are those of the running expression. values holds the ones that it has decoded.
	variables []*variable
	values    []decodedVariable
	// stack holds the operands of the calls in progress.
	stack []any
	// element and elementIndex are `#` and `#index`.
	element      any
	elementIndex int
}

type decodedVariable struct {
	value     any
	isDecoded bool
}

// runExpression requires an expression with a program.
func (m *machine) runExpression(compiled *expression) (any, error) {
	m.variables, m.values = compiled.variables, slices.Grow(m.values[:0], len(compiled.variables))[:len(compiled.variables)]
	startCount := m.stepCount
	result, err := compiled.program.run(m)
	clear(m.values)
	clear(m.stack[:cap(m.stack)])
	m.stack, m.element = m.stack[:0], nil
	if err == nil {
		err = m.chargeCreation(result)
	}
	if m.totalStepCount += m.stepCount - startCount; err != nil {
		return nil, err
	}
	return result, nil
}

// loadVariable decodes a variable at its first use, so one in a branch that is not taken cannot fail the row.
func (m *machine) loadVariable(index int) (any, error) {
	if m.values[index].isDecoded {
		return m.values[index].value, nil
	}
	target := m.variables[index]
	if target.kind == referenceRow {
		m.stepCount += len(m.evaluator.rows[target.index].Value) / scannedBytesPerStep
	}
	field, err := m.evaluator.resolveReference(target)
	if err != nil {
		return nil, err
	}
	elementCount := 0
	value, err := decodeOperand(field, &elementCount)
	if err != nil {
		return nil, err
	}
	m.values[index] = decodedVariable{value: value, isDecoded: true}
	return value, m.chargeCreation(value)
}

func (m *machine) chargeSteps(count int) error {
	if m.stepCount += count; m.stepCount > m.stepLimit {
		return errStepCount
	}
	return nil
}

// chargeValue charges a visit of value and of all that it contains. An element counts each time that it is
// reachable, since `[#, #]` doubles the size of a value without a copy.
func (m *machine) chargeValue(value any) error {
	switch typed := value.(type) {
	case string:
		m.stepCount += len(typed) / bytesPerStep
	case exactNumber:
		m.stepCount += typed.countSteps()
	case []any:
		for _, element := range typed {
			if err := m.chargeValue(element); err != nil {
				return err
			}
		}
	case map[string]any:
		for name, member := range typed {
			m.stepCount += 1 + len(name)/bytesPerStep
			if err := m.chargeValue(member); err != nil {
				return err
			}
		}
	}
	return m.chargeSteps(1)
}

func (m *machine) chargeCreation(value any) error {
	start := m.stepCount
	if err := m.chargeValue(value); err != nil {
		return err
	}
	return m.chargeSteps((allocationStepCount - 1) * (m.stepCount - start))
}

// callFunction charges before the call, so that no function visits a value that exceeds the limit.
func (m *machine) callFunction(callee *function, operands ...any) (any, error) {
	if callee.countSteps != nil {
		if err := m.chargeSteps(callee.countSteps(operands)); err != nil {
			return nil, err
		}
		return callee.call(operands...)
	}
	start := m.stepCount
	for _, operand := range operands {
		if err := m.chargeValue(operand); err != nil {
			return nil, err
		}
	}
	if err := m.chargeSteps(callee.extraStepFactor * (m.stepCount - start)); err != nil {
		return nil, err
	}
	result, err := callee.call(operands...)
	if err != nil {
		return nil, err
	}
	return result, m.chargeCreation(result)
}
