package postgres

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/role/view/dataflow"
	"github.com/betterfield/freshpath/internal/viewlang"
)

const (
	saleConfig = `
paths: {all: {tables: [sale, fee, coupon, label, parcel, receipt, shift, v], budget: 5s}}
postgres:
  tables:
    - {from: sales, key: "sale:{store}:start:code:id"}
    - {from: fees, key: "fee:{store}:start:kind"}
    - {from: coupons, key: "coupon:{store}:code:kind"}
    - {from: coupons, key: "label:code"}
    - {from: sales, key: "parcel:<store>-kg:<day>:<start>:<id>"}
    - {from: sales, key: "receipt:{<code>:<store>}:<day>:<id>"}
    - {from: sales, key: "shift:<start>-utc:<day>:<id>"}
views:
  v: {from: %q, key: "v:all", %s}`
	saleSchema = `CREATE EXTENSION citext;
		CREATE TABLE sales (id int PRIMARY KEY, store int NOT NULL DEFAULT 7, day date NOT NULL DEFAULT '2027-03-01', start time NOT NULL,
			code text COLLATE "C" NOT NULL, moved time, due timetz, email citext DEFAULT 'a@Example.com', hour int DEFAULT 20,
			slots jsonb DEFAULT '[{"start": "19:00:00", "discount": "100%", "tag": "{7}"}, {"start": "18:00:00", "discount": "20%"}]');
		INSERT INTO sales (id, start, code, moved, due) VALUES (1, '18:30', 'a:b', NULL, '18:00+05'), (2, '18:00', 'a0', '19:00', '09:00+00'),
			(3, '19:30', '20%OFF', NULL, '20:00:00.5-03:30'), (4, '20:00', 'a%3Ab', '18:30', '09:00+00'), (5, '20:30', '20', NULL, '09:00+00');
		CREATE TABLE fees AS SELECT 7 store, time '18:00' + n * interval '30 min' start, 1 kind, n cents FROM generate_series(0, 5) n;
		CREATE TABLE coupons AS SELECT 7 store, code || suffix code, 1 kind, id * 10 + length(suffix) cents FROM sales, unnest('{"",%,20%}'::text[]) suffix;
		ALTER TABLE fees ADD PRIMARY KEY (store, start, kind);
		ALTER TABLE coupons ADD PRIMARY KEY (code), ALTER store SET NOT NULL, ALTER kind SET NOT NULL;
		CREATE FUNCTION encode_part(anyelement) RETURNS text LANGUAGE sql AS $$SELECT replace(replace($1::text, '%', '%25'), ':', '%3A')$$`
	saleRowQuery = `SELECT array_agg(ARRAY[key, value::text]) FROM (
		SELECT format('sale:{7}:%s:%s:%s', encode_part(start), encode_part(code), id) key, to_jsonb(sales) value FROM sales
		UNION ALL SELECT format('fee:{7}:%s:1', encode_part(start)), to_jsonb(fees) FROM fees
		UNION ALL SELECT format('coupon:{7}:%s:1', encode_part(code)), to_jsonb(coupons) FROM coupons
		UNION ALL SELECT 'label:' || code, to_jsonb(coupons) FROM coupons) pairs`
	salePattern = "sale:{<store>}:<start>:<code>:<id>"
)

var salePatterns = []string{salePattern, "sale:<store>:<start>:<code>:<id>"}

type saleFixture struct {
	server *pgtest.Server
	rows   change.Batch
	conn   *pgx.Conn
}

func newSaleFixture(t *testing.T) *saleFixture {
	f := &saleFixture{server: pgtest.StartServer(t, pgtest.ConnectorSettings...)}
	f.server.Execute(saleSchema)
	hosts, err := ParseHosts(pgtest.FormatURL(f.server))
	require.NoError(t, err)
	f.conn, err = connectSQL(t.Context(), hosts[0])
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.conn.PgConn().Conn().Close() })
	for _, pair := range pgtest.Query[[][]string](f.server, saleRowQuery) {
		f.rows = f.rows.AppendSet(1, []byte(pair[0]), []byte(pair[1]))
	}
	return f
}

// migrateViews reads text as the stored configuration of cd0fa5f.
func (f *saleFixture) migrateViews(t *testing.T, text string) *config.Config {
	cfg, err := config.ParseTyped("test.yaml", []byte(text), config.Typing{UntypedViews: []string{config.AllViews}})
	require.NoError(t, err, text)
	inspected, err := inspectDatabase(t.Context(), f.conn, cfg.Postgres.Name, cfg)
	require.NoError(t, err)
	return inspected.Config
}

// evaluateView returns the row of the migrated view v, or its refusal.
func (f *saleFixture) evaluateView(t *testing.T, from, clauses string) string {
	view := f.migrateViews(t, fmt.Sprintf(saleConfig, from, clauses)).FindTable([]byte("v")).View
	row, _ := loadPipeline(view, f.rows).ReadRow(new([]byte), []byte("v:all"))
	return cmp.Or(view.Refusal, string(row))
}

func loadPipeline(view *config.View, rows change.Batch) *dataflow.Pipeline {
	pipeline := dataflow.New(dataflow.Options{View: view, Slots: keyspace.AllSlots, Index: 1, ReportError: func([]byte, *viewlang.RowError) {}})
	pipeline.LoadRows(rows)
	pipeline.FinishLoad()
	return pipeline
}

// queryJSON returns the JSON value that query selects, without spaces.
func queryJSON(server *pgtest.Server, query string) string {
	return strings.ReplaceAll(pgtest.Query[string](server, "SELECT ("+query+")::text"), " ", "")
}

func TestJoinedPlaceholdersFindTheRowsOfSQL(t *testing.T) {
	t.Parallel()
	f := newSaleFixture(t)
	const fullHour = "date_trunc('hour', s.start)::time"
	for _, test := range []struct{ table, placeholder, sqlValue string }{
		{"fee", "row.moved ?? (start[0:2] + '%3A00%3A00')", "coalesce(moved, " + fullHour + ")"},
		{"fee", "row.moved ?? (start[0:2] + ':00:00')", "coalesce(moved, " + fullHour + ")"},
		{"fee", "row.moved ?? (split(start, '%3A')[0] + '%3A00%3A00')", "coalesce(moved, " + fullHour + ")"},
		{"fee", "row.moved ?? (split(start, ':')[0] + ':00:00')", "coalesce(moved, " + fullHour + ")"},
		{"fee", "row.moved ?? '18%3A00%3A00'", "coalesce(moved, '18:00')"},
		{"fee", "row.moved ?? start", "coalesce(moved, s.start)"},
		{"fee", "start[0:2] + '%3A00%3A00'", fullHour},
		{"fee", "start[0:7] + '%3A00'", "s.start"},
		{"fee", "row.start[0:5] + ':00'", "s.start"},
		{"fee", "row.start[0:5] + '%3A00'", "s.start"},
		{"fee", "split(start, '%3A')[0] + '%3A00%3A00'", fullHour},
		{"fee", "string(row.hour) + '%3A00%3A00'", "'20:00'"},
		{"fee", "find(row.slots, #.discount != '100%').start", "'18:00'"},
		{"fee", "find(row.slots, #.discount[0:1] == '2').start", "'18:00'"},
		{"fee", "find(row.slots, #.tag contains store).start", "'19:00'"},
		{"fee", "map(filter(row.slots, #.discount == '20%'), #.start)[0]", "'18:00'"},
		{"fee", "last(map(row.slots, #.discount == '20%' ? #.start : nil))", "'18:00'"},
		{"fee", "row.slots[findIndex(row.slots, #.discount == '20%')].start", "'18:00'"},
		{"fee", "{'100%': '18:30:00'}[row.slots[0].discount]", "'18:30'"},
		{"fee", "{'a%3Ab': '18%3A30%3A00'}[code]", "CASE s.code WHEN 'a:b' THEN time '18:30' END"},
		{"fee", "code == 'a%3Ab' ? start : nil", "CASE s.code WHEN 'a:b' THEN s.start END"},
		{"fee", "start != '19%3A30%3A00' ? start : nil", "nullif(s.start, '19:30')"},
		{"fee", "start[0:2] + ':00:00'", fullHour},
		{"fee", "start[0:2] + '%3A00:00'", fullHour},
		{"fee", "start[0:12]", "s.start"},
		{"fee", "start[0:2] + row.start[2:]", "s.start"},
		{"fee", "code matches '^a%3A' ? start : nil", "CASE s.code WHEN 'a:b' THEN s.start END"},
		{"fee", "row.code == 'a%3Ab' ? start : nil", "CASE s.code WHEN 'a%3Ab' THEN s.start END"},
		{"fee", "code == 'a%3Ab' ? start : '18%3A00%3A00'", "CASE s.code WHEN 'a:b' THEN s.start ELSE '18:00' END"},
		{"fee", "code matches '^a%3A' ? start : '18%3A00%3A00'", "CASE s.code WHEN 'a:b' THEN s.start ELSE '18:00' END"},
		{"fee", "start[0:7] == '19%3A30' ? start[0:7] + '%3A00' : nil", "CASE WHEN s.start = '19:30' THEN s.start END"},
		{"fee", "find([start, '18%3A00%3A00'], # == start)", "s.start"},
		{"fee", "find(['18%3A30%3A00'], # == start) ?? start", "s.start"},
		{"coupon", "code", "s.code"},
		{"coupon", "row.code", "s.code"},
		{"coupon", "code + '%'", "s.code || '%'"},
		{"coupon", "code + '%25'", "s.code || '%'"},
		{"coupon", "row.code + '%'", "s.code || '%'"},
		{"coupon", "row.code + '%25'", "s.code || '%'"},
		{"coupon", "'a%253Ab'", "'a%3Ab'"},
		{"coupon", "trimSuffix(row.code, '%OFF')", "replace(s.code, '%OFF', '')"},
		{"coupon", "split(row.code, '%3A')[0] + '0'", "split_part(s.code, '%3A', 1) || '0'"},
		{"coupon", "code + find(row.slots, #.discount != '100%').discount", "s.code || '20%'"},
		{"label", "code + '%'", "s.code || '%'"},
		{"label", "code[0:20]", "s.code"},
		{"label", "'a%3Ab'", "'a%3Ab'"},
		{"label", "split(code, '%25')[0]", "split_part(s.code, '%', 1)"},
	} {
		sqlJoin, patterns := "coupons j ON j.code", []string{":{7}:<%s>:1", ":<'{7}'>:<%s>:1"}
		switch test.table {
		case "fee":
			sqlJoin = "fees j ON j.start"
		case "label":
			patterns = []string{":<%s>"}
		}
		expected := queryJSON(f.server, "SELECT json_agg(cents ORDER BY id) FROM sales s LEFT JOIN "+sqlJoin+" = "+test.sqlValue)
		for _, from := range salePatterns {
			for _, pattern := range patterns {
				clauses := fmt.Sprintf("join: {j: %q}, top: {limit: 9, by: -row.id}, select: j.cents", test.table+fmt.Sprintf(pattern, test.placeholder))
				assert.Equal(t, expected, f.evaluateView(t, from, clauses), "from=%s %s", from, clauses)
			}
		}
	}
}

func TestEscapeInJoinedResultDoesNotChangeCondition(t *testing.T) {
	t.Parallel()
	f := newSaleFixture(t)
	for condition, sqlCondition := range map[string]string{
		"code == 'a:b'": "s.code = 'a:b'", "lower(code) in ['a:b', 'a0']": "s.code IN ('a:b', 'a0')", "len(code) == 3": "length(s.code) = 3",
	} {
		expected := queryJSON(f.server, "SELECT json_agg(cents ORDER BY id) FROM sales s JOIN fees j ON j.start = CASE WHEN "+sqlCondition+" THEN s.start ELSE '18:00' END")
		for _, constant := range []string{"18:00:00", "18%3A00%3A00"} {
			clauses := fmt.Sprintf(`join: {j: "fee:{7}:<%s ? start : '%s'>:1"}, top: {limit: 9, by: -row.id}, select: j.cents`, condition, constant)
			assert.Equal(t, expected, f.evaluateView(t, salePattern, clauses), clauses)
		}
	}
}

func TestJoinConditionDecodesSelectedKeyPart(t *testing.T) {
	t.Parallel()
	f := newSaleFixture(t)
	const earliestView = "\n  earliest: {from: %q, key: 'earliest:{<store>}', aggregate: {start: min(start)}}"
	configFormat := strings.Replace(saleConfig, "shift, v]", "shift, earliest, v]", 1) + earliestView
	var rows change.Batch
	for key, value := range map[string]string{
		"sale:{7}:18%3A30%3A00:a:1": `{"id":1}`, "sale:{7}:19%3A30%3A00:a:2": `{"id":2}`, "earliest:{7}": `{"start":"18%3A30%3A00"}`,
		"fee:{7}:18%3A00%3A00:1": `{"cents":1}`, "fee:{7}:18%3A30%3A00:1": `{"cents":10}`, "fee:{7}:19%3A30%3A00:1": `{"cents":100}`,
	} {
		rows = rows.AppendSet(1, []byte(key), []byte(value))
	}
	for _, condition := range []string{
		"start == e.start", "!(e.start != start)", "e.start == start", "e.start == '18%3A30%3A00' && start == e.start",
		"start == e.start && e.start[0:7] == '18%3A30'",
	} {
		for _, constant := range []string{"18:00:00", "18%3A00%3A00"} {
			clauses := fmt.Sprintf(`join: {e: "earliest:{<store>}", j: "fee:{7}:<%s ? start : '%s'>:1"}, top: {limit: 9, by: -row.id}, select: j.cents`, condition, constant)
			cfg := f.migrateViews(t, fmt.Sprintf(configFormat, salePattern, clauses, salePattern))
			actual, _ := loadPipeline(cfg.FindTable([]byte("v")).View, rows).ReadRow(new([]byte), []byte("v:all"))
			assert.Equal(t, "[10,1]", string(actual), clauses)
		}
	}
}

func TestTimeRangeIsOrderedAsText(t *testing.T) {
	t.Parallel()
	f := newSaleFixture(t)
	for _, bounds := range [][2]string{{"08:00:00-20:00:00", "09:00:00-10:00:00"}, {"08:00:00-15:00", "09:00:00-10:00"}, {"08:00:00-20:30", "09:00:00-10:30"}} {
		cfg := f.migrateViews(t, fmt.Sprintf(saleConfig, salePattern, `top: {limit: 1, by: row.id}, select: "row.code < '`+bounds[1]+`'"`))
		rows := change.Batch(nil).AppendSet(1, []byte("sale:{7}:18:a:1"), fmt.Appendf(nil, `{"id":1,"code":%q}`, bounds[0]))
		actual, _ := loadPipeline(cfg.FindTable([]byte("v")).View, rows).ReadRow(new([]byte), []byte("v:all"))
		assert.Equal(t, "[true]", string(actual), bounds)
	}
}

func TestOrderAndSearchEqualThoseOfSQL(t *testing.T) {
	t.Parallel()
	f := newSaleFixture(t)
	for _, from := range salePatterns {
		for expression, sqlExpression := range map[string]string{
			"code > 'a0'": "code > 'a0'", "'a%3Ab' <= code": "'a:b' <= code", "code < 'a%253B'": "code < 'a%3B'", "code >= row.code": "true",
			"start >= '18%3A30'": "start >= '18:30'", "max(code, 'a0')": "encode_part(greatest(code, 'a0'))",
			"min([code, 'a0'])": "encode_part(least(code, 'a0'))", "code matches '^a:'": "code ~ '^a:'", "code matches '^[^:]+$'": "code !~ ':'",
			"code matches '^a%3A'": "code ~ '^a:'", "lower(code) matches '^a.b$'": "code ~* '^a.b$'",
			"row.code matches '%3A'": "code ~ '%3A'", "code contains '3A'": "code ~ '3A'", "hasSuffix(code, 'Ab')": "code ~ 'Ab$'",
			"code contains '%3A'": "code ~ ':'", "code startsWith '20%'": "code ~ '^20%'", "start startsWith '18%'": "start < '19:00'",
			"start startsWith start[0:3]": "true", "start[0:indexOf(start, '%3A')]": "left(start::text, 2)", "split(start, '%')[0]": "left(start::text, 2)",
			"row.due < '12:00:00+00'": "due < '12:00:00+00'", "row.due >= '19:00:00+01'": "due >= '19:00:00+01'",
			"string(row.due) < '15:00:00+00'": "due::time < '15:00'", "split(row.email, '@')[1]": "split_part(email, '@', 2)",
			"indexOf(lower(row.email), 'example')": "strpos(email, 'example') - 1",
			"row.due < '15:00:00+00'":              "due < '15:00:00+00'", "row.due > '13:00:00+00'": "due > '13:00:00+00'",
			"row.due < '23:15:00+00'": "due < '23:15:00+00'", "max(row.due, '15:00:00+00')": "greatest(due, '15:00:00+00')",
		} {
			expected := queryJSON(f.server, "SELECT json_agg("+sqlExpression+" ORDER BY id) FROM sales")
			assert.Equal(t, expected, f.evaluateView(t, from, fmt.Sprintf("top: {limit: 9, by: -row.id}, select: %q", expression)), "from=%s %s", from, expression)
		}
		assert.Equal(t, queryJSON(f.server, "SELECT json_agg(id ORDER BY code DESC) FROM sales"), f.evaluateView(t, from, "top: {limit: 9, by: code}, select: row.id"))
		assert.Equal(t, queryJSON(f.server, "SELECT json_build_object('last', encode_part(max(code))) FROM sales"), f.evaluateView(t, from, "aggregate: {last: max(code)}"))
	}
	for expression, expectedCause := range map[string]string{
		"code > start": "text cannot be compared with time", "indexOf(row.email, row.code)": "citext", "code matches '^20%OFF'": "for its escapes",
	} {
		row := f.evaluateView(t, salePattern, fmt.Sprintf("top: {limit: 9, by: -row.id}, select: %q", expression))
		assert.Contains(t, row, expectedCause, expression)
	}
}

func TestNegativeInfinityRanksAsInSQL(t *testing.T) {
	t.Parallel()
	f := newSaleFixture(t)
	const configText = `
paths: {all: {tables: [t, lowest, highest, extremes], budget: 5s}}
postgres: {tables: [{from: t, key: "t:id"}]}
views:
  lowest:   {from: "t:<id>", key: "lowest:all", top: {limit: 2, by: row.score, order: ascending}, select: int(id)}
  highest:  {from: "t:<id>", key: "highest:all", top: {limit: 2, by: "row.score ?? '0'"}, select: int(id)}
  extremes: {from: "t:<id>", key: "extremes:all", aggregate: {low: min(row.score), high: max(row.score)}}`
	const query = `WITH t AS (SELECT id - 1 id, score::%s FROM unnest('{%s}'::text[]) WITH ORDINALITY s (score, id) WHERE score IS NOT NULL)
		SELECT json_build_array(ARRAY(SELECT id FROM t ORDER BY score, id LIMIT 2), ARRAY(SELECT id FROM t ORDER BY score DESC, id LIMIT 2),
			json_build_object('low', min(score), 'high', max(score))) FROM t`
	for columnType, values := range map[string][]string{
		"float8":           {`"-Infinity"`, `"-Infinity"`, `"-Infinity"`, "NULL", "NULL", "-1.5", "3", `"Infinity"`, `"NaN"`},
		`text COLLATE "C"`: {`"-Infinity"`, `"-Infinity"`, "NULL", `""`, `"#1"`, `"-J"`, `"3"`},
	} {
		f.server.Execute("DROP TABLE IF EXISTS t; CREATE TABLE t (id int PRIMARY KEY, score " + columnType + ")")
		cfg := f.migrateViews(t, configText)
		random, scores := rand.New(rand.NewPCG(1, 2)), []string{values[0], "NULL", "NULL", "NULL"}
		var pipelines []*dataflow.Pipeline
		for _, name := range []string{"lowest", "highest", "extremes"} {
			pipelines = append(pipelines, loadPipeline(cfg.FindTable([]byte(name)).View, change.Batch(nil).AppendSet(1, []byte("t:0"), []byte(`{"score":`+values[0]+"}"))))
		}
		for index := freshness.CommitIndex(2); index < 200; index++ {
			id, score := random.IntN(len(scores)), values[random.IntN(len(values))]
			write := change.Change{Index: index, Kind: change.KindSet, Key: fmt.Append(nil, "t:", id), Value: []byte(`{"score":` + score + "}")}
			// NULL stands for an absent row. Row 0 stays, so that the group does.
			if score == "NULL" && id == 0 {
				continue
			} else if score == "NULL" {
				write.Kind, write.Value = change.KindDelete, nil
			}
			scores[id] = score
			var actual []string
			for _, pipeline := range pipelines {
				pipeline.ApplyChanges([]change.Change{write})
				row, _ := pipeline.ReadRow(new([]byte), []byte(pipeline.View.Name+":all"))
				actual = append(actual, string(row))
			}
			expected := queryJSON(f.server, fmt.Sprintf(query, columnType, strings.Join(scores, ",")))
			require.Equal(t, expected, "["+strings.Join(actual, ",")+"]", "type=%s scores=%v", columnType, scores)
		}
	}
}
