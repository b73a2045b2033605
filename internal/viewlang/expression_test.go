package viewlang

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/lookup"
)

// requireResults evaluates each source on row. An expected result that starts with "error: " is a part of the cause.
func requireResults(t *testing.T, row string, expectedResults map[string]string) {
	t.Helper()
	for source, expected := range expectedResults {
		_, actual, rowError := evaluateRow(mustParse(t, fmt.Sprintf("%sselect: %q", minimalView, source)), "t:s1", row)
		if cause, isError := strings.CutPrefix(expected, "error: "); isError {
			require.NotNil(t, rowError, "source=%.200s result=%.200s", source, actual)
			require.ErrorContains(t, rowError.Cause, cause, "source=%.200s", source)
		} else {
			require.Nil(t, rowError, "source=%.200s", source)
			require.Equal(t, expected, actual, "source=%.200s", source)
		}
	}
}

func TestMissingFieldIsNullOnEveryPath(t *testing.T) {
	requireResults(t, `{"items": [{"discount": {"cents": 50}}, {}], "empty": [], "prices": {"7": 1}, "n": 7}`, map[string]string{
		`sum(row.items, .discount.cents ?? 0)`: "50", `row.items[-1].discount.cents`: "null", `row.prices[id].cents`: "null",
		`row.missing[id]`: "null", `first(row.empty).p`: "null", `find(row.items, false).p`: "null", `(row.a ?? row.b).x`: "null",
		`row.empty[-1]`: "null", `row.items[row.n]`: "null", `row.items[row.missing]`: "null", `(row.n + 0.5).String`: "null",
		`row.prices[row.n]`: "1", `row.n in row.prices`: "true", `row.missing in {"": 1}`: "false", `row.missing[0:1]`: "null",
	})
}

func TestEqualityDoesNotDependOnInferredTypes(t *testing.T) {
	requireResults(t, `{"no": false, "items": ["eggs"]}`, map[string]string{
		`(row.no ? 1 : 0.95) == 1`: "false", `findIndex(row.items, # == "milk") == 0`: "false", `(row.no ? "a" : null) != "a"`: "true",
		`(row.no ? 1 : null) == 1`: "false", `find(["a"], # == "b") == "a"`: "false", `{a: split("a", ",")} == {a: ["a"]}`: "true",
		`{a: 1..2} == {a: [1, 2]}`: "true",
	})
}

func TestStringOperationsCountCharacters(t *testing.T) {
	requireResults(t, `{"name": "Crème brûlée"}`, map[string]string{
		`row.name[0:len(row.name)]`: `"Crème brûlée"`, `row.name[:3]`: `"Crè"`, `row.name[-2:]`: `"ée"`, `row.name[2]`: `"è"`,
		`row.name[-2]`: `"é"`, `first(row.name[2:])`: `"è"`, `last("café")`: `"é"`, `indexOf(row.name, "b")`: "6",
		`lastIndexOf(row.name, "e")`: "11", `row.name[indexOf(row.name, " ") + 1:]`: `"brûlée"`, `count(row.name, true)`: "error: is not an array",
	})
}

func TestTextIsNeverReplaced(t *testing.T) {
	requireResults(t, "\xffa\n", map[string]string{`row`: "\"\xffa\\n\"", `[row[:1]]`: "[\"\xff\"]", `upper(row)`: "error: UTF-8"})
	requireResults(t, `{"half": "\ud83c", "whole": "\ud83c\udf4e", "o": {"\ud83c": 1}}`, map[string]string{
		`row.half`: `"\ud83c"`, `row.whole + ""`: `"🍎"`, `row.half + ""`: "error: surrogate", `len(row.o)`: "error: surrogate",
	})
}

func TestLastOfTwoMembersWithOneNameCounts(t *testing.T) {
	requireResults(t, `{"a": {"x": 1}, "\u0061": {"y": 2}}`, map[string]string{
		`row.a.x`: "null", `row.a.y`: "2", `(row ?? 0).a`: `{"y":2}`,
	})
}

func TestFormsWithSharedOperands(t *testing.T) {
	requireResults(t, `{"cents": 100, "yes": true, "no": false}`, map[string]string{
		`100 <= row.cents < 500`: "true", `0 < row.cents < 100`: "false", `row.no ?: 5`: "5",
		strings.Repeat("(", 40) + "row.yes" + strings.Repeat(" ?: false)", 40): "true",
	})
}

func TestWorkOfAnExpressionIsBounded(t *testing.T) {
	doubled, exceeded := "[row.n]"+strings.Repeat(" | map([#, #])", 40), "error: exceeds the limit of 64000000 steps"
	row := fmt.Sprintf(`{"n": 7, "text": %q, "list": [%s0]}`, strings.Repeat("a", 60_000), strings.Repeat("1,", 998))
	requireResults(t, row, map[string]string{
		`count(row.list, upper(row.text) contains string(#))`: "0", `count(row.list, trim(row.text, row.text) == "")`: exceeded,
		doubled: exceeded, "(" + doubled + ") == (" + doubled + ")": exceeded, doubled + " | string()": exceeded, doubled + " | sum()": exceeded,
		"[row.text]" + strings.Repeat(" | map(# + #)", 40):                             exceeded,
		`any(row.list, row.text matches "(a|b){1,500}c")`:                              exceeded,
		`map(1..10000, 1..10000)`:                                                      exceeded,
		`all(1..10000, 0.99 ** 1000 / 0.97 ** 1000 > 0)`:                               exceeded,
		strings.Repeat("(0 < ", 40) + "1" + strings.Repeat(" < 2 ? 1 : 0)", 40):        exceeded,
		`count(row.list, # in row.list && len(row.list) > 0 && row.list[#index] == #)`: "999",
	})
}

func TestViewReadsEveryNumberThatAnotherOutputs(t *testing.T) {
	for _, source := range []string{"3 * 0.99 ** 210", "-0.5 ** 8191", "1.0001 ** 600", "2 ** 8191", "1 ** 10000"} {
		_, number, rowError := evaluateRow(mustParse(t, minimalView+"select: "+source), "t:1", "1")
		require.Nil(t, rowError, source)
		for _, body := range []string{"where: row == " + source, "top: {limit: 1, by: row}", "aggregate: {a: sum(row), b: max(" + source + ")}"} {
			outputKey, _, rowError := evaluateRow(mustParse(t, minimalView+body), "t:1", number)
			require.Nil(t, rowError, "source=%s body=%s", source, body)
			require.Equal(t, "v:1", outputKey)
		}
	}
}

func TestNumberInKeyKeepsEveryDigit(t *testing.T) {
	definition := mustParse(t, "from: t:<id>\nkey: v:<row>")
	for number, expected := range map[string]string{"19.00": "19", "-0.0": "0", "1e2": "100", "100": "100", "4e-19": "0.0000000000000000004"} {
		actual, _, _ := evaluateRow(definition, "t:1", number)
		require.Equal(t, "v:"+expected, actual)
	}
	_, output, _ := evaluateRow(definition, "t:1", "1e999999999")
	cause, _ := lookup.DecodeRowFailure([]byte(output))
	require.Contains(t, cause, "exponent")
}

func TestCheckSkipsArgumentsOfCallWithWrongCount(t *testing.T) {
	for _, source := range []string{"first(row.a, 1)", "first(map(row.a, first(map(#, #))), 1)"} {
		_, mistakes := mustParse(t, minimalView+"select: '"+source+"'").Compile(map[string]*Schema{"t": NewEmbeddedSchema()})
		require.Len(t, mistakes, 1)
		require.ErrorContains(t, mistakes[0].Err, "does not take 2 arguments")
	}
}

func TestStringKeepsNullAndFormatsJSON(t *testing.T) {
	requireResults(t, `{"name": null, "options": {"b": [1.50, "x y", null], "a": true}}`, map[string]string{
		`string(row.name)`:                           "null",
		`string(row.missing) ?? "none"`:              `"none"`,
		`"a" + string(row.name)`:                     "error: operand null is not a string",
		`[string("a"), string(1 / 4), string(true)]`: `["a","0.25","true"]`,
		`string(row.options)`:                        `"{\"a\":true,\"b\":[1.5,\"x y\",null]}"`,
	})
}

func TestPlainProgramsEqualTheirPrograms(t *testing.T) {
	values := strings.Fields(`null true false 0 -0 7 -2.5 7.0 0.000001 0.0000001 999999999999 1e2 "7" "a" "\u0061" [7]`)
	for _, source := range []string{
		"row.a + row.b", "row.a - row.b", "row.a * row.b", "row.a == row.b", "row.a != 'a'", "row.a <= row.b",
		"row.a && row.b", "row.a || !row.b", "row.a ?? row.b", "row.a ? row.b : 0.5", "row.a in [7, 'a', null]",
	} {
		text := fmt.Sprintf("%smembers: {row: {optional a: any, optional b: any}}\nselect: %q", minimalView, source)
		definition, err := parseDefinition(text)
		require.NoError(t, err)
		compiled := definition.columns[0].value.program
		runPlain, evaluator := compiled.runPlain, definition.AcquireEvaluator()
		require.NotNil(t, runPlain, source)
		for i := range len(values) * len(values) {
			row := Input{Version: 1, Value: fmt.Appendf(nil, `{"a":%s,"b":%s}`, values[i/len(values)], values[i%len(values)])}
			compiled.runPlain = nil
			expected, _ := evaluator.Evaluate(nil, []byte("t:1"), row, nil)
			compiled.runPlain = runPlain
			actual, _ := evaluator.Evaluate(nil, []byte("t:1"), row, nil)
			require.Equal(t, string(expected), string(actual), "source=%s row=%s", source, row.Value)
		}
	}
}
