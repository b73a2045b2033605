package viewlang

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/betterfield/freshpath/internal/viewlang/scalar"
)

const plainCharacters = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz_.-"

var noKeyPattern = regexp.MustCompile(`[^\s\S]`)

// BuildKeyPattern returns nil if CheckKey accepts every key. Otherwise CheckKey accepts each key that the result
// matches, which are the usual ones of integers, UUIDs and text.
func (s *Schema) BuildKeyPattern() *regexp.Regexp {
	if s.key == nil {
		return nil
	}
	pattern := "^" + regexp.QuoteMeta(s.key.literals[0])
	for i, t := range s.key.parts {
		separator := s.key.literals[i+1]
		part, alphabet := t.describeUsualParts(separator)
		isLast := i == len(s.key.parts)-1
		if part == "" || !isLast && (separator == "" || strings.Contains(alphabet, separator[:1])) {
			return noKeyPattern
		}
		pattern += part + regexp.QuoteMeta(separator)
	}
	if compiled, err := regexp.Compile(pattern + "$"); err == nil {
		return compiled
	}
	return noKeyPattern
}

// describeUsualParts returns a pattern of valid parts, or "", and the characters of its matches.
func (t *valueType) describeUsualParts(separator string) (pattern, alphabet string) {
	const digits, exampleUUID = "0123456789", "0123abcd-0123-abcd-0123-0123456789ab"
	switch bitCount := integerBitCounts[t.sqlName]; {
	case t.kind == kindNumber && bitCount > 0 && t.isKeyPart("10"):
		// The type holds every number of this many digits.
		digitCount := (bitCount - 1) * 3 / 10
		return fmt.Sprintf("(?:0|[1-9][0-9]{0,%d})", digitCount-1), digits
	case t.scalar == scalar.UUID && t.isKeyPart(exampleUUID):
		return "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}", digits + "abcdef-"
	case t.kind != kindNumber && t.scalar == 0 && t.paddedLength == 0:
		for _, character := range plainCharacters {
			if text := string(character); t.isKeyPart(text) && !strings.HasPrefix(separator, text) {
				alphabet += text
			}
		}
		if alphabet != "" {
			return "[" + alphabet + "]+", alphabet
		}
	}
	return "", ""
}
