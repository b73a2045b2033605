package postgres

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/codec"
	"github.com/betterfield/freshpath/internal/protocol/commit"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/replication/forwarding"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func TestValuesMatchToJSONB(t *testing.T) {
	t.Parallel()
	const rows = `(%d, 9223372036854775807, 12345678901234567890.123456789012345678900, 0.1::float8 + 0.2, true, E'q"\\\n\t\x01é😀', '\x00ff', ' {"a": [1, 2]} ',
		'{"b": 1.50}', '2027-01-07 19:13:25.5+02', '2027-01-07 19:13:25', '2027-01-07', '1 day 2 hours', 'happy', 7, '{{1,NULL},{3,4}}', '{"a,b","NULL",NULL,"",  "q\"x"}', '{sad}', ''),
		(%d, -1, 'NaN', '-Infinity', false, '', '', 'null', '"x"', 'infinity', '0044-03-15 00:00 BC', NULL, NULL, NULL, NULL, '{}', '[2:3]={a,b}', NULL, NULL)`
	f := newFixture(t, `CREATE TYPE mood AS ENUM ('sad', 'happy'); CREATE DOMAIN count AS integer; ALTER DATABASE postgres SET extra_float_digits = 1;
		CREATE TABLE prices (id integer PRIMARY KEY, big bigint, exact numeric, approximate float8, flag boolean, "a ""name""" text, bytes bytea, plain json,
			document jsonb, instant timestamptz, local timestamp, day date, span interval, mood mood, counted count, matrix count[], words text[], moods mood[], empty varchar(5));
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

func TestMappingChangesByRollingRestart(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	previous := f.cfg
	next, err := config.Parse("next.yaml", []byte(`{paths: {prices: {tables: [price, label], budget: 1h}},
  postgres: {tables: [{from: prices, key: "price:sku:store_id", value: cents}, {from: prices, key: "label:sku:store_id"}]}}`))
	require.NoError(t, err)
	require.ErrorContains(t, a.CheckConfig(previous, next, true), "restart each with this file")

	f.cfg = next
	a.stop()
	a = f.startConnector("a")
	a.waitForFailure("with the same mapping")
	b.requireRows("price:{s1}:a", `{"cents":100}`)
	b.stop()
	f.startConnector("b").requireRows("price:a:s1", "100")
	a.requireRows("price:a:s1", "100")
	require.ErrorContains(t, a.CheckConfig(previous, next, false), "the new table label as absent")
	require.NoError(t, a.CheckConfig(previous, next, true))
	require.NoError(t, a.CheckConfig(next, next, false))
}

func TestLargeTransactionsAndRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE prices (id integer PRIMARY KEY, note text)", `max_transaction_size: 1MiB, tables: [{from: prices, key: "price:id", value: note}]`)
	c := f.startConnector("a").waitUntilFresh()
	for _, step := range []struct {
		sql                 string
		rowCount, loadCount int
	}{
		{"INSERT INTO prices SELECT generate_series(1, 20000), 'x'", 20_000, 1},
		{"INSERT INTO prices SELECT generate_series(20001, 70000), 'x'", 70_000, 2},
		{"TRUNCATE prices", 0, 3},
	} {
		f.server.Execute(step.sql)
		values, _ := c.waitUntilFresh().listRows()
		require.Equal(t, step.rowCount, len(values), step.sql)
		require.Equal(t, step.loadCount, c.countLoads("database"), step.sql)
	}

	f.server.Execute("INSERT INTO prices VALUES (1, repeat('x', 5000000)), (2, NULL)")
	insertedAt := freshness.NewMoment(c.env.Clock.Now())
	c.waitForFailure(`the snapshot failed: table=public.prices key="price:1": a row is too large`)
	require.Less(t, c.GetTracker().Load().Newest.Moment, insertedAt)
	f.server.Execute("UPDATE prices SET note = '' WHERE id = 1")
	c.requireRows("price:1", "")
}

func TestOnlySystemRowsCanBeCommitted(t *testing.T) {
	t.Parallel()
	c := newFixture(t, priceTable, priceMapping).startConnector("a").waitUntilFresh()
	commitValue := func(key, value string, version freshness.CommitIndex) (result commit.Result) {
		request := commit.Request{Conditions: []commit.Condition{{Key: []byte(key), Version: version}}, Writes: []commit.Write{{Key: []byte(key), Value: []byte(value)}}}
		batch := forwarding.Batch{Session: 1, Number: 1, FirstPending: 1, Requests: codec.AppendBytes(nil, request.AppendTo(nil))}
		replies := make(chan forwarding.Reply, 1)
		c.CommitBatch(batch.AppendTo(nil), func(reply forwarding.Reply) { replies <- reply })
		decoder := codec.NewDecoder((<-replies).Results)
		require.NoError(t, result.Decode(decoder.ReadBytes()))
		return result
	}
	require.Contains(t, commitValue("price:{s1}:b", "1", 0).Reason, "FCOMMIT, SET, MSET and DEL are not available")
	first := commitValue("_system:settings", "one\x00", 0)
	require.Equal(t, commit.OutcomeCommitted, first.Outcome)
	require.Equal(t, commit.OutcomeConflict, commitValue("_system:settings", "two", 0).Outcome)
	second := commitValue("_system:settings", "three", first.Index)
	value, version, err := c.Get([]byte("_system:settings"))
	require.NoError(t, err)
	require.Equal(t, "three", string(value))
	require.Equal(t, second.Index, version)
}
