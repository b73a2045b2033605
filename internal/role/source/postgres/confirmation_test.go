package postgres

import (
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

const (
	floorSQL     = "SELECT freshpath.get_floor()"
	floorTimeout = 5 * time.Second
)

func TestFloorAfterMemoryRollbackExceedsLostCommits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	c := f.startConnector("a").waitUntilFresh()
	// The backup follows a shutdown, so it has the sequence's value, as a memory snapshot does.
	diverge := f.startDivergence()
	f.server.Execute("SELECT pg_switch_wal()")
	c.requireRows("price:{s1}:a", `{"cents":666}`)
	c.isCutOff.Store(true)
	diverge(false)
	published := c.GetPosition()
	f.server.Execute(restoreVerificationSQL, "UPDATE prices SET cents = 101")
	oldSnapshot, writer := f.connect("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM freshpath.state"), f.connect("SELECT")
	var call sync.WaitGroup
	call.Go(func() {
		var floor freshness.CommitIndex
		startedAt := time.Now()
		if err := writer.QueryRow(t.Context(), floorSQL).Scan(&floor); time.Since(startedAt) < floorTimeout {
			assert.NoError(t, err)
			assert.Greater(t, floor, published)
		}
	})
	c.isCutOff.Store(false)
	call.Wait()
	requireReset(c, published, `{"cents":101}`)
	_, err := oldSnapshot.Exec(t.Context(), floorSQL)
	require.ErrorContains(t, err, "no freshpath connector has verified")
}

func TestFloorNeedsAConfirmation(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	f.startConnector("a").waitUntilFresh().stop()
	f.server.WaitUntil("SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE starts_with(application_name, 'freshpath__'))")
	conn := f.connect("UPDATE prices SET cents = 101")
	_, err := conn.Exec(t.Context(), floorSQL)
	require.ErrorContains(t, err, "no freshpath connector has verified")
	_, err = conn.Exec(t.Context(), floorSQL)
	require.ErrorContains(t, err, "waited for 0 s")
}

func TestFloorIsRefusedBeforeTheCommit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	c, conn := f.startConnector("a").waitUntilFresh(), f.connect("SELECT")
	for _, sql := range []string{
		"BEGIN; UPDATE prices SET cents = 101",
		"BEGIN; SAVEPOINT nested; UPDATE prices SET cents = 101; RELEASE nested",
	} {
		f.execute(conn, sql)
		_, err := conn.Exec(t.Context(), floorSQL)
		require.ErrorContains(t, err, "call get_floor after COMMIT (SQLSTATE 25001)", sql)
		f.execute(conn, "COMMIT")
	}
	for _, sql := range []string{
		"UPDATE prices SET cents = 101 RETURNING freshpath.get_floor()",
		"UPDATE prices SET cents = 101; " + floorSQL,
		"WITH updated AS (UPDATE prices SET cents = 101) " + floorSQL,
		"INSERT INTO prices VALUES (2, freshpath.get_floor() % 100)",
	} {
		_, err := conn.Exec(t.Context(), sql)
		require.ErrorContains(t, err, "call get_floor after COMMIT", sql)
	}
	c.requireRows("price:1", "100")
	// A driver without autocommit asks for the floor of one commit in the transaction of the next.
	f.execute(conn, "BEGIN; UPDATE prices SET cents = 101; COMMIT AND CHAIN; TABLE prices; "+floorSQL+"; UPDATE prices SET cents = 102; COMMIT")
	c.requireRows("price:1", "102")
}

func TestFloorWaitsUntilTheStandbyHasItsPosition(t *testing.T) {
	t.Parallel()
	f, standby := newFixtureWithStandby(t, priceTable)
	f.startConnector("a").waitUntilFresh()
	writer := f.connect("BEGIN; CREATE TABLE filler (id integer)")
	for range 20 {
		f.execute(writer, "INSERT INTO filler SELECT generate_series(1, 1000)")
		floor := pgtest.Query[int64](f.server, "SELECT freshpath.get_floor() - index_offset FROM freshpath.state")
		require.LessOrEqual(t, floor, pgtest.Query[int64](standby, "SELECT (pg_last_wal_receive_lsn() - '0/0')::bigint"))
	}
}

func TestFloorIsAvailableWhileASnapshotWaits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	transaction := f.connect("BEGIN; SELECT pg_current_xact_id()")
	c := f.startConnector("a")
	f.waitUntilBlocking(transaction)
	f.server.Execute("UPDATE prices SET cents = 101")
	startedAt := time.Now()
	f.execute(f.connect("SET default_transaction_read_only = on"), floorSQL)
	require.Less(t, time.Since(startedAt), floorTimeout)
	f.execute(transaction, "COMMIT")
	c.requireRows("price:{s1}:a", `{"cents":101}`)
}

func TestFloorUpgradeCoversTheRoleOfEachConnector(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable+`; CREATE ROLE "Reader" LOGIN REPLICATION; CREATE ROLE guest`, priceMapping)
	administratorURL := f.url
	f.url = strings.Replace(f.url, "postgres@", "Reader@", 1)
	f.completeSetup()
	f.server.Execute("DROP SEQUENCE freshpath.confirmed_index", "GRANT SELECT ON freshpath.state TO guest")
	c := f.startConnector("a").waitUntilFresh()
	running := c.streaming.Load()
	f.url = administratorURL
	f.completeSetup()
	require.Same(t, running, c.waitUntilFresh().streaming.Load())
	require.False(t, pgtest.Query[bool](f.server, "SELECT has_sequence_privilege('guest', 'freshpath.confirmed_index', 'UPDATE')"))
}

func TestCheckUpgradesGetFloorBesideRunningConnector(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable+"; CREATE ROLE reader LOGIN REPLICATION", priceMapping)
	f.url = strings.Replace(f.url, "postgres@", "reader@", 1)
	f.completeSetup()
	f.server.Execute("DROP SEQUENCE freshpath.confirmed_index",
		"CREATE OR REPLACE FUNCTION freshpath.get_floor() RETURNS bigint RETURN 0")
	script, hasError := f.check(2)
	require.True(t, hasError)
	require.Contains(t, script, "is from an earlier release")
	c := f.startConnector("a").waitUntilFresh()
	running := c.streaming.Load()
	f.server.RunScript(script)
	f.server.WaitUntil("SELECT is_called FROM freshpath.confirmed_index")
	require.Greater(t, pgtest.Query[freshness.CommitIndex](f.server, floorSQL), c.GetTracker().GetLineage().GetStart())
	require.Same(t, running, c.waitUntilFresh().streaming.Load())
	script, _ = f.check(2)
	require.NotRegexp(t, statementPattern, script)

	// A standby cannot read an unlogged sequence.
	output, err := exec.Command("pg_dump", pgtest.FormatURL(f.server.StartStandby("standby"))).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

// The zeroed page is what a promotion can leave on PostgreSQL 17.10.
func TestConnectorRepairsDamagedSequence(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; CREATE ROLE reader LOGIN REPLICATION", plainMapping)
	f.url = strings.Replace(f.url, "postgres@", "reader@", 1)
	f.completeSetup()
	path := pgtest.Query[string](f.server, "SELECT current_setting('data_directory') || '/' || pg_relation_filepath('freshpath.confirmed_index')")
	f.server.Stop()
	require.NoError(t, os.WriteFile(path, make([]byte, 8192), 0o600))
	f.server.Start()
	f.startConnector("a").requireRows("price:1", "100")
	f.server.Execute(floorSQL)
}
