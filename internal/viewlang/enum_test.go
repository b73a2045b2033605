package viewlang

import (
	"fmt"
	"testing"
)

func TestLiteralsBesideEnumAreItsLabels(t *testing.T) {
	labels := []string{"in:transit", "placed"}
	input := NewTableSchema(Table{
		KeyLiterals: []string{"t:", ":", ""},
		KeyColumns:  []Column{{Name: "first", Type: "enum"}, {Name: "id", Type: "integer"}},
		ValueColumns: []Column{
			{Name: "state", Type: "enum"}, {Name: "history", Type: "enum[]"}, {Name: "note", Type: "text"},
		},
		EnumLabels: map[string][]string{"first": labels, "state": labels, "history": labels},
	})
	const key, row = "t:in%3Atransit:1", `{"state":"placed","history":["placed"],"note":"a"}`
	const mistake = `mistake: "plcaed" is not a label of the enum; did you mean "placed"?`
	requireSelections(t, "from: t:<first>:<id>", input, key, row, map[string]string{
		`row.state == 'placed' && first in ['in:transit'] && 'placed' in row.history`: "true",
		`(row.state ?? 'none') != 'none' && (first ?? 'none') != 'none'`:              "true",
		`(row.state ?? row.note) != 'x' && string(row.state) != 'x'`:                  "true",

		`row.state == 'plcaed'`: mistake, `'plcaed' != first`: mistake, `row.state in ['placed', 'plcaed']`: mistake,
		`'plcaed' in row.history`: mistake, `any(row.history, # == 'plcaed')`: mistake,
		`(row.state ?? 'none') == 'plcaed'`: mistake, `(first ?? 'none') == 'plcaed'`: mistake,
	})
	for header, expected := range map[string]string{
		"from: t:in%3Atransit:<id>":                           "1",
		"from: t:plcaed:<id>":                                 "mistake: does not fit the keys",
		"from: t:<first>:<id>\njoin: {j: \"t:<'plcaed'>:1\"}": mistake,
	} {
		body := fmt.Sprintf("%s\nkey: v:x\nselect: float(id)", header)
		requireOutcome(t, expected, evaluateView(t, body, input, key, row), header)
	}
}
