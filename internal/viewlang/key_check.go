package viewlang

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// expandedKey is a keyTemplate in which each placeholder that spans parts is replaced by those parts.
type expandedKey struct {
	literals []string
	values   []*expression
	// placeholderIndexes holds, for each value, that of its placeholder in the keyTemplate.
	placeholderIndexes []int
}

// expandKey compiles the placeholders of t, and sets t.isCopied for those that are key parts.
func (c *checker) expandKey(t *keyTemplate) (key expandedKey) {
	key.literals, t.isCopied = []string{t.literals[0]}, make([]bool, len(t.expressions))
	for i, e := range t.expressions {
		c.compileExpression(e, typeAny)
		_, t.isCopied[i] = e.getKeyPart()
		literals, values := []string{"", ""}, []*expression{e}
		switch result := e.valueType; {
		case result.span != nil && len(key.values)+len(result.span.parts)+maxPlaceholderCount >= maxKeyPartCount:
			c.reportResult(e, fmt.Errorf("the key exceeds the limit of %d parts", maxKeyPartCount-maxPlaceholderCount))
		case result.span != nil:
			literals, values = result.span.literals, c.splitSpan(e)
		case result.kind == kindCopyOnly:
			c.reportResult(e, result.describeCopyOnly())
		case result.kind == kindArray || result.kind == kindObject:
			c.reportResult(e, fmt.Errorf("a key cannot hold an %s; use one of its values", result))
		}
		key.literals[len(key.values)] += literals[0]
		key.literals, key.values = append(key.literals, literals[1:]...), append(key.values, values...)
		key.literals[len(key.values)] += t.literals[i+1]
		key.placeholderIndexes = append(key.placeholderIndexes, slices.Repeat([]int{i}, len(values))...)
	}
	return key
}

// splitSpan returns an expression for each part in the result of e.
func (c *checker) splitSpan(e *expression) (values []*expression) {
	span := e.valueType.span
	spanIndex, isKeyPart := e.getKeyPart()
	for i, part := range span.parts {
		value := *e
		if value.valueType, values = part, append(values, &value); isKeyPart && c.definition.from.layout != nil {
			index := slices.IndexFunc(c.placeholders, func(p boundPlaceholder) bool { return p.partIndex == spanIndex })
			value.variables = []*variable{newKeyPartVariable(c.placeholders[index].firstPartIndex+i, part)}
			continue
		}
		if value.valueType = part.getCopiedType(); value.program == nil {
			value.program = &program{run: func(m *machine) (any, error) { return m.loadVariable(0) }}
		}
		value.program = value.program.convert(e.tree, newStringConverter(func(text string) (any, error) {
			parts, isMatch := span.splitKey(nil, text)
			if !isMatch {
				return nil, fmt.Errorf("%.80q does not match %s", text, span)
			}
			return parts[i], nil
		}))
	}
	return values
}

func (c *checker) checkOutputKey() {
	d := c.definition
	readBoundaries, readsLongKeyParts := d.readBoundaries, d.ReadsLongKeyParts
	key := c.expandKey(d.key)
	if d.Kind == KindProjection {
		d.OutputMapping = d.key.findMapping(d.from)
	}
	if d.OutputMapping != nil {
		// The key is the same wherever its parts end.
		d.readBoundaries, d.ReadsLongKeyParts = readBoundaries, readsLongKeyParts
	}
	partTypes := make([]*valueType, len(key.values))
	d.key.parts = make([]keyPart, len(key.values))
	for i, value := range key.values {
		source := value.valueType
		if partTypes[i] = source.getKeyPartType(); d.OutputMapping != nil {
			partTypes[i].keyColumn = source.keyColumn
		}
		partTypes[i].partName = cmp.Or(source.partName, value.source)
		_, isKeyPart := value.getKeyPart()
		hasOtherSpellings := source.paddedLength > 0 || source.kind == kindScalar && source.isDeclared
		d.key.parts[i] = keyPart{values: key.values[i : i+1], isVerbatim: isKeyPart || !hasOtherSpellings}
		if d.Kind != KindProjection && !source.hasOneSpelling() {
			c.reportResult(value, fmt.Errorf("equal values of the type %s can differ in their text, and would be in "+
				"different groups; apply float() to a number or lower() to citext, or group the text with keyText()", source))
		}
	}
	d.key.layout = newKeyLayout(key.literals, partTypes)
}

// getKeyPartType returns the type of the part that an output key renders from a value of t.
func (t *valueType) getKeyPartType() *valueType {
	if t.kind == kindMixed && !t.hasOneSpelling() {
		return &valueType{kind: kindOpaque, sqlName: t.String()}
	}
	if t.kind <= kindLiteral || t.kind >= kindArray {
		return &valueType{kind: kindText, collation: t.collation}
	}
	part := &valueType{kind: t.kind, scalar: t.scalar, encoding: t.encoding, sqlName: t.sqlName, collation: t.collation}
	part.unpaddedLiterals, part.enumLabels, part.floatName = t.unpaddedLiterals, t.enumLabels, t.floatName
	part.isQuoted = t.kind == kindNumber || t.kind == kindBoolean
	return part
}

func (c *checker) checkJoin(join *Join, input *Schema) {
	d, t := c.definition, join.key
	c.joinsWrittenKeys = !input.hasCanonicalKey
	key := c.expandKey(t)
	c.joinsWrittenKeys = false
	d.readBoundaries |= d.copiedBoundaries
	layout := input.key
	segments, isAligned := c.alignTemplate(t.template, key.literals, input)
	if !isAligned {
		layout = &keyLayout{literals: key.literals, parts: slices.Repeat([]*valueType{input.partType}, len(key.values))}
		for i := range key.values {
			segments = append(segments, segment{placeholderIndex: i, partIndex: i})
		}
	}
	t.layout, t.parts = layout.collapseSpans(segments), nil
	isOwnRow := slices.EqualFunc(key.values, layout.parts, func(value *expression, part *valueType) bool {
		_, isKeyPart := value.getKeyPart()
		return isKeyPart && part.keyColumn != "" && value.valueType.keyColumn == part.keyColumn
	})
	for i, s := range segments {
		part := c.checkJoinedPart(s, key.values[s.placeholderIndex:], t.layout.parts[i], isOwnRow)
		for j, value := range part.values {
			isCopied := part.isVerbatim || s.pieces != nil && value.valueType.hasKeyTextOf(t.layout.parts[i]) &&
				t.layout.parts[i].isText() && t.layout.parts[i].paddedLength == 0
			if !isCopied {
				t.isCopied[key.placeholderIndexes[s.placeholderIndex+j]] = false
			}
		}
		part.precedesSpan = layout.precedesSpan(segments[i:])
		t.parts = append(t.parts, part)
	}
	join.Mapping = t.findMapping(d.from)
}

// precedesSpan reports whether the first of segments is one placeholder for one part, and a later placeholder spans
// the same separator that follows it. The pattern does not show which of the two stands for several parts.
func (l *keyLayout) precedesSpan(segments []segment) bool {
	first := segments[0]
	if first.span != nil || first.pieces != nil || l.literals[first.partIndex+1] == "" {
		return false
	}
	isSeparator := func(literal string) bool { return strings.HasPrefix(literal, l.literals[first.partIndex+1][:1]) }
	return slices.ContainsFunc(segments, func(s segment) bool {
		return s.getPartCount() > 1 && slices.ContainsFunc(s.span.literals[1:len(s.span.parts)], isSeparator)
	})
}

// collapseSpans returns a layout with one part for each of segments.
func (l *keyLayout) collapseSpans(segments []segment) *keyLayout {
	if !slices.ContainsFunc(segments, func(s segment) bool { return s.span != nil }) {
		return l
	}
	collapsed, literalText, offset := &keyLayout{}, strings.Join(l.literals, ""), 0
	for _, s := range segments {
		collapsed.literals, offset = append(collapsed.literals, literalText[offset:s.literalOffset]), s.literalOffset
		if s.span == nil {
			collapsed.parts = append(collapsed.parts, l.parts[s.partIndex])
		} else {
			collapsed.parts, offset = append(collapsed.parts, textType), offset+sumLengths(s.span.literals)
		}
	}
	collapsed.literals = append(collapsed.literals, literalText[offset:])
	return collapsed
}

// checkJoinedPart takes the values from the first of s on. isOwnRow says that the join finds the SQL row of `from`.
func (c *checker) checkJoinedPart(s segment, values []*expression, target *valueType, isOwnRow bool) keyPart {
	if s.pieces != nil {
		part := keyPart{values: values[:len(s.pieces)-1]}
		for _, piece := range s.pieces {
			part.pieces = append(part.pieces, target.escape.DecodePart(piece))
		}
		if last := &part.pieces[len(part.values)]; target.paddedLength > 0 {
			*last = strings.TrimRight(*last, " ")
		}
		if len(part.values) > 0 {
			c.reportResult(values[0], checkJoinedTypes(textType, target))
		}
		return part
	}
	value := values[0]
	switch {
	case isKeyTextCall(value.tree):
		return keyPart{values: values[:1], isVerbatim: true}
	case s.span != nil && !s.span.isUntyped() && value.valueType.kind != kindUnchecked:
		mistake := value.newMistake(value.tree, fmt.Errorf("the placeholder stands for %q and not for one column; give the "+
			"pattern all the text of its table's keys, or apply keyText() to text that is already part of a key", s.span))
		if value.valueType.getJSONTypes()&typeString != 0 {
			mistake.Operand, mistake.Function = value.tree, keyTextFunction
		}
		c.addMistake(mistake)
	case !isOwnRow:
		if err := checkJoinedTypes(value.valueType, target); err != nil {
			mistake := value.newMistake(value.tree, err)
			mistake.addRepair(value.tree, value.valueType)
			// keyText() is no repair: the join would compile, and miss rows that SQL finds.
			mistake.Operand, mistake.Function = nil, ""
			c.addMistake(mistake)
		}
	}
	return keyPart{values: values[:1], isVerbatim: value.valueType.hasKeyTextOf(target) &&
		(target.paddedLength == 0 || value.program == nil && value.usesOnlyKeyParts())}
}

// hasKeyTextOf reports whether a placeholder gives a value of t the text that it has in a part of the type target.
func (t *valueType) hasKeyTextOf(target *valueType) bool {
	part := t.getKeyPartType()
	return target.kind == kindUnchecked || part.encoding == target.encoding && (t.kind != kindScalar || !t.isDeclared) &&
		slices.Equal(part.unpaddedLiterals, target.unpaddedLiterals) &&
		(part.isSameType(target) || part.isText() && target.isText())
}

// checkJoinedTypes fails unless a value of source has at most one text in a part of the type target. Text is
// converted to the type of the part, and any value to the text of a part that is text.
func checkJoinedTypes(source, target *valueType) error {
	isText := source.kind == kindJSON || source.isText()
	switch {
	case source.kind <= kindUnchecked || target.kind == kindUnchecked:
	case source.kind == kindMixed:
		if err := checkJoinedTypes(source.alternatives[0], target); err != nil {
			return err
		}
		return checkJoinedTypes(source.alternatives[1], target)
	case source.hasNondeterministicCollation() || target.hasNondeterministicCollation(),
		target.kind == kindInexactText && (source.kind == kindInexactText || source.kind == kindLiteral):
		return fmt.Errorf("SQL can call %s equal to %s with other bytes, which no key finds; "+
			"map and join text columns that hold a normalized value, such as lower(email)", source, target)
	case source.ignoresPaddingOf(target):
		return errors.New("SQL joins a char(n) value to varchar keys with any number of trailing spaces, and no key " +
			"finds them all; give both columns one type, or apply string() to join only the key without trailing spaces")
	case target.isText():
		return target.checkEnumLabels(source)
	case target.scale == variableScale:
		return fmt.Errorf("the joined key holds a %s, which has several spellings, such as 7.5 and 7.50; "+
			"give the column a fixed scale, or join a view whose key has <float(PART)>", target)
	case !target.hasOneSpelling():
		return fmt.Errorf("equal values of the type %s can differ in their text, so no key finds them all; "+
			"join on a column of another type", target)
	case !source.isSameType(target) && (!isText || target.kind == kindOpaque && source.kind == kindLiteral):
		return fmt.Errorf("the placeholder has the type %s, but the joined key holds %s; "+
			"give both one type, or convert the placeholder with an expression", source, target)
	}
	return nil
}
