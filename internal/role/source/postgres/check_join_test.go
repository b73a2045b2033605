package postgres

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

const checkedJoinConfig = `
paths: {all: {tables: [child, twin, parent, copied, grouped, chosen, joined], budget: 5s}}
postgres: {tables: [{from: child%[1]d, key: "child:{code}:id"}, {from: child%[1]d, key: "twin:{code}:id"}, {from: parent%[1]d, key: "parent:{code}:id"}]}
views:
  copied: {from: "parent:<rest>", key: "copied:<rest>"}
  grouped: {from: "child:{<code>}:<id>", key: "grouped:<row.code>", aggregate: {total: count()}}
  chosen: {from: "child:{<code>}:<id>", key: "chosen:<row.code ?? 'none'>", aggregate: {total: count()}}
  joined: {from: "child:%[2]s", join: {j: "%[3]s"}, key: "joined:%[2]s", select: j}`

func TestJoinThatCanMissRowsIsRefusedByName(t *testing.T) {
	t.Parallel()
	const byParts, byField, bySuffix = "parent:{<code>}:<id>", "parent:{<row.code>}:<id>", "parent:<rest>"
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(`CREATE EXTENSION citext; CREATE DOMAIN email AS citext; CREATE DOMAIN rate AS numeric(4,2);
		CREATE COLLATION caseless (provider = icu, locale = 'und-u-ks-level2', deterministic = false)`)
	for i, test := range []struct{ childType, parentType, join, expected string }{
		{"citext", "citext", byField, "with regard to case"},
		{"email", "email", bySuffix, "with regard to case"},
		{"citext", "citext", "copied:{<row.code>}:<id>", "with regard to case"},
		{"text", "text COLLATE caseless", byField, `collation "caseless"`},
		{"text", "text COLLATE caseless", "parent:{<lower(code)>}:<id>", `collation "caseless"`},
		{"text COLLATE caseless", "text", byParts, `collation "caseless"`},
		{"int", "numeric(4,2)", byParts, "<row.code>"},
		{"int", "rate", bySuffix, "<row.code>"},
		{"numeric(4,1)", "numeric(4,2)", "parent:{<code>}:<row.id>", "<row.code>"},
		{"bigint", "numeric", byParts, "<row.code>"},
		{"date", "timestamp", byField, "spell equal values differently"},
		{"char(2)", "char(3)", byParts, "spell equal values differently"},
		{"citext", "citext", "parent:{<row.code ?? code>}:<id>", "with regard to case"},
		{"citext", "citext", "parent:{<row.id == 1 ? 'none' : row.code>}:<id>", "with regard to case"},
		{"citext", "citext", "grouped:<row.code>", "with regard to case"},
		{"citext", "citext", "chosen:<row.code>", "with regard to case"},
		{"interval", "interval", byField, "24 hours"},
		{"text", "text", "grouped:<row.code>", ""},
		{"citext", "citext", "parent:{<row.code == nil ? 'none' : 'some'>}:<id>", ""},
		{"interval", "interval", "twin:{<code>}:<id>", ""},
		{"int", "numeric(4,2)", byField, ""},
		{"int", "bigint", byParts, ""},
		{"int", "numeric(9)", bySuffix, ""},
		{"int", "numeric(9,-2)", byParts, ""},
		{"int", "float8", byParts, "<row.code>"},
		{"int", "float8", byField, ""},
		{"numeric(9,2)", "rate", byParts, ""},
		{"numeric", "numeric", byParts, "19.0 is not 19"},
		{"numeric", "numeric", byField, ""},
		{"jsonb", "jsonb", byParts, "scalar type"},
		{"numeric[]", "numeric[]", byParts, "scalar type"},
		{"numrange", "numrange", byField, "scalar type"},
		{"int[]", "int[]", byParts, ""},
		{"timestamp(0)", "timestamp", byParts, ""},
		{"varchar(9)", `text COLLATE "C"`, byParts, ""},
		{"text", "uuid", byField, ""},
		{"text", "citext", byField, ""},
		{"citext", "text", byField, ""},
		{"citext", "citext", "twin:{<code>}:<id>", ""},
	} {
		server.Execute(fmt.Sprintf("CREATE TABLE child%[1]d (code %[2]s, id int, PRIMARY KEY (code, id)); CREATE TABLE parent%[1]d (code %[3]s, id int, PRIMARY KEY (code, id))",
			i, test.childType, test.parentType))
		pattern := "{<code>}:<id>"
		if test.join == bySuffix {
			pattern = "<rest>"
		}
		cfg, err := config.Parse("test.yaml", fmt.Appendf(nil, checkedJoinConfig, i, pattern, test.join))
		require.NoError(t, err)
		findings, err := Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
		require.NoError(t, err)
		if script := catalog.FormatScript(findings); test.expected == "" {
			assert.NotContains(t, script, "view joined", test)
		} else {
			assert.Regexp(t, "error: view joined can miss rows of .*"+test.expected, script, test)
		}
	}
}

const checkedViewConfig = `
paths: {all: {tables: [item, twin, user, note, amount, slot, bare_slot, start, open, below, v], budget: 5s}}
postgres:
  tables:
    - {from: items, key: "item:id:rate:flag"}
    - {from: items, key: "twin:email:id"}
    - {from: users, key: "user:email"}
    - {from: users, key: "note:email", value: note}
    - {from: users, key: "amount:email", value: amount}
    - {from: slots, key: "slot:start"}
    - {from: slots, key: "bare_slot:start", columns: [is_open]}
    - {from: slots, key: "start:start", value: start}
    - {from: slots, key: "open:start", value: is_open}
views:
  below: {from: "item:<id>:<rate>:<flag>", %s}
  v: {from: "%s:<id>:<rate>:<flag>", key: "v:<id>", %s}`

func TestColumnIsFollowedThroughExpressionsAndViews(t *testing.T) {
	t.Parallel()
	const selection = `key: "below:<id>:<rate>:<flag>", select: {id: id, rate: rate, flag: flag, either: "row ?? row", email: row.email}`
	const noteList = `join: {k: "note:a"}, key: "below:<id>", top: {limit: 3}, select: k`
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(`CREATE EXTENSION citext; CREATE EXTENSION hstore; CREATE TABLE users (email citext PRIMARY KEY, note text, amount int);
		CREATE TABLE items (id int PRIMARY KEY, rate numeric(4,2) NOT NULL, flag boolean NOT NULL, email citext NOT NULL, copies citext[],
			names text[], details jsonb, history jsonb[], tags hstore, start timestamptz);
		CREATE TABLE slots (start timestamptz PRIMARY KEY, is_open boolean)`)
	for _, test := range []struct{ below, from, fields, expected string }{
		{`where: row.flag, key: "below:<row.email>"`, "item", `join: {j: "below:<row.email>"}`, "with regard to case"},
		{selection, "item", `join: {j: "user:<row.copies[0]>"}`, "with regard to case"},
		{selection, "item", `join: {j: "user:<last(filter(row.copies[1:], # != ''))>"}`, "with regard to case"},
		{selection, "item", `join: {k: "twin:a:1", j: "user:<(k ?? row).email>"}`, "with regard to case"},
		{selection, "item", `join: {k: "twin:a:1", j: "twin:<k.email>:<row.id>"}`, "with regard to case"},
		{selection, "below", `join: {j: "user:<row.either.email>"}`, "with regard to case"},
		{selection, "item", `join: {j: "twin:<row.email>:<id>"}`, ""},
		{selection, "below", `join: {j: "twin:<row.email>:<id>"}`, ""},
		{selection, "item", `join: {j: "user:<row.names[0]>", k: "user:<row.details.email>"}`, ""},
		{`key: "below:<row.rate>", aggregate: {n: count()}`, "item", `join: {j: "below:<row.rate ?? rate>"}`, "19.0 is not 19"},
		{`key: "below:<row.flag>", aggregate: {n: count()}`, "item", `join: {j: "below:<row.flag ?? flag>"}`, "t is not true"},
		{`key: "below:<row.id>", aggregate: {n: count()}`, "item", `join: {j: "below:<row.id ?? id>"}`, ""},
		{`key: "below:<row.flag>:<row.rate>", aggregate: {n: count()}`, "item", `join: {j: "below:<flag>:<rate>"}`, ""},
		{selection, "below", `join: {j: "item:<row.id>:<row.rate>:<row.flag>"}`, ""},
		{selection, "below", `join: {j: "item:<row.rate>:<row.id>:t"}`, "19.0 is not 19"},
		{selection, "item", `join: {j: "slot:<row.start>"}`, ""},
		{selection, "item", `join: {j: "bare_slot:<row.start>"}`, "spell a timestamp differently"},
		{selection, "item", `join: {k: "slot:a", j: "bare_slot:<k.start>"}`, "spell a timestamp differently"},
		{selection, "item", `join: {k: "start:a", j: "bare_slot:<k>"}`, ""},
		{`key: "below:<row.start>"`, "item", `join: {j: "below:<row.start>"}`, ""},
		{`key: "below:<row.start>"`, "item", `join: {k: "start:a", j: "below:<k>"}`, "spell a timestamp differently"},
		{selection, "item", `join: {k: "note:a", j: "user:<k>"}`, "would take text such as 4.10 as JSON"},
		{selection, "item", `join: {k: "note:a", j: "user:<upper(string(k))>"}`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, where: "k not in ['4.10']"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, where: "id == (k ?? '')"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, select: "{'4.1': 1, '4.10': 2}[k]"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, where: "any([k], # in ['4.10'])"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, where: "[k] == ['1042']"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, where: "{a: [k]} in [{a: ['1042']}]"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, where: "any(k, # == 'a')", select: "[[1, 2][k], float(k), (k ?? 0) + 1, (k ?? row).a]"`, ""},
		{selection, "item", `join: {k: "note:a"}, select: {copy: k, count: "k ?? 0", document: "k ?? {}"}`, ""},
		{selection, "item", `join: {k: "note:a"}, aggregate: {a: sum(k), b: "sum(row.flag ? k : 0)", c: max(float(k))}`, ""},
		{selection, "item", `join: {k: "note:a"}, select: "k ?? 'none'"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, select: "{a: k}"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, select: "'1042' in map(1..1, k)"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, select: "len(k)"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, select: "k + row.email"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, select: "k[0]"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, select: "k[id]"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, where: "k startsWith 'n'"`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, aggregate: {a: min(k)}`, "as JSON"},
		{selection, "item", `join: {k: "note:a"}, top: {limit: 1, by: k}`, "as JSON"},
		{noteList, "item", `join: {j: "below:a"}, where: "any(j, # == '1042')"`, "as JSON"},
		{noteList, "item", `join: {j: "below:a"}, where: "first(j) == '1042'"`, "as JSON"},
		{noteList, "item", `join: {j: "below:a"}, select: "[len(j), map(j, #.a), first(j).a, j[0].a]"`, ""},
		{selection, "item", `join: {k: "note:a"}, where: "k != nil && k > 1 && k.a == 'b'", select: k`, ""},
		{selection, "item", `join: {k: "note:a", j: "user:<k.email>"}`, ""},
		{selection, "item", `join: {k: "amount:a", j: "item:1:<k>:t"}`, ""},
		{selection, "item", `join: {k: "open:a"}, where: "k != true"`, "different types or spellings"},
		{selection, "item", `where: "flag == 'true'"`, "different types or spellings"},
		{selection, "item", `where: "id == row.id"`, "different types or spellings"},
		{selection, "item", `where: "(row.rate ?? 0) in ['1', '2']"`, "different types or spellings"},
		{selection, "item", `where: "row.id in row.names"`, "different types or spellings"},
		{selection, "item", `where: "any(row.names, # == row.flag)"`, "different types or spellings"},
		{selection, "item", `join: {k: "start:a"}, where: "k < row.start"`, "different types or spellings"},
		{selection, "below", `where: "row.id == 1"`, "different types or spellings"},
		{selection, "item", `join: {k: "open:a", n: "amount:a", s: "slot:a"}, select: "[k == 't', k == flag, n == row.rate, float(id) == row.id, id == string(row.id),
			row.rate != 'NaN', s.start < row.start, row.start > '2024', row.details.a == 1, row.email == id, id in row.names, row.id in 1..3, row.flag == nil,
			row.flag == s.is_open, row.id in row.details, row.id in row.tags, row.id in {a: 1}, row.names == ['a'], (row.id ?? id) == id]"`, ""},
		{selection, "item", `select: row.email.domain`, `member "domain"`},
		{selection, "item", `select: row.names.first`, `member "first"`},
		{selection, "item", `select: "row.names[0].first"`, `member "first"`},
		{selection, "below", `select: row.email.domain`, `member "domain"`},
		{selection, "item", `join: {j: "amount:a"}, select: j.cents`, `member "cents"`},
		{selection, "item", `join: {j: "note:a"}, select: "[j.a.b, row.details.a.b, row.history[0].a, row.tags.a, row.email[0]]"`, ""},
	} {
		cfg, err := config.Parse("test.yaml", fmt.Appendf(nil, checkedViewConfig, test.below, test.from, test.fields))
		require.NoError(t, err, test)
		findings, err := Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
		require.NoError(t, err)
		if script := catalog.FormatScript(findings); test.expected == "" {
			assert.NotContains(t, script, "view v", test)
		} else {
			assert.Regexp(t, "error: view v .*"+test.expected, script, test)
		}
	}
}
