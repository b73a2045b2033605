package postgres

import (
	"fmt"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/config"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/catalog"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func TestSchemaChangesReloadOnlyTheirTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TYPE unit AS ENUM ('kg'); CREATE TABLE prices (id text PRIMARY KEY, cents integer, unit unit); INSERT INTO prices VALUES ('a', 100, 'kg')`+orderTable,
		`tables: [{from: prices, key: "price:id"}, `+orderMapping+"]")
	c := f.startConnector("a").waitUntilFresh()
	start := c.GetPosition()
	f.connect("BEGIN; UPDATE orders SET step = 1")
	for _, step := range [][2]string{
		{"ALTER TABLE prices ADD COLUMN tax integer DEFAULT 7", `{"id":"a","cents":100,"unit":"kg","tax":7}`},
		{"ALTER TABLE prices ALTER cents TYPE integer USING cents * 2", `{"id":"a","cents":200,"unit":"kg","tax":7}`},
		{"ALTER TYPE unit RENAME VALUE 'kg' TO 'g'", `{"id":"a","cents":200,"unit":"g","tax":7}`},
		{"ALTER TABLE prices RENAME tax TO vat; ALTER TABLE prices DROP unit; UPDATE prices SET vat = 8", `{"id":"a","cents":200,"vat":8}`},
		{"ALTER PUBLICATION freshpath DROP TABLE prices; UPDATE prices SET vat = 9; ALTER PUBLICATION freshpath ADD TABLE prices", `{"id":"a","cents":200,"vat":9}`},
		{"ALTER TABLE prices RENAME TO old; CREATE TABLE prices (id text PRIMARY KEY); INSERT INTO prices VALUES ('a'); ALTER PUBLICATION freshpath ADD TABLE prices", `{"id":"a"}`},
	} {
		f.server.Execute(step[0])
		c.requireRows("price:a", step[1])
	}

	f.server.Execute("DROP TABLE prices")
	c.requireRefusal("table prices does not exist")
	require.Equal(t, []tableStatus{{Table: "price", State: stateBlocked, Cause: "table prices does not exist"}}, c.waitUntilFresh().GetDetails()["table_problems"])
	c.requireNoRefusal("order", start)
}

// formatMessageHook returns SQL after which each heartbeat and patch first runs the PL/pgSQL statement.
func formatMessageHook(statement string) string {
	return `; ALTER FUNCTION pg_logical_emit_message(boolean, text, bytea, boolean) RENAME TO emit_message;
		CREATE FUNCTION pg_catalog.pg_logical_emit_message(boolean, text, bytea) RETURNS pg_lsn LANGUAGE plpgsql AS
		$$BEGIN ` + statement + `; RETURN emit_message($1, $2, $3); END$$`
}

func TestFloorAfterDDLIsNotAnsweredInTheOldShape(t *testing.T) {
	t.Parallel()
	// The function holds a heartbeat between its snapshot and its WAL record while advisory lock 1 is taken.
	f := newFixture(t, priceTable+formatMessageHook("PERFORM pg_advisory_xact_lock_shared(1)"), priceMapping)
	c := f.startConnector("a").waitUntilFresh()
	conn := f.connect("SELECT pg_advisory_lock(1)")
	f.server.WaitUntil("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'advisory')")
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE integer USING cents * 2")
	// This stands for the confirmations of another connector.
	confirmer, caller := f.connect("SELECT"), f.connect("SELECT")
	var floor freshness.CommitIndex
	floorErr := make(chan error, 1)
	go func() { floorErr <- caller.QueryRow(t.Context(), floorSQL).Scan(&floor) }()
	c.waitUntil("the floor", func() bool {
		f.execute(confirmer, "SELECT setval('freshpath.confirmed_index', (pg_current_wal_insert_lsn() - '0/0')::bigint + index_offset) FROM freshpath.state")
		return len(floorErr) > 0
	})
	require.NoError(t, <-floorErr)
	require.NoError(t, conn.Close(t.Context()))

	require.True(t, c.GetTracker().WaitForPosition(t.Context(), floor))
	values, _ := c.listRows()
	require.Equal(t, map[string]string{"price:{s1}:a": `{"cents":200}`}, values)
}

// Without its transaction's DDL, the changed row would be published beside rows in the old shape.
func TestChangeInDDLTransactionWaitsUntilTheDDLIsVisible(t *testing.T) {
	t.Parallel()
	f, standby := newFixtureWithStandby(t, priceTable)
	c := f.startConnector("a").waitUntilFresh()

	finishCommit := f.startHiddenCommit(standby, "INSERT INTO prices VALUES ('s1', 'b', 1); ALTER TABLE prices ALTER cents TYPE integer USING cents * 2")
	time.Sleep(500 * time.Millisecond)
	values, _ := c.listRows()
	require.Equal(t, map[string]string{"price:{s1}:a": `{"cents":100}`}, values)

	finishCommit()
	c.requireRows("price:{s1}:a", `{"cents":200}`, "price:{s1}:b", `{"cents":2}`)
}

// A rewrite makes a table look empty to an older snapshot, and one for an unmapped column causes no reload by itself.
func TestTableRewriteDuringTheSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	// The creation of a slot waits twice for the transactions in progress. A third one commits after its snapshot.
	blocker := f.connect("BEGIN; SELECT pg_current_xact_id()")
	c := f.startConnector("a")
	for _, sql := range []string{"BEGIN; SELECT pg_current_xact_id()", "BEGIN; ALTER TABLE prices ADD COLUMN unmapped float8 DEFAULT random()", "SELECT"} {
		f.waitUntilBlocking(blocker)
		next := f.connect(sql)
		_, err := blocker.Exec(t.Context(), "COMMIT")
		require.NoError(t, err)
		blocker = next
	}
	c.requireRows("price:{s1}:a", `{"cents":100}`)
}

func TestUndoneChangesOfTheKeyCauseReload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE prices (id integer PRIMARY KEY, sku text NOT NULL, cents integer); INSERT INTO prices VALUES (1, 'a', 100)",
		`tables: [{from: prices, key: "price:id:sku", value: cents}]`)
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("ALTER TABLE prices REPLICA IDENTITY DEFAULT; UPDATE prices SET sku = 'b'; ALTER TABLE prices REPLICA IDENTITY FULL")
	c.requireRows("price:1:b", "100")
	f.server.Execute("ALTER TABLE prices DROP CONSTRAINT prices_pkey; INSERT INTO prices VALUES (1, 'b', 5); DELETE FROM prices WHERE cents = 5; ALTER TABLE prices ADD PRIMARY KEY (id)")
	c.requireRows("price:1:b", "100")
}

// When the stream reaches the swap, the table has the identity FULL again, but for another reason.
func TestKeySwapIsDetectedByLaggingStream(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; INSERT INTO prices VALUES (2, 200)", plainMapping)
	c := f.startConnector("a").waitUntilFresh()
	sender := pgtest.Query[int](f.server, "SELECT pid FROM pg_stat_replication")
	require.NoError(t, syscall.Kill(sender, syscall.SIGSTOP))
	defer func() { _ = syscall.Kill(sender, syscall.SIGCONT) }()
	for _, sql := range []string{
		"ALTER TABLE prices DROP CONSTRAINT prices_pkey, REPLICA IDENTITY FULL; UPDATE prices SET id = 3 - id; ALTER TABLE prices ADD PRIMARY KEY (id), REPLICA IDENTITY DEFAULT",
		"ALTER TABLE prices REPLICA IDENTITY FULL",
	} {
		f.server.Execute(sql)
		// Each heartbeat uses a transaction ID, and is followed by an inspection.
		const nextSQL = "SELECT pg_snapshot_xmax(pg_current_snapshot())::text::bigint"
		f.server.WaitUntil(fmt.Sprint(nextSQL, " > ", pgtest.Query[int64](f.server, nextSQL)+5))
	}
	require.NoError(t, syscall.Kill(sender, syscall.SIGCONT))
	c.requireRows("price:1", "200", "price:2", "100")
}

func newFixtureWithStandby(t *testing.T, schema string) (*fixture, *pgtest.Server) {
	primary := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	standby := primary.StartStandby("standby")
	primary.Execute("ALTER SYSTEM SET synchronous_standby_names = standby", "SELECT pg_reload_conf()")
	primary.WaitUntil("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')")
	return newFixture(t, schema, priceMapping, primary), standby
}

// startHiddenCommit leaves the commit of sql waiting for standby to apply it. Other commits wait only for its flush.
func (f *fixture) startHiddenCommit(standby *pgtest.Server, sql string) (finishCommit func()) {
	standby.Execute("SELECT pg_wal_replay_pause()")
	standby.WaitUntil("SELECT pg_get_wal_replay_pause_state() = 'paused'")
	conn := f.connect("SET synchronous_commit = remote_apply")
	committed := make(chan error, 1)
	go func() {
		_, err := conn.Exec(f.t.Context(), sql)
		committed <- err
	}()
	f.server.WaitUntil(fmt.Sprintf("SELECT wait_event = 'SyncRep' FROM pg_stat_activity WHERE pid = %d", conn.PgConn().PID()))
	return func() {
		standby.Execute("SELECT pg_wal_replay_resume()")
		require.NoError(f.t, <-committed)
	}
}

func TestHiddenChangeOfThePublicationRefusesTheTable(t *testing.T) {
	t.Parallel()
	f, standby := newFixtureWithStandby(t, priceTable)
	c := f.startConnector("a").waitUntilFresh()
	finishCommit := f.startHiddenCommit(standby, "ALTER PUBLICATION freshpath DROP TABLE prices")
	f.server.Execute("UPDATE prices SET cents = 101")
	c.requireRefusal("a transaction in progress changes the partitions of table public.prices, or how")
	finishCommit()
	c.requireRefusal("lacks table public.prices")

	// The stream omits this update, although it commits after the table has returned.
	writer := f.connect("BEGIN; UPDATE prices SET cents = 102")
	f.completeSetup()
	c.waitUntil("the wait for the writer", func() bool {
		return strings.Contains(fmt.Sprint(c.GetDetails()), fmt.Sprint("with pid ", writer.PgConn().PID()))
	})
	_, err := writer.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	c.requireRows("price:{s1}:a", `{"cents":102}`)
}

func TestHiddenDetachmentRefusesTheTable(t *testing.T) {
	t.Parallel()
	f, standby := newFixtureWithStandby(t, strings.Replace(priceTable, ";", " PARTITION BY LIST (store_id); CREATE TABLE part PARTITION OF prices FOR VALUES IN ('s1');", 1))
	c := f.startConnector("a").waitUntilFresh()
	finishCommit := f.startHiddenCommit(standby, "ALTER TABLE prices DETACH PARTITION part CONCURRENTLY")
	f.server.Execute("UPDATE prices SET cents = 101")
	c.requireRefusal("a transaction in progress changes")
	finishCommit()
	c.requireRows()
}

func TestUndoneDDLDoesNotCorruptRows(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE prices (id integer NOT NULL, cents integer, cost integer); CREATE UNIQUE INDEX identity ON prices (id);
		INSERT INTO prices VALUES (1, 10, 0), (2, 20, 0)`, `tables: [{from: prices, key: "price:id", value: cents}]`)
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute(`DROP INDEX identity; ALTER TABLE prices REPLICA IDENTITY FULL; UPDATE prices SET id = 3 - id;
		CREATE UNIQUE INDEX identity ON prices (id); ALTER TABLE prices REPLICA IDENTITY USING INDEX identity`)
	c.requireRows("price:1", "20", "price:2", "10")
	const swapNames = "ALTER TABLE prices RENAME cents TO other; ALTER TABLE prices RENAME cost TO cents; ALTER TABLE prices RENAME other TO cost;"
	f.server.Execute(swapNames + "UPDATE prices SET cents = 5;" + swapNames)
	c.requireRows("price:1", "20", "price:2", "10")
}

func TestDDLThatAltersNoValueCausesNoReload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TYPE region AS ENUM ('east'); CREATE TABLE prices (unmapped integer, id varchar(5) PRIMARY KEY, cents integer, region region);
		INSERT INTO prices VALUES (0, 'a', 0, 'east')`, `tables: [{from: prices, key: "price:id", columns: [cents, region]}]`)
	c := f.startConnector("a").waitUntilFresh()
	start := c.GetPosition()
	f.server.Execute("ALTER TYPE region ADD VALUE 'west'", "UPDATE prices SET region = 'west'")
	for i, sql := range []string{
		"ALTER TABLE prices ALTER cents SET STATISTICS 500", "ALTER TABLE prices ALTER cents SET DEFAULT 1", "GRANT SELECT (cents) ON prices TO PUBLIC",
		"ALTER TABLE prices ALTER cents SET NOT NULL", "ALTER TABLE prices ALTER id TYPE varchar(9)", "ALTER TABLE prices ALTER id TYPE text",
		"ALTER TABLE prices RENAME unmapped TO unused", "ALTER TABLE prices DROP unused", "ALTER TABLE prices ADD noise float8 DEFAULT random()",
		"REINDEX TABLE CONCURRENTLY prices", "VACUUM FULL ANALYZE prices", "ALTER TABLE prices REPLICA IDENTITY FULL", "ALTER TYPE region RENAME TO area",
		"CREATE UNIQUE INDEX ON prices (id)", "ALTER TABLE prices DROP CONSTRAINT prices_pkey", "ALTER TABLE prices ADD PRIMARY KEY (id)",
		"ALTER TABLE prices ENABLE ROW LEVEL SECURITY", "CREATE TABLE other (id integer PRIMARY KEY); ALTER PUBLICATION freshpath ADD TABLE other",
	} {
		t.Log(sql)
		f.server.Execute(sql, fmt.Sprint("UPDATE prices SET cents = ", i))
		c.requireRows("price:a", fmt.Sprintf(`{"cents":%d,"region":"west"}`, i))
		c.requireNoRefusal("price", start)
	}
}

// The update sends cents at a position that no inspection sees.
func TestUpdateBetweenDroppedColumnsCausesNoReload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE prices (id integer PRIMARY KEY, first integer, second integer, cents integer); INSERT INTO prices VALUES (1)", plainMapping)
	c := f.startConnector("a").waitUntilFresh()
	start := c.GetPosition()
	f.server.Execute("ALTER TABLE prices DROP first; UPDATE prices SET cents = 2; ALTER TABLE prices DROP second")
	c.requireRows("price:1", "2")
	c.requireNoRefusal("price", start)
}

// No heartbeat notices a new index of a partition, so only the connector that starts later inspects it.
func TestConnectorsAgreeAfterPartitionIsReindexed(t *testing.T) {
	t.Parallel()
	f := newFixture(t, partitionedTable, plainMapping)
	a := f.startConnector("a").waitUntilFresh()
	start, sequence := a.GetPosition(), a.tables.Load()["price"].Sequence
	f.server.Execute("REINDEX TABLE CONCURRENTLY one")
	b := f.startConnector("b")
	for range 10 {
		a.waitUntilFresh()
		b.waitUntilFresh()
	}
	require.LessOrEqual(t, a.tables.Load()["price"].Sequence, sequence+1)
	a.requireNoRefusal("price", start)
}

func TestChangeOfSearchPathReloadsTheTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; CREATE SCHEMA v2; CREATE TABLE v2.prices (LIKE prices INCLUDING ALL); INSERT INTO v2.prices VALUES (1, 200)", plainMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	f.server.Execute("ALTER PUBLICATION freshpath ADD TABLE v2.prices")
	c := f.startConnector("a").waitUntilFresh()
	for _, step := range [][2]string{
		{"ALTER DATABASE postgres SET search_path = v2, public", "200"},
		{`ALTER ROLE postgres SET search_path = "$user", public`, "100"},
		{"ALTER ROLE postgres RESET search_path", "200"},
		{"ALTER DATABASE postgres RESET search_path", "100"},
	} {
		f.server.Execute(step[0])
		c.requireRows("price:1", step[1])
	}
	f.server.ChangeSetting("search_path", "v2")
	c.waitUntil("the reload", func() bool {
		values, _ := c.listRows()
		return values["price:1"] == "200"
	})
	require.Equal(t, 1, c.countLoads("database"))
}

// All sessions would end at once, and so take a snapshot while a connector is down.
func TestChangeOfSearchPathKeepsTheSession(t *testing.T) {
	t.Parallel()
	for table, action := range map[string]string{"prices": "SET search_path = extensions, public", "public.prices": "RESET search_path"} {
		f := newFixture(t, plainTable+"; ALTER DATABASE postgres SET search_path = public", strings.Replace(plainMapping, "prices", table, 1))
		c := f.startConnector("a").waitUntilFresh()
		session, start := c.streaming.Load(), c.GetPosition()
		f.server.Execute("ALTER DATABASE postgres " + action)
		require.Same(t, session, c.waitUntilFresh().streaming.Load(), action)
		c.requireNoRefusal("price", start)
	}
}

func TestPartitionedTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE prices (id integer PRIMARY KEY, cents integer) PARTITION BY RANGE (id); CREATE TABLE low PARTITION OF prices FOR VALUES FROM (0) TO (10);
		CREATE TABLE high (cents integer, id integer NOT NULL); INSERT INTO low VALUES (1, 1); INSERT INTO high VALUES (3, 21)`, `tables: [{from: prices, key: "price:id", value: cents}]`)
	c := f.startConnector("a").waitUntilFresh()
	start := c.GetPosition()
	f.server.Execute("CREATE TABLE middle PARTITION OF prices FOR VALUES FROM (10) TO (20)")
	c.requireRows("price:1", "1")
	f.server.Execute("UPDATE prices SET id = 11", "INSERT INTO prices VALUES (2, 2)")
	c.requireRows("price:11", "1", "price:2", "2")
	c.requireNoRefusal("price", start)
	f.server.Execute("ALTER TABLE prices ATTACH PARTITION high FOR VALUES FROM (20) TO (30)")
	c.requireRows("price:11", "1", "price:2", "2", "price:21", "3")
	f.server.Execute("ALTER TABLE prices DETACH PARTITION low CONCURRENTLY", "UPDATE prices SET cents = 4")
	c.requireRows("price:11", "4", "price:21", "4")
	f.server.Execute("TRUNCATE middle")
	c.requireRows("price:21", "4")

	f.cfg = parseConfig(t, `tables: [{from: high, key: "price:id", value: cents}]`)
	f.completeSetup()
	f.applyConfig(f.cfg)
	f.server.Execute("ALTER PUBLICATION freshpath SET (publish_via_partition_root)")
	c.requireRefusal("publish_via_partition_root")
	f.server.Execute("UPDATE prices SET cents = 5")
	f.completeSetup()
	c.requireRows("price:21", "5")
}

func TestViewFieldsAreCheckedAgainstTheSchema(t *testing.T) {
	t.Parallel()
	parseWithView := func(field string) *config.Config {
		cfg, err := config.Parse("view.yaml", []byte(`{paths: {prices: {tables: [price, cheap], budget: 5s}}, postgres: {tables: [{from: prices, key: "price:store_id:sku"}]},
  views: {cheap: {from: "price:<id>", key: "cheap:<id>", where: "row.`+field+` < 5", select: {sku: row.sku}}}}`))
		require.NoError(t, err)
		return cfg
	}
	f := newFixture(t, priceTable, priceMapping)
	f.cfg = parseWithView("cents")
	const expected = `view.yaml:2: views.cheap.where: expression "row.cnets < 5", column 5: row has no field "cnets"; did you mean "cents"?`
	findings, err := Check(t.Context(), f.url, parseWithView("cnets"), 1)
	require.NoError(t, err)
	require.ErrorContains(t, catalog.JoinProblems(findings), expected)
	c := f.startConnector("a").waitUntilFresh()
	require.ErrorContains(t, c.checkConfig(f.cfg, parseWithView("cnets"), false), expected)

	f.server.Execute("ALTER TABLE prices RENAME cents TO amount")
	c.requireRows("price:s1:a", `{"store_id":"s1","sku":"a","amount":100}`)
	require.Regexp(t, `^\[\{cheap blocked the definition of view cheap needs an edit.*row has no field "cents"`, fmt.Sprint(c.GetDetails()["table_problems"]))
	require.NoError(t, c.checkConfig(f.cfg, parseWithView("amount"), false))
	position := c.GetPosition()
	f.applyConfig(parseWithView("amount"))
	c.requireNoRefusal("price", position)
	require.Empty(t, c.GetDetails()["table_problems"])
}
