package viewlang

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// typeSet is a set of the types of operands. An operand is nil, a bool, an int, an exactNumber, a string, an []any
// or a map[string]any, and is never modified.
type typeSet uint8

const (
	typeNumber typeSet = 1 << iota
	typeString
	typeBoolean
	typeArray
	typeObject
	typeNull

	typeAny = typeNull<<1 - 1
)

// maxArrayLength bounds the array that `..` or split allocates.
const maxArrayLength = 10_000

// String implements fmt.Stringer.
func (t typeSet) String() string {
	var names []string
	for i, name := range []string{"a number", "a string", "a boolean", "an array", "an object", "null"} {
		if t&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return strings.Join(names, " or ")
}

func getType(operand any) typeSet {
	switch operand.(type) {
	case int, exactNumber:
		return typeNumber
	case string:
		return typeString
	case bool:
		return typeBoolean
	case []any:
		return typeArray
	case map[string]any:
		return typeObject
	default:
		return typeNull
	}
}

func checkType(operand any, accepted typeSet) error {
	if getType(operand)&accepted != 0 {
		return nil
	}
	return newOperandError(operand, accepted.String())
}

// newOperandError does not print an array or an object, whose size has not been charged.
func newOperandError(operand any, expected string) error {
	if actual := getType(operand); actual == typeArray || actual == typeObject {
		return fmt.Errorf("an operand is %s, expected %s", actual, expected)
	}
	return fmt.Errorf("operand %.40s is not %s", appendOperand(nil, operand), expected)
}

func convertToInteger(operand any) (int, error) {
	integer, isInteger := operand.(int)
	if !isInteger {
		return 0, newOperandError(operand, "a 64-bit integer")
	}
	return integer, nil
}

func areEqual(a, b any) bool {
	switch x := a.(type) {
	case exactNumber:
		y, ok := b.(exactNumber)
		return ok && x.ratio.Cmp(y.ratio) == 0
	case []any:
		y, ok := b.([]any)
		return ok && slices.EqualFunc(x, y, areEqual)
	case map[string]any:
		y, ok := b.(map[string]any)
		return ok && maps.EqualFunc(x, y, areEqual)
	default:
		return a == b
	}
}

// checkMembership implements `in`.
func checkMembership(operands ...any) (any, error) {
	if object, isObject := operands[1].(map[string]any); isObject && operands[0] != nil {
		name, err := formatMemberName(operands[0])
		_, isMember := object[name]
		return isMember, err
	}
	array, _ := operands[1].([]any)
	return slices.ContainsFunc(array, func(element any) bool { return areEqual(operands[0], element) }), nil
}

// nestedMembership is `in` for every dimension of an array, as `= ANY` is in SQL.
var nestedMembership = newFunction(typeBoolean, func(operands ...any) (any, error) {
	return containsNested(operands[1], operands[0]), nil
}, typeAny, typeArray|typeNull)

func containsNested(collection, value any) bool {
	array, _ := collection.([]any)
	return slices.ContainsFunc(array, func(element any) bool {
		return areEqual(value, element) || containsNested(element, value)
	})
}

func formatMemberName(operand any) (string, error) {
	switch typed := operand.(type) {
	case string:
		return typed, nil
	case int, exactNumber:
		return string(appendOperand(nil, typed)), nil
	default:
		return "", checkType(operand, typeNumber|typeString)
	}
}

// accessMember implements `a.b` and `a[b]`.
func accessMember(operands ...any) (any, error) {
	if operands[1] == nil {
		return nil, nil
	}
	name, err := formatMemberName(operands[1])
	return findMember(operands[0], name), err
}

// findMember returns the member of an object, the element of an array or the character of a string, or else nil.
func findMember(parent any, name string) any {
	switch typed := parent.(type) {
	case map[string]any:
		return typed[name]
	case []any:
		if index, isFound := parseIndex(name, len(typed)); isFound {
			return typed[index]
		}
	case string:
		if index, isFound := parseIndex(name, countCharacters(typed)); isFound {
			return sliceCharacters(typed, index, index+1)
		}
	}
	return nil
}

// parseIndex counts a negative index from the end.
func parseIndex(name string, length int) (index int, isFound bool) {
	index, err := strconv.Atoi(name)
	if index < 0 {
		index += length
	}
	return index, err == nil && 0 <= index && index < length
}

// sliceOperand implements `a[from:to]`. A negative bound counts from the end, and one out of range is clamped.
func sliceOperand(operands ...any) (any, error) {
	if operands[0] == nil {
		return nil, nil
	}
	length, bounds := computeLength(operands[0]), [2]int{}
	for i := range bounds {
		bound, err := convertToInteger(operands[1+i])
		if err != nil {
			return nil, err
		}
		if bound < 0 {
			bound += length
		}
		bounds[i] = min(max(bound, 0), length)
	}
	from, to := min(bounds[0], bounds[1]), bounds[1]
	if text, isString := operands[0].(string); isString {
		return sliceCharacters(text, from, to), nil
	}
	return operands[0].([]any)[from:to], nil
}

// computeLength requires a string, an array or an object.
func computeLength(operand any) int {
	switch typed := operand.(type) {
	case string:
		return countCharacters(typed)
	case []any:
		return len(typed)
	default:
		return len(typed.(map[string]any))
	}
}

// buildRange implements `..`.
func buildRange(operands ...any) (any, error) {
	first, err := convertToInteger(operands[0])
	if err != nil {
		return nil, err
	}
	last, err := convertToInteger(operands[1])
	if err != nil || last < first {
		return []any{}, err
	}
	if uint(last-first) >= maxArrayLength {
		return nil, fmt.Errorf("the range %d..%d exceeds the limit of %d elements", first, last, maxArrayLength)
	}
	elements := make([]any, last-first+1)
	for i := range elements {
		elements[i] = first + i
	}
	return elements, nil
}

// buildObject takes pairs of a name and a value. Of two members with one name the first counts, as in Expr.
func buildObject(operands ...any) (any, error) {
	object := make(map[string]any, len(operands)/2)
	for i := len(operands) - 2; i >= 0; i -= 2 {
		object[operands[i].(string)] = operands[i+1]
	}
	return object, nil
}
