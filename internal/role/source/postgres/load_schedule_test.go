//go:build unix

package postgres

import (
	"bytes"
	"fmt"
	"net"
	"regexp"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

// chunkText is in each statement that reads pages of a table.
const chunkText = "ctid >="

// breakpoint holds the next write of a connector that contains text, once it is armed.
type breakpoint struct {
	text           string
	isArmed, isHit atomic.Bool
	resumed        chan struct{}
	f              *fixture
}

// addBreakpoint applies to the connectors that start later.
func (f *fixture) addBreakpoint(text string) *breakpoint {
	b, configure := &breakpoint{text: text, resumed: make(chan struct{}), f: f}, f.configureConnector
	f.configureConnector = func(c *Connector) {
		if configure != nil {
			configure(c)
		}
		interceptWrites(c, func(_ net.Conn, data []byte) {
			if bytes.Contains(data, []byte(b.text)) && b.isArmed.Swap(false) {
				b.isHit.Store(true)
				select {
				case <-b.resumed:
				case <-f.t.Context().Done():
				}
			}
		})
	}
	return b
}

func (b *breakpoint) waitForHit() {
	b.f.t.Helper()
	require.Eventually(b.f.t, b.isHit.Load, pgtest.WaitTimeout, time.Millisecond, "a statement with text=%s", b.text)
}

// startSnapshot returns once a snapshot has its slot, and has read no table. resume lets it continue.
func (f *fixture) startSnapshot() (c *runningConnector, resume func()) {
	read := f.addBreakpoint("pg_relation_filenode(oid), relfilenode")
	read.isArmed.Store(true)
	f.applyConfig(f.cfg)
	c = f.startConnector("a")
	read.waitForHit()
	return c, func() { close(read.resumed) }
}

func TestMigrationDuringSnapshotLeavesTheStreamIntact(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE prices (id integer PRIMARY KEY, cents integer, name text);
		INSERT INTO prices VALUES (1, 100, 'apples')`, wholeRowMapping)
	c, resume := f.startSnapshot()
	f.server.Execute("UPDATE prices SET cents = 2000000001", "ALTER TABLE prices ALTER cents TYPE numeric")
	resume()
	c.requireWholeRows()
	require.Equal(t, 1, c.countLoads("database"))
	require.Zero(t, testutil.ToFloat64(c.metrics.failureCount))
}

func TestSnapshotKeepsValuesOfAddedColumn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, wholeRowMapping)
	f.applyConfig(f.cfg)
	migration := f.connect("BEGIN; ALTER TABLE prices ADD sale integer DEFAULT 0; UPDATE prices SET sale = 99")
	c := f.startConnector("a")
	f.waitUntilBlocking(migration)
	f.execute(migration, "COMMIT")
	c.requireWholeRows()
}

func TestSnapshotKeepsNoRowOfDetachedPartition(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rangeTable, plainMapping)
	c, resume := f.startSnapshot()
	f.server.Execute("ALTER TABLE low RENAME TO archive", "UPDATE prices SET cents = 0 WHERE id = 1",
		"ALTER TABLE prices DETACH PARTITION archive")
	resume()
	c.requireRowsOfQuery(valueSQL)
}

func TestPausedSnapshotReleasesItsLocks(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	read := f.addBreakpoint("FROM ONLY public.prices")
	read.isArmed.Store(true)
	c := f.startConnector("a")
	read.waitForHit()
	f.server.Execute("SET lock_timeout = '20s'; ALTER TABLE prices ADD note text")
	f.server.WaitUntil("SELECT NOT EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'walsender' AND xact_start IS NOT NULL)")
	close(read.resumed)
	c.requireRows("price:1", "100")
}

// delayInspection blocks the heartbeats, runs migrate, and keeps them blocked for long enough that a load could end.
// The fixture needs heartbeatHook.
func (f *fixture) delayInspection(migrate func()) {
	holder := f.connect("SELECT pg_advisory_lock(1)")
	f.waitUntilBlocking(holder)
	migrate()
	time.Sleep(500 * time.Millisecond)
	f.execute(holder, "SELECT pg_advisory_unlock(1)")
}

var heartbeatHook = formatMessageHook("IF length($3) = 16 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF")

func TestReloadKeepsValuesOfAddedColumn(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; ALTER TABLE prices ADD legacy text"+heartbeatHook, wholeRowMapping)
	c := f.startConnector("a").waitUntilFresh()
	// The lock delays the record of the reload, so the stream omits the update.
	holder := f.connect("BEGIN; SELECT FROM freshpath.system_rows WHERE name = 'table:price' FOR UPDATE")
	f.server.Execute("ALTER TABLE prices DROP legacy")
	migration := f.connect("BEGIN; ALTER TABLE prices ADD sale integer DEFAULT 0; UPDATE prices SET sale = 99")
	f.execute(holder, "COMMIT")
	waitForWaitingLoad("mapped columns", c)
	f.delayInspection(func() { f.execute(migration, "COMMIT") })
	c.requireWholeRows()
}

func TestLoadOfDetachedPartitionLeavesNoRow(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rangeTable+heartbeatHook+"; CREATE TABLE added (LIKE prices INCLUDING ALL); INSERT INTO added VALUES (3000, 1)",
		plainMapping)
	// Later versions also add the entry of the updated row.
	f.clusterVersion = version.LeafLoads
	sizeCheck, read := f.addBreakpoint("pg_relation_size(id)"), f.addBreakpoint("LOCK TABLE")
	c := f.startConnector("a").waitUntilFresh()
	sizeCheck.isArmed.Store(true)
	read.isArmed.Store(true)
	f.server.Execute("ALTER TABLE prices ATTACH PARTITION added FOR VALUES FROM (3000) TO (4000)")
	sizeCheck.waitForHit()
	f.server.Execute("UPDATE prices SET cents = 2 WHERE id = 3000")
	close(sizeCheck.resumed)
	read.waitForHit()
	f.delayInspection(func() {
		f.server.Execute("ALTER TABLE prices DETACH PARTITION added")
		close(read.resumed)
	})
	c.requireRowsOfQuery(valueSQL)
}

// attachUntilSizeCheck attaches a table with one row, and runs statements before the connector reads its size.
func attachUntilSizeCheck(t *testing.T, statements ...string) (c *runningConnector, start freshness.CommitIndex) {
	f := newFixture(t, rangeTable, plainMapping)
	sizeCheck := f.addBreakpoint("pg_relation_size(id)")
	c = f.startConnector("a").waitUntilFresh()
	start = c.GetPosition()
	sizeCheck.isArmed.Store(true)
	f.server.Execute(`CREATE TABLE added (LIKE prices INCLUDING ALL); INSERT INTO added VALUES (3000, 1);
		ALTER TABLE prices ATTACH PARTITION added FOR VALUES FROM (3000) TO (4000); INSERT INTO prices VALUES (0, 1)`)
	sizeCheck.waitForHit()
	f.server.Execute(statements...)
	require.Zero(t, pgtest.Query[int](f.server, "SELECT pg_relation_size('added')"))
	close(sizeCheck.resumed)
	c.requireRowsOfQuery(valueSQL)
	return c, start
}

func TestVacuumedPartitionOutdatesItsTable(t *testing.T) {
	t.Parallel()
	c, start := attachUntilSizeCheck(t, "DELETE FROM added", "VACUUM added")
	var cause string
	c.visitChanges(start, func(next change.Change) {
		if name, _ := keyspace.CutTableStatusKey(next.Key); string(name) == "price" {
			cause = tablestatus.Decode(next.Value).Cause
		} else if string(next.Key) == "price:0" {
			require.NotEmpty(t, cause, "the transaction is published without the row of the partition")
		}
	})
	require.Zero(t, c.countReloads())
}

func TestUpdateOfUnconfirmedPartitionIsRemovedWithIt(t *testing.T) {
	t.Parallel()
	attachUntilSizeCheck(t, "UPDATE added SET cents = 2", "ALTER TABLE prices DETACH PARTITION added",
		"DELETE FROM added", "VACUUM added")
}

func TestAddedColumnInheritsNoValueOfDroppedOne(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, wholeRowMapping)
	c := f.startConnector("a").waitUntilFresh()
	resumeSender := c.pauseSender()
	const sequenceSQL = "SELECT (convert_from(value, 'UTF8')::json ->> 'Sequence')::int FROM freshpath.system_rows WHERE name = 'table:price'"
	for _, migration := range []string{
		"ALTER TABLE prices ADD sale integer; UPDATE prices SET sale = 99; ALTER TABLE prices DROP sale",
		"ALTER TABLE prices ADD sale integer",
	} {
		sequence := pgtest.Query[int](f.server, sequenceSQL)
		f.server.Execute(migration)
		f.server.WaitUntil(fmt.Sprintf("SELECT (%s) > %d", sequenceSQL, sequence))
	}
	resumeSender()
	c.requireWholeRows()
}

func TestChangeOfDetachedPublishedPartitionAffectsNoOtherRow(t *testing.T) {
	t.Parallel()
	for name, statements := range map[string][2]string{
		"own membership":   {"ALTER PUBLICATION freshpath ADD TABLE low", ""},
		"later membership": {"SELECT", "ALTER PUBLICATION freshpath ADD TABLE low"},
		"schema":           {"CREATE SCHEMA archive; ALTER PUBLICATION freshpath ADD TABLES IN SCHEMA archive", "ALTER TABLE low SET SCHEMA archive"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, rangeTable, plainMapping)
			f.server.Execute(statements[0])
			c := f.startConnector("a").waitUntilFresh()
			f.server.Execute("SET search_path = public, archive; ALTER TABLE prices DETACH PARTITION low;" + statements[1] +
				"; INSERT INTO low VALUES (1500, 0)")
			c.requireRowsOfQuery(valueSQL)
		})
	}
}

func TestOnlyNewValuesCountAgainstTheLimitDuringLoad(t *testing.T) {
	t.Parallel()
	f := newFixture(t, rangeTable, plainMapping+", max_transaction_size: 16KiB")
	read := f.addBreakpoint(chunkText)
	c := f.startConnector("a").waitUntilFresh()
	read.isArmed.Store(true)
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE bigint")
	read.waitForHit()
	// This is below the limit without its previous values and its leaf entries.
	f.server.Execute("UPDATE prices SET cents = 0 WHERE id <= 540")
	require.Equal(t, 1, c.waitUntilFresh().countReloads())
	// One commit of this size would delay the other tables.
	f.server.Execute("UPDATE prices SET cents = cents + 1 WHERE id <= 600")
	require.Equal(t, 2, c.waitUntilFresh().countReloads())
	c.requireRowsOfQuery(valueSQL)
}

// The lock table has room for one statement on one of the two tables.
func TestLoadsStayWithinTheLockTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, `CREATE TABLE prices (id integer PRIMARY KEY, cents integer, padding text STORAGE PLAIN) PARTITION BY RANGE (id);
		DO $$BEGIN FOR i IN 0..199 LOOP
			EXECUTE format('CREATE TABLE part%s PARTITION OF prices FOR VALUES FROM (%s) TO (%s)', i, i * 25, i * 25 + 25);
		END LOOP; END$$; INSERT INTO prices SELECT id, id, repeat('x', 5000) FROM generate_series(0, 4999) AS id`,
		`tables: [{from: prices, key: "price:id", value: cents}, {from: prices, key: "copy:id", value: cents}]`,
		pgtest.StartServer(t, append([]string{"max_connections = 20", "max_locks_per_transaction = 40"}, pgtest.ConnectorSettings...)...))
	var maxHolderCount atomic.Int64
	f.configureConnector = func(c *Connector) {
		interceptWrites(c, func(_ net.Conn, data []byte) {
			if bytes.Contains(data, []byte(chunkText)) {
				count := pgtest.Query[int64](f.server, `SELECT count(DISTINCT pid) FROM pg_sleep(0.05), LATERAL (
					SELECT * FROM pg_locks WHERE relation = 'part0'::regclass AND mode = 'AccessShareLock' AND granted) AS holders`)
				if count > 1 {
					maxHolderCount.Store(count)
				}
			}
		})
	}
	c := f.startConnector("a").waitUntilFresh()
	f.server.Execute("TRUNCATE part1")
	// The query of the comparison locks every partition too, so it must follow the load, for which listRows waits.
	c.waitUntilFresh().listRows()
	require.Zero(t, maxHolderCount.Load())
	c.requireRowsOfQuery(valueSQL)
	require.Equal(t, 1, c.countScans())
}

func TestPreviousValuesDuringLoadHaveTheirOwnLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; ALTER TABLE prices ADD note text DEFAULT repeat('n', 1000); "+
		"INSERT INTO prices SELECT generate_series(2, 40), 1", wholeRowMapping+", max_transaction_size: 16KiB")
	read := f.addBreakpoint(chunkText)
	c := f.startConnector("a").waitUntilFresh()
	read.isArmed.Store(true)
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE bigint")
	read.waitForHit()
	f.server.Execute("UPDATE prices SET cents = 0 WHERE id <= 12")
	require.Equal(t, 1, c.waitUntilFresh().countReloads())
	f.server.Execute("DELETE FROM prices WHERE id > 12")
	require.Equal(t, 2, c.waitUntilFresh().countReloads())
	c.requireWholeRows()
}

func TestStalledHolderOfLockShareBlocksNoLoad(t *testing.T) {
	t.Parallel()
	f := newFixture(t, partitionedTable, plainMapping)
	l := f.startConnector("a").waitUntilFresh().connectLoader()
	f.connect(fmt.Sprintf("SELECT pg_advisory_lock(%d, 0)", lockShareClass))
	require.NoError(t, l.runReader(t.Context(), func(reader *tableReader) error {
		reader.lockShare = &lockShare{readerCount: 1, needsAdvisoryLocks: true, timeout: time.Millisecond}
		return reader.readKeys(t.Context(), []string{"price:1"}, func(uint32, []byte, []byte) error { return nil })
	}))
}

// A page has about 600 kB of values.
const (
	documentTable = "CREATE TABLE prices (id integer PRIMARY KEY, document text)"
	documentRows  = "; INSERT INTO prices SELECT id, repeat(md5(id::text), 1000) FROM generate_series(1, 2000) AS id"
)

func TestStatementOfLoadIsBoundedInBytes(t *testing.T) {
	t.Parallel()
	for name, schema := range map[string]string{
		"plain": documentTable,
		"partitioned": documentTable + ` PARTITION BY HASH (id); DO $$BEGIN FOR i IN 0..63 LOOP
			EXECUTE format('CREATE TABLE part%1$s PARTITION OF prices FOR VALUES WITH (MODULUS 64, REMAINDER %1$s)', i); END LOOP; END$$`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, schema+documentRows, wholeRowMapping)
			var maxRowCount atomic.Int64
			pattern := regexp.MustCompile(`FROM (ONLY )?public.prices WHERE ctid [^;\x00]*`)
			f.configureConnector = func(c *Connector) {
				interceptWrites(c, func(_ net.Conn, data []byte) {
					if match := pattern.Find(data); match != nil {
						maxRowCount.Store(max(maxRowCount.Load(), pgtest.Query[int64](f.server, "SELECT count(*) "+string(match))))
					}
				})
			}
			f.startConnector("a").requireWholeRows()
			require.InDelta(t, statementBytes/32000, maxRowCount.Load(), 100)
		})
	}
}

// The size is that after pages with small rows.
func TestTimeoutDividesStatementOfLoad(t *testing.T) {
	t.Parallel()
	l := newFixture(t, documentTable+documentRows, wholeRowMapping).startConnector("a").waitUntilFresh().connectLoader()
	keys, maxBytes := map[string]bool{}, 0
	require.NoError(t, l.runReader(t.Context(), func(reader *tableReader) error {
		size := statementSize{slotCount: chunkPageCount * slotsPerPage, timeout: 100 * time.Millisecond}
		return reader.readChunk(t.Context(), chunk{endPage: 200, leafCount: 1}, &size, func(_ uint32, key, _ []byte) error {
			if len(keys) == 0 {
				time.Sleep(2 * size.timeout)
			}
			keys[string(key)], maxBytes = true, max(maxBytes, reader.receivedBytes)
			return nil
		})
	}))
	require.Len(t, keys, 2000)
	require.Less(t, maxBytes, 2*statementBytes)
}

func TestReturningConnectorKeepsTheLastValidIndex(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	read := f.addBreakpoint(chunkText)
	a := f.startConnector("a").waitUntilFresh()
	f.startConnector("b").waitUntilFresh().stop()
	f.server.Execute("UPDATE prices SET cents = 200")
	a.requireRows("price:1", "200")
	read.isArmed.Store(true)
	f.server.Execute("ALTER TABLE prices ALTER cents TYPE bigint")
	read.waitForHit()
	expected := a.readStatus().LastValid
	f.startConnector("b").waitUntilFresh()
	waitForRestoration(a)
	require.Equal(t, expected, a.readStatus().LastValid)
}

// waitForRestoration gives a loader of another connector the time to send one.
func waitForRestoration(c *runningConnector) {
	time.Sleep(500 * time.Millisecond)
	c.waitUntilFresh()
}

func TestLaggingConnectorRestoresNoRowOfEarlierMapping(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; CREATE TYPE unit AS ENUM ('kg'); ALTER TABLE prices ADD unit unit", plainMapping)
	a := f.startConnector("a").waitUntilFresh()
	b := f.startConnector("b").waitUntilFresh()
	resumeSender := b.pauseSender()
	f.server.Execute("UPDATE prices SET cents = 200")
	// The open transaction delays the load.
	f.connect("BEGIN; INSERT INTO prices VALUES (2, 2)")
	f.applyConfig(parseConfig(t, wholeRowMapping))
	waitForWaitingLoad("", a)
	migration := f.connect("BEGIN; ALTER TYPE unit RENAME VALUE 'kg' TO 'kilogram'")
	a.waitUntil("the suspension", func() bool { return a.tables.Load()["price"].Suspension != "" })
	f.execute(migration, "ROLLBACK")
	a.requireRows("price:1", "200")
	resumeSender()
	b.waitUntilFresh()
	waitForRestoration(a)
	a.requireRows("price:1", "200")
}

// pauseSender stops the stream of c, and not its heartbeats.
func (c *runningConnector) pauseSender() (resume func()) {
	processID := pgtest.Query[int](c.f.server,
		"SELECT active_pid FROM pg_replication_slots WHERE slot_name = '"+c.streaming.Load().slot+"'")
	stopProcess(c.f.t, processID)
	return func() { require.NoError(c.f.t, syscall.Kill(processID, syscall.SIGCONT)) }
}

// A new cluster has its settings before it has a version.
func TestFirstClusterVersionReloadsNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, wholeRowMapping)
	f.clusterVersion = version.Initial
	c := f.startConnector("a").waitUntilFresh()
	f.applyConfig(f.cfg)
	c.waitUntilFresh()
	require.NoError(t, c.env.Endpoint.ClusterVersion.Activate("the test", version.Supported.Max))
	c.waitUntil("the extended record", func() bool { return c.tables.Load()["price"].Mapping != "" })
	require.Zero(t, c.countReloads())
}

// A record from before version.Partitions lacks TakesNewColumns, although its mapping has every column.
func TestAddedColumnEndsEarlierMappingOfUpgradedTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, wholeRowMapping)
	f.clusterVersion = version.Initial
	f.applyConfig(f.cfg)
	read := f.addBreakpoint("LOCK TABLE")
	c := f.startConnector("a").waitUntilFresh()
	require.NoError(t, c.env.Endpoint.ClusterVersion.Activate("the test", version.Supported.Max))
	c.waitUntil("the extended record", func() bool { return c.tables.Load()["price"].Mapping != "" })
	read.isArmed.Store(true)
	f.applyConfig(parseConfig(t, plainMapping))
	read.waitForHit()
	c.requireWholeRows()
	f.server.Execute("ALTER TABLE prices ADD note text")
	// The breakpoint holds only the first load.
	c.requireRowsOfQuery(valueSQL)
}
