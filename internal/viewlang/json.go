package viewlang

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/jsontext"
)

const (
	// maxFastValidationBytes keeps gjson.Valid, which recurses without a limit, below the nesting
	// limit of json.Valid, so that the two agree.
	maxFastValidationBytes = 10_000
	// An operand of an operator or a function has at most maxOperandBytes of JSON text and
	// maxElementCount nested values. A value that is only copied to the output has neither limit.
	maxOperandBytes = 64 << 10
	maxElementCount = 1000
	// maxCanonicalDepth bounds how often appendCanonicalJSON scans a byte.
	maxCanonicalDepth = 16
)

// IsValidJSON reports whether value is one JSON document.
func IsValidJSON(value []byte) bool {
	if scanMembers(value, nil, nil) {
		return true
	}
	if len(value) <= maxFastValidationBytes {
		return gjson.ValidBytes(value)
	}
	return json.Valid(value)
}

// ConvertToJSON returns value itself if it is valid JSON, and otherwise value as a JSON string.
func ConvertToJSON(value []byte) []byte {
	if IsValidJSON(value) {
		return value
	}
	return appendJSONString(make([]byte, 0, len(value)+2), aliasString(value))
}

// aliasString returns data as a string without a copy. data must not change while that is in use.
func aliasString(data []byte) string { return unsafe.String(unsafe.SliceData(data), len(data)) }

// appendJSONString appends text as a JSON string. Unlike encoding/json, it keeps bytes that are not UTF-8.
func appendJSONString(buffer []byte, text string) []byte {
	plainLength := findSpecialByte(unsafe.Slice(unsafe.StringData(text), len(text)), 0)
	buffer = append(append(buffer, '"'), text[:plainLength]...)
	for i := plainLength; i < len(text); i++ {
		if character := text[i]; character >= ' ' && character != '"' && character != '\\' {
			buffer = append(buffer, character)
		} else if index := strings.IndexByte("\"\\\b\f\n\r\t", character); index >= 0 {
			buffer = append(buffer, '\\', `"\bfnrt`[index])
		} else {
			buffer = fmt.Appendf(buffer, `\u%04x`, character)
		}
	}
	return append(buffer, '"')
}

// appendOperand appends the JSON text of operand, with the members of an object in ascending order.
func appendOperand(buffer []byte, operand any) []byte {
	switch typed := operand.(type) {
	case bool:
		return strconv.AppendBool(buffer, typed)
	case int:
		return strconv.AppendInt(buffer, int64(typed), 10)
	case exactNumber:
		return append(buffer, typed.String()...)
	case string:
		return appendJSONString(buffer, typed)
	case []any:
		buffer = append(buffer, '[')
		for i, element := range typed {
			buffer = appendOperand(append(buffer, ","[:min(i, 1)]...), element)
		}
		return append(buffer, ']')
	case map[string]any:
		buffer = append(buffer, '{')
		for i, name := range slices.Sorted(maps.Keys(typed)) {
			buffer = appendJSONString(append(buffer, ","[:min(i, 1)]...), name)
			buffer = appendOperand(append(buffer, ':'), typed[name])
		}
		return append(buffer, '}')
	default:
		return append(buffer, "null"...)
	}
}

// jsonKind is gjson.Type in one byte.
type jsonKind uint8

const (
	jsonNull      = jsonKind(gjson.Null)
	jsonFalse     = jsonKind(gjson.False)
	jsonNumber    = jsonKind(gjson.Number)
	jsonString    = jsonKind(gjson.String)
	jsonTrue      = jsonKind(gjson.True)
	jsonContainer = jsonKind(gjson.JSON)
)

// jsonValue is null if it is zero. The compiler keeps it in registers only up to its four fields and 32 bytes.
type jsonValue struct {
	// text is JSON or, if isDecoded, the content of a string. It is empty JSON for a missing field.
	text      string
	kind      jsonKind
	isDecoded bool
	// ratio is set for a computed number that is no int, since text can be rounded.
	ratio *big.Rat
}

func newStringValue(content string) jsonValue {
	return jsonValue{text: content, kind: jsonString, isDecoded: true}
}

func newBooleanValue(isTrue bool) jsonValue {
	if isTrue {
		return jsonValue{text: "true", kind: jsonTrue}
	}
	return jsonValue{text: "false", kind: jsonFalse}
}

func parseValue(text string) jsonValue {
	result := gjson.Parse(text)
	return jsonValue{text: result.Raw, kind: jsonKind(result.Type)}
}

func (v jsonValue) isNull() bool { return v.kind == jsonNull }

// decodeString requires a string. It fails where the library would replace an escape by U+FFFD.
func (v jsonValue) decodeString() (string, error) {
	switch {
	case v.isDecoded:
		return v.text, nil
	case strings.IndexByte(v.text, '\\') < 0:
		return v.text[1 : len(v.text)-1], nil
	default:
		return gjson.Parse(v.text).Str, jsontext.CheckEscapes([]byte(v.text))
	}
}

// appendValue appends the JSON text of value.
func appendValue(buffer []byte, value jsonValue) []byte {
	if value.isDecoded {
		return appendJSONString(buffer, value.text)
	}
	return append(buffer, cmp.Or(value.text, "null")...)
}

// appendCanonicalJSON appends text that is equal for two values that `==` calls equal. What is nested deeper than depth,
// or cannot be decoded, keeps its spelling.
func appendCanonicalJSON(buffer []byte, value jsonValue, depth int) []byte {
	container := gjson.Result{Type: gjson.JSON, Raw: value.text}
	switch {
	case value.kind == jsonNumber:
		if extended, err := appendNumber(buffer, value.text); err == nil {
			return extended
		}
	case value.kind == jsonString:
		if text, err := value.decodeString(); err == nil {
			return appendJSONString(buffer, text)
		}
	case value.kind != jsonContainer || depth == 0:
	case value.text[0] == '[':
		buffer = append(buffer, '[')
		container.ForEachRaw(func(_, element string) bool {
			buffer = append(appendCanonicalJSON(buffer, parseValue(element), depth-1), ',')
			return true
		})
		return append(buffer, ']')
	default:
		members := map[string]string{}
		container.ForEach(func(name, member gjson.Result) bool {
			members[string(appendCanonicalJSON(nil, jsonValue{text: name.Raw, kind: jsonString}, 0))] = member.Raw
			return true
		})
		buffer = append(buffer, '{')
		for _, name := range slices.Sorted(maps.Keys(members)) {
			buffer = append(appendCanonicalJSON(append(buffer, name...), parseValue(members[name]), depth-1), ',')
		}
		return append(buffer, '}')
	}
	return appendValue(buffer, value)
}

// extractField returns the field at path of a valid JSON document, as findMember does for each element of path.
func extractField(document string, path ...string) (field jsonValue, err error) {
	for field = parseValue(document); len(path) > 0 && err == nil; path = path[1:] {
		field, err = field.extractMember(path[0])
	}
	return field, err
}

// extractMember takes the last of two members with one name, as PostgreSQL and the clients' parsers do.
func (v jsonValue) extractMember(name string) (jsonValue, error) {
	container, member := gjson.Result{Type: gjson.JSON, Raw: v.text}, ""
	switch {
	case v.kind == jsonString:
		text, err := v.decodeString()
		if character, isFound := findMember(text, name).(string); isFound {
			return newStringValue(character), err
		}
	case v.kind != jsonContainer:
	case v.text[0] == '{':
		container.ForEachRaw(func(key, value string) bool {
			if key == name {
				member = value
			}
			return true
		})
	default:
		length := 0
		container.ForEachRaw(func(string, string) bool { length++; return true })
		if index, isFound := parseIndex(name, length); isFound {
			container.ForEachRaw(func(_, value string) bool { member, index = value, index-1; return index >= 0 })
		}
	}
	return classifyValue(member), nil
}

// classifyValue is parseValue for text without white space around it. It parses no number and no string.
func classifyValue(text string) jsonValue {
	if text == "" {
		return jsonValue{}
	}
	kinds := [...]jsonKind{jsonNumber, jsonString, jsonContainer, jsonContainer, jsonTrue, jsonFalse, jsonNull}
	return jsonValue{text: text, kind: kinds[1+strings.IndexByte(`"{[tfn`, text[0])]}
}

// decodeOperand converts value to an operand, and counts its nested values in elementCount.
func decodeOperand(value jsonValue, elementCount *int) (any, error) {
	if *elementCount++; *elementCount > maxElementCount || len(value.text) > maxOperandBytes {
		return nil, fmt.Errorf("an operand exceeds the limit of %d elements or %d bytes", maxElementCount, maxOperandBytes)
	}
	switch value.kind {
	case jsonString:
		return value.decodeString()
	case jsonTrue, jsonFalse:
		return value.kind == jsonTrue, nil
	case jsonNumber:
		return parseOperand(value.text)
	case jsonContainer:
		return decodeContainer(gjson.Parse(value.text), elementCount)
	default:
		return nil, nil
	}
}

func decodeContainer(value gjson.Result, elementCount *int) (result any, err error) {
	array, object := []any{}, map[string]any{}
	value.ForEach(func(key, member gjson.Result) bool {
		var element any
		element, err = decodeOperand(jsonValue{text: member.Raw, kind: jsonKind(member.Type)}, elementCount)
		if value.IsArray() {
			array = append(array, element)
		} else {
			name, nameErr := jsonValue{text: key.Raw, kind: jsonString}.decodeString()
			object[name], err = element, cmp.Or(err, nameErr)
		}
		return err == nil
	})
	if value.IsArray() {
		return array, err
	}
	return object, err
}
