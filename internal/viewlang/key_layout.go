package viewlang

import (
	"fmt"
	"slices"
	"strings"
)

const (
	// maxKeyPartCount is the number of bits in a BoundarySet.
	maxKeyPartCount = 64
	// maxSplitAttemptCount bounds the search for the parts of one key.
	maxSplitAttemptCount = 1024
)

// keyLayout describes all keys of a table. Part i lies between literals i and i+1.
type keyLayout struct {
	literals []string
	parts    []*valueType
	// isAmbiguous says that a part can contain the separator after it, because a view's key adds no escapes.
	isAmbiguous bool
}

func newKeyLayout(literals []string, parts []*valueType) *keyLayout {
	l := &keyLayout{literals: literals, parts: parts}
	for i := 0; i+1 < len(parts); i++ {
		l.isAmbiguous = l.isAmbiguous || literals[i+1] == "" || parts[i].canContain(literals[i+1][0])
	}
	return l
}

// String implements fmt.Stringer.
func (l *keyLayout) String() string {
	var text strings.Builder
	for i, part := range l.parts {
		fmt.Fprintf(&text, "%s<%s %s>", l.literals[i], part.partName, part)
	}
	return text.String() + l.literals[len(l.parts)]
}

// isUntyped reports whether the parts are text from no SQL column, of which a pattern may bind any substring.
func (l *keyLayout) isUntyped() bool {
	return !slices.ContainsFunc(l.parts, func(t *valueType) bool { return t.kind != kindText || t.sqlName != "" })
}

// splitKey appends the parts of key. Each ends at the first occurrence of its separator that gives all parts a value of
// their type. Without one it ends at the first, so that a row with an invalid part fails, and is not omitted.
func (l *keyLayout) splitKey(parts []string, key string) (_ []string, isMatch bool) {
	remaining, hasPrefix := strings.CutPrefix(key, l.literals[0])
	if !hasPrefix || len(l.parts) == 0 {
		return parts, hasPrefix && remaining == ""
	}
	remaining, isMatch = strings.CutSuffix(remaining, l.literals[len(l.parts)])
	if l.isAmbiguous && isMatch {
		attemptCount := 0
		if found, isFound := l.searchParts(parts, remaining, 0, &attemptCount); isFound {
			return found, true
		}
	}
	for i := 1; i < len(l.parts) && isMatch; i++ {
		var part string
		part, remaining, isMatch = strings.Cut(remaining, l.literals[i])
		parts = append(parts, part)
	}
	return append(parts, remaining), isMatch
}

// searchParts appends the parts from index on, with which text starts.
func (l *keyLayout) searchParts(parts []string, text string, index int, attemptCount *int) ([]string, bool) {
	if index == len(l.parts)-1 {
		return append(parts, text), l.parts[index].isEncodedValue(text)
	}
	separator := l.literals[index+1]
	for end := 0; end <= len(text) && *attemptCount < maxSplitAttemptCount; end++ {
		offset := strings.Index(text[end:], separator)
		if *attemptCount++; offset < 0 {
			break
		}
		if end += offset; !l.parts[index].isEncodedValue(text[:end]) {
			continue
		}
		all, isMatch := l.searchParts(append(parts, text[:end]), text[end+len(separator):], index+1, attemptCount)
		if isMatch {
			return all, true
		}
	}
	return parts, false
}
