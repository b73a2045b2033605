package views

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// evaluateMigratedView returns the row v:all of the view v in views, which are stored ones of cd0fa5f, or its refusal.
func (d *database) evaluateMigratedView(tables []string, views map[string]string) string {
	view := d.compileView(d.formatConfig(tables, views), true).View
	if view.Refusal != "" {
		return findFirstRefusal(view)
	}
	return d.buildView(view).readRow("v:all")
}

// In each case SQL joins the child to the parent.
func TestMigratedJoinFindsItsRowOrIsRefused(t *testing.T) {
	t.Parallel()
	const otherBytes, otherSpellings, otherText = "with other bytes", "several spellings", "can differ in their text"
	cases := []struct{ childType, childValue, parentType, parentValue, expectedRefusal string }{
		{"citext", "a", "citext", "A", otherBytes},
		{"email", "a", "email", "A", otherBytes},
		{"text", "a", "text COLLATE caseless", "A", otherBytes},
		{"text COLLATE caseless", "a", "text", "A", otherBytes},
		{"bigint", "19", "numeric", "19.0", otherSpellings},
		{"numeric", "19.00", "numeric", "19.0", otherSpellings},
		{"interval", "1 day", "interval", "24 hours", otherText},
		{"jsonb", "1", "jsonb", "1.0", otherText},
		{"numeric[]", "{1}", "numeric[]", "{1.0}", otherText},
		{"numrange", "[1,2]", "numrange", "[1.0,2]", otherText},
		{"date", "2027-01-09", "timestamp", "2027-01-09", "give both one type"},
		{"int", "19", "numeric(4,2)", "19", ""},
		{"int", "19", "rate", "19", ""},
		{"numeric(4,1)", "7.5", "numeric(4,2)", "7.5", ""},
		{"int", "1900", "numeric(9,-2)", "1900", ""},
		{"int", "19", "bigint", "19", ""},
		{"char(2)", "DE", "char(3)", "DE", ""},
		{"timestamp(0)", "2027-01-09 18:00", "timestamp", "2027-01-09 18:00", ""},
		{"varchar(9)", "a}%", `text COLLATE "C"`, "a}%", ""},
	}
	server, mappings := pgtest.StartServer(t, pgtest.ConnectorSettings...), map[string]string{}
	schema := `CREATE EXTENSION citext; CREATE DOMAIN email AS citext; CREATE DOMAIN rate AS numeric(4,2);
		CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)`
	addTable := func(name, columnType, value string) {
		schema += fmt.Sprintf(`; CREATE TABLE %[1]s (code %[2]s, id int, PRIMARY KEY (code, id));
			INSERT INTO %[1]s VALUES ('%[3]s', 1)`, name, columnType, value)
		mappings[name] = formatMapping(name, name+":{code}:id")
	}
	for i, test := range cases {
		addTable(fmt.Sprint("child", i), test.childType, test.childValue)
		addTable(fmt.Sprint("parent", i), test.parentType, test.parentValue)
	}
	server.Execute(schema)
	d := loadDatabase(t, server, mappings)
	for i, test := range cases {
		child, parent := fmt.Sprint("child", i), fmt.Sprint("parent", i)
		for _, pattern := range []string{":{<code>}:<id>", ":<rest>", ":<tag>:<id>"} {
			fields := fmt.Sprintf(`from: %q, join: {j: %q}, key: "v:all", select: j.id`, child+pattern, parent+pattern)
			actual := d.evaluateMigratedView([]string{child, parent}, map[string]string{"v": fields})
			assert.Regexp(t, cmp.Or(test.expectedRefusal, "^1$"), actual, "%+v %s", test, fields)
		}
	}
}

const saleSchema = `CREATE TYPE state AS ENUM ('unpaid', 'sent');
	CREATE TABLE sales (id int PRIMARY KEY, store int NOT NULL, day date NOT NULL, start time NOT NULL,
		rate numeric(4,2) NOT NULL, code text COLLATE "C" NOT NULL, state state NOT NULL DEFAULT 'sent',
		states state[], pair text, note text, shipped timestamp, details jsonb);
	INSERT INTO sales (id, store, day, start, rate, code, pair, note, shipped) VALUES
		(1, 7, '2027-03-01', '18:30', 19, '10%', '7:2027-03-01', '2027-03-01T18:00:00', '2027-03-01 18:00'),
		(2, 7, '2027-03-02', '09:00', 7.5, '10%', NULL, '4.10', NULL),
		(3, 8, '2026-12-24', '18:00', 19, '10%25', NULL, '2027-03-01 18:00:00', '2027-03-01 18:00'),
		(4, 8, '2027-03-01', '20:30', 1, 'a:b', NULL, '4.1', NULL);
	UPDATE sales SET details = '{"first": "7:2027-03-01", "second": "1"}' WHERE id = 1;
	UPDATE sales SET details = '{"first": 7, "second": "2027-03-02:2"}' WHERE id = 2`

// cd0fa5f refused most of these views, because it would have compared different spellings.
func TestMigratedViewEqualsSQLOrIsRefused(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(saleSchema)
	mappings := map[string]string{
		"sale":    formatMapping("sales", "sale:{store}:day:rate:code:id"),
		"parcel":  formatMapping("sales", "parcel:<store>-kg:<day>:<id>"),
		"receipt": formatMapping("sales", "receipt:{<code>:<store>}:<day>:<id>"),
		"shift":   formatMapping("sales", "shift:<start>-utc:<day>:<id>"),
		"daily":   formatMapping("sales", "daily:store:day:id"),
		"note":    `{from: sales, key: "note:id", value: note}`,
	}
	d, tables := loadDatabase(t, server, mappings), slices.Sorted(maps.Keys(mappings))
	const (
		sale, noKey = "sale:{<store>}:<day>:<rate>:<code>:<id>", "refused: in no key"
		codeCount   = "(SELECT count(*) FROM sales o WHERE o.code = sales.code)"
	)
	for _, test := range []struct{ below, from, join, expression, expected string }{
		{"", "sale:<store>:<day>:<rest>", "", "day != '2027-3-1'", "day <> '2027-3-1'"},
		{"", "sale:<store>:<year>-<rest>:<rate>:<code>:<id>", "", "rate == '19' && year == '2027'", "id = 1"},
		{"", "sale:<store>:<rest>", "", "store == '{7}' && store != '' && store in ['7', '{7}']", "store = 7"},
		{"", "sale:<store>:<rest>", "", "store == '7'", noKey},
		{"", "parcel:<weight>:<day>:<id>", "", "weight == '7-kg'", "store = 7"},
		{"", "parcel:<weight>:<day>:<id>", "", "'7' != weight", noKey},
		{"", "receipt:{<tag>}:<day>:<id>", "", "tag == '10%25:7' && day == '2027-03-01'", "id = 1"},
		{"", "receipt:<tag>:<day>:<id>", "", "day in ['2027-03-01']", noKey},
		{"", "shift:<hour>:<minute>:<rest>", "", "hour == '18' && minute == '30'", "start = '18:30'"},
		{`key: "below:<day>-<id>"`, "below:<year>-<rest>", "", "year == '2027'", "day >= '2027-01-01'"},
		{`key: "below:<day>-<id>"`, "below:<day>-<id>", "", "day == '2027-03-01'", noKey},
		{`key: "below:<code>:<day>/<id>"`, "below:<code>:<day>/<id>", "", "day == '2027-3-1'", "day = '2027-3-1'"},
		{`key: "below:<rate>-<id>"`, "below:<rate>-<id>", "", "rate == '19'", "rate = 19"},
		{`key: "below:<row.rate>:<id>"`, "below:<rate>:<id>", "", "rate == '19.00'", "rate = 19"},
		{"", sale, "", "(row.shipped ?? '2027-03-01 18:00') == '2027-03-01T18:00:00'", "true"},
		{"", sale, "", "(row.shipped ?? 0) != 0", "refused: one type"},
		{"", sale, "", "max(row.states)", "refused: enum cannot be ordered"},
		{"", sale, "", "any(map(row.states, # ?? 'sent'), # > 'sent')", "refused: enum cannot be ordered"},
		{"", sale, "note:<id>", "j in ['4.10']", "note = '4.10'"},
		{"", sale, "daily:<row.pair>:<id>", "j != nil", "pair IS NOT NULL"},
		{"", sale, "daily:<row.details.first>:<row.details.second>", "j != nil", "details IS NOT NULL"},
		{"", sale, "daily:<row.store>:<row.details.second>", "j != nil", "id = 2"},
		{`key: "below:<row.note>", aggregate: {n: count()}`, sale, "below:<row.note>", "j.n", "1"},
		{`key: "below:<row.shipped>", aggregate: {n: count()}`, sale, "below:<row.shipped>", "j.n",
			"CASE WHEN shipped IS NOT NULL THEN 2 END"},
		{`key: "below:<upper(code)>", aggregate: {n: count()}`, sale, "below:<upper(row.code)>", "j.n", codeCount},
		{`key: "below:<code>", aggregate: {n: count()}`, sale, "below:<row.code>", "j.n", codeCount},
	} {
		views := map[string]string{
			"v": fmt.Sprintf(`from: %q, key: "v:all", top: {limit: 9, by: -row.id}, select: %q`, test.from, test.expression),
		}
		if test.join != "" {
			views["v"] += fmt.Sprintf(", join: {j: %q}", test.join)
		}
		if test.below != "" {
			views["below"] = fmt.Sprintf("from: %q, %s", sale, test.below)
		}
		actual := d.evaluateMigratedView(tables, views)
		if refusal, isRefused := strings.CutPrefix(test.expected, "refused: "); isRefused {
			assert.Contains(t, actual, refusal, views)
		} else {
			expected := d.queryTexts("SELECT json_agg(" + test.expected + " ORDER BY id) FROM sales")[0][0]
			assert.Equal(t, strings.ReplaceAll(string(expected), " ", ""), actual, views)
		}
	}
}

// The view `selected` passes on a key part, which has escapes, and `grouped` has it in its key.
func TestJoinFindsGroupOfKeyPartThatViewBelowHasSelected(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(saleSchema)
	d := loadDatabase(t, server, map[string]string{"sale": formatMapping("sales", "sale:code:id")})
	for selection, field := range map[string]string{
		"select: {code: code}": "row.code", "select: code": "row", "select: {code: lower(code)}": "row.code",
		"aggregate: {code: min(code)}": "row.code", "select: {code: code}, top: {limit: 1}": "row[0].code",
	} {
		assert.Equal(t, "[2,2,1,1]", d.evaluateMigratedView([]string{"sale"}, map[string]string{
			"selected": `from: "sale:<code>:<id>", key: "selected:<id>", ` + selection,
			"grouped":  `from: "selected:<id>", key: "grouped:<` + field + `>", aggregate: {n: count()}`,
			"v": `from: "sale:<code>:<id>", join: {j: "grouped:<code>"}, key: "v:all", ` +
				"top: {limit: 9, by: -row.id}, select: j.n",
		}), selection)
	}
}
