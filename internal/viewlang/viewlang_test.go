package viewlang

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/betterfield/freshpath/internal/config/yamlfile"
)

// parseDefinition parses the body of a view called v. Its first line is line 2 of the file.
func parseDefinition(body string) (*Definition, error) {
	document, err := yamlfile.Parse("views.yaml", []byte("v:\n  "+strings.ReplaceAll(body, "\n", "\n  ")))
	if err != nil {
		return nil, err
	}
	return Parse(document.Root.GetMapping("v")["v"]), document.GetError()
}

const minimalView = "from: t:<id>\nkey: v:<id>\n"

// evaluateRow returns the output key and the value of the first term, or two empty strings.
func evaluateRow(definition *Definition, key, value string) (outputKey, output string, rowError *RowError) {
	row := Input{Value: definition.ConvertBaseValue([]byte(value)), Version: 7}
	contribution, rowError := definition.AcquireEvaluator().Evaluate(nil, []byte(key), row, func(int, []byte) Input { return row })
	keyBytes, terms := Contribution(contribution).Split()
	_, outputBytes := terms.ReadNext()
	return string(keyBytes), string(outputBytes), rowError
}

func mustParse(t *testing.T, body string) *Definition {
	definition, err := parseDefinition(body)
	require.NoError(t, err)
	return definition
}

func TestParseRejectsInvalidDefinitions(t *testing.T) {
	for body, expected := range map[string]string{
		"":                                              "views.yaml:1: v: a value is required",
		"key: v:<id>":                                   "v.from: a value is required",
		"from: t:<id>":                                  "v.key: a value is required",
		"from: t\nkey: v:x":                             "views.yaml:2: v.from: template \"t\" must start with a table name",
		"from: t:<id\nkey: v:x":                         "unclosed <placeholder>",
		"from: t:<a><b>\nkey: v:x":                      "<a> and <b> need a separator",
		"from: t:<a>:<a>\nkey: v:x":                     `name "a" is declared twice`,
		"from: t:<in>\nkey: v:x":                        `"in" is not a valid name`,
		"from: t:<id>\nkey: w:<id>":                     "expected v:, found w:",
		"from: t:<id>\nkey: v:<idd>":                    `views.yaml:3: v.key: unknown name "idd"; did you mean "id"?`,
		minimalView + "order_by: []":                    "expected 1 to 16 sort fields",
		minimalView + "order_by: [{order: asc}]":        "v.order_by[0].by: a value is required",
		minimalView + "order_by: [{by: id, order: up}]": "v.order_by[0].order",
		minimalView + "order_by: [{by: id}]\ntop: {limit: 1}":  "cannot be combined with aggregate or top",
		minimalView + "wher: x":                                `did you mean "where"?`,
		minimalView + "where: row.a >":                         "views.yaml:4: v.where: expression",
		minimalView + "where: !row.a":                          "quote the expression",
		minimalView + "select: now()":                          "function now is not available",
		minimalView + "select: keys(row)":                      "function keys is not available",
		minimalView + "select: repeat(id, 9)":                  "function repeat is not available",
		minimalView + "select: $env":                           "unknown name",
		minimalView + "select: row.a.String()":                 "method calls",
		minimalView + "select: id matches row.a":               "must be a string literal",
		minimalView + "select: all(row.a, any(row.a, true))":   "cannot be nested",
		minimalView + "select: {}":                             "at least one field",
		minimalView + "join: {a: 'u:<b.x>', b: 'u:<id>'}":      `v.join.a: unknown name "b"`,
		minimalView + "aggregate: {n: avg(row.a)}":             "expected count(), sum(EXPRESSION)",
		minimalView + "aggregate: {n: count(row.a)}":           "count() takes no argument",
		minimalView + "aggregate: {n: count()}\nselect: row":   "cannot be combined",
		minimalView + "top: {by: row.a}":                       "v.top.limit: a value is required",
		minimalView + "top: {limit: 1, order: descending}":     "needs `by`",
		minimalView + "select: 1" + strings.Repeat("+1", 1000): "nodes",
	} {
		_, err := parseDefinition(body)
		require.ErrorContains(t, err, expected, "definition: %.80s", body)
	}
}

func TestEvaluateExpressions(t *testing.T) {
	const row = `{"n": 9007199254740993, "huge": 123456789012345678901234567890, "f": 1.50, "s": "a\"b", "a.b": 1,
		"o": {"z": 1, "a": [1, 2]}, "items": [{"q": 2, "c": 3}, {"q": 1, "c": 4}]}`
	for source, expected := range map[string]string{
		`row.n + 2`:                    "9007199254740995",
		`row.huge`:                     "123456789012345678901234567890",
		`row.f`:                        "1.50",
		`row.f * 2`:                    "3",
		`row.s + "<" + id`:             `"a\"b<x:y"`,
		`row["a.b"]`:                   "1",
		`row.o`:                        `{"z": 1, "a": [1, 2]}`,
		`row.o ?? 1`:                   `{"a":[1,2],"z":1}`,
		`row.o.a[1]`:                   "2",
		`row.o.a[-1]`:                  "2",
		`row?.o?.z`:                    "1",
		`row.missing.deeper`:           "null",
		`row.missing ?? "none"`:        `"none"`,
		`row.s.field`:                  "null",
		`row.n in ["a", "b"]`:          "false",
		`sum(row.items, .q * .c)`:      "10",
		`split(id, ":")[1]`:            `"y"`,
		`id matches "^x" ? 1 : 0`:      "1",
		`{"b": row_version, "a": nil}`: `{"a":null,"b":7}`,
		`row.missing == null`:          `true`,
	} {
		_, actual, rowError := evaluateRow(mustParse(t, fmt.Sprintf("%sselect: %q", minimalView, source)), "t:x:y", row)
		require.Nil(t, rowError, source)
		require.Equal(t, expected, actual, source)
	}
}

func TestEvaluateReportsRowErrors(t *testing.T) {
	row := fmt.Sprintf(`{"max": 9223372036854775807, "huge": 9223372036854775808, "e": 1e999999999, "s": "x", "o": {}, "long": %q, "many": [%s0]}`,
		strings.Repeat("x", 3<<20), strings.Repeat("0,", maxElementCount))
	for body, expected := range map[string]Reason{
		minimalView + "where: row.s > 1":                                         ReasonExpression,
		minimalView + "where: row.s":                                             ReasonExpression,
		minimalView + "select: row.max ** row.max":                               ReasonExpression,
		minimalView + "select: row.e + 1":                                        ReasonExpression,
		minimalView + "select: float('0x1p99999999')":                            ReasonExpression,
		minimalView + "select: row.huge % 0":                                     ReasonExpression,
		minimalView + "select: row.max / 0":                                      ReasonExpression,
		minimalView + "select: len(row.long)":                                    ReasonExpression,
		minimalView + "select: len(row.many)":                                    ReasonExpression,
		minimalView + "select: len(1..row.max)":                                  ReasonExpression,
		minimalView + "aggregate: {a: sum(row.s)}":                               ReasonExpression,
		minimalView + "aggregate: {a: sum(row.e)}":                               ReasonExpression,
		minimalView + "top: {limit: 1, by: row.missing}":                         ReasonExpression,
		"from: t:<id>\nkey: v:<row.s * 2>":                                       ReasonKey,
		"from: t:<id>\nkey: v:<row.long>":                                        ReasonKey,
		minimalView + "join: {j: 'u:<row.o>'}":                                   ReasonKey,
		minimalView + "select: {a: row, b: row, c: row, d: row, e: row, f: row}": ReasonRowSize,
	} {
		_, output, rowError := evaluateRow(mustParse(t, body), "t:1", row)
		require.NotNil(t, rowError, body)
		require.Equal(t, expected, rowError.Reason, body)
		require.True(t, IsFailure([]byte(output)), body)
		require.Contains(t, output, `view=v cannot evaluate key="t:1"`)
	}
}

func TestTemplateMatchesKeys(t *testing.T) {
	definition := mustParse(t, "from: t:{<a>}:<b>.json\nkey: v:<b>/<a>")
	for key, expected := range map[string]string{
		"t:{s}:x.json": "v:x/s", "t:{}:.json": "v:/", "t:{s}:x}:y.json": "v:x}:y/s", "t:{\xff}:x.json": "v:x/\xff",
		"t:{s}:x.json.json": "", "t:{s}:x": "", "t:s:x.json": "", "u:{s}:x.json": "",
	} {
		actual, _, rowError := evaluateRow(definition, key, "1")
		require.Nil(t, rowError)
		require.Equal(t, expected, actual, "key=%q", key)
	}
}

func drawNumber(t *rapid.T) string {
	return rapid.StringMatching(`-?(0|[1-9][0-9]{0,30})(\.[0-9]{1,12})?([eE][-+]?[0-6])?`).Draw(t, "number")
}

func mustParseRatio(t require.TestingT, text string) *big.Rat {
	ratio, ok := new(big.Rat).SetString(text)
	require.True(t, ok, text)
	return ratio
}

func TestDecimalSumIsExact(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var sum, term Decimal
		expected := new(big.Rat)
		for _, text := range rapid.SliceOf(rapid.Custom(drawNumber)).Draw(t, "terms") {
			require.NoError(t, term.setNumber(parseValue(text)))
			isNegated, ratio := rapid.Bool().Draw(t, "isNegated"), mustParseRatio(t, text)
			if isNegated {
				ratio.Neg(ratio)
			}
			expected.Add(expected, ratio)
			sum.Add(&term, isNegated)
			sum.DecodeBinary(sum.AppendBinary(nil))
		}
		actual := sum.AppendJSON(nil)
		require.True(t, json.Valid(actual))
		require.Zero(t, expected.Cmp(mustParseRatio(t, string(actual))), "expected=%s actual=%s", expected.FloatString(18), actual)
	})
}

func TestRankOrderMatchesValueOrder(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var values [2]jsonValue
		var ranks [2][]byte
		isDescending := rapid.Bool().Draw(t, "isDescending")
		for i := range values {
			values[i] = parseValue(drawNumber(t))
			if rapid.Bool().Draw(t, "isString") {
				values[i] = newStringValue(string(rapid.SliceOfN(rapid.SampledFrom([]byte{0, 1, 0xFF}), 0, 3).Draw(t, "text")))
			}
			var err error
			ranks[i], err = new(ranker).appendRank(nil, values[i], rankOrder{valueType: jsonType, isDescending: isDescending})
			require.NoError(t, err)
		}
		expected := int(values[0].kind) - int(values[1].kind)
		if expected == 0 && values[0].kind == jsonNumber {
			expected = mustParseRatio(t, values[0].text).Cmp(mustParseRatio(t, values[1].text))
		} else if expected == 0 {
			expected = strings.Compare(values[0].text, values[1].text)
		}
		if isDescending {
			expected = -expected
		}
		require.Equal(t, expected, bytes.Compare(ranks[0], ranks[1]))
		require.Equal(t, expected == 0, bytes.HasPrefix(ranks[0], ranks[1]), "an input key follows the rank, so no rank may be a prefix of another")
	})
}

func FuzzConvertToJSON(f *testing.F) {
	for _, seed := range []string{"", " {\"a\": [1, -0.5e3]}\n", "01", "\"\xff\"", "\"\\ud800\"", "nul", "\x00", strings.Repeat("[", 10_001) + strings.Repeat("]", 10_001)} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, value []byte) {
		converted := ConvertToJSON(value)
		if json.Valid(value) {
			require.Equal(t, value, converted)
			return
		}
		var text string
		require.NoError(t, json.Unmarshal(converted, &text))
		require.Equal(t, string([]rune(string(value))), text)
		actual, err := parseValue(string(converted)).decodeString()
		require.NoError(t, err)
		require.Equal(t, string(value), actual)
	})
}

func FuzzParseAndEvaluate(f *testing.F) {
	f.Add(minimalView+"join: {j: 'u:<row.a>'}\nwhere: j.a > 0\nselect: {x: row, y: j_version}", "t:1", `{"a":1}`)
	f.Add("from: t:{<s>}:<k>\nkey: v:<s>\naggregate: {n: count(), m: max(row.a), s: sum(row.a * 2)}", "t:{s}:k", `{"a":1.5}`)
	f.Add(minimalView+"top: {limit: 2, by: 'row[0]'}\nselect: 'map(row, # + 1)'", "t:", `[1,2]`)
	f.Fuzz(func(t *testing.T, body, key, value string) {
		definition, err := parseDefinition(body)
		if err != nil {
			return
		}
		outputKey, output, rowError := evaluateRow(definition, key, value)
		require.True(t, output == "" || rowError != nil && IsFailure([]byte(output)) || rowError == nil && json.Valid([]byte(output)), "output=%q", output)
		require.True(t, outputKey == "" || strings.HasPrefix(outputKey, "v:"))
		secondKey, secondOutput, _ := evaluateRow(definition, key, value)
		require.Equal(t, []string{outputKey, output}, []string{secondKey, secondOutput})
	})
}

func FuzzParseTemplate(f *testing.F) {
	f.Add("order:{<store>}:<shopper>:<order>", "order:{s}:u:o:x")
	f.Add("t:<a>-<b>-", "t:--")
	f.Fuzz(func(t *testing.T, text, key string) {
		parsed, err := parseTemplate(text)
		if err != nil {
			return
		}
		if parts, isMatch := matchLiterals(nil, parsed.literals, key); isMatch {
			actual := parsed.literals[0]
			for i, part := range parts {
				actual += part + parsed.literals[i+1]
			}
			require.Equal(t, key, actual)
		}
	})
}
