package viewlang

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/protocol/keyspace"
)

// errNullKeyPart reports a placeholder that is null. In a join it means that no row matches.
var errNullKeyPart = errors.New("a key placeholder is null")

// errKeyLength reports a key that cannot exist. In a join on the embedded source it too means that no row matches.
var errKeyLength = fmt.Errorf("a key exceeds the limit of %d bytes", keyspace.MaxKeyBytes)

// keyTemplate is a joined key or an output key, whose placeholders are expressions.
type keyTemplate struct {
	*template
	expressions []*expression
	// layout is that of the rendered keys, and parts holds the source of each of its parts.
	layout *keyLayout
	parts  []keyPart
	// isCopied says, for each placeholder, that it repeats a placeholder of the `from` key byte for byte.
	isCopied []bool
}

// keyPart computes one part of a key.
type keyPart struct {
	// values has one element, or lies between pieces.
	values []*expression
	pieces []string
	// isVerbatim says that the text of the only value needs no conversion.
	isVerbatim bool
	// precedesSpan is the result of keyLayout.precedesSpan.
	precedesSpan bool
}

// render appends the key for the rows that are bound in evaluator. After an error it has appended the
// text that is known. It sets evaluator.boundaries, and returns the result of findBoundaries.
func (t *keyTemplate) render(buffer []byte, e *Evaluator) (_ []byte, missed BoundarySet, _ error) {
	start := len(buffer)
	buffer = append(buffer, t.layout.literals[0]...)
	e.boundaries, e.partEnds = e.boundaries[:0], e.partEnds[:0]
	for i := range t.parts {
		extended, err := t.parts[i].appendText(buffer, t.layout.parts[i], e)
		if err != nil {
			extended, err = t.appendCutPart(buffer, &t.parts[i], e, err)
		}
		if err != nil {
			return extended, 0, err
		}
		buffer, e.partEnds = append(extended, t.layout.literals[i+1]...), append(e.partEnds, len(extended)-start)
	}
	if length := len(buffer) - start; length > keyspace.MaxKeyBytes {
		return buffer, 0, fmt.Errorf("%w: length=%d", errKeyLength, length)
	}
	if t.layout.isAmbiguous {
		missed = e.findBoundaries(t.layout, aliasString(buffer[start:]))
	}
	return buffer, missed, nil
}

// appendCutPart follows the failure of part with err. If that copies a part that a stand-in has cut, it appends the known
// text. The output key of OutputMapping takes the whole part instead, and so is a stand-in too.
func (t *keyTemplate) appendCutPart(buffer []byte, part *keyPart, e *Evaluator, err error) ([]byte, error) {
	cut, isCut := errors.AsType[cutPartError](err)
	if !isCut || !part.isVerbatim {
		return buffer, err
	}
	switch index, isKeyPart := part.values[0].getKeyPart(); {
	case !isKeyPart:
		return buffer, err
	case t == e.definition.key && e.definition.OutputMapping != nil:
		return append(buffer, e.parts[index]...), nil
	default:
		return append(buffer, cut.keptText...), err
	}
}

// appendText appends the part with the encoding of target. It returns errNullKeyPart if target has no such value.
func (p *keyPart) appendText(buffer []byte, target *valueType, e *Evaluator) (_ []byte, err error) {
	if p.isVerbatim {
		return e.appendPlaceholder(buffer, p.values[0])
	}
	start := len(buffer)
	for i, value := range p.values {
		if p.pieces != nil {
			buffer = append(buffer, p.pieces[i]...)
		}
		if buffer, err = e.appendDecodedText(buffer, value, target); err != nil {
			return nil, err
		}
	}
	if p.pieces != nil {
		buffer = append(buffer, p.pieces[len(p.values)]...)
	}
	buffer, isValid := target.encodeSuffix(buffer, start)
	if !isValid {
		return nil, errNullKeyPart
	}
	return buffer, nil
}

// appendPlaceholder appends a string as it is, and a number in its shortest form.
func (e *Evaluator) appendPlaceholder(buffer []byte, placeholder *expression) ([]byte, error) {
	if index, isKeyPart := placeholder.getKeyPart(); isKeyPart {
		text, err := e.readKeyPart(index)
		return append(buffer, text...), err
	}
	value, err := e.evaluateExpression(placeholder)
	switch {
	case err != nil:
		return nil, err
	case value.kind == jsonString:
		text, err := value.decodeString()
		return append(buffer, text...), err
	case value.kind == jsonNumber:
		return appendNumber(buffer, value.text)
	case value.kind == jsonNull:
		return nil, errNullKeyPart
	case value.kind == jsonContainer:
		return nil, fmt.Errorf("placeholder <%s> is an object or an array", placeholder.source)
	default:
		return append(buffer, value.text...), nil
	}
}

// appendDecodedText appends the text of a value for target.encodeSuffix.
func (e *Evaluator) appendDecodedText(buffer []byte, placeholder *expression, target *valueType) ([]byte, error) {
	start, source := len(buffer), placeholder.valueType
	buffer, err := e.appendPlaceholder(buffer, placeholder)
	if err != nil {
		return nil, err
	}
	text := source.decodeText(aliasString(buffer[start:]))
	switch {
	case target.ignoresPaddingOf(source):
		text = strings.TrimRight(text, " ")
	case source.isRawBytea() && target.isHexBytea():
		text = `\x` + hex.EncodeToString([]byte(text))
	case source.isHexBytea() && target.isRawBytea():
		decoded, err := hex.DecodeString(strings.TrimPrefix(text, `\x`))
		return append(buffer[:start], decoded...), err
	}
	// A part that a view has rendered from a JSON value of any type has the spelling of JSON.
	isRespelled := target.kind == kindText && target.sqlName == "" && (source.isColumnText || source.scale != 0)
	if isRespelled || source.kind == kindScalar && source.isDeclared && !target.isText() {
		value, err := source.parseText(text)
		return fmt.Append(buffer[:start], value), err
	}
	return append(buffer[:start], text...), nil
}

func (t *keyTemplate) usesOnlyKeyParts() bool {
	return !slices.ContainsFunc(t.expressions, func(e *expression) bool { return !e.usesOnlyKeyParts() })
}

func (t *keyTemplate) readsJoinedRows() bool {
	isJoined := func(v *variable) bool { return v.kind != referenceKeyPart && v.index > 0 }
	return slices.ContainsFunc(t.expressions, func(e *expression) bool { return slices.ContainsFunc(e.variables, isJoined) })
}

// findMapping returns the bijection with from, or nil if the two differ in more than their prefix.
func (t *keyTemplate) findMapping(from *keyPattern) *KeyMapping {
	if !slices.Equal(t.placeholders, from.placeholders) || !slices.Equal(t.literals[1:], from.literals[1:]) ||
		slices.Contains(t.isCopied, false) {
		return nil
	}
	return &KeyMapping{fromPrefix: []byte(from.literals[0]), prefix: []byte(t.literals[0])}
}

// hasHashTagOf reports whether each key has the hash tag of its `from` key, or both have none.
func (t *keyTemplate) hasHashTagOf(from *keyPattern) bool {
	if from.startsWithHashTag() {
		return t.startsWithHashTag() && t.isCopied[0] && isIdentifier(t.expressions[0].tree, from.placeholders[0])
	}
	return !strings.Contains(from.literals[0]+t.literals[0], "{") && t.findMapping(from) != nil
}
