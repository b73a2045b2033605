package postgres

import (
	"fmt"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func TestSchemaChangesReloadTheSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TYPE unit AS ENUM ('kg'); CREATE TABLE prices (id text PRIMARY KEY, cents integer, unit unit); INSERT INTO prices VALUES ('a', 100, 'kg')`,
		`tables: [{from: prices, key: "price:id"}]`)
	c := f.startConnector("a").waitUntilFresh()
	for _, step := range [][2]string{
		{"ALTER TABLE prices ADD COLUMN tax integer DEFAULT 7", `{"id":"a","cents":100,"unit":"kg","tax":7}`},
		{"ALTER TABLE prices ALTER cents TYPE integer USING cents * 2", `{"id":"a","cents":200,"unit":"kg","tax":7}`},
		{"ALTER TYPE unit RENAME VALUE 'kg' TO 'g'", `{"id":"a","cents":200,"unit":"g","tax":7}`},
		{"ALTER TABLE prices RENAME tax TO vat; ALTER TABLE prices DROP unit; UPDATE prices SET vat = 8", `{"id":"a","cents":200,"vat":8}`},
		{"ALTER PUBLICATION freshpath DROP TABLE prices; UPDATE prices SET vat = 9; ALTER PUBLICATION freshpath ADD TABLE prices", `{"id":"a","cents":200,"vat":9}`},
		{"ALTER TABLE prices RENAME TO old; CREATE TABLE prices (id text PRIMARY KEY); INSERT INTO prices VALUES ('a'); ALTER PUBLICATION freshpath ADD TABLE prices", `{"id":"a"}`},
	} {
		before := c.GetPosition()
		f.server.Execute(step[0])
		c.requireRows("price:a", step[1])
		require.ErrorIs(t, c.resumeFrom(before), change.ErrTruncated, "subscribers must reset after %s", step[0])
	}

	f.server.Execute("DROP TABLE prices")
	droppedAt := freshness.NewMoment(c.env.Clock.Now())
	c.waitForFailure("table prices does not exist")
	require.Less(t, c.GetTracker().Load().Newest.Moment, droppedAt)
}

func TestFloorAfterDDLIsNotAnsweredInTheOldShape(t *testing.T) {
	t.Parallel()
	// The function holds a heartbeat between its snapshot and its WAL record while advisory lock 1 is taken.
	f := newFixture(t, priceTable+`; ALTER DATABASE postgres SET search_path = public, pg_catalog;
		CREATE FUNCTION public.pg_logical_emit_message(boolean, text, bytea) RETURNS pg_lsn LANGUAGE plpgsql AS
		'BEGIN PERFORM pg_advisory_xact_lock_shared(1); RETURN pg_catalog.pg_logical_emit_message($1, $2, $3); END'`, priceMapping)
	c := f.startConnector("a").waitUntilFresh()
	conn := f.connect("SELECT pg_advisory_lock(1)")
	f.server.WaitUntil("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'advisory')")
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE integer USING cents * 2")
	floor := freshness.CommitIndex(pgtest.Query[int64](f.server, "SELECT freshpath.get_floor()"))
	require.NoError(t, conn.Close(t.Context()))

	require.True(t, c.GetTracker().WaitForPosition(t.Context(), floor))
	values, _ := c.listRows()
	require.Equal(t, map[string]string{"price:{s1}:a": `{"cents":200}`}, values)
}

// Without its transaction's DDL, the changed row would be published beside rows in the old shape.
func TestChangeInDDLTransactionWaitsUntilTheDDLIsVisible(t *testing.T) {
	t.Parallel()
	primary := pgtest.StartServer(t, pgtest.ConnectorSettings...)
	standby := primary.StartStandby("standby")
	primary.Execute("ALTER SYSTEM SET synchronous_standby_names = standby", "SELECT pg_reload_conf()")
	primary.WaitUntil("SELECT EXISTS (SELECT FROM pg_stat_replication WHERE sync_state = 'sync')")
	f := newFixture(t, priceTable, priceMapping, primary)
	c := f.startConnector("a").waitUntilFresh()

	// The commit waits for the standby to apply it, and heartbeats only for the standby to flush them.
	standby.Execute("SELECT pg_wal_replay_pause()")
	standby.WaitUntil("SELECT pg_get_wal_replay_pause_state() = 'paused'")
	conn := f.connect("SET synchronous_commit = remote_apply; BEGIN; INSERT INTO prices VALUES ('s1', 'b', 1); ALTER TABLE prices ALTER cents TYPE integer USING cents * 2")
	committed := make(chan error, 1)
	go func() {
		_, err := conn.Exec(t.Context(), "COMMIT")
		committed <- err
	}()
	primary.WaitUntil(fmt.Sprintf("SELECT wait_event = 'SyncRep' FROM pg_stat_activity WHERE pid = %d", conn.PgConn().PID()))
	time.Sleep(500 * time.Millisecond)
	values, _ := c.listRows()
	require.Equal(t, map[string]string{"price:{s1}:a": `{"cents":100}`}, values)

	standby.Execute("SELECT pg_wal_replay_resume()")
	require.NoError(t, <-committed)
	c.requireRows("price:{s1}:a", `{"cents":200}`, "price:{s1}:b", `{"cents":2}`)
}

// A rewrite makes a table look empty to an older snapshot, and one for an unmapped column keeps the fingerprint.
func TestTableRewriteDuringTheSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	waitUntilBlocking := func(conn *pgx.Conn) {
		f.server.WaitUntil(fmt.Sprintf("SELECT EXISTS (SELECT FROM pg_stat_activity WHERE %d = ANY (pg_blocking_pids(pid)))", conn.PgConn().PID()))
	}
	// The creation of a slot waits twice for the transactions in progress. A third one commits after its snapshot.
	blocker := f.connect("BEGIN; SELECT pg_current_xact_id()")
	c := f.startConnector("a")
	for _, sql := range []string{"BEGIN; SELECT pg_current_xact_id()", "BEGIN; ALTER TABLE prices ADD COLUMN unmapped float8 DEFAULT random()", "SELECT"} {
		waitUntilBlocking(blocker)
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
