package postgres

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

const floorSQL = "SELECT freshpath.get_floor()"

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
	oldSnapshot := f.connect("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT FROM freshpath.state")
	_, err := f.connect("SELECT").Exec(t.Context(), floorSQL)
	require.ErrorContains(t, err, "no freshpath connector has verified")

	c.isCutOff.Store(false)
	requireReset(c, published, `{"cents":101}`)
	require.Greater(t, pgtest.Query[freshness.CommitIndex](f.server, floorSQL), published)
	_, err = oldSnapshot.Exec(t.Context(), floorSQL)
	require.ErrorContains(t, err, "no freshpath connector has verified")
}

func TestFloorIsAvailableWhileASnapshotWaits(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	transaction := f.connect("BEGIN; SELECT pg_current_xact_id()")
	c := f.startConnector("a")
	f.waitUntilBlocking(transaction)
	f.server.Execute("UPDATE prices SET cents = 101")
	f.execute(f.connect("SET default_transaction_read_only = on"), floorSQL)
	f.execute(transaction, "COMMIT")
	c.requireRows("price:{s1}:a", `{"cents":101}`)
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
	// Connectors of an earlier release send no confirmation.
	f.server.RunScript(script)
	f.server.Execute(floorSQL, "DROP SEQUENCE freshpath.confirmed_index")

	c := f.startConnector("a").waitUntilFresh()
	running := c.streaming.Load()
	f.server.RunScript(script)
	f.server.WaitUntil("SELECT is_called FROM freshpath.confirmed_index")
	require.Greater(t, pgtest.Query[freshness.CommitIndex](f.server, floorSQL), c.GetTracker().GetLineage().GetStart())
	require.Same(t, running, c.waitUntilFresh().streaming.Load())
	_, hasError = f.check(2)
	require.False(t, hasError)

	// A standby cannot read an unlogged sequence.
	output, err := exec.Command("pg_dump", pgtest.FormatURL(f.server.StartStandby("standby"))).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
