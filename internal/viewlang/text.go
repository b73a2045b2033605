package viewlang

import (
	"fmt"
	"regexp"
	"regexp/syntax"
	"strings"
	"unicode/utf8"
)

// countCharacters counts code points. A byte that is not UTF-8 is one character.
func countCharacters(text string) int { return utf8.RuneCountInString(text) }

// sliceCharacters requires 0 <= from <= to.
func sliceCharacters(text string, from, to int) string {
	text = text[findCharacter(text, from):]
	return text[:findCharacter(text, to-from)]
}

// findCharacter returns the byte offset of the character at index, or len(text).
func findCharacter(text string, index int) int {
	for offset := range text {
		if index--; index < 0 {
			return offset
		}
	}
	return len(text)
}

// convertToString implements `string`. It keeps null, as a cast does in SQL, and formats any non-string as JSON.
func convertToString(operands ...any) (any, error) {
	if getType(operands[0])&(typeString|typeNull) != 0 {
		return operands[0], nil
	}
	return string(appendOperand(nil, operands[0])), nil
}

// newTextTest returns an operator that is false if an operand is null.
func newTextTest(test func(text, part string) bool) *function {
	return newFunction(typeBoolean, func(operands ...any) (any, error) {
		text, part, ok := assertPair[string](operands)
		return ok && test(text, part), nil
	}, typeString|typeNull, typeString|typeNull)
}

func newTextFunction[T any](result typeSet, apply func(text, part string) T) *function {
	return newFunction(result, func(operands ...any) (any, error) {
		// Only trimPrefix and trimSuffix can omit their second argument.
		part := " "
		if len(operands) > 1 {
			part = operands[1].(string)
		}
		return apply(operands[0].(string), part), nil
	}, typeString, typeString)
}

// newIndexFunction converts the byte offset of findOffset to an index of characters.
func newIndexFunction(findOffset func(text, part string) int) *function {
	return newTextFunction(typeNumber, func(text, part string) int {
		offset := findOffset(text, part)
		if offset < 0 {
			return -1
		}
		return countCharacters(text[:offset])
	})
}

// newCaseFunction fails where convert would replace bytes by U+FFFD.
func newCaseFunction(convert func(string) string) *function {
	return newFunction(typeString, func(operands ...any) (any, error) {
		if !utf8.ValidString(operands[0].(string)) {
			return nil, newOperandError(strings.ToValidUTF8(operands[0].(string), "?"), "UTF-8")
		}
		return convert(operands[0].(string)), nil
	}, typeString)
}

func newTrimFunction() *function {
	trim := newFunction(typeString, trimText, typeString, typeString).makeLastOptional()
	trim.countSteps = func(operands []any) int {
		text, characters := operands[0].(string), operands[len(operands)-1].(string)
		if len(operands) == 1 {
			return 1 + len(text)/bytesPerStep
		}
		return 1 + len(text) + len(characters)
	}
	return trim
}

// trimText uses a set, because strings.Trim takes quadratic time for characters that are not ASCII.
func trimText(operands ...any) (any, error) {
	if len(operands) == 1 {
		return strings.TrimSpace(operands[0].(string)), nil
	}
	isTrimmed := map[rune]bool{}
	for _, character := range operands[1].(string) {
		isTrimmed[character] = true
	}
	return strings.TrimFunc(operands[0].(string), func(character rune) bool { return isTrimmed[character] }), nil
}

func splitText(operands ...any) (_ any, err error) {
	text, separator, maxCount := operands[0].(string), operands[1].(string), -1
	if len(operands) > 2 {
		if maxCount, err = convertToInteger(operands[2]); err != nil {
			return nil, err
		}
	}
	if maxCount < 0 || maxCount > maxArrayLength {
		maxCount = maxArrayLength + 1
	}
	parts := []any{}
	for _, part := range strings.SplitN(text, separator, maxCount) {
		parts = append(parts, part)
	}
	if len(parts) > maxArrayLength {
		return nil, fmt.Errorf("split exceeds the limit of %d elements", maxArrayLength)
	}
	return parts, nil
}

// newMatcher returns `matches` for one pattern. It is false for null.
func newMatcher(pattern string) (*function, error) {
	compiled, err := regexp.Compile(pattern)
	if err != nil {
		return nil, err
	}
	// regexp.Compile has made the same calls.
	parsed, _ := syntax.Parse(pattern, syntax.Perl)
	automaton, _ := syntax.Compile(parsed.Simplify())
	instructionCount := len(automaton.Inst)
	matcher := newFunction(typeBoolean, func(operands ...any) (any, error) {
		text, isString := operands[0].(string)
		return isString && compiled.MatchString(text), nil
	}, typeString|typeNull)
	matcher.countSteps = func(operands []any) int {
		text, _ := operands[0].(string)
		return 1 + (1+len(text))*instructionCount/2
	}
	return matcher, nil
}
