package postgres

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

const (
	wholeRowMapping = `tables: [{from: prices, key: "price:id"}]`
	valueSQL        = "SELECT 'price:' || id, cents::text FROM prices"
	rangeTable      = `CREATE TABLE prices (id integer PRIMARY KEY, cents integer) PARTITION BY RANGE (id);
		CREATE TABLE low PARTITION OF prices FOR VALUES FROM (0) TO (1000);
		CREATE TABLE middle PARTITION OF prices FOR VALUES FROM (1000) TO (2000);
		CREATE TABLE high PARTITION OF prices FOR VALUES FROM (2000) TO (3000);
		INSERT INTO prices SELECT id, id FROM generate_series(1, 2900) AS id`
)

func (c *runningConnector) countScans() int {
	return int(testutil.ToFloat64(c.metrics.scanCount.WithLabelValues("price")))
}

func (c *runningConnector) readStatus() tablestatus.Status {
	encoded, _, err := c.Get(keyspace.AppendTableStatusKey(nil, "price"))
	require.NoError(c.f.t, err)
	return tablestatus.Decode(encoded)
}

// requireWholeRows compares the prices with to_jsonb.
func (c *runningConnector) requireWholeRows() {
	c.f.t.Helper()
	expected := pgtest.Query[map[string]string](c.f.server,
		"SELECT json_object_agg('price:' || id, to_jsonb(prices)::text) FROM prices")
	actual, _ := c.waitUntilFresh().listRows()
	require.Len(c.f.t, actual, len(expected))
	for key, value := range expected {
		require.JSONEq(c.f.t, value, actual[key], "key=%s", key)
	}
}

// requireReadable requires that the prices have been current or outdated at each index after position.
func (c *runningConnector) requireReadable(position freshness.CommitIndex) {
	c.f.t.Helper()
	c.visitChanges(position, func(next change.Change) {
		if name, _ := keyspace.CutTableStatusKey(next.Key); string(name) == "price" {
			status := tablestatus.Decode(next.Value)
			require.False(c.f.t, status.IsRefused(), status.Cause)
		}
	})
}

func (c *runningConnector) waitForCleanup() {
	c.f.t.Helper()
	c.waitUntil("the cleanup", func() bool { return c.readStatus().Cause == "" && c.readStatus().SwitchIndex == 0 })
	require.NoError(c.f.t, scanRows(c.Store, "price:", func(key, value []byte) error {
		require.False(c.f.t, tablestatus.IsStaged(value), "key=%s", key)
		return nil
	}))
}

func TestAddedColumnNeedsNoLoad(t *testing.T) {
	t.Parallel()
	for name, schema := range map[string]string{"plain": plainTable + "; INSERT INTO prices VALUES (2, 2), (3, 3)",
		"partitioned": rangeTable} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, schema+"; DELETE FROM prices WHERE id > 3; "+
				"CREATE TYPE unit AS ENUM ('kg'); CREATE DOMAIN code AS integer", wholeRowMapping)
			a := f.startConnector("a").waitUntilFresh()
			f.url += immediateStreaming
			b, start := f.startConnector("b").waitUntilFresh(), a.GetPosition()
			for i, definition := range []string{
				"text", "integer NOT NULL DEFAULT 7", `varchar(9) DEFAULT '"a":{,'`, "text DEFAULT ''",
				"numeric DEFAULT 'NaN'",
				"timestamptz DEFAULT now()", "text[] DEFAULT '{a,NULL,\"b c\"}'", `jsonb DEFAULT '{"c8": 1}'`,
				"boolean DEFAULT true", "box DEFAULT '(1,2),(0,0)'",
			} {
				// The transaction's own rows have other values than the default.
				f.server.Execute(fmt.Sprintf(`ALTER TABLE prices ADD c%[1]d %[2]s;
					ALTER TABLE prices ALTER c%[1]d DROP NOT NULL;
					UPDATE prices SET c%[1]d = NULL WHERE id = 2;
					UPDATE prices SET cents = %[1]d WHERE id = 3`, i, definition))
				a.requireWholeRows()
			}
			f.server.Execute("ALTER TABLE prices ADD unit unit DEFAULT 'kg', ADD code code DEFAULT 3")
			a.requireWholeRows()
			b.stop()
			f.startConnector("b").requireWholeRows()
			require.Zero(t, a.countReloads())
			a.requireReadable(start)

			// The stream does not describe these types.
			f.server.Execute("ALTER TABLE prices ADD other code; UPDATE prices SET other = 4 WHERE id = 2")
			a.requireWholeRows()
			// The rows of the first column with this name are not those of the second.
			f.server.Execute("ALTER TABLE prices ADD twice text; UPDATE prices SET twice = 'a'; " +
				"ALTER TABLE prices DROP twice, ADD twice text")
			a.requireWholeRows()
			a.requireReadable(start)
		})
	}
}

func TestRemovedPartitionDeletesOnlyItsKeys(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rangeTable, plainMapping)
	a := f.startConnector("a").waitUntilFresh()
	b, start := f.startConnector("b").waitUntilFresh(), a.GetPosition()
	f.server.Execute("UPDATE prices SET id = 2950 WHERE id = 1", "UPDATE prices SET id = 0 WHERE id = 1500",
		"DELETE FROM prices WHERE id = 2")
	migration := f.connect("BEGIN; DROP TABLE low")
	a.requireRefusal("a transaction in progress changes the partitions")
	f.execute(migration, "COMMIT")
	a.requireRowsOfQuery(valueSQL)
	f.server.Execute("ALTER TABLE prices DETACH PARTITION middle CONCURRENTLY", "UPDATE middle SET cents = 0")
	a.requireRowsOfQuery(valueSQL)
	b.requireRowsOfQuery(valueSQL)
	require.Zero(t, a.countReloads())
	a.requireReadable(start)

	// The default partition takes the key over before any connector has seen the removal.
	f.server.Execute("CREATE TABLE others PARTITION OF prices DEFAULT")
	a.requireRowsOfQuery(valueSQL)
	f.server.Execute("DROP TABLE high; INSERT INTO prices VALUES (2001, 5)")
	a.requireRows("price:2001", "5")
	a.requireReadable(start)
}

// waitForWaitingLoad returns once one of connectors has a load with cause that waits for open transactions.
func waitForWaitingLoad(cause string, connectors ...*runningConnector) {
	connectors[0].waitUntil("the wait for a writer", func() bool {
		return slices.ContainsFunc(connectors, func(c *runningConnector) bool {
			table := c.tables.Load()["price"]
			_, isWaiting := c.loadDelayCauses.Load(table.getLoadID())
			return isWaiting && strings.Contains(table.describeRefusal(), cause)
		})
	})
}

func TestNewPartitionWithRowsIsLoadedAlone(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rangeTable, plainMapping)
	a := f.startConnector("a").waitUntilFresh()
	f.url += immediateStreaming
	b, start := f.startConnector("b").waitUntilFresh(), a.GetPosition()
	// A load of the whole table would wait for this transaction.
	otherWriter := f.connect("BEGIN; UPDATE prices SET cents = -1 WHERE id = 5")
	f.server.Execute(`CREATE TABLE added (LIKE prices INCLUDING ALL);
		INSERT INTO added SELECT generate_series(3000, 3999), 1;
		ALTER TABLE prices ATTACH PARTITION added FOR VALUES FROM (3000) TO (4000)`)
	a.requireRowsOfQuery(valueSQL)
	f.execute(otherWriter, "COMMIT")
	a.requireRowsOfQuery(valueSQL)

	// The lock delays the records, so the stream omits the first changes of the writer.
	holder := f.connect("BEGIN; SELECT FROM freshpath.system_rows WHERE name = 'table:price' FOR UPDATE")
	f.server.Execute(`CREATE TABLE later (LIKE prices INCLUDING ALL);
		INSERT INTO later SELECT generate_series(4000, 4009), 1;
		ALTER TABLE prices ATTACH PARTITION later FOR VALUES FROM (4000) TO (5000)`)
	writer := f.connect("BEGIN; UPDATE prices SET cents = 2 WHERE id = 4000; INSERT INTO prices VALUES (4010, 2)")
	f.execute(holder, "COMMIT")
	waitForWaitingLoad("has a new partition with rows", a, b)
	f.server.Execute("DELETE FROM prices WHERE id IN (6, 4001)", "UPDATE prices SET cents = 3 WHERE id IN (7, 4002)")
	b.stop()
	b = f.startConnector("b")
	waitForWaitingLoad("has a new partition with rows", a, b)
	f.execute(writer, "DELETE FROM prices WHERE id = 4003; COMMIT")
	a.requireRowsOfQuery(valueSQL)
	b.requireRowsOfQuery(valueSQL)
	a.requireReadable(start)

	// The leaf index has the loaded keys.
	f.server.Execute("DROP TABLE added, later")
	a.requireRowsOfQuery(valueSQL)
	require.Equal(t, 2, a.countReloads())
}

// The large transaction restarts the load, which must still wait for the writer.
func TestBacklogDuringLoadOfNewPartitionLosesNoChange(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rangeTable, plainMapping+", max_transaction_size: 16KiB")
	c := f.startConnector("a").waitUntilFresh()
	holder := f.connect("BEGIN; SELECT FROM freshpath.system_rows WHERE name = 'table:price' FOR UPDATE")
	f.server.Execute("CREATE TABLE added PARTITION OF prices FOR VALUES FROM (3000) TO (4000)")
	writer := f.connect("BEGIN; INSERT INTO prices VALUES (3000, 1)")
	f.execute(holder, "COMMIT")
	waitForWaitingLoad("has a new partition with rows", c)
	f.server.Execute("UPDATE prices SET cents = cents + 1")
	waitForWaitingLoad("max_transaction_size", c)
	f.execute(writer, "COMMIT")
	c.requireRowsOfQuery(valueSQL)
}

func TestLargePartitionIsRemovedWithoutScan(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rangeTable, plainMapping+", max_transaction_size: 16KiB")
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("DROP TABLE low")
	c.requireRowsOfQuery(valueSQL)
	c.waitForCleanup()
	require.Equal(t, [2]int{1, 0}, [2]int{c.countReloads(), c.countScans()})
}

func TestInterruptedRemovalOfPartitionLeavesNoRow(t *testing.T) {
	t.Parallel()
	hook := formatMessageHook("IF length($3) > 16 THEN IF nextval('public.patches') = 2 THEN RAISE 'lost'; END IF; END IF")
	f := newFixture(t, rangeTable+`; CREATE SEQUENCE patches; GRANT ALL ON patches TO PUBLIC;
		CREATE TABLE large PARTITION OF prices FOR VALUES FROM (3000) TO (30000);
		INSERT INTO prices SELECT generate_series(3000, 29999), 1`+hook, plainMapping+", max_transaction_size: 16KiB")
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("DROP TABLE large")
	c.requireRowsOfQuery(valueSQL)
	require.Greater(t, pgtest.Query[int](f.server, "SELECT last_value FROM patches"), 2)
}

// A scan that misses an updated row neither keeps nor adds its entry in the leaf index.
func TestUpdateDuringLoadWritesItsLeafEntry(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rangeTable, plainMapping)
	a := f.startConnector("a").waitUntilFresh()
	f.url += immediateStreaming
	b := f.startConnector("b").waitUntilFresh()
	// The open transaction delays the load.
	f.connect("BEGIN; UPDATE prices SET cents = 0 WHERE id = 5")
	f.applyConfig(parseConfig(t, wholeRowMapping))
	a.waitUntil("the load", func() bool { return a.tables.Load()["price"].isLoading() })
	f.server.Execute(`BEGIN; UPDATE prices SET cents = 0 WHERE id = 1; SAVEPOINT s;
		UPDATE prices SET cents = 0 WHERE id = 1001; ROLLBACK TO s; UPDATE prices SET cents = 0 WHERE id = 2001; COMMIT`)
	for _, c := range []*runningConnector{a.waitUntilFresh(), b.waitUntilFresh()} {
		var written []string
		require.NoError(t, c.ScanPrefix([]byte(leafKeyPrefix), func(key, _ []byte, version freshness.CommitIndex) bool {
			if version > c.tables.Load()["price"].getLoadIndex() {
				written = append(written, string(key))
			}
			return true
		}))
		formatKey := func(leaf, key string) string {
			oid := pgtest.Query[uint32](f.server, "SELECT '"+leaf+"'::regclass::oid")
			return string(appendLeafKey(nil, "price", oid, []byte(key)))
		}
		require.Equal(t, []string{formatKey("low", "price:1"), formatKey("high", "price:2001")}, written)
	}
}

// DETACH CONCURRENTLY waits for the writer, whose changes one connector has converted before the removal.
func TestTransactionThatOutlastsItsPartitionLeavesNoRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rangeTable, plainMapping)
	a := f.startConnector("a").waitUntilFresh()
	f.url += immediateStreaming
	b := f.startConnector("b").waitUntilFresh()
	writer, migration := f.connect("BEGIN; UPDATE prices SET cents = -1 WHERE id IN (1, 1001)"), f.connect("SELECT")
	b.waitUntilFresh()
	detached := make(chan error, 1)
	go func() {
		_, err := migration.Exec(t.Context(), "ALTER TABLE prices DETACH PARTITION low CONCURRENTLY")
		detached <- err
	}()
	b.waitUntil("the removal", func() bool { return len(b.tables.Load()["price"].start.RemovedLeaves) > 0 })
	f.execute(writer, "COMMIT")
	require.NoError(t, <-detached)
	a.requireRowsOfQuery(valueSQL)
	b.requireRowsOfQuery(valueSQL)
}

// A table from before version.Partitions has no leaf index, which its next load builds.
func TestUpgradedTableReloadsOnceForItsPartitions(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rangeTable, plainMapping)
	f.clusterVersion = version.Initial
	f.applyConfig(f.cfg)
	c := f.startConnector("a").waitUntilFresh()
	require.Equal(t, initialRecordFormatVersion, c.tables.Load()["price"].FormatVersion)
	start := c.GetPosition()
	require.NoError(t, c.env.Endpoint.ClusterVersion.Activate("the test", version.Partitions))
	c.waitUntil("the extended record", func() bool { return c.tables.Load()["price"].Mapping != "" })
	for _, partition := range []string{"low", "middle"} {
		f.server.Execute("DROP TABLE " + partition)
		c.requireRowsOfQuery(valueSQL)
		require.Equal(t, 1, c.countReloads())
	}
	c.requireReadable(start)
}

func TestLargeTransactionAppearsAtOneIndex(t *testing.T) {
	t.Parallel()
	// Each patch waits while advisory lock 1 is taken.
	hook := formatMessageHook("IF length($3) > 16 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF")
	f := newFixture(t, rangeTable+orderTable+hook,
		strings.Replace(plainMapping, "}]", "}, "+orderMapping+"]", 1)+", max_transaction_size: 16KiB")
	a := f.startConnector("a").waitUntilFresh()
	b := f.startConnector("b").waitUntilFresh()
	before, _ := a.listRows()
	holder := f.connect("SELECT pg_advisory_lock(1)")
	f.server.Execute("UPDATE prices SET cents = 0; UPDATE prices SET cents = -id; "+
		"DELETE FROM prices WHERE id = 1; INSERT INTO prices VALUES (0, 0)",
		"UPDATE prices SET cents = 5 WHERE id = 2; DELETE FROM prices WHERE id = 3; UPDATE orders SET step = 1")
	f.waitUntilBlocking(holder)
	for _, c := range []*runningConnector{a, b} {
		actual, _, cause := c.waitUntilFresh().readRows()
		require.Equal(t, before, actual)
		require.Contains(t, cause, "max_transaction_size")
		require.True(t, c.readStatus().LastValid.IsIntact)
		order, _, err := c.Get([]byte("order:1"))
		require.NoError(t, err)
		require.Equal(t, "1", string(order))
	}
	f.execute(holder, "SELECT pg_advisory_unlock(1)")
	a.requireRowsOfQuery(valueSQL)
	b.waitForCleanup()
	b.requireRowsOfQuery(valueSQL)
	require.Zero(t, a.countScans()+b.countScans())

	// No connector has the transaction after a restart.
	f.execute(holder, "SELECT pg_advisory_lock(1)")
	f.server.Execute("UPDATE prices SET cents = id")
	f.waitUntilBlocking(holder)
	a.waitUntilFresh().stop()
	a = f.startConnector("a").waitUntilFresh()
	b.stop()
	require.True(t, a.readStatus().LastValid.IsIntact)
	f.execute(holder, "SELECT pg_advisory_unlock(1)")
	a.requireRowsOfQuery(valueSQL)
	f.startConnector("b").requireRowsOfQuery(valueSQL)
}
