package viewlang

import "testing"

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
		`row.id[:8]`:                      `"a0eebc99"`,
		`[row.a, keyText(row.a)[:10]]`:    `["2027-01-10T00:30:00+02:00","2027-01-10"]`,
		`row.names[row.id]`:               `"found"`,
	})
}
