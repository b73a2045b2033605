package keyformat

import (
	"slices"
	"strings"
)

// partMarker stands for a Part in the text of a Layout. No valid UTF-8 contains it.
const partMarker = "\xff"

// Alignment relates the placeholders of a pattern to the keys of a table.
type Alignment struct {
	// Parts and HasSameEnd are as for AlignPattern.
	Parts      []Part
	HasSameEnd bool
	// Suffixes holds the text with which each placeholder ends in every key, such as the brace of a hash tag.
	// It can be nil if none has one.
	Suffixes []string
	// Affixes holds those that are known, by the index of the placeholder, provided that the Assumption of its Origin holds.
	Affixes map[int]Affixes
}

// Affixes are the literal text of a key that a placeholder holds around the value of its column.
type Affixes struct{ Prefix, Suffix string }

// span is the text of a Layout that one placeholder covers.
type span struct {
	text string
	// partIndex is that of the first partMarker in text.
	partIndex int
	// isSubstring says that the placeholder starts or ends within a Part.
	isSubstring bool
	// hasFixedEnd says that the literal after the placeholder lies within a literal of the Layout.
	hasFixedEnd bool
}

// AlignPlaceholders extends AlignPattern to a pattern that omits text of l.Literals, as sale:<store>:<day> does for
// sale:{store}:day. isMatched says that keys are matched with the pattern, and not rendered from it. The placeholders
// before one that spans several Parts are then known too.
func (l Layout) AlignPlaceholders(literals []string, isMatched bool) (aligned Alignment) {
	aligned.Parts, aligned.HasSameEnd = l.AlignPattern(literals)
	spans := l.listSpans(literals)
	isComplete := !slices.ContainsFunc(spans, func(s span) bool { return strings.Count(s.text, partMarker) > 1 })
	if !isComplete && !isMatched {
		return aligned
	}
	aligned.Parts, aligned.Affixes = slices.Clone(aligned.Parts), map[int]Affixes{}
	var assumption *Assumption
	hasKnownStart := true
	for i, next := range spans {
		prefix, suffix, hasPart := strings.Cut(next.text, partMarker)
		if !hasPart {
			continue
		}
		// Unless the placeholder encloses the Part, the literal after it can be meant to split the value.
		isAmbiguous := suffix != "" && prefix == "" && i+1 < len(spans)
		canHoldSeparator := !l.escapesSeparator(next.partIndex) && l.Parts[next.partIndex].TagFormat <= Plain
		origin := l.Parts[next.partIndex].Origin
		if isAmbiguous && (!isMatched || origin.Column == "") || !isComplete && (!next.hasFixedEnd || canHoldSeparator && suffix == "" || strings.Contains(suffix, partMarker)) {
			break
		}
		if isAmbiguous {
			assumption = &Assumption{Column: origin, Separator: literals[i+1][0], Previous: assumption}
		}
		if hasKnownStart = hasKnownStart && next.hasFixedEnd && !next.isSubstring; hasKnownStart {
			aligned.Affixes[i] = Affixes{Prefix: prefix, Suffix: suffix}
		}
		hasKnownStart = hasKnownStart && (!canHoldSeparator || suffix != "" || i+1 == len(spans))
		if assumption != nil {
			if known := &aligned.Parts[i]; hasKnownStart && known.Format == Opaque && known.Origin.Table == "" && origin.Column != "" {
				origin.IsSubstring = origin.IsSubstring || next.text != partMarker
				origin.Assumption, origin.AssumedFormat = assumption, l.Parts[next.partIndex].Format
				known.Origin = origin
			}
		} else if l.alignSpan(&aligned, i, next) && i+1 == len(spans) && next.hasFixedEnd && next.partIndex+1 == len(l.Parts) {
			aligned.HasSameEnd = true
		}
	}
	return aligned
}

// FindLeadingPart returns the Part with which the placeholder at index starts, if the pattern has the literals of l up to
// the next placeholder. The placeholder then holds the whole Part, unless the literal after it occurs in the value.
func (l Layout) FindLeadingPart(literals []string, index int) (part Part, isFound bool) {
	literalCount := index + 2
	if literalCount >= min(len(literals), len(l.Literals)) || !slices.Equal(literals[:literalCount], l.Literals[:literalCount]) {
		return Part{}, false
	}
	for i := range index {
		if !l.escapesSeparator(i) {
			return Part{}, false
		}
	}
	part = l.Parts[index]
	if separator := literals[index+1]; len(separator) == 1 && !l.escapesSeparator(index) && part.Origin.UnescapedSeparator == 0 {
		part.Origin.UnescapedSeparator = separator[0]
	}
	return part, part.Origin.Column != ""
}

// alignSpan completes the placeholder at index, which covers one Part. It reports whether AlignPattern had left it unknown.
func (l Layout) alignSpan(aligned *Alignment, index int, covered span) bool {
	part, known, isWhole := l.Parts[covered.partIndex], &aligned.Parts[index], !covered.isSubstring && covered.text == partMarker
	if isWhole && part.TagFormat > Plain {
		aligned.setSuffix(index, "}")
	}
	if known.Format != Opaque || known.HasEscapes() || known.Origin.Table != "" {
		// The first byte of a separator ends the value.
		if isWhole && l.escapesSeparator(covered.partIndex) && known.Origin.GetWholeValue() == part.Origin {
			known.Origin = part.Origin
		}
		return false
	}
	if part.IsInferred = true; !isWhole {
		part.markSubstring()
	}
	if covered.text == "{"+partMarker+"}" {
		part.TagFormat = part.Format
	}
	if _, suffix, _ := strings.Cut(covered.text, partMarker); covered.text != partMarker {
		part.Format, part.Column, part.EscapedBytes = Opaque, "", ""
		aligned.setSuffix(index, suffix)
	}
	*known = part
	return true
}

func (a *Alignment) setSuffix(index int, suffix string) {
	if a.Suffixes == nil {
		a.Suffixes = make([]string, len(a.Parts))
	}
	a.Suffixes[index] = suffix
}

// listSpans matches the pattern with the text of l. It returns nil if that fails.
func (l Layout) listSpans(literals []string) (spans []span) {
	text := strings.Join(l.Literals, partMarker)
	if strings.Count(text, partMarker) != len(l.Parts) {
		return nil
	}
	_, separators, _ := strings.Cut(text, partMarker)
	remaining, isInPart, isMatch := skipLiteral(text, literals[0])
	for i, literal := range literals[1:] {
		if !isMatch || literal == "" && i+2 < len(literals) {
			return nil
		}
		end := findLiteral(remaining, literal)
		// The literal can split the next Part, unless the placeholders before it can have split theirs instead.
		splitsPart := end < 0 && !strings.Contains(separators, literal[:1])
		if splitsPart {
			end = strings.Index(remaining, partMarker)
		}
		if end < 0 {
			return nil
		}
		next := span{
			text: remaining[:end], partIndex: len(l.Parts) - strings.Count(remaining, partMarker),
			isSubstring: isInPart || splitsPart, hasFixedEnd: strings.HasPrefix(remaining[end:], literal),
		}
		if splitsPart {
			next.text += partMarker
		}
		spans = append(spans, next)
		remaining, isInPart, isMatch = skipLiteral(remaining[end:], literal)
	}
	if !isMatch || remaining != "" && remaining != partMarker {
		return nil
	}
	return spans
}

// findLiteral returns the first offset outside a Part at which text can have literal, or -1. An empty literal is at the end.
func findLiteral(text, literal string) int {
	if literal == "" {
		return len(text)
	}
	for offset := range len(text) {
		if _, _, isMatch := skipLiteral(text[offset:], literal); isMatch && text[offset] == literal[0] {
			return offset
		}
	}
	return -1
}

// skipLiteral removes literal, which can hold values of Parts, from the start of text. isInPart says that literal ends
// within the Part with which remaining starts.
func skipLiteral(text, literal string) (remaining string, isInPart, isMatch bool) {
	for ; literal != ""; text = text[1:] {
		switch after, isPart := strings.CutPrefix(text, partMarker); {
		case isPart && (after == "" || !strings.Contains(literal, after[:1])):
			return text, true, true
		case isPart:
			literal = literal[strings.IndexByte(literal, after[0]):]
		case strings.HasPrefix(text, literal[:1]):
			literal = literal[1:]
		default:
			return "", false, false
		}
	}
	return text, false, true
}
