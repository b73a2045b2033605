package postgres

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/lookup"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
	"github.com/betterfield/freshpath/internal/write"
)

func TestValuesMatchToJSONB(t *testing.T) {
	t.Parallel()
	const rows = `(%d, 9223372036854775807, 12345678901234567890.123456789012345678900, 0.1::float8 + 0.2, true, E'q"\\\n\t\x01é😀', '\x00ff', ' {"a": [1, 2]} ',
		'{"b": 1.50}', '2027-01-07 19:13:25.5+02', '2027-01-07 19:13:25', '2027-01-07', '1 day 2 hours', 'happy', 7, '{{1,NULL},{3,4}}', '{"a,b","NULL",NULL,"",  "q\"x"}', '{sad}', '',
		'a=>1, "b\"c"=>NULL', ARRAY['k=>v'::hstore], '[sad,happy]', '{[1,3)}', 1234.5, '10.0.0.1/8', '(1,2)', B'101', '12:00+02', 'Ab'),
		(%d, -1, 'NaN', '-Infinity', false, '', '', 'null', '"x"', 'infinity', '0044-03-15 00:00 BC', NULL, NULL, NULL, NULL, '{}', '[2:3]={a,b}', NULL, NULL,
		'', '{}', 'empty', '{}', NULL, NULL, NULL, NULL, NULL, NULL)`
	f := newFixture(t, `CREATE TYPE mood AS ENUM ('sad', 'happy'); CREATE DOMAIN count AS integer; ALTER DATABASE postgres SET extra_float_digits = 1;
		CREATE EXTENSION hstore; CREATE EXTENSION citext; CREATE TYPE mood_range AS RANGE (subtype = mood);
		CREATE TABLE prices (id integer PRIMARY KEY, big bigint, exact numeric, approximate float8, flag boolean, "a ""name""" text, bytes bytea, plain json,
			document jsonb, instant timestamptz, local timestamp, day date, span interval, mood mood, counted count, matrix count[], words text[], moods mood[], empty varchar(5),
			pairs hstore, lists hstore[], mood_range mood_range, ranges int4multirange, amount money, address inet, location point, bits varbit, hour timetz, folded citext);
		INSERT INTO prices VALUES `+fmt.Sprintf(rows, 1, 2), `tables: [{from: prices, key: "price:id"}]`)
	f.url += "&timezone=Asia/Tokyo&datestyle=German"
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("INSERT INTO prices VALUES "+fmt.Sprintf(rows, 3, 4), "ALTER DATABASE postgres SET timezone = 'UTC'")

	values, _ := c.waitUntilFresh().listRows()
	require.Len(t, values, 4)
	for key, value := range values {
		require.True(t, json.Valid([]byte(value)), value)
		expected := pgtest.Query[string](f.server, "SELECT to_jsonb(prices)::text FROM prices WHERE id = "+strings.TrimPrefix(key, "price:"))
		require.Equal(t, expected, pgtest.Query[string](f.server, "SELECT $json$"+value+"$json$::jsonb::text"))
	}
	require.Contains(t, values["price:3"], `"exact":12345678901234567890.123456789012345678900,`)
	require.Equal(t, values["price:1"], strings.Replace(values["price:3"], `"id":3`, `"id":1`, 1), "the snapshot and the stream must agree")
}

func TestKeyUpdatesDeletesAndTruncate(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	c := f.startConnector("a")
	c.requireRows("price:{s1}:a", `{"cents":100}`)

	f.server.Execute("UPDATE prices SET sku = 'b'", "INSERT INTO prices VALUES ('x}:y', 'z', 1), ('x', 'y}:z', 2), ('x%7D:y', 'z', 3)")
	c.requireRows("price:{s1}:b", `{"cents":100}`, "price:{x%7D:y}:z", `{"cents":1}`, "price:{x}:y}:z", `{"cents":2}`, "price:{x%257D:y}:z", `{"cents":3}`)

	before := c.GetPosition()
	f.server.Execute(`BEGIN; INSERT INTO prices VALUES ('s1', 'c', 1); TRUNCATE prices; INSERT INTO prices VALUES ('s1', 'b', 5), ('s1', 'd', 6);
		UPDATE prices SET cents = cents + 1; DELETE FROM prices WHERE sku = 'd'; SAVEPOINT s; DELETE FROM prices; ROLLBACK TO s; COMMIT`)
	floor := freshness.CommitIndex(pgtest.Query[int64](f.server, "SELECT freshpath.get_floor()"))
	require.True(t, c.GetTracker().WaitForPosition(t.Context(), floor))
	values, versions := c.listRows()
	require.Equal(t, map[string]string{"price:{s1}:b": `{"cents":6}`}, values)
	changeCounts := map[string]int{}
	require.NoError(t, c.ReadChanges(before, func(segment change.Segment) bool {
		for next := range segment.Changes.All() {
			if strings.HasPrefix(string(next.Key), "price:") {
				changeCounts[string(next.Key)]++
				require.Equal(t, versions["price:{s1}:b"], next.Index, "one transaction has one index")
				require.Equal(t, 1, changeCounts[string(next.Key)], "key=%s", next.Key)
			}
		}
		return true
	}))
	require.Len(t, changeCounts, 6)
	f.server.Execute("VACUUM FULL prices", "CREATE INDEX ON prices (cents)", "ALTER TABLE prices ADD COLUMN unmapped integer DEFAULT 1")
	c.requireRows("price:{s1}:b", `{"cents":6}`)
	require.Equal(t, 1, c.countLoads("database"))
	require.Equal(t, 1, testutil.CollectAndCount(c.metrics.retainedBytes))
}

func TestUnchangedToastValuesAreKept(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	large := strings.Repeat("x", 20_000)
	for name, test := range map[string]struct{ identity, selection, format string }{
		"object": {"DEFAULT", `columns: [cents, a.note]`, `{"cents":%d,"a.note":"%s"}`},
		"whole":  {"FULL", `columns: [cents, a.note]`, `{"cents":%d,"a.note":"%s"}`},
		"single": {"DEFAULT", `value: a.note`, `%[2]s`},
	} {
		f := newFixture(t, fmt.Sprintf(`CREATE TABLE %[1]s (id text PRIMARY KEY, cents integer, "a.note" text); INSERT INTO %[1]s VALUES ('a', 0, NULL);
			ALTER TABLE %[1]s ALTER "a.note" SET STORAGE EXTERNAL, ALTER id SET STORAGE EXTERNAL, REPLICA IDENTITY %[2]s; UPDATE %[1]s SET "a.note" = '%[3]s'`, name, test.identity, large),
			fmt.Sprintf(`name: %[1]s, tables: [{from: %[1]s, key: "price:id", %[2]s}]`, name, test.selection), server)
		c := f.startConnector("a").waitUntilFresh()
		server.Execute("UPDATE "+name+" SET cents = 1", "UPDATE "+name+" SET cents = 2")
		c.requireRows("price:a", fmt.Sprintf(test.format, 2, large))
		longKey := strings.Repeat("k", 2500)
		server.Execute(fmt.Sprintf(`BEGIN; UPDATE %[1]s SET "a.note" = "a.note" || 'y'; UPDATE %[1]s SET id = '%[2]s'; COMMIT`, name, longKey), "UPDATE "+name+" SET cents = 3")
		c.requireRows("price:"+longKey, fmt.Sprintf(test.format, 3, large+"y"))
		require.Equal(t, 1, c.countLoads("database"), name)
		c.stop()
	}
}

func TestMappingChangesWithTheSettings(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable+orderTable, "tables: ["+orderMapping+"]")
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	first, start := f.cfg, b.GetPosition()
	f.cfg = parseConfig(t, `tables: [{from: prices, key: "price:sku:store_id", value: cents}, `+orderMapping+"]")
	require.ErrorContains(t, a.checkConfig(first, f.cfg, false), "lacks table public.prices")
	require.ErrorContains(t, a.checkConfig(first, parseConfig(t, "name: other, "+priceMapping), true), "postgres.name cannot change")
	f.completeSetup()
	require.NoError(t, a.checkConfig(first, f.cfg, false))
	f.applyConfig(f.cfg)
	b.requireRows("price:a:s1", "100")
	f.applyConfig(parseConfig(t, `tables: [{from: prices, key: "price:{store_id}:sku", columns: [cents]}, `+orderMapping+"]"))
	a.requireRows("price:{s1}:a", `{"cents":100}`)
	f.applyConfig(first)
	a.requireRefusal("it has no mapping")
	a.waitUntil("the deletion of the rows", func() bool {
		values, _, _ := a.readRows()
		return len(values) == 0
	})
	a.requireNoRefusal("order", start)
	b.requireNoRefusal("order", start)
}

func TestTransactionAboveTheLimitReloadsItsTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE prices (id integer PRIMARY KEY, note text)"+orderTable,
		`max_transaction_size: 1MiB, tables: [{from: prices, key: "price:id", value: note}, `+orderMapping+"]")
	c := f.startConnector("a").waitUntilFresh()
	start := c.GetPosition()
	for _, step := range []struct {
		sql                   string
		rowCount, reloadCount int
	}{
		{"INSERT INTO prices SELECT generate_series(1, 20000), 'x'", 20_000, 0},
		{"BEGIN; SAVEPOINT s; INSERT INTO prices SELECT generate_series(20001, 90000), 'x'; ROLLBACK TO s; DELETE FROM prices WHERE id = 1; COMMIT", 19_999, 0},
		{"INSERT INTO prices SELECT generate_series(20001, 70001), 'x'; UPDATE orders SET step = 1", 70_000, 1},
		{"TRUNCATE prices", 0, 2},
	} {
		f.server.Execute(step.sql)
		values, _ := c.waitUntilFresh().listRows()
		require.Equal(t, step.rowCount, len(values), step.sql)
		require.EqualValues(t, step.reloadCount, testutil.ToFloat64(c.metrics.reloadCount.WithLabelValues("price")), step.sql)
	}
	c.requireNoRefusal("order", start)
	f.server.WaitUntil("SELECT stream_txns > 0 AND spill_txns = 0 FROM pg_stat_replication_slots")
}

// requireFailure requires that key has a row failure at the next watermark, or once it has been read again.
func (c *runningConnector) requireFailure(key, expected string) {
	c.f.t.Helper()
	cause, _ := lookup.DecodeRowFailure([]byte(c.waitUntilFresh().listCompleteRows()[key]))
	require.Contains(c.f.t, cause, expected)
}

func (c *runningConnector) listCompleteRows() (values map[string]string) {
	c.f.t.Helper()
	c.waitUntil("the repair of incomplete rows", func() bool {
		values, _ = c.listRows()
		return !slices.Contains(slices.Collect(maps.Values(values)), string(catalog.IncompleteValue))
	})
	return values
}

func TestRowAboveTheLimitRefusesOnlyItsKey(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE prices (id text PRIMARY KEY, a text, b text); INSERT INTO prices VALUES ('1', repeat('a', 3000000), repeat('b', 3000000)), ('2', '', '')",
		`tables: [{from: prices, key: "price:id", columns: [a, b]}]`)
	c := f.startConnector("a")
	c.requireFailure("price:1", "a row of table public.prices cannot be converted: its value has length=6000015")
	require.Equal(t, 1, c.listTableStatuses()[0].FailedRowCount)
	start := c.GetPosition()
	f.server.Execute("UPDATE prices SET a = a || 'a'", "INSERT INTO prices VALUES (repeat('k', 5000))")
	c.requireFailure("price:1", "length=6000016")
	values := c.listCompleteRows()
	require.Len(t, values, 3)
	require.Equal(t, `{"a":"a","b":""}`, values["price:2"])
	require.Equal(t, 2, c.listTableStatuses()[0].FailedRowCount)

	// The stream omits the unchanged b, which the failure does not hold either.
	f.server.Execute("UPDATE prices SET a = ''", "DELETE FROM prices WHERE length(id) > 1")
	expected := map[string]string{"price:1": `{"a":"","b":"` + strings.Repeat("b", 3000000) + `"}`, "price:2": `{"a":"","b":""}`}
	require.True(t, maps.Equal(expected, c.waitUntilFresh().listCompleteRows()))
	require.Empty(t, c.GetDetails()["table_problems"])
	c.requireNoRefusal("price", start)
}

func TestByteWithoutCharacterRefusesOnlyItsKey(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	for encoding, euroSign := range map[string]string{"sql_ascii": "e282ac", "win1252": "80"} {
		server.Execute(fmt.Sprintf("CREATE DATABASE %[1]s TEMPLATE template0 ENCODING %[1]s", encoding))
		database := *server
		database.Database = encoding
		formatText := func(hexadecimal string) string { return `convert_from('\x` + hexadecimal + `', '` + encoding + `')` }
		f := newFixture(t, "CREATE TABLE prices (id integer PRIMARY KEY, note text, unmapped text); INSERT INTO prices VALUES (1, "+formatText("81")+")",
			`name: `+encoding+`, tables: [{from: prices, key: "price:id", columns: [note]}]`, &database)
		c := f.startConnector("a")
		c.requireFailure("price:1", `column "note" is not valid UTF-8`)
		start := c.GetPosition()
		database.Execute("UPDATE prices SET note = " + formatText(euroSign) + ", unmapped = " + formatText("81"))
		c.requireRows("price:1", `{"note":"€"}`)
		database.Execute("UPDATE prices SET note = unmapped")
		c.requireFailure("price:1", `column "note" is not valid UTF-8`)
		c.requireNoRefusal("price", start)
	}
}

func TestStoredGeneratedColumn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable+"; ALTER TABLE prices ADD gross integer GENERATED ALWAYS AS (2 * cents) STORED", `tables: [{from: prices, key: "price:store_id:sku", value: gross}]`)
	if !pgtest.Query[bool](f.server, hasGeneratedSQL) {
		t.Skip("the server does not publish generated columns")
	}
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("UPDATE prices SET cents = 7")
	c.requireRows("price:s1:a", "14")
	f.server.Execute("ALTER TABLE prices ALTER gross SET EXPRESSION AS (3 * cents)")
	c.requireRows("price:s1:a", "21")
}

func TestOnlySystemRowsCanBeCommitted(t *testing.T) {
	t.Parallel()
	c := newFixture(t, priceTable, priceMapping).startConnector("a").waitUntilFresh()
	commitValue := func(key, value string, version freshness.CommitIndex) (result commit.Result) {
		request := commit.Request{Conditions: []commit.Condition{{Key: []byte(key), Version: version}}, Writes: []commit.Write{{Key: []byte(key), Value: []byte(value)}}}
		batch := write.Batch{Session: 1, Number: 1, FirstPending: 1, Requests: codec.AppendBytes(nil, request.AppendTo(nil))}
		replies := make(chan write.Reply, 1)
		c.CommitBatch(batch.AppendTo(nil), func(reply write.Reply) { replies <- reply })
		decoder := codec.NewDecoder((<-replies).Results)
		require.NoError(t, result.Decode(decoder.ReadBytes()))
		return result
	}
	require.Contains(t, commitValue("price:{s1}:b", "1", 0).Reason, "FCOMMIT, SET, MSET and DEL are not available")
	first := commitValue("_system:row", "one\x00", 0)
	require.Equal(t, commit.OutcomeCommitted, first.Outcome)
	require.Equal(t, commit.OutcomeConflict, commitValue("_system:row", "two", 0).Outcome)
	second := commitValue("_system:row", "three", first.Index)
	value, version, err := c.Get([]byte("_system:row"))
	require.NoError(t, err)
	require.Equal(t, "three", string(value))
	require.Equal(t, second.Index, version)
}

func TestBytesWithoutCharacterKeepKeysDistinct(t *testing.T) {
	t.Parallel()
	server := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	server.Execute("CREATE DATABASE windows TEMPLATE template0 ENCODING win1252")
	server.Database = "windows"
	const insertSQL = `INSERT INTO prices VALUES (convert_from('\x%s', 'win1252'), convert_from('\x%s', 'win1252'));`
	f := newFixture(t, "CREATE TABLE prices (id text PRIMARY KEY, note text);"+fmt.Sprintf(insertSQL, "81", "31")+
		fmt.Sprintf(insertSQL, "8d", "32"), `tables: [{from: prices, key: "price:id", value: note}]`, server)
	f.placement.Nodes, f.volatileDisks["a"], f.clusterVersion = f.placement.Nodes[:1], vfs.NewMem(), version.Bindings-1
	f.applyConfig(f.cfg)
	f.startConnector("a").waitUntilFresh().stop()
	f.clusterVersion = version.Bindings
	c := f.startConnector("a")
	c.waitUntilFresh().listRows()
	require.Zero(t, c.countReloads(), "an upgrade loads nothing")
	server.Execute("ALTER PUBLICATION freshpath DROP TABLE prices; ALTER PUBLICATION freshpath ADD TABLE prices")
	c.requireRows("price:\xff\x81", "1", "price:\xff\x8d", "2")
	server.Execute(fmt.Sprintf(insertSQL, "8f", "90"))
	rows, _ := c.waitUntilFresh().listRows()
	require.Len(t, rows, 3)
	require.Contains(t, rows["price:\xff\x8f"], "is not valid UTF-8")
}
