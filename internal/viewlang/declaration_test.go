package viewlang

import "testing"

func TestDeclaredScalarsAndElementsAreCheckedOnRead(t *testing.T) {
	const header = "from: t:<id>\nmembers: {row: {day: date, due: date, counts: [number], weeks: [[date]], days: [date]," +
		" slots: {'*': time}, items: [{n: number}], optional absent: [date]}}"
	const row = `{"day":"2027-1-9","due":"asap","counts":[1,"x"],"weeks":[["asap"]],"days":["2027-1-9",null],` +
		`"slots":{"a":"noon","b":"9:00"},"items":[{}]}`
	requireSelections(t, header, NewEmbeddedSchema(), "t:a", row, map[string]string{
		`[row.day, row.days, row.absent]`:         `["2027-1-9",["2027-1-9",null],null]`,
		`[row.counts[0], row.slots.b, row.items]`: `[1,"9:00",[{}]]`,

		`row.due`:                `error: row.due: "asap" is not a date`,
		`row.due == row.day`:     `error: row.due: "asap" is not a date`,
		`row.counts`:             "error: row.counts.* is a string",
		`{r: row}.r.counts`:      "error: row.counts.* is a string",
		`row.weeks`:              `error: row.weeks.*.*: "asap" is not a date`,
		`row.slots[id]`:          `error: row.slots.*: "noon" is not a time`,
		`row.slots == row.slots`: `error: row.slots.*: "noon" is not a time`,
	})
}

func TestJSONTextOfAnotherTypeIsUnequalToScalar(t *testing.T) {
	const header = "from: t:<id>\nmembers: {row: {doc: {due: any, other: any, day: any}}}"
	const row = `{"day":"2027-01-09","gone":null,"id":"30313233-3435-3637-3839-616263646566",` +
		`"doc":{"due":"asap","other":"0123456789abcdef","day":"2027-1-9"}}`
	input := buildSchema("t:<integer>", "day date", "gone date", "id uuid", "doc jsonb")
	requireSelections(t, header, input, "t:1", row, map[string]string{
		`[row.day == row.doc.day, row.day == row.doc.due, row.doc.due != row.day]`: "[true,false,true]",
		`[row.gone == row.doc.due, row.doc.due in [row.day]]`:                      "[false,false]",
		// The text has the bytes of the uuid.
		`row.id == row.doc.other`:                                "false",
		`(row.doc.due ?? row.day) == row.day`:                    "false",
		`(row.doc.due ?? row.day) == row.doc.due`:                "true",
		`(row.doc.due ?? row.day) == (row.doc.other ?? row.day)`: "false",
		`row.day < row.doc.due`:                                  `error: "asap" is not a date`,
	})
	_, below, _ := compileView(t, header+"\nkey: v:<id>\nselect: {due: 'row.doc.due ?? row.day'}",
		map[string]*Schema{"t": input})
	below.key.literals[0] = "t:"
	requireSelections(t, "from: t:<id>", below, "t:1", `{"due":"asap"}`, map[string]string{"row.due": `"asap"`})
}

func TestObjectsCompareMembersByDeclaredType(t *testing.T) {
	const header = "from: t:<id>\nmembers: {row: {a: {'*': date}, b: {'*': date}, c: {x: date}, d: {x: date}," +
		" later: {'*': date}, plain: any, counts: {'*': number}}}"
	const row = `{"a":{"x":"2027-1-9"},"b":{"x":"2027-01-09"},"c":{"x":"2027-1-9"},"d":{"x":"2027-01-09"},` +
		`"later":{"x":"2027-1-10"},"plain":{"x":"2027-01-9"}}`
	requireSelections(t, header, NewEmbeddedSchema(), "t:1", row, map[string]string{
		`[row.a == row.b, row.a == row.d, row.a == row.plain, row.a == row.later]`: "[true,true,true,false]",

		`row.a in [row.later, row.b]`:    "true",
		`(row.a ?? {}) == (row.b ?? {})`: "true",
		`(row.c ?? {}) == (row.d ?? {})`: "true",
		`row.a == row.counts`:            "mistake: date cannot be compared with number",
	})
}
