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

func TestJoinOfABaseTableKeepsTheSpellingOfAWholeValue(t *testing.T) {
	const at, id = "2027-01-10T00:30:00+02:00", "A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11"
	for placeholder, expected := range map[string]string{
		"row.id ?? 'none'": id, "string(row.id)": id,
		"row.at": at, "row.at ?? 'none'": at, "string(row.at)": at, "'x' + string(row.at ?? 'none')": "x" + at,
		"row.at[:10]": "2027-01-09", "string(row.at)[:10]": "2027-01-09",
	} {
		definition, _, mistake := compileView(t,
			minimalView+"members: {row: {at: timestamptz, id: uuid}}\njoin: {j: \"u:<"+placeholder+">\"}",
			map[string]*Schema{"t": NewEmbeddedSchema(), "u": NewEmbeddedSchema()})
		require.Empty(t, mistake)
		var actual string
		row := Input{Value: []byte(`{"at":"` + at + `","id":"` + id + `"}`), Version: 1}
		definition.AcquireEvaluator().Evaluate(nil, []byte("t:1"), row, func(_ int, key []byte) Input {
			actual = string(key)
			return Input{}
		})
		require.Equal(t, "u:"+expected, actual, placeholder)
	}
}
