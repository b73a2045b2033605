package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

const comparingViewConfig = `
paths: {all: {tables: [offer, rendered, v], budget: 5s}}
postgres:
  tables:
    - {from: offers, key: "offer:id:rate:flag:start"}
views:
  rendered: {from: "offer:<id>:<rate>:<flag>:<start>", key: "rendered:<row.id>:<row.rate>:<row.flag>:<row.start>"}
  v: {from: "%s:<id>:<rate>:<flag>:<start>", key: "v:<id>", where: "%s"}`

func TestComparisonOfDifferentSpellingsIsRefused(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(`CREATE EXTENSION citext;
		CREATE TABLE offers (id int, rate numeric(4,2), flag boolean, start timestamp, finish timestamp, published timestamptz, day date,
			opens time, closes timetz, duration interval, delay interval, country char(3), region char(3), origin text, email citext, copy citext,
			host inet, network cidr, token uuid, PRIMARY KEY (id, rate, flag, start))`)
	for _, test := range []struct {
		from       string
		isRefused  bool
		conditions []string
	}{
		{"offer", true, []string{
			"row.start < '2027-01-09 18:00:00'", "start == '2027-01-09T15:00:00'", "row.start == '2027-01-09'", "'2027-01-09' >= row.start",
			"row.start in ['2027-01-09T15:00:00.50']", "row.start != '2027'", "row.start > 'now'", "row.published >= '2027-01-09T15:00:00Z'",
			"row.published < '2027-01-09T15:00:00+02:00'", "row.published == '2027-01-09T15:00:00'", "(row.finish ?? '2027-01-09 18:00') > row.start",
			"row.day == '2027-1-9'", "row.day >= '2027-01-09T00:00:00'", "row.opens < '9:00'", "row.opens <= '09:00'",
			"row.start == row.published", "row.published <= row.start", "row.start <= row.day", "row.day < row.published", "row.opens == row.closes",
			"row.country == row.origin", "row.country == 'DE'", "row.country != ''", "row.host == row.network", "row.email == row.copy",
			"row.email == 'a@example.com'", "row.duration < row.delay", "row.duration == '1 day'", "id == rate", "rate == '19'",
			"row.email endsWith '@example.com'", "row.email contains row.copy", "row.country in {DE: 19}",
			"row.email startsWith flag", "row.email matches 'example'", "row.email matches '^[a-z]+@'", "row.email matches '(?i:a)é'",
			"row.token == 'A0EEBC99-9C0B-4EF8-BB6D-6BB9BD380A11'",
		}},
		{"offer", false, []string{
			"row.start < '2027-01-09T18:00:00' && start == '2027-01-09 15:00:00.5' && row.published == '2027-01-09T15:00:00+00:00'",
			"row.start >= '2027-01-09' && '2027-01-10T18:00' > row.published && row.start > '2027-01' && row.finish != 'infinity'",
			"(row.finish ?? '9999-12-31') > row.start && (row.finish ?? 'never') != 'never' && (row.finish ?? 'z') > row.start && row.start != ''",
			"row.day == '2027-01-09' && row.day <= '2027-01-09 18:00' && row.opens >= '09:00' && row.opens == '09:00:00'",
			"row.start >= row.day && row.day > row.published && row.published >= row.start && row.start <= row.finish && start < row.day",
			"row.country == 'DEU' && row.country == 'DE ' && row.country == row.region && trim(row.country) == row.origin",
			"lower(row.email) == lower(row.copy) && row.email != '' && row.email == row.origin && string(row.duration) == '1 day'",
			"lower(row.email) endsWith '.com' && row.email contains '@' && row.start startsWith '2027' && row.country in {DEU: 19} && id in {'7': 1} && row.id in {7: 1} && row.rate in {'7.5': 1}",
			`row.email matches '(?i)example' && row.email matches '^[^@]+@[a-zA-Z].*$' && row.email matches '\\\\w\\\\d'`,
			"row.email startsWith id", "lower(row.email) matches 'a' && string(row.email) matches 'A' && row.origin matches 'a' && id matches '(?:1|2)'",
			"rate == '19.00' && id == '7' && id != 'all' && flag == 't' && row.token == 'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'",
		}},
		{"rendered", true, []string{"flag == 't'", "rate == '19.00'", "start == '2027-01-09 15:00:00'"}},
		{"rendered", false, []string{"flag == 'true' && rate in ['19', '7.5'] && start == '2027-01-09T15:00:00'"}},
	} {
		for _, condition := range test.conditions {
			cfg, err := config.Parse("test.yaml", fmt.Appendf(nil, comparingViewConfig, test.from, condition))
			require.NoError(t, err, condition)
			findings, err := Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
			require.NoError(t, err)
			if script := catalog.FormatScript(findings); test.isRefused {
				assert.Contains(t, script, "error: view v compares", condition)
			} else {
				assert.NotContains(t, script, "view v", condition)
			}
		}
	}
}

const splittingViewConfig = `
paths: {all: {tables: [sale, split, v], budget: 5s}}
postgres:
  tables:
    - {from: sales, key: "sale:day:token:start"}
views:
  split: {from: "sale:<year>-<month>-<day>:<token>:<start>", key: "split:<month>:<token>", select: {day: day, start: start}}
  v: {from: "%s", key: "v:<token>", where: "%s"}`

func TestSubstringOfKeyColumnComparesAsText(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(`CREATE TABLE sales (day date, token uuid, start timestamp, PRIMARY KEY (day, token, start))`)
	for _, test := range []struct {
		from, condition string
		isRefused       bool
	}{
		{"sale:<year>-<month>-<day>:<token>:<start>", "year == '2027' && month == '12' && day != '01'", false},
		{"sale:2027-<rest>:<token>:<start>", "rest == '01-09'", false},
		{"sale:<month>-01:<token>:<start>", "month == '2027'", false},
		{"sale:<day>:<token>-<rest>:<start>", "token == 'abcdabcd'", false},
		{"sale:<day>:<token>:<date> <time>", "date == '2027-01-09' && time == '18:00:00' && date == day", false},
		{"sale:<day>:<token>:<date> <hour>:<rest>", "hour == '18' && rest == '00:00'", false},
		{"sale:<day>:<token>:<start>", "token[0] == 'a' && start[0:10] == '2027-01-09'", false},
		{"split:<month>:<token>", "month == '12' && row.day == '24'", false},
		{"sale:<year>-<month>-<day>:<token>:<start>", "token == 'abcdabcd'", true},
		{"sale:<year>-<month>-<day>:<token>:<start>", "start == '2027-01-09'", true},
		{"sale:<day>:<token>:<date> <time>", "day == '2027-1-9'", true},
		{"split:<month>:<token>", "row.start == '2027-01-09'", true},
	} {
		cfg, err := config.Parse("test.yaml", fmt.Appendf(nil, splittingViewConfig, test.from, test.condition))
		require.NoError(t, err, test)
		findings, err := Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
		require.NoError(t, err)
		if script := catalog.FormatScript(findings); test.isRefused {
			assert.Contains(t, script, "error: view v compares", test)
		} else {
			assert.NotContains(t, script, "view v", test)
		}
	}
}

const omittingViewConfig = `
paths: {all: {tables: [sale, flagged, rate, delivery, below, hyphenated, versioned, v], budget: 5s}}
postgres:
  tables:
    - {from: sales, key: "sale:{store}:day:rate:id"}
    - {from: sales, key: "flagged:id:{flag}:state"}
    - {from: rates, key: "rate:{store}:rate"}
    - {from: deliveries, key: "delivery:{store}:due"}
views:
  below: {from: "sale:<store>:<day>:<rate>:<id>", key: "below:<day>:<id>", select: {day: day}}
  versioned: {from: "sale:{<store>}:<day>:<rate>:<id>", key: "versioned:<day>-v<store>/<id>"}
  hyphenated: {from: "sale:{<store>}:<day>:<rate>:<id>", key: "hyphenated:<rate>-<store>-<id>"}
  v: {from: "%s", key: "v:<id>", %s}`

func TestPatternThatOmitsLiteralsIsChecked(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(`CREATE TYPE state AS ENUM ('unpaid', 'sent'); CREATE TABLE rates (store int, rate int, PRIMARY KEY (store, rate));
		CREATE TABLE deliveries (store int, due timestamp, PRIMARY KEY (store, due));
		CREATE TABLE sales (store int NOT NULL, day date NOT NULL, rate numeric(4,2) NOT NULL, flag boolean NOT NULL, state state NOT NULL, id int PRIMARY KEY)`)
	const sale = "sale:<store>:<day>:<rate>:<id>"
	for _, test := range []struct{ from, clause, expectedProblem string }{
		{sale, `where: "day != '2027-3-1'"`, "compares"},
		{"sale:<store>:<day>:<id>", `where: "day != '2027-3-1'"`, "compares"},
		{"sale:{<store>}:<day>:<id>", `where: "day != '2027-3-1'"`, "compares"},
		{"sale:<id>:<day>:19.00:1", `where: "day != '2027-3-1'"`, "compares"},
		{"sale:<store>:<year>-<rest>:<rate>:<id>", `where: "rate == '19'"`, "compares"},
		{"below:<day>:<id>", `where: "day != '2027-3-1'"`, "compares"},
		{"below:<id>", `where: "row.day != '2027-3-1'"`, "compares"},
		{"flagged:<id>:<flag>:<state>", `where: "state >= 'sent'"`, "orders"},
		{sale, `join: {other: "rate:<store>:<rate>"}, select: other`, "can miss rows"},
		{"hyphenated:<rate>-<id>", `join: {other: "rate:{7}:<rate>"}, select: other`, "can miss rows"},
		{"versioned:<day>-v<id>", `where: "day == '2027-3-1'"`, "compares"},
		{"hyphenated:<rate>-<id>", `where: "rate == '19'"`, "compares"},
		{sale, `join: {other: "rate:<store>:<row.rate>"}, select: other`, ""},
		{sale, `join: {other: "sale:<store>:<day>:<rate>:<row.id>"}, select: other`, ""},
		{sale, `where: "day != '2027-03-01' && store == '{7}' && rate == '19.00'"`, ""},
		{"delivery:<id>:<day> <time>", `join: {other: "sale:<id>:<day>:19.00:1"}, select: other`, ""},
		{"sale:<store>:<id>", `where: "id == '2027-03-01:19.00:1'"`, ""},
		{"sale:<store>:<year>-<rest>:<rate>:<id>", `where: "year == '2027' && rest == '03-01'"`, ""},
		{"flagged:<id>:<flag>:<state>", `where: "flag == '{t}'"`, ""},
	} {
		cfg, err := config.Parse("test.yaml", fmt.Appendf(nil, omittingViewConfig, test.from, test.clause))
		require.NoError(t, err, test)
		findings, err := Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
		require.NoError(t, err)
		if script := catalog.FormatScript(findings); test.expectedProblem != "" {
			assert.Contains(t, script, "error: view v "+test.expectedProblem, test)
		} else {
			assert.NotContains(t, script, "view v", test)
		}
	}
}

const otherTypesConfig = `
paths: {all: {tables: [slot, below, hyphenated, v], budget: 5s}}
postgres: {tables: [{from: slots, key: "slot:{tier}:start:day:code:id"}]}
views:
  below: {from: "slot:{<tier>}:<start>:<day>:<code>:<id>", key: "below:<id>", select: {start: start}}
  hyphenated: {from: "slot:{<tier>}:<start>:<day>:<code>:<id>", key: "hyphenated:<day>-<code>-<id>"}
  v: {from: "%s", key: "v:<id>", %s}`

func TestComparisonOfEscapedPartsAndOtherTypesIsChecked(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(`CREATE TYPE tier AS ENUM ('silver', 'gold');
		CREATE TABLE slots (tier tier, start time, day date, code text, id int, tiers tier[], delay interval, deposit money, due timetz,
			host inet, network cidr, mac macaddr, days date[], finish timestamp, PRIMARY KEY (tier, start, day, code, id))`)
	const slot = "slot:{<tier>}:<start>:<day>:<code>:<id>"
	for _, test := range []struct {
		from, clause string
		isRefused    bool
		expressions  []string
	}{
		{slot, `where: "%s"`, true, []string{
			"start >= '18:00:00'", "start >= '18:00'", "start == '18%3A00'", "code == '20%OFF'", "code in ['a', 'a:b']", "start == row.start && start >= '18:00'",
			"start startsWith '18:30'", "hasPrefix(start, '18:')", "code endsWith '%'",
			"row.deposit != 0", "row.deposit == '0'", "row.deposit > '$9.00'", "row.delay != 0", "row.due != '18:00+00'", "row.due == '18:00:00+01:00'",
			"row.host == '10.0.0.1/32'", "row.network == '10.0.0.1'", "row.host == '2001:DB8::1'", "row.mac == '08:00:2B:01:02:03'", "row.days == '{2027-01-09}'",
			"any(map(row.tiers, # ?? 'silver'), # > 'silver')", "max(row.finish, row.finish) < '2027-03-01 11:00:00'", "min(row.days) == '2027-1-9'",
			"row.deposit == '$0'", "row.deposit == '1,000.00'", "row.deposit in ['$1000.00']", "row.deposit != '$-1.00'", "any(map(map(row.tiers, #), #), # > 'silver')",
			"any(" + strings.Repeat("map(", 60) + "row.tiers" + strings.Repeat(", # ?? #)", 60) + ", # > 'silver')",
		}},
		{slot, `where: "%s"`, false, []string{
			"start >= '18%3A00' && start != '18%3A30%3A00' && start < '19' && row.start >= '18:00:00' && start >= (row.start ?? '18:00')",
			"code in ['a', '20%25OFF'] && row.code == '20%OFF' && code[0] != '%' && day <= '2027-01-09 18:00' && (row.code ?? code) == 'a:b'",
			"start startsWith '18%3A30' && code startsWith '20%' && hasPrefix(row.start, '18:') && row.code endsWith '%'",
			"row.deposit != '$0.00' && row.deposit != nil && row.due in ['18:00:00+00', '18:00:00.5-03:30'] && row.due >= '18:00'",
			"row.host in ['10.0.0.1', '10.0.0.1/8', '2001:db8::1', '::1'] && row.network == '10.0.0.1/32' && row.mac == '08:00:2b:01:02:03'",
			"row.days == ['2027-01-09'] && any(map(row.tiers, # == 'gold' ? 1 : 0), # > 0) && 'gold' in map(row.tiers, # ?? 'silver')",
			"max(row.finish, '2027') < '2027-03-01T11:00:00' && min(row.days) == '2027-01-09' && max(row.id, 0) > 1 && max(row.days, row.day) > '2027'",
			"row.deposit in ['$1,000.00', '-$12.50', 'none'] && code matches '(?:a|b)%' && any(map(map(row.tiers, #), string(#)), # > 'silver')",
			"any(map(map(row.tiers, ({tier: #, size: len(#)})), #.size), # > 4) && any(map(map(row.tiers, len(#)), #), # > 4)",
		}},
		{slot, `top: {limit: 1, by: "%s"}`, true, []string{"row.delay", "row.deposit", "first(map(row.tiers, #))"}},
		{slot, `top: {limit: 1, by: "%s"}`, false, []string{"string(row.delay)", "start", "first(map(row.tiers, # == 'gold' ? 1 : 0))", "tier[0]", "len(map(row.tiers, #))"}},
		{"below:<id>", `where: "%s"`, true, []string{"row.start >= '18:00:00'"}},
		{"hyphenated:<year>-<id>", `where: "%s"`, false, []string{"year == '2027'"}},
		{"slot:{<tier>}<id>", `where: "%s"`, true, []string{"tier >= 'silver'"}},
	} {
		for _, expression := range test.expressions {
			cfg, err := config.Parse("test.yaml", fmt.Appendf(nil, otherTypesConfig, test.from, fmt.Sprintf(test.clause, expression)))
			require.NoError(t, err, expression)
			findings, err := Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
			require.NoError(t, err)
			assert.Equal(t, test.isRefused, strings.Contains(catalog.FormatScript(findings), "error: view v "), expression)
		}
	}
}

func TestOrderOfEnumIsRefused(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(`CREATE TYPE state AS ENUM ('unpaid', 'sent', 'delivered'); CREATE DOMAIN next_state AS state;
		CREATE TABLE orders (id int, kind state, state state, next next_state, history state[], scores int[], PRIMARY KEY (id, kind))`)
	for clause, isRefused := range map[string]bool{
		`where: "row.state >= 'sent'"`: true, `where: "'sent' > kind"`: true, `where: "row.next > row.state"`: true,
		`aggregate: {last: "max(row.state)"}`: true, `aggregate: {first: "min(row.next ?? kind)"}`: true, `top: {limit: 1, by: row.state}`: true,
		`where: "row.state in ['sent', 'delivered'] && kind != 'sent' && row.state == (row.next ?? '1st')"`: false,
		`where: "string(row.state) >= 'sent'"`: false, `top: {limit: 1, by: "string(row.state)"}`: false,
		`top: {limit: 1, by: "row.state == 'sent' ? 1 : 0"}, select: row.state`: false, `aggregate: {last: "max(row.id)"}`: false,
		`select: "max(row.state, row.next)"`: true, `where: "min('sent', kind) == 'sent'"`: true, `select: "max(row.history)"`: true,
		`select: "min([row.next ?? kind, 'sent'])"`: true, `select: "max(filter(row.history, # != 'sent'))"`: true,
		`select: "map(row.history, max(#, 'sent'))"`: true, `select: "max(map(row.history, # ?? 'sent'), map(row.scores, string(#)))"`: true,
		`select: "max(string(row.state), string(row.next))"`: false, `select: "min(row.state == 'sent' ? 1 : 0, len(row.history), row.scores)"`: false,
		`select: "max(map(row.history, # == 'sent' ? 1 : 0))"`: false, `select: "max(map(row.scores, #), map(row.history, len(#)))"`: false,
		`select: "max(kind[0], row.state[0:1])"`: false, `select: "max(row.state)"`: false,
	} {
		cfg, err := config.Parse("test.yaml", fmt.Appendf(nil, `
paths: {all: {tables: [order, v], budget: 5s}}
postgres: {tables: [{from: orders, key: "order:id:kind"}]}
views: {v: {from: "order:<id>:<kind>", key: "v:<row.state>", %s}}`, clause))
		require.NoError(t, err, clause)
		findings, err := Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
		require.NoError(t, err)
		if script := catalog.FormatScript(findings); isRefused {
			assert.Contains(t, script, "error: view v orders", clause)
		} else {
			assert.NotContains(t, script, "view v", clause)
		}
	}
}

const separatedViewConfig = `
paths: {all: {tables: [sale, below, v], budget: 5s}}
postgres: {tables: [{from: sales, key: "sale:day:token:rate:code:id"}]}
views:
  below: {from: "sale:<day>:<token>:<rate>:<code>:<id>", key: "below:%s"}
  v: {from: "below:%s", key: "v:<id>", where: "%s"}`

func TestDefaultsAndUnescapedSeparatorsAreChecked(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute(`CREATE TABLE sales (day date, token uuid, rate numeric(4,2), code text, id int, discount money, fee money, delay interval,
		opens time, shipped timestamp, paid timestamp, flag boolean, host inet, days date[], PRIMARY KEY (day, token, rate, code, id))`)
	for _, test := range []struct {
		key, pattern      string
		refused, accepted []string
	}{
		{"<id>", "<id>", []string{
			"(row.discount ?? 0) == row.rate", "(row.discount ?? 0) == (row.rate ?? 0)", "(row.discount ?? -1) == 1", "5 == (row.delay ?? 0)",
			"(row.opens ?? '09:00') == '10:00'", "(row.discount ?? 0) in [0, 5]",
			"row.discount == '($5.00)'", "row.discount == '$ 1,000.00'", "row.discount == '+1000'", "row.discount == '-$0.00'", "row.discount == '5.00-'",
		}, []string{
			// The check takes the next four lines for tests for null. Most can differ from SQL: journal/bugs/default-of-other-type-passes-check.md.
			"(row.discount ?? 0) != 0", "0 == (row.delay ?? 0)", "(row.discount ?? '0.00') == '0.00'",
			"(row.opens ?? '09:00') == '09:00'", "(row.shipped ?? '2027-03-01') <= '2027-03-01'", "(row.day ?? '2027-3-1') in ['2027-3-1']",
			"(row.delay ?? '0') != '0'", "(row.rate ?? '0') == '0'", "(row.flag ?? 'false') == 'false'", "(row.days ?? '{}') == '{}'",
			"(row.host ?? '10.0.0.1/32') == '10.0.0.1/32'", "(row.token ?? '00000000000000000000000000000000') == '00000000000000000000000000000000'",
			"(row.shipped ?? '9999-12-31') == '9999-12-31'", "(row.shipped ?? '1970-01-01') > '1970-01-01'", "(row.discount ?? -1) == -1.0",
			"(row.discount ?? '$0.00') != '$0.00' && (row.opens ?? '09:00:00') == '09:00:00' && (row.shipped ?? '2027-03-01') >= '2027-03-01'",
			"(row.discount ?? '-') != '-' && (row.delay ?? 'none') != 'none' && (row.token ?? '0') != '0' && (row.opens ?? '99:99') != '99:99'",
			"(row.shipped ?? '0000-00-00') != '0000-00-00' && (row.shipped ?? '9999') != '9999' && (row.shipped ?? 0) != 0 && (row.delay ?? '') != ''",
			"(row.shipped ?? '9999-12-31') > (row.paid ?? '9999-12-31') && (row.discount ?? 0) == (row.fee ?? 0) && (row.discount ?? '0') == (row.fee ?? '0')",
			"(row.rate ?? 0) != 0 && (row.rate ?? 'none') != 'none' && (row.flag ?? false) == false && (row.code ?? '0') == '0' && (row.host ?? 'none') != 'none'",
			"row.discount in ['$0.00', '-$0.01', '-$5.00'] && string(row.delay ?? '00:00:00') != '00:00:00'",
		}},
		{"<day>-v<rate>:<id>", "<day>-v<id>", []string{"day == '2027-3-1'", "day == '2027'"}, []string{"day == '2027-03-01' && day == row.day && day >= '2027'"}},
		{"<code>:<day>/<rate>:<id>", "<code>:<day>/<id>", []string{"day == '2027-3-1'"}, []string{"day == '2027-03-01' && id == '19.00:1'"}},
		{"<day>-<rate>:<id>", "<year>-<id>", []string{"year == '2027-03-01'"}, []string{"year == '2027' && year != 'all'"}},
		{"<day>-<id>", "<day>-<id>", []string{"day == '2027-03-01'", "day >= '2027-03-01'"}, []string{"day == '2027' && row.day == '2027-03-01'"}},
		{"<token>-c<id>", "<token>-c<id>", []string{"token == 'abcdabcd-c111-4111-8111-111111111111'", "token == 'ABCDABCD'"},
			[]string{"token in ['abcdabcd', 'abcdabcd-1111-4111-8111-111111111111']"}},
		{"<day>-0<rate>/<id>", "<year>-0<id>", []string{"year == '2027-3-1'"}, []string{"year in ['2027', '2027-12', '2027-12-24']"}},
		{"<rate>.0<day>/<id>", "<rate>.0<id>", []string{"rate == '19.00'", "rate == '19.5'"}, []string{"rate in ['19', '19.50']"}},
		{"<code>-<id>", "<code>-<id>", []string{"code == 'a-b'"}, []string{"code == 'a' && row.code == 'a-b'"}},
		{"<id>/<day>-", "<id>/<day>-", []string{"day == '2027'"}, []string{"day == '2027-03-01' && id != 'n/a'"}},
	} {
		for isRefused, conditions := range map[bool][]string{true: test.refused, false: test.accepted} {
			for _, condition := range conditions {
				cfg, err := config.Parse("test.yaml", fmt.Appendf(nil, separatedViewConfig, test.key, test.pattern, condition))
				require.NoError(t, err, condition)
				findings, err := Check(t.Context(), pgtest.FormatURL(server), cfg, 1)
				require.NoError(t, err)
				assert.Equal(t, isRefused, strings.Contains(catalog.FormatScript(findings), "error: view v "), "key=%s condition=%s", test.key, condition)
			}
		}
	}
}
