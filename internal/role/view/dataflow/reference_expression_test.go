package dataflow_test

import (
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
)

// This file generates expressions together with their meaning in docs/build/views.md. It shares no code with
// package viewlang. A value is nil, a bool, a *big.Rat, a string, an []any or a map[string]any. An operand of
// the wrong type fails a type assertion, so each panic is a failed row.

// bindings holds the value of each name, and of `#`.
type bindings map[string]any

type generatedExpression struct {
	source   string
	evaluate func(bindings) any
}

// tryEvaluate reports whether the expression has a value.
func (e generatedExpression) tryEvaluate(names bindings) (value any, isValid bool) {
	defer func() { isValid = recover() == nil }()
	return e.evaluate(names), true
}

// form is an operator or a function. Each letter of operandTypes selects the forms of one operand.
type form struct {
	format, operandTypes string
	// evaluate gets a function for each operand, which takes the value of `#`.
	evaluate func(operands []lazyOperand) any
}

type lazyOperand func(element ...any) any

func (o lazyOperand) getNumber() *big.Rat { return o().(*big.Rat) }
func (o lazyOperand) getString() string   { return o().(string) }

func (o lazyOperand) getInteger() int {
	number := o.getNumber()
	if !number.IsInt() || !number.Num().IsInt64() {
		panic("not an integer")
	}
	return int(number.Num().Int64())
}

func newInteger(integer int) *big.Rat { return big.NewRat(int64(integer), 1) }

func newArithmeticForm(operator string, apply func(result, a, b *big.Rat) *big.Rat) form {
	return form{"(%s " + operator + " %s)", "nn", func(o []lazyOperand) any { return apply(new(big.Rat), o[0].getNumber(), o[1].getNumber()) }}
}

func addValues(o []lazyOperand) any {
	if text, isString := o[0]().(string); isString {
		return text + o[1].getString()
	}
	return new(big.Rat).Add(o[0].getNumber(), o[1].getNumber())
}

func truncateNumber(number *big.Rat) *big.Rat {
	return new(big.Rat).SetInt(new(big.Int).Quo(number.Num(), number.Denom()))
}

func roundNumber(number *big.Rat, digitCount int64) *big.Rat {
	scale := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(digitCount), nil))
	scaled := new(big.Rat).Mul(number, scale)
	return scaled.Quo(truncateNumber(scaled.Add(scaled, big.NewRat(int64(number.Sign()), 2))), scale)
}

func compareValues(a, b any) int {
	if text, isString := a.(string); isString {
		return strings.Compare(text, b.(string))
	}
	return a.(*big.Rat).Cmp(b.(*big.Rat))
}

// describeValue is equal exactly for equal values.
func describeValue(value any) string { return fmt.Sprintf("%q", value) }

func listCharacters(text string) (characters []any) {
	for _, character := range text {
		characters = append(characters, string(character))
	}
	return characters
}

func getElement(parent any, index int) any {
	elements, _ := parent.([]any)
	if text, isString := parent.(string); isString {
		elements = listCharacters(text)
	}
	if index < 0 {
		index += len(elements)
	}
	if index < 0 || index >= len(elements) {
		return nil
	}
	return elements[index]
}

func getMember(parent any, name string) any {
	object, _ := parent.(map[string]any)
	return object[name]
}

func sliceValue(o []lazyOperand) any {
	parent, _, _ := o[0](), o[1].getNumber(), o[2].getNumber()
	if parent == nil {
		return nil
	}
	from, to := o[1].getInteger(), o[2].getInteger()
	selectRange := func(elements []any) []any {
		selected := []any{}
		for i, element := range elements {
			if (from >= 0 && i >= from || from < 0 && i-len(elements) >= from) && (to >= 0 && i < to || to < 0 && i-len(elements) < to) {
				selected = append(selected, element)
			}
		}
		return selected
	}
	if text, isString := parent.(string); isString {
		return fmt.Sprint(selectRange(listCharacters(text))...)
	}
	return selectRange(parent.([]any))
}

func findIndex(o []lazyOperand) int {
	return slices.IndexFunc(o[0]().([]any), func(element any) bool { return o[1](element).(bool) })
}

func filterArray(o []lazyOperand) []any {
	return slices.DeleteFunc(slices.Clone(o[0]().([]any)), func(element any) bool { return !o[1](element).(bool) })
}

func mapArray(o []lazyOperand) any {
	values := []any{}
	for _, element := range o[0]().([]any) {
		values = append(values, o[1](element))
	}
	return values
}

func sumNested(value any) *big.Rat {
	elements, isArray := value.([]any)
	if !isArray {
		return value.(*big.Rat)
	}
	sum := new(big.Rat)
	for _, element := range elements {
		sum.Add(sum, sumNested(element))
	}
	return sum
}

func coalesceValues(o []lazyOperand) any {
	if value := o[0](); value != nil {
		return value
	}
	return o[1]()
}

func selectBranch(o []lazyOperand) any {
	if o[0]().(bool) {
		return o[1]()
	}
	return o[2]()
}

func newTextTestForm(operator string, test func(text, part string) bool) form {
	return form{"(%s " + operator + " %s)", "ss", func(o []lazyOperand) any {
		texts := []string{}
		for _, operand := range o {
			if operand() != nil {
				texts = append(texts, operand.getString())
			}
		}
		return len(texts) == 2 && test(texts[0], texts[1])
	}}
}

// forms holds those of each type: number, string, boolean, array and any. An upper-case operand is a predicate.
var forms = map[byte][]form{
	'n': {
		{"(%s + %s)", "nn", addValues},
		newArithmeticForm("-", (*big.Rat).Sub), newArithmeticForm("*", (*big.Rat).Mul), newArithmeticForm("/", (*big.Rat).Quo),
		newArithmeticForm("%%", func(result, a, b *big.Rat) *big.Rat {
			return result.Sub(a, new(big.Rat).Mul(b, truncateNumber(new(big.Rat).Quo(a, b))))
		}),
		{"(%s ** 2)", "n", func(o []lazyOperand) any { return new(big.Rat).Mul(o[0].getNumber(), o[0].getNumber()) }},
		{"abs(-%s)", "n", func(o []lazyOperand) any { return new(big.Rat).Abs(o[0].getNumber()) }},
		{"round(%s, 1)", "n", func(o []lazyOperand) any { return roundNumber(o[0].getNumber(), 1) }},
		{"int(%s * 1)", "n", func(o []lazyOperand) any { return truncateNumber(o[0].getNumber()) }},
		{"len(lower(%s))", "s", func(o []lazyOperand) any { return newInteger(len(listCharacters(o[0].getString()))) }},
		{"indexOf(%s, %s)", "ss", func(o []lazyOperand) any {
			if before, _, isFound := strings.Cut(o[0].getString(), o[1].getString()); isFound {
				return newInteger(len(listCharacters(before)))
			}
			return newInteger(-1)
		}},
		{"count(%s, %s)", "aB", func(o []lazyOperand) any { return newInteger(len(filterArray(o))) }},
		{"sum(%s, %s)", "aN", func(o []lazyOperand) any { return sumNested(mapArray(o)) }},
		{"findIndex(%s, %s)", "aB", func(o []lazyOperand) any {
			if index := findIndex(o); index >= 0 {
				return newInteger(index)
			}
			return nil
		}},
		{"(%s ?? %s)", "nn", coalesceValues}, {"(%s ? %s : %s)", "bnn", selectBranch},
	},
	's': {
		{"(%s + %s)", "ss", addValues}, {"(%s)[%s:%s]", "sii", sliceValue},
		{"upper(%s)", "s", func(o []lazyOperand) any { return strings.ToUpper(o[0].getString()) }},
		{"trim(%s, %s)", "ss", func(o []lazyOperand) any { return strings.Trim(o[0].getString(), o[1].getString()) }},
		{"trimPrefix(%s, %s)", "ss", func(o []lazyOperand) any { return strings.TrimPrefix(o[0].getString(), o[1].getString()) }},
		{"(%s ?? %s)", "ss", coalesceValues}, {"(%s ? %s : %s)", "bss", selectBranch},
	},
	'b': {
		{"(%s == %s)", "nn", func(o []lazyOperand) any { return describeValue(o[0]()) == describeValue(o[1]()) }},
		{"([%s] != [%s])", "xx", func(o []lazyOperand) any { return describeValue(o[0]()) != describeValue(o[1]()) }},
		{"(%s >= %s)", "ss", func(o []lazyOperand) any { return compareValues(o[0](), o[1]()) >= 0 }},
		{"(%s <= %s < %s)", "nnn", func(o []lazyOperand) any {
			return compareValues(o[0](), o[1]()) <= 0 && compareValues(o[1](), o[2]()) < 0
		}},
		{"(%s not in [%s, %s])", "xxx", func(o []lazyOperand) any {
			return !slices.Contains([]string{describeValue(o[1]()), describeValue(o[2]())}, describeValue(o[0]()))
		}},
		{"(! %s)", "b", func(o []lazyOperand) any { return !o[0]().(bool) }},
		{"(%s && not %s)", "bb", func(o []lazyOperand) any { return o[0]().(bool) && !o[1]().(bool) }},
		{"(%s or not %s)", "bb", func(o []lazyOperand) any { return o[0]().(bool) || !o[1]().(bool) }},
		{"(%s ?: not %s)", "bb", func(o []lazyOperand) any { return o[0]().(bool) || !o[1]().(bool) }},
		{"any(%s, %s)", "aB", func(o []lazyOperand) any { return findIndex(o) >= 0 }},
		{"all(%s, not %s)", "aB", func(o []lazyOperand) any { return findIndex(o) < 0 }},
		{"one(%s, %s)", "aB", func(o []lazyOperand) any { return len(filterArray(o)) == 1 }},
		newTextTestForm("contains", strings.Contains), newTextTestForm("endsWith", strings.HasSuffix),
	},
	'a': {
		{"[%s, %s]", "xn", func(o []lazyOperand) any { return []any{o[0](), o[1]()} }},
		{"filter(%s, %s)", "aB", func(o []lazyOperand) any { return filterArray(o) }},
		{"(%s | map(%s))", "aX", mapArray}, {"(%s)[%s:%s]", "aii", sliceValue},
	},
	'x': {
		{"(%s).n", "x", func(o []lazyOperand) any { return getMember(o[0](), "n") }},
		{"(%s)?.a[-1]", "x", func(o []lazyOperand) any { return getElement(getMember(o[0](), "a"), -1) }},
		{"(%s)[%s]", "xi", func(o []lazyOperand) any { return getElement(o[0](), o[1].getInteger()) }},
		{"first(%s)", "x", func(o []lazyOperand) any { return getElement(o[0](), 0) }},
		{"({n: %s, a: %s})", "xa", func(o []lazyOperand) any { return map[string]any{"n": o[0](), "a": o[1]()} }},
		{"(%s ?? %s)", "xs", coalesceValues}, {"(%s ? %s : %s)", "bnx", selectBranch},
	},
}

// literals holds JSON text of each type. `i` is an index, and only a literal.
var literals = map[byte][]string{
	'n': {"0", "1", "3", "7", "7.0", "0.5", "19.00", "1e2", "100", "4e-19", "9e-19", "0.0009765624999999999", "9223372036854775807"},
	's': {`""`, `"a"`, `"é"`, `"\u00e9"`, `"Crème brûlée"`, `"\u00e9a🍎"`, `"a\"\\\n"`},
	'b': {"true", "false"},
	'a': {"[]", "[1, 0.5, 3]", `[{"n": 2}, {}]`, `["é", "a"]`},
	'i': {"0", "1", "2", "9", "-1", "-3"},
	'x': {"null", `{"n": 1, "a": [2]}`, `{"a": [2.0],"n": 1}`},
}

type expressionGenerator struct {
	*rand.Rand
	isInPredicate bool
}

func selectElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

// generateExpression returns one whose value has valueType, unless a row has a field of another type.
func (g expressionGenerator) generateExpression(valueType byte, depth int) generatedExpression {
	if depth == 0 || valueType == 'i' || g.IntN(5) == 0 {
		return g.generateLeaf(valueType)
	}
	chosen := selectElement(g.Rand, forms[valueType])
	if g.isInPredicate && chosen.operandTypes != strings.ToLower(chosen.operandTypes) {
		return g.generateLeaf(valueType)
	}
	var operands []generatedExpression
	var sources []any
	for _, letter := range []byte(chosen.operandTypes) {
		inner := expressionGenerator{Rand: g.Rand, isInPredicate: g.isInPredicate || letter < 'a'}
		operand := inner.generateExpression(letter|('a'-'A'), depth-1)
		operands, sources = append(operands, operand), append(sources, operand.source)
	}
	return generatedExpression{fmt.Sprintf(chosen.format, sources...), func(names bindings) any {
		var lazy []lazyOperand
		for _, operand := range operands {
			lazy = append(lazy, func(element ...any) any {
				if len(element) > 0 {
					names["#"] = element[0]
				}
				return operand.evaluate(names)
			})
		}
		return chosen.evaluate(lazy)
	}}
}

func (g expressionGenerator) generateLeaf(valueType byte) generatedExpression {
	switch choice := g.IntN(6); {
	case choice < 2 || valueType == 'i':
		text := selectElement(g.Rand, literals[valueType])
		return generatedExpression{"(" + text + ")", func(bindings) any { return decodeJSON(text) }}
	case choice < 4 && g.isInPredicate:
		return generatedExpression{"(#)", func(names bindings) any { return names["#"] }}
	default:
		// Each field is named after its usual type.
		name, field := selectElement(g.Rand, []string{"row", "row", "joined"}), string(valueType)
		return generatedExpression{name + "." + field, func(names bindings) any { return getMember(names[name], field) }}
	}
}
