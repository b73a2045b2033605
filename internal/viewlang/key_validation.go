package viewlang

import (
	"fmt"
	"regexp"
	"strconv"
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
			return fmt.Errorf("its table has only keys of the form %s, and %.80q is not the text of %s there, as %s is",
				s.key, parts[i], t.partName, t.appendExample(nil, 1))
		}
	}
	return nil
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
