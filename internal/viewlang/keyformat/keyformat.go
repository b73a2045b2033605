// Package keyformat describes how keys hold values. PostgreSQL mappings and views share it, so that a view's join
// finds the key that a mapping or another view has rendered.
package keyformat

import (
	"bytes"
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// Format says how one part of a key holds a value. Any Format but the two constants is the first byte of a
// separator. That byte and "%" are percent-encoded in the part.
type Format byte

const (
	// Opaque is a part that is not known to be one value. It is copied as it is.
	Opaque Format = iota
	// Plain is one value without escapes.
	Plain
)

// FindMappingFormat returns the Format of the column between literals index and index+1 of a mapping.
func FindMappingFormat(literals []string, index int) Format {
	if index+2 < len(literals) {
		return Format(literals[index+1][0])
	}
	return Plain
}

// EncodeSuffix encodes the value in buffer[start:].
func (f Format) EncodeSuffix(buffer []byte, start int) []byte {
	if f <= Plain || bytes.IndexByte(buffer[start:], '%') < 0 && bytes.IndexByte(buffer[start:], byte(f)) < 0 {
		return buffer
	}
	value := string(buffer[start:])
	buffer = buffer[:start]
	for i := range len(value) {
		if value[i] == '%' || value[i] == byte(f) {
			buffer = fmt.Appendf(buffer, "%%%02X", value[i])
		} else {
			buffer = append(buffer, value[i])
		}
	}
	return buffer
}

// DecodePart returns the value in part, or part itself if it is no result of EncodeSuffix.
func (f Format) DecodePart(part string) string {
	if f > Plain {
		if value, err := url.PathUnescape(part); err == nil {
			return value
		}
	}
	return part
}

// DecodeEscapes replaces the two escapes of f in text. Unlike DecodePart, it takes any other "%" as that character.
func (f Format) DecodeEscapes(text string) string {
	if f <= Plain || !strings.Contains(text, "%") {
		return text
	}
	pieces, escape := strings.Split(text, "%25"), fmt.Sprintf("%%%02X", byte(f))
	for i, piece := range pieces {
		pieces[i] = strings.ReplaceAll(piece, escape, string([]byte{byte(f)}))
	}
	return strings.Join(pieces, "%")
}

// IsEncoded reports whether text is a result of EncodeSuffix.
func (f Format) IsEncoded(text string) bool {
	return string(f.EncodeSuffix([]byte(f.DecodeEscapes(text)), 0)) == text
}

// Part describes one part of a key.
type Part struct {
	Format Format
	// Column is the SQL column that the part holds, if the rows have a field of that name.
	Column string
	// IsComputed says that a view has rendered the part from a JSON value, and not from PostgreSQL's text.
	IsComputed bool
	// EscapedBytes is set if an expression has computed the part from encoded key parts, whose Formats it lists. Format is
	// then one of these, or Opaque if the part can hold text without escapes too.
	EscapedBytes string
	// IsGrouped says that a view can have combined several rows that have the same text in the part.
	IsGrouped bool
	// Origin is the SQL column whose value the part holds unchanged, or else zero.
	Origin Origin
	// Alternatives are the SQL columns of which an expression has selected one for the part.
	Alternatives []Origin
	// IsInferred says that AlignPlaceholders has aligned the part, and AlignPattern has not.
	IsInferred bool
	// TagFormat is that of the value between the braces, if the part is a hash tag with them. Format is then Opaque.
	TagFormat Format
}

// Origin names a SQL column of the mapping of a base table. Without a Column it is a row with a field for each column.
type Origin struct {
	Table, Column string
	// IsElement says that the value lies within that of Column.
	IsElement bool
	Spelling  Spelling
	// IsSubstring says that the value is only some of the column's text, as <month> in <year>-<month>-<day>,
	// or has literal text of the key around it, such as the braces of a hash tag.
	IsSubstring bool
	// UnescapedSeparator is zero, or the byte at which a pattern ends the value although the key does not escape it.
	// The column's type then decides whether the value is a substring.
	UnescapedSeparator byte
	// Assumption is nil, or says for which types of columns the value is that of Column. Such a value is evaluated
	// as Opaque, although it has the escapes of AssumedFormat.
	Assumption    *Assumption
	AssumedFormat Format
}

// Assumption says that the text of Column has no Separator, at which a pattern would split it, and that Previous holds unless it is nil.
type Assumption struct {
	Column    Origin
	Separator byte
	Previous  *Assumption
}

// String implements fmt.Stringer. It omits the fields from IsSubstring on, which change no row and so belong in no view's fingerprint.
func (o Origin) String() string {
	return fmt.Sprintf("{%s %s %t %d}", o.Table, o.Column, o.IsElement, o.Spelling)
}

// GetWholeValue returns o without IsSubstring and UnescapedSeparator.
func (o Origin) GetWholeValue() Origin {
	o.IsSubstring, o.UnescapedSeparator = false, 0
	return o
}

// Spelling says in which form the value of a column is held.
type Spelling uint8

// The spellings. They differ for booleans, timestamps and numbers with a scale.
const (
	// SpellingField is the column's JSON value, which has its type.
	SpellingField Spelling = iota
	// SpellingColumnText is a string of PostgreSQL's text, as in the key of a mapping.
	SpellingColumnText
	// SpellingFieldText is the string that a view has rendered from the JSON value for a key.
	SpellingFieldText
	// SpellingValue is PostgreSQL's text as a whole row, which a view takes as JSON if it is valid JSON.
	SpellingValue
	// SpellingValueText is the string that a view has rendered from such a row for a key.
	SpellingValueText
)

// RenderInKey returns the Spelling of the key part that a view renders from s.
func (s Spelling) RenderInKey() Spelling {
	switch s {
	case SpellingField:
		return SpellingFieldText
	case SpellingValue:
		return SpellingValueText
	default:
		return s
	}
}

// HasShortestNumbers reports whether a number is a string that a view has rendered.
func (s Spelling) HasShortestNumbers() bool { return s == SpellingFieldText || s == SpellingValueText }

// HasColumnText reports whether booleans and timestamps have PostgreSQL's text.
func (s Spelling) HasColumnText() bool { return s != SpellingField && s != SpellingFieldText }

// findMember returns zero for a member of a string that stands for a column.
func (o Origin) findMember(name string) Origin {
	switch {
	case o.Table == "" || o.Spelling != SpellingField && o.Spelling != SpellingValue:
		return Origin{}
	case o.Column == "":
		return Origin{Table: o.Table, Column: name}
	default:
		return Origin{Table: o.Table, Column: o.Column, IsElement: true}
	}
}

// AnyElement is the name in Value.Members of every element of an array.
const AnyElement = "\x00"

// Value describes a row, or a value within one, as the Part that it would be in a key. Its Format is not Plain if a
// view has selected an encoded key part.
type Value struct {
	Part
	Members map[string]Value
}

// FindMember describes the member of an object, or the element of an array, called name.
func (v Value) FindMember(name string) Value {
	for _, candidate := range []string{name, AnyElement} {
		if member, isKnown := v.Members[candidate]; isKnown {
			return member
		}
	}
	member := Value{Part: Part{Format: min(v.Format, Plain), EscapedBytes: v.EscapedBytes, Origin: v.Origin.findMember(name)}}
	if v.EscapedBytes != "" {
		member.Format = v.Format
	}
	for _, alternative := range v.Alternatives {
		member.Alternatives = append(member.Alternatives, alternative.findMember(name))
	}
	return member
}

// IsSpelledAs reports whether p can be copied to other.
func (p Part) IsSpelledAs(other Part) bool {
	if p.hasOtherTagFormat(other) {
		return false
	}
	return p.Format == other.Format || p.Format == Opaque && p.EscapedBytes == "" || other.Format == Opaque
}

func (p Part) hasOtherTagFormat(other Part) bool {
	return p.TagFormat != Opaque && other.TagFormat != Opaque && p.TagFormat != other.TagFormat
}

// EncodeTag gives the hash tag in buffer[start:], which source describes, the escapes of p.
func (p Part) EncodeTag(buffer []byte, start int, source Part) []byte {
	tag := buffer[start:]
	if !p.hasOtherTagFormat(source) || !bytes.HasPrefix(tag, []byte("{")) || !bytes.HasSuffix(tag, []byte("}")) {
		return buffer
	}
	value := source.TagFormat.DecodePart(string(tag[1 : len(tag)-1]))
	return append(p.TagFormat.EncodeSuffix(append(buffer[:start+1], value...), start+1), '}')
}

// HasEscapes reports whether p can hold percent-encoded text.
func (p Part) HasEscapes() bool { return p.Format > Plain || p.EscapedBytes != "" }

// ListOrigins returns Origin and Alternatives.
func (p Part) ListOrigins() []Origin { return append([]Origin{p.Origin}, p.Alternatives...) }

// markSubstring sets IsSubstring in each origin of p, and in none of the Part that p was copied from.
func (p *Part) markSubstring() {
	p.Origin.IsSubstring, p.Alternatives = p.Origin.Table != "", slices.Clone(p.Alternatives)
	for i := range p.Alternatives {
		p.Alternatives[i].IsSubstring = p.Alternatives[i].Table != ""
	}
}

// Layout describes the keys and the rows of a table. Parts[i] lies between Literals i and i+1.
type Layout struct {
	Literals []string
	Parts    []Part
	Row      Value
	// CombinesRows says that one row can hold values of several SQL rows.
	CombinesRows bool
}

// String implements fmt.Stringer. It omits Row, whose text can double with each view.
func (l Layout) String() string { return fmt.Sprint(l.Literals, l.Parts) }

// AlignPattern returns the Part in which each placeholder between literals lies, for a pattern of the table's keys.
// A placeholder that can span parts, as in price:<id>, is Opaque. hasSameEnd says that the last placeholder and the
// last literal are those of every key, even if that literal occurs twice.
func (l Layout) AlignPattern(literals []string) (parts []Part, hasSameEnd bool) {
	if slices.Equal(literals, l.Literals) {
		return l.Parts, true
	}
	isComputed := slices.ContainsFunc(l.Parts, func(part Part) bool { return part.IsComputed })
	parts = slices.Repeat([]Part{{IsComputed: isComputed}}, len(literals)-1)
	if len(l.Parts) == 0 || !strings.HasPrefix(literals[0], l.Literals[0]) {
		return parts, false
	}
	indexes, separatorCount := l.listPartIndexes(literals)
	for i, index := range indexes {
		// If the pattern lacks separators, the one after a placeholder can stand for a later one.
		isRepeated := slices.ContainsFunc(l.Literals[index+2:], func(later string) bool { return later != "" && Format(later[0]) == l.Parts[index].Format })
		if separatorCount == len(l.Parts) || !isRepeated {
			parts[i] = l.Parts[index]
			before, after := l.Literals[index], l.Literals[index+1]
			isFirst := (i == 0 || indexes[i-1] != index) && strings.HasSuffix(literals[i], before)
			isLast := (i+1 == len(indexes) || indexes[i+1] != index) && strings.HasPrefix(literals[i+1], after) && (after != "" || literals[i+1] == "")
			// A view can put another separator after a part, such as a hyphen after a date, at which the pattern then splits it.
			canSplit := separatorCount < len(l.Parts) && parts[i].Format > Plain && !l.escapesSeparator(index) && !strings.HasPrefix(after, ":")
			if !isFirst || !isLast {
				parts[i].markSubstring()
			} else if canSplit && len(after) == 1 && parts[i].Origin.Table != "" {
				parts[i].Origin.UnescapedSeparator = after[0]
			}
		}
	}
	last := len(parts) - 1
	return parts, last >= 0 && len(indexes) > last && indexes[last] == len(l.Parts)-1 && literals[last+1] == l.Literals[len(l.Parts)]
}

// escapesSeparator reports whether the Part at index cannot hold the first byte of the literal after it.
func (l Layout) escapesSeparator(index int) bool {
	return l.Literals[index+1] != "" && l.Parts[index].Format == Format(l.Literals[index+1][0])
}

// listPartIndexes returns the index of the Part in which each of the first placeholders lies, and how many literals after
// a Part the pattern has.
func (l Layout) listPartIndexes(literals []string) (indexes []int, separatorCount int) {
	for i, text := range literals {
		if i == 0 {
			text = text[len(l.Literals[0]):]
		}
		for ; separatorCount < len(l.Parts); separatorCount++ {
			separator := l.Literals[separatorCount+1]
			_, rest, isFound := strings.Cut(text, separator)
			// The next placeholder can include the end of the separator.
			isPartial := !isFound && text != "" && strings.HasPrefix(separator, text)
			if !isFound && !isPartial || separator == "" && i < len(literals)-1 {
				break
			}
			for text = rest; len(indexes) < i; {
				indexes = append(indexes, separatorCount)
			}
			if isPartial {
				return indexes, separatorCount
			}
		}
	}
	return indexes, separatorCount
}
