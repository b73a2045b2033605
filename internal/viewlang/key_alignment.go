package viewlang

import (
	"fmt"
	"slices"
	"strings"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// partMarker stands for a part or a placeholder between literals. No valid UTF-8 contains it.
const partMarker = "\xff"

// segment relates placeholders of a pattern to parts of a keyLayout. Without span and pieces, one placeholder is
// one part.
type segment struct {
	// placeholderIndex and partIndex are those of its first placeholder and its first part.
	placeholderIndex, partIndex int
	// literalOffset is the number of bytes of the layout's literals that precede it.
	literalOffset int
	// span is set if one placeholder covers literals of the layout, and any number of parts.
	span *keyLayout
	// pieces is set if one part covers these literals of the pattern, and the placeholders between them.
	pieces []string
}

func (s segment) getPartCount() int {
	if s.span != nil {
		return len(s.span.parts)
	}
	return 1
}

// aligner searches for the segments of a pattern. Its texts have a partMarker for each placeholder or part.
type aligner struct {
	layout                  *keyLayout
	patternText, layoutText string
	// isDeadEnd holds the pairs of offsets from which the texts have no alignment.
	isDeadEnd map[[2]int]bool
}

// alignPattern fails if no key of the layout can match a pattern with these literals, or if that would split a part
// whose end is not certain.
func (l *keyLayout) alignPattern(literals []string) ([]segment, error) {
	a := &aligner{
		layout: l, patternText: strings.Join(literals, partMarker), layoutText: strings.Join(l.literals, partMarker),
		isDeadEnd: map[[2]int]bool{},
	}
	if strings.Count(a.patternText+a.layoutText, partMarker) == len(literals)-1+len(l.parts) {
		if segments, isAligned := a.alignFrom(0, 0); isAligned {
			return segments, nil
		}
	}
	return nil, fmt.Errorf("the pattern does not fit the keys of its table, %.200s; "+
		"write that text, with a placeholder or a constant as keys spell it for each part", l)
}

func (a *aligner) alignFrom(patternOffset, layoutOffset int) ([]segment, bool) {
	pattern, layout := a.patternText[patternOffset:], a.layoutText[layoutOffset:]
	followsLiteral := startWithSameLiteral(pattern, layout)
	for startWithSameLiteral(pattern, layout) {
		pattern, layout, patternOffset, layoutOffset = pattern[1:], layout[1:], patternOffset+1, layoutOffset+1
	}
	isPlaceholder, isPart := strings.HasPrefix(pattern, partMarker), strings.HasPrefix(layout, partMarker)
	if !isPlaceholder && !isPart || a.isDeadEnd[[2]int{patternOffset, layoutOffset}] {
		return nil, pattern == "" && layout == ""
	}
	next := segment{
		placeholderIndex: strings.Count(a.patternText[:patternOffset], partMarker),
		partIndex:        strings.Count(a.layoutText[:layoutOffset], partMarker),
	}
	next.literalOffset = layoutOffset - next.partIndex
	for length := 1; isPlaceholder && length <= len(layout); length++ {
		if rest, isAligned := a.alignFrom(patternOffset+1, layoutOffset+length); isAligned {
			if literals := strings.Split(layout[:length], partMarker); layout[:length] != partMarker {
				next.span = newKeyLayout(literals, a.layout.parts[next.partIndex:][:len(literals)-1])
			}
			return slices.Insert(rest, 0, next), true
		}
	}
	// Text of the pattern lies within a part only if the pattern has the literals on both sides of that.
	for length := 0; isPart && followsLiteral && length <= len(pattern); length++ {
		if len(layout) > 1 && !startWithSameLiteral(pattern[length:], layout[1:]) {
			continue
		}
		if rest, isAligned := a.alignFrom(patternOffset+length, layoutOffset+1); isAligned {
			if next.pieces = strings.Split(pattern[:length], partMarker); a.canHoldPieces(next.partIndex, next.pieces) {
				return slices.Insert(rest, 0, next), true
			}
		}
	}
	a.isDeadEnd[[2]int{patternOffset, layoutOffset}] = true
	return nil, false
}

func startWithSameLiteral(pattern, layout string) bool {
	return pattern != "" && pattern[:1] != partMarker && strings.HasPrefix(layout, pattern[:1])
}

// canHoldPieces reports whether the part at index can consist of pieces with whole characters between them.
func (a *aligner) canHoldPieces(index int, pieces []string) bool {
	part := a.layout.parts[index]
	if len(pieces) == 1 {
		return part.isEncodedValue(pieces[0]) && part.canHaveLabel(part.decodeText(pieces[0]))
	}
	for i, piece := range pieces {
		canEndEscape := i > 0 && piece != "" && strings.Contains("0123456789ABCDEF", piece[:1])
		if slices.ContainsFunc([]byte(piece), func(character byte) bool { return !part.canContain(character) }) ||
			part.escape != keyformat.Plain && (canEndEscape || !part.escape.IsEncoded(piece)) {
			return false
		}
		// The piece can be meant as a separator that another part contains.
		isSeparator := func(separator string) bool { return strings.Contains(piece, separator) }
		if a.layout.isAmbiguous && slices.ContainsFunc(a.layout.literals[1:len(a.layout.parts)], isSeparator) {
			return false
		}
	}
	return true
}
