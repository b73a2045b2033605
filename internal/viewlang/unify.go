package viewlang

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

// maxAlternativeCount bounds the work of finding a member, which could otherwise multiply with each stacked view.
const maxAlternativeCount = 1000

// unifyTypes returns the type of a value that is one of several, as in `??`, and a converter to it for each.
func unifyTypes(types ...*valueType) (*valueType, []converter) {
	anchor, converters := nullType, make([]converter, len(types))
	if index := slices.IndexFunc(types, func(t *valueType) bool { return t.kind > kindLiteral }); index >= 0 {
		anchor = types[index]
	}
	if anchor.encoding != (encoding{}) && !slices.ContainsFunc(types, anchor.differsInEncoding) {
		common := anchor.clone()
		for i, t := range types {
			if common.keyColumn, common.collation = "", cmp.Or(common.collation, t.collation); t.kind == kindLiteral {
				converters[i] = newStringConverter(anchor.encodeLiteral)
			}
			if common.enumLabels = mergeEnumLabels(common, t); anchor.paddedLength > 0 {
				literals := slices.Concat(common.unpaddedLiterals, t.unpaddedLiterals, t.literals)
				common.unpaddedLiterals = slices.Compact(slices.Sorted(slices.Values(literals)))
			}
		}
		return common, converters
	}
	common := nullType
	for i, t := range types {
		if t.kind == kindLiteral && anchor.parsesLiterals() && anchor.checkLiterals(t) == nil {
			t, converters[i] = anchor, newStringConverter(anchor.parseText)
		} else if t.kind == kindLiteral && anchor.ignoresPaddingOf(t) {
			converters[i] = newStringConverter(func(text string) (any, error) { return strings.TrimRight(text, " "), nil })
		} else {
			converters[i] = t.newDecoder()
		}
		common = mergeTypes(common, t.getDecodedType())
	}
	for i, t := range types {
		// Beside a value of another type, nothing says whether a key part is meant as its value or as its text.
		if (t.isQuoted || t.isColumnText) && common.kind != t.kind {
			if converters[i] = t.newTextDecoder(); common.kind == kindJSON {
				part := t.getDecodedType()
				if t.scale != 0 || t.isColumnText {
					// The part keeps a text that an equal JSON value does not have.
					part.scale = variableScale
				}
				common = newUnion(kindMixed, common, part)
			}
		}
	}
	return common, converters
}

// differsInEncoding reports whether a value of other needs a conversion to be one of t.
func (t *valueType) differsInEncoding(other *valueType) bool {
	switch other.kind {
	case kindNull:
		return false
	case kindLiteral:
		return t.kind == kindOpaque || slices.ContainsFunc(other.literals, func(text string) bool {
			_, err := t.encodeLiteral(text)
			return err != nil
		})
	default:
		return !t.isSameType(other) || t.encoding != other.encoding
	}
}

// encodeLiteral adds no padding, as SQL adds none.
func (t *valueType) encodeLiteral(text string) (any, error) {
	if t.isText() {
		return string(t.escape.EncodeSuffix([]byte(text), 0)), nil
	}
	encoded, isValid := t.encodeSuffix([]byte(text), 0)
	if !isValid {
		return nil, fmt.Errorf("%.40q is not a value of the type %s", text, t)
	}
	return string(encoded), nil
}

func (t *valueType) isSameType(other *valueType) bool {
	return t.kind == other.kind && t.scalar == other.scalar && (t.kind != kindOpaque || t.sqlName == other.sqlName)
}

// checkLiterals fails unless each literal of other spells a value of t.
func (t *valueType) checkLiterals(other *valueType) error {
	for _, text := range other.literals {
		if _, err := t.parseText(text); err != nil {
			return err
		}
	}
	return nil
}

// mergeTypes returns a type that includes the values of two decoded types without a conversion.
func mergeTypes(a, b *valueType) *valueType {
	a, b = sortByKind(a, b)
	merged := &valueType{
		kind: b.kind, scalar: b.scalar, sqlName: cmp.Or(b.sqlName, a.sqlName), collation: cmp.Or(b.collation, a.collation),
		enumLabels: mergeEnumLabels(b, a), floatName: mergeFloatNames(a, b),
	}
	switch {
	case a.kind == kindNull:
		return b
	case a.kind == kindUnchecked:
		return a
	case b.kind == kindCopyOnly || a.alternativeCount+b.alternativeCount > maxAlternativeCount:
		return &valueType{kind: kindCopyOnly}
	case a.kind == b.kind && (b.isContainer() || b.kind == kindMixed):
		return newUnion(b.kind, a, b)
	case b.kind == kindLiteral && a.kind == kindLiteral:
		merged.literals = mergeLiterals(a, b)
	case a.isSameType(b):
		merged.isDeclared = b.kind == kindScalar && (a.isDeclared || b.isDeclared)
	case a.isText() && b.isText(), a.kind == kindJSON && b.kind == kindEnum:
	case b.kind == kindScalar && (a.kind == kindJSON || a.kind == kindLiteral) && b.checkLiterals(a) == nil:
		merged.isDeclared = true
	case a.isJSONType() && b.isJSONType() && (a.kind == kindJSON || merged.sqlName == ""):
		return newUnion(kindJSON, a, b)
	default:
		return newUnion(kindMixed, a, b)
	}
	return merged
}

func mergeLiterals(a, b *valueType) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a.literals, b.literals))))
}

// canBeNonFinite reports whether a value of t can be a number, and then holds NaN or an infinity as a string.
func (t *valueType) canBeNonFinite() bool {
	return t.kind == kindNumber || slices.ContainsFunc(t.alternatives, func(alternative *valueType) bool {
		return (alternative.sqlName != "" || alternative.kind != kindNumber) && alternative.canBeNonFinite()
	})
}

// isJSONType reports whether the JSON of a value tells its type.
func (t *valueType) isJSONType() bool {
	return t.isContainer() || slices.Contains([]typeKind{kindLiteral, kindText, kindNumber, kindBoolean}, t.kind)
}

func newUnion(kind typeKind, a, b *valueType) *valueType {
	union := &valueType{kind: kind, collation: cmp.Or(a.collation, b.collation), literals: mergeLiterals(a, b)}
	union.floatName = mergeFloatNames(a, b)
	union.alternatives, union.alternativeCount = []*valueType{a, b}, a.alternativeCount+b.alternativeCount+2
	for _, t := range union.alternatives {
		if t.kind == kindJSON {
			union.sqlName = cmp.Or(union.sqlName, t.sqlName)
		}
	}
	return union
}
