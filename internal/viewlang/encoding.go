package viewlang

import (
	"bytes"
	"fmt"
	"strings"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
	"github.com/betterfield/freshpath/internal/viewlang/scalar"
)

// variableScale is that of a number with several spellings, such as 7.5 and 7.50.
const variableScale = -1

// encoding says how a string differs from the JSON value that it holds. Its zero value is the JSON value itself.
// A value keeps its encoding while it is only copied, and is decoded where an operator takes it.
type encoding struct {
	escape keyformat.Format
	// isQuoted says that a number or a boolean is a string.
	isQuoted bool
	// isColumnText says that a boolean or a timestamp has PostgreSQL's text.
	isColumnText bool
	// scale is the number of fraction digits of a quoted number. With zero it has its shortest form.
	scale int
	// paddedLength is n for char(n).
	paddedLength int
}

// converter converts a value other than null. A nil converter leaves it as it is.
type converter func(value any) (any, error)

func (c converter) apply(value any) (any, error) {
	if c == nil || value == nil {
		return value, nil
	}
	return c(value)
}

func chainConverters(first, second converter) converter {
	if first == nil {
		return second
	}
	return func(value any) (any, error) {
		value, err := first(value)
		if err != nil {
			return nil, err
		}
		return second.apply(value)
	}
}

// newElementConverter applies convert to each element of an array.
func newElementConverter(convert converter) converter {
	if convert == nil {
		return nil
	}
	return func(value any) (any, error) { return convertElements(value, func(int) converter { return convert }) }
}

// newStringConverter applies convert to a string, or to each string in an array of any depth.
func newStringConverter(convert func(text string) (any, error)) (converted converter) {
	return func(value any) (any, error) {
		if text, isString := value.(string); isString {
			return convert(text)
		}
		return convertElements(value, func(int) converter { return converted })
	}
}

// convertElements returns any value but an array as it is.
func convertElements(value any, getConverter func(index int) converter) (_ any, err error) {
	array, isArray := value.([]any)
	if !isArray {
		return value, nil
	}
	converted := make([]any, len(array))
	for i := 0; i < len(array) && err == nil; i++ {
		converted[i], err = getConverter(i).apply(array[i])
	}
	return converted, err
}

// convertMembers returns any value but an object as it is.
func convertMembers(value any, getConverter func(name string) converter) (any, error) {
	object, isObject := value.(map[string]any)
	if !isObject {
		return value, nil
	}
	converted := make(map[string]any, len(object))
	// The first error must not depend on the order of the map.
	for _, name := range listSortedKeys(object) {
		var err error
		if converted[name], err = getConverter(name).apply(object[name]); err != nil {
			return nil, err
		}
	}
	return converted, nil
}

func (t *valueType) isEncoded() bool { return t.encoding != encoding{} || t.hasEncodedMember }

// getDecodedType returns the type of the results of newDecoder.
func (t *valueType) getDecodedType() *valueType {
	if !t.isEncoded() {
		return t
	}
	decoded := t.clone()
	decoded.encoding, decoded.hasEncodedMember, decoded.areMembersDecoded = encoding{}, false, true
	return decoded
}

// newDecoder removes the encoding of a value, and of all values within it.
func (t *valueType) newDecoder() converter {
	switch {
	case t == nil || !t.isEncoded():
		return nil
	case t.kind == kindObject:
		return func(value any) (any, error) {
			return convertMembers(value, func(name string) converter { return t.members[name].newDecoder() })
		}
	case t.items != nil:
		return func(value any) (any, error) {
			return convertElements(value, func(index int) converter { return t.items[index].newDecoder() })
		}
	case t.kind == kindArray:
		return newElementConverter(t.element.newDecoder())
	case t.isQuoted || t.isColumnText:
		return newStringConverter(func(text string) (any, error) { return t.parseText(t.decodeText(text)) })
	default:
		return t.newTextDecoder()
	}
}

// newTextDecoder applies decodeText.
func (t *valueType) newTextDecoder() converter {
	if t.escape == keyformat.Plain && t.paddedLength == 0 {
		return nil
	}
	return newStringConverter(func(text string) (any, error) { return t.decodeText(text), nil })
}

// decodeText removes escapes and padding, and keeps the spelling.
func (t *valueType) decodeText(text string) string {
	if text = t.escape.DecodePart(text); t.paddedLength > 0 {
		return strings.TrimRight(text, " ")
	}
	return text
}

// parseText returns the decoded value that text spells in any way. It requires a number or a scalar.Type.
func (t *valueType) parseText(text string) (any, error) {
	if t.kind == kindNumber {
		if getNonFiniteOrder(text) != 0 {
			return text, nil
		}
		return parseOperand(text)
	}
	switch value, err := t.parseScalar(text); {
	case err != nil:
		return nil, err
	case t.kind == kindBoolean:
		return value.IsTrue(), nil
	default:
		return string(value.AppendText(nil, false)), nil
	}
}

func (t *valueType) parseScalar(text string) (scalar.Value, error) {
	value, isValid := t.scalar.Parse(text)
	if !isValid {
		return value, fmt.Errorf("%.40q is not a %s, such as %q", text, t.scalar, t.scalar.GetExample())
	}
	return value, nil
}

// encodeSuffix gives the value that buffer[start:] spells in any way the encoding of t. isValid is false if t has no
// such value.
func (t *valueType) encodeSuffix(buffer []byte, start int) (_ []byte, isValid bool) {
	switch text := aliasString(buffer[start:]); {
	case t.kind == kindNumber:
		if buffer, isValid = t.respellNumber(buffer, start); !isValid {
			return buffer, false
		}
	case t.scalar != 0:
		value, isValid := t.scalar.Parse(text)
		if !isValid {
			return buffer, false
		}
		buffer = value.AppendText(buffer[:start], t.isColumnText)
	case t.paddedLength > 0:
		if strings.HasSuffix(text, " ") {
			return buffer, false
		}
		buffer = append(buffer, t.getPadding(text)...)
	}
	return t.escape.EncodeSuffix(buffer, start), true
}

// getPadding returns the spaces that follow text in a key part of the type char(n).
func (t *valueType) getPadding(text string) string {
	for _, literal := range t.unpaddedLiterals {
		if strings.TrimRight(literal, " ") == text {
			return literal[len(text):]
		}
	}
	return strings.Repeat(" ", max(t.paddedLength-countCharacters(text), 0))
}

func (t *valueType) respellNumber(buffer []byte, start int) (_ []byte, isValid bool) {
	if text := aliasString(buffer[start:]); !isShortestNumber(text) {
		ratio, err := parseRatio(text)
		if err != nil || t.scale == variableScale {
			return buffer, err == nil || getNonFiniteOrder(text) != 0
		}
		buffer = append(buffer[:start], exactNumber{ratio}.String()...)
	}
	if t.scale <= 0 {
		return buffer, true
	}
	_, fraction, hasFraction := bytes.Cut(buffer[start:], []byte("."))
	if !hasFraction {
		buffer = append(buffer, '.')
	}
	return append(buffer, strings.Repeat("0", max(t.scale-len(fraction), 0))...), len(fraction) <= t.scale
}

// isEncodedValue reports whether text is a result of encodeSuffix.
func (t *valueType) isEncodedValue(text string) bool {
	switch {
	case t.kind == kindNumber && t.encoding == encoding{isQuoted: true}:
		return isShortestNumber(text) || getNonFiniteOrder(text) != 0
	case t.kind != kindNumber && t.scalar == 0 && t.paddedLength == 0:
		return t.escape == keyformat.Plain || t.escape.IsEncoded(text)
	default:
		encoded, isValid := t.encodeSuffix([]byte(t.decodeText(text)), 0)
		return isValid && string(encoded) == text
	}
}

var scalarAlphabets = [...]string{
	scalar.Boolean: "truefals", scalar.UUID: "-abcdef", scalar.Time: ":.", scalar.TimeTZ: ":.+-",
	scalar.Date: "- BCinfty", scalar.Timestamp: "- BCinftyT:.", scalar.TimestampTZ: "- BCinftyT:.+",
}

// canContain is false only if character is in the encoded text of no value.
func (t *valueType) canContain(character byte) bool {
	isEscaped := t.escape != keyformat.Plain
	switch {
	case isEscaped && character == byte(t.escape):
		return false
	case character-'0' <= 9 || isEscaped && strings.IndexByte("%ABCDEF", character) >= 0:
		return true
	case t.kind == kindNumber:
		return strings.IndexByte("+-.eNaInfity", character) >= 0
	default:
		return t.scalar == 0 || strings.IndexByte(scalarAlphabets[t.scalar], character) >= 0
	}
}
