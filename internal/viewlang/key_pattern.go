package viewlang

import (
	"slices"
	"strings"
)

// keyPattern is a `from` template that is aligned with the keys of its table.
type keyPattern struct {
	*template
	// layout is nil if the placeholders bind substrings of arbitrary text.
	layout *keyLayout
	// segments holds those that are not one placeholder for one part.
	segments []segment
	// splitsAtFirst is set by `split: first`. layout is then nil.
	splitsAtFirst bool
	// tagEnds is set with splitsAtFirst. It holds, for each placeholder, the text that it must reach before its separator.
	tagEnds []string
	// hasGreedyEnd says that the last placeholder can contain the literal after it.
	hasGreedyEnd bool
	// dividedBoundaries are those from the first placeholder on that can contain the literal after it.
	dividedBoundaries BoundarySet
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
	*pattern = keyPattern{template: pattern.template, splitsAtFirst: pattern.splitsAtFirst}
	if !isAligned {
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
	pattern.findDividedBoundaries(segments)
	if pattern.splitsAtFirst {
		c.bindSubstrings(input.key)
	}
}

// findDividedBoundaries sets p.dividedBoundaries.
func (p *keyPattern) findDividedBoundaries(segments []segment) {
	for _, s := range segments[:max(len(segments)-1, 0)] {
		parts, separator := p.layout.parts[s.partIndex:][:s.getPartCount()], p.literals[s.placeholderIndex+1:]
		if s.pieces != nil {
			separator = p.literals[s.placeholderIndex+len(s.pieces)-1:]
		}
		if len(s.pieces) == 1 || separator[0] == "" {
			continue
		}
		end := (findTagEnd(s.span) + separator[0])[0]
		if slices.ContainsFunc(parts, func(part *valueType) bool { return part.canContain(end) }) {
			_, innerBoundaries := listBoundaries(0, len(p.layout.parts))
			p.dividedBoundaries |= innerBoundaries >> s.partIndex << s.partIndex
		}
	}
}

// findTagEnd returns the closing brace if span is a hash tag of one SQL column, or else "".
func findTagEnd(span *keyLayout) string {
	if span != nil && slices.Equal(span.literals, []string{"{", "}"}) && !span.isUntyped() {
		return "}"
	}
	return ""
}

// bindSubstrings makes each placeholder end at the first occurrence of the literal after it, wherever its part ends.
// From a time, a date or a uuid on that this divides, the placeholders are text.
func (c *checker) bindSubstrings(layout *keyLayout) {
	pattern := c.definition.from
	pattern.hasGreedyEnd = strings.HasSuffix(layout.literals[len(layout.parts)], pattern.literals[len(c.placeholders)])
	pattern.layout, pattern.segments, c.definition.readBoundaries = nil, nil, 0
	isAfterDividedScalar := false
	for i, bound := range c.placeholders {
		t, separator := bound.valueType, pattern.literals[i+1]
		isDividedScalar := func(part *valueType) bool {
			return i+1 < len(c.placeholders) && part.kind == kindScalar && part.canContain(separator[0])
		}
		isAfterDividedScalar = isAfterDividedScalar || isDividedScalar(t)
		if pattern.tagEnds = append(pattern.tagEnds, findTagEnd(t.span)); isAfterDividedScalar {
			t = t.getSubstringType()
		} else if t.span != nil && pattern.tagEnds[i] == "" {
			isAfterDividedScalar = slices.ContainsFunc(t.span.parts, isDividedScalar)
		}
		c.placeholders[i] = boundPlaceholder{valueType: t, partIndex: i}
	}
}

// DependsOnSplit reports whether `split: first` could change the rows of the view. It must follow Compile.
func (d *Definition) DependsOnSplit() bool { return d.readBoundaries&d.from.dividedBoundaries != 0 }

func (s segment) getPlaceholderType(layout *keyLayout) *valueType {
	switch {
	case s.span != nil && s.span.isUntyped():
		return textType
	case s.span != nil:
		return &valueType{kind: kindCopyOnly, span: s.span}
	case s.pieces == nil:
		return layout.parts[s.partIndex]
	}
	return layout.parts[s.partIndex].getSubstringType()
}

// getSubstringType returns the type of a piece of a key part of the type t.
func (t *valueType) getSubstringType() *valueType {
	substring := deriveTextType(&program{valueType: t})
	substring.escape = t.escape
	// With escapes, the text must not count as untyped.
	if t.sqlName != "" {
		substring.sqlName = "text"
	}
	return substring
}

// matchKey appends the parts of the layout, and then the text of each placeholder that is no whole part.
func (p *keyPattern) matchKey(parts []string, key string) (_ []string, isMatch bool) {
	if p.tagEnds != nil {
		return p.matchSubstrings(parts, key)
	}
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

// matchSubstrings implements matchKey after bindSubstrings.
func (p *keyPattern) matchSubstrings(parts []string, key string) (_ []string, isMatch bool) {
	text, isMatch := strings.CutPrefix(key, p.literals[0])
	for i := 0; i < len(p.tagEnds) && isMatch; i++ {
		if i == len(p.tagEnds)-1 && p.hasGreedyEnd {
			text, isMatch = strings.CutSuffix(text, p.literals[i+1])
			return append(parts, text), isMatch
		}
		start := max(strings.Index(text, p.tagEnds[i]), 0)
		length := strings.Index(text[start:], p.literals[i+1])
		if isMatch = length >= 0; isMatch {
			parts, text = append(parts, text[:start+length]), text[start+length+len(p.literals[i+1]):]
		}
	}
	return parts, isMatch && text == ""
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
