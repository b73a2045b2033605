package viewlang

import (
	"errors"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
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
// table's keys can work on the encoded text instead, so for an inferred part only the result is decoded.
// Either way an escape in a constant stands for its character, as it does in the literals of the pattern.
func (d *Definition) decodePlaceholder(e *expression, target *keyformat.Part) {
	var hasInferred, hasOpaque, hasEncoded, hasDecoded bool
	for i, v := range e.variables {
		if part := d.describeReference(v.reference); !v.isInCondition {
			hasInferred = hasInferred || part.IsInferred && part.Format != keyformat.Opaque
			hasOpaque = hasOpaque || part.Format == keyformat.Opaque && slices.Contains(e.resultSources.variableIndexes, i)
			hasEncoded, hasDecoded = hasEncoded || part.HasEscapes(), hasDecoded || v.encoding.HasEscapes()
		}
	}
	acceptsEncoded, readsEscapes := target.IsInferred && !hasDecoded, d.readsEscapes(e, false)
	isDecodedInCondition := func(v variable) bool {
		keepsEscapes := v.kind != referenceKeyPart || (e.hasPercentConstant || e.hasSlice) && d.describeReference(v.reference).IsInferred ||
			acceptsEncoded && (e.hasPercentConstant || e.hasSlice && hasEncoded)
		return v.isInCondition && !keepsEscapes
	}
	switch format := d.findOnlyFormat(e); {
	case target.Format == keyformat.Opaque || acceptsEncoded && hasOpaque:
		target.Format = keyformat.Opaque
	case format != keyformat.Opaque && readsEscapes && (hasInferred || acceptsEncoded):
		e.placeholderFormat = format
	case format == target.Format && e.hasEncodedConstants(format):
		e.placeholderFormat = format
		d.decodeConditions(e, isDecodedInCondition)
	case acceptsEncoded && readsEscapes:
		e.placeholderFormat = target.Format
	}
	if target.Format != keyformat.Opaque && e.placeholderFormat == keyformat.Opaque {
		d.decodeVariables(e, func(v variable) bool {
			keepsEscapes := readsEscapes && d.describeReference(v.reference).IsInferred
			return isDecodedInCondition(v) || !v.isInCondition && !keepsEscapes
		})
		d.decodeEqualityOperands(e)
		e.decodeConstants(target.Format)
		return
	}
	for i, v := range e.variables {
		if hasInferred && !v.isInCondition {
			e.variables[i].encoding = keyformat.Part{}
		}
	}
}

// decodeConditions decodes the selected variables of the conditions of e, whose result stays encoded. It changes nothing
// if a condition is written for the encoded text.
func (d *Definition) decodeConditions(e *expression, isSelected func(variable) bool) {
	if !d.readsEscapes(e, true) && !e.comparesResultInCondition() {
		d.decodeVariables(e, isSelected)
		d.decodeEqualityOperands(e)
		e.decodeConstants(keyformat.Plain)
	}
}

// decodeEqualityOperands decodes each variable of a condition that e tests for equality with a decoded one of its format.
// It skips a variable with further operations, as in a predicate, because those can require the encoded text.
func (d *Definition) decodeEqualityOperands(e *expression) {
	isVariable := func(side comparedValue) bool {
		return side.types == 0 && len(side.strings) == 0 && len(side.references) == 1 &&
			slices.Equal(side.references[0].path, e.variables[side.variableIndexes[0]].path)
	}
	for _, sides := range e.comparisons {
		if operator := sides[0].operator; operator != "==" && operator != "!=" || !isVariable(sides[0]) || !isVariable(sides[1]) {
			continue
		}
		for i, side := range sides {
			v, other := &e.variables[side.variableIndexes[0]], e.variables[sides[1-i].variableIndexes[0]]
			part := d.describeReference(v.reference).Part
			if v.isInCondition && part.Format > keyformat.Plain && part.Format == other.encoding.Format && e.countTextOperations(side.variableIndexes[0]) == 1 {
				v.encoding = part
			}
		}
	}
}

// countTextOperations returns the number of e.textOperations with an operand from the variable at variableIndex.
func (e *expression) countTextOperations(variableIndex int) (operationCount int) {
	for _, operation := range e.textOperations {
		if slices.Contains(operation.variableIndexes, variableIndex) {
			operationCount++
		}
	}
	return operationCount
}

// comparesResultInCondition reports whether an operation of e combines a variable of a condition with text of the result.
func (e *expression) comparesResultInCondition() bool {
	isInCondition := func(index int) bool { return e.variables[index].isInCondition }
	isResultVariable := func(index int) bool { return !isInCondition(index) }
	isResultConstant := func(index int) bool { return slices.Contains(e.resultSources.constantIndexes, index) }
	return slices.ContainsFunc(e.resultSources.variableIndexes, isInCondition) || slices.ContainsFunc(e.textOperations, func(operation textOperation) bool {
		return slices.ContainsFunc(operation.variableIndexes, isInCondition) &&
			(slices.ContainsFunc(operation.variableIndexes, isResultVariable) || slices.ContainsFunc(operation.constantIndexes, isResultConstant))
	})
}

// readsEscapes reports whether e slices an encoded key part or searches it for a constant with "%". isInCondition
// selects the operations within its conditions or those outside them.
func (d *Definition) readsEscapes(e *expression, isInCondition bool) bool {
	isEncoded := func(index int) bool { return d.describeReference(e.variables[index].reference).HasEscapes() }
	hasPercent := func(index int) bool { return strings.Contains(e.constants[index].text, "%") }
	return slices.ContainsFunc(e.textOperations, func(operation textOperation) bool {
		return operation.isInCondition == isInCondition && slices.ContainsFunc(operation.variableIndexes, isEncoded) &&
			(operation.isSlice || slices.ContainsFunc(operation.constantIndexes, hasPercent))
	})
}

// hasEncodedConstants reports whether each constant of the result is encoded with format, and one has an escape.
func (e *expression) hasEncodedConstants(format keyformat.Format) bool {
	hasEscape := false
	for _, index := range e.resultSources.constantIndexes {
		text := e.constants[index].text
		if !format.IsEncoded(text) {
			return false
		}
		hasEscape = hasEscape || format.DecodeEscapes(text) != text
	}
	return hasEscape
}

// findOnlyFormat returns the format with whose escapes e gets each variable outside its conditions, or Opaque.
func (d *Definition) findOnlyFormat(e *expression) keyformat.Format {
	var sources textSources
	for i, v := range e.variables {
		if !v.isInCondition {
			sources.variableIndexes = append(sources.variableIndexes, i)
		}
	}
	return d.findCommonFormat(e, sources)
}

// decodeConstants decodes the constants of the result, which the join encodes with target, and those that are
// operands beside nothing but decoded key parts.
func (e *expression) decodeConstants(target keyformat.Format) {
	decodeSources := func(sources textSources, format keyformat.Format) {
		for _, index := range sources.constantIndexes {
			if constant := e.constants[index]; format > keyformat.Plain {
				constant.value = format.DecodeEscapes(constant.text)
			}
		}
	}
	for _, operation := range e.textOperations {
		decodeSources(operation.textSources, e.findDecodedFormat(operation.textSources))
	}
	decodeSources(e.resultSources, target)
}

// findDecodedFormat returns the format from which all variables of sources are decoded, or Opaque.
func (e *expression) findDecodedFormat(sources textSources) (format keyformat.Format) {
	for i, index := range sources.variableIndexes {
		if i > 0 && e.variables[index].encoding.Format != format {
			return keyformat.Opaque
		}
		format = e.variables[index].encoding.Format
	}
	return format
}

// findTagFormat returns the TagFormat of the only source of the result of e, or Opaque.
func (d *Definition) findTagFormat(e *expression) keyformat.Format {
	if sources := e.resultSources; len(sources.variableIndexes) == 1 && len(sources.constantIndexes) == 0 {
		return d.describeReference(e.variables[sources.variableIndexes[0]].reference).TagFormat
	}
	return keyformat.Opaque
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
