package viewdef

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"unsafe"

	"github.com/tidwall/gjson"
)

const (
	// maxFastValidationBytes keeps gjson.Valid, which recurses without a limit, below the nesting
	// limit of json.Valid, so that the two agree.
	maxFastValidationBytes = 10_000
	// An operand of an operator or a function has at most maxOperandBytes of JSON text and
	// maxElementCount nested values. A value that is only copied to the output has neither limit.
	maxOperandBytes = 64 << 10
	maxElementCount = 1000
)

// IsValidJSON reports whether value is one JSON document.
func IsValidJSON(value []byte) bool {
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

// appendJSONString appends text as a JSON string. Invalid UTF-8 becomes U+FFFD.
func appendJSONString(buffer []byte, text string) []byte {
	for i := range len(text) {
		if b := text[i]; b < ' ' || b > '~' || b == '"' || b == '\\' {
			buffer, _ = appendEncodedJSON(buffer, text) // Every string can be encoded.
			return buffer
		}
	}
	return append(append(append(buffer, '"'), text...), '"')
}

// appendEncodedJSON appends value as encoding/json does, with sorted keys and without HTML escapes.
func appendEncodedJSON(buffer []byte, value any) ([]byte, error) {
	output := bytes.NewBuffer(buffer)
	encoder := json.NewEncoder(output)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return buffer, err
	}
	return output.Bytes()[:output.Len()-1], nil
}

// jsonValue is null if it is zero. Unlike a gjson.Result, it is passed in registers.
type jsonValue struct {
	// text is JSON or, if isDecoded, the content of a string. It is empty JSON for a missing field.
	text      string
	kind      gjson.Type
	isDecoded bool
}

func newStringValue(content string) jsonValue {
	return jsonValue{text: content, kind: gjson.String, isDecoded: true}
}

func parseValue(text string) jsonValue {
	result := gjson.Parse(text)
	return jsonValue{text: result.Raw, kind: result.Type}
}

// decodeString requires a string.
func (v jsonValue) decodeString() string {
	switch {
	case v.isDecoded:
		return v.text
	case strings.IndexByte(v.text, '\\') < 0:
		return v.text[1 : len(v.text)-1]
	default:
		return gjson.Parse(v.text).Str
	}
}

// appendValue appends the JSON text of value.
func appendValue(buffer []byte, value jsonValue) []byte {
	if value.isDecoded {
		return appendJSONString(buffer, value.text)
	}
	return append(buffer, cmp.Or(value.text, "null")...)
}

// extractField returns the field at path of a valid JSON document, or the document if path is empty.
func extractField(document, path string) jsonValue {
	trimmed := document
	for trimmed != "" && trimmed[0] <= ' ' {
		trimmed = trimmed[1:]
	}
	switch {
	case path == "":
		return parseValue(trimmed)
	case trimmed != "" && (trimmed[0] == '{' || trimmed[0] == '['):
		result := gjson.Get(trimmed, path)
		return jsonValue{text: result.Raw, kind: result.Type}
	default:
		// gjson.Get would search for a brace inside a string.
		return jsonValue{}
	}
}

// decodeOperand converts value for the expression library, and counts its nested values in elementCount.
func decodeOperand(value jsonValue, elementCount *int) (any, error) {
	if *elementCount++; *elementCount > maxElementCount || len(value.text) > maxOperandBytes {
		return nil, fmt.Errorf("an operand exceeds the limit of %d elements or %d bytes", maxElementCount, maxOperandBytes)
	}
	switch value.kind {
	case gjson.String:
		return value.decodeString(), nil
	case gjson.True, gjson.False:
		return value.kind == gjson.True, nil
	case gjson.Number:
		return parseOperand(value.text)
	case gjson.JSON:
		return decodeContainer(gjson.Parse(value.text), elementCount)
	default:
		return nil, nil
	}
}

func decodeContainer(value gjson.Result, elementCount *int) (result any, err error) {
	array, object := []any{}, map[string]any{}
	value.ForEach(func(key, member gjson.Result) bool {
		var element any
		element, err = decodeOperand(jsonValue{text: member.Raw, kind: member.Type}, elementCount)
		if value.IsArray() {
			array = append(array, element)
		} else if _, isDuplicate := object[key.Str]; !isDuplicate {
			object[key.Str] = element
		}
		return err == nil
	})
	if value.IsArray() {
		return array, err
	}
	return object, err
}
