package postgres

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/watch"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func TestConnectorServesDuringOutage(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("INSERT INTO prices VALUES ('s1', 'b', 1)", "UPDATE prices SET sku = 'c' WHERE sku = 'b'")
	values, versions := c.waitUntilFresh().listRows()

	f.server.Crash()
	crashedAt := freshness.NewMoment(c.env.Clock.Now())
	c.waitForFailure("connection refused")
	require.Empty(t, c.GetWaitingFor())
	require.Less(t, c.GetTracker().Load().Newest.Moment, crashedAt)
	actual, _ := c.listRows()
	require.Equal(t, values, actual)

	// The crash has moved the slot back, so the server replays what the connector has applied.
	f.server.Start()
	_, actualVersions := c.waitUntilFresh().listRows()
	require.Equal(t, versions, actualVersions)
	require.Equal(t, 1, c.countLoads("database"))
}

func TestConnectorsAgreeOnVersions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	a, b := f.startConnector("a"), f.startConnector("b")
	requireAgreement := func(rowCount int) {
		t.Helper()
		values, versions := a.waitUntilFresh().listRows()
		otherValues, otherVersions := b.waitUntilFresh().listRows()
		require.Len(t, values, rowCount)
		require.Equal(t, values, otherValues)
		require.Equal(t, versions, otherVersions)
	}
	requireAgreement(1)
	require.Equal(t, 1, a.countLoads("database")+b.countLoads("database"))

	for i, damage := range []func(){
		func() {},
		func() { delete(f.disks, "b") },
		func() {
			f.server.Execute("SELECT pg_drop_replication_slot('" + formatSlotName("freshpath", "b") + "')")
		},
		func() {
			f.server.Execute("SELECT pg_replication_slot_advance('" + formatSlotName("freshpath", "b") + "', pg_current_wal_lsn())")
		},
	} {
		b.stop()
		f.server.WaitUntil("SELECT count(*) = 1 FROM pg_replication_slots WHERE active")
		f.server.Execute("INSERT INTO prices VALUES ('s2', gen_random_uuid(), 1)")
		damage()
		b = f.startConnector("b")
		requireAgreement(2 + i)
		require.Equal(t, min(i, 1), b.countLoads("peer"))
		require.Zero(t, b.countLoads("database"))
	}
}

func TestLostSlotReloadsTheSnapshot(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping, pgtest.StartServer(t, "wal_level = logical", "max_slot_wal_keep_size = 16MB"))
	c := f.startConnector("a").waitUntilFresh()
	before := c.GetPosition()
	c.stop()
	for range 4 {
		f.server.Execute("UPDATE prices SET cents = cents + 1", "SELECT pg_switch_wal()", "CHECKPOINT")
	}
	require.Equal(t, "wal_removed", pgtest.Query[string](f.server, "SELECT invalidation_reason FROM pg_replication_slots"))

	c = f.startConnector("a")
	c.requireRows("price:{s1}:a", `{"cents":104}`)
	require.ErrorIs(t, c.resumeFrom(before), change.ErrTruncated)
}

func TestNothingIsPublishedWithoutQuorum(t *testing.T) {
	t.Parallel()
	servers := pgtest.StartReplicatedServers(t)
	f := newFixture(t, priceTable, priceMapping, servers...)
	f.placement.Nodes = f.placement.Nodes[:1]
	c := f.startConnector("a").waitUntilFresh()
	f.server.WaitForSlots(servers[1])
	f.server.WaitForSlots(servers[2])
	servers[1].Disconnect()
	f.server.Execute("UPDATE prices SET cents = 101")
	c.requireRows("price:{s1}:a", `{"cents":101}`)

	servers[2].Disconnect()
	cutAt := freshness.NewMoment(c.env.Clock.Now())
	// The second statement exceeds batchBytes, so it does not wait for the connector's own heartbeat.
	f.server.Execute("SET synchronous_commit = local", "UPDATE prices SET cents = 666", "INSERT INTO prices SELECT 'lost', generate_series(1, 20000), 1")
	time.Sleep(500 * time.Millisecond)
	// A cancelled wait returns success to the connector, with a warning.
	f.server.WaitUntil("SELECT count(pg_cancel_backend(pid)) > 0 FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
	c.waitForFailure("acknowledged with the warning")
	values, _ := c.listRows()
	require.Equal(t, map[string]string{"price:{s1}:a": `{"cents":101}`}, values)
	require.Less(t, c.GetTracker().Load().Newest.Moment, cutAt)

	// The deposed primary stays up, and comes first in the URL.
	pgtest.FailOver(servers[1], servers[2]).Execute("UPDATE prices SET cents = cents + 1")
	c.requireRows("price:{s1}:a", `{"cents":102}`)
	require.Equal(t, 1, c.countLoads("database"))
}

func TestSnapshotIsConsistentUnderWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "CREATE TABLE prices (id integer PRIMARY KEY, cents integer); INSERT INTO prices SELECT generate_series(0, 19999), 0",
		`tables: [{from: prices, key: "price:id", value: cents}]`)
	conn, err := pgx.Connect(t.Context(), f.url)
	require.NoError(t, err)
	ctx, stopWriter := context.WithCancel(t.Context())
	written := make(chan error)
	go func() {
		var err error
		for i := 0; ctx.Err() == nil && err == nil; i++ {
			_, err = conn.Exec(t.Context(), "UPDATE prices SET cents = cents + 1 WHERE id = $1", i*7919%20000)
		}
		written <- err
	}()
	c := f.startConnector("a").waitUntilFresh()
	stopWriter()
	require.NoError(t, <-written)
	values, _ := c.waitUntilFresh().listRows()
	require.Equal(t, pgtest.Query[map[string]string](f.server, "SELECT jsonb_object_agg('price:' || id, cents::text) FROM prices"), values)
}

// Each reload changes every value, while transactions delete rows, move them, and leave TOAST values unchanged.
func TestReloadIsConsistentUnderWrites(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE prices (id integer PRIMARY KEY, cents integer, note text STORAGE EXTERNAL);
		INSERT INTO prices SELECT i, 0, repeat('x', CASE i % 10 WHEN 0 THEN 3000 ELSE 100 END) FROM generate_series(0, 4999) AS i`, `tables: [{from: prices, key: "price:id"}]`)
	a := f.startConnector("a").waitUntilFresh()
	f.url += "&debug_logical_replication_streaming=immediate"
	connectors := []*runningConnector{a, f.startConnector("b").waitUntilFresh()}
	for round := range 4 {
		ctx, stopWriters := context.WithCancel(t.Context())
		var writers errgroup.Group
		for i, sql := range []string{
			"UPDATE prices SET cents = cents + 1 WHERE id = %d",
			"DELETE FROM prices WHERE id = %d",
			"UPDATE prices SET id = id + 5000 * txid_current() WHERE id = %d",
			"INSERT INTO prices VALUES (%d, 1) ON CONFLICT (id) DO UPDATE SET cents = -1; SELECT pg_sleep(0.05)",
		} {
			conn, random := f.connect("SELECT"), rand.New(rand.NewPCG(uint64(round), uint64(i)))
			writers.Go(func() (err error) {
				for err == nil && watch.Sleep(ctx, 2*time.Millisecond) {
					_, err = conn.Exec(t.Context(), fmt.Sprintf(sql, random.IntN(5000)))
				}
				return err
			})
		}
		f.server.Execute(fmt.Sprintf("ALTER TABLE prices ADD extra%d integer DEFAULT 1", round))
		restarted := connectors[round%2].waitUntilFresh()
		if round >= 2 {
			time.Sleep(100 * time.Millisecond)
			restarted.stop()
			connectors[round%2] = f.startConnector(restarted.env.Self.Name)
		}
		connectors[round%2].waitUntilFresh().listRows()
		stopWriters()
		require.NoError(t, writers.Wait())
		expected := pgtest.Query[map[string]string](f.server, "SELECT json_object_agg('price:' || id, to_json(prices)::text) FROM prices")
		for _, c := range connectors {
			actual := c.waitUntilFresh().listCompleteRows()
			require.Equal(t, len(expected), len(actual), "round=%d", round)
			for key, value := range expected {
				require.Equal(t, value, actual[key], "round=%d", round)
			}
		}
	}
	_, versions := connectors[0].listRows()
	_, otherVersions := connectors[1].listRows()
	require.Equal(t, versions, otherVersions)
}

func TestForgedPatchIsIgnored(t *testing.T) {
	t.Parallel()
	f := newFixture(t, priceTable, priceMapping)
	c := f.startConnector("a").waitUntilFresh()
	_, versions := c.listRows()
	changes := change.Batch(nil).AppendDelete(versions["price:{s1}:a"], []byte("price:{s1}:a"))
	const emitSQL, writeSQL = `SELECT pg_logical_emit_message(true, 'freshpath', '\x%x'::bytea)`, "; INSERT INTO freshpath.system_rows VALUES (gen_random_uuid(), '')"
	f.server.Execute(fmt.Sprintf(emitSQL, encodePatch(&tableState{record: &record{}}, patchRows, changes))+writeSQL,
		fmt.Sprintf(emitSQL, encodePatch(c.tables.Load()["price"], patchRows, changes)))
	c.requireRows("price:{s1}:a", `{"cents":100}`)
}

func TestUnchangedToastValueIsNotTakenFromBeforeTheReload(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE prices (id integer PRIMARY KEY, a text, b text STORAGE EXTERNAL); INSERT INTO prices VALUES (1, 'a', repeat('b', 3000)), (2, 'a', 'b')`,
		`tables: [{from: prices, key: "price:id", value: a}]`)
	c := f.startConnector("a").waitUntilFresh()
	writer := f.connect("BEGIN; DELETE FROM prices WHERE id = 2")
	f.applyConfig(parseConfig(t, `tables: [{from: prices, key: "price:id", value: b}]`))
	c.waitUntil("the load", func() bool { return c.readStatus().IsStaging })
	f.server.Execute("UPDATE prices SET a = '' WHERE id = 1")
	_, err := writer.Exec(t.Context(), "COMMIT")
	require.NoError(t, err)
	c.waitUntil("the switch", func() bool { return !c.readStatus().IsStaging })
	c.requireRows("price:1", strings.Repeat("b", 3000))
}
