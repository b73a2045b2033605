package viewlang

import (
	"bytes"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/viewlang/keyformat"
)

// On PostgreSQL a key holds the text of a column, and a field its JSON. The two differ for booleans, timestamps and
// numbers, so a join that finds no row tries the other spelling. A number has one for each scale. A builder therefore
// stores an alias: a row whose key has the shortest numbers, and whose value lists the keys that spell them otherwise.

const (
	// aliasMarker starts no table name.
	aliasMarker = 0
	// maxRespelledCount bounds the placeholders with two spellings, of which a join tries each combination.
	maxRespelledCount = 6
)

var (
	numberText = regexp.MustCompile(`^-?(0|[1-9]\d*)(\.\d+)?(e[-+]\d{2,3})?$`)
	// A connector's session has the time zone UTC.
	timestampText = regexp.MustCompile(`^(\d{4,6}-\d\d-\d\d)([ T])(\d\d:\d\d:\d\d(?:\.\d+)?)(\+00|\+00:00)?( BC)?$`)
	otherBooleans = map[string]string{"t": "true", "true": "t", "f": "false", "false": "f"}
	otherZones    = map[string]string{" +00": "+00:00", "T+00:00": "+00", " ": "", "T": ""}
)

// spelling is the value of a placeholder of a join.
type spelling struct {
	// texts holds the encoded text, and then its other spellings.
	texts    []string
	isNumber bool
	// isAmbiguous says that the value is a key part that can be text too, which has only its own spelling.
	isAmbiguous bool
	// timestamp is the second of texts without its escapes, if that is a timestamp.
	timestamp string
}

func shortenNumberText(text string) (shortest string, isNumber bool) {
	if text == "" || text[0] > '9' || !numberText.MatchString(text) {
		return text, false
	}
	number, err := appendNumber(nil, text)
	return string(number), err == nil
}

// convertTimestamp turns PostgreSQL's text into JSON's, and the reverse.
func convertTimestamp(text string) (other string, isTimestamp bool) {
	match := timestampText.FindStringSubmatch(text)
	if match == nil {
		return "", false
	}
	zone, isTimestamp := otherZones[match[2]+match[4]]
	return match[1] + strings.Replace("T ", match[2], "", 1) + match[3] + zone + match[5], isTimestamp
}

// ListAliasKeys yields the key of each alias that must list key while that row exists.
func (e *Evaluator) ListAliasKeys(key []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for i, join := range e.definition.Joins {
			if !join.convertsSpelling {
				continue
			}
			if aliasKey, parts := join.key.buildAliasKey(i, key); slices.ContainsFunc(parts, func(part aliasPart) bool { return !part.isShortest }) && !yield(aliasKey) {
				return
			}
		}
	}
}

// UpdateAlias returns the value of an alias, which is empty if it has no keys, with or without key.
func UpdateAlias(alias, key []byte, isPresent bool) (updated []byte) {
	keys := slices.DeleteFunc(listAliasedKeys(alias), func(other []byte) bool { return bytes.Equal(other, key) })
	if isPresent {
		keys = append(keys, key)
	}
	slices.SortFunc(keys, bytes.Compare)
	for _, key := range keys {
		updated = codec.AppendBytes(updated, key)
	}
	return updated
}

func listAliasedKeys(alias []byte) (keys [][]byte) {
	for decoder := codec.NewDecoder(alias); len(decoder.GetRemaining()) > 0; {
		keys = append(keys, decoder.ReadBytes())
	}
	return keys
}

type aliasPart struct {
	text       string
	isShortest bool
}

// buildAliasKey returns no parts if key does not match.
func (t *template) buildAliasKey(joinIndex int, key []byte) (aliasKey []byte, parts []aliasPart) {
	texts, isMatch := t.match(nil, aliasString(key))
	if !isMatch {
		return nil, nil
	}
	aliasKey = []byte{aliasMarker, byte(joinIndex)}
	for i, text := range texts {
		text = t.parts[i].Format.DecodePart(text)
		shortest, isNumber := shortenNumberText(text)
		if !isNumber {
			shortest = text
		}
		aliasKey, parts = codec.AppendBytes(aliasKey, []byte(shortest)), append(parts, aliasPart{text: text, isShortest: shortest == text})
	}
	return aliasKey, parts
}

// listSpellings requires that t.render has succeeded.
func (t *template) listSpellings(e *Evaluator) (spellings []spelling, err error) {
	for i, placeholder := range t.expressions {
		rendered, kind, err := t.appendPlaceholder(nil, i, e)
		if err != nil {
			return nil, err
		}
		format, next := t.parts[i].Format, spelling{texts: []string{string(rendered)}}
		var field jsonValue
		if part, isKeyPart := placeholder.getKeyPart(); isKeyPart {
			field = findColumnField(e.rows[0], e.definition.from.parts[part])
			kind, next.isAmbiguous = field.kind, field.kind == gjson.Null
		}
		text := format.DecodePart(next.texts[0])
		other, hasOther := convertTimestamp(text)
		if hasOther {
			next.timestamp, next.isAmbiguous = other, false
			// Text has one spelling, so the field of either key column must show that it is a timestamp.
			hasOther = !isTextColumn(field, text) && (field.kind == gjson.String || t.parts[i].Column != "")
		} else if kind != gjson.String {
			if other, hasOther = otherBooleans[text]; !hasOther {
				other, next.isNumber = shortenNumberText(text)
				hasOther = next.isNumber && other != text
			}
		}
		if hasOther {
			next.texts = append(next.texts, string(format.EncodeSuffix([]byte(other), 0)))
		}
		spellings = append(spellings, next)
	}
	return spellings, nil
}

// findColumnField returns the field of row for the column in a part of its key, which is null if the row lacks it.
func findColumnField(row Input, part keyformat.Part) jsonValue {
	if part.Column == "" || IsFailure(row.Value) {
		return jsonValue{}
	}
	field, _ := extractField(aliasString(row.Value), part.Column) // Only a field of a string can fail.
	return field
}

// isTextColumn reports whether field has the spelling of timestamp, which that of a timestamp column never has for
// the text in a mapping's key.
func isTextColumn(field jsonValue, timestamp string) bool { return field.text == `"`+timestamp+`"` }

// matchesText reports whether row was found by another spelling of a timestamp, although its column is text.
func (t *template) matchesText(row Input, spellings []spelling, combination int) bool {
	for i, next := range spellings {
		if combination%len(next.texts) > 0 && next.timestamp != "" && isTextColumn(findColumnField(row, t.parts[i]), next.timestamp) {
			return true
		}
		combination /= len(next.texts)
	}
	return false
}

// findRespelledRow returns the row whose key holds the values of the join's placeholders in another spelling.
func (e *Evaluator) findRespelledRow(joinIndex int, findRow func(joinIndex int, key []byte) Input) (Input, error) {
	t := e.definition.Joins[joinIndex].key
	spellings, err := t.listSpellings(e)
	combinationCount := 1
	for _, next := range spellings {
		combinationCount *= len(next.texts)
	}
	if combinationCount > 1<<maxRespelledCount {
		err = fmt.Errorf("a joined key has more than %d booleans, timestamps and numbers with a scale", maxRespelledCount)
	}
	for combination := 0; combination < combinationCount && err == nil; combination++ {
		key, isAmbiguous, choices := []byte(t.literals[0]), false, combination
		for i, next := range spellings {
			choice := choices % len(next.texts)
			key = append(append(key, next.texts[choice]...), t.literals[i+1]...)
			choices, isAmbiguous = choices/len(next.texts), isAmbiguous || choice > 0 && next.isAmbiguous
		}
		var row Input
		if combination > 0 {
			row = findRow(joinIndex, key)
		}
		if row.Version == 0 && slices.ContainsFunc(spellings, func(next spelling) bool { return next.isNumber }) {
			var isAliasAmbiguous bool
			if key, isAliasAmbiguous = t.findAliasedKey(joinIndex, key, spellings, findRow); key != nil {
				row, isAmbiguous = findRow(joinIndex, key), isAmbiguous || isAliasAmbiguous
			}
		}
		if row.Version == 0 || t.matchesText(row, spellings, combination) {
			continue
		} else if !isAmbiguous {
			return row, nil
		}
		err = fmt.Errorf("a key part matches key=%.200q only if it is no text; convert it, as with float(), or list its column under `columns`", key)
	}
	return Input{}, err
}

// findAliasedKey returns the lowest key that differs from key only in the spelling of the numbers among spellings, or nil.
func (t *template) findAliasedKey(joinIndex int, key []byte, spellings []spelling, findRow func(int, []byte) Input) (_ []byte, isAmbiguous bool) {
	aliasKey, parts := t.buildAliasKey(joinIndex, key)
	if parts == nil {
		return nil, false
	}
	for _, candidate := range listAliasedKeys(findRow(joinIndex, aliasKey).Value) {
		_, candidateParts := t.buildAliasKey(joinIndex, candidate)
		isMatch, isAmbiguous := true, false
		for i, part := range candidateParts {
			if part != parts[i] {
				isMatch, isAmbiguous = isMatch && spellings[i].isNumber, isAmbiguous || spellings[i].isAmbiguous
			}
		}
		if isMatch {
			return candidate, isAmbiguous
		}
	}
	return nil, false
}
