package viewlang

import (
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

var plainValue = keyformat.Value{Part: keyformat.Part{Format: keyformat.Plain}}

// ApplyKeyLayouts tells the view how the keys of each input table hold their values, and returns the layout of its
// own keys. It must follow the setting of CanBaseRowsFail, and precede any evaluation.
func (d *Definition) ApplyKeyLayouts(layouts map[string]keyformat.Layout) keyformat.Layout {
	source := layouts[d.FromTable]
	d.alignTemplate(d.from, source)
	d.inputLayouts = []keyformat.Layout{source}
	for _, join := range d.Joins {
		d.inputLayouts = append(d.inputLayouts, layouts[join.Table])
	}
	for _, e := range d.expressions {
		d.decodeMixedGroups(e)
	}
	for i := range d.Joins {
		join := &d.Joins[i]
		d.alignTemplate(join.key, layouts[join.Table])
		join.key.parts, join.key.sources = slices.Clone(join.key.parts), nil
		for j, placeholder := range join.key.expressions {
			// The escapes of a computed part follow no rule, so only a placeholder that is computed alike has them too.
			part := &join.key.parts[j]
			if part.EscapedBytes != "" {
				part.Format = keyformat.Opaque
			} else {
				d.decodePlaceholder(placeholder, part)
			}
			source := d.describeExpression(placeholder).Part
			source.TagFormat = d.findTagFormat(placeholder)
			join.key.sources = append(join.key.sources, source)
			join.comparesEscapes = join.comparesEscapes || part.EscapedBytes != "" && source.Format == keyformat.Plain
		}
		// Only on PostgreSQL does a value have two spellings: its text, and its JSON.
		join.convertsSpelling = d.CanBaseRowsFail && (!join.key.usesOnlyKeyParts() ||
			slices.ContainsFunc(slices.Concat(join.key.parts, d.from.parts), isComputed))
		if join.Mapping = join.key.findMapping(d.from); join.convertsSpelling {
			join.Mapping = nil
		}
	}
	for _, e := range d.expressions {
		d.prepareValueComparisons(e)
	}
	d.isConcatenation = d.canConcatenate()
	combinesRows := source.CombinesRows || len(d.Joins) > 0 || d.Kind != KindProjection
	if d.OutputMapping != nil {
		d.key.hasGreedyEnd, d.key.suffixes = d.from.hasGreedyEnd, d.from.suffixes
		// The keys have the parts of the input's, even if the pattern does not name them.
		if len(source.Literals) > 0 && strings.HasPrefix(source.Literals[0], d.from.literals[0]) {
			prefix := d.key.literals[0] + source.Literals[0][len(d.from.literals[0]):]
			return keyformat.Layout{Literals: slices.Concat([]string{prefix}, source.Literals[1:]), Parts: d.copyParts(source.Parts), Row: d.describeRow(), CombinesRows: combinesRows}
		}
	}
	// The output key repeats key parts and values as they are, so d.key.parts stays Opaque.
	var parts []keyformat.Part
	for _, placeholder := range d.key.expressions {
		part := d.describeExpression(placeholder).Part
		part.Column, part.IsComputed = "", true
		origins := part.ListOrigins()
		for i := range origins {
			origins[i].Spelling = origins[i].Spelling.RenderInKey()
		}
		part.Origin, part.Alternatives = origins[0], origins[1:]
		if index, isKeyPart := placeholder.getKeyPart(); isKeyPart {
			part = d.from.parts[index]
		}
		part.IsGrouped = part.IsGrouped || d.Kind != KindProjection || !d.repeatsAllKeyParts()
		parts = append(parts, part)
	}
	return keyformat.Layout{Literals: d.key.literals, Parts: d.copyParts(parts), Row: d.describeRow(), CombinesRows: combinesRows}
}

// repeatsAllKeyParts reports whether the output key determines the `from` key.
func (d *Definition) repeatsAllKeyParts() bool {
	isRepeated := make([]bool, len(d.from.parts))
	for _, placeholder := range d.key.expressions {
		if index, isKeyPart := placeholder.getKeyPart(); isKeyPart {
			isRepeated[index] = true
		}
	}
	return !slices.Contains(isRepeated, false)
}

// describeExpression follows a value that e copies to its input. It must follow the decoding of e's variables.
func (d *Definition) describeExpression(e *expression) keyformat.Value {
	if e.program == nil && len(e.variables) == 1 {
		return d.describeReference(e.variables[0].reference)
	}
	value := plainValue
	for _, alternative := range e.alternatives {
		for _, origin := range d.describeReference(alternative).ListOrigins() {
			if origin.Table != "" && !slices.Contains(value.Alternatives, origin) {
				value.Alternatives = append(value.Alternatives, origin)
			}
		}
	}
	if e.program != nil && e.program.types&(typeString|typeArray|typeObject) != 0 {
		value.Format, value.EscapedBytes = d.describeEscapes(e)
	}
	return value
}

func (d *Definition) describeReference(target reference) keyformat.Value {
	switch target.kind {
	case referenceKeyPart:
		return keyformat.Value{Part: d.from.parts[target.index]}
	case referenceRow:
		value := d.inputLayouts[target.index].Row
		for _, name := range target.path {
			value = value.FindMember(name)
		}
		return value
	default:
		return plainValue
	}
}

// describeRow describes the view's own rows.
func (d *Definition) describeRow() keyformat.Value {
	row := keyformat.Value{Part: plainValue.Part, Members: map[string]keyformat.Value{}}
	for _, aggregate := range d.Aggregates {
		if aggregate.Function == FunctionMin || aggregate.Function == FunctionMax {
			row.Members[parseFieldName(aggregate.Prefix)] = d.describeExpression(aggregate.argument)
		}
	}
	for _, column := range d.columns {
		if column.prefix == "" {
			row = d.describeExpression(column.value)
		} else {
			row.Members[parseFieldName(column.prefix)] = d.describeExpression(column.value)
		}
	}
	if d.Kind == KindTop {
		return keyformat.Value{Part: plainValue.Part, Members: map[string]keyformat.Value{keyformat.AnyElement: row}}
	}
	return row
}

// parseFieldName is the inverse of formatPrefix.
func parseFieldName(prefix string) string { return gjson.Parse(strings.Trim(prefix, "{,:")).String() }

// canRespellTag reports whether the join can find a row with another hash tag than its key has. It requires that
// describeTagSource is known. A tag that is a key column on both sides is compared as text (see ListComparisons).
func (j *Join) canRespellTag() bool {
	if !j.convertsSpelling {
		return false
	}
	tagPartCount := len(j.key.parts)
	if strings.HasSuffix(j.key.literals[0], "{") {
		tagPartCount = min(tagPartCount, 1)
	}
	return slices.ContainsFunc(slices.Concat(j.key.parts[:tagPartCount], j.key.sources[:tagPartCount]), isComputed)
}

func isComputed(part keyformat.Part) bool { return part.IsComputed }

// copyParts returns the parts of an input as parts of the view, whose rows have other fields unless they are the input's.
func (d *Definition) copyParts(parts []keyformat.Part) []keyformat.Part {
	parts = slices.Clone(parts)
	// A pattern above can split such a part at a separator, which its alignment cannot tell without a Format.
	isAssumed := func(origin keyformat.Origin) bool { return origin.Assumption != nil }
	for i := range parts {
		if isAssumed(parts[i].Origin) {
			parts[i].Origin = keyformat.Origin{}
		}
		parts[i].Alternatives = slices.DeleteFunc(slices.Clone(parts[i].Alternatives), isAssumed)
	}
	if d.Kind != KindProjection || d.columns[0].prefix != "" || !d.columns[0].value.isFromRow() {
		for i := range parts {
			parts[i].Column = ""
		}
	}
	return parts
}

func (d *Definition) alignTemplate(t *template, layout keyformat.Layout) {
	// The keys of the embedded source have no columns or escapes.
	if !d.CanBaseRowsFail {
		t.parts, t.hasGreedyEnd = layout.AlignPattern(t.literals)
		return
	}
	aligned := layout.AlignPlaceholders(t.literals, t == d.from)
	t.parts, t.hasGreedyEnd, t.suffixes = aligned.Parts, aligned.HasSameEnd, aligned.Suffixes
	t.affixes = aligned.Affixes
}
