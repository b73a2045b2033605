package viewlang

import "strings"

// keyPattern is a `from` template that is aligned with the keys of its table.
type keyPattern struct {
	*template
	// layout is nil if the placeholders bind substrings of arbitrary text.
	layout *keyLayout
	// segments holds those that are not one placeholder for one part.
	segments []segment
}

// boundPlaceholder is a placeholder of a keyPattern.
type boundPlaceholder struct {
	valueType *valueType
	// partIndex is its index in the result of matchKey, and firstPartIndex that of the first part that it spans.
	partIndex, firstPartIndex int
	// outerBoundaries delimit its text, and innerBoundaries lie within that.
	outerBoundaries, innerBoundaries BoundarySet
}

// alignTemplate returns false if a pattern with these literals is matched, or rendered, as arbitrary text.
func (c *checker) alignTemplate(t *template, literals []string, input *Schema) (segments []segment, isAligned bool) {
	if input.key == nil {
		return nil, false
	}
	segments, err := input.key.alignPattern(literals)
	if err != nil && !input.key.isUntyped() {
		c.addMistake(Mistake{Field: t.field, Err: err})
	}
	return segments, err == nil
}

// bindPattern completes the `from` pattern, and sets c.placeholders.
func (c *checker) bindPattern(input *Schema) {
	pattern := c.definition.from
	segments, isAligned := c.alignTemplate(pattern.template, pattern.literals, input)
	if pattern.layout, pattern.segments = nil, nil; !isAligned {
		partType := input.partType
		if len(c.mistakes) > 0 {
			partType = uncheckedType
		}
		for i := range pattern.placeholders {
			c.placeholders = append(c.placeholders, boundPlaceholder{valueType: partType, partIndex: i})
		}
		return
	}
	pattern.layout = input.key
	nextIndex := len(input.key.parts)
	for _, s := range segments {
		bound := boundPlaceholder{partIndex: s.partIndex, firstPartIndex: s.partIndex}
		bound.outerBoundaries, bound.innerBoundaries = listBoundaries(s.partIndex, s.getPartCount())
		if bound.valueType = s.getPlaceholderType(input.key); s.span == nil && s.pieces == nil {
			c.placeholders = append(c.placeholders, bound)
			continue
		}
		placeholderCount := 1
		if pattern.segments = append(pattern.segments, s); s.pieces != nil {
			placeholderCount = len(s.pieces) - 1
			c.definition.readBoundaries |= bound.outerBoundaries
		}
		for range placeholderCount {
			bound.partIndex, nextIndex = nextIndex, nextIndex+1
			c.placeholders = append(c.placeholders, bound)
		}
	}
}

func (s segment) getPlaceholderType(layout *keyLayout) *valueType {
	switch {
	case s.span != nil && s.span.isUntyped():
		return textType
	case s.span != nil:
		return &valueType{kind: kindCopyOnly, span: s.span}
	case s.pieces == nil:
		return layout.parts[s.partIndex]
	}
	part := layout.parts[s.partIndex]
	substring := deriveTextType(&program{valueType: part})
	substring.escape = part.escape
	// With escapes, the text must not count as untyped.
	if part.sqlName != "" {
		substring.sqlName = "text"
	}
	return substring
}

// matchKey appends the parts of the layout, and then the text of each placeholder that is no whole part.
func (p *keyPattern) matchKey(parts []string, key string) (_ []string, isMatch bool) {
	if p.layout == nil {
		return matchLiterals(parts, p.literals, key)
	}
	parts, isMatch = p.layout.splitKey(parts, key)
	for i := 0; i < len(p.segments) && isMatch; i++ {
		s := &p.segments[i]
		if s.span == nil {
			parts, isMatch = matchLiterals(parts, s.pieces, parts[s.partIndex])
			continue
		}
		start := s.literalOffset + sumLengths(parts[:s.partIndex])
		length := sumLengths(s.span.literals) + sumLengths(parts[s.partIndex:][:len(s.span.parts)])
		parts = append(parts, key[start:][:length])
	}
	return parts, isMatch
}

func sumLengths(texts []string) (length int) {
	for _, text := range texts {
		length += len(text)
	}
	return length
}

// matchLiterals appends the parts of text between literals. Each ends at the first occurrence of the literal after it.
func matchLiterals(parts, literals []string, text string) (_ []string, isMatch bool) {
	text, isMatch = strings.CutPrefix(text, literals[0])
	for i := 1; i < len(literals) && isMatch; i++ {
		if i == len(literals)-1 && literals[i] == "" {
			return append(parts, text), true
		}
		var part string
		part, text, isMatch = strings.Cut(text, literals[i])
		parts = append(parts, part)
	}
	return parts, isMatch && text == ""
}

// matchesSuffix reports whether key, which starts with the first literal, can be that of a matching row.
func (p *keyPattern) matchesSuffix(key []byte) bool {
	if len(p.literals) == 2 && p.literals[1] == "" {
		return true
	}
	var parts [maxPlaceholderCount]string
	_, isMatch := p.matchKey(parts[:0], aliasString(key))
	return isMatch
}
