package postgres

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/betterfield/freshpath/internal/protocol/change"
	"github.com/betterfield/freshpath/internal/protocol/freshness"
	"github.com/betterfield/freshpath/internal/protocol/keyspace"
	"github.com/betterfield/freshpath/internal/protocol/tablestatus"
	"github.com/betterfield/freshpath/internal/protocol/version"
	"github.com/betterfield/freshpath/internal/role/source/postgres/pgtest"
)

func TestShortLivedPartitionOutdatesItsTable(t *testing.T) {
	t.Parallel()
	const addSQL = "CREATE TABLE two PARTITION OF prices FOR VALUES IN (2);"
	for name, test := range map[string]struct {
		clusterVersion      version.Cluster
		beginSQL, endSQL    string
		expectedReloadCount int
	}{
		"dropped":   {beginSQL: addSQL, endSQL: "DROP TABLE two"},
		"truncated": {beginSQL: addSQL, endSQL: "TRUNCATE two"},
		"attached again": {
			beginSQL: "ALTER TABLE prices ATTACH PARTITION detached FOR VALUES IN (2);",
			endSQL:   "ALTER TABLE prices DETACH PARTITION detached",
		},
		"initial version": {version.Initial, addSQL, "DROP TABLE two", 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newFixture(t, partitionedTable+"; CREATE TABLE detached PARTITION OF prices FOR VALUES IN (3)",
				plainMapping)
			f.placement.Nodes, f.volatileDisks["a"] = f.placement.Nodes[:1], vfs.NewMem()
			f.clusterVersion = test.clusterVersion
			f.applyConfig(f.cfg)
			c := f.startConnector("a").waitUntilFresh()
			f.server.Execute("ALTER TABLE prices DETACH PARTITION detached")
			c.requireRows("price:1", "100")
			start := c.GetPosition()
			c.stop()
			f.server.Execute(test.beginSQL+"INSERT INTO prices VALUES (2, 0); UPDATE prices SET cents = 101",
				"UPDATE prices SET cents = 102", test.endSQL, "UPDATE prices SET cents = 103")
			c = f.startConnector("a")
			c.requireRows("price:1", "103")
			causes := c.listCausesByValue(start)
			require.NotEmpty(t, causes["101"])
			require.NotEmpty(t, causes["102"])
			require.Equal(t, test.expectedReloadCount, c.countReloads())
		})
	}
}

func TestBrieflyAttachedTableOutdatesItsParent(t *testing.T) {
	t.Parallel()
	// Each statement locks the parent as an attachment in progress does.
	for _, test := range []struct {
		laterSQL string
		isOutage bool
	}{
		{"ANALYZE prices", false}, {"ANALYZE prices", true},
		{"CREATE TABLE four PARTITION OF prices FOR VALUES IN (4)", false},
		{"CREATE TABLE four PARTITION OF prices DEFAULT PARTITION BY LIST (id); CREATE TABLE five PARTITION OF four DEFAULT", false},
		{"LOCK prices; DROP TABLE two", false},
		{"LOCK prices; CREATE TABLE four PARTITION OF other DEFAULT", false},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			t.Parallel()
			isOutage := test.isOutage
			f := newFixture(t, partitionedTable+`; CREATE TABLE two (LIKE prices INCLUDING ALL); INSERT INTO two VALUES (2, 2);
				CREATE TABLE other (id integer) PARTITION BY LIST (id);
				CREATE TABLE three PARTITION OF prices FOR VALUES IN (3)`+
				formatMessageHook("PERFORM pg_advisory_xact_lock_shared(1)"), plainMapping)
			f.placement.Nodes, f.volatileDisks["a"] = f.placement.Nodes[:1], vfs.NewMem()
			c := f.startConnector("a").waitUntilFresh()
			f.server.Execute("DROP TABLE three")
			c.requireRows("price:1", "100")
			start, holder := c.GetPosition(), f.connect("SELECT pg_advisory_lock(1)")
			if f.waitUntilBlocking(holder); isOutage {
				c.stop()
			}
			f.server.Execute("ALTER TABLE prices ATTACH PARTITION two FOR VALUES IN (2); UPDATE one SET cents = 101",
				"ALTER TABLE prices DETACH PARTITION two; UPDATE one SET cents = 102")
			f.connect("BEGIN; " + test.laterSQL)
			if f.execute(holder, "SELECT pg_advisory_unlock(1)"); isOutage {
				c = f.startConnector("a")
			}
			c.requireRows("price:1", "102")
			require.NotEmpty(t, c.listCausesByValue(start)["101"])
			require.Zero(t, c.countReloads())
		})
	}
}

func TestRevertedRenameOutdatesItsTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; ALTER TABLE prices ADD next_cents integer"+
		formatMessageHook("PERFORM pg_advisory_xact_lock_shared(1)"), plainMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	c := f.startConnector("a").waitUntilFresh()
	holder := f.connect("SELECT")
	const swapSQL = "ALTER TABLE prices RENAME cents TO old; ALTER TABLE prices RENAME next_cents TO cents; " +
		"ALTER TABLE prices RENAME old TO next_cents;"
	for sql, isOutdated := range map[string]bool{
		"ALTER TABLE prices RENAME TO other; ALTER TABLE other RENAME TO prices":   true,
		"ALTER SCHEMA public RENAME TO other; ALTER SCHEMA other RENAME TO public": true,
		swapSQL + swapSQL: true,
		"ALTER TABLE prices ALTER cents SET DEFAULT 1; GRANT SELECT ON prices TO PUBLIC": false,
	} {
		start := c.waitUntilFresh().GetPosition()
		f.execute(holder, "SELECT pg_advisory_lock(1)")
		f.waitUntilBlocking(holder)
		f.server.Execute(sql)
		cents := pgtest.Query[string](f.server, "UPDATE prices SET cents = cents + 1 RETURNING cents::text")
		f.execute(holder, "SELECT pg_advisory_unlock(1)")
		c.requireRows("price:1", cents)
		require.Equal(t, isOutdated, c.listCausesByValue(start)[cents] != "", sql)
	}
	require.Zero(t, c.countReloads())
}

func TestRevertedSearchPathOutdatesAnAmbiguousName(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable+"; CREATE SCHEMA other; CREATE TABLE other.prices (LIKE prices)"+
		formatMessageHook("PERFORM pg_advisory_xact_lock_shared(1)"), plainMapping)
	f.placement.Nodes = f.placement.Nodes[:1]
	c := f.startConnector("a").waitUntilFresh()
	holder, start := f.connect("SELECT"), c.GetPosition()
	f.execute(holder, "SELECT pg_advisory_lock(1)")
	f.waitUntilBlocking(holder)
	f.server.Execute("ALTER DATABASE postgres SET search_path = other")
	cents := pgtest.Query[string](f.server, "UPDATE public.prices SET cents = cents + 1 RETURNING cents::text")
	f.server.Execute("ALTER DATABASE postgres SET search_path = public")
	f.execute(holder, "SELECT pg_advisory_unlock(1)")
	c.requireRows("price:1", cents)
	require.NotEmpty(t, c.listCausesByValue(start)[cents])
	require.Zero(t, c.countReloads())
}

// No catalog.Version covers the row type, so only the restarted connector has inspected its new version.
func TestConnectorsAgreeAfterGrantOnRowType(t *testing.T) {
	t.Parallel()
	f := newFixture(t, plainTable, plainMapping)
	a, b := f.startConnector("a").waitUntilFresh(), f.startConnector("b").waitUntilFresh()
	f.server.Execute("REVOKE USAGE ON TYPE prices FROM PUBLIC")
	b.stop()
	b = f.startConnector("b")
	readRecordVersions := func() string {
		for range 3 {
			a.waitUntilFresh()
			b.waitUntilFresh()
		}
		return pgtest.Query[string](f.server,
			"SELECT string_agg(xmin::text, ' ') FROM freshpath.system_rows WHERE starts_with(name, '"+recordPrefix+"')")
	}
	require.Equal(t, readRecordVersions(), readRecordVersions())
}

func TestCreationOfPartitionInProgressOutdatesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, partitionedTable, plainMapping)
	c := f.startConnector("a").waitUntilFresh()
	start := c.GetPosition()
	migration := f.connect("BEGIN; CREATE TABLE two PARTITION OF prices FOR VALUES IN (2)")
	c.waitUntilFresh()
	f.execute(migration, "CREATE TABLE three PARTITION OF prices FOR VALUES IN (3)")
	c.waitUntilFresh()
	f.execute(migration, "COMMIT")
	c.requireNoRefusal("price", start)
}

// listCausesByValue returns the table's cause at each change of price:1 after position.
func (c *runningConnector) listCausesByValue(position freshness.CommitIndex) map[string]string {
	cause, causes := "", map[string]string{}
	c.visitChanges(position, func(next change.Change) {
		if name, _ := keyspace.CutTableStatusKey(next.Key); string(name) == "price" {
			cause = tablestatus.Decode(next.Value).Cause
		} else if string(next.Key) == "price:1" {
			causes[string(next.Value)] = cause
		}
	})
	return causes
}

func TestPartitionTruncatedSinceItsInspectionIsNotEmpty(t *testing.T) {
	t.Parallel()
	f := newFixture(t, partitionedTable+"; CREATE TABLE two PARTITION OF prices FOR VALUES IN (2)", plainMapping)
	conn, err := pgx.Connect(t.Context(), pgtest.FormatURL(f.server))
	require.NoError(t, err)
	defer func() { require.NoError(t, conn.Close(t.Context())) }()
	for leaf, expected := range map[string]bool{"one": false, "two": true} {
		var oid, file uint32
		const inspectSQL = "SELECT oid, relfilenode FROM pg_class WHERE relname = $1"
		require.NoError(t, conn.QueryRow(t.Context(), inspectSQL, leaf).Scan(&oid, &file))
		if !expected {
			f.server.Execute("TRUNCATE " + leaf)
		}
		var isEmpty bool
		require.NoError(t, conn.QueryRow(t.Context(), emptyLeavesSQL, []uint32{oid}, []uint32{file}).Scan(&isEmpty))
		require.Equal(t, expected, isEmpty, leaf)
	}
}

func TestRevisionAnswersTheRequestsThatPrecedeIt(t *testing.T) {
	request := revisionRequest{tables: map[string]bool{"never": true, "observed": true, "later": true}, observedLSN: 20}
	require.Equal(t, map[string]bool{"never": true, "observed": true},
		request.findUnansweredTables(map[string]revision{"observed": {lsn: 20}, "later": {lsn: 21}}))
}

func TestUnmappedTableWithTheSameColumnsOutdatesNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t, partitionedTable, plainMapping)
	f.server.Execute(`CREATE TABLE archive (LIKE prices INCLUDING ALL) PARTITION BY LIST (id);
		CREATE SCHEMA other; CREATE TABLE other.copy (LIKE prices INCLUDING ALL);
		ALTER PUBLICATION freshpath ADD TABLE archive, TABLES IN SCHEMA other`)
	c := f.startConnector("a").waitUntilFresh()
	start := c.GetPosition()
	f.server.Execute("CREATE TABLE archived PARTITION OF archive DEFAULT; INSERT INTO archive VALUES (1, 1)",
		"INSERT INTO other.copy VALUES (1, 1)")
	c.requireNoRefusal("price", start)
}
