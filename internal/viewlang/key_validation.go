package viewlang

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/betterfield/freshpath/internal/viewlang/scalar"
)

var integerBitCounts = map[string]int{"smallint": 16, "integer": 32, "bigint": 64}

// variableScaleText matches PostgreSQL's text of a number whose type has no scale.
var variableScaleText = regexp.MustCompile(`^(-?(0|[1-9]\d*)(\.\d+)?(e[-+]\d{2,3})?|-?Infinity|NaN)$`)

// CheckKey fails if no row of the table can have key.
func (s *Schema) CheckKey(key []byte) error {
	if s.key == nil {
		return nil
	}
	parts, isMatch := s.key.splitKey(make([]string, 0, maxPlaceholderCount), aliasString(key))
	if !isMatch {
		return fmt.Errorf("its table has only keys of the form %s", s.key)
	}
	for i, t := range s.key.parts {
		if !t.isKeyPart(parts[i]) {
			return s.describeInvalidPart(t, parts[i])
		}
	}
	return nil
}

func (s *Schema) describeInvalidPart(t *valueType, text string) error {
	return fmt.Errorf("its table has only keys of the form %s, and %.80q is not the text of %s there, as %s is",
		s.key, text, t.partName, t.appendExample(nil, 1))
}

// CheckPrefix fails only if no key of the table can start with prefix. It accepts whatever follows the start of a part
// that can contain its separator.
func (s *Schema) CheckPrefix(prefix []byte) error {
	for i, remaining := 0, aliasString(prefix); s.key != nil; i++ {
		if strings.HasPrefix(s.key.literals[i], remaining) {
			break
		}
		text, isMatch := strings.CutPrefix(remaining, s.key.literals[i])
		if !isMatch || i == len(s.key.parts) {
			return fmt.Errorf("its table has only keys of the form %s", s.key)
		}
		t, separator, end := s.key.parts[i], s.key.literals[i+1], -1
		if separator == "" && i+1 < len(s.key.parts) || separator != "" && t.canContain(separator[0]) {
			break
		} else if separator != "" {
			end = strings.IndexByte(text, separator[0])
		}
		if end < 0 && t.mayStartKeyPart(text) {
			break
		} else if end < 0 {
			return s.describeInvalidPart(t, text)
		} else if !t.isKeyPart(text[:end]) {
			return s.describeInvalidPart(t, text[:end])
		}
		remaining = text[end:]
	}
	return nil
}

// mayStartKeyPart is exact for integers and UUIDs, and otherwise true.
func (t *valueType) mayStartKeyPart(text string) bool {
	switch {
	case t.escape != 0 && strings.Contains(text[max(0, len(text)-2):], "%"):
		// text ends within an escape, such as that of a minus sign.
	case integerBitCounts[t.sqlName] > 0 && t.keyColumn != "":
		return t.isKeyPart(text) || t.isKeyPart(text+"1")
	case t.scalar == scalar.UUID && t.escape == 0:
		example := t.appendExample(nil, 1)
		return t.isKeyPart(text + string(example[min(len(text), len(example)):]))
	}
	return true
}

func (t *valueType) isKeyPart(text string) bool {
	if !t.isEncodedValue(text) {
		return false
	}
	// A view can mix an integer column with other numbers.
	if bitCount := integerBitCounts[t.sqlName]; bitCount > 0 && t.keyColumn != "" {
		_, err := strconv.ParseInt(t.decodeText(text), 10, bitCount)
		return err == nil
	}
	return t.scale != variableScale || variableScaleText.MatchString(t.decodeText(text))
}

// FormatExampleKey returns a key that CheckKey accepts, and whose parts vary with number. It is empty if the keys
// are arbitrary text.
func (s *Schema) FormatExampleKey(number int) string {
	if s.key == nil {
		return ""
	}
	key := []byte(s.key.literals[0])
	for i, t := range s.key.parts {
		key = append(t.appendExample(key, number), s.key.literals[i+1]...)
	}
	return string(key)
}

func (t *valueType) appendExample(buffer []byte, number int) []byte {
	text := strconv.Itoa(number)
	switch moment := time.Unix(int64(number), 0).UTC(); t.scalar {
	case scalar.Boolean:
		text = strconv.FormatBool(number%2 == 1)
	case scalar.UUID:
		text = fmt.Sprintf("%032x", number)
	case scalar.Time, scalar.TimeTZ:
		text = moment.Format(time.TimeOnly)
	case scalar.Date, scalar.Timestamp, scalar.TimestampTZ:
		text = moment.AddDate(0, 0, number).Format(time.DateOnly)
	}
	if t.sqlName == "smallint" {
		text = strconv.Itoa(int(int16(number)))
	}
	buffer, _ = t.encodeSuffix(append(buffer, text...), len(buffer)) // text is valid.
	return buffer
}
