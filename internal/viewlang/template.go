package viewlang

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

const maxPlaceholderCount = 16

// errNullKeyPart reports a placeholder that is null. In a join it means that no row matches.
var errNullKeyPart = errors.New("a key placeholder is null")

// errKeyLength reports a key that cannot exist. In a join on the embedded source it too means that no row matches.
var errKeyLength = fmt.Errorf("a key exceeds the limit of %d bytes", keyspace.MaxKeyBytes)

// template is a key with <placeholders>. Placeholder i lies between literals i and i+1.
type template struct {
	literals     []string
	placeholders []string
	// expressions are the compiled placeholders. They are nil in a `from` template.
	expressions []*expression
	// parts describes where each placeholder lies in the keys of an input table. All are Opaque in an output key.
	parts []keyformat.Part
	// sources describes the value of each placeholder of a join.
	sources []keyformat.Part
	// hasGreedyEnd says that the last placeholder runs up to the last literal, since all keys of the table end so.
	hasGreedyEnd bool
	// suffixes is nil, or holds the text with which each placeholder ends in all keys of the table.
	suffixes []string
	// affixes holds those of the placeholders of a `from` template, by index. Only the check reads it.
	affixes map[int]keyformat.Affixes
}

func parseTemplate(text string) (*template, error) {
	t := &template{}
	for remaining, isOpen := text, true; isOpen; {
		var literal, placeholder string
		literal, remaining, isOpen = strings.Cut(remaining, "<")
		if strings.Contains(literal, ">") {
			return nil, fmt.Errorf("template %.80q has a > without a <", text)
		}
		t.literals = append(t.literals, literal)
		if !isOpen {
			break
		}
		var isClosed bool
		placeholder, remaining, isClosed = strings.Cut(remaining, ">")
		if placeholder = strings.TrimSpace(placeholder); !isClosed || placeholder == "" || strings.Contains(placeholder, "<") {
			return nil, fmt.Errorf("template %.80q has an empty or unclosed <placeholder>", text)
		}
		t.placeholders = append(t.placeholders, placeholder)
	}
	switch {
	case strings.IndexByte(t.literals[0], ':') <= 0:
		return nil, fmt.Errorf("template %.80q must start with a table name and a colon, such as price:<id>", text)
	case len(t.placeholders) > maxPlaceholderCount || len(text) > keyspace.MaxKeyBytes:
		return nil, fmt.Errorf("template %.80q exceeds the limit of %d placeholders or %d bytes", text, maxPlaceholderCount, keyspace.MaxKeyBytes)
	}
	t.parts = make([]keyformat.Part, len(t.placeholders))
	return t, nil
}

func (t *template) getTable() string {
	table, _, _ := strings.Cut(t.literals[0], ":")
	return table
}

// match appends the parts of key. Each part ends at the first occurrence of its suffix and the literal after it, unless hasGreedyEnd.
func (t *template) match(parts []string, key string) ([]string, bool) {
	remaining, ok := strings.CutPrefix(key, t.literals[0])
	for i := 1; i < len(t.literals) && ok; i++ {
		if i == len(t.placeholders) && (t.hasGreedyEnd || t.literals[i] == "") {
			remaining, ok = strings.CutSuffix(remaining, t.literals[i])
			return append(parts, remaining), ok
		}
		suffixEnd := 0
		if t.suffixes != nil {
			before, _, _ := strings.Cut(remaining, t.suffixes[i-1])
			suffixEnd = min(len(before)+len(t.suffixes[i-1]), len(remaining))
		}
		before, after, isFound := strings.Cut(remaining[suffixEnd:], t.literals[i])
		parts, remaining, ok = append(parts, remaining[:suffixEnd+len(before)]), after, isFound
	}
	return parts, ok && remaining == ""
}

// render appends the key for the rows that are bound in evaluator. After an error it has appended the
// part before the placeholder that failed. It sets evaluator.boundaries.
func (t *template) render(buffer []byte, evaluator *Evaluator) ([]byte, error) {
	start := len(buffer)
	buffer = append(buffer, t.literals[0]...)
	evaluator.boundaries = evaluator.boundaries[:0]
	for i := range t.expressions {
		extended, _, err := t.appendPlaceholder(buffer, i, evaluator)
		if err != nil {
			return buffer, err
		}
		partStart := len(buffer)
		buffer = append(extended, t.literals[i+1]...)
		if separator := t.literals[i+1]; separator != "" && i+1 < len(t.expressions) && strings.Index(aliasString(buffer[partStart:]), separator) < len(extended)-partStart {
			evaluator.boundaries = codec.AppendUint(codec.AppendUint(evaluator.boundaries, i), len(extended)-start)
		}
	}
	if length := len(buffer) - start; length > keyspace.MaxKeyBytes {
		return buffer, fmt.Errorf("%w: length=%d", errKeyLength, length)
	}
	return buffer, nil
}

// appendPlaceholder also returns the JSON type of the value.
func (t *template) appendPlaceholder(buffer []byte, index int, evaluator *Evaluator) ([]byte, gjson.Type, error) {
	if part, isCopied := t.findCopiedPart(index, evaluator.definition.from); isCopied {
		return append(buffer, evaluator.parts[part]...), gjson.String, nil
	}
	value, err := evaluator.evaluateExpression(t.expressions[index])
	if err != nil {
		return nil, value.kind, err
	}
	start := len(buffer)
	switch value.kind {
	case gjson.String:
		var text string
		text, err = value.decodeString()
		buffer = append(buffer, t.expressions[index].placeholderFormat.DecodeEscapes(text)...)
	case gjson.Number:
		buffer, err = appendNumber(buffer, value.text)
	case gjson.True, gjson.False:
		buffer = append(buffer, value.text...)
	case gjson.Null:
		err = errNullKeyPart
	case gjson.JSON:
		err = fmt.Errorf("placeholder <%s> is an object or an array", t.placeholders[index])
	}
	if t.parts[index].TagFormat != keyformat.Opaque {
		buffer = t.parts[index].EncodeTag(buffer, start, t.sources[index])
	}
	return t.parts[index].Format.EncodeSuffix(buffer, start), value.kind, err
}

// findCopiedPart returns the part of the `from` key that the placeholder at index repeats byte for byte.
func (t *template) findCopiedPart(index int, from *template) (part int, isCopied bool) {
	if t == from {
		return index, true
	}
	part, isKeyPart := t.expressions[index].getKeyPart()
	return part, isKeyPart && from.parts[part].IsSpelledAs(t.parts[index])
}

func (t *template) usesOnlyKeyParts() bool {
	return !slices.ContainsFunc(t.expressions, func(e *expression) bool { return !e.usesOnlyKeyParts() })
}

// findMapping returns the bijection with from, or nil if the two differ in more than their prefix.
func (t *template) findMapping(from *template) *KeyMapping {
	if !slices.Equal(t.placeholders, from.placeholders) || !slices.Equal(t.literals[1:], from.literals[1:]) ||
		!slices.EqualFunc(t.parts, from.parts, keyformat.Part.IsSpelledAs) {
		return nil
	}
	return &KeyMapping{fromPrefix: []byte(from.literals[0]), prefix: []byte(t.literals[0])}
}

// describeTagSource returns what determines the hash tag of the template's keys, or "" if that is not
// known. Keys of two templates with one description have the same tag, or both have none.
func (t *template) describeTagSource(from *template) string {
	switch braceIndex := strings.IndexByte(t.literals[0], '{'); {
	case braceIndex < 0 && t.findMapping(from) != nil:
		return "the suffix"
	case braceIndex == len(t.literals[0])-1 && len(t.placeholders) > 0 && strings.HasPrefix(t.literals[1], "}"):
		if part, isCopied := t.findCopiedPart(0, from); isCopied {
			return "placeholder " + from.placeholders[part]
		}
	}
	return ""
}

// matchesSuffix reports whether key, which starts with the first literal, matches the template.
func (t *template) matchesSuffix(key []byte) bool {
	if len(t.literals) == 2 && t.literals[1] == "" {
		return true
	}
	var parts [maxPlaceholderCount]string
	_, isMatch := t.match(parts[:0], aliasString(key))
	return isMatch
}
