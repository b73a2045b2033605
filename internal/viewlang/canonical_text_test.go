package viewlang

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDeclaredScalarHasOneText(t *testing.T) {
	const (
		header = "from: t:<id>\nmembers: {row: {a: timestamptz, b: timestamptz, id: uuid, other: any, names: {'*': text}}}"
		id     = "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"
		row    = `{"a":"2027-01-10T00:30:00+02:00","b":"2027-01-09T22:30:00Z","id":"` + id + `","other":"never",` +
			`"names":{"` + id + `":"found"}}`
	)
	requireSelections(t, header, NewEmbeddedSchema(), "t:1", row, map[string]string{
		`row.a[:10]`:                      `"2027-01-09"`,
		`string(row.a) == string(row.b)`:  "true",
		`row.a startsWith '2027-01-09T2'`: "true",
		`split(row.a, 'T')[0] + row.a[9]`: `"2027-01-099"`,
		`'at ' + row.a`:                   `"at 2027-01-09T22:30:00+00:00"`,
		`row.a ?? 'never'`:                `"2027-01-09T22:30:00+00:00"`,
		`string(row.other ?? row.a)`:      `"never"`,
		`row.id[:8]`:                      `"A0EEBC99"`,
		`[row.a, keyText(row.a)[:10]]`:    `["2027-01-10T00:30:00+02:00","2027-01-10"]`,
		`row.names[row.id]`:               `"found"`,
	})
}

func TestJoinSpellsAWholeValueAsTheJoinedKeyDoes(t *testing.T) {
	const at, id = "2027-01-10T00:30:00+02:00", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"
	const members, atInUTC = "members: {row: {at: timestamptz, id: uuid}}\n", "2027-01-09T22:30:00+00:00"
	base := NewEmbeddedSchema()
	compileSchema := func(input *Schema, fields string) *Schema {
		_, output, mistake := compileView(t, "from: v:<part>\n"+fields, map[string]*Schema{"v": input})
		require.Empty(t, mistake)
		return output
	}
	copied := compileSchema(base, members+"key: v:<part>\nselect: {text: string(row.at)}")
	converted := compileSchema(base, members+"key: v:<string(row.at)>")
	for _, test := range []struct {
		joined                *Schema
		placeholder, expected string
	}{
		{base, "row.id ?? 'none'", id},
		{base, "string(row.id)", id},
		{base, "row.at", at},
		{base, "row.at ?? 'none'", at},
		{base, "'x' + string(row.at ?? 'none')", "x" + at},
		{base, "row.at[:10]", "2027-01-09"},
		{base, "string(row.at)[:10]", "2027-01-09"},
		{copied, "row.at ?? 'none'", at},
		{converted, "string(row.at)", atInUTC},
		{compileSchema(converted, "key: v:<part>"), "string(row.at)", atInUTC},
		{compileSchema(copied, "key: v:<row.text>"), "string(row.at)", atInUTC},
	} {
		definition, _, mistake := compileView(t, minimalView+members+`join: {j: "v:<`+test.placeholder+`>"}`,
			map[string]*Schema{"t": base, "v": test.joined})
		require.Empty(t, mistake)
		var actual string
		row := Input{Value: []byte(`{"at":"` + at + `","id":"` + id + `"}`), Version: 1}
		definition.AcquireEvaluator().Evaluate(nil, []byte("t:1"), row, func(_ int, key []byte) Input {
			actual = string(key)
			return Input{}
		})
		require.Equal(t, "v:"+test.expected, actual, test.placeholder)
	}
}
