package viewdef

import (
	"errors"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/config/keyformat"
)

// On PostgreSQL a key part is percent-encoded, also after a view has selected it, and a field is not. An expression
// therefore decodes a key part wherever it meets text in another encoding. A row fails where that is impossible.

var errUnknownEscapes = errors.New("text with % or a separator is compared with text that a view has computed from an encoded key part; compute that from the column's field")

// decodeMixedGroups decodes the variables of each group of e that has several encodings.
func (d *Definition) decodeMixedGroups(e *expression) {
	d.decodeVariables(e, func(v variable) bool {
		format := d.describeReference(v.reference).Format
		return slices.ContainsFunc(e.variables, func(other variable) bool {
			part := d.describeReference(other.reference)
			return other.group == v.group && other.kind != referenceVersion && part.Format != format && (part.Format != keyformat.Opaque || part.HasEscapes())
		})
	})
}

func (d *Definition) decodeVariables(e *expression, isSelected func(variable) bool) {
	for i, v := range e.variables {
		if isSelected(v) {
			e.variables[i].encoding = d.describeReference(v.reference).Part
		}
	}
}

// decodePlaceholder prepares e, a placeholder of a join, for the encoding of target. A pattern without the literals of its
// table's keys can work on the encoded text instead, so for an inferred part that text is neither decoded nor encoded again.
func (d *Definition) decodePlaceholder(e *expression, target *keyformat.Part) {
	var hasInferred, hasOpaque, hasEncoded, hasDecoded bool
	for _, v := range e.variables {
		if part := d.describeReference(v.reference); !v.isInCondition {
			hasInferred, hasOpaque = hasInferred || part.IsInferred && part.Format != keyformat.Opaque, hasOpaque || part.Format == keyformat.Opaque
			hasEncoded, hasDecoded = hasEncoded || part.HasEscapes(), hasDecoded || v.encoding.HasEscapes()
		}
	}
	acceptsEncoded := target.IsInferred && !hasDecoded
	if acceptsEncoded && (hasOpaque || e.hasResultPercentConstant || e.hasResultSlice && hasEncoded) {
		target.Format = keyformat.Opaque
	}
	if target.Format != keyformat.Opaque {
		d.decodeVariables(e, func(v variable) bool {
			isInferred := d.describeReference(v.reference).IsInferred
			keepsEscapes := (e.hasResultPercentConstant || e.hasResultSlice) && isInferred
			if v.isInCondition {
				keepsEscapes = v.kind != referenceKeyPart || (e.hasPercentConstant || e.hasSlice) && isInferred ||
					acceptsEncoded && (e.hasPercentConstant || e.hasSlice && hasEncoded)
			}
			return !keepsEscapes
		})
		return
	}
	for i, v := range e.variables {
		if hasInferred && !v.isInCondition {
			e.variables[i].encoding = keyformat.Part{}
		}
	}
}

// describeEscapes returns the fields of keyformat.Part for the text that the program of e computes.
func (d *Definition) describeEscapes(e *expression) (format keyformat.Format, escapedBytes string) {
	var hasPlainText, hasOpaqueText bool
	var escaped []byte
	for _, v := range e.variables {
		switch part := d.describeReference(v.reference); {
		case v.isInCondition || v.kind == referenceVersion:
		case v.encoding.HasEscapes() || part.Format == keyformat.Plain:
			hasPlainText = true
		case part.Format == keyformat.Opaque:
			hasOpaqueText, escaped = true, append(escaped, part.EscapedBytes...)
		default:
			escaped = append(append(escaped, part.EscapedBytes...), byte(part.Format))
		}
	}
	slices.Sort(escaped)
	switch escapedBytes = string(slices.Compact(escaped)); {
	case escapedBytes == "" && (hasPlainText || !hasOpaqueText):
		return keyformat.Plain, ""
	case hasPlainText || hasOpaqueText:
		return keyformat.Opaque, escapedBytes
	default:
		return keyformat.Format(escapedBytes[0]), escapedBytes
	}
}

// removeEscapes fails if value has an escape that need not be one, or that lies within an array or an object.
func removeEscapes(value jsonValue, encoding keyformat.Part) (jsonValue, error) {
	switch {
	case !strings.Contains(value.text, "%"):
		return value, nil
	case encoding.Format == keyformat.Opaque || value.kind != gjson.String:
		return value, errUnknownEscapes
	}
	text, err := value.decodeString()
	return newStringValue(encoding.Format.DecodePart(text)), err
}

// checkEscapes fails if a plain placeholder of the join may have found a wrong row, or missed its own, because of the
// escapes in a computed part. It requires that t.render has succeeded.
func (t *template) checkEscapes(e *Evaluator, isFound bool) error {
	for i, part := range t.parts {
		if part.EscapedBytes == "" || t.sources[i].Format != keyformat.Plain {
			continue
		}
		text, _, err := t.appendPlaceholder(nil, i, e)
		if err != nil {
			return err
		} else if slices.Contains(text, '%') || !isFound && strings.ContainsAny(aliasString(text), part.EscapedBytes) {
			return errUnknownEscapes
		}
	}
	return nil
}
